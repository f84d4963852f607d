//! Decides whether a cluster uses TLS, and puts the certificates where its nodes look for them.

use super::{Requested, UpArgs, say};
use crate::{
    Error,
    cluster::{Certificates, ClusterFile, Folder, Plan},
};

/// A cluster that has used TLS goes on doing so, and one off loopback starts to, unless the operator says otherwise.
pub fn settle(requested: &Requested, saved: Option<&Plan>, args: &UpArgs, folder: &Folder) -> Result<bool, Error> {
    let from_file = match requested {
        Requested::Machine(plan, _) => Some(&**plan),
        Requested::Local(_) => None,
    };
    let is_exposed = from_file.is_some_and(|plan| plan.places.iter().any(|place| !place.listen.ip().is_loopback()));
    let uses_tls = args.tls || (!args.no_tls && (is_exposed || saved.is_some_and(|saved| saved.tls)));
    if uses_tls {
        install(from_file, args, &folder.certificates())?;
    } else if is_exposed {
        say(format_args!("warning: with --no-tls, the network can read and alter all traffic, tokens included"));
    }
    Ok(uses_tls)
}

fn install(from_file: Option<&Plan>, args: &UpArgs, own: &Certificates) -> Result<(), Error> {
    match (from_file, &args.config, &args.machine) {
        (Some(plan), Some(path), Some(machine)) => {
            let issued = ClusterFile::read(path)?.certificates();
            plan.local_nodes().take(1).try_for_each(|(_, place)| issued.load(machine, place.listen.ip()).map(drop))?;
            issued.copy_to(own, machine)
        }
        _ if own.load(Certificates::LOOPBACK, [127, 0, 0, 1].into()).is_ok() => Ok(()),
        _ => own.issue_for_loopback(),
    }
}
