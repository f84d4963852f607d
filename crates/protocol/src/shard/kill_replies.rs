//! Putting off the reply to a kill while the run's calls may still begin.
//!
//! A shard calls on word of a run until that word is [too old](super::effects::word_lasts). So the operator is answered once each
//! shard that could call has saved the news of the kill, or has no word left that is fresh enough.

use std::collections::BTreeMap;

use super::effects::word_lasts;
use crate::{
    Micros, Response, RunId, ShardId, Unavailable,
    context::{Context, Environment},
    message::ClientId,
};

const MOST_WAITING: usize = 1_024;

#[derive(Default)]
pub struct KillReplies {
    /// When each shard was last told which runs live.
    vouched: BTreeMap<ShardId, Micros>,
    /// Until when a shard may call for a killed run, unless it hears.
    callers: BTreeMap<(ShardId, RunId), Micros>,
    waiting: Vec<(ClientId, Response)>,
}

impl KillReplies {
    pub fn note_vouched(&mut self, shard: ShardId, env: &Environment) {
        self.vouched.insert(shard, env.now);
    }

    /// A chain of this killed run, which was first `sent` then, may make a call from this shard.
    pub fn note_caller(&mut self, shard: ShardId, run: RunId, sent: Micros, env: &Environment) {
        let word = self.vouched.get(&shard).map_or(sent, |&vouched| vouched.max(sent));
        let until = self.callers.entry((shard, run)).or_default();
        *until = (word + word_lasts(env)).max(*until);
    }

    /// For a run of which it is not known what it has sent, or when.
    pub fn note_any_caller(&mut self, run: RunId, env: &Environment) {
        let shards = env.layout.shard_ids().filter(|&shard| shard != ShardId::COORDINATOR);
        shards.for_each(|shard| self.note_caller(shard, run, env.now, env));
    }

    pub fn note_heard(&mut self, by: ShardId, runs: &[RunId], context: &mut Context) {
        runs.iter().for_each(|&run| _ = self.callers.remove(&(by, run)));
        self.send_if_due(context);
    }

    /// It waits for all of the home's kills, since an ending does not say which run it was.
    pub fn send(&mut self, client: ClientId, response: Response, context: &mut Context) {
        self.waiting.retain(|(other, _)| *other != client);
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push((client, response));
        } else {
            context.respond(client, Response::Unavailable(Unavailable::Overloaded));
        }
        self.send_if_due(context);
    }

    pub fn send_if_due(&mut self, context: &mut Context) {
        if !self.callers.values().any(|&until| context.now <= until) {
            self.callers.clear();
            self.waiting.drain(..).for_each(|(client, response)| context.respond(client, response));
        }
    }
}
