//! Asking whether the runs that started or joined a workflow have ended, before its ending is forgotten or replaced.
//!
//! A low watermark cannot say, since it also passes a run that is only evicted.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::notifications::Subscription;
use crate::{
    RunId, ShardId,
    context::Context,
    message::LeaderMessage,
    state_machine::{Holder, StateMachine},
};

/// What the holders' homes have answered.
#[derive(Default)]
pub struct HolderNews {
    /// The key of each ending with a holder that has ended, until the next tick acts on it.
    pub ended: BTreeMap<Bytes, RunId>,
    /// The endings that a new child would replace, and whether a holder has been found to go on.
    pub contested: BTreeMap<Bytes, bool>,
}

impl HolderNews {
    pub fn hear(&mut self, child: Bytes, ended: Option<RunId>) {
        match ended {
            Some(run) => _ = self.ended.insert(child, run),
            None => _ = self.contested.entry(child).and_modify(|is_held| *is_held = true),
        }
    }
}

pub fn ask_about(holder: Holder, child: Bytes, home: ShardId, context: &mut Context) {
    let shard = holder.run.home;
    if context.layout.has_shard(shard) {
        let question = Subscription::AskHolder { holder, child, home };
        context.send_to_leader(shard, LeaderMessage::Subscription(question.into()));
    }
}

/// Says whether the ending with this key has a joiner to ask about.
pub fn ask_about_last_joiner(child: &Bytes, state_machine: &StateMachine, context: &mut Context) -> bool {
    let last = state_machine.holders_of(child, &mut context.store).next();
    last.map(|holder| ask_about(holder, child.clone(), state_machine.shard, context)).is_some()
}
