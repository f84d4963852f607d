//! Small questions about a chain on its way, which every part of a shard asks.

use crate::{
    RunId, ShardId,
    context::Environment,
    message::{ActionCount, Handoff, Hop, LeaderMessage, Trail},
    speculation::Tag,
    state_machine::{Origin, Start},
};

#[inline]
pub fn next_hop(chain: &Handoff) -> Hop {
    *chain.ahead.last().expect("a chain on its way has a step ahead")
}

pub fn origin(trail: &Trail) -> Origin {
    Origin { run: trail.run, attempt: trail.attempt, previous: trail.previous, listener: trail.listener }
}

/// The shard whose barrier a chain meets next.
pub fn listener(ahead: &[Hop], home: ShardId, env: &Environment) -> ShardId {
    ahead.iter().rfind(|hop| env.catalog.is_effect(hop.handler)).map_or(home, |hop| hop.shard)
}

pub fn trail_of(message: &mut LeaderMessage) -> Option<&mut Trail> {
    match message {
        LeaderMessage::Chain(chain) => Some(&mut chain.trail),
        LeaderMessage::Return(back) => Some(&mut back.trail),
        _ => None,
    }
}

/// For a message whose tag has turned out all durable.
pub fn without_tag(mut message: LeaderMessage) -> LeaderMessage {
    trail_of(&mut message).into_iter().for_each(|trail| trail.tag = Tag::default());
    message
}

impl Trail {
    /// For a chain that depends on nothing, and whose next barrier is its home's.
    pub(crate) fn new(run: RunId, position: u32, start: &Start, action_count: ActionCount) -> Trail {
        Trail {
            run,
            position,
            tag: Tag::default(),
            stamped: vec![],
            home_commit: 0,
            previous: run.home,
            action_count,
            listener: run.home,
            announced: false,
            tier: start.tier,
            goes_first: false,
            kin: None,
            attempt: 0,
            discarded: 0,
            sent_at: 0,
            outside: 0,
        }
    }
}
