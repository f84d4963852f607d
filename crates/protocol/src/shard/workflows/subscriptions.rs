//! Telling a parent of its child's end, though the parent is evicted and so no longer sends its step again.
//!
//! A step that has waited for a while asks to subscribe. The child's home logs that, and says so once it is durable. When
//! the child has ended, its home repeats a notification until the parent has durably stopped waiting, and keeps the
//! ending until then. A notification only makes the parent send its step again, so any number of copies are harmless.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Workflows,
    eviction::{is_open, log},
    phase::Phase,
};
use crate::{
    Layout, Message, Micros, RunId, ShardId, Slots, StepId,
    context::{Context, Environment},
    message::{Handoff, LeaderMessage},
    shard::executor::{Executor, Then},
    speculation::Tag,
    state_machine::{EvictedRun, Eviction, Holder, Start, Stored, Subscriber},
};

/// Of one workflow. Any more parents stay in memory, and go on asking.
const MOST_SUBSCRIBERS: usize = 1_000;
/// How often the pause before a notification is repeated doubles.
const DOUBLINGS: u8 = 4;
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

    fn take_due(&mut self, now: Micros) -> Option<(Bytes, u8)> {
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

impl Workflows {
    pub fn take_subscription(
        &mut self,
        message: Subscription,
        open: Slots,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        self.slice.spend(1, context);
        match message {
            Subscription::Saved(StepId { run: id, position }) => {
                self.sent_at(id, position).into_iter().for_each(|sent| sent.is_subscribed = true);
                if let Some(run) = self.live.get_mut(&id).filter(|run| run.eviction_due.is_none()) {
                    self.evictions.look_again(id, run, Some(context.now));
                }
            }
            Subscription::ChildEnded { ref parent, step, ref child, home } => {
                let over = Subscription::Over { child: child.clone(), step };
                match self.hear_of_end(parent, step, open, executor, context) {
                    Parent::MayWait => {}
                    Parent::IsDone(tag) => send_once_saved(home, over, *tag, executor, context),
                    // The wait proves that this leader is not a replaced one, which might lack the run.
                    Parent::HasMovedTo(heir) => send_once_saved(heir, message, Tag::default(), executor, context),
                }
            }
            Subscription::AskHolder { holder, child, home } => {
                self.answer_about_holder((holder, child, home), open, executor, context)
            }
            Subscription::HolderAnswer { child, ended } => self.retention.holders.hear(child, ended),
            Subscription::Over { child, step } => {
                if executor.head().resident.subscribers_of(&child).iter().any(|it| it.step == step) {
                    log(Eviction::Unsubscribe { key: child, step }, executor, context);
                }
            }
        }
    }

    /// Has the run with this key send its step again, if that is still open.
    fn hear_of_end(
        &mut self,
        key: &Bytes,
        step: StepId,
        open: Slots,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Parent {
        if let Some(&id) = self.by_key.get(key) {
            return self.hear_of_end_in_memory(id, step, executor, context);
        }
        match self.find_evicted(key, open, executor, context) {
            Ok(run) if run.original == step.run && run.sleep.children.contains(&step.position) => {}
            Ok(_) => return Parent::IsDone(Box::default()),
            Err(parent) => return parent,
        }
        if self.has_room_to_reload(context) {
            self.reload(key, executor, context);
        }
        Parent::MayWait
    }

    /// For a key that no run in memory has.
    pub(super) fn find_evicted(
        &self,
        key: &Bytes,
        open: Slots,
        executor: &Executor,
        context: &mut Context,
    ) -> Result<Box<EvictedRun>, Parent> {
        let state_machine = executor.state_machine();
        if !state_machine.is_serving(&context.layout) || !is_open(key, open, executor, context) {
            return Err(Parent::MayWait);
        }
        let has_row = state_machine.rows.has_in(open, key, &mut context.store);
        match has_row.then(|| state_machine.stored(key, &mut context.store)) {
            Some(Stored::Evicted(run)) => Ok(run),
            Some(Stored::Ended(_)) => Err(Parent::IsDone(Box::default())),
            // A restore marks a listed id on its former owners too.
            Some(Stored::Nothing(_)) | None => {
                let slot = context.layout.slot_of(self.shard, Start::id_in(key));
                let heir = context.layout.heir(self.shard, state_machine.head.share.depth, slot);
                Err(heir.map_or(Parent::IsDone(Box::default()), Parent::HasMovedTo))
            }
        }
    }

    fn hear_of_end_in_memory(
        &mut self,
        id: RunId,
        step: StepId,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Parent {
        if !self.catch_up(id, executor, context) {
            return Parent::MayWait;
        }
        let is_that_run = self.run(id).original == step.run;
        if let Some(sent) = self.sent_at(id, step.position).filter(|_| is_that_run) {
            sent.is_subscribed = false;
            self.send_chain((id, step.position), |sent| !sent.is_put_off, executor, context);
            return Parent::MayWait;
        }
        let progress = &self.run(id).progress;
        match progress.phase {
            Phase::Paused(_) | Phase::Killing(_) if is_that_run => Parent::MayWait,
            _ => Parent::IsDone(progress.tag.clone().into()),
        }
    }

    /// Says whether a notification was due.
    pub fn notify_subscribers(&mut self, executor: &Executor, context: &mut Context) -> bool {
        let Some((child, times)) = self.notifications.take_due(context.now) else { return false };
        let subscribers = executor.head().resident.subscribers_of(&child);
        self.slice.spend(1 + subscribers.len(), context);
        if subscribers.is_empty() || self.by_key.contains_key(&child) {
            return true;
        }
        for Subscriber { step, key, .. } in
            subscribers.iter().filter(|it| context.layout.has_shard(it.step.run.home)).collect::<Vec<_>>()
        {
            if times > 1 {
                context.locate(step.run.home);
            }
            let ended =
                Subscription::ChildEnded { parent: key.clone(), step: *step, child: child.clone(), home: self.shard };
            context.send_to_leader(step.run.home, LeaderMessage::Subscription(ended.into()));
        }
        let pause = context.settings.resend_after() << times;
        self.notifications.add(context.now + pause, child, DOUBLINGS.min(times + 1));
        true
    }
}

/// What a shard can say of a subscriber.
pub(super) enum Parent {
    MayWait,
    /// It no longer waits, unless this tag is lost.
    IsDone(Box<Tag>),
    HasMovedTo(ShardId),
}
