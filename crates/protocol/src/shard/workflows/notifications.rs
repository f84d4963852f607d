//! The messages of [subscriptions](super::subscriptions), and a child's side of them: who subscribes, and when to notify them.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::sleepers::log;
use crate::{
    Layout, Message, Micros, RunId, ShardId, StepId,
    context::{Context, Environment},
    message::{Handoff, LeaderMessage},
    shard::executor::{Executor, Then},
    speculation::Tag,
    state_machine::{Eviction, Holder, Subscriber},
};

/// Of one workflow. Any more parents stay in memory, and go on asking.
const MOST_SUBSCRIBERS: usize = 1_000;
/// How often the pause before a notification is repeated doubles.
pub(super) const DOUBLINGS: u8 = 4;
const MOST_RECENT: usize = 8_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Subscription {
    /// To the parent's home, which names the step as its chain did.
    Saved(StepId),
    /// To the home that the parent started on, and from there to wherever its slot has gone. It is also sent when
    /// there is room for the child.
    ChildEnded { parent: Bytes, step: StepId, child: Bytes, home: ShardId },
    /// Back to the child's home.
    Over { child: Bytes, step: StepId },
    /// Whether a run that started or joined the child has ended. It goes the same way as `ChildEnded`.
    AskHolder { holder: Holder, child: Bytes, home: ShardId },
    /// Back to the child's home, with the holder if it has ended.
    HolderAnswer { child: Bytes, ended: Option<RunId> },
}

impl Subscription {
    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        !matches!(self, Subscription::ChildEnded { home, .. } | Subscription::AskHolder { home, .. } if !layout.has_shard(*home))
    }
}

/// For the workflows that have ended, and may still have subscribers.
#[derive(Default)]
pub struct Notifications {
    /// When to notify those of the workflow with this key, and how often the pause has doubled.
    agenda: BTreeSet<(Micros, Bytes, u8)>,
    /// How many of those are still repeated often.
    recent: usize,
}

impl Notifications {
    pub fn add(&mut self, due: Micros, child: Bytes, doublings: u8) {
        self.recent += usize::from(self.agenda.insert((due, child, doublings)) && doublings < DOUBLINGS);
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.agenda.is_empty()
    }

    pub(super) fn take_due(&mut self, now: Micros) -> Option<(Bytes, u8)> {
        self.agenda.first().filter(|(due, ..)| *due <= now)?;
        let (_, child, doublings) = self.agenda.pop_first()?;
        self.recent -= usize::from(doublings < DOUBLINGS);
        Some((child, doublings))
    }

    /// Whether children end faster than their parents take the results. The repeats would then crowd out the work.
    pub fn is_backed_up(&self, env: &Environment) -> bool {
        self.recent >= MOST_RECENT || self.agenda.len() >= 2 * env.settings.live_runs
    }
}

pub(super) fn send_once_saved(
    to: ShardId,
    message: Subscription,
    tag: Tag,
    executor: &mut Executor,
    context: &mut Context,
) {
    let message = Message::ForLeader { shard: to, sender: None, message: LeaderMessage::Subscription(message.into()) };
    let tag = tag.with(executor.fresh_point(context));
    executor.wait(tag, false, Then::Send { to: context.leader_of(to), message }, context);
}

/// A workflow that has not ended, with its subscribers.
pub struct Publisher<'a> {
    pub key: &'a Bytes,
    count: usize,
    /// That of the step in question.
    earlier: Option<Subscriber>,
}

impl<'a> Publisher<'a> {
    pub fn new(key: &'a Bytes, subscribers: &[Subscriber], step: StepId) -> Publisher<'a> {
        Publisher { key, count: subscribers.len(), earlier: subscribers.iter().find(|it| it.step == step).cloned() }
    }

    /// Subscribes the step if it asks for that, and says whether the subscribers have changed. A step that may yet be
    /// rolled back must ask again, since its position could be used for another child.
    pub fn subscribe(self, chain: &Handoff, parent: &Bytes, executor: &mut Executor, context: &mut Context) -> bool {
        let Some(kin) = chain.trail.kin.as_ref().filter(|kin| kin.wants_to_subscribe) else { return false };
        if !chain.trail.tag.points().is_empty() || (self.earlier.is_none() && self.count >= MOST_SUBSCRIBERS) {
            return false;
        }
        let waiters = [&[kin.original], &kin.waiters[..]].concat();
        let subscriber = Subscriber { step: chain.original_step(), key: parent.clone(), waiters };
        let is_news = self.earlier.as_ref() != Some(&subscriber);
        if is_news && !crate::mutant("evict-without-a-subscription") {
            log(Eviction::Subscribe { key: self.key.clone(), subscriber }, executor, context);
        }
        send_once_saved(chain.trail.run.home, Subscription::Saved(chain.step()), Tag::default(), executor, context);
        is_news
    }

    /// The step has stopped waiting. Its subscription stays, since that may be rolled back.
    pub fn forget_waiters(self, executor: &mut Executor, context: &mut Context) {
        if let Some(earlier) = self.earlier.filter(|it| !it.waiters.is_empty()) {
            let subscriber = Subscriber { waiters: vec![], ..earlier };
            log(Eviction::Subscribe { key: self.key.clone(), subscriber }, executor, context);
        }
    }
}
