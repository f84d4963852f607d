//! When leaders must stay where they are, and where they go when they do move.

use std::collections::BTreeSet;

use skylark::workflows::checkout::CHECKOUT;
use tidewater::Until;
use tidewater_protocol::{MILLISECOND, Micros, SECOND, Settings};
use tidewater_simulator::{Conditions, Dice, Handicap, Link, Response};

use super::{DELAY, SLOW_DISK, STARVED, peak::Peak};

impl Peak {
    /// A crowded host: five times a second some node is paused, seldom for long.
    pub fn hiccup_for(&mut self, span: Micros, longest: Micros) {
        let (mut dice, end) = (Dice::new(1), self.now() + span);
        while self.now() < end {
            let (node, [one, other]) =
                (dice.pick(&self.nodes()), [(); 2].map(|()| dice.magnitude(MILLISECOND..=longest)));
            self.pause(node);
            self.pass(one.min(other));
            self.resume(node);
            self.pass(200 * MILLISECOND - one.min(other));
        }
    }
}

#[test]
fn nothing_moves_when_every_machine_is_slow_alike() {
    for handicap in [SLOW_DISK, STARVED, Handicap::Delay(40 * MILLISECOND)] {
        let mut peak = Peak::new();
        peak.nodes().into_iter().for_each(|node| peak.set_handicap(node, Some(handicap)));
        peak.pass(4 * SECOND);
        assert_eq!(peak.unwell(), [], "{handicap:?}");
        peak.mend_everything();
        peak.pass(2 * SECOND);
        assert_eq!(peak.changes_of_leader, 0, "{handicap:?}");
    }
}

#[test]
fn nothing_moves_when_one_machine_has_far_more_work_than_its_threads_or_its_links_can_take() {
    for handicap in [Handicap::CostlyWork(3 * MILLISECOND), Handicap::NarrowLinks(50 * MILLISECOND)] {
        let mut peak = Peak::new();
        let (victim, began) = (peak.pick_victim(), peak.now());
        peak.set_handicap(victim, Some(handicap));
        peak.pass(3 * SECOND);
        assert_eq!(peak.unwell(), [], "{handicap:?}");
        peak.mend_everything();
        let cost = peak.cost_since(began);
        assert!(cost.p99 > SECOND / 2, "{handicap:?} was no overload: {cost:?}");
        assert_eq!((peak.changes_of_leader, cost.unresolved), (0, 0), "{handicap:?}");
    }
}

#[test]
fn a_slow_machine_keeps_its_shards_until_its_fellows_have_time_for_them() {
    let mut peak = Peak::new();
    let victim = peak.pick_victim();
    let others = peak.others(victim);
    others.iter().for_each(|&node| peak.set_handicap(node, Some(Handicap::CostlyWork(3 * MILLISECOND))));
    peak.pass(SECOND / 2);
    peak.set_handicap(victim, Some(STARVED));
    peak.pass(3 * SECOND);
    assert_eq!((peak.unwell(), peak.changes_of_leader), (vec![], 0));

    others.iter().for_each(|&node| peak.set_handicap(node, None));
    peak.pass(2 * SECOND);
    assert_eq!(peak.led_by(victim), []);
}

#[test]
fn nothing_moves_when_every_link_is_long_and_uneven_from_the_start_or_all_at_once() {
    for seed in 1..=4 {
        let far = Conditions {
            latency: 20 * MILLISECOND,
            jitter: 10 * MILLISECOND,
            threads: (3, 3),
            ..Conditions::default()
        };
        let (cold, mut warm) =
            (Peak::under(far.clone(), seed, Settings::default()), Peak::with(seed, Settings::default()));
        warm.conditions = far;
        for mut peak in [cold, warm] {
            peak.pass(7 * SECOND);
            assert_eq!((peak.unwell(), peak.changes_of_leader), (vec![], 0), "seed {seed}");
        }
    }
}

#[test]
fn nothing_moves_when_the_whole_host_pauses() {
    let mut peak = Peak::new();
    peak.nodes().into_iter().for_each(|node| peak.pause(node));
    peak.run_for(2 * SECOND);
    peak.mend_everything();
    peak.pass(2 * SECOND);
    assert_eq!(peak.changes_of_leader, 0);
}

#[test]
fn nothing_moves_on_a_crowded_host() {
    let mut peak = Peak::new();
    peak.hiccup_for(30 * SECOND, 150 * MILLISECOND);
    assert_eq!(peak.changes_of_leader, 0);
}

#[test]
fn nothing_moves_for_one_short_stall_of_a_process_or_a_disk() {
    let mut peak = Peak::new();
    let victim = peak.pick_victim();
    peak.pause(victim);
    peak.pass(100 * MILLISECOND);
    peak.resume(victim);
    peak.hold_flushes(victim);
    peak.pass(600 * MILLISECOND);
    peak.release_flushes(victim);
    peak.pass(2 * SECOND);
    assert_eq!(peak.changes_of_leader, 0);
}

#[test]
fn one_follower_that_cannot_reach_a_leader_does_not_unseat_it() {
    let mut peak = Peak::new();
    let victim = peak.pick_victim();
    let follower = peak.followers(peak.led_by(victim)[0])[0];
    peak.set_links_between(&[victim], &[follower], Link::Cut);
    peak.pass(3 * SECOND);
    assert_eq!((peak.unwell(), peak.changes_of_leader), (vec![], 0));
}

#[test]
fn a_machine_that_is_slow_whenever_it_leads_is_tried_less_and_less_often() {
    let mut peak = Peak::new();
    let (victim, mut tries) = (peak.pick_victim(), vec![]);
    while tries.len() < 4 {
        if !peak.led_by(victim).is_empty() {
            tries.push(peak.now());
            peak.set_handicap(victim, Some(DELAY));
            peak.pass(2 * SECOND);
            assert_eq!(peak.led_by(victim), []);
            peak.set_handicap(victim, None);
        }
        peak.pass(100 * MILLISECOND);
    }
    assert!(tries[3] - tries[2] > tries[1] - tries[0] + 5 * SECOND, "{tries:?}");
}

#[test]
fn a_machine_that_is_back_leads_nothing_until_it_has_caught_up_with_both_its_fellows() {
    let mut peak = Peak::new();
    let victim = peak.pick_victim();
    let led = peak.led_by(victim);
    let fellow = peak.followers(led[0])[0];
    let others = peak.others(victim);
    peak.set_links_between(&others, &[victim], Link::Cut);
    peak.pass(3 * SECOND);

    peak.mend_everything();
    peak.set_handicap(fellow, Some(Handicap::NarrowLinks(5 * MILLISECOND)));
    peak.pass(12 * SECOND);
    let taken = peak.led_by(victim);
    assert!(peak.shards_waiting_for(victim) > 0, "it has caught up");
    assert_eq!(taken, [], "it leads while it is behind");

    peak.mend_everything();
    peak.pass(3 * SECOND);
    assert_eq!(peak.led_by(victim), led, "not every shard has gone back");
}

#[test]
fn a_dead_machines_shards_are_shared_between_its_fellows() {
    let mut peak = Peak::new();
    let victim = peak.nodes().into_iter().max_by_key(|&node| peak.led_by(node).len()).unwrap();
    let led = peak.led_by(victim);
    peak.avoid(victim);
    peak.crash(victim);
    peak.pass(SECOND);
    let heirs: BTreeSet<_> = led.into_iter().map(|shard| peak.leader(shard).unwrap()).collect();
    assert!(heirs.len() == 2 && !heirs.contains(&victim), "{heirs:?}");
}

#[test]
fn after_a_second_kill_a_dead_machines_shards_are_shared_between_its_fellows_again() {
    let mut peak = Peak::new();
    let victim = peak.pick_victim();
    let fellows = peak.followers(peak.led_by(victim)[0]);
    let own = peak.led_by(fellows[0]);
    peak.kill(victim);
    peak.run_for(7 * SECOND);
    // With the longer logs, the other one wins every recovery election.
    peak.avoid(fellows[0]);
    peak.kill(fellows[0]);
    peak.pass(100 * MILLISECOND);
    peak.restart(fellows[0]);
    peak.run_for(3 * SECOND);
    assert!(own.iter().all(|&shard| peak.leader(shard) == Some(fellows[0])));
    peak.run_for(7 * SECOND);
    let [restarted, other] = [0, 1].map(|place| peak.led_by(fellows[place]).len());
    assert!(3 * other <= 4 * restarted, "{restarted} and {other}");
}

#[test]
fn a_machine_that_wakes_does_not_pour_its_clients_backlog_on_the_others() {
    for (pause, is_all_taken) in [(300 * MILLISECOND, true), (3 * SECOND, false)] {
        let mut peak = Peak::new();
        let victim = peak.pick_victim();
        peak.pause(victim);
        peak.pass(pause);
        let look = |number: usize| CHECKOUT.look(peak.layout(), &format!("unknown-{number}"), Until::Accepted);
        let backlog: Vec<_> = (0..2_000).map(look).collect();
        let tickets: Vec<_> = backlog.into_iter().map(|request| peak.submit(victim, request)).collect();
        peak.resume(victim);
        peak.pass(SECOND);
        let taken = tickets.iter().filter(|&&ticket| peak.response(ticket) == Some(&Response::NotFound)).count();
        assert!(if is_all_taken { taken == 2_000 } else { (1..500).contains(&taken) }, "{taken}");
    }
}
