//! Settings that were appended to a cluster file.
//!
//! The file that `init-cluster` writes ends in the table `[nodes]`, so TOML puts an appended line there. Running clusters
//! have such files, so the line is obeyed and not refused.

use super::ClusterFile;
use crate::cluster::{Topology, Tuning};

impl ClusterFile {
    /// Moves each setting out of `[nodes]`, unless a service has its name. It overrides the same setting at the top,
    /// except for a longer retention: earlier builds obeyed that, and an upgrade must forget no run.
    pub(super) fn take_appended_settings(&mut self) {
        let mut appended = self.contents.nodes.clone();
        appended.retain(|name, _| self.first_count_of(name).is_none());
        let contents = &mut self.contents;
        let hours_above = contents.retention_hours.as_ref().map_or(0, |hours| *hours.get_ref());
        appended.retain(|name, value| name != "retention_hours" || *value.get_ref() >= hours_above);
        for (name, setting, allowed) in [
            ("flush_ms", &mut contents.flush_ms, Tuning::FLUSH_MS),
            ("flush_depth", &mut contents.flush_depth, Tuning::FLUSH_DEPTH),
            ("election_ms", &mut contents.election_ms, Tuning::ELECTION_MS),
            ("replace_after_s", &mut contents.replace_after_s, Tuning::REPLACE_AFTER_S),
            ("retention_hours", &mut contents.retention_hours, Tuning::RETENTION_HOURS),
            ("threads", &mut contents.threads, Tuning::THREADS),
            ("stop_notice_s", &mut contents.stop_notice_s, Tuning::STOP_NOTICE_S),
        ] {
            if appended.get(name).is_some_and(|value| allowed.contains(value.get_ref())) {
                *setting = contents.nodes.remove(name);
            }
        }
    }

    /// A warning for each line of `[nodes]` that means nothing to this cluster. A new cluster refuses such a line.
    pub fn ignored_lines(&self, shape: &Topology) -> Vec<String> {
        let unknown = self.contents.nodes.iter().filter(|(name, _)| shape.layout.service(name).is_none());
        let problem = |name| format!("`{name}` is ignored: it is no service, and settings belong at the top");
        unknown.map(|(name, value)| format!("warning: {}", self.error(value.span(), problem(name)))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ending_in(lines: &str) -> ClusterFile {
        let top =
            "id = 'a'\nsecret_file = 's'\nbase_port = 1\nflush_ms = 0\nmachines = []\n[shards]\nthreads = 1\n[nodes]\n";
        ClusterFile::parse("cluster.toml".as_ref(), format!("{top}{lines}")).unwrap()
    }

    #[test]
    fn an_appended_setting_is_obeyed_and_overrides_an_earlier_line() {
        let file = ending_in("retention_hours = 2160\nflush_ms = 8");
        let tuning = file.tuning().unwrap();
        assert_eq!((tuning.retention_hours, tuning.flush_ms, file.contents.nodes.len()), (Some(2160), Some(8), 0));
    }

    #[test]
    fn of_two_retentions_the_longer_holds() {
        for (above, appended) in [(2160, 24), (24, 2160)] {
            let rest = ending_in(&format!("retention_hours = {appended}")).text;
            let file = ClusterFile::parse("cluster.toml".as_ref(), format!("retention_hours = {above}\n{rest}"));
            assert_eq!(file.unwrap().tuning().unwrap().retention_hours, Some(2160));
        }
    }

    #[test]
    fn neither_a_services_count_nor_a_value_out_of_range_becomes_a_setting() {
        let tuning = ending_in("threads = 3\nretention_hours = 0").tuning().unwrap();
        assert_eq!((tuning.threads, tuning.retention_hours), (None, None));
    }
}
