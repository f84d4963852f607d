//! Putting off the reply to a kill while the run's calls may still begin.
//!
//! A shard calls on word of a run until that word is [too old](super::effects::word_lasts). So the operator is answered once each
//! shard that could call has saved the news of the kill, or has no word left that is fresh enough.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::effects::word_lasts;
use crate::{
    Micros, Response, RunId, ShardId, Unavailable,
    context::{Context, Environment},
    message::ClientId,
};

const MOST_WAITING: usize = 1_024;

/// A killed run, with its key, which is all that a kill that is sent again has. Earlier leaders' kills have left no key.
pub type Killed = (RunId, Option<Bytes>);

/// Until when a shard may call for a killed run, unless it hears, with the layout's version at the kill. They go by the run's key.
type Callers = BTreeMap<Option<Bytes>, BTreeMap<(ShardId, RunId), (Micros, u32)>>;

fn may_call(callers: &Callers, key: &Bytes, now: Micros) -> bool {
    [None, Some(key.clone())].iter().filter_map(|key| callers.get(key)).flatten().any(|(_, &(until, _))| now <= until)
}

#[derive(Default)]
pub struct KillReplies {
    /// When each shard was last told which runs live.
    vouched: BTreeMap<ShardId, Micros>,
    callers: Callers,
    /// Until when there may be calls for runs that were killed on another shard, whose endings a split has brought here.
    inherited_until: Micros,
    /// Each with the time before which it is not sent.
    waiting: Vec<(ClientId, Bytes, Micros, Response)>,
}

impl KillReplies {
    pub fn note_vouched(&mut self, shard: ShardId, env: &Environment) {
        self.vouched.insert(shard, env.now);
    }

    /// A chain of this killed run, which was first `sent` then, may make a call from this shard.
    pub fn note_caller(&mut self, shard: ShardId, (run, key): &Killed, sent: Micros, env: &Environment) {
        let word = self.vouched.get(&shard).map_or(sent, |&vouched| vouched.max(sent));
        let callers = self.callers.entry(key.clone()).or_default();
        let (until, _) = callers.entry((shard, *run)).or_insert((0, env.layout.version));
        *until = (word + word_lasts(env)).max(*until);
    }

    /// For a run of which it is not known what it has sent, or when.
    pub fn note_any_caller(&mut self, killed: &Killed, env: &Environment) {
        let shards = env.layout.shard_ids().filter(|&shard| shard != ShardId::COORDINATOR);
        shards.for_each(|shard| self.note_caller(shard, killed, env.now, env));
    }

    /// Only the shard that killed a run knows who could call for it, and hears from them.
    pub fn note_split(&mut self, env: &Environment) {
        self.inherited_until = env.now + word_lasts(env);
    }

    /// The runs are in order. If the cluster has grown since a kill, the shard may have given its step to one that has not heard.
    pub fn note_heard(&mut self, by: ShardId, runs: &[RunId], context: &mut Context) {
        for callers in self.callers.values_mut() {
            callers.retain(|(shard, run), (_, version)| {
                *shard != by || runs.binary_search(run).is_err() || *version != context.layout.version
            });
        }
        self.send_if_due(context);
    }

    /// Every shard of the layout has heard, and so whichever has the step now.
    pub fn note_all_heard(&mut self, runs: &[RunId], context: &mut Context) {
        for callers in self.callers.values_mut() {
            callers.retain(|(_, run), _| runs.binary_search(run).is_err());
        }
        self.send_if_due(context);
    }

    /// It waits for no other run that this leader has killed, or a stream of kills would keep them all waiting.
    pub fn send(&mut self, client: ClientId, key: Bytes, response: Response, context: &mut Context) {
        self.send_from(0, client, key, response, context);
    }

    /// For a kill that finds its run ended, perhaps by an earlier try that went to the shard's parent.
    pub fn send_again(&mut self, client: ClientId, key: Bytes, response: Response, context: &mut Context) {
        let was_killed = matches!(&response, Response::Ended { outcome: Err(failure), .. } if failure.is_killed());
        self.send_from(if was_killed { self.inherited_until } else { 0 }, client, key, response, context);
    }

    fn send_from(&mut self, from: Micros, client: ClientId, key: Bytes, response: Response, context: &mut Context) {
        self.waiting.retain(|(other, ..)| *other != client);
        if from <= context.now && !may_call(&self.callers, &key, context.now) {
            context.respond(client, response);
        } else if self.waiting.len() < MOST_WAITING {
            self.waiting.push((client, key, from, response));
        } else {
            context.respond(client, Response::Unavailable(Unavailable::Overloaded));
        }
    }

    pub fn send_if_due(&mut self, context: &mut Context) {
        let now = context.now;
        self.callers.retain(|_, callers| callers.values().any(|&(until, _)| now <= until));
        let due = self.waiting.extract_if(.., |(_, key, from, _)| *from <= now && !may_call(&self.callers, key, now));
        for (client, .., response) in due {
            context.respond(client, response);
        }
    }
}
