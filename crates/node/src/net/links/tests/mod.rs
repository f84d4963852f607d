//! Links over real loopback sockets. Time is told to them, so only a handshake's timeout is ever waited for.

mod copies;
mod encrypted;
mod hosts;
mod membership;
mod probes;
mod strangers;
mod threads;

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    time::{Duration, Instant},
};

use bytes::Bytes;

use tidewater_protocol::{Class, Growth, Layout, MILLISECOND, codec, message::BACKLOG_BYTES};

use super::{link::IDLE_AFTER, *};
use crate::{Place, runtime::poller::Poller};

const ANN: NodeId = NodeId(0);
const BOB: NodeId = NodeId(1);

struct End {
    poller: Poller,
    links: Links<Bytes>,
    counters: Counters,
    heard: Vec<Heard<Bytes>>,
    now: Micros,
}

impl End {
    fn new(node: NodeId, key: ClusterKey, addresses: Arc<[SocketAddr]>, listener: TcpListener) -> End {
        let poller = Poller::new().unwrap();
        let notifier = poller.notifier();
        let wake = Arc::new(move || notifier.notify());
        let links = Links::new(node, key, addresses, listener, poller.registry().unwrap(), wake).unwrap();
        End { poller, links, counters: Counters::default(), heard: vec![], now: 0 }
    }

    fn say(&mut self, to: NodeId, words: impl Into<Bytes>) {
        self.links.send(to, &words.into(), &mut self.counters);
    }

    fn turn(&mut self) {
        let mut ready = vec![];
        self.poller.wait(Duration::from_micros(200), &mut ready).unwrap();
        let mut heard = vec![];
        self.links.read(self.now, &ready, &mut self.counters, &mut heard);
        self.heard.extend(heard);
        self.links.write(self.now, &mut self.counters);
    }

    fn address(&self) -> SocketAddr {
        self.links.identity.address_of(self.links.identity.node)
    }
}

fn key(cluster: &str, secret: u8) -> ClusterKey {
    ClusterKey { cluster: cluster.into(), secret: [secret; 32], tls: None }
}

fn from(node: NodeId, words: &'static str) -> Heard<Bytes> {
    Heard::From(node, words.into())
}

fn pair_with(bobs_key: ClusterKey) -> [End; 2] {
    pair(key("ours", 1), bobs_key)
}

fn pair(anns_key: ClusterKey, bobs_key: ClusterKey) -> [End; 2] {
    pair_on([[127, 0, 0, 1]; 2], anns_key, bobs_key)
}

fn pair_on(hosts: [[u8; 4]; 2], anns_key: ClusterKey, bobs_key: ClusterKey) -> [End; 2] {
    let [ann, bob] = hosts.map(|host| socket::listen((host, 0).into()).unwrap());
    let addresses: Arc<[_]> = [ann.local_addr().unwrap(), bob.local_addr().unwrap()].into();
    [End::new(ANN, anns_key, addresses.clone(), ann), End::new(BOB, bobs_key, addresses, bob)]
}

fn linked_pair() -> [End; 2] {
    let mut ends = pair_with(key("ours", 1));
    ends[0].say(BOB, "hello");
    run_until(&mut ends, |[_, bob]| bob.heard == [from(ANN, "hello")]);
    ends[1].heard.clear();
    ends
}

#[track_caller]
fn run_until<const N: usize>(ends: &mut [End; N], done: impl Fn(&[End; N]) -> bool) {
    let began = Instant::now();
    while !done(ends) {
        assert!(began.elapsed() < Duration::from_secs(20), "it never happened");
        ends.iter_mut().for_each(End::turn);
    }
}

#[test]
fn replies_come_back_on_the_same_link_in_one_write() {
    let mut ends = linked_pair();
    ends[1].say(ANN, "one");
    ends[1].say(ANN, "two");

    run_until(&mut ends, |[ann, _]| ann.heard == [from(BOB, "one"), from(BOB, "two")]);
    assert_eq!((ends[1].counters.open_links, ends[1].counters.writes), (1, 1));
}

#[test]
fn a_frame_that_may_wait_leaves_with_the_next_write_or_else_at_its_deadline() {
    let mut ends = linked_pair();
    let mention = |end: &mut End, words: &'static str| {
        end.links.send_by(3 * MILLISECOND, Class::Urgent, ANN, &words.into(), &mut end.counters);
        assert_eq!(end.links.write(0, &mut end.counters), 3 * MILLISECOND, "it asks for a turn by then");
    };
    mention(&mut ends[1], "by the way");
    ends[1].say(ANN, "urgent");
    run_until(&mut ends, |[ann, _]| ann.heard == [from(BOB, "by the way"), from(BOB, "urgent")]);
    assert_eq!(ends[1].counters.writes, 1);

    mention(&mut ends[1], "one more thing");
    ends[1].now = 3 * MILLISECOND;
    run_until(&mut ends, |[ann, _]| ann.heard.last() == Some(&from(BOB, "one more thing")));

    ends[1].now = 6 * MILLISECOND;
    let [_, bob] = &mut ends;
    bob.links.send_by(3 * MILLISECOND, Class::Urgent, ANN, &"after a lull".into(), &mut bob.counters);
    run_until(&mut ends, |[ann, _]| ann.heard.last() == Some(&from(BOB, "after a lull")));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_frame_far_larger_than_the_socket_buffers_arrives_whole_and_in_its_place() {
    let mut ends = linked_pair();
    let large: Bytes = (0..20_000_000_u32).map(|index| (index % 251) as u8).collect();
    ends[0].say(BOB, large.clone());
    ends[0].say(BOB, "after");

    run_until(&mut ends, |[_, bob]| bob.heard.len() == 2);
    assert!(ends[1].heard == [Heard::From(ANN, large), from(ANN, "after")]);
}

#[test]
fn a_peer_that_stops_reading_costs_bounded_memory() {
    let [mut ann, _paused_bob] = linked_pair();
    for _ in 0..100 {
        ann.say(BOB, vec![0; 1 << 20]);
        ann.turn();
    }
    assert!(ann.counters.messages_dropped > 0);
    let in_links: usize = ann.links.links.iter().map(|(_, link)| link.unsent_bytes()).sum();
    assert!(ann.links.peers[1].channel.bytes(Class::Urgent) + in_links < BACKLOG_BYTES + (2 << 20));
}

#[test]
fn on_a_full_link_a_ping_passes_everything_and_a_chain_passes_a_followers_backlog() {
    let mut ends = linked_pair();
    let [ann, _] = &mut ends;
    ann.links.links[0].stop_the_clock();
    while ann.counters.messages_dropped == 0 {
        ann.links.send_by(0, Class::Log, BOB, &vec![0; 64 << 10].into(), &mut ann.counters);
        ann.turn();
    }
    assert!(ann.links.write(0, &mut ann.counters) > 0, "it sleeps until the socket has room");
    ann.links.send_by(0, Class::Work, BOB, &"chain".into(), &mut ann.counters);
    ann.say(BOB, "ping");

    run_until(&mut ends, |[_, bob]| bob.heard.contains(&from(ANN, "chain")));
    let place_of = |words| ends[1].heard.iter().position(|heard| *heard == from(ANN, words)).unwrap();
    assert!(place_of("ping") < place_of("chain") && place_of("chain") < 32, "of 500 or more: {}", place_of("chain"));
}

/// It takes the two seconds for which the kernel bears with a peer that reads nothing.
#[cfg(target_os = "linux")]
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_node_that_has_stopped_reading_can_still_speak_once_its_peer_has_given_up_the_full_link_and_dialled_again() {
    let [mut ann, mut stuck_bob] = linked_pair();
    (0..30).for_each(|_| ann.say(BOB, vec![0; 1 << 20]));
    let mut alone = [ann];
    run_until(&mut alone, |[ann]| ann.links.peers[1].sending_on.is_none());

    let ([mut ann], began) = (alone, Instant::now());
    ann.now += 2 * SECOND;
    ann.say(BOB, "ping");
    while !ann.heard.contains(&from(BOB, "excuse")) {
        assert!(began.elapsed() < Duration::from_secs(20), "it was never heard again");
        stuck_bob.links.tell_all_now(ann.now, &"excuse".into());
        ann.turn();
    }
    run_until(&mut [ann, stuck_bob], |[_, bob]| bob.heard.contains(&from(ANN, "ping")));
}

#[test]
fn last_words_are_heard_before_the_loss_and_a_restarted_peer_is_reached_without_waiting() {
    let [ann, mut bob] = linked_pair();
    let (addresses, port) = (bob.links.identity.addresses.clone(), bob.address());
    bob.say(ANN, "dying");
    bob.turn();
    drop(bob);
    let mut alone = [ann];
    run_until(&mut alone, |[ann]| ann.heard == [from(BOB, "dying"), Heard::Lost(BOB)]);

    // The clock stands still, so Ann's backoff never runs out.
    let [ann] = alone;
    let mut ends = [ann, End::new(BOB, key("ours", 1), addresses, socket::listen(port).unwrap())];
    ends[0].say(BOB, "are you back?");
    ends[1].say(ANN, "back");
    run_until(&mut ends, |[_, bob]| bob.heard == [from(ANN, "are you back?")]);
}

#[test]
fn a_refused_dial_is_a_loss() {
    let [mut ann, _] = pair_with(key("ours", 1));
    ann.say(BOB, "anyone?");
    run_until(&mut [ann], |[ann]| ann.heard == [Heard::Lost(BOB), Heard::Gone(BOB)]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_silent_peer_is_dialled_anew_but_not_reported_lost() {
    let ([mut ann, mut bob], began) = (pair_with(key("ours", 1)), Instant::now());
    ann.say(BOB, "stale");
    ann.turn();
    let mut alone = [ann];
    run_until(&mut alone, |[ann]| ann.counters.open_links == 0);
    // Two seconds, and as many again for a busy host to notice.
    assert!((2..4).contains(&began.elapsed().as_secs()), "it gave up after {:?}", began.elapsed());

    let [mut ann] = alone;
    ann.now += SECOND;
    ann.say(BOB, "fresh");
    bob.now = ann.now;
    let mut ends = [ann, bob];
    run_until(&mut ends, |[_, bob]| bob.heard == [from(ANN, "fresh")]);
    assert_eq!(ends[0].heard, []);
}

#[test]
fn an_idle_link_closes_without_alarm_and_loses_nothing_that_crossed_the_goodbye() {
    let mut ends = linked_pair();
    ends[0].now += IDLE_AFTER;
    ends[0].turn();
    ends[1].say(ANN, "just in time");
    ends[1].links.write(0, &mut Counters::default());

    run_until(&mut ends, |ends| ends.iter().all(|end| end.counters.open_links == 0));
    assert_eq!(ends[0].heard, [from(BOB, "just in time")]);
    assert_eq!(ends[1].heard, []);
}

#[test]
fn dials_that_cross_settle_on_one_link() {
    let mut ends = pair_with(key("ours", 1));
    ends[0].say(BOB, "hello");
    ends[1].say(ANN, "hello");
    ends.iter_mut().for_each(|end| _ = end.links.write(0, &mut end.counters));
    let all_open = |end: &End| end.links.links.iter().filter(|(_, link)| link.is_open()).count() == 2;
    run_until(&mut ends, |ends| ends.iter().all(|end| all_open(end) && end.heard.len() == 1));

    let sends_on_own_dial = |end: &End, to: usize| end.links.links[end.links.peers[to].sending_on.unwrap()].was_dialled;
    assert!(sends_on_own_dial(&ends[0], 1) && !sends_on_own_dial(&ends[1], 0));
}

#[test]
fn another_cluster_and_a_wrong_secret_are_both_refused() {
    for stranger in [key("theirs", 1), key("ours", 2)] {
        let mut ends = pair_with(stranger);
        ends[1].say(ANN, "let me in");
        ends[1].turn();
        run_until(&mut ends, |ends| ends.iter().all(|end| end.counters.open_links == 0));
        assert_eq!(ends[0].heard, []);
        assert!(ends[1].counters.bytes_received > 0);
    }
}

/// Connects to `end`, and answers whatever it says with `reply` until it hangs up.
fn pester(end: &mut End, mut reply: impl FnMut(&[u8]) -> Vec<u8>) {
    let mut stream = TcpStream::connect(end.address()).unwrap();
    stream.set_nonblocking(true).unwrap();
    let (began, mut said) = (Instant::now(), [0; 256]);
    loop {
        assert!(began.elapsed() < Duration::from_secs(20), "it never hung up");
        end.turn();
        match stream.read(&mut said) {
            Ok(count @ 1..) => drop(stream.write_all(&reply(&said[..count]))),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            _ => return,
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_stranger_gets_nowhere_with_noise_another_version_or_the_nodes_own_words() {
    let [mut ann, _] = pair_with(key("ours", 1));
    pester(&mut ann, |_| b"GET / HTTP/1.1\r\n".repeat(10));
    pester(&mut ann, |greeting| [&greeting[..4], &[0xff, 0xff], &greeting[6..]].concat());
    pester(&mut ann, |greeting| [&greeting[..6], &[0xff, 0xff], &greeting[8..]].concat());
    pester(&mut ann, |echo| echo.to_vec());
    assert_eq!(ann.heard, []);
}

#[test]
fn a_garbled_or_oversized_frame_ends_the_link() {
    for bytes in [&[1, 0, 0, 0, 0xff][..], &u32::MAX.to_le_bytes()] {
        let mut ends = linked_pair();
        ends[0].links.links[0].write(0, bytes).unwrap();
        run_until(&mut ends, |[_, bob]| bob.counters.open_links == 0);
        assert_eq!(ends[1].heard, []);
    }
}

fn grow(end: &mut End, new_machine: &str) {
    grow_to(end, new_machine, &end.links.identity.addresses.clone());
}

fn grow_to(end: &mut End, new_machine: &str, addresses: &[SocketAddr]) {
    let first = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
    let layout = first.grown(&Growth { machines: vec![new_machine.into()], ..Growth::default() }).unwrap();
    let places =
        addresses.iter().map(|&listen| Place { machine: String::new(), listen, ingress: None, host_name: None });
    end.links.grow(&Topology { layout, places: places.collect() }, &"the new shape".into());
}

#[test]
fn a_new_shape_goes_once_ahead_of_the_next_message_and_only_to_a_peer_that_lacks_it() {
    let mut ends = linked_pair();
    grow(&mut ends[0], "d");
    for (words, heard) in [("one", 2), ("two", 3)] {
        ends[0].say(BOB, words);
        run_until(&mut ends, |[_, bob]| bob.heard.len() >= heard);
    }
    assert_eq!(ends[1].heard, ["the new shape", "one", "two"].map(|words| from(ANN, words)));

    let mut ends = pair_with(key("ours", 1));
    ends.iter_mut().for_each(|end| grow(end, "d"));
    ends[0].say(BOB, "one");
    run_until(&mut ends, |[_, bob]| !bob.heard.is_empty());
    assert_eq!(ends[1].heard, [from(ANN, "one")]);
}

#[test]
fn nodes_that_have_grown_in_different_ways_refuse_each_other() {
    let mut ends = pair_with(key("ours", 1));
    grow(&mut ends[0], "d");
    grow(&mut ends[1], "e");
    ends[0].say(BOB, "hello");
    run_until(&mut ends, |[ann, _]| ann.links.peers[1].channel.is_empty());
    assert_eq!((ends[0].counters.writes, &ends[1].heard), (0, &vec![]));
}
