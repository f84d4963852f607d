//! Finds ports for a cluster on this host, while other clusters may be doing the same.
//!
//! Finding a port free is not enough, since its node binds it only later, and may be dead for a while. So ports come
//! in blocks, and `up` holds each of its blocks by keeping the block's first port bound for UDP. The system lets only
//! one process do that, and lets go when the process ends.

use std::{
    collections::BTreeMap,
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    path::Path,
};

use tidewater_node::StartError;

use super::{Place, port_owners};
use crate::{Error, Layout};

/// Below the ports that Linux and macOS hand to outgoing connections.
const PORTS: Range<u16> = 10_240..32_768;
const BLOCK: u16 = 32;
const BLOCKS: u16 = (PORTS.end - PORTS.start) / BLOCK;

#[derive(Default)]
pub struct Ports {
    /// By each block's first port.
    held: BTreeMap<u16, UdpSocket>,
    unused: Range<u16>,
}

impl Ports {
    pub fn allot(&mut self, host: IpAddr) -> Result<SocketAddr, Error> {
        loop {
            let Some(port) = self.unused.next() else {
                self.unused = self.hold_any_block()?;
                continue;
            };
            match check_free(SocketAddr::new(host, port)) {
                Err(StartError::PortInUse(_)) => {}
                checked => return Ok(checked.map(|()| SocketAddr::new(host, port))?),
            }
        }
    }

    /// Ingresses are on 127.0.0.1, so that clients still reach a machine that is cut off from the others.
    pub fn place(&mut self, layout: &Layout, machine: usize, is_ingress: bool) -> Result<Place, Error> {
        Ok(Place {
            machine: layout.machines[machine].clone(),
            listen: self.allot(loopback_of(machine))?,
            ingress: is_ingress.then(|| self.allot(Ipv4Addr::LOCALHOST.into())).transpose()?,
            host_name: None,
        })
    }

    /// Takes up an address that was chosen earlier.
    pub fn reclaim(&mut self, address: SocketAddr) -> Result<(), Error> {
        // If another cluster has the block, the two can still share it as long as their ports differ.
        self.hold(address.port() - address.port() % BLOCK);
        Ok(check_free(address)?)
    }

    /// Keeps the blocks from this user's newer clusters, even while this one is stopped.
    pub fn reserve_for(&self, cluster: &Path) {
        self.held.keys().for_each(|&first| port_owners::note(first, cluster));
    }

    /// The search starts at random, so that another user's stopped cluster is likely to find its ports still free.
    fn hold_any_block(&mut self) -> Result<Range<u16>, Error> {
        let given = std::env::var("TIDEWATER_PORT_BLOCK").ok().and_then(|it| it.parse().ok());
        let start = given.unwrap_or_else(|| getrandom::u32().expect("the system supplies randomness"));
        let start = (start % u32::from(BLOCKS)) as u16;
        let all = (0..BLOCKS).map(|step| PORTS.start + (start + step) % BLOCKS * BLOCK);
        let mut firsts = all.clone().filter(|&first| !port_owners::is_owned(first)).chain(all);
        firsts.find(|&first| self.hold(first)).map(|first| first..first + BLOCK).ok_or(Error::NoFreePorts)
    }

    fn hold(&mut self, first: u16) -> bool {
        UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).map(|socket| self.held.insert(first, socket)).is_ok()
    }
}

/// 127.0.0.2 for the first machine, and so on. Where only 127.0.0.1 exists, as on macOS, the machines share it.
fn loopback_of(machine: usize) -> IpAddr {
    let own = Ipv4Addr::new(127, 0, 0, 2 + machine as u8);
    if UdpSocket::bind((own, 0)).is_ok() { own } else { Ipv4Addr::LOCALHOST }.into()
}

fn check_free(address: SocketAddr) -> Result<(), StartError> {
    TcpListener::bind(address).map(drop).map_err(|source| match source.kind() {
        ErrorKind::AddrInUse => StartError::PortInUse(address),
        _ => StartError::Listen { address, source },
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn clusters_whose_nodes_have_not_started_yet_never_get_the_same_port() {
        let mut clusters: Vec<Ports> = (0..100).map(|_| Ports::default()).collect();
        let allotted = clusters.iter_mut().map(|ports| ports.allot(Ipv4Addr::LOCALHOST.into()).unwrap());
        assert_eq!(allotted.collect::<BTreeSet<_>>().len(), 100);
    }
}
