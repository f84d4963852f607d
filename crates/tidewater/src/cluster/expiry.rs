//! Warnings about certificates that have expired, or soon will. Only those from an operator's own authority do.

use std::{collections::BTreeMap, thread};

use tidewater_node::Expiry;

use super::{Certificates, Folder, Plan};

/// About the authority's certificate and this machine's. A file that cannot be read is reported by whoever needs it.
pub fn own_warnings(certificates: &Certificates, machine: &str) -> Vec<String> {
    let authority = certificates.authority().ok().and_then(|text| Expiry::of_pem(&text));
    let warnings = [warning("the authority", authority), machine_warning(machine, certificates.expiry(machine))];
    warnings.into_iter().flatten().collect()
}

/// Also about every other machine that answers.
pub fn all_warnings(plan: &Plan, folder: &Folder) -> Vec<String> {
    if !plan.tls {
        return vec![];
    }
    let (certificates, machine) = (folder.certificates(), plan.certified_machine());
    let mut warnings = own_warnings(&certificates, machine);
    let tls = plan.local_nodes().next().and_then(|(_, place)| certificates.load(machine, &place.host()).ok());
    let Some(tls) = &tls else { return warnings };
    let others = plan.places.iter().filter(|place| !plan.is_local(place));
    let others: BTreeMap<_, _> = others.map(|place| (&place.machine, place)).collect();
    thread::scope(|scope| {
        let ask = |(machine, place): (&String, _)| machine_warning(machine, Expiry::of_node(place, tls));
        let asked: Vec<_> = others.into_iter().map(|other| scope.spawn(move || ask(other))).collect();
        warnings.extend(asked.into_iter().filter_map(|answer| answer.join().ok()?));
    });
    warnings
}

fn machine_warning(machine: &str, expiry: Option<Expiry>) -> Option<String> {
    warning(&format!("machine {machine}"), expiry)
}

fn warning(holder: &str, expiry: Option<Expiry>) -> Option<String> {
    let expiry = expiry.filter(Expiry::is_past_or_soon)?;
    Some(format!("warning: the certificate of {holder} {expiry}; replace it"))
}
