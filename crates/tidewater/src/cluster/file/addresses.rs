//! Where a cluster file puts each node: at its machine's host, on ports that go upward from the base.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use super::{ClusterFile, Machine};
use crate::{
    Error,
    cluster::{Place, Topology},
};

impl ClusterFile {
    pub fn host_of(&self, machine: &str) -> Result<IpAddr, Error> {
        let hosts = self.hosts(self.sections())?;
        let found = hosts.iter().find(|(it, _)| it.name.get_ref() == machine).map(|&(_, host)| host);
        found.ok_or_else(|| Error::unknown("machine", machine, hosts.iter().map(|(it, _)| it.name.get_ref())))
    }

    /// The shape with this file's hosts and ports. A machine that the file does not name stays where it is.
    pub fn with_addresses(&self, Topology { layout, places: stored }: Topology) -> Result<Topology, Error> {
        let (hosts, mut places) = (self.hosts(self.sections())?, vec![]);
        for place in stored {
            places.push(match hosts.iter().find(|(it, _)| *it.name.get_ref() == place.machine) {
                Some(&host) => self.next_place(host, place.ingress.is_some(), &places)?,
                None => place,
            });
        }
        Ok(Topology { layout, places })
    }

    pub(super) fn next_place(
        &self,
        (machine, host): (&Machine, IpAddr),
        is_ingress: bool,
        taken: &[Place],
    ) -> Result<Place, Error> {
        let (used, base_port) = (taken.iter().flat_map(Place::addresses), &self.contents.base_port);
        let last = used.filter(|address| address.ip() == host).map(|address| u32::from(address.port())).max();
        let first = last.map_or((*base_port.get_ref()).into(), |last| last + 1);
        let address = |port: u32| match u16::try_from(port) {
            Ok(port @ 1..) => Ok(SocketAddr::new(host, port)),
            _ => Err(self.error(base_port.span(), "the nodes' ports must all be from 1 to 65535".into())),
        };
        let (listen, ingress) = (address(first)?, is_ingress.then(|| address(first + 1)).transpose()?);
        Ok(Place { machine: machine.name.to_string(), listen, ingress })
    }

    /// The machines that the file has after so many sections, each with its address.
    pub(super) fn hosts(&self, sections: usize) -> Result<Vec<(&Machine, IpAddr)>, Error> {
        let machines = self.machines_after(sections);
        let addresses = self.resolve_hosts(&machines)?;
        Ok(machines.into_iter().zip(addresses).collect())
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
}
