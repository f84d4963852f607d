//! The few runs that are refused nothing in a [shortage](super::shortage), so that they can end and make room.
//!
//! One run of each [`Kind`] *goes first* on a home. It passes that on to one child that it waits for, and to that child's
//! rivals, since any of them may be the one that can win a race. A workflow's own combinator may be a race too, so a few
//! children that are not known to be joined count as rivals.
//!
//! One that does not end, as when it sleeps, *stands aside* for the next. Only a few may, since each keeps what it has
//! gathered. Were there always another, there would be no bound.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use smallvec::SmallVec;

use super::{Run, Workflows, progress::Sent, shortage::Shortage};
use crate::{
    Micros, RunId, SECOND,
    application::Relation,
    context::{Context, Environment},
    shard::executor::Executor,
};

const STAND_ASIDE_AFTER: Micros = 10 * SECOND;
/// Besides their bytes, since what their children hold is not known here.
const MOST_ASIDE: usize = 8;
const MOST_RIVALS: usize = 16;
const MOST_SUPPOSED_RIVALS: usize = 4;
/// Nothing tells a parent's home that a shortage is over at its children's.
const OVER_AFTER: Micros = 3_600 * SECOND;

/// Each kind waits apart, so that a sleeper of one does not keep out those of another, which may be what would end it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    is_cancelled: bool,
    /// Such a run goes first in its own right too, since its parent may have been killed or paused.
    is_awaited: bool,
}

impl Kind {
    pub fn of(run: &Run) -> Kind {
        Kind { is_cancelled: run.progress.is_cancelled, is_awaited: !run.parents.is_empty() }
    }
}

#[derive(Clone, Copy)]
struct Turn {
    run: RunId,
    shortage: Shortage,
    since: Micros,
}

#[derive(Default)]
pub struct Precedence {
    first: BTreeMap<Kind, Turn>,
    aside: Vec<(Kind, Turn)>,
    /// Children that a run which goes first has passed that on to.
    heirs: BTreeSet<RunId>,
    last_waited: Micros,
}

impl Precedence {
    pub fn goes_first(&self, id: RunId) -> bool {
        self.first().any(|first| first == id) || self.heirs.contains(&id)
    }

    pub fn first(&self) -> impl Iterator<Item = RunId> {
        self.first.values().map(|turn| turn.run)
    }

    pub fn first_of(&self, kind: Kind) -> Option<RunId> {
        self.first.get(&kind).map(|turn| turn.run)
    }

    pub fn is_unused(&self) -> bool {
        self.first.is_empty() && self.aside.is_empty()
    }

    pub fn forget(&mut self, id: RunId) {
        self.keep(|turn| turn.run != id);
        self.heirs.remove(&id);
    }

    /// A run that went first long ago, and sleeps, must not hold a place in a later shortage.
    pub fn end(&mut self, shortage: Shortage) {
        self.keep(|turn| turn.shortage != shortage);
    }

    pub fn note_waiting(&mut self, is_any_waiting: bool, now: Micros) {
        if is_any_waiting {
            self.last_waited = now;
        } else if now - self.last_waited > OVER_AFTER {
            self.aside.clear();
        }
    }

    fn keep(&mut self, is_kept: impl Fn(&Turn) -> bool) {
        self.first.retain(|_, turn| is_kept(turn));
        self.aside.retain(|(_, turn)| is_kept(turn));
    }
}

impl Workflows {
    /// The largest makes most room when it ends, and is likely to be chosen by the next leader too.
    pub(super) fn choose_first(&mut self, kind: Kind, executor: &mut Executor, context: &mut Context) {
        if self.precedence.first.get(&kind).is_some_and(|turn| !self.may_stand_aside(kind, turn, context)) {
            return;
        }
        let rank = |&(id, _): &(RunId, Shortage)| (self.live[&id].gathered, Reverse(id));
        let Some((run, shortage)) = self.shortages.waiting_of(kind).max_by_key(rank) else { return };
        let before = self.precedence.first.insert(kind, Turn { run, shortage, since: context.now });
        self.precedence.aside.extend(before.map(|turn| (kind, turn)));
        self.precedence.aside.retain(|(_, turn)| turn.run != run);
        before.into_iter().for_each(|turn| self.pass_on_precedence(turn.run, executor, context));
        self.lead_the_way(run, executor, context);
    }

    fn may_stand_aside(&self, kind: Kind, turn: &Turn, env: &Environment) -> bool {
        let aside = &self.precedence.aside;
        env.now - turn.since >= STAND_ASIDE_AFTER
            && aside.iter().filter(|(other, _)| *other == kind).count() < MOST_ASIDE
            && aside.iter().map(|(_, turn)| self.live[&turn.run].gathered).sum::<usize>() < self.room.size(env) / 2
    }

    /// For a run that goes first from now on.
    fn lead_the_way(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        self.try_again(id, executor, context);
        self.pass_on_precedence(id, executor, context);
    }

    /// A child goes first for as long as the latest word from one of its parents says so.
    pub(super) fn inherit_precedence(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        if self.live[&id].parents.iter().any(|parent| parent.trail.goes_first) {
            if self.precedence.heirs.insert(id) {
                self.lead_the_way(id, executor, context);
            }
        } else if self.precedence.heirs.remove(&id) {
            self.pass_on_precedence(id, executor, context);
        }
    }

    /// Tells the children that have gained or lost it.
    pub(super) fn pass_on_precedence(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let favoured = self.favoured_children(id, context);
        let chains = self.live[&id].progress.sent.iter();
        let changed =
            chains.filter(|sent| sent.went_first != favoured.contains(&sent.position) && sent.is_child(context));
        let changed: Vec<u32> = changed.map(|sent| sent.position).collect();
        if !changed.is_empty() {
            self.send_chains(id, |sent| changed.contains(&sent.position), executor, context);
        }
    }

    /// Their positions. Children that are only joined must all end, and can do so one at a time.
    pub(super) fn favoured_children(&self, id: RunId, env: &Environment) -> SmallVec<[u32; 2]> {
        let mut favoured: SmallVec<[&Sent; 2]> = SmallVec::new();
        if self.precedence.goes_first(id) {
            // Were heirs to suppose too, a tree that is joined by such combinators would go first all at once.
            let is_first = self.precedence.first().any(|first| first == id);
            let children = || self.live[&id].progress.sent.iter().filter(|sent| sent.is_child(env));
            // Known rivals are chosen first, so that supposed ones cannot take their places.
            let second_look = children().take_while(|_| is_first).map(|child| (child, true));
            for (child, may_suppose) in children().map(|child| (child, false)).chain(second_look) {
                let is_rival = |other: &&Sent| match child.command.branch.relation_to(&other.command.branch) {
                    _ if child.position == other.position => false,
                    Relation::Rivals => true,
                    Relation::Joined => false,
                    Relation::Unknown => may_suppose && favoured.len() < MOST_SUPPOSED_RIVALS,
                };
                if favoured.len() < MOST_RIVALS && favoured.iter().all(is_rival) {
                    favoured.push(child);
                }
            }
        }
        favoured.iter().map(|sent| sent.position).collect()
    }
}
