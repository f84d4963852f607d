//! Whether this node is fit to be an ingress. One that is not sends the requests about runs to other nodes at once.
//!
//! A node that is cut off could only let them time out. One that has just booted or woken is busy catching up, and has a
//! backlog of requests whose clients have mostly left. Operators' requests, and orders to runs, are never turned away.

use crate::{MILLISECOND, Micros, SECOND, Unavailable, context::Context};

/// A node is cut off once all its peers are unreachable, and no other machine has been heard for so long.
const CUT_OFF_AFTER: Micros = 250 * MILLISECOND;
/// A node that was frozen or cut off for so long then needs that long to recover.
const ABSENCE: Micros = SECOND / 2;
const RECOVERY: Micros = SECOND;
/// A replica that is still behind so long after a boot is being rebuilt, which leaves the node time for its clients.
const LONGEST_BOOT: Micros = 2 * SECOND;
/// A recovering node still takes so many requests at once, so that a few clients with no other ingress notice nothing.
pub const REQUESTS_WHILE_RECOVERING: usize = 128;

#[derive(Default)]
pub struct Fitness {
    booted: Option<Micros>,
    /// When this thread last ran while some peer could be reached.
    present: Option<Micros>,
    recovers_at: Micros,
    is_catching_up: bool,
    is_cut_off: bool,
}

impl Fitness {
    /// `is_behind` says whether one of the node's replicas is catching up.
    pub fn tick(&mut self, is_behind: bool, context: &Context) {
        let now = context.now;
        self.note_absence(now);
        self.is_catching_up = now - *self.booted.get_or_insert(now) < LONGEST_BOOT && is_behind;
        self.is_cut_off = is_cut_off(context);
        if !context.health.is_isolated() {
            self.present = Some(now);
        }
    }

    /// As of the last tick.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// Why one more request, beside the `pending` ones, should go to another node.
    pub fn objection(&mut self, pending: usize, context: &Context) -> Option<Unavailable> {
        if self.is_cut_off && is_cut_off(context) {
            return Some(Unavailable::CutOff);
        }
        self.note_absence(context.now);
        let is_recovering = self.is_catching_up || context.now < self.recovers_at;
        (is_recovering && pending >= REQUESTS_WHILE_RECOVERING).then_some(Unavailable::Recovering)
    }

    fn note_absence(&mut self, now: Micros) {
        if self.present.is_some_and(|present| now - present >= ABSENCE) {
            self.recovers_at = now + RECOVERY;
        }
    }
}

fn is_cut_off(context: &Context) -> bool {
    context.health.is_isolated() && !context.has_heard_another_machine_within(CUT_OFF_AFTER)
}
