//! Decides whether a cluster uses TLS, and puts the certificates where its nodes look for them.

use std::{net::Ipv4Addr, thread, time::Duration};

use super::{UpArgs, say};
use crate::{
    Error,
    cluster::{Certificates, ClusterFile, Folder, Plan, expiry},
};

const WARN_EVERY: Duration = Duration::from_secs(24 * 3_600);

/// A cluster that has used TLS goes on doing so, and one off loopback starts to, unless the operator says otherwise.
pub fn settle(plan: &mut Plan, file: Option<&ClusterFile>, args: &UpArgs, folder: &Folder) -> Result<(), Error> {
    let is_exposed = plan.is_exposed();
    plan.tls = args.tls || (!args.no_tls && (is_exposed || plan.tls));
    plan.issued_certificates = None;
    let own = folder.certificates();
    match (plan.tls, file.zip(plan.machine.as_ref())) {
        (true, Some((file, machine))) => {
            let issued = file.certificates();
            issued.copy_to(&own, machine, &file.host_of(machine)?)?;
            plan.issued_certificates = Some(std::path::absolute(&issued.0).map_err(Error::file(&issued.0))?);
        }
        (true, None) if own.load(Certificates::LOOPBACK, &Ipv4Addr::LOCALHOST.into()).is_err() => {
            own.issue_for_loopback()?
        }
        (false, _) if is_exposed => {
            say(format_args!("warning: with --no-tls, the network can read and alter all traffic, tokens included"));
        }
        _ => {}
    }
    Ok(())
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
