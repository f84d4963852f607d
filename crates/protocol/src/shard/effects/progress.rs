//! Logging how far a call has got, so that the next leader goes on with its count of attempts and, if those are failing,
//! with its deadline.
//!
//! No call waits for this record, so a crash can lose the last attempt from the count.

use smallvec::smallvec;

use super::Call;
use crate::{
    Action, Micros, SECOND, StepId,
    context::{Context, Environment},
    shard::{
        chain::{next_hop, origin},
        executor::Executor,
    },
    state_machine::{DedupRecord, Head, Record, Write},
};

/// Added to a step's position, it gives that of the record. No run has so many steps.
const PROGRESS_RECORD: u32 = 1 << 30;

/// Of the time between one leader's last attempt and the next leader's first, a deadline counts so much at most. That covers a
/// failover, and neither a wrong clock nor a stop of the whole cluster can use the deadline up.
const LONGEST_GAP: Micros = 5 * SECOND;

fn record_of(step: StepId, head: &Head) -> Option<DedupRecord> {
    head.dedup_records.get(&StepId { position: step.position | PROGRESS_RECORD, ..step })
}

impl Call {
    /// For a call that may have had attempts before it was opened.
    pub(super) fn inherit(&mut self, head: &Head, env: &Environment) {
        let (attempts, failing) = match record_of(self.chain.step(), head) {
            // The tries in place share a position, so the record may be an earlier try's.
            Some(DedupRecord::Calling { attempts, failing }) if !self.chain.retries_in_place() => (attempts, failing),
            _ => (1, None),
        };
        let spent = failing.map_or(0, |(spent, at)| spent + env.wall_time().saturating_sub(at).min(LONGEST_GAP));
        (self.inherited_attempts, self.chain.arrived) = (attempts, env.now.wrapping_sub(spent));
        // The last of them may never have left, or have been answered.
        self.used_attempts = failing.map_or(0, |_| attempts.saturating_sub(1));
    }

    /// As an attempt leaves. The intent stands for the first.
    pub(super) fn log_progress(&self, executor: &mut Executor, context: &mut Context) {
        let earlier = self.inherited_attempts.saturating_add(self.unclear_answers);
        if earlier == 0 {
            return;
        }
        let is_failing = self.unclear_answers > 0 || self.used_attempts > 0;
        let failing = is_failing.then(|| (context.now.wrapping_sub(self.chain.arrived), context.wall_time()));
        let dedup = DedupRecord::Calling { attempts: earlier.saturating_add(1), failing };
        let writes = smallvec![Write::Remember { position: self.chain.step().position | PROGRESS_RECORD, dedup }];
        let (origin, slot) = (Some(origin(&self.chain.trail)), next_hop(&self.chain).slot);
        executor.act(Record { origin, writes, slot, ..Record::default() }, || Action::Note, context);
    }
}
