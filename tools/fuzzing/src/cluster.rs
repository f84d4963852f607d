//! A false message from a peer, in a cluster that has leaders and workflows under way.

use tidewater_protocol::{Input, Message, ShardId};

use crate::{
    specimens::{LAYOUT, TinyCluster},
    wire,
};

pub fn decode(input: &[u8]) -> bool {
    let messages = wire::messages(input);
    if !messages.is_empty() {
        deliver(&messages);
    }
    !messages.is_empty()
}

/// Each replica of one shard gets every message from the next.
fn deliver(messages: &[Message]) {
    let mut cluster = TinyCluster::start();
    while cluster.ended_workflows == 0 {
        cluster.step();
    }
    let replicas = &LAYOUT.shard(ShardId(1)).founders;
    for (&to, &from) in replicas.iter().zip(replicas.iter().cycle().skip(1)) {
        cluster.inputs.extend(messages.iter().map(|message| (to, Input::Message { from, message: message.clone() })));
    }
    (0..10).for_each(|_| cluster.step());
}
