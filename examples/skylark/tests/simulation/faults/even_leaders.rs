//! How soon a fault is noticed, and how soon and in what steps the leaders are even again.

use tidewater::NodeId;
use tidewater_protocol::{Event, HealthFault, MILLISECOND, Micros, SECOND, ShardId};
use tidewater_simulator::{Handicap, Link};

use super::{DELAY, peak::Peak};

impl Peak {
    /// Leaves out the coordinator's, which has no load.
    fn shards_led_by(&self, node: NodeId) -> usize {
        self.led_by(node).into_iter().filter(|&shard| shard != ShardId::COORDINATOR).count()
    }

    /// How many shards the node leads after each stride, until that is `wanted` or the span is over.
    fn watch(&mut self, node: NodeId, wanted: usize, stride: Micros, span: Micros) -> Vec<usize> {
        let (mut counts, end) = (vec![self.shards_led_by(node)], self.now() + span);
        while counts.last() != Some(&wanted) && self.now() < end {
            self.pass(MILLISECOND);
            self.run_for(stride - MILLISECOND);
            counts.push(self.shards_led_by(node));
        }
        counts
    }
}

fn largest_step(counts: &[usize]) -> usize {
    counts.windows(2).map(|pair| pair[0].abs_diff(pair[1])).max().unwrap()
}

#[test]
fn a_machine_leads_again_within_three_seconds_however_often_it_has_crashed() {
    let mut peak = Peak::with_shared_shards(3, 1, 1);
    let victim = peak.pick_victim();
    for crash in 1..=5 {
        peak.kill(victim);
        peak.pass(SECOND / 5);
        assert_eq!(peak.shards_led_by(victim), 0);
        peak.restart(victim);
        assert_eq!(peak.watch(victim, 1, 10 * MILLISECOND, 3 * SECOND).last(), Some(&1), "after crash {crash}");
    }
}

#[test]
fn a_slow_machine_gives_up_its_shards_a_few_at_a_time_and_gets_them_back_likewise() {
    let mut peak = Peak::with_shared_shards(3, 8, 1);
    let victim = peak.pick_victim();
    peak.set_handicap(victim, Some(DELAY));
    let leaving = peak.watch(victim, 0, 10 * MILLISECOND, 2 * SECOND);
    peak.set_handicap(victim, None);
    let returning = peak.watch(victim, 8, 10 * MILLISECOND, 10 * SECOND);
    assert_eq!((leaving[0], leaving.last(), returning.last()), (8, Some(&0), Some(&8)));
    assert!(largest_step(&leaving) <= 4 && largest_step(&returning) <= 4, "{leaving:?}, and then {returning:?}");
}

#[test]
fn a_dead_machines_shards_are_shared_out_though_one_follower_has_every_longer_log() {
    let mut peak = Peak::with_shared_shards(3, 2, 1);
    let victim = peak.pick_victim();
    let [ahead, behind] = peak.others(victim)[..] else { panic!("there are three machines") };
    peak.pass(SECOND);
    peak.set_links(&[victim], &[behind], Link::Cut);
    peak.pass(30 * MILLISECOND);
    peak.kill(victim);
    assert_eq!(peak.watch(ahead, 4, 2 * MILLISECOND, SECOND / 2).last(), Some(&4));
    peak.pass(2 * SECOND);
    assert_eq!([ahead, behind].map(|node| peak.shards_led_by(node)), [3, 3]);
}

#[test]
fn busy_machines_notice_a_pause_as_soon_as_idle_ones() {
    let mut peak = Peak::with_shared_shards(3, 1, 1);
    let victim = peak.pick_victim();
    peak.others(victim).into_iter().for_each(|it| peak.set_handicap(it, Some(Handicap::CostlyWork(MILLISECOND))));
    peak.pass(SECOND);
    peak.pause(victim);
    // The next ping is due within 20 ms, and then has 120.
    peak.run_for(150 * MILLISECOND);
    let is_verdict = |event: &Event| matches!(*event, Event::PeerHealth { node, ailment: Some(HealthFault::Silent) } if node == victim);
    assert_eq!(peak.history().events(0).filter(|(_, event)| is_verdict(event)).count(), 2);
}
