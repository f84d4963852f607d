//! Raft's messages with every number near the truth, where changed bytes seldom land and the library's assertions are.

use fastrand::Rng;
use tidewater_protocol::{
    Input, Message, ShardId,
    message::{Entry, EntryId, Members, Payload, RaftKind, RaftMessage, ReplicaMessage},
};

use crate::specimens::{LAYOUT, TinyCluster};

const SHARD: ShardId = ShardId(1);

fn near(truth: u64, dice: &mut Rng) -> u64 {
    match dice.u8(..10) {
        0 => 0,
        1 => truth + 1_000,
        2..5 => truth,
        _ => (truth + dice.u64(..5)).saturating_sub(2),
    }
}

fn id_near(truth: EntryId, dice: &mut Rng) -> EntryId {
    EntryId { term: near(truth.term, dice), index: near(truth.index, dice) }
}

fn payload(version: EntryId, dice: &mut Rng) -> Payload {
    if dice.u8(..3) > 0 {
        return Payload::Items(Default::default());
    }
    let mut voters: Vec<_> = LAYOUT.node_ids().collect();
    dice.shuffle(&mut voters);
    let joining = voters.pop().filter(|_| dice.bool());
    voters.truncate(dice.usize(1..5));
    Payload::Members(Box::new(Members {
        version,
        voters,
        joining,
        leaving: None,
        decommissioned: vec![],
        overridden: 0,
    }))
}

fn lie(truth: EntryId, dice: &mut Rng) -> RaftMessage {
    use RaftKind::*;
    let answers = [AppendResponse, HeartbeatResponse, PreVoteResponse, VoteResponse];
    let kinds = [&[Append, Append, Append, Heartbeat, PreVote, Vote, TimeoutNow][..], &answers].concat();
    let (kind, term, at) = (kinds[dice.usize(..kinds.len())], near(truth.term, dice), id_near(truth, dice));
    let indexes = (at.index + 1..).take(dice.usize(..3));
    let entry = |index| {
        let id = EntryId { term: if dice.bool() { term } else { near(term, dice) }, index };
        Entry { id, payload: payload(id, dice) }
    };
    RaftMessage {
        entries: indexes.map(entry).collect(),
        commit: id_near(truth, dice),
        rejection: dice.bool().then(|| near(truth.index, dice)),
        is_handover: dice.bool(),
        candidate_boot: 0,
        may_wait: dice.bool(),
        kind,
        term,
        at,
    }
}

fn last_append(cluster: &TinyCluster) -> Option<EntryId> {
    cluster.specimens.messages.iter().rev().find_map(|message| match message {
        Message::ForReplica { shard: SHARD, message: ReplicaMessage::Raft(raft) } => Some(raft.entries.last()?.id),
        _ => None,
    })
}

fn tell_lies(starts_workflows: bool) {
    let replicas = &LAYOUT.shard(SHARD).founders;
    let seeds = std::env::var("TIDEWATER_LIARS").map_or(1_000, |count| count.parse().expect("a count of seeds"));
    for seed in 0..seeds {
        let (mut cluster, mut dice) = (TinyCluster::start(), Rng::with_seed(seed));
        cluster.starts_workflows = starts_workflows;
        while last_append(&cluster).is_none() {
            cluster.step();
        }
        let liar = replicas[dice.usize(..3)];
        for _ in 0..40 {
            let truth = last_append(&cluster).expect("the shard has had a leader");
            for &to in replicas.iter().filter(|&&to| to != liar) {
                for _ in 0..dice.u8(..4) {
                    let message =
                        Message::ForReplica { shard: SHARD, message: ReplicaMessage::Raft(lie(truth, &mut dice)) };
                    cluster.inputs.push((to, Input::Message { from: liar, message }));
                }
            }
            cluster.step();
        }
    }
}

/// This is about Raft, so the log holds no work.
#[test]
fn no_lie_in_rafts_messages_makes_a_node_panic() {
    tell_lies(false);
}

#[test]
fn nor_does_a_forged_entry_among_real_work() {
    assert!(std::panic::catch_unwind(|| tell_lies(true)).is_ok(), "a forged entry made a node panic");
}
