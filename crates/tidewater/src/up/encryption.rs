//! Decides whether a cluster uses TLS, and puts the certificates where its nodes look for them.

use std::{thread, time::Duration};

use tidewater_node::Expiry;

use super::{Requested, UpArgs, say};
use crate::{
    Error,
    cluster::{Certificates, ClusterFile, Folder, Plan, expiry},
};

const WARN_EVERY: Duration = Duration::from_secs(24 * 3_600);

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

/// At once and then daily, since `up` may run for longer than a certificate lasts.
pub fn keep_warning_of_expiry(plan: &Plan, folder: &Folder) {
    let (certificates, machine) = (folder.certificates(), plan.certified_machine().to_owned());
    thread::spawn(move || {
        loop {
            expiry::own_warnings(&certificates, &machine).iter().for_each(|warning| say(format_args!("{warning}")));
            thread::sleep(WARN_EVERY);
        }
    });
}

fn install(from_file: Option<&Plan>, args: &UpArgs, own: &Certificates) -> Result<(), Error> {
    match (from_file, &args.config, &args.machine) {
        (Some(plan), Some(path), Some(machine)) => {
            let issued = ClusterFile::read(path)?.certificates();
            plan.local_nodes().take(1).try_for_each(|(_, place)| issued.load(machine, place.listen.ip()).map(drop))?;
            if let Some(expiry) = issued.expiry(machine).filter(Expiry::is_past) {
                let problem = format!("the certificate of machine {machine} {expiry}");
                return Err(Error::Certificates { folder: issued.0, problem });
            }
            issued.copy_to(own, machine)
        }
        _ if own.load(Certificates::LOOPBACK, [127, 0, 0, 1].into()).is_ok() => Ok(()),
        _ => own.issue_for_loopback(),
    }
}
