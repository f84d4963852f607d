//! The `init-cluster` command: a cluster file, a secret and certificates, from a list of hosts.

use std::{
    convert::Infallible,
    fs::File,
    io::Write,
    path::{Path, PathBuf},
};

use tidewater_node::HostName;
use tidewater_protocol::{Layout, LayoutError, Redundancy, ReplicaCounts, ServicePlan};

use crate::{
    Counts, Error,
    cluster::{ClusterFile, ReplicaArgs, Secret, Sharing, SharingArgs, random_hex, resize, shared_hosts, zones},
};

#[derive(Clone, Debug, clap::Args)]
pub struct InitClusterArgs {
    /// Names or addresses. Write HOST@DOMAIN for hosts that may fail together, such as those in one rack, and
    /// ZONE/HOST or ZONE/HOST@DOMAIN if they stand in several zones
    #[arg(required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    #[command(flatten)]
    replicas: ReplicaArgs,
    /// Lead every shard from this zone while it is well, so that only replication crosses between zones
    #[arg(long, value_parser = parse_name)]
    leader_zone: Option<String>,
    /// Another name under which clients reach any machine, such as that of a load balancer. Every certificate gets it
    #[arg(long = "ingress-name", value_name = "NAME", value_parser = parse_name)]
    ingress_names: Vec<String>,
    /// The file to write. The secret and the certificates go beside it
    #[arg(long, default_value = "cluster.toml")]
    out: PathBuf,
    /// Instances for each service: `4`, or `orders=5,stock=4` [default: one for every two hosts, or more]
    #[arg(long)]
    shards: Option<Counts>,
    #[command(flatten)]
    sharing: SharingArgs,
    /// Give services processes of their own, written like --shards [default: all share one node on each host]
    #[arg(long)]
    nodes: Option<Counts>,
    /// Each host's nodes listen on the ports from this one upward
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
}

struct Machine<'a> {
    name: String,
    host: &'a str,
    domain: Option<&'a str>,
    zone: Option<&'a str>,
}

impl Machine<'_> {
    fn domain(&self) -> String {
        self.domain.unwrap_or(&self.name).into()
    }
}

/// Names are compared exactly, so a space, a line end or a byte order mark beside one would make another zone or domain.
fn trim(name: &str) -> &str {
    name.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}')
}

fn parse_name(text: &str) -> Result<String, Infallible> {
    Ok(trim(text).into())
}

impl InitClusterArgs {
    /// Returns what to tell the operator.
    pub fn write(&self, defaults: &[ServicePlan]) -> Result<String, Error> {
        let spread = |service: &ServicePlan| {
            let shards = service.shards.max(self.machines().count().div_ceil(2));
            ServicePlan { shards, ..service.clone() }
        };
        let services = resize(&defaults.iter().map(spread).collect::<Vec<_>>(), &self.shards, &self.nodes)?;
        if let Some(Machine { host, .. }) = self.machines().find(|it| HostName::try_from(it.host.to_owned()).is_err()) {
            return Err(Error::Refused(format!(
                "nothing was written: {host:?} is neither a host name nor an address; write each host with no scheme or \
                 port, and put commas between them"
            )));
        }
        if let Some(conflict) = shared_hosts::conflict(self.machines().map(|it| (it.host.into(), it.domain()))) {
            return Err(Error::Refused(format!("nothing was written: {conflict}; name each host once")));
        }
        let sharing = self.sharing.resolve(&services, tidewater_node::busy_threads(1, None))?;
        let layout = sharing.apply_to(self.layout(&services)?);
        zones::warnings(&layout, &[]).iter().for_each(|warning| eprintln!("{warning}"));

        let secret_file = self.out.with_extension("secret");
        let secret_name = secret_file.file_name().unwrap_or_default().to_string_lossy();
        if let Some(taken) = [&self.out, &secret_file].into_iter().find(|path| path.exists()) {
            return Err(Error::file(taken)(std::io::Error::other("it exists; remove it, or choose another --out")));
        }
        Secret::generate().write_new(&secret_file)?;
        let text = self.text(&secret_name, &services, layout.replicas, &sharing);
        File::create_new(&self.out)
            .and_then(|mut file| file.write_all(text.as_bytes()))
            .map_err(Error::file(&self.out))?;
        Ok(format!(
            "Wrote {out} ({} nodes on {} machines) and {}.\n\
             Copy both to every machine. {}\n\
             Then on each run: up --dir DIR --config {out} --machine NAME\n\
             And then, on any one of them and only this once: init --dir DIR",
            layout.nodes.len(),
            self.machines().count(),
            secret_file.display(),
            certify(&self.out)?,
            out = self.out.display(),
        ))
    }

    fn layout(&self, services: &[ServicePlan]) -> Result<Layout, LayoutError> {
        let domains = Vec::from_iter(self.machines().map(|machine| machine.domain()));
        let replicas = self.replicas.counts(&domains);
        let mut redundancy = Redundancy { replicas, leader_zone: self.leader_zone.clone(), ..Redundancy::default() };
        let has_zones = self.machines().any(|machine| machine.zone.is_some());
        for machine in self.machines().filter(|_| has_zones) {
            let asked = machine.zone.ok_or_else(|| LayoutError::NoZone(machine.host.into()))?;
            if let Some(zone) = redundancy.zones.insert(machine.domain(), asked.into()).filter(|zone| zone != asked) {
                return Err(LayoutError::OtherZone { domain: machine.domain(), zone });
            }
        }
        if self.replicas.coordinator_replicas.is_none() {
            redundancy.fit_coordinator_to_zones();
        }
        Layout::plan_with(&domains, services, &redundancy)
    }

    fn machines(&self) -> impl Iterator<Item = Machine<'_>> {
        self.hosts.iter().filter(|text| !trim(text).is_empty()).enumerate().map(|(number, text)| {
            let (host, domain) =
                text.split_once('@').map_or((text.as_str(), None), |(host, domain)| (host, Some(domain)));
            let (zone, host) = host.split_once('/').map_or((None, host), |(zone, host)| (Some(zone), host));
            Machine { name: format!("m{number}"), host: trim(host), domain: domain.map(trim), zone: zone.map(trim) }
        })
    }

    fn text(&self, secret_name: &str, services: &[ServicePlan], replicas: ReplicaCounts, sharing: &Sharing) -> String {
        let quoted = |text: &str| toml::Value::from(text).to_string();
        let field =
            |key: &str, value: Option<&str>| value.map(|it| format!(", {key} = {}", quoted(it))).unwrap_or_default();
        let machine = |Machine { name, host, domain, zone }| {
            let (domain, zone) = (field("domain", domain), field("zone", zone));
            format!("  {{ name = {}, host = {}{domain}{zone} }},\n", quoted(&name), quoted(host))
        };
        let counts = |count: fn(&ServicePlan) -> usize| -> String {
            let counted = services.iter().filter(|service| count(service) > 0);
            counted.map(|service| format!("{} = {}\n", quoted(&service.name), count(service))).collect()
        };
        format!(
            include_str!("cluster.toml.in"),
            id = random_hex::<6>(),
            created_at = tidewater_node::wall_time() / tidewater_protocol::SECOND,
            secret_file = quoted(secret_name),
            certificates = quoted(&Path::new(secret_name).with_extension("certificates").to_string_lossy()),
            ingress_names = toml::Value::from(self.ingress_names.clone()),
            base_port = self.base_port,
            replicas = match self.replicas.replicas {
                Some(count) => format!("replicas = {count}"),
                None => "# replicas = 3    (a restored cluster keeps its backup's number)".into(),
            },
            coordinator_replicas = replicas.coordinator,
            machines = self.machines().map(machine).collect::<String>(),
            leader_zone =
                self.leader_zone.as_ref().map(|it| format!("leader_zone = {}\n", quoted(it))).unwrap_or_default(),
            sharing = sharing.to_toml(),
            shards = counts(|service| service.shards),
            nodes = counts(|service| service.nodes),
        )
    }
}

/// Returns what to tell the operator.
pub fn certify(cluster_file: &Path) -> Result<String, Error> {
    let file = ClusterFile::read(cluster_file)?;
    Ok(format!(
        "Certificates for {} machines are in {}.\n\
         Each machine needs that folder, with authority.pem and its own two files. Keep authority.key off them.",
        file.issue_certificates()?,
        file.certificates().0.display(),
    ))
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: InitClusterArgs,
    }

    /// The lines of the file that describe the machines and the shards.
    fn written(hosts: &str, leader_zone: &str) -> Result<Vec<String>, Error> {
        let folder = tempfile::tempdir().unwrap();
        let out = folder.path().join("cluster.toml");
        let words = ["init-cluster", hosts, "--leader-zone", leader_zone, "--out", out.to_str().unwrap()];
        let orders = ServicePlan { name: "orders".into(), shards: 1, nodes: 0, beside: None };
        let outcome = Command::parse_from(words).args.write(&[orders]);
        assert_eq!(out.exists(), outcome.is_ok());
        let text = outcome.map(|_| std::fs::read_to_string(out).unwrap())?;
        Ok(text.lines().filter(|line| line.contains("zone") || line.contains("orders")).map(String::from).collect())
    }

    #[test]
    fn a_list_with_stray_spaces_line_ends_or_commas_gives_the_same_file() {
        let clean = "east/127.0.0.2@a,east/127.0.0.3@a,west/127.0.0.4@b,north/127.0.0.5@c";
        for typed in [
            clean.replace(',', ", "),
            clean.replace(',', "\r,"),
            clean.replace('/', " / ").replace('@', " @ "),
            format!("\u{feff}{clean},"),
        ] {
            assert_eq!(written(&typed, "east\r").unwrap(), written(clean, "east").unwrap(), "{typed:?}");
        }
    }

    #[test]
    fn a_host_that_up_would_refuse_is_refused_before_anything_is_written() {
        let refusal = written("east/127.0.0.2:7000,west/127.0.0.3,north/127.0.0.4", "east").unwrap_err();
        assert!(refusal.to_string().contains("neither a host name nor an address"), "{refusal}");
    }
}
