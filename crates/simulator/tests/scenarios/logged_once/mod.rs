//! Chains that are logged once, rule by rule. `journal/log-once.md` numbers the rules.
//!
//! In most stories Alpha runs a step and saves nothing, and Gamma has the effect, and so carries the step's record.

mod fences;
mod keeping;
mod leases;
mod operations;
mod rescues;
mod stamps;
mod tags;

use tidewater_protocol::{Event, MILLISECOND, Micros, Point, Settings, ShardId, Trace};
use tidewater_simulator::{Ticket, generated::Operation};

use crate::stage::*;

/// Enough for all that does not wait for a stalled disk.
const A_WHILE: Micros = 150 * MILLISECOND;

fn settings() -> Settings {
    Settings { log_once: true, ..Settings::default() }
}

/// Each of these shards has leased its carrier, and all work is saved.
fn with_leases(leases: &[(ShardId, ShardId)]) -> Stage {
    let mut stage = Stage::with(settings());
    stage.lease(leases);
    stage
}

impl Stage {
    fn lease(&mut self, leases: &[(ShardId, ShardId)]) {
        for &(shard, carrier) in leases {
            let first = if carrier == HOME { vec![step(shard, [])] } else { vec![step(shard, []), effect(carrier)] };
            let ticket = self.start(&format!("lease-{}", self.now()), first);
            assert!(self.await_end(ticket).0.is_ok());
        }
        self.run_for(A_WHILE);
    }

    /// Starts a chain of a step on Alpha and a call from Gamma.
    fn charge(&mut self, id: &str, operations: impl Into<Vec<Operation>>) -> Ticket {
        self.start(id, [step(ALPHA, operations), effect(GAMMA)])
    }

    /// Runs such a chain to its end while Alpha's disks are stalled. Gives the point of its step, which only Gamma has saved.
    #[track_caller]
    fn charge_on_a_carried_record(&mut self, id: &str, operations: impl Into<Vec<Operation>>) -> Point {
        self.stall_disks(ALPHA);
        let ticket = self.charge(id, operations);
        assert!(self.run_until(A_WHILE, |cluster| cluster.response(ticket).is_some()), "the chain waits for Alpha");
        assert!(self.await_end(ticket).0.is_ok());
        let point = self.last_step_on(ALPHA);
        assert_eq!(self.commits_of(point), 0);
        point
    }

    /// No call leaves for a while.
    #[track_caller]
    fn expect_no_call(&mut self) {
        let before = self.outside.calls();
        self.run_for(A_WHILE);
        assert_eq!(self.outside.calls(), before, "a call has left on unsaved work");
    }

    fn crash_leader(&mut self, shard: ShardId) {
        let leader = self.leader_of(shard);
        self.crash(leader);
    }

    fn last_step_on(&self, shard: ShardId) -> Point {
        *self.steps_on(shard).last().expect("a step has run")
    }

    fn traces(&self) -> impl Iterator<Item = &Trace> {
        self.history().events(0).filter_map(|(_, event)| if let Event::Trace(it) = event { Some(it) } else { None })
    }

    fn stamps_on(&self, shard: ShardId) -> usize {
        self.traces().filter(|it| matches!(it, Trace::Stamped { record, .. } if record.shard == shard)).count()
    }

    fn fences_of(&self, of: ShardId) -> usize {
        self.traces().filter(|it| matches!(it, Trace::Fenced { shard, .. } if *shard == of)).count()
    }

    /// The first point of each record that a leader of the shard has logged again, in lost entries too.
    fn rescued_on(&self, shard: ShardId) -> Vec<Point> {
        let rescued =
            self.traces().flat_map(|it| if let Trace::Closed { rescued, .. } = it { &rescued[..] } else { &[] });
        rescued.map(|(record, _)| record.entry()).filter(|record| record.shard == shard).collect()
    }

    #[track_caller]
    fn await_fence(&mut self, of: ShardId) {
        self.await_event(|event| matches!(event, Event::Trace(Trace::Fenced { shard, .. }) if *shard == of));
    }

    #[track_caller]
    fn await_close(&mut self, of: ShardId) {
        self.await_event(|event| matches!(event, Event::Trace(Trace::Closed { point, .. }) if point.shard == of));
    }
}
