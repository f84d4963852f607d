//! Finding out what became of an earlier leader's intents, before any is closed.
//!
//! Only testimony lets a call be made after all. Silence, and a hint that a process is gone, only ever lead to
//! `resolve`, so no timeout bears on at-most-once.

use std::collections::BTreeMap;

use super::{IntentId, Testimony, past::KEPT_FOR};
use crate::{
    HandlerId, Message, Micros, NodeId, ShardId, Slots, StepId,
    context::Context,
    log::EntryId,
    message::{Handoff, ReplicaMessage},
    shard::chain::next_hop,
    state_machine::{Caller, Head},
};

#[derive(Default)]
pub struct Inquiries {
    open: BTreeMap<StepId, Inquiry>,
    /// What callers have said of calls that have ended, for steps that have not come here yet, and when.
    volunteered: BTreeMap<IntentId, (Testimony, Micros)>,
}

pub struct Inquiry {
    pub chain: Box<Handoff>,
    pub digest: u64,
    pub since: Micros,
    pub intent: IntentId,
    /// The node that logged the intent, until it has nothing to add.
    caller: Option<NodeId>,
    /// Its followers that have yet to say whether they acknowledged the intent.
    followers: Vec<NodeId>,
    /// How many more of them must deny it, so that the rest and the caller are no quorum. `None` once too few are left.
    denials_needed: Option<usize>,
    next_question: Micros,
    given_up: Micros,
}

pub enum Finding {
    NeverCalled,
    InDoubt,
}

impl Inquiry {
    fn hear(&mut self, from: NodeId, testimony: Testimony, context: &Context) -> Option<Finding> {
        match testimony {
            Testimony::NeverCalled => return Some(Finding::NeverCalled),
            Testimony::Ended => return Some(Finding::InDoubt),
            Testimony::UnderWay => self.given_up = context.now + context.settings.testimony_timeout(),
            Testimony::NeverAcknowledged => {
                let denials = self.followers.extract_if(.., |follower| *follower == from).count();
                self.denials_needed = self.denials_needed.map(|needed| {
                    if crate::mutant("one-follower-is-witness-enough") && denials > 0 { 0 } else { needed - denials }
                });
            }
            Testimony::Unknown => self.expect_nothing_of(|node| node == from),
        }
        self.finding(context)
    }

    fn expect_nothing_of(&mut self, is_spent: impl Fn(NodeId) -> bool) {
        self.caller.take_if(|caller| is_spent(*caller));
        self.followers.retain(|&follower| !is_spent(follower));
        self.denials_needed.take_if(|needed| *needed > self.followers.len());
        if self.denials_needed.is_none() {
            self.followers.clear();
        }
    }

    fn finding(&mut self, context: &Context) -> Option<Finding> {
        // A leader calls only once the intent has committed.
        if self.denials_needed == Some(0) {
            return Some(Finding::NeverCalled);
        }
        self.expect_nothing_of(|node| !context.layout.has_node(node) || context.is_gone(node));
        let is_hopeless = self.caller.is_none() && self.denials_needed.is_none();
        (is_hopeless || context.now >= self.given_up).then_some(Finding::InDoubt)
    }

    fn ask_if_due(&mut self, asker: ShardId, context: &mut Context) {
        if context.now >= self.next_question {
            // Each answer of a caller earns its call only one more timeout, and no answer waits for a flush.
            let pause = context.settings.resend_after().min(context.settings.testimony_timeout() / 4);
            self.next_question = context.now + pause;
            for &node in self.caller.iter().chain(&self.followers) {
                let message = ReplicaMessage::Inquire { intent: self.intent, asker };
                context.send(node, Message::ForReplica { shard: self.intent.point.shard, message });
            }
        }
    }
}

impl Inquiries {
    pub fn is_open(&self, step: StepId) -> bool {
        self.open.contains_key(&step)
    }

    pub fn recall(&mut self, step: StepId) {
        self.open.entry(step).and_modify(|inquiry| inquiry.chain.is_recalled = true);
    }

    /// The nodes that may still have an earlier leader's calls under way.
    pub fn callers(&self) -> impl Iterator<Item = NodeId> {
        self.open.values().filter_map(|inquiry| inquiry.caller)
    }

    /// The effect of each, and when it began.
    pub fn on(&self, slots: Slots) -> impl Iterator<Item = (HandlerId, Micros)> {
        let all = self.open.values().map(|inquiry| (next_hop(&inquiry.chain), inquiry.since));
        all.filter(move |(hop, _)| slots.contains(hop.slot)).map(|(hop, since)| (hop.handler, since))
    }

    /// `head` is that of `shard`, which asks. Gives the inquiry back if there is nothing to wait for.
    pub fn begin(
        &mut self,
        chain: Box<Handoff>,
        digest: u64,
        Caller { node, point, .. }: Caller,
        (shard, head): (ShardId, &Head),
        context: &mut Context,
    ) -> Option<(Inquiry, Finding)> {
        let members = &head.members;
        // After a later change, the intent may have committed with none of these followers. The members before this change
        // may still have been in force, but each of their quorums has more of these than may be skipped.
        let are_the_same =
            point.shard == shard && members.version < EntryId { term: point.incarnation, index: point.index };
        let followers = members.recovery_voters().filter(|&voter| voter != node).collect::<Vec<_>>();
        let intent = IntentId { step: chain.step(), point };
        let mut inquiry = Inquiry {
            chain,
            digest,
            since: context.now,
            intent,
            caller: Some(node),
            denials_needed: (are_the_same && members.majority() > 1).then(|| followers.len() - members.skippable()),
            followers,
            next_question: context.now,
            given_up: context.now + context.settings.testimony_timeout(),
        };
        let finding = match self.volunteered.remove(&intent) {
            Some((testimony, _)) => inquiry.hear(node, testimony, context),
            None if head.never_called.contains(&intent) => Some(Finding::NeverCalled),
            None => inquiry.finding(context),
        };
        if let Some(finding) = finding {
            return Some((inquiry, finding));
        }
        inquiry.ask_if_due(shard, context);
        self.open.insert(intent.step, inquiry);
        None
    }

    pub fn hear(
        &mut self,
        from: NodeId,
        (intent, testimony): (IntentId, Testimony),
        context: &Context,
    ) -> Option<(Inquiry, Finding)> {
        let Some(inquiry) = self.open.get_mut(&intent.step).filter(|inquiry| inquiry.intent == intent) else {
            if matches!(testimony, Testimony::Ended) {
                self.volunteered.insert(intent, (testimony, context.now));
            }
            return None;
        };
        let finding = inquiry.hear(from, testimony, context)?;
        self.open.remove(&intent.step).zip(Some(finding))
    }

    pub fn volunteered(&self) -> impl Iterator<Item = (IntentId, Testimony)> {
        self.volunteered.iter().map(|(&intent, (testimony, _))| (intent, testimony.clone()))
    }

    /// Asks again where an answer is overdue, and gives the inquiries that have waited long enough.
    pub fn tick(&mut self, shard: ShardId, context: &mut Context) -> Vec<Inquiry> {
        self.volunteered.retain(|_, (_, heard)| context.now - *heard <= KEPT_FOR);
        let over = self.open.extract_if(.., |_, inquiry| inquiry.finding(context).is_some());
        let over = over.map(|(_, inquiry)| inquiry).collect();
        self.open.values_mut().for_each(|inquiry| inquiry.ask_if_due(shard, context));
        over
    }
}
