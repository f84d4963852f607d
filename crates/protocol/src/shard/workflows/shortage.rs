//! Runs that wait for memory, at their home or at a service.
//!
//! A run is let in while it is small, and grows with each result. When there is no room for one, the step is not logged or
//! the result is not taken, which is no worse than a lost message: the chain is sent again later, and nothing is lost.
//!
//! If all waited, none would end and make room. So one of those that wait is *exempt*, and is refused nothing until it
//! leaves memory, by ending or by falling asleep.

use std::cmp::Reverse;

use super::{Workflows, memory_lines::Shortage, sent::Sent};
use crate::{
    Event, MILLISECOND, Micros, RunId, SECOND, ShardId,
    context::{Context, Environment},
    message::{LeaderMessage, LowWatermark},
    shard::executor::{Executor, SMALL_RESULT_BYTES},
};

/// A try may cost a service the making of a large result. So few runs try at first, and more while none is put off.
const TRY_EVERY: Micros = 100 * MILLISECOND;
const MOST_TRIES: usize = 1_024;
/// A low watermark that names more runs than this is too long to send with each try.
const MOST_EXCEPTIONS: usize = 4_096;
/// In effect never, since its line sees to that.
const RESEND_AFTER: Micros = 600 * SECOND;
/// An exempt run may be paused, or wait for a dead external system. So after this long one more is exempt, up to a few.
const EXEMPT_ANOTHER_AFTER: Micros = 10 * SECOND;
const MOST_EXEMPT: usize = 8;
const WARNING_INTERVAL: Micros = 5 * SECOND;

impl Workflows {
    pub fn runs_waiting_for_memory(&self) -> usize {
        self.shortages.waiting()
    }

    /// One huge run should hold nobody else up, so those that are exempt are left out.
    pub(super) fn is_short(&self, shortage: Shortage, env: &Environment) -> bool {
        let rooms = match shortage {
            Shortage::Service(_) => return false,
            Shortage::ForLarge => 2,
            Shortage::ForSmall => 3,
        };
        self.room.has_filled(rooms, self.shortages.exempt.iter().map(|id| self.live[id].gathered).sum(), env)
    }

    /// What keeps the run from growing by so much.
    pub(super) fn shortage_for(&self, id: RunId, bytes: usize, env: &Environment) -> Option<Shortage> {
        let shortage = if bytes <= SMALL_RESULT_BYTES { Shortage::ForSmall } else { Shortage::ForLarge };
        let is_exempt =
            || self.shortages.is_exempt(id) || (shortage == Shortage::ForSmall && self.live[&id].progress.is_cancelled);
        (self.is_short(shortage, env) && !is_exempt()).then_some(shortage)
    }

    pub fn put_off_at_service(
        &mut self,
        (id, position): (RunId, u32),
        service: ShardId,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if self.shortages.is_exempt(id) {
            self.send_chain((id, position), |sent| !sent.went_first, executor, context);
        } else {
            self.put_off_chain(id, position, Shortage::Service(service), context);
        }
    }

    pub(super) fn sent_at(&mut self, id: RunId, position: u32) -> Option<&mut Sent> {
        self.live.get_mut(&id)?.progress.sent.at_mut(position)
    }

    pub(super) fn put_off_chain(&mut self, id: RunId, position: u32, shortage: Shortage, context: &mut Context) {
        let Some(sent) = self.sent_at(id, position) else { return };
        (sent.is_put_off, sent.due) = (true, context.now + RESEND_AFTER);
        self.join_line(id, shortage, context);
    }

    pub(super) fn join_line(&mut self, id: RunId, shortage: Shortage, context: &mut Context) {
        let run = self.live.get_mut(&id).expect("the run is live");
        let (runs, tries) = self.shortages.lines.entry(shortage).or_default();
        runs.insert(id, (run.start.tier, run.gathered));
        *tries = 0;
        // It must not keep out new runs that need little, nor make its shards seem silent.
        if !run.is_busy(context) {
            self.leave_place(id, context);
        }
    }

    pub(super) fn try_again(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        self.shortages.leave_lines(id);
        self.set_alarm(id, context);
        self.activate(id, context);
        self.send_chains(id, |sent| sent.is_put_off, executor, context);
        self.take_place(id, context);
    }

    /// The largest makes most room when it leaves. But its children may have no room until runs of a higher
    /// [tier](super::child_room) have left, so those never wait behind it.
    fn exempt_one_if_due(&mut self, executor: &mut Executor, context: &mut Context) {
        let Workflows { live, shortages, .. } = self;
        let is_overdue = context.now >= shortages.next_exemption;
        let waiting = shortages.lines.values().flat_map(|(runs, _)| runs);
        let Some((&next, &(tier, _))) = waiting.max_by_key(|&(id, rank)| (rank, Reverse(id))) else {
            return shortages.exempt.retain(|_| !is_overdue);
        };
        let ahead = shortages.exempt.iter().filter(|id| live[id].start.tier >= tier).count();
        if ahead == 0 || (is_overdue && ahead < MOST_EXEMPT) {
            shortages.exempt.push(next);
            shortages.next_exemption = context.now + EXEMPT_ANOTHER_AFTER;
            self.try_again(next, executor, context);
        }
    }

    pub(super) fn tend_shortages(&mut self, executor: &mut Executor, context: &mut Context) {
        self.exempt_one_if_due(executor, context);
        self.shortages.lines.retain(|_, (runs, _)| !runs.is_empty());
        let is_due = context.now >= self.shortages.next_try;
        self.shortages.next_try = if is_due { context.now + TRY_EVERY } else { self.shortages.next_try };
        for line in self.shortages.lines.keys().copied().collect::<Vec<_>>() {
            if is_due && !self.is_short(line, context) {
                if let Shortage::Service(service) = line
                    && self.live.len() <= MOST_EXCEPTIONS
                {
                    // It would ask only every few seconds which of its results it may forget.
                    let watermark =
                        LowWatermark { below: self.next_run(), except: self.live.keys().copied().collect() };
                    context.send_to_leader(service, LeaderMessage::LowWatermark(watermark));
                }
                let (runs, tries) = self.shortages.lines.get_mut(&line).expect("empty lines go only above");
                *tries = (2 * *tries).clamp(1, MOST_TRIES);
                for id in runs.keys().copied().take(*tries).collect::<Vec<_>>() {
                    if self.has_time(context) {
                        self.try_again(id, executor, context);
                    }
                }
            }
        }
        let runs = self.shortages.waiting();
        if runs > 0 && context.now >= self.shortages.next_warning {
            self.shortages.next_warning = context.now + WARNING_INTERVAL;
            let first = self.shortages.exempt.iter().map(|id| self.live[id].start.id().into()).collect();
            context.report(Event::ShortOfMemory { shard: self.shard, runs, first });
        }
    }
}
