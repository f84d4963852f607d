//! A shard that splits under a scan, or behind a slow outside.

use tidewater_protocol::{
    Event, Growth, Itinerary, MILLISECOND, Message, NodeId, Request, RowName, SECOND, Settings, ShardId, ShardRequest,
    SplitStage, message::LeaderMessage,
};
use tidewater_simulator::{
    Cluster, Response, Ticket,
    generated::{Operation::*, Task, VALUES},
};

use crate::stage::*;

fn split_alpha(stage: &mut Stage) {
    let growth = Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() };
    stage.grow(&growth, NodeId(0)).unwrap();
}

fn times_at(wanted: SplitStage, cluster: &Cluster) -> usize {
    let events = cluster.history().events(0);
    events.filter(|(_, event)| matches!(event, Event::Split { stage, .. } if *stage == wanted)).count()
}

struct Scan {
    itinerary: Itinerary,
    keys: Vec<RowName>,
}

impl Scan {
    fn new() -> Scan {
        Scan { itinerary: Itinerary::from_roots(&[ALPHA]), keys: vec![] }
    }

    fn request(&self) -> Option<Request> {
        let (shard, after) = self.itinerary.current()?.clone();
        Some(Request::Shard(shard, ShardRequest::Scan(VALUES.scan_after(after))))
    }

    fn take(&mut self, response: &Response) {
        let Response::Page { rows, next, children } = response else { return };
        self.itinerary.pass(next.clone(), children);
        self.keys.extend(rows.iter().map(|(key, _)| key.clone()));
    }

    fn read_while_at(&mut self, is_wanted: impl Fn(ShardId) -> bool, stage: &mut Stage) {
        while let Some(request) = self.request().filter(|_| is_wanted(self.itinerary.current().unwrap().0)) {
            self.take(&stage.insist(&request).unwrap());
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_scan_of_many_pages_meets_each_row_once_though_a_release_is_lost_between_two_of_them() {
    let mut stage = Stage::with(Settings { chunk_bytes: 512, ..Settings::default() });
    for route in 0..100 {
        stage.start(&format!("row-{route}"), [Task { route, ..step(ALPHA, [Put(1)]) }]);
    }
    stage.run_for(7 * SECOND);
    let all: Vec<RowName> = stage.scan(ALPHA, VALUES.name()).unwrap().into_iter().map(|(key, _)| key).collect();
    assert_eq!(all.len(), 100);

    // First pages are asked for more often than a round trip takes, so some come due while the release is logged and not saved.
    split_alpha(&mut stage);
    let mut first_pages: Vec<Ticket> = vec![];
    while times_at(SplitStage::Released, &stage) == 0 {
        first_pages.push(stage.ask(Scan::new().request().unwrap()));
        stage.run_for(MILLISECOND / 10);
    }
    stage.run_for(4 * MILLISECOND);

    // The release is lost. Each scan reads the rest of the parent, which has all its rows again, and the split is redone.
    stage.stall_disks(ALPHA);
    stage.cut_power(ALPHA);
    stage.lose_messages(|message| matches!(message, Message::ForLeader { message: LeaderMessage::Split(_), .. }));
    stage.await_new_leader(ALPHA);
    let mut scans = vec![];
    for &ticket in first_pages.iter().rev().take(200) {
        stage.until(|cluster| cluster.response(ticket).is_some());
        let mut scan = Scan::new();
        scan.take(stage.response(ticket).unwrap());
        assert!(scan.keys.len() < all.len() / 3, "there are several pages");
        scan.read_while_at(|shard| shard == ALPHA, &mut stage);
        scans.push(scan);
    }

    // One more scan has its first page before the second release, and the rest after.
    let mut straddling = Scan::new();
    straddling.take(&stage.insist(&straddling.request().unwrap()).unwrap());
    stage.lose_messages(|_| false);
    stage.until(|cluster| times_at(SplitStage::Serving, cluster) == 1);
    assert_eq!(times_at(SplitStage::Released, &stage), 2);

    for mut scan in scans.into_iter().chain([straddling]) {
        scan.read_while_at(|_| true, &mut stage);
        scan.keys.sort();
        assert_eq!(scan.keys, all);
    }
    stage.heal_and_check_every_promise();
}

#[test]
fn a_new_shard_that_loses_its_first_moment_of_service_serves_again() {
    let mut stage = Stage::new();
    split_alpha(&mut stage);
    stage.until(|cluster| times_at(SplitStage::Serving, cluster) == 1);
    let child = stage.layout().shard_ids().last().unwrap();
    stage.stall_disks(child);
    for route in 0..10 {
        stage.start(&format!("row-{route}"), [Task { route, ..step(ALPHA, [Put(1)]) }]);
    }
    stage.run_for(4 * MILLISECOND);
    stage.cut_power(child);

    stage.until(|cluster| times_at(SplitStage::Serving, cluster) == 2);
    stage.heal_and_check_every_promise();
}

/// Starts five calls a second, on keys that move and keys that stay.
fn call_for(seconds: usize, stage: &mut Stage) {
    for number in 0..5 * seconds {
        let id = format!("call-{}", stage.now());
        stage.start(&id, [Task { route: number as u8, ..effect(ALPHA) }]);
        stage.run_for(SECOND / 5);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_ends_though_calls_of_many_seconds_are_always_under_way_and_it_closes_none() {
    let mut stage = Stage::new();
    stage.conditions.outside_time = 15 * SECOND;
    call_for(10, &mut stage);
    split_alpha(&mut stage);
    call_for(150, &mut stage);
    assert_eq!(times_at(SplitStage::Serving, &stage), 1);

    stage.conditions.outside_time = MILLISECOND;
    stage.run_for(30 * SECOND);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.outside.calls_closed(), 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_outside_that_never_answers_does_not_make_freezes_grow_without_end() {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    stage.hold_outside_calls(leader);
    call_for(2, &mut stage);
    split_alpha(&mut stage);
    stage.run_for(60 * SECOND);

    let thaws = times_at(SplitStage::Thawed, &stage);
    stage.run_for(60 * SECOND);
    assert!(times_at(SplitStage::Thawed, &stage) >= thaws + 5, "the keys are served again every ten seconds");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_split_goes_on_under_its_parents_next_leader() {
    let mut stage = Stage::with(Settings { chunk_bytes: 128, ..Settings::default() });
    for route in 0..250 {
        stage.start(&format!("row-{route}"), [Task { route, ..step(ALPHA, [Put(1)]) }]);
    }
    stage.run_for(SECOND);
    split_alpha(&mut stage);
    stage.until(|cluster| times_at(SplitStage::Copying, cluster) == 1);
    stage.run_for(60 * MILLISECOND);
    let leader = stage.leader_of(ALPHA);
    stage.crash(leader);
    stage.run_for(5 * SECOND);
    assert_eq!(times_at(SplitStage::Serving, &stage), 1);
    assert_eq!(times_at(SplitStage::StartedOver, &stage), 0, "it started over");
}

/// A split of 250 rows, which takes a second or so.
fn begin_long_split() -> Stage {
    let mut stage = Stage::with(Settings { chunk_bytes: 128, ..Settings::default() });
    rewrite_rows(0..250, 1, &mut stage);
    // A checkpoint puts them into the store, where the pass has a cursor.
    stage.run_for(6 * SECOND);
    split_alpha(&mut stage);
    stage.until(|cluster| times_at(SplitStage::Copying, cluster) == 1);
    stage
}

fn rewrite_rows(routes: impl Iterator<Item = u8>, version: u8, stage: &mut Stage) {
    for route in routes {
        stage.start(&format!("row-{route}-{version}"), [Task { route, ..step(ALPHA, [Put(1)]) }]);
    }
}

fn lose_split_messages(stage: &mut Stage) {
    stage.lose_messages(|message| matches!(message, Message::ForLeader { message: LeaderMessage::Split(_), .. }));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn rows_that_change_behind_a_split_reach_the_child_though_all_of_the_parent_restarts_again_and_again() {
    let mut stage = begin_long_split();
    stage.run_for(100 * MILLISECOND);
    lose_split_messages(&mut stage);
    rewrite_rows(0..250, 2, &mut stage);
    for resumed in 1..=3 {
        // Long enough for a checkpoint, which must have the changed keys.
        stage.run_for(6 * SECOND);
        stage.cut_power(ALPHA);
        stage.lose_messages(|_| false);
        stage.until(|cluster| times_at(SplitStage::Resumed, cluster) == resumed);
        lose_split_messages(&mut stage);
    }
    stage.lose_messages(|_| false);
    stage.until(|cluster| times_at(SplitStage::Serving, cluster) == 1);
    assert_eq!(times_at(SplitStage::StartedOver, &stage), 0);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_starts_over_if_many_rows_change_while_its_child_is_away_for_long() {
    let mut stage = begin_long_split();
    stage.run_for(100 * MILLISECOND);
    lose_split_messages(&mut stage);
    rewrite_rows(0..250, 2, &mut stage);
    stage.run_for(12 * SECOND);
    rewrite_rows(0..100, 3, &mut stage);
    stage.run_for(SECOND);
    stage.lose_messages(|_| false);
    stage.until(|cluster| times_at(SplitStage::Serving, cluster) == 1);
    assert_eq!(times_at(SplitStage::StartedOver, &stage), 1);
    stage.heal_and_check_every_promise();
}
