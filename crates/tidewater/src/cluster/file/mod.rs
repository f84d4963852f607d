//! The cluster file: one TOML file, the same on every machine, from which each works out the same plan.

mod certificates;
mod growth;

use std::{
    collections::BTreeMap,
    fs,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
};

use serde::Deserialize;
use tidewater_protocol::{Application, Layout, LayoutError, ServicePlan, check_file_name};
use toml::Spanned;

use super::{Place, Plan, Secret, Tuning, digest, is_ingress};
use crate::Error;

pub struct ClusterFile {
    path: PathBuf,
    text: String,
    contents: Contents,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    id: String,
    secret_file: PathBuf,
    #[serde(default = "certificates::default_folder")]
    certificates: PathBuf,
    base_port: Spanned<u16>,
    first_start_by: Option<toml::value::Date>,
    flush_ms: Option<Spanned<u64>>,
    flush_depth: Option<Spanned<u64>>,
    election_ms: Option<Spanned<u64>>,
    replace_after_s: Option<Spanned<u64>>,
    retention_hours: Option<Spanned<u64>>,
    threads: Option<Spanned<u64>>,
    shards: Spanned<PerService>,
    #[serde(default)]
    nodes: PerService,
    machines: Spanned<Vec<Machine>>,
    #[serde(default)]
    growth: Vec<Spanned<growth::Section>>,
}

type PerService = BTreeMap<String, Spanned<u64>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Machine {
    name: Spanned<String>,
    host: Spanned<String>,
    /// Machines that may fail together. No two replicas of a shard share one.
    domain: Option<String>,
}

impl Machine {
    fn domain(&self) -> &String {
        self.domain.as_ref().unwrap_or(self.name.get_ref())
    }
}

impl ClusterFile {
    pub fn read(path: &Path) -> Result<ClusterFile, Error> {
        ClusterFile::parse(path, fs::read_to_string(path).map_err(Error::file(path))?)
    }

    fn parse(path: &Path, text: String) -> Result<ClusterFile, Error> {
        let contents = toml::from_str(&text)
            .map_err(|error| located(path, &text, error.span().unwrap_or_default(), error.message().into()))?;
        let file = ClusterFile { path: path.into(), text, contents };
        for Machine { name, .. } in file.machines_at(file.versions()) {
            check_file_name(name.get_ref()).map_err(|error| file.error(name.span(), error.to_string()))?;
        }
        Ok(file)
    }

    /// A relative path is taken from beside the cluster file.
    pub fn secret(&self) -> Result<Secret, Error> {
        Secret::read(&self.path.with_file_name("").join(&self.contents.secret_file))
    }

    /// The last day on which this file begins a cluster, if that has passed.
    pub fn missed_first_start(&self) -> Option<toml::value::Date> {
        self.contents.first_start_by.filter(|&last_day| last_day < day_in(0))
    }

    /// Of `defaults` only the names and the pairings are used: their counts may differ from machine to machine.
    pub fn plan(&self, machine: &str, application: &Application, defaults: &[ServicePlan]) -> Result<Plan, Error> {
        let names = self.machines_at(self.versions()).into_iter().map(|machine| machine.name.get_ref());
        if !names.clone().any(|name| name == machine) {
            return Err(Error::unknown("machine", machine, names));
        }
        let layout = self.layout(defaults)?;
        let places = self.places(&layout, application)?;
        // Machines that disagree about the layout must refuse one another.
        let mut plan =
            Plan::new(format!("{}-{}", self.contents.id, digest(&layout)), Some(machine.into()), layout, places);
        plan.tuning = self.tuning()?;
        while let Some(proposal) = self.proposal(&plan.shape())? {
            plan.reshape(proposal.apply_to(&plan.shape())?);
        }
        Ok(plan)
    }

    fn machines(&self) -> &[Machine] {
        self.contents.machines.get_ref()
    }

    fn tuning(&self) -> Result<Tuning, Error> {
        let check = |value: &Option<_>, allowed| value.as_ref().map(|value| self.within(value, allowed)).transpose();
        Ok(Tuning {
            flush_ms: check(&self.contents.flush_ms, Tuning::FLUSH_MS)?,
            flush_depth: check(&self.contents.flush_depth, Tuning::FLUSH_DEPTH)?,
            election_ms: check(&self.contents.election_ms, Tuning::ELECTION_MS)?,
            replace_after_s: check(&self.contents.replace_after_s, Tuning::REPLACE_AFTER_S)?,
            retention_hours: check(&self.contents.retention_hours, Tuning::RETENTION_HOURS)?,
            threads: check(&self.contents.threads, Tuning::THREADS)?,
            ..Tuning::default()
        })
    }

    fn layout(&self, defaults: &[ServicePlan]) -> Result<Layout, Error> {
        self.resolve_hosts(&self.machines_at(self.versions()))?;
        let domains: Vec<String> = self.machines().iter().map(Machine::domain).cloned().collect();
        Layout::plan(&domains, &self.services(defaults)?).map_err(|error| match error {
            LayoutError::TooFewMachines(count) => self.error(
                self.contents.machines.span(),
                format!("a shard's three replicas need three failure domains, and these machines are in {count}"),
            ),
            other => self.error(self.contents.shards.span(), other.to_string()),
        })
    }

    fn services(&self, defaults: &[ServicePlan]) -> Result<Vec<ServicePlan>, Error> {
        let Contents { shards, nodes, .. } = &self.contents;
        let known = defaults.iter().map(|service| &service.name);
        let mut named = shards.get_ref().iter().chain(nodes);
        if let Some((name, count)) = named.find(|(name, _)| !known.clone().any(|known| known == *name)) {
            return Err(self.error(count.span(), Error::unknown("service", name, known).to_string()));
        }
        let count = |value| self.within(value, 1..=u64::from(u16::MAX)).map(|count| count as usize);
        let service = |default: &ServicePlan| {
            let missing = || self.error(shards.span(), format!("add the number of shards for `{}`", default.name));
            let shards = count(shards.get_ref().get(&default.name).ok_or_else(missing)?)?;
            Ok(ServicePlan { shards, nodes: nodes.get(&default.name).map_or(Ok(0), count)?, ..default.clone() })
        };
        defaults.iter().map(service).collect()
    }

    /// Deals each domain's nodes out to its machines in turn, and numbers each host's ports upward from the base.
    fn places(&self, layout: &Layout, application: &Application) -> Result<Vec<Place>, Error> {
        let hosts: Vec<_> = self.machines().iter().zip(self.resolve_hosts(&self.machines_at(0))?).collect();
        let in_domain = |domain| hosts.iter().filter(move |(machine, _)| machine.domain() == domain).cycle();
        let mut turns: Vec<_> = layout.machines.iter().map(in_domain).collect();
        let (base_port, mut ports) = (&self.contents.base_port, BTreeMap::new());
        let mut next_address = |host: IpAddr| {
            let port = ports.entry(host).or_insert(*base_port.get_ref()..=u16::MAX).next().filter(|&port| port > 0);
            let no_room = || self.error(base_port.span(), "the nodes' ports must all be from 1 to 65535".into());
            port.map(|port| SocketAddr::new(host, port)).ok_or_else(no_room)
        };
        let mut places = vec![];
        for node in &layout.nodes {
            let &(machine, host) = turns[node.machine].next().expect("every domain has a machine");
            let is_ingress = is_ingress(node, layout, application);
            let (listen, ingress) = (next_address(host)?, is_ingress.then(|| next_address(host)).transpose()?);
            places.push(Place { machine: machine.name.get_ref().clone(), listen, ingress });
        }
        Ok(places)
    }

    fn resolve_hosts(&self, machines: &[&Machine]) -> Result<Vec<IpAddr>, Error> {
        let mut addresses: Vec<IpAddr> = vec![];
        for (index, Machine { name, host, .. }) in machines.iter().enumerate() {
            if machines[..index].iter().any(|earlier| earlier.name == *name) {
                return Err(self.error(name.span(), format!("machine `{name}` is named twice")));
            }
            // Every machine must make the same choice among a name's addresses. IPv4 sorts first.
            let found = (host.get_ref().as_str(), 0).to_socket_addrs().ok().and_then(|all| all.map(|at| at.ip()).min());
            let problem = match found {
                None => "does not resolve; check its spelling, or write its address",
                Some(address)
                    if addresses.first().is_some_and(|first| first.is_loopback() != address.is_loopback()) =>
                {
                    "and the first host are not both loopback addresses, nor both real ones; write the real addresses"
                }
                Some(address) => {
                    addresses.push(address);
                    continue;
                }
            };
            return Err(self.error(host.span(), format!("`{host}` {problem}")));
        }
        Ok(addresses)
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

/// In UTC, so many days from now.
pub fn day_in(days: i64) -> toml::value::Date {
    let day = time::OffsetDateTime::now_utc().saturating_add(time::Duration::days(days));
    toml::value::Date { year: day.year() as u16, month: day.month().into(), day: day.day() }
}

fn located(path: &Path, text: &str, span: Range<usize>, problem: String) -> Error {
    let line = 1 + text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
    Error::ClusterFile { path: path.into(), line, problem }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"id = "test"
secret_file = "secret"
base_port = 7000
flush_ms = 5
machines = [
  { name = "a", host = "10.0.0.1", domain = "left" },
  { name = "b", host = "10.0.0.2", domain = "left" },
  { name = "c", host = "10.0.0.3" },
  { name = "d", host = "10.0.0.4" },
]
[shards]
orders = 6
"#;

    fn plan(text: &str) -> Result<Plan, Error> {
        let orders = ServicePlan { name: "orders".into(), shards: 1, nodes: 1, beside: None };
        ClusterFile::parse(Path::new("cluster.toml"), text.into())?.plan("a", &Application::new(), &[orders])
    }

    #[test]
    fn machines_in_one_domain_share_its_nodes_but_never_a_shard() {
        let plan = plan(FILE).unwrap();
        let on_left = |node: &&tidewater_protocol::NodeId| plan.places[usize::from(node.0)].machine.as_str() < "c";

        assert!(plan.layout.shards.iter().all(|shard| shard.founders.iter().filter(on_left).count() == 1));
        assert!(["a", "b", "c", "d"].iter().all(|name| plan.places.iter().any(|place| place.machine == *name)));
        let local: Vec<_> = plan.local_addresses().map(|address| address.to_string()).collect();
        assert_eq!(local, ["10.0.0.1:7000", "10.0.0.1:7001"]);
    }

    #[test]
    fn another_layout_is_another_cluster() {
        assert_ne!(plan(FILE).unwrap().cluster, plan(&FILE.replace("orders = 6", "orders = 7")).unwrap().cluster);
    }

    #[test]
    fn growth_keeps_the_cluster_and_every_address_and_uses_the_new_machine() {
        let section = "[[growth]]\nmachines = [{ name = \"e\", host = \"10.0.0.5\" }]\nshards = { orders = 9 }";
        let (before, after) = (plan(FILE).unwrap(), plan(&format!("{FILE}{section}")).unwrap());

        assert_eq!(after.cluster, before.cluster);
        assert!(after.layout.extends(&before.layout) && after.places.starts_with(&before.places));
        assert!(after.places.iter().any(|place| place.listen.to_string() == "10.0.0.5:7000"));
        let addresses: std::collections::BTreeSet<_> = after.places.iter().map(|place| place.listen).collect();
        assert_eq!(addresses.len(), after.layout.nodes.len());
    }

    #[test]
    fn a_machine_that_joins_an_old_domain_gets_a_node_and_its_share_of_leaders() {
        let section = "[[growth]]\nmachines = [{ name = \"e\", host = \"10.0.0.5\", domain = \"left\" }]";
        let Plan { layout, places, .. } = plan(&format!("{FILE}{section}")).unwrap();

        assert!(places.iter().map(|place| &place.machine).eq(["a", "c", "d", "b", "e"]));
        assert!(layout.shards.iter().any(|shard| places[usize::from(shard.preferred[0].0)].machine == "e"));
    }

    #[test]
    fn each_mistake_is_reported_with_its_line() {
        for (right, wrong, expected) in [
            ("flush_ms = 5", "flush_ms = 5000", "line 4: this must be from 0 to 1000"),
            ("flush_ms = 5", "flush = 5", "line 4: unknown field `flush`"),
            ("flush_ms = 5", "flush_ms = ", "line 4: "),
            ("7000", "65535", "line 3: the nodes' ports"),
            ("name = \"d\"", "name = \"c\"", "line 9: machine `c` is named twice"),
            ("name = \"d\"", "name = \"/../../d\"", "line 9: \"/../../d\" cannot be a name"),
            ("10.0.0.3\"", "10.0.0.3\", domain = \"left\"", "line 5: a shard's three replicas"),
            ("10.0.0.3", "127.0.1.1", "line 8: `127.0.1.1` and the first host"),
            ("orders = 6", "order = 6", "line 12: there is no service named `order`"),
            ("orders = 6", "orders = 6\n[[growth]]\nshards.orders = 5", "line 13: service `orders` has 6 shards"),
            ("orders = 6", "orders = 6\n[[growth]]\nwithout = [\"z\"]", "line 14: there is no machine named `z`"),
            ("orders = 6", "", "line 11: add the number of shards for `orders`"),
        ] {
            let message = plan(&FILE.replace(right, wrong)).err().expect(wrong).to_string();
            assert!(message.contains(expected), "{wrong}: {message}");
        }
    }
}
