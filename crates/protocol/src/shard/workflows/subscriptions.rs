//! Telling a parent of its child's end, though the parent is evicted and so no longer sends its step again.
//!
//! A step that has waited for a while asks to subscribe. The child's home logs that, and says so once it is durable. When
//! the child has ended, its home repeats a notification until the parent has durably stopped waiting, and keeps the
//! ending until then. A notification only makes the parent send its step again, so any number of copies are harmless.

use super::notifications::{DOUBLINGS, Subscription, send_once_saved};

use bytes::Bytes;

use super::{
    Workflows,
    phase::Phase,
    sleepers::{is_open, log},
};
use crate::{
    RunId, ShardId, Slots, StepId,
    context::Context,
    message::LeaderMessage,
    shard::executor::Executor,
    speculation::Tag,
    state_machine::{EvictedRun, Eviction, Holder, Start, Stored, Subscriber},
};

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
    fn find_evicted(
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

    /// Says nothing if it cannot tell yet. The child's home asks again.
    fn answer_about_holder(
        &mut self,
        (holder, child, home): (Holder, Bytes, ShardId),
        open: Slots,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        // A run's ids rise, and a later run with the same key starts above them all.
        let (has_ended, tag) = match self.by_key.get(&holder.key).copied() {
            Some(id) if self.run(id).original <= holder.run => (false, Tag::default()),
            Some(id) if self.catch_up(id, executor, context) => (true, self.run(id).progress.tag.clone()),
            Some(_) => return,
            None => match self.find_evicted(&holder.key, open, executor, context) {
                Ok(run) => (run.original > holder.run, Tag::default()),
                Err(Parent::IsDone(tag)) => (true, *tag),
                Err(Parent::MayWait) => return,
                Err(Parent::HasMovedTo(heir)) => {
                    let question = Subscription::AskHolder { holder, child, home };
                    return send_once_saved(heir, question, Tag::default(), executor, context);
                }
            },
        };
        let answer = Subscription::HolderAnswer { child, ended: has_ended.then_some(holder.run) };
        send_once_saved(home, answer, tag, executor, context);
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
enum Parent {
    MayWait,
    /// It no longer waits, unless this tag is lost.
    IsDone(Box<Tag>),
    HasMovedTo(ShardId),
}
