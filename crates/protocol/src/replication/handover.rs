//! Passing the lead to another voter on purpose, as Raft's leadership transfer does.
//!
//! The leader seals its last entry, takes no more work, and transfers once that has committed. So a handover loses nothing,
//! and rolls nothing back.

use super::{Replica, recovery::TERMS_SKIPPED, stopping::is_stopping};
use crate::{HealthFault, Incarnation, Micros, NodeId, SECOND, context::Context, state_machine::Head};

/// A handover that fails stops the shard for an election. The leader then serves this long before it tries again, and
/// twice as long after each further failure.
const PAUSE_AFTER_FAILED_HANDOVER: Micros = 2 * SECOND;
/// The pause outlasts the fault, and a healed cluster must have finished its moves within a minute.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub struct Handover {
    /// To whom leadership passes, once the leader's last entry has committed.
    successor: Option<NodeId>,
    /// The last incarnation that ended in a handover, how many in a row have failed, and when another may begin.
    handed_over: Option<Incarnation>,
    failures: u32,
    next_allowed: Micros,
    /// When one may begin that only evens out the load.
    next_for_balance: Micros,
}

impl Handover {
    /// If nobody else has served since this replica handed over, the handover has failed.
    ///
    /// The log alone does not show that: a successor that won, and could commit nothing, may have left its first entry.
    /// But it `proclaimed` nothing.
    pub fn begin_leading(&mut self, head: &Head, proclaimed: Incarnation, now: Micros) {
        let is_last = |ended| proclaimed == ended || head.cuts.last().is_some_and(|&(last, _)| last == ended);
        if self.handed_over.take().is_some_and(is_last) {
            self.next_allowed = now + (PAUSE_AFTER_FAILED_HANDOVER << self.failures.min(MOST_DOUBLINGS));
            self.failures += 1;
        } else {
            (self.failures, self.next_allowed) = (0, 0);
        }
        let doublings = contested_elections(head).checked_sub(2).filter(|_| !crate::mutant("balance-at-any-price"));
        self.next_for_balance = now + doublings.map_or(0, |it| PAUSE_AFTER_FAILED_HANDOVER << it.min(MOST_DOUBLINGS));
    }

    /// Where a vote takes longer than an election may last, any replica can win in place of the successor. The winner
    /// has seen no handover fail, and would pass the shard on at once. So the pause also goes by the log, which all share.
    pub fn may_even_out(&self, now: Micros) -> bool {
        now >= self.next_for_balance
    }

    /// How many handovers in a row have failed.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn is_under_way(&self) -> bool {
        self.successor.is_some()
    }

    pub fn end(&mut self) {
        self.successor = None;
    }
}

/// How many of the shard's last leaders in a row were elected only after a term without a winner.
fn contested_elections(head: &Head) -> u32 {
    let terms = head.cuts.iter().map(|&(term, _)| term).chain([head.last.term]).rev();
    let gaps = terms.clone().zip(terms.skip(1)).map(|(later, earlier)| later.saturating_sub(earlier));
    gaps.take_while(|gap| (2..TERMS_SKIPPED.start).contains(gap)).count() as u32
}

impl Replica {
    pub fn hand_over_if_leaving(&mut self, context: &Context) {
        if context.is_leaving && self.is_leading() {
            self.withdraw_calls(context);
            let mut successors = self.successors(context.id, context);
            successors.retain(|&it| Some(it) != self.consensus.members().leaving && !is_stopping(it, context));
            successors.sort_by_key(|&it| context.health.ailment(it).is_some_and(|it| it != HealthFault::Recovering));
            successors.into_iter().for_each(|successor| self.begin_handover(successor, context));
        }
    }

    /// There is no way back, and nothing to drain: senders send their work again to the successor, as after any change
    /// of leader, and open calls outlive the leadership.
    pub(super) fn begin_handover(&mut self, to: NodeId, context: &Context) {
        if !self.handover.is_under_way()
            && (context.now >= self.handover.next_allowed || context.is_leaving)
            && self.consensus.keeps_up(to, context)
            && let Some(leader) = &mut self.leading
        {
            leader.withdraw_calls(&mut self.past_calls, context);
            leader.leave_calls_to(&mut self.past_calls);
            leader.end_lease(context);
            self.seal();
            (self.handover.successor, self.withdrawn_at) = (Some(to), self.consensus.last().index);
        }
    }

    pub(super) fn hand_over_once_committed(&mut self, context: &mut Context) {
        if let Some(to) = self.handover.successor.filter(|_| self.consensus.commit() == self.consensus.last().index) {
            self.recovery.admit_before_handover(&self.consensus, context);
            self.depose(context);
            self.consensus.hand_over(to);
            if self.handover.failures > 0 && self.consensus.members().leaving == Some(context.id) {
                self.consensus.stand_aside(context.now);
            }
            self.handover.handed_over = Some(self.led);
        }
    }
}
