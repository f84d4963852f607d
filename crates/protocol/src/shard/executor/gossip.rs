//! Finding out, lazily, the fates that undecided actions wait for.
//!
//! A listener hears of every point in the chains that pass its barrier, so it can speak for all the shards upstream.
//! A question names only what is wanted, so it costs the same in a cluster of any size.

use std::collections::{BTreeMap, BTreeSet};

use super::{Executor, verdicts::question_age};
use crate::{Message, Micros, SECOND, ShardId, context::Context, state_machine::Undecided};

/// How many actions' tags one round of questions draws on.
const SAMPLE: usize = 64;

/// How long any listener's word is hoped for, before the action's own listener is asked.
const ANY_LISTENER_TIMEOUT: Micros = SECOND;
/// How long gossip is given before the owners themselves are asked.
const OWN_LISTENER_TIMEOUT: Micros = 2 * SECOND;

impl Executor {
    pub(super) fn ask_about_undecided(&self, context: &mut Context) {
        let (undecided, flush, now) = (&self.state_machine.head.undecided, context.settings.flush, context.now);
        let older_than = |age: Micros| undecided.values().take_while(move |it| now.saturating_sub(it.since) >= age);

        // Only of those that a sweep has left: a thread that has a listener of its own seldom needs to ask.
        // Listeners take turns by chance, so that one that is down or ill-informed holds nothing up.
        let (ripe, count) = (older_than(question_age(context)), older_than(question_age(context)).count());
        let mut questions = BTreeMap::<ShardId, BTreeSet<ShardId>>::new();
        if context.settings.logs_once() {
            // No listener is told of stamped steps. Chains bring most of the news, and the owners are asked for the rest.
            let mut unknown = self.carried_since(now.saturating_sub(question_age(context)));
            ripe.step_by(count.div_ceil(SAMPLE).max(1))
                .flat_map(Undecided::points)
                .for_each(|it| unknown.add(it.entry()));
            context.watch(&unknown, self.shard);
        } else if let Some(listener) = ripe.clone().nth(context.random.usize(..=count / 2)).and_then(listener_of) {
            questions.entry(listener).or_default().extend(ripe.step_by(count.div_ceil(SAMPLE)).flat_map(shards_of));
        }
        // Among hundreds of listeners, any one hears from a given shard only every few seconds.
        for action in older_than(ANY_LISTENER_TIMEOUT + 4 * flush).take(SAMPLE) {
            listener_of(action).into_iter().for_each(|own| questions.entry(own).or_default().extend(shards_of(action)));
        }
        for (listener, shards) in questions.into_iter().filter(|(to, shards)| *to != self.shard && !shards.is_empty()) {
            let question = Message::PullNotices { asker: self.shard, listener, shards: shards.into_iter().collect() };
            context.send(context.leader_of(listener), question);
        }

        let mut stale = self.carried_since(now.saturating_sub(OWN_LISTENER_TIMEOUT + 4 * flush));
        older_than(OWN_LISTENER_TIMEOUT + 4 * flush).flat_map(Undecided::points).for_each(|it| stale.add(it.entry()));
        context.chase(stale, self.shard);
    }
}

fn listener_of(action: Undecided) -> Option<ShardId> {
    action.view().origin.map(|origin| origin.listener)
}

fn shards_of(action: Undecided) -> Vec<ShardId> {
    action.points().map(|point| point.shard).collect()
}
