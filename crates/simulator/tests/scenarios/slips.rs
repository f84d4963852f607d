//! One slip of an operator takes the disks, or the same files, from any number of machines at once, in the middle of
//! crashes and moves. A shard may wait, but must not answer without its rows.

use std::env;

use tidewater_protocol::{MILLISECOND, NodeId, SECOND, Settings, ShardId};
use tidewater_simulator::{Dice, DiskCopy, generated::Operation::*};

use crate::stage::*;

const SHARDS: [ShardId; 3] = [ALPHA, BETA, GAMMA];

fn slip(seed: u64, shares: &[f64], has_stray_init: bool) {
    let mut dice = Dice::new(seed);
    let settings = Settings { replace_after: SECOND, checkpoint_interval: SECOND, ..Settings::default() };
    let mut stage = Stage::on_shared_nodes(dice.pick(&[3, 4, 5, 6, 7, 9]), dice.pick(&[1, 2]), settings);
    let (nodes, rows) = (stage.nodes(), dice.within(1..=6) as u8);
    let mut down: Option<NodeId> = None;
    for row in 0..rows {
        if let Some(node) = down.take() {
            stage.restart(node);
            let wait = dice.magnitude(SECOND / 2..=4 * SECOND);
            stage.run_for(wait + SECOND);
        }
        let ingress = stage.ingress;
        down = Some(dice.pick(&nodes)).filter(|&node| node != ingress && dice.chance(0.5));
        down.into_iter().for_each(|node| stage.crash(node));
        let wait = dice.magnitude(MILLISECOND..=4 * SECOND);
        stage.run_for(wait);
        let saved = stage.start(&format!("row-{row}"), SHARDS.map(|shard| step(shard, [Put(row)])));
        assert!(stage.await_end(saved).0.is_ok());
    }
    let wait = dice.magnitude(100..=SECOND);
    stage.run_for(wait);

    let (share, kind, all_restart) = (dice.pick(shares), dice.below(3), dice.chance(0.5));
    // An `init` begins the cluster again if no disk is left that has ever had a replica. Nothing else does.
    let spared = has_stray_init.then(|| stage.members(dice.pick(&SHARDS))[dice.below(3)]);
    let victims: Vec<NodeId> = nodes.iter().copied().filter(|&it| Some(it) != spared && dice.chance(share)).collect();
    nodes.iter().filter(|node| all_restart || victims.contains(node)).for_each(|&node| stage.crash(node));
    for &node in &victims {
        match kind {
            0 => stage.replace_disk(node, DiskCopy::default()),
            1 => stage.lose_log(node),
            _ => SHARDS.into_iter().for_each(|shard| stage.lose_tables(node, shard)),
        }
    }
    nodes.iter().for_each(|&node| stage.restart(node));
    if has_stray_init {
        stage.init();
    }
    stage.run_for(5 * SECOND);
    for shard in SHARDS {
        match stage.scan(shard, "values") {
            Ok(found) => assert_eq!(found.len(), usize::from(rows), "seed {seed}: {shard:?} answers without its rows"),
            Err(_) => assert!(victims.len() > 1, "seed {seed}: {shard:?} waits for one bad disk"),
        }
    }
}

/// `TIDEWATER_SLIPS` gives another number of seeds.
fn seeds() -> std::ops::Range<u64> {
    0..env::var("TIDEWATER_SLIPS").map_or(12, |count| count.parse().unwrap())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_shard_answers_without_its_rows_whichever_disks_are_taken() {
    seeds().for_each(|seed| slip(seed, &[0.5, 0.8, 1.0], false));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_stray_init_makes_no_shard_answer_without_its_rows_while_one_disk_is_left() {
    seeds().for_each(|seed| slip(seed, &[0.3, 0.5, 0.8], true));
}
