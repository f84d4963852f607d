//! Runs that wait for memory, at their home or at a service.
//!
//! A run is let in while it is small, and grows with each result. When there is no room for one, the step is not logged or
//! the result is not taken, which is no worse than a lost message: the chain is sent again later, and nothing is lost.
//!
//! If all waited, none would end and make room. So one of those that wait *goes first*, and is refused
//! nothing until it has ended. It passes that on to the child that it waits for. Were another to go first whenever that
//! one sleeps, there would be no bound.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{Workflows, progress::Sent};
use crate::{
    Event, MILLISECOND, Micros, RunId, SECOND, ShardId,
    context::{Context, Environment},
    message::ChainResult,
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
    /// Its node remembers too many large results.
    Service(ShardId),
    /// The home has filled two rooms, and takes no large results.
    ForLarge,
    /// It has filled three, and takes no small ones and rings no timers.
    ForSmall,
}

/// Cancelled runs wait apart, so that they can end and make room though the first of the others sleeps.
type Line = (Shortage, bool);

#[derive(Default)]
pub struct Shortages {
    /// With how many try next.
    lines: BTreeMap<Line, (BTreeSet<RunId>, usize)>,
    /// With the line that each came from. There is one at most of the cancelled runs, and one of the others.
    first: BTreeMap<Line, RunId>,
    /// Children that a run which goes first waits for.
    pub heirs: BTreeSet<RunId>,
    next_try: Micros,
    next_warning: Micros,
}

impl Shortages {
    pub fn goes_first(&self, id: RunId) -> bool {
        self.first.values().any(|&first| first == id) || self.heirs.contains(&id)
    }

    /// A run that waits for two things counts twice.
    pub fn waiting(&self) -> usize {
        self.lines.values().map(|(runs, _)| runs.len()).sum()
    }

    pub fn leave_lines(&mut self, id: RunId) {
        self.lines.values_mut().for_each(|(runs, _)| _ = runs.remove(&id));
    }

    pub fn forget(&mut self, id: RunId) {
        self.leave_lines(id);
        self.first.retain(|_, first| *first != id);
        self.heirs.remove(&id);
    }

    /// A run that went first long ago, and sleeps, must not hold the place in a later shortage.
    fn end(&mut self, shortage: Shortage) {
        self.first.retain(|(other, _), _| *other != shortage);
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
        let first: BTreeSet<&RunId> = self.shortages.first.values().filter(|_| !counts_the_first).collect();
        let left_out = first.into_iter().map(|id| self.live[id].gathered).sum();
        self.room.has_filled(rooms, left_out, env)
    }

    /// What keeps the run from growing by so much.
    pub(super) fn shortage_for(&self, id: RunId, bytes: usize, env: &Environment) -> Option<Shortage> {
        let shortage = if bytes <= SMALL_RESULT_BYTES { Shortage::ForSmall } else { Shortage::ForLarge };
        let is_exempt = || {
            self.shortages.goes_first(id) || (shortage == Shortage::ForSmall && self.live[&id].progress.is_cancelled)
        };
        (self.is_short(shortage, false, env) && !is_exempt()).then_some(shortage)
    }

    pub(super) fn note_memory_found(&mut self, sent: &Sent, result: &ChainResult, context: &Context) {
        if sent.went_first || self.shortages.first.is_empty() {
            return;
        }
        let last = sent.command.hops.get(result.succeeded as usize).or(sent.command.hops.last());
        let giver = last.filter(|_| result.size() > SMALL_RESULT_BYTES).map(|&hop| context.routed(hop).shard);
        giver.into_iter().chain(sent.put_off_by).for_each(|shard| self.shortages.end(Shortage::Service(shard)));
    }

    pub fn put_off_at_service(
        &mut self,
        (id, position): (RunId, u32),
        service: ShardId,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if self.shortages.goes_first(id) {
            self.send_chains(id, |sent| sent.position == position && !sent.went_first, executor, context);
        } else {
            self.put_off_chain(id, position, Shortage::Service(service), context);
        }
    }

    pub(super) fn put_off_chain(&mut self, id: RunId, position: u32, shortage: Shortage, context: &Context) {
        let chains = self.live.get_mut(&id).into_iter().flat_map(|run| &mut run.progress.sent);
        let Some(sent) = chains.into_iter().find(|sent| sent.position == position) else { return };
        (sent.is_put_off, sent.due) = (true, context.now + RESEND_AFTER);
        if let Shortage::Service(shard) = shortage {
            sent.put_off_by = Some(shard);
        }
        self.join_line(id, shortage, context);
    }

    pub(super) fn join_line(&mut self, id: RunId, shortage: Shortage, env: &Environment) {
        let run = self.live.get_mut(&id).expect("the run is live");
        let (runs, tries) = self.shortages.lines.entry((shortage, run.progress.is_cancelled)).or_default();
        runs.insert(id);
        *tries = 0;
        // It must not keep out new runs that need little, nor make its shards seem silent.
        if !run.is_busy(env) {
            run.place.take().into_iter().for_each(|place| self.admission.leave(place, env.now));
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
            if !self.shortages.first.is_empty() && !self.is_short(shortage, true, context) {
                self.shortages.end(shortage);
            }
        }
        self.shortages.lines.retain(|_, (runs, _)| !runs.is_empty());
        let is_due = context.now >= self.shortages.next_try;
        self.shortages.next_try = if is_due { context.now + TRY_EVERY } else { self.shortages.next_try };
        for line in self.shortages.lines.keys().copied().collect::<Vec<_>>() {
            self.choose_first(line, executor, context);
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
            let first = self.shortages.first.values().map(|id| self.live[id].start.id().into()).collect();
            context.report(Event::ShortOfMemory { shard: self.shard, runs, first });
        }
    }

    /// The largest makes most room when it ends, and is likely to be chosen by the next leader too.
    fn choose_first(&mut self, line: Line, executor: &mut Executor, context: &mut Context) {
        if !self.shortages.first.keys().any(|other| other.1 == line.1)
            && let Some(&id) =
                self.shortages.lines[&line].0.iter().max_by_key(|&id| (self.live[id].gathered, Reverse(id)))
        {
            self.shortages.first.insert(line, id);
            self.lead_the_way(id, executor, context);
        }
    }

    /// For a run that goes first from now on.
    pub(super) fn lead_the_way(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        self.try_again(id, executor, context);
        self.pass_on_precedence(id, executor, context);
    }

    /// To one child at a time.
    pub(super) fn pass_on_precedence(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        if let Some(position) = self.favoured_child(id, context) {
            self.send_chains(id, |sent| sent.position == position && !sent.went_first, executor, context);
        }
    }

    pub(super) fn favoured_child(&self, id: RunId, env: &Environment) -> Option<u32> {
        let chains = self.shortages.goes_first(id).then(|| &self.live[&id].progress.sent)?;
        chains.iter().find(|sent| sent.is_child(env)).map(|sent| sent.position)
    }

    /// For an operator.
    pub(super) fn describe_shortage(&self, id: RunId, env: &Environment) -> Option<String> {
        let (line, _) = self.shortages.lines.iter().find(|(_, (runs, _))| runs.contains(&id))?;
        let shard = if let Shortage::Service(service) = line.0 { service } else { self.shard };
        let behind = self.shortages.first.get(line).map(|first| format!(", behind `{}`", self.live[first].start.id()));
        Some(format!("memory on {}{}", env.layout.shard(shard).name, behind.unwrap_or_default()))
    }
}
