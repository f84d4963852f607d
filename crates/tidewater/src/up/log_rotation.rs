//! Keeps each text log below a size, by copying it to `NAME.log.1` and truncating it.
//!
//! A process's standard error cannot be opened again from outside, so renaming the file would not stop its growth.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    thread,
    time::Duration,
};

const MOST_BYTES: u64 = 64 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(10);

/// Never returns. A log that cannot be rotated, as on a full disk, is tried again.
pub fn keep_rotating(logs: &Path) {
    loop {
        thread::sleep(LOOK_EVERY);
        rotate_all(logs, MOST_BYTES);
    }
}

fn rotate_all(logs: &Path, most_bytes: u64) {
    for entry in fs::read_dir(logs).into_iter().flatten().flatten() {
        let path = entry.path();
        if path.extension().is_some_and(|it| it == "log") && entry.metadata().is_ok_and(|it| it.len() > most_bytes) {
            rotate(&path).ok();
        }
    }
}

/// The writers append, so they go on at the new end.
fn rotate(path: &Path) -> io::Result<()> {
    let mut log = File::options().read(true).write(true).open(path)?;
    let mut earlier =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path.with_extension("log.1"))?;
    io::copy(&mut log, &mut earlier)?;
    log.set_len(0)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_long_log_moves_aside_while_its_writer_goes_on() {
        let logs = tempfile::tempdir().unwrap();
        let read = |name: &str| fs::read_to_string(logs.path().join(name)).unwrap();
        let mut writer = File::options().append(true).create(true).open(logs.path().join("node.0.log")).unwrap();
        for line in ["the first line\n", "the second line\n", "end\n"] {
            writer.write_all(line.as_bytes()).unwrap();
            rotate_all(logs.path(), 10);
        }
        assert_eq!([read("node.0.log.1"), read("node.0.log")], ["the second line\n", "end\n"]);
        assert_eq!(fs::read_dir(logs.path()).unwrap().count(), 2);
    }
}
