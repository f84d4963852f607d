//! Random stories of planned stops, crashes and splits, all aimed at one shard that makes calls.

use tidewater_protocol::{Growth, MILLISECOND, NodeId, SECOND, Settings};
use tidewater_simulator::{Dice, Handicap, Link, generated::Task};

use crate::stage::*;

/// Gives how many calls were closed. If it `is_planned`, no node stops without warning.
fn tell(seed: u64, is_planned: bool) -> usize {
    let mut dice = Dice::new(seed);
    let mut stage = match dice.below(3) {
        0 => Stage::on_three_machines(),
        1 => Stage::on_shared_nodes(3, 1, Settings::default()),
        _ => Stage::on_shared_nodes(4, 3, Settings::default()),
    };
    stage.conditions.outside_time = dice.magnitude(100..=100 * MILLISECOND);
    stage.conditions.outside_trouble = if is_planned { 0.0 } else { dice.pick(&[0.0, 0.1, 0.6]) };
    for node in stage.members(BETA) {
        stage.set_handicap(node, dice.chance(0.5).then_some(Handicap::SlowDisk(12 * MILLISECOND)));
    }
    let (nodes, everyone) = (stage.members(ALPHA), stage.nodes());
    let (mut leaving, mut shards, mut started) = (Vec::<(NodeId, u64)>::new(), 1, 0_u32);
    for _ in 0..dice.within(10..=40) {
        for _ in 0..dice.within(0..=12) {
            let ingress = dice.pick(&everyone);
            if stage.is_up(ingress) {
                (stage.ingress, started) = (ingress, started + 1);
                stage.start(
                    &format!("payment-{started}"),
                    [step(BETA, []), Task { route: started as u8, ..effect(ALPHA) }],
                );
            }
            stage.run_for(dice.magnitude(1..=4 * MILLISECOND));
        }
        let node = stage.leader(ALPHA).filter(|_| dice.chance(0.4)).unwrap_or(dice.pick(&nodes));
        match dice.below(if is_planned { 7 } else { 14 }) {
            0..=2 if stage.is_up(node) && leaving.iter().all(|it| it.0 != node) => {
                stage.leave(node);
                leaving.push((node, stage.now() + if is_planned { SECOND } else { dice.magnitude(1..=SECOND) }));
            }
            3..=5 => nodes.iter().filter(|_| dice.chance(0.7)).for_each(|&node| {
                if !stage.is_up(node) {
                    stage.restart(node);
                }
            }),
            6 if shards < 4 && stage.is_up(node) => {
                shards += 1;
                stage.grow(&Growth { shards: [("alpha".into(), shards)].into(), ..Growth::default() }, node).unwrap();
            }
            7 => stage.kill(node),
            8 => stage.crash(node),
            9 => stage.hold_flushes(node),
            10 => stage.hold_outside_calls(node),
            11 => stage.set_links_between(&[node], &everyone, Link::Cut),
            12 | 13 => {
                stage.set_links_between(&everyone, &everyone, Link::Open);
                nodes.iter().for_each(|&node| stage.release_flushes(node));
                nodes.iter().for_each(|&node| stage.release_outside_calls(node));
            }
            _ => {}
        }
        stage.run_for(dice.magnitude(100..=SECOND));
        let now = stage.now();
        leaving.extract_if(.., |it| it.1 <= now).for_each(|(node, _)| stage.kill(node));
    }
    stage.run_for(SECOND);
    leaving.into_iter().for_each(|(node, _)| stage.kill(node));
    stage.heal_and_check_every_promise();
    stage.outside.calls_closed()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_mixture_of_stops_crashes_and_splits_makes_a_call_twice_or_leaves_one_waiting() {
    (0..40).for_each(|seed| _ = tell(seed, false));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn planned_stops_close_no_call_however_they_overlap_with_each_other_and_with_splits() {
    (0..40).for_each(|seed| assert_eq!(tell(seed, true), 0, "in story {seed}"));
}
