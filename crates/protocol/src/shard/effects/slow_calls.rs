//! Tells homes which of their runs only wait for a slow external system, so that those take no room at the gate.

use std::collections::{BTreeMap, BTreeSet};

use super::Effects;
use crate::{
    HandlerId, MILLISECOND, Micros, RunId, ShardId, context::Context, message::LeaderMessage, shard::chain::next_hop,
};

/// Well before the chain is overdue at its home.
const SLOW_CALL: Micros = 100 * MILLISECOND;
/// About how long a chain has been at its effect when its home is told.
pub const REPORTED_AFTER: Micros = SLOW_CALL * 3 / 2;

impl Effects {
    /// Each chain is reported once. If the report is lost, its run counts as overdue.
    pub fn report_slow_calls(&mut self, context: &mut Context) {
        let slow_before = context.now.saturating_sub(SLOW_CALL);
        let span = std::mem::replace(&mut self.reported_before, slow_before)..slow_before;
        let (mut runs, mut slow) = (BTreeMap::<ShardId, Vec<RunId>>::new(), BTreeSet::<HandlerId>::new());
        let mut report = |run: RunId| runs.entry(run.home).or_default().push(run);
        let has_backlog = self.rooms.has_backlog();
        for call in self.open.values() {
            let Some(called) = call.called.filter(|&called| called < slow_before) else { continue };
            if has_backlog {
                slow.insert(next_hop(&call.chain).handler);
            }
            if span.contains(&called) {
                report(call.chain.trail.run);
            }
        }
        // Steps that wait for room behind slow calls. Any other backlog is the cluster's own.
        let waiting = slow.into_iter().flat_map(|effect| self.rooms.backlog_of(effect));
        waiting.filter(|chain| span.contains(&chain.arrived)).for_each(|chain| report(chain.trail.run));
        runs.into_iter().for_each(|(home, runs)| context.send_to_leader(home, LeaderMessage::SlowCalls(runs)));
    }
}
