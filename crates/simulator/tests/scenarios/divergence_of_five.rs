//! Five replicas can restart without one, so they must remember by other means that it holds work which they lack.

use tidewater_protocol::{Event, Layout, Loss, NodeId, Redundancy, ReplicaCounts, SECOND, ServicePlan};
use tidewater_simulator::{Conditions, DiskCopy, generated::SERVICES};

use crate::{
    stage::{ALPHA, Stage},
    stalls::{never_replacing, serves},
};

/// Every node goes back to an old disk, and the shard goes on. Then one gets its good disk again, which is given.
fn halt_for_the_only_good_disk() -> (Stage, NodeId) {
    let machines = Vec::from_iter((0..5).map(|number| format!("m{number}")));
    let services = SERVICES.map(|name| ServicePlan { name: name.into(), shards: 1, nodes: 5, beside: None });
    let five = Redundancy { replicas: ReplicaCounts { shards: 5, coordinator: 5 }, ..Redundancy::default() };
    let layout = Layout::plan_with(&machines, &services, &five).unwrap();
    let mut stage = Stage::of_layout(layout, Conditions::default(), never_replacing());
    stage.run_for(2 * SECOND);
    let (nodes, witness) = (stage.nodes(), stage.followers(ALPHA)[0]);
    let old_disks: Vec<_> = nodes.iter().map(|&node| stage.copy_disk(node)).collect();
    assert!(serves(&mut stage));
    stage.run_for(SECOND);
    assert!(serves(&mut stage));
    stage.run_for(3 * SECOND);

    nodes.iter().for_each(|&node| stage.kill(node));
    let good_disk = stage.copy_disk(witness);
    nodes.iter().zip(old_disks).for_each(|(&node, disk)| stage.replace_disk(node, disk));
    nodes.iter().filter(|&&node| node != witness).for_each(|&node| stage.restart(node));
    assert!(serves(&mut stage));
    stage.replace_disk(witness, good_disk);
    stage.restart(witness);
    stage.await_event(|event| *event == Event::Halted { shard: ALPHA, loss: Loss::HeldElsewhere });
    (stage, witness)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn five_replicas_remember_through_a_restart_that_one_which_is_down_had_work_that_they_lack() {
    let (mut stage, witness) = halt_for_the_only_good_disk();
    stage.cut_power(ALPHA);
    stage.kill(witness);
    assert!(!serves(&mut stage), "it answers without the work");
    assert_eq!(stage.try_override(ALPHA), Ok(()));
    assert!(serves(&mut stage));
}

#[test]
fn five_replicas_go_on_once_the_diverged_disk_has_been_emptied() {
    let (mut stage, witness) = halt_for_the_only_good_disk();
    stage.kill(witness);
    stage.replace_disk(witness, DiskCopy::default());
    stage.restart(witness);
    assert!(serves(&mut stage));
}
