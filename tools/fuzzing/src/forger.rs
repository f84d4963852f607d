//! A leader whose entries are changed on their way to both followers, so that they commit, and a follower then leads.

use bytes::Bytes;
use fastrand::Rng;
use tidewater_protocol::{
    Detours, Input, Message, NodeId, Request, Settings, ShardId, ShardStatus, codec,
    message::{LeaderMessage, Order, Payload, ReplicaMessage},
};

use crate::specimens::{LAYOUT, NEXT_READ_PANICS, TinyCluster, worker};

const SHARD: ShardId = ShardId(1);

/// What the encodings of an entry's items begin with.
const ACTION: u8 = 12;
const SETTLED: u8 = 13;
const LAST_ITEM: u8 = SETTLED;

fn status(cluster: &mut TinyCluster) -> Vec<ShardStatus> {
    cluster.inputs.push((worker(), Input::Request { ticket: u64::MAX, request: Request::Inspect }));
    (0..4).for_each(|_| cluster.step());
    std::mem::take(&mut cluster.specimens.status)
}

fn busy_cluster() -> TinyCluster {
    let mut cluster = TinyCluster::start();
    while cluster.ended_workflows < 3 {
        cluster.step();
    }
    cluster
}

/// Changes the shard's next entry that holds work. Gives who sent it, and who was sent it.
fn forge(cluster: &mut TinyCluster, shard: ShardId, change: impl Fn(&[u8]) -> Vec<u8>) -> (NodeId, NodeId) {
    let (mut chosen, mut parties) = (None, None);
    for step in 0.. {
        for (to, input) in &mut cluster.inputs {
            if let Input::Message { from, message: Message::ForReplica { shard: of, message } } = input
                && let (ReplicaMessage::Raft(raft), true) = (message, *of == shard)
            {
                for entry in &mut raft.entries {
                    if let Payload::Items(items) = &mut entry.payload
                        && !items.is_empty()
                        && chosen.get_or_insert((entry.id, step)).0 == entry.id
                    {
                        (*items, parties) = (Bytes::from(change(items)), Some((*from, *to)));
                    }
                }
            }
        }
        cluster.step();
        if chosen.is_some_and(|(_, since)| step > since + 2) {
            break;
        }
    }
    parties.expect("one was chosen")
}

#[test]
fn a_committed_entry_that_makes_no_sense_stops_its_replicas_which_say_why_and_delete_nothing() {
    let mut cluster = busy_cluster();
    // It settles action 99, which was never logged.
    forge(&mut cluster, SHARD, |_| vec![SETTLED, 99, 0]);
    (0..1_000).for_each(|_| cluster.step());

    let why = "gives a verdict on an action that is not undecided";
    assert_eq!(cluster.specimens.stops.iter().filter(|(_, reason)| reason.contains(why)).count(), 2);
    for shard in status(&mut cluster) {
        assert_eq!(
            shard.stopped.iter().filter(|it| it.1.contains(why)).count(),
            if shard.shard == SHARD { 2 } else { 0 }
        );
        assert_eq!(shard.caught_up, shard.shard != SHARD, "{shard:?}");
    }
    assert_eq!(cluster.specimens.wipes, 0);
}

#[test]
fn an_action_that_only_a_leader_would_read_stops_that_leader_for_a_moment_and_no_node() {
    let mut cluster = busy_cluster();
    cluster.starts_workflows = false;
    // A last action, of one byte, which gets no verdict before the lead moves.
    let (leader, follower) = forge(&mut cluster, SHARD, |items| [items, &[ACTION, 1, 0xff]].concat());
    hand_over(&mut cluster, leader, follower);
    (0..1_000).for_each(|_| cluster.step());

    assert!(
        cluster.specimens.stops.iter().any(|(node, why)| *node == follower && why.starts_with("its leader panicked"))
    );
    assert!(status(&mut cluster).iter().all(|shard| shard.caught_up || shard.shard == SHARD));
    assert_eq!(cluster.specimens.wipes, 0);
}

/// Forged entries trip a leader as it takes over, so this one is tripped by other means.
#[test]
fn a_leader_that_panics_in_the_middle_of_its_work_rests_and_its_shard_goes_on() {
    let mut cluster = busy_cluster();
    NEXT_READ_PANICS.set(true);
    (0..1_000).for_each(|_| cluster.step());

    let stops = &cluster.specimens.stops;
    assert!(matches!(&stops[..], [(_, why)] if why.starts_with("its leader panicked")), "{stops:?}");
    assert!(status(&mut cluster).iter().all(|shard| shard.caught_up && shard.stopped.is_empty()));
    assert_eq!(cluster.specimens.wipes, 0);
}

fn hand_over(cluster: &mut TinyCluster, leader: NodeId, to: NodeId) {
    let message =
        Message::ForLeader { shard: SHARD, sender: None, message: LeaderMessage::Order(Order::HandOver { to }) };
    cluster.inputs.push((leader, Input::Message { from: to, message }));
}

#[test]
fn no_change_to_a_committed_entry_reaches_beyond_its_shard() {
    let seeds = std::env::var("TIDEWATER_LIARS").map_or(500, |count| count.parse().expect("a count of seeds"));
    for seed in 0..seeds {
        let (mut cluster, mut dice) = (busy_cluster(), Rng::with_seed(seed));
        (0..dice.u8(..10)).for_each(|_| cluster.step());
        let (place, byte) = (dice.u32(..), if dice.bool() { dice.u8(..=LAST_ITEM) } else { dice.u8(..) });
        let (leader, follower) = forge(&mut cluster, SHARD, |items| {
            let mut items = items.to_vec();
            let place = place as usize % items.len();
            items[place] = byte;
            items
        });
        hand_over(&mut cluster, leader, follower);
        (0..200).for_each(|_| cluster.step());
        let shards = status(&mut cluster);
        assert_eq!(shards.len(), LAYOUT.shards.len());
        assert!(shards.iter().all(|it| it.stopped.is_empty() || it.shard == SHARD), "seed {seed}: {shards:?}");
    }
}

#[test]
fn a_node_that_holds_no_replica_cannot_speak_for_another() {
    let mut cluster = busy_cluster();
    let leader = status(&mut cluster)[usize::from(SHARD.0)].leader.expect("it serves");
    let replicas = &LAYOUT.shard(SHARD).founders;
    let stranger = LAYOUT.node_ids().find(|node| !replicas.contains(node)).expect("the coordinator has its own");
    let to = *replicas.iter().find(|&&node| node != leader).expect("there are three");
    let message = LeaderMessage::Order(Order::HandOver { to });
    let message = Message::ForLeader { shard: SHARD, sender: Some(to), message };
    cluster.inputs.push((leader, Input::Message { from: stranger, message }));
    (0..20).for_each(|_| cluster.step());
    assert_eq!(status(&mut cluster)[usize::from(SHARD.0)].leader, Some(leader));
}

#[test]
#[should_panic(expected = "it was believed")] // Known issue: journal/bugs/named-sender.md
fn a_relay_cannot_make_up_a_message_from_another_node() {
    let (victim, liar, receiver) = (NodeId(0), NodeId(1), NodeId(2));
    let message = Message::Locate(SHARD);
    let parcel = codec::encode(&(victim, receiver, 0_u8, message.class(), codec::encode(&message), false));
    let parcel = Message::Parcel(codec::decode(&parcel).expect("a parcel is laid out so"));
    let taken = Detours::new(receiver, &Settings::default()).receive(liar, parcel, 0);
    assert!(!matches!(taken, Some(Input::Message { from, .. }) if from == victim), "it was believed");
}
