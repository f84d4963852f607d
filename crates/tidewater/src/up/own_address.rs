//! Finds the address of a machine whose host is a name. That address tells this host from the machine's former ones.

use std::{
    net::{IpAddr, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use tidewater_node::{HostName, resolve};

use super::say;
use crate::{Error, cluster::ClusterFile};

/// Kubernetes' name server may give a pod's former address for 30 s.
const PATIENCE: Duration = Duration::from_secs(60);
const ASK_EVERY: Duration = Duration::from_millis(250);

pub fn find(file: &ClusterFile, machine: &str, listen: Option<IpAddr>) -> Result<(), Error> {
    let HostName::DnsName(name) = file.host_of(machine)? else { return Ok(()) };
    let address = listen.filter(|address| !address.is_unspecified()).map_or_else(|| wait_for(name.as_ref()), Ok)?;
    file.set_address(name.as_ref(), address);
    Ok(())
}

fn wait_for(name: &str) -> Result<IpAddr, Error> {
    let (began, mut said) = (Instant::now(), String::new());
    loop {
        let problem = match resolve(name) {
            Some(address) if UdpSocket::bind((address, 0)).is_ok() => return Ok(address),
            Some(address) => format!("`{name}` resolves to {address}, which is not an address of this machine"),
            None => format!("`{name}` does not resolve"),
        };
        if began.elapsed() >= PATIENCE {
            return Err(Error::Refused(format!(
                "{problem}; check its spelling, or give --listen this machine's address"
            )));
        } else if problem != said {
            say(format_args!("{problem}; waiting up to {} s for that to change", PATIENCE.as_secs()));
            said = problem;
        }
        thread::sleep(ASK_EVERY);
    }
}
