//! Strangers at the port for links, and at a peer's address.

use super::*;
use crate::net::links::reception::PLACES;

#[test]
fn a_flood_never_reaches_the_main_thread_and_keeps_no_peer_out() {
    let mut ends = pair_on([[127, 0, 0, 2], [127, 0, 0, 3]], key("ours", 1), key("ours", 1));
    let flood = |bob: &End| -> Vec<_> {
        let streams = (0..2 * PLACES).map(|_| TcpStream::connect(bob.address()).unwrap());
        streams.inspect(|mut stream| _ = stream.write_all(b"TIDE")).collect()
    };
    // Ann's connection is older than a whole room of strangers by the time that she answers.
    let _before = flood(&ends[1]);
    let (release, held) = std::sync::mpsc::channel::<()>();
    ends[0].links.reception.lobby.runtime().spawn(async move { held.recv() });
    ends[0].say(BOB, "hello");
    ends[0].turn();
    let mut after = flood(&ends[1]);
    ends[1].turn();
    after[0].read_to_end(&mut vec![]).ok();
    ends[1].turn();
    assert_eq!((ends[1].counters.open_links, ends[1].counters.reads), (0, 0));

    drop(release);
    run_until(&mut ends, |[ann, bob]| !ann.heard.is_empty() || !bob.heard.is_empty());
    assert_eq!((&ends[0].heard, &ends[1].heard), (&vec![], &vec![from(ANN, "hello")]));
}

#[test]
fn whatever_listens_at_a_peers_address_never_reaches_the_main_thread() {
    let [ann, impostor] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = [ann.local_addr().unwrap(), impostor.local_addr().unwrap()];
    ann.set_nonblocking(true).unwrap();
    let mut ann = End::new(ANN, key("ours", 1), addresses.into(), ann);
    ann.say(BOB, "hello");
    ann.turn();
    let (mut stream, _) = impostor.accept().unwrap();
    stream.write_all(&[b'x'; 200]).unwrap();

    let mut alone = [ann];
    run_until(&mut alone, |[ann]| ann.counters.open_links == 0);
    let [ann] = alone;
    assert_eq!((ann.counters.bytes_received, ann.counters.reads, ann.heard), (200, 0, vec![]));
}
