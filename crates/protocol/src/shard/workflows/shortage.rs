//! Runs that wait for memory, at their home or at a service.
//!
//! A run is let in while it is small, and grows with each result. When there is no room for one, the step is not logged or
//! the result is not taken, which is no worse than a lost message: the chain is sent again later, and nothing is lost.
//!
//! If all waited, none would end and make room. So one of those that wait has [precedence](super::precedence).

use std::collections::{BTreeMap, BTreeSet};

use super::{Workflows, precedence::Kind, progress::Sent};
use crate::{
    Event, MILLISECOND, Micros, RunId, SECOND, ShardId,
    context::{Context, Environment},
    message::{ChainResult, LeaderMessage, Trail},
    shard::executor::{Executor, SMALL_RESULT_BYTES},
};

/// A try may cost a service the making of a large result. So few runs try at first, and more while none is put off.
const TRY_EVERY: Micros = 100 * MILLISECOND;
const MOST_TRIES: usize = 1_024;
/// In effect never, since its line sees to that.
const RESEND_AFTER: Micros = 600 * SECOND;
const WARNING_INTERVAL: Micros = 5 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortage {
    /// Its node remembers too many large results, or a child waits there.
    Service(ShardId),
    /// The home has filled two rooms, and takes no large results.
    ForLarge,
    /// It has filled three, and takes no small ones and rings no timers.
    ForSmall,
}

type Line = (Shortage, Kind);

#[derive(Default)]
pub struct Shortages {
    /// With how many try next.
    lines: BTreeMap<Line, (BTreeSet<RunId>, usize)>,
    next_try: Micros,
    next_warning: Micros,
}

impl Shortages {
    /// A run that waits for two things counts twice.
    pub fn waiting(&self) -> usize {
        self.lines.values().map(|(runs, _)| runs.len()).sum()
    }

    /// Each run of this kind that waits, with what for.
    pub fn waiting_of(&self, kind: Kind) -> impl Iterator<Item = (RunId, Shortage)> {
        let lines = self.lines.iter().filter(move |(line, _)| line.1 == kind);
        lines.flat_map(|(line, (runs, _))| runs.iter().map(|&id| (id, line.0)))
    }

    pub fn line_of(&self, id: RunId) -> Option<Line> {
        self.lines.iter().find(|(_, (runs, _))| runs.contains(&id)).map(|(&line, _)| line)
    }

    pub fn leave_lines(&mut self, id: RunId) {
        self.lines.values_mut().for_each(|(runs, _)| _ = runs.remove(&id));
    }
}

impl Workflows {
    pub fn runs_waiting_for_memory(&self) -> usize {
        self.shortages.waiting()
    }

    /// One huge run should hold nobody else up, so those that go first can be left out.
    fn is_short(&self, shortage: Shortage, counts_the_first: bool, env: &Environment) -> bool {
        let rooms = match shortage {
            Shortage::Service(_) => return false,
            Shortage::ForLarge => 2,
            Shortage::ForSmall => 3,
        };
        let first: BTreeSet<RunId> = self.precedence.first().filter(|_| !counts_the_first).collect();
        let left_out = first.iter().map(|id| self.live[id].gathered).sum();
        self.room.has_filled(rooms, left_out, env)
    }

    /// What keeps the run from growing by so much.
    pub(super) fn shortage_for(&self, id: RunId, bytes: usize, env: &Environment) -> Option<Shortage> {
        let shortage = if bytes <= SMALL_RESULT_BYTES { Shortage::ForSmall } else { Shortage::ForLarge };
        let is_exempt = || {
            self.precedence.goes_first(id) || (shortage == Shortage::ForSmall && self.live[&id].progress.is_cancelled)
        };
        (self.is_short(shortage, false, env) && !is_exempt()).then_some(shortage)
    }

    pub(super) fn note_memory_found(&mut self, sent: &Sent, result: &ChainResult, context: &Context) {
        // A child may have gone first in its own right.
        if sent.went_first || self.precedence.is_unused() || sent.is_child(context) {
            return;
        }
        let last = sent.command.hops.get(result.succeeded as usize).or(sent.command.hops.last());
        let giver = last.filter(|_| result.size() > SMALL_RESULT_BYTES).map(|&hop| context.routed(hop).shard);
        giver.into_iter().chain(sent.put_off_by).for_each(|shard| self.precedence.end(Shortage::Service(shard)));
    }

    pub fn put_off_at_service(
        &mut self,
        (id, position): (RunId, u32),
        service: ShardId,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let Some(sent) = self.sent_at(id, position) else { return };
        let (is_child, goes_first) = (sent.is_child(context), self.precedence.goes_first(id));
        if goes_first && !is_child {
            self.send_chains(id, |sent| sent.position == position && !sent.went_first, executor, context);
        } else if !is_child {
            self.put_off_chain(id, position, Shortage::Service(service), context);
        } else if !goes_first && self.shortages.line_of(id).is_none() {
            // One child speaks for all, of which there may be thousands. It is asked for its end as often as before.
            self.sent_at(id, position).into_iter().for_each(|sent| sent.is_put_off = true);
            self.join_line(id, Shortage::Service(service), context);
        }
    }

    pub(super) fn sent_at(&mut self, id: RunId, position: u32) -> Option<&mut Sent> {
        let chains = &mut self.live.get_mut(&id)?.progress.sent;
        let found = chains.binary_search_by_key(&position, |sent| sent.position).ok()?;
        Some(&mut chains[found])
    }

    pub(super) fn put_off_chain(&mut self, id: RunId, position: u32, shortage: Shortage, context: &mut Context) {
        let Some(sent) = self.sent_at(id, position) else { return };
        (sent.is_put_off, sent.due) = (true, context.now + RESEND_AFTER);
        if let Shortage::Service(shard) = shortage {
            sent.put_off_by = Some(shard);
        }
        self.join_line(id, shortage, context);
    }

    pub(super) fn join_line(&mut self, id: RunId, shortage: Shortage, context: &mut Context) {
        let run = self.live.get_mut(&id).expect("the run is live");
        let (runs, tries) = self.shortages.lines.entry((shortage, Kind::of(run))).or_default();
        if runs.insert(id) {
            run.parents.iter().for_each(|parent| tell_of_shortage(&parent.trail, self.shard, context));
        }
        *tries = 0;
        // It must not keep out new runs that need little, nor make its shards seem silent.
        if !run.is_busy(context) {
            run.place.take().into_iter().for_each(|place| self.admission.leave(place, context.now));
        }
    }

    pub(super) fn try_again(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        self.shortages.leave_lines(id);
        self.set_alarm(id);
        self.send_chains(id, |sent| sent.is_put_off, executor, context);
        self.take_place(id, context);
    }

    pub(super) fn tend_shortages(&mut self, executor: &mut Executor, context: &mut Context) {
        for shortage in [Shortage::ForLarge, Shortage::ForSmall] {
            if !self.precedence.is_unused() && !self.is_short(shortage, true, context) {
                self.precedence.end(shortage);
            }
        }
        self.shortages.lines.retain(|_, (runs, _)| !runs.is_empty());
        self.precedence.note_waiting(!self.shortages.lines.is_empty(), context.now);
        let is_due = context.now >= self.shortages.next_try;
        self.shortages.next_try = if is_due { context.now + TRY_EVERY } else { self.shortages.next_try };
        for line in self.shortages.lines.keys().copied().collect::<Vec<_>>() {
            self.choose_first(line.1, executor, context);
            if is_due && !self.is_short(line.0, false, context) {
                let (runs, tries) = self.shortages.lines.get_mut(&line).expect("empty lines go only above");
                *tries = (2 * *tries).clamp(1, MOST_TRIES);
                for id in runs.iter().copied().take(*tries).collect::<Vec<_>>() {
                    if self.has_time(context) {
                        self.try_again(id, executor, context);
                    }
                }
            }
        }
        let runs = self.shortages.waiting();
        if runs > 0 && context.now >= self.shortages.next_warning {
            self.shortages.next_warning = context.now + WARNING_INTERVAL;
            let first = self.precedence.first().map(|id| self.live[&id].start.id().into()).collect();
            context.report(Event::ShortOfMemory { shard: self.shard, runs, first });
        }
    }

    /// For an operator.
    pub(super) fn describe_shortage(&self, id: RunId, env: &Environment) -> Option<String> {
        let line = self.shortages.line_of(id)?;
        let shard = if let Shortage::Service(service) = line.0 { service } else { self.shard };
        let behind =
            self.precedence.first_of(line.1).map(|first| format!(", behind `{}`", self.live[&first].start.id()));
        Some(format!("memory on {}{}", env.layout.shard(shard).name, behind.unwrap_or_default()))
    }
}

/// A parent waits with its child, so that it can go first and pass that on. Only it knows the child's rivals.
pub(super) fn tell_of_shortage(parent: &Trail, by: ShardId, context: &mut Context) {
    context.send_to_leader(parent.run.home, LeaderMessage::NoMemory { run: parent.run, position: parent.position, by });
}
