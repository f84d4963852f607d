//! What a [split](crate::shard::split) does with the calls of the slots that move.
//!
//! It waits only for those that have been made and have no answer yet. Any other passes to the child, as to a next leader.

use std::collections::BTreeSet;

use super::{Call, Effects, IntentId, Testimony};
use crate::{
    HandlerId, Micros, ShardId, Slots, StepId,
    context::Context,
    message::LeaderMessage,
    shard::{
        chain::next_hop,
        executor::{Executor, Then},
    },
    speculation::Tag,
};

impl Call {
    fn holds_up_a_split_of(&self, slots: Slots) -> bool {
        self.is_on(slots) && !self.is_unclear() && !self.is_unsent
    }
}

impl Effects {
    /// Whether a split must wait for a call.
    pub fn any_on(&self, slots: Slots) -> bool {
        self.open.values().any(|call| call.holds_up_a_split_of(slots)) || self.inquiries.on(slots).next().is_some()
    }

    /// The effect of each call that a split must wait for, if it was made before this time.
    pub fn awaited_since(&self, time: Micros, slots: Slots) -> impl Iterator<Item = HandlerId> {
        let calls = self.open.values().filter(move |call| call.holds_up_a_split_of(slots));
        let calls =
            calls.filter_map(|call| Some((next_hop(&call.chain).handler, call.called.and(Some(call.attempted))?)));
        calls.chain(self.inquiries.on(slots)).filter(move |&(_, since)| since <= time).map(|(effect, _)| effect)
    }

    /// The steps whose intents are known to be of these slots. An intent does not say, and nor does a recall without a key.
    pub fn steps_on(&self, slots: Slots) -> BTreeSet<StepId> {
        self.open.iter().filter(|(_, call)| call.is_on(slots) && !call.chain.lacks_key).map(|(&step, _)| step).collect()
    }

    /// When their steps come again, whichever shard has the slots finds the intents, and goes on asking.
    pub fn drop_unclear_calls_on(&mut self, slots: Slots) {
        let dropped = self.open.iter().filter(|(_, call)| call.is_on(slots) && call.is_unclear());
        let dropped: BTreeSet<StepId> = dropped.map(|(&step, _)| step).collect();
        self.tickets.retain(|_, step| !dropped.contains(step));
        self.unclear.retain(|(_, step)| !dropped.contains(step));
        self.frozen.retain(|unsent| !dropped.contains(&unsent.step));
        dropped.into_iter().for_each(|step| drop(self.end(step)));
    }

    /// The attempts that wait for a worker are neither sent nor given up, until they are thawed or handed over.
    pub fn freeze_unsent_on(&mut self, slots: Slots) {
        let is_frozen = |call: &Call| call.is_unsent && call.is_on(slots);
        self.frozen.extend(self.unsent.extract_if(.., |it| self.open.get(&it.step).is_some_and(is_frozen)));
    }

    pub fn thaw_unsent(&mut self) {
        self.unsent.append(&mut self.frozen);
    }

    /// Only once the slots are released, since an incarnation that has given up an intent may log no other for that step.
    pub fn hand_unsent_to(&mut self, child: ShardId, executor: &mut Executor, context: &mut Context) {
        for step in std::mem::take(&mut self.frozen).into_iter().map(|unsent| unsent.step) {
            let Some(call) = self.open.contains_key(&step).then(|| self.end(step)) else { continue };
            if let Some(intent) = call.intent.filter(|_| call.is_unmade()) {
                let intent = IntentId { step, point: intent.point };
                executor.log_never_called(vec![intent], context);
                context.send_to_leader(child, LeaderMessage::Testimony(Box::new((intent, Testimony::NeverCalled))));
            }
            if !call.chain.is_recalled {
                executor.wait(Tag::default(), true, Then::Step(call.chain), context);
            }
        }
    }
}
