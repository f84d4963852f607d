//! What one node sends another: the greeting, frames, and the messages in them, which a node then acts on.

use tidewater_node::fuzzing;
use tidewater_protocol::{Input, Message, Recovered, SECOND, ShardId};

use crate::specimens::{self, LAYOUT};

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds: Vec<_> = specimens::collect().messages.into_iter().map(fuzzing::frame).collect();
    seeds.sort_by_key(|seed| (seed[4..seed.len().min(6)].to_vec(), seed.len()));
    seeds.dedup_by_key(|seed| (seed[4..seed.len().min(6)].to_vec(), seed.len()));
    seeds
}

pub fn decode(input: &[u8]) -> bool {
    fuzzing::greet(input);
    let messages = messages(input);
    if messages.is_empty() {
        return false;
    }
    let (id, from) = (specimens::worker(), LAYOUT.shard(ShardId(1)).founders[1]);
    let (node, mut thread) = specimens::boot(id, Recovered::default()).expect("it is new");
    for message in messages {
        node.route(0, Input::Message { from, message }, |_, input| thread.handle(0, input));
        thread.poll(0, &mut vec![]).ok();
    }
    thread.poll(SECOND, &mut vec![]).ok();
    true
}

/// Few mutations keep a frame's length right, so the rest is also tried under one that is.
pub fn messages(input: &[u8]) -> Vec<Message> {
    let messages = fuzzing::messages(input);
    match input.get(4..) {
        Some(body) if messages.is_empty() => fuzzing::messages(&[&(body.len() as u32).to_le_bytes(), body].concat()),
        _ => messages,
    }
}
