//! The cluster file: one TOML file, the same on every machine.
//!
//! It says what a new cluster is to be, in a [`draft`], and how one is to [grow](growth). For a cluster that exists, the
//! layout is stored, and the file gives only the [`addresses`], the secret and the settings.

mod addresses;
mod appended;
mod certificates;
mod draft;
mod growth;
pub mod origin;
#[cfg(test)]
mod tests;
mod zones;

use std::{
    collections::BTreeMap,
    fs,
    num::NonZeroUsize,
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
};

use serde::{Deserialize, de::IgnoredAny};
use tidewater_protocol::check_file_name;
use toml::Spanned;

use super::{Plan, Secret, Stage, Topology, Tuning, digest};
use crate::{Error, http::Origin};

#[derive(Clone)]
pub struct ClusterFile {
    path: PathBuf,
    text: String,
    contents: Contents,
    lookups: addresses::Lookups,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    id: String,
    /// In seconds since 1970.
    created_at: Option<u64>,
    secret_file: PathBuf,
    #[serde(default = "certificates::default_folder")]
    certificates: PathBuf,
    /// More names for every certificate, such as that of a load balancer.
    #[serde(default)]
    ingress_names: Vec<String>,
    base_port: Spanned<u16>,
    /// Older files have it, and it means nothing now.
    #[serde(default, rename = "first_start_by")]
    _first_start_by: IgnoredAny,
    flush_ms: Option<Spanned<u64>>,
    flush_depth: Option<Spanned<u64>>,
    election_ms: Option<Spanned<u64>>,
    replace_after_s: Option<Spanned<u64>>,
    retention_hours: Option<Spanned<u64>>,
    threads: Option<Spanned<u64>>,
    stop_notice_s: Option<Spanned<u64>>,
    #[serde(default)]
    log_once: bool,
    #[serde(default)]
    cors_origins: Vec<Origin>,
    replicas: Option<Spanned<usize>>,
    coordinator_replicas: Option<Spanned<usize>>,
    leader_zone: Option<Spanned<String>>,
    /// Without it no shard is shared, so that a file of an earlier release gives the layout, and the id, that it always did.
    shards_per_node: Option<NonZeroUsize>,
    #[serde(default)]
    own_shards: Vec<Spanned<String>>,
    #[serde(default = "no_shards")]
    shards: Spanned<PerService>,
    #[serde(default)]
    nodes: PerService,
    machines: Spanned<Vec<Machine>>,
    #[serde(default)]
    growth: Vec<Spanned<growth::Section>>,
}

type PerService = BTreeMap<String, Spanned<u64>>;

fn no_shards() -> Spanned<PerService> {
    Spanned::new(0..0, PerService::new())
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct Machine {
    name: Spanned<String>,
    host: Spanned<String>,
    /// Machines that may fail together. No two replicas of a shard share one.
    domain: Option<String>,
    /// Domains that may be lost together. A shard's replicas are spread over the zones.
    zone: Option<String>,
}

impl Machine {
    fn domain(&self) -> &String {
        self.domain.as_ref().unwrap_or(self.name.get_ref())
    }

    /// A cluster without shared nodes may have a machine with no node, and then knows only its domain.
    fn is_in(&self, shape: &Topology) -> bool {
        let layout = &shape.layout;
        match shape.nodes_on(self.name.get_ref()).first() {
            Some(&node) => layout.machines[layout.node(node).machine] == *self.domain(),
            None => layout.copysets.is_empty() && layout.machines.contains(self.domain()),
        }
    }
}

impl ClusterFile {
    pub fn read(path: &Path) -> Result<ClusterFile, Error> {
        ClusterFile::parse(path, fs::read_to_string(path).map_err(Error::file(path))?)
    }

    fn parse(path: &Path, text: String) -> Result<ClusterFile, Error> {
        let contents = toml::from_str(&text)
            .map_err(|error| located(path, &text, error.span().unwrap_or_default(), error.message().into()))?;
        let mut file = ClusterFile { path: path.into(), text, contents, lookups: Default::default() };
        file.take_appended_settings();
        for Machine { name, .. } in file.machines_after(file.sections()) {
            check_file_name(name.get_ref()).map_err(|error| file.error(name.span(), error.to_string()))?;
        }
        Ok(file)
    }

    /// A relative path is taken from beside the cluster file.
    pub fn secret(&self) -> Result<Secret, Error> {
        Secret::read(&self.path.with_file_name("").join(&self.contents.secret_file))
    }

    /// In seconds since 1970.
    pub fn created_at(&self) -> Option<u64> {
        self.contents.created_at
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn id(&self) -> &str {
        &self.contents.id
    }

    /// The id of a cluster that begins in this shape. Machines that disagree about that must refuse one another.
    pub fn cluster_id(&self, first: &Topology) -> String {
        format!("{}-{}", self.id(), digest(&first.layout))
    }

    /// One machine's plan for a cluster in this shape, with this file's addresses and settings.
    pub fn plan(&self, cluster: String, machine: &str, shape: Topology, stage: Stage) -> Result<Plan, Error> {
        let mut plan = Plan::new(cluster, Some(machine.into()), self.with_addresses(shape)?, stage);
        plan.tuning = self.tuning()?;
        Ok(plan)
    }

    /// Whether a cluster with this id was begun with this file, or with an earlier or later copy of it.
    pub fn is_for(&self, cluster: &str) -> bool {
        cluster.rsplit_once('-').is_some_and(|(id, _)| id == self.id())
    }

    /// Fails at a line that says otherwise than the cluster began. An edit there would change nothing, in silence.
    pub fn check_against(&self, shape: &Topology) -> Result<(), Error> {
        let (Contents { shards, nodes, .. }, layout) = (&self.contents, &shape.layout);
        let refuse = |span, fact| self.refuse_edit(span, fact);
        for (name, count) in shards.get_ref() {
            match layout.service(name) {
                None => return refuse(count.span(), format!("the cluster did not begin with a service `{name}`")),
                Some(service) if service.first_instance_count() as u64 != *count.get_ref() => {
                    return refuse(
                        count.span(),
                        format!("`{name}` began with {} shards", service.first_instance_count()),
                    );
                }
                Some(service) if service.is_shared == nodes.contains_key(name) => {
                    let kind = if service.is_shared { "shared nodes" } else { "nodes of its own" };
                    return refuse(nodes.get(name).unwrap_or(count).span(), format!("`{name}` runs on {kind}"));
                }
                Some(_) => {}
            }
        }
        self.check_machines_against(shape)
    }

    fn refuse_edit(&self, span: Range<usize>, fact: String) -> Result<(), Error> {
        Err(self.error(span, format!("{fact}; leave this part as it was, and make changes in `[[growth]]` sections")))
    }

    /// The part of [`check_against`](Self::check_against) that covers machines, zones and numbers of replicas.
    fn check_machines_against(&self, shape: &Topology) -> Result<(), Error> {
        let layout = &shape.layout;
        let Contents { replicas, coordinator_replicas, .. } = &self.contents;
        for (asked, count) in [(replicas, layout.replicas.shards), (coordinator_replicas, layout.replicas.coordinator)]
        {
            if let Some(asked) = asked.as_ref().filter(|asked| *asked.get_ref() != count) {
                return Err(
                    self.error(asked.span(), format!("the cluster began with {count} here, which cannot change"))
                );
            }
        }
        match self.machines().iter().find(|machine| !machine.is_in(shape)) {
            Some(it) => self.refuse_edit(
                it.name.span(),
                format!("the cluster has no machine `{}` in the domain `{}`", it.name, it.domain()),
            ),
            None => self.check_zones_against(shape),
        }
    }

    /// Empty if it has none.
    pub fn first_machine(&self) -> &str {
        self.machines().first().map_or("", |machine| machine.name.get_ref())
    }

    fn machines(&self) -> &[Machine] {
        self.contents.machines.get_ref()
    }

    pub fn tuning(&self) -> Result<Tuning, Error> {
        let check = |value: &Option<_>, allowed| value.as_ref().map(|value| self.within(value, allowed)).transpose();
        Ok(Tuning {
            flush_ms: check(&self.contents.flush_ms, Tuning::FLUSH_MS)?,
            flush_depth: check(&self.contents.flush_depth, Tuning::FLUSH_DEPTH)?,
            election_ms: check(&self.contents.election_ms, Tuning::ELECTION_MS)?,
            replace_after_s: check(&self.contents.replace_after_s, Tuning::REPLACE_AFTER_S)?,
            retention_hours: check(&self.contents.retention_hours, Tuning::RETENTION_HOURS)?,
            threads: check(&self.contents.threads, Tuning::THREADS)?,
            stop_notice_s: check(&self.contents.stop_notice_s, Tuning::STOP_NOTICE_S)?,
            log_once: self.contents.log_once,
            cors_origins: self.contents.cors_origins.clone(),
            ..Tuning::default()
        })
    }

    fn within(&self, value: &Spanned<u64>, allowed: RangeInclusive<u64>) -> Result<u64, Error> {
        let outside =
            || self.error(value.span(), format!("this must be from {} to {}", allowed.start(), allowed.end()));
        Some(*value.get_ref()).filter(|value| allowed.contains(value)).ok_or_else(outside)
    }

    fn error(&self, span: Range<usize>, problem: String) -> Error {
        located(&self.path, &self.text, span, problem)
    }
}

fn located(path: &Path, text: &str, span: Range<usize>, problem: String) -> Error {
    let line = 1 + text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
    Error::ClusterFile { path: path.into(), line, problem }
}
