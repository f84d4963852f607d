//! What [repairs](crate::repair) mean for one run: its settlements and, in a fork, which chains are not sent.
//!
//! All of this follows from the journal, as the rest of a run's progress does.

use super::sent::Sent;
use crate::{
    CallKey, Catalog, HandlerId, Outcome,
    application::{Command, Execution},
    message::ChainResult,
    state_machine::{EarlierChain, Fork, Repair, Reuse, Settlement, Write},
};

#[derive(Default)]
pub struct Repairs {
    settlements: Vec<Settlement>,
    pub fork: Option<Fork>,
    /// For each of the fork's earlier chains, the position at which the code has asked for it.
    asked_at: Vec<Option<u32>>,
    /// How many random numbers linked code has been given.
    pub draws: usize,
    /// The chains that are being sent are an operator's retry.
    pub is_retrying: bool,
}

/// What becomes of a chain in place of being sent.
pub enum Unsent {
    Answered(ChainResult),
    /// With the reason.
    Held(String),
}

impl Repairs {
    /// Before the code first runs.
    pub fn of_journal<'a>(journal: impl Iterator<Item = &'a Write>, code: Option<&Execution>) -> Option<Box<Repairs>> {
        let mut repairs: Option<Box<Repairs>> = None;
        for repair in journal.filter_map(|write| if let Write::Repair(it) = write { Some(&**it) } else { None }) {
            match repair {
                Repair::Settled(settlement) => repairs.get_or_insert_default().settle(settlement.clone()),
                Repair::Forked(fork) => repairs = Some(Repairs::of_fork(fork.clone(), code)),
                Repair::Kept(_) => {}
            }
        }
        repairs
    }

    /// Before the code first runs.
    pub fn of_fork(fork: Fork, code: Option<&Execution>) -> Box<Repairs> {
        code.into_iter().for_each(|code| code.take_name_of(&fork.first_id, fork.seed));
        Box::new(Repairs { asked_at: vec![None; fork.chains.len()], fork: Some(fork), ..Repairs::default() })
    }

    /// A successor must still keep clear of the calls that its predecessor has not come to.
    pub fn fork_for_successor(&self) -> Option<Fork> {
        let fork = self.fork.as_ref()?;
        Some(Fork { chains: self.unasked().cloned().collect(), seed: None, draws: vec![], ..fork.clone() })
    }

    pub fn settle(&mut self, settlement: Settlement) {
        self.settlements.push(settlement);
    }

    pub fn settlement_at(&self, position: u32) -> Option<&Settlement> {
        self.settlements.iter().find(|it| it.position == position)
    }

    pub fn settlement_of_call(&self, key: &CallKey) -> Option<&Settlement> {
        self.settlements.iter().find(|it| it.next_try.as_ref().is_some_and(|next| next.key == *key))
    }

    /// Settles the chain's first step, if that is a try of a call which an operator has settled.
    pub fn note_try(&mut self, position: u32, command: &Command) {
        let settled = command.earlier_key.as_deref().and_then(|key| self.settlement_of_call(key));
        if let Some(settled) = settled.filter(|it| it.next_try.as_ref().is_some_and(|next| position >= next.from)) {
            self.settle(Settlement { position, next_try: None, ..settled.clone() });
        }
    }

    /// Those that the chain must take to its steps' shards.
    pub fn settlements_for(&self, sent: &Sent) -> Vec<(u32, Outcome)> {
        let own = self.settlements.iter().filter(|it| it.next_try.is_none() && sent.positions().contains(&it.position));
        own.map(|it| (it.position, it.outcome.clone())).collect()
    }

    /// The random number that the earlier run got at this place.
    pub fn next_draw(&self) -> Option<u64> {
        self.fork.as_ref()?.draws.get(self.draws).copied()
    }

    /// Pairs the code's next chain with the first earlier one that has the same steps, keys and input.
    pub fn note_chain(&mut self, position: u32, command: &mut Command) {
        self.note_try(position, command);
        let Some(fork) = &self.fork else { return };
        let (value, reader) = command.value();
        let is_same = |earlier: &EarlierChain| {
            earlier.digest == digest_of(command)
                && (earlier.input == value || reader.equal(&earlier.input, &value) == Some(true))
        };
        let mut pairs = fork.chains.iter().zip(&mut self.asked_at);
        let Some((earlier, asked_at)) = pairs.find(|(it, asked_at)| asked_at.is_none() && is_same(it)) else { return };
        *asked_at = Some(position);
        if let (Reuse::RunAgain, Some(key)) = (&earlier.reuse, &earlier.key) {
            command.earlier_key.get_or_insert_with(|| Box::new(key.clone()));
        }
    }

    pub fn earlier_chain_at(&self, position: u32) -> Option<&EarlierChain> {
        self.fork.as_ref()?.chains.get(self.asked_at.iter().position(|&it| it == Some(position))?)
    }

    /// The earlier chains that the code has not asked for.
    pub fn unasked(&self) -> impl Iterator<Item = &EarlierChain> {
        let chains = self.fork.iter().flat_map(|fork| &fork.chains);
        chains.zip(&self.asked_at).filter_map(|(chain, asked_at)| asked_at.is_none().then_some(chain))
    }

    /// `None` for a chain that is to be sent.
    pub fn unsent(&self, sent: &Sent, catalog: &Catalog) -> Option<Unsent> {
        let (origin, hops) = (&self.fork.as_ref()?.origin.id, &sent.command.hops);
        let settled = self.settlement_at(sent.positions().end - 1);
        let answer = |settled: &Settlement| {
            let (succeeded, last) = if settled.outcome.is_ok() { (hops.len(), hops.len() - 1) } else { (0, 0) };
            let (succeeded, last, outcome) = (succeeded as u32, hops[last].handler, settled.outcome.clone());
            Unsent::Answered(ChainResult { succeeded, bytes_handed_on: 0, last, outcome })
        };
        if let Some(settled) = settled.filter(|it| it.is_for_chain) {
            return Some(answer(settled));
        }
        // It may be the next try of a call that is settled already.
        let held = |step: HandlerId, why: &str| {
            let (step, advice) = (catalog.name_of(step), "Settle it with a result or a failure, or kill this fork");
            Some(settled.map_or_else(
                || Unsent::Held(format!("`{step}` is not sent, since `{origin}` {why}. {advice}")),
                answer,
            ))
        };
        let earlier = self.earlier_chain_at(sent.position);
        match earlier.map(|it| (&it.reuse, it.unrepeatable.first())) {
            Some((Reuse::Result(result), _)) if sent.command.could_give(result) => {
                return Some(Unsent::Answered(result.clone()));
            }
            Some((Reuse::RunAgain, _)) | None => {}
            Some((_, step)) => {
                let why = "may have done it, it is never repeated, and no result of it stands";
                return held(step.copied().unwrap_or(hops[0].handler), why);
            }
        }
        // A chain that only resembles an earlier one may be the same work, with another time or id in its input.
        let is_new = earlier.is_none() && !crate::mutant("a-fork-repeats-a-changed-step");
        let guarded = self.unasked().flat_map(|it| match &it.reuse {
            Reuse::Result(ChainResult { outcome: Ok(_), .. }) if is_new => &it.steps,
            _ if crate::mutant("a-fork-repeats-a-changed-step") => &[][..],
            _ => &it.unrepeatable,
        });
        let step = guarded.copied().find(|&step| hops.iter().any(|hop| hop.handler == step))?;
        held(step, "has done it with another key or input, and this may be the same work")
    }

    /// Whether the chain's result comes from the fork, and not from its steps.
    pub fn answers(&self, sent: &Sent, catalog: &Catalog) -> bool {
        matches!(self.unsent(sent, catalog), Some(Unsent::Answered(_)))
    }
}

/// A child is started, awaited and cancelled by steps that have one handler and key.
pub fn digest_of(command: &Command) -> u64 {
    command.digest ^ command.child_step().map_or(0, |child| child.purpose as u64)
}

impl Sent {
    pub fn positions(&self) -> std::ops::Range<u32> {
        self.position..self.position + self.command.hops.len() as u32
    }

    pub fn is_held_by_fork(&self) -> bool {
        self.obstacle.as_ref().is_some_and(|obstacle| obstacle.is_held_by_fork)
    }

    /// The step that this chain is known to be held up at, if an operator may settle that.
    pub fn stuck_step(&self, catalog: &Catalog) -> Option<(u32, HandlerId)> {
        let calling = || self.call.as_deref().map(|(call, _)| call.position);
        let position = self.obstacle.as_ref().map(|it| it.step).or_else(calling)?;
        let handler = self.command.hops.get(position.checked_sub(self.position)? as usize)?.handler;
        let is_own = !catalog.is_workflow(handler) && catalog.service_of(handler) != Some(crate::BUILT_IN_SERVICE);
        (self.is_held_by_fork() || is_own).then_some((position, handler))
    }
}
