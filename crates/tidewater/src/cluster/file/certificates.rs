//! The certificates that go with a cluster file.

use std::net::ToSocketAddrs;

use super::{ClusterFile, Machine};
use crate::{Error, cluster::Certificates};

impl ClusterFile {
    /// A relative path is taken from beside the cluster file.
    pub fn certificates(&self) -> Certificates {
        Certificates(self.path.with_file_name("").join(&self.contents.certificates))
    }

    /// Gives every machine a new certificate from the same authority, and says how many there are.
    pub fn issue_certificates(&self) -> Result<usize, Error> {
        let machines = self.machines_after(self.sections());
        for Machine { name, host, .. } in &machines {
            // A name may resolve only on the machines themselves. Its addresses are only for clients that dial those.
            let addresses = (host.get_ref().as_str(), 0).to_socket_addrs().into_iter().flatten();
            let mut hosts: Vec<_> = addresses.map(|at| at.ip().to_string()).chain([host.to_string()]).collect();
            hosts.extend_from_slice(&self.contents.ingress_names);
            // A certificate's names have no final dot, and match a name that has one.
            hosts.iter_mut().for_each(|host| host.truncate(host.trim_end_matches('.').len()));
            hosts.sort();
            hosts.dedup();
            self.certificates().issue(name.get_ref(), hosts)?;
        }
        Ok(machines.len())
    }
}

pub fn default_folder() -> std::path::PathBuf {
    "cluster.certificates".into()
}
