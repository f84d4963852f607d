//! A run between its [kill](super::killing) and its end: which of its steps are still open, and what was found of the others.

use std::collections::{BTreeMap, BTreeSet};

use super::kill_report::Steps;
use crate::{
    HandlerId, Micros, ShardId, SignalId,
    context::{Context, Environment},
    message::{Finding, Recalled},
    state_machine::{Address, Kill},
};

pub struct Killing {
    pub kill: Kill,
    /// The steps whose answers are not all in, by position.
    open: BTreeMap<u32, OpenStep>,
    pub found: BTreeMap<u32, Finding>,
    /// When to ask again. `None` until the kill is known to be durable.
    due: Option<Micros>,
    /// Its permits' tickets. Only the leader that stopped its code knows them.
    pub forfeits: Vec<(u32, String)>,
}

struct OpenStep {
    handler: HandlerId,
    address: Option<Address>,
    /// The positions of its chain's first step, and of the one after its last.
    chain: (u32, u32),
    unanswered: BTreeSet<ShardId>,
    answered: BTreeSet<ShardId>,
    finding: Finding,
}

impl Killing {
    pub fn new(kill: Kill) -> Box<Killing> {
        Box::new(Killing { kill, open: BTreeMap::new(), found: BTreeMap::new(), due: None, forfeits: vec![] })
    }

    /// Nobody knows those of a run that was paused.
    pub fn unread_signals(&self) -> Vec<SignalId> {
        if let Kill::OfRunningCode { unread_signals, .. } = &self.kill { unread_signals.clone() } else { vec![] }
    }

    /// For an operator.
    pub fn waiting_for(&self, env: &Environment) -> impl Iterator<Item = String> {
        self.open.iter().map(|(position, step)| {
            let shards: Vec<_> = step.unanswered.iter().map(|&it| env.layout.shard(it).name.as_str()).collect();
            format!("step {position} `{}` on {}", env.catalog.name_of(step.handler), shards.join(", "))
        })
    }

    /// Until then the kill may yet be rolled back.
    pub fn has_begun_recalls(&self) -> bool {
        self.due.is_some()
    }

    pub fn begin_recalls(&mut self, steps: &Steps, context: &Context) {
        for (first, handlers) in steps.open_chains(&self.kill) {
            for (position, &handler) in (first..).zip(handlers) {
                let address = self.kill.address_of(position).cloned();
                let unanswered = match &address {
                    Some(address) => [context.owner(address.root, address.slot)].into(),
                    None => roots_for(handler, context),
                };
                let (chain, answered) = ((first, first + handlers.len() as u32), BTreeSet::new());
                let finding = Finding::NotDone;
                self.open.insert(position, OpenStep { handler, address, chain, unanswered, answered, finding });
            }
        }
        self.due = Some(context.now + context.settings.resend_after());
    }

    /// Says whether it is time to ask again, and if so looks for the leaders that have not answered.
    pub fn take_turn_to_repeat(&mut self, context: &mut Context) -> bool {
        let Some(due) = self.due.as_mut().filter(|due| **due <= context.now) else { return false };
        *due = context.now + 2 * context.settings.resend_after();
        let silent: BTreeSet<_> = self.open.values().flat_map(|step| &step.unanswered).collect();
        silent.into_iter().for_each(|&shard| context.locate(shard));
        true
    }

    /// Each open step, once for each shard that has yet to answer for it.
    pub fn unanswered(&self) -> impl Iterator<Item = (u32, HandlerId, Option<&Address>, ShardId)> {
        self.open.iter().flat_map(|(&position, step)| {
            step.unanswered.iter().map(move |&shard| (position, step.handler, step.address.as_ref(), shard))
        })
    }

    pub fn has_all_answers(&self) -> bool {
        self.open.is_empty()
    }

    pub fn take_answer(&mut self, Recalled { step, by, finding, ask_also, .. }: Recalled) {
        let position = step.position;
        let Some(open) = self.open.get_mut(&position).filter(|open| open.unanswered.contains(&by)) else { return };
        open.answered.insert(by);
        open.unanswered.extend(ask_also);
        open.unanswered.retain(|shard| !open.answered.contains(shard));
        open.finding = finding.with(open.finding.clone());
        // No other answer could change a success.
        if !open.unanswered.is_empty() && open.finding != Finding::Succeeded {
            return;
        }
        // A step runs only if all before it in its chain have succeeded, so a stopped shard need not always be heard.
        let OpenStep { chain: (first, end), finding, .. } = self.open.remove(&position).expect("it was just found");
        let (others, implied) = match finding {
            Finding::Succeeded => (first..position, Finding::Succeeded),
            _ => (position + 1..end, Finding::NotDone),
        };
        self.found.extend(self.open.extract_if(others, |_, _| true).map(|(other, _)| (other, implied.clone())));
        self.found.insert(position, finding);
    }
}

/// The first shards of the handler's service, or of all if this build lacks it. Each names those split from it.
fn roots_for(handler: HandlerId, env: &Environment) -> BTreeSet<ShardId> {
    let service = env.catalog.service_of(handler).and_then(|name| env.layout.service(name));
    let shards = service.map_or_else(|| env.layout.shard_ids().collect(), |service| service.shards.clone());
    shards.into_iter().filter(|&shard| shard != ShardId::COORDINATOR).map(|shard| env.layout.root(shard)).collect()
}
