//! Where a cluster file puts each node: at its machine's host, on ports that go upward from the base.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
};

use tidewater_node::{HostName, resolve};

use super::{ClusterFile, Machine};
use crate::{
    Error,
    cluster::{Place, Topology},
};

/// Stands for a name that does not resolve. Nodes look such a name up again when they dial it.
pub(super) const UNRESOLVED: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

/// The address of each host that has been looked up. A lookup that fails can take seconds, so none is repeated.
#[derive(Clone, Default)]
pub(super) struct Lookups(Arc<Mutex<BTreeMap<String, IpAddr>>>);

impl Lookups {
    fn known(&self) -> MutexGuard<'_, BTreeMap<String, IpAddr>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn address_of(&self, host: &str) -> IpAddr {
        let known = self.known().get(host).copied();
        let address = known.or_else(|| resolve(host)).unwrap_or(UNRESOLVED);
        *self.known().entry(host.into()).or_insert(address)
    }

    fn addresses_of(&self, machines: &[&Machine]) -> Vec<IpAddr> {
        let hosts = machines.iter().map(|machine| machine.host.get_ref());
        thread::scope(|scope| {
            for name in hosts.clone().filter(|&it| it.parse::<IpAddr>().is_err() && !self.known().contains_key(it)) {
                scope.spawn(|| self.address_of(name));
            }
        });
        hosts.map(|host| self.address_of(host)).collect()
    }
}

impl ClusterFile {
    pub fn host_of(&self, machine: &str) -> Result<HostName, Error> {
        let hosts = self.hosts(self.sections())?;
        match hosts.iter().find(|(it, _)| it.name.get_ref() == machine) {
            Some((found, _)) => self.parse_host(found),
            None => Err(Error::unknown("machine", machine, hosts.iter().map(|(it, _)| it.name.get_ref()))),
        }
    }

    /// Whether the file names the place's machine, at another host. It looks no name up.
    pub fn gives_another_host(&self, place: &Place) -> bool {
        let machine = self.machines_after(self.sections()).into_iter().find(|it| *it.name.get_ref() == place.machine);
        machine.is_some_and(|it| self.parse_host(it).is_ok_and(|host| host != place.host()))
    }

    /// Replaces whatever the name was found to resolve to.
    pub fn set_address(&self, name: &str, address: IpAddr) {
        self.lookups.known().insert(name.into(), address);
    }

    /// The shape with this file's hosts and ports. A machine that the file does not name stays where it is.
    pub fn with_addresses(&self, Topology { layout, places: stored }: Topology) -> Result<Topology, Error> {
        let (hosts, mut places) = (self.hosts(self.sections())?, vec![]);
        for place in stored {
            places.push(match hosts.iter().find(|(it, _)| *it.name.get_ref() == place.machine) {
                // The name server may be down, and the machine still where it was.
                Some(&(machine, UNRESOLVED)) if place.host_name.as_ref() == Some(machine.host.get_ref()) => {
                    self.next_place((machine, place.listen.ip()), place.ingress.is_some(), &places)?
                }
                Some(&host) => self.next_place(host, place.ingress.is_some(), &places)?,
                None => place,
            });
        }
        Ok(Topology { layout, places })
    }

    /// Off loopback, ports follow the host as it is written, since machines need not agree on what a name resolves to.
    pub(super) fn next_place(
        &self,
        (machine, found_at): (&Machine, IpAddr),
        is_ingress: bool,
        taken: &[Place],
    ) -> Result<Place, Error> {
        let (host, base_port) = (self.parse_host(machine)?, &self.contents.base_port);
        let is_there =
            |place: &&Place| place.host() == host || (found_at.is_loopback() && place.listen.ip() == found_at);
        let used = taken.iter().filter(is_there).flat_map(Place::addresses);
        let last = used.map(|address| u32::from(address.port())).max();
        let first = last.map_or((*base_port.get_ref()).into(), |last| last + 1);
        let address = |port: u32| match u16::try_from(port) {
            Ok(port @ 1..) => Ok(SocketAddr::new(found_at, port)),
            _ => Err(self.error(base_port.span(), "the nodes' ports must all be from 1 to 65535".into())),
        };
        let (listen, ingress) = (address(first)?, is_ingress.then(|| address(first + 1)).transpose()?);
        let host_name = matches!(host, HostName::DnsName(_)).then(|| machine.host.to_string());
        Ok(Place { machine: machine.name.to_string(), listen, ingress, host_name })
    }

    fn parse_host(&self, Machine { host, .. }: &Machine) -> Result<HostName, Error> {
        let problem = format!("`{host}` is neither a host name nor an address; write it with no scheme or port");
        HostName::try_from(host.to_string()).map_err(|_| self.error(host.span(), problem))
    }

    /// The machines that the file has after so many sections, each with its address.
    pub(super) fn hosts(&self, sections: usize) -> Result<Vec<(&Machine, IpAddr)>, Error> {
        let machines = self.machines_after(sections);
        for (index, machine @ Machine { name, .. }) in machines.iter().enumerate() {
            if machines[..index].iter().any(|earlier| earlier.name == *name) {
                return Err(self.error(name.span(), format!("machine `{name}` is named twice")));
            }
            self.parse_host(machine)?;
        }
        let hosts = Vec::from_iter(machines.iter().copied().zip(self.lookups.addresses_of(&machines)));
        let mut found = hosts.iter().filter(|(_, address)| *address != UNRESOLVED);
        let is_loopback = found.next().is_some_and(|(_, first)| first.is_loopback());
        match found.find(|(_, address)| address.is_loopback() != is_loopback) {
            None => Ok(hosts),
            Some((Machine { host, .. }, _)) => Err(self.error(
                host.span(),
                format!(
                    "`{host}` and the first host are not both loopback addresses, nor both real ones; write the real addresses"
                ),
            )),
        }
    }
}
