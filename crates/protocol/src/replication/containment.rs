//! What one shard's log or leader gets wrong stops one replica, and never its node.
//!
//! A replica that cannot apply a committed entry would fail at it again, so it stops for the rest of this boot. A leader
//! that panics, or cannot read its own state, may have met a passing trouble, so it only rests. Either way the state
//! machine goes back to its last checkpoint, and nothing on the disk is touched.
//!
//! To the others it is a replica that has been cut off. Raft's own state is not half changed, since no leader's code
//! reaches it, so the replica keeps its vote. What it had not sealed is lost as in any change of leader.

use super::{Follower, Replica};
use crate::{
    Event, Micros, SECOND,
    context::Context,
    door,
    shard::Leader,
    state_machine::{Head, Rows, StateMachine},
};

/// Long enough for another replica to take the lead.
const REST: Micros = 2 * SECOND;

pub struct Stop {
    pub reason: String,
    /// `None` for the rest of this boot.
    until: Option<Micros>,
}

impl Replica {
    /// The way to give the leader work. It does nothing unless there is one that [takes any](Self::leader).
    pub fn with_leader<T>(
        &mut self,
        context: &mut Context,
        work: impl FnOnce(&mut Leader, &mut Context) -> T,
    ) -> Option<T> {
        self.leader()?;
        self.with_any_leader(context, work)
    }

    /// One that fails is deposed at once, before anything can seal its entry or take that entry's index.
    pub(super) fn with_any_leader<T>(
        &mut self,
        context: &mut Context,
        work: impl FnOnce(&mut Leader, &mut Context) -> T,
    ) -> Option<T> {
        let leader = self.leading.as_deref_mut()?;
        // A panic around a handler must not leave the reads of other shards to unwind.
        let done = door::enter(|| work(leader, context)).inspect_err(|_| drop(context.store.take_cold_keys()));
        let done = done.map_err(|panic| context.store.reject(self.shard, format!("its leader {}", panic.reason())));
        if context.store.has_failed() {
            self.stop_if_rejected(context);
        }
        done.ok()
    }

    /// The first thing that a leader does is to read all that is under way.
    pub(super) fn make_leader(&mut self, state_machine: StateMachine, context: &mut Context) {
        match door::enter(|| Leader::new(state_machine, context)) {
            Ok(leader) => self.leading.insert(Box::new(leader)).succeed_leader_heard_at(self.recovery.heard_leader()),
            Err(panic) => {
                context.store.reject(self.shard, format!("its leader {}", panic.reason()));
                let (shard, head) = (self.shard, Head::empty(self.consensus.members().clone()));
                self.following = Some(Follower::new(StateMachine { shard, head, rows: Rows::new(shard) }));
            }
        }
        self.stop_if_rejected(context);
    }

    #[cold]
    pub fn stop_if_rejected(&mut self, context: &mut Context) {
        let Some(reason) = context.store.rejection_of(self.shard).map(String::from) else { return };
        let has_led = self.consensus.is_leader() && self.led == self.consensus.term();
        let has_won = self.consensus.is_leader();
        if has_won {
            self.consensus.step_down();
        }
        self.depose(context);
        if has_led {
            // A leader that failed halfway is no witness to its calls.
            self.past_calls = Default::default();
        }
        self.return_to_checkpoint(context);
        context.store.forget_failure_of(self.shard);
        // The followers of a quiet leader would not miss it, while its node answers their pings.
        if has_won {
            self.recovery.report(&self.consensus, context);
        }
        context.report(Event::Stopped { shard: self.shard, reason: reason.clone(), is_for_good: !has_led });
        self.stop = Some(Stop { reason, until: has_led.then_some(context.now + REST) });
    }

    /// The rows of a checkpoint that is under way may have gone with the leader, so the store must have them first.
    pub(super) fn end_rest_if_due(&mut self, now: Micros) {
        self.stop.take_if(|stop| stop.until.is_some_and(|until| now >= until) && self.checkpoints.unanswered() == 0);
    }
}
