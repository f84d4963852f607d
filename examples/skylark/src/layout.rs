//! The shards that Skylark gets when the operator asks for none in particular.

use tidewater::ServicePlan;

use crate::{
    services::{car, cart, confirmation, fraud, hotel, loyalty, payment, pricing, seat_hold},
    workflows,
};

/// Each role, with an earlier one that has the same key.
const ROLES: [(&str, Option<&str>); 10] = [
    (workflows::SERVICE, None),
    (cart::SERVICE, None),
    (seat_hold::SERVICE, None),
    (pricing::SERVICE, Some(seat_hold::SERVICE)),
    (fraud::SERVICE, None),
    (loyalty::SERVICE, Some(cart::SERVICE)),
    (hotel::SERVICE, None),
    (car::SERVICE, None),
    (payment::SERVICE, Some(workflows::SERVICE)),
    (confirmation::SERVICE, Some(workflows::SERVICE)),
];

/// A layout that suits a host with this many cores.
pub fn plan(cores: usize) -> Vec<ServicePlan> {
    let plan = |(role, beside): (&str, Option<&str>)| {
        let shards = shards(role, cores);
        ServicePlan { name: role.into(), shards, nodes: 0, beside: beside.map(Into::into) }
    };
    ROLES.map(plan).into()
}

pub fn plan_for_this_host() -> Vec<ServicePlan> {
    plan(cores_of_this_host())
}

/// The same, with so many shards for the workflow and for each service with its key.
pub fn plan_with_homes(homes: usize) -> Vec<ServicePlan> {
    let mut services = plan_for_this_host();
    let with_its_key = services.iter_mut().filter(|it| it.beside.as_ref().unwrap_or(&it.name) == workflows::SERVICE);
    with_its_key.for_each(|service| service.shards = homes);
    services
}

/// A node with four or five threads for shards gives two of them to a home each, and the rest to the other services. A
/// chain's hops then wait behind no workflow. `journal/cores-for-shard-threads.md` has the gain.
pub fn plan_for_three_nodes_here() -> Vec<ServicePlan> {
    if (24..36).contains(&cores_of_this_host()) { plan_with_homes(6) } else { plan_for_this_host() }
}

pub fn cores_of_this_host() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}

/// Few shards batch well, but a shard has one thread. The workflow's is the busiest, twice over if it awaits each step,
/// and the two services with its key go along with it. On a large host each shard thread of three nodes gets one of those.
/// Seat-hold has the contended keys.
fn shards(role: &str, cores: usize) -> usize {
    match (role, cores) {
        (workflows::SERVICE | payment::SERVICE | confirmation::SERVICE, 24..) => 12,
        (_, 16..) => 3,
        (workflows::SERVICE, 8..) | (seat_hold::SERVICE, _) => 2,
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use tidewater::Layout;

    use super::*;

    #[test]
    fn with_a_shard_for_every_two_machines_each_machine_leads_five() {
        for machines in [6, 10, 80] {
            let names: Vec<String> = (0..machines).map(|number| format!("m{number}")).collect();
            let services: Vec<_> = plan(2).into_iter().map(|it| ServicePlan { shards: machines / 2, ..it }).collect();
            let layout = Layout::plan(&names, &services).unwrap();
            let mut leaders = vec![0; machines];
            layout.shards.iter().skip(1).for_each(|shard| leaders[layout.node(shard.founders[0]).machine] += 1);
            assert_eq!(leaders, vec![5; machines]);
        }
    }
}
