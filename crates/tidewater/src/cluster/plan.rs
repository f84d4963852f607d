//! `plan.json`: the cluster's shape, addresses and settings. Once the cluster is founded, this is where its layout is
//! kept, and neither a cluster file nor a new build changes it.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    path::PathBuf,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Layout, MILLISECOND, NodeId, NodeLayout, SECOND, ServicePlan, Settings, ThreadId, check_file_name,
};

use super::{Certificates, Place, Topology, file::origin, restored};
use crate::{Error, http::Origin};

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    format: u32,
    /// Marks the cluster's disks and links.
    pub cluster: String,
    /// The one machine whose nodes run from this folder, or `None` if they all do.
    pub machine: Option<String>,
    pub layout: Layout,
    /// In the order of the layout's nodes.
    pub places: Vec<Place>,
    pub stage: Stage,
    pub companions: BTreeMap<String, SocketAddr>,
    pub tuning: Tuning,
    /// Whether links and ingresses use TLS.
    #[serde(default)]
    pub tls: bool,
    /// With a cluster file and TLS, the folder from which this machine's certificate was copied.
    #[serde(default)]
    pub issued_certificates: Option<PathBuf>,
    /// When `restore` filled this folder, by the wall clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_micros: Option<u64>,
    /// The top of the cluster file, as this machine first saw it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<origin::Origin>,
}

/// How far a cluster has come, as this machine knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The layout is the one that `init` would found. It gives way to that of a cluster that turns out to exist.
    Draft,
    /// The layout and the data are a backup's, and the cluster waits for `init`.
    Restored,
    /// The cluster has had a coordinator.
    Founded,
}

/// The settings that may change each time that the cluster starts. `None` leaves the default.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tuning {
    pub flush_ms: Option<u64>,
    pub flush_depth: Option<u64>,
    pub election_ms: Option<u64>,
    pub replace_after_s: Option<u64>,
    pub retention_hours: Option<u64>,
    /// If so, it was not given for this start, and other machines may have been given a longer one since.
    #[serde(default)]
    pub is_retention_inherited: bool,
    pub threads: Option<u64>,
    pub stop_notice_s: Option<u64>,
    pub listen: Option<IpAddr>,
    #[serde(default)]
    pub cors_origins: Vec<Origin>,
    pub no_speculation: bool,
    #[serde(default)]
    pub log_once: bool,
    #[serde(default)]
    pub log_only_followers: bool,
    #[serde(default)]
    pub no_timelines: bool,
    #[serde(default)]
    pub fail_on_defect: bool,
    #[serde(default)]
    pub keep_values: bool,
}

impl Plan {
    const FORMAT: u32 = 5;

    pub fn new(cluster: String, machine: Option<String>, Topology { layout, places }: Topology, stage: Stage) -> Plan {
        let (format, (companions, tuning, tls, issued_certificates)) = (Plan::FORMAT, Default::default());
        let restored_micros = (stage == Stage::Restored).then(wall_micros);
        Plan {
            restored_micros,
            origin: None,
            format,
            cluster,
            machine,
            layout,
            places,
            stage,
            companions,
            tuning,
            tls,
            issued_certificates,
        }
    }

    pub fn parse(json: &[u8]) -> io::Result<Plan> {
        #[derive(Deserialize)]
        struct Header {
            format: u32,
        }
        let plan: Plan = match serde_json::from_slice(json)? {
            Header { format: Plan::FORMAT } => serde_json::from_slice(json)?,
            Header { format: 4 } => Plan::from_format_4(json)?,
            Header { format } => {
                return Err(io::Error::other(format!(
                    "it is in format {format} and this build reads formats 4 and {}; run the build that wrote it",
                    Plan::FORMAT
                )));
            }
        };
        let checked = plan.shape().check().and(check_file_name(plan.certified_machine()));
        checked.map(|()| plan).map_err(io::Error::other)
    }

    /// That format has a flag in place of the stage.
    fn from_format_4(json: &[u8]) -> serde_json::Result<Plan> {
        #[derive(Deserialize)]
        struct Format4 {
            cluster: String,
            machine: Option<String>,
            /// Always false on one host, even for a restored cluster that has never run.
            is_unconfirmed: bool,
        }
        let stage = match serde_json::from_slice(json)? {
            Format4 { cluster, machine: None, .. } if restored::shards_in(&cluster) > 0 => Stage::Restored,
            Format4 { is_unconfirmed: false, .. } => Stage::Founded,
            Format4 { cluster, .. } if restored::shards_in(&cluster) > 0 => Stage::Restored,
            Format4 { .. } => Stage::Draft,
        };
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(json)?;
        fields.extend([("format".into(), Plan::FORMAT.into()), ("stage".into(), serde_json::to_value(stage)?)]);
        serde_json::from_value(fields.into())
    }

    pub fn settings(&self) -> Settings {
        // The old cluster may have run on until this one begins.
        let is_just_restored = self.stage == Stage::Restored;
        let restored_at = is_just_restored.then(wall_micros).or(self.restored_micros);
        Settings {
            restored_shards: restored::shards_in(&self.cluster),
            restored_at,
            is_just_restored,
            ..self.tuning.settings()
        }
    }

    pub fn shape(&self) -> Topology {
        Topology { layout: self.layout.clone(), places: self.places.clone() }
    }

    pub fn reshape(&mut self, shape: Topology) {
        (self.layout, self.places) = (shape.layout, shape.places);
    }

    /// Whether the cluster is founded, and has this machine in it. Without shared nodes, a machine need not have a node.
    pub fn has_joined(&self) -> bool {
        self.stage == Stage::Founded && (self.local_nodes().next().is_some() || self.layout.copysets.is_empty())
    }

    /// The name on the certificate files that this folder's nodes use.
    pub fn certified_machine(&self) -> &str {
        self.machine.as_deref().unwrap_or(Certificates::LOOPBACK)
    }

    /// The nodes that run from this folder.
    pub fn local_nodes(&self) -> impl Iterator<Item = (NodeId, &Place)> {
        self.layout.node_ids().zip(&self.places).filter(|(_, place)| self.is_local(place))
    }

    /// Every address that those nodes listen on.
    pub fn local_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.local_nodes().flat_map(|(_, place)| place.addresses()).map(|address| self.as_bound(address))
    }

    pub fn as_bound(&self, address: SocketAddr) -> SocketAddr {
        SocketAddr::new(self.tuning.listen.unwrap_or(address.ip()), address.port())
    }

    /// Whether other hosts may be able to reach some node.
    pub fn is_exposed(&self) -> bool {
        let known = self.places.iter().map(|place| place.listen.ip()).filter(|address| !address.is_unspecified());
        known.chain(self.tuning.listen).any(|address| !address.is_loopback())
    }

    pub fn stop_notice(&self) -> Duration {
        Duration::from_secs(self.tuning.stop_notice_s.unwrap_or(if self.is_exposed() { 5 } else { 1 }))
    }

    pub fn ingress_url(&self, place: &Place) -> Option<String> {
        let scheme = if self.tls { "https" } else { "http" };
        place.ingress.map(|address| format!("{scheme}://{}", place.authority_of(address)))
    }

    pub fn ingress_urls(&self) -> Vec<String> {
        self.places.iter().filter_map(|place| self.ingress_url(place)).collect()
    }

    /// This machine's come first, so that its workers have a seed close by.
    pub fn worker_addresses(&self) -> Vec<String> {
        let (local, others): (Vec<_>, Vec<_>) = self.places.iter().partition(|place| self.is_local(place));
        local.into_iter().chain(others).map(Place::link_authority).collect()
    }

    pub fn is_local(&self, place: &Place) -> bool {
        self.machine.as_ref().is_none_or(|machine| *machine == place.machine)
    }
}

impl Tuning {
    pub const FLUSH_MS: RangeInclusive<u64> = 0..=1_000;
    pub const FLUSH_DEPTH: RangeInclusive<u64> = 1..=1_024;
    pub const ELECTION_MS: RangeInclusive<u64> = 30..=60_000;
    pub const REPLACE_AFTER_S: RangeInclusive<u64> = 1..=31_536_000;
    pub const RETENTION_HOURS: RangeInclusive<u64> = 1..=876_000;
    pub const STOP_NOTICE_S: RangeInclusive<u64> = 0..=60;
    pub const THREADS: RangeInclusive<u64> = 1..=ThreadId::LIMIT as u64;

    pub fn or(self, fallback: Tuning) -> Tuning {
        Tuning {
            flush_ms: self.flush_ms.or(fallback.flush_ms),
            flush_depth: self.flush_depth.or(fallback.flush_depth),
            election_ms: self.election_ms.or(fallback.election_ms),
            replace_after_s: self.replace_after_s.or(fallback.replace_after_s),
            retention_hours: self.retention_hours.or(fallback.retention_hours),
            is_retention_inherited: self
                .retention_hours
                .map_or(fallback.is_retention_inherited, |_| self.is_retention_inherited),
            threads: self.threads.or(fallback.threads),
            stop_notice_s: self.stop_notice_s.or(fallback.stop_notice_s),
            listen: self.listen.or(fallback.listen),
            cors_origins: if self.cors_origins.is_empty() { fallback.cors_origins } else { self.cors_origins },
            no_speculation: self.no_speculation || fallback.no_speculation,
            log_once: self.log_once || fallback.log_once,
            log_only_followers: self.log_only_followers || fallback.log_only_followers,
            no_timelines: self.no_timelines || fallback.no_timelines,
            fail_on_defect: self.fail_on_defect || fallback.fail_on_defect,
            keep_values: self.keep_values || fallback.keep_values,
        }
    }

    /// What is left of these at the next start.
    pub fn inherited(&self) -> Tuning {
        Tuning { retention_hours: self.retention_hours, is_retention_inherited: true, ..Tuning::default() }
    }

    pub fn settings(&self) -> Settings {
        let default = Settings::default();
        Settings {
            flush: self.flush_ms.unwrap_or(0) * MILLISECOND,
            flush_depth: self.flush_depth.map_or(default.flush_depth, |depth| depth as usize),
            election_timeout: self.election_ms.map_or(default.election_timeout, |count| count * MILLISECOND),
            replace_after: self.replace_after_s.map_or(default.replace_after, |count| count * SECOND),
            retention: self.retention_hours.map_or(default.retention, |count| count * 3_600 * SECOND),
            is_retention_given: self.retention_hours.is_some() && !self.is_retention_inherited,
            speculate: !self.no_speculation,
            log_once: self.log_once,
            log_only_followers: self.log_only_followers,
            timelines: !self.no_timelines,
            fails_on_defects: self.fail_on_defect,
            keeps_values: self.keep_values,
            ..default
        }
    }
}

fn wall_micros() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Every node serves HTTP, but one that is dedicated to a service without workflows.
pub fn is_ingress(node: &NodeLayout, layout: &Layout, application: &Application) -> bool {
    node.service.is_none_or(|service| application.catalog().runs_workflows(&layout.services[service].name))
}

/// Fails if a build has a service that the cluster lacks, since its workflows could send that service's steps nowhere.
pub fn check_services<'a>(layout: &Layout, mut services: impl Iterator<Item = &'a str>) -> Result<(), Error> {
    services.find(|name| layout.service(name).is_none()).map_or(Ok(()), |name| Err(Error::NewService(name.into())))
}

/// The services of this `build` that a stopped cluster or a backup is to be given without being asked.
///
/// Fails if the build also lacks one that no worker has declared. It is then another application's, or has renamed a
/// service, whose data would seem gone.
pub fn new_services(layout: &Layout, build: &[ServicePlan]) -> Result<Vec<ServicePlan>, Error> {
    let new = Vec::from_iter(build.iter().filter(|service| layout.service(&service.name).is_none()).cloned());
    let mut linked = layout.services[1..].iter().filter(|service| !layout.manifests.contains_key(&service.name));
    let missing = linked.find(|service| build.iter().all(|it| it.name != service.name));
    match new.first().zip(missing) {
        None => Ok(new),
        Some((new, missing)) => Err(Error::Refused(format!(
            "nothing was changed: the data has the service `{}`, which this build lacks, and this build has `{}`, which \
             the data lacks. Check that it is this application's; if so, use a build that has both",
            missing.name, new.name
        ))),
    }
}

/// Tells layouts apart, briefly.
pub fn digest(layout: &Layout) -> String {
    blake3::hash(&layout.frozen_bytes()).to_hex()[..8].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flush_is_delayed_unless_that_is_asked_for() {
        assert_eq!(Tuning::default().settings().flush, 0);
        assert_eq!(Tuning { flush_ms: Some(8), ..Tuning::default() }.settings().flush, 8 * MILLISECOND);
    }

    #[test]
    fn a_plan_in_format_4_keeps_its_id_and_layout_and_gets_a_stage() {
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        let places =
            vec![Place { machine: "a".into(), listen: ([127, 0, 0, 1], 1).into(), ingress: None, host_name: None }; 3];
        for (cluster, is_unconfirmed, stage) in [
            ("shop-0a1b2c3d", false, Stage::Founded),
            ("shop-0a1b2c3d", true, Stage::Draft),
            ("shop-restored2-9f8e-0a1b2c3d", true, Stage::Restored),
        ] {
            let json = serde_json::json!({"format": 4, "cluster": cluster, "machine": "a", "layout": layout, "places": places,
                "is_unconfirmed": is_unconfirmed, "companions": {}, "tuning": {"no_speculation": false}});
            let plan = Plan::parse(json.to_string().as_bytes()).unwrap();
            assert_eq!((plan.format, &*plan.cluster, &plan.layout, plan.stage), (5, cluster, &layout, stage));
        }
    }
}
