//! Random stories that end leaders while their intents are half saved, at any speed of flush.

use tidewater_protocol::{Growth, MILLISECOND, Micros, NodeId, SECOND, Settings};
use tidewater_simulator::{Conditions, Dice, DiskCopy, Handicap, Link, generated::Task};

use crate::stage::*;

struct Storm {
    stage: Stage,
    dice: Dice,
    started: u32,
}

impl Storm {
    fn new(seed: u64, flushes: &[Micros]) -> Storm {
        let mut dice = Dice::new(seed);
        let settings = Settings {
            flush: dice.pick(flushes) * MILLISECOND,
            flush_depth: dice.pick(&[1, 16]),
            speculate: dice.chance(0.7),
            replace_after: dice.pick(&[2, 30, 30]) * SECOND,
            ..Settings::default()
        };
        let (machines, nodes) = dice.pick(&[(3, 3), (3, 0), (4, 0), (4, 4)]);
        let conditions = Conditions { threads: (1, 3), ..Conditions::default() };
        let mut stage = Stage::laid_out(machines, nodes, conditions, settings);
        let flush = stage.settings().flush;
        stage.run_for(20 * flush);
        Storm { stage, dice, started: 0 }
    }

    /// Starts some payments, and stops somewhere within a few flushes of the last.
    fn pay(&mut self) {
        let Storm { stage, dice, started } = self;
        let flush = stage.settings().flush;
        for _ in 0..dice.within(1..=5) {
            let ingress = dice.pick(&stage.nodes());
            if stage.is_up(ingress) {
                (stage.ingress, *started) = (ingress, *started + 1);
                let before = (0..dice.pick(&[0, 0, 1, 7])).map(|it| step([BETA, GAMMA][it % 2], []));
                let chain: Vec<Task> = before.chain([Task { route: *started as u8, ..effect(ALPHA) }]).collect();
                stage.start(&format!("payment-{started}"), chain);
            }
            stage.run_for(dice.within(1..=flush / 2));
        }
        stage.run_for(dice.within(1..=2 * flush));
    }

    fn pick(&mut self) -> NodeId {
        let leader = self.stage.leader(ALPHA).filter(|_| self.dice.chance(0.5));
        leader.unwrap_or(self.dice.pick(&self.stage.members(ALPHA)))
    }

    fn stop(&mut self, node: NodeId) {
        if self.dice.chance(0.6) { self.stage.kill(node) } else { self.stage.crash(node) }
    }

    fn mend(&mut self) {
        let all = self.stage.nodes();
        self.stage.set_links_between(&all, &all, Link::Open);
        for &node in &all {
            self.stage.release_flushes(node);
            self.stage.release_outside_calls(node);
            self.stage.set_handicap(node, None);
            self.stage.resume(node);
            self.stage.restart(node);
        }
    }

    fn split(&mut self, node: NodeId) {
        let shards = self.stage.layout().shards.len() - 3;
        if shards < 4 && self.stage.is_up(node) {
            let growth = Growth { shards: [("alpha".into(), shards as _)].into(), ..Growth::default() };
            self.stage.grow(&growth, node).unwrap();
        }
    }
}

/// The same node's disk is emptied or put back again and again, so that no two are ever bad together.
fn storm_with_one_bad_disk(seed: u64) {
    let mut storm = Storm::new(seed, &[8, 8, 40, 150]);
    let (bad, span) = (storm.pick(), storm.stage.settings().flush.max(40 * MILLISECOND));
    let mut copies = vec![DiskCopy::default(), storm.stage.copy_disk(bad)];
    storm.stage.conditions.stragglers = storm.dice.pick(&[0.0, 0.0, 0.02]);
    storm.stage.conditions.repeats = storm.dice.pick(&[0.0, 0.02]);
    for _ in 0..storm.dice.within(4..=12) {
        copies.push(storm.stage.copy_disk(bad));
        // One replica falls behind, or the calls do.
        for _ in 0..storm.dice.within(0..=2) {
            let (node, other, all) = (storm.pick(), storm.pick(), storm.stage.nodes());
            let link = storm.dice.pick(&[Link::Cut, Link::Held]);
            match storm.dice.below(9) {
                0..=2 => storm.stage.hold_flushes(node),
                3 => storm.stage.hold_outside_calls(node),
                4 => storm.stage.set_links(&[node], &[other], link),
                5 => storm.stage.set_links(&all, &[node], link),
                6 => storm.stage.set_handicap(node, Some(Handicap::SlowDisk(span))),
                7 => storm.split(node),
                _ => storm.stage.pause(node),
            }
        }
        storm.pay();
        if storm.dice.chance(0.25) {
            // The leader withdraws its calls, and then gets the acknowledgements that they waited for.
            let (followers, leader) = (storm.stage.followers(ALPHA), storm.pick());
            storm.stage.hold_outside_calls(leader);
            storm.stage.set_links(&followers, &[leader], Link::Held);
            storm.pay();
            storm.stage.run_for(storm.dice.within(4 * span..=14 * span));
            storm.stage.set_links(&followers, &[leader], Link::Open);
            storm.stage.run_for(storm.dice.magnitude(100..=4 * span));
        } else if storm.dice.chance(0.6) {
            // The lead goes to whoever has the longest log, which may be the one that acknowledged least.
            let node = storm.pick();
            storm.stage.hold_flushes(node);
            storm.stage.hold_flushes(bad);
            storm.pay();
        }
        let (first, second) = (storm.pick(), storm.pick());
        for node in [first, if storm.dice.chance(0.7) { bad } else { second }] {
            match storm.dice.below(10) {
                0 => storm.stage.pause(node),
                1 if storm.stage.is_up(node) => storm.stage.leave(node),
                _ => storm.stop(node),
            }
            if storm.dice.chance(0.2) {
                storm.stage.run_for(storm.dice.magnitude(100..=20 * span));
                storm.pay();
            }
        }
        if !storm.stage.is_up(bad) && storm.dice.chance(0.8) {
            let any = storm.dice.below(copies.len());
            let which = if storm.dice.chance(0.4) { copies.len() - 1 } else { any };
            storm.stage.replace_disk(bad, copies.remove(which));
        }
        storm.stage.run_for(storm.dice.magnitude(100..=4 * span));
        storm.stage.nodes().into_iter().for_each(|node| storm.stage.release_flushes(node));
        storm.stage.run_for(storm.dice.magnitude(100..=80 * span));
        storm.mend();
        storm.stage.run_for(storm.dice.within(span..=50 * span));
    }
    storm.stage.heal_and_check_every_promise();
}

/// Gives how many calls were closed. Nothing fails, but disks, the outside and the way to it may be slow.
fn slow_restarts(seed: u64) -> usize {
    let mut storm = Storm::new(seed, &[8, 30, 300, 1_000]);
    let flush = storm.stage.settings().flush;
    let outside_time = storm.dice.magnitude(100..=4 * SECOND);
    storm.stage.conditions.outside_time = outside_time;
    // A step that seems old, or is, needs word from its home.
    let shift = storm.dice.pick(&[0, 0, 3, 7, -9, 100]) * SECOND as i64;
    storm.stage.members(HOME).into_iter().take(2).for_each(|node| storm.stage.shift_wall_clock(node, shift));
    for _ in 0..storm.dice.within(1..=4) {
        let leaving = match storm.dice.below(5) {
            0 => storm.stage.nodes(),
            1 => storm.stage.leader(storm.dice.pick(&[HOME, BETA])).into_iter().collect(),
            _ => vec![storm.pick()],
        };
        let queued_for = if storm.dice.chance(0.5) { storm.dice.within(1..=15 * SECOND) } else { 0 };
        if queued_for > 0 {
            leaving.iter().for_each(|&node| storm.stage.hold_outside_calls(node));
        }
        (0..storm.dice.within(1..=6)).for_each(|_| storm.pay());
        leaving.iter().for_each(|&node| storm.stage.leave(node));
        (0..storm.dice.within(1..=6)).for_each(|_| storm.pay());
        storm.stage.run_for(queued_for);
        leaving.iter().for_each(|&node| storm.stage.release_outside_calls(node));
        storm.stage.run_for(2 * outside_time + SECOND + 12 * flush);
        leaving.iter().for_each(|&node| storm.stage.kill(node));
        leaving.iter().for_each(|&node| storm.stage.restart(node));
        storm.stage.run_for(SECOND + 12 * flush);
    }
    storm.stage.heal_and_check_every_promise();
    storm.stage.outside.calls_closed()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_mixture_of_crashes_and_one_bad_disk_makes_a_call_twice() {
    (0..30).for_each(storm_with_one_bad_disk);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn planned_restarts_close_no_call_however_slow_the_disks_and_the_outside() {
    (0..20).for_each(|seed| assert_eq!(slow_restarts(seed), 0, "in story {seed}"));
}
