//! A flood at the port for links.

use super::*;
use crate::links::reception::PLACES;

#[test]
fn a_flood_never_reaches_the_main_thread_and_keeps_no_peer_out() {
    let mut ends = pair_on([[127, 0, 0, 2], [127, 0, 0, 3]], key("ours", 1), key("ours", 1));
    let flood = |bob: &End| -> Vec<_> {
        let streams = (0..2 * PLACES).map(|_| TcpStream::connect(bob.address()).unwrap());
        streams.inspect(|mut stream| _ = stream.write_all(b"TIDE")).collect()
    };
    // Ann's connection is older than a whole room of strangers by the time that she answers.
    let _before = flood(&ends[1]);
    ends[0].say(BOB, "hello");
    ends[0].turn();
    let mut after = flood(&ends[1]);
    ends[1].turn();
    after[0].read_to_end(&mut vec![]).ok();
    ends[1].turn();
    assert_eq!((ends[1].counters.open_links, ends[1].counters.reads), (0, 0));

    run_until(&mut ends, |[ann, bob]| !ann.heard.is_empty() || !bob.heard.is_empty());
    assert_eq!((&ends[0].heard, &ends[1].heard), (&vec![], &vec![from(ANN, "hello")]));
}
