//! What becomes of a process when another has spoken for its node.

use super::{
    super::stamps::{STAMP_EVERY, Stamps},
    *,
};

const STAMP: &[u8] = b"stamp ";
const CAT: NodeId = NodeId(2);

fn booted(node: NodeId, wall_time: u64) -> Stamps {
    Stamps::for_new_boot(node, &Boots::new(), wall_time)
}

fn screen(end: &mut End, stamps: Stamps) {
    end.links.reception.stop_the_clock();
    end.links.screen_with(Screen {
        stamps,
        to_frame: |stamp| [STAMP, &codec::encode(&stamp)].concat().into(),
        stamp_in: |frame| codec::decode(frame.strip_prefix(STAMP)?).ok(),
    });
}

fn memory_of(end: &End) -> Stamps {
    end.links.screen.as_ref().unwrap().stamps.clone()
}

fn is_superseded(end: &End) -> bool {
    end.heard.iter().any(|it| matches!(it, Heard::Boots { is_superseded: true, .. }))
}

/// Ann, Bob, and a second process of Bob's that has no screen yet.
fn with_second_bob() -> [End; 3] {
    let [mut ann, mut bob] = pair_with(key("ours", 1));
    screen(&mut ann, booted(ANN, 100));
    screen(&mut bob, booted(BOB, 100));
    let listener = socket::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let second = End::new(BOB, key("ours", 1), bob.links.identity.addresses.clone(), listener);
    let mut ends = [ann, bob, second];
    tell_ann(&mut ends, 1, "hello");
    ends
}

fn tell_ann(ends: &mut [End; 3], speaker: usize, words: &'static str) {
    ends[speaker].now += STAMP_EVERY;
    ends[speaker].say(ANN, words);
    run_until(ends, |[ann, ..]| ann.heard.contains(&from(BOB, words)));
}

#[test]
fn a_process_is_superseded_by_a_later_boot_of_its_node_and_its_last_words_are_heard() {
    let mut ends = with_second_bob();
    screen(&mut ends[2], booted(BOB, 200));
    tell_ann(&mut ends, 2, "it is me now");
    tell_ann(&mut ends, 1, "last words");
    run_until(&mut ends, |[_, bob, _]| is_superseded(bob));
    assert!(!is_superseded(&ends[0]) && !is_superseded(&ends[2]));
}

#[test]
fn a_process_resumed_from_a_snapshot_is_not_heard_and_is_superseded_whatever_its_clock_says() {
    for clock_leap in [0, 1_000 * STAMP_EVERY] {
        let mut ends = with_second_bob();
        let snapshot = memory_of(&ends[1]);
        screen(&mut ends[2], snapshot);
        ends[2].now = ends[1].now + clock_leap;
        tell_ann(&mut ends, 1, "after the snapshot");

        ends[2].say(ANN, "from the past");
        run_until(&mut ends, |[.., resumed]| is_superseded(resumed));
        assert!(!ends[0].heard.contains(&from(BOB, "from the past")));
    }
}

#[test]
fn a_boot_with_a_slow_clock_is_superseded_and_the_next_one_is_not() {
    let mut ann = booted(ANN, 100);
    ann.read(BOB, &booted(BOB, 100).write(1, ANN, &mut None));
    let mut slow = booted(BOB, 50);
    slow.read(ANN, &ann.write(1, BOB, &mut None));
    assert!(slow.is_superseded());

    let mut next = Stamps::for_new_boot(BOB, &slow.boots(), 51);
    next.read(ANN, &ann.write(2, BOB, &mut None));
    assert!(!next.is_superseded());
    assert_eq!(ann.read(BOB, &next.write(1, ANN, &mut None)), stamps::Writer::Current);
}

#[test]
fn news_of_a_later_boot_reaches_the_earlier_through_a_peer_that_never_heard_the_later() {
    let ([mut ann, mut bob, mut cat], mut told) = ([ANN, BOB, CAT].map(|node| booted(node, 100)), None);
    bob.read(CAT, &cat.write(1, BOB, &mut told));
    ann.read(BOB, &booted(BOB, 200).write(1, ANN, &mut None));
    cat.read(ANN, &ann.write(1, CAT, &mut None));
    assert!(cat.due(told) <= 1);
    bob.read(CAT, &cat.write(1, BOB, &mut told));
    assert!(bob.is_superseded());
}

#[test]
fn stamps_that_are_lost_or_overtaken_supersede_nobody() {
    for late in [1, 2, 100, 1_000] {
        let ([mut ann, mut bob], mut old_link) = ([ANN, BOB].map(|node| booted(node, 100)), None);
        ann.read(BOB, &bob.write(1, ANN, &mut old_link));
        let overtaken: Vec<_> = (1..=late).map(|it| bob.write(it * STAMP_EVERY, ANN, &mut old_link)).collect();
        bob.read(ANN, &ann.write(1, BOB, &mut None));
        assert_eq!(ann.read(BOB, &bob.write(late * STAMP_EVERY, ANN, &mut None)), stamps::Writer::Current);
        assert!(overtaken.iter().rev().take(100).rev().all(|it| ann.read(BOB, it) == stamps::Writer::Current));
        bob.read(ANN, &ann.write(2, BOB, &mut None));
        assert!(!ann.is_superseded() && !bob.is_superseded());
    }
}

/// Cat sees the same in both histories, and must hear a process that was only paused.
#[test]
#[should_panic(expected = "a resumed process is heard")] // Known issue: journal/bugs/copied-machine-votes.md
fn a_peer_that_has_heard_nothing_since_a_snapshot_tells_a_resumed_process_from_a_paused_one() {
    let is_heard = |is_resumed: bool| {
        let [mut ann, mut bob, mut cat] = [ANN, BOB, CAT].map(|node| booted(node, 100));
        cat.read(BOB, &bob.write(1, CAT, &mut None));
        if is_resumed {
            ann.read(BOB, &bob.clone().write(2, ANN, &mut None));
        }
        cat.read(BOB, &bob.write(3, CAT, &mut None)) == stamps::Writer::Current
    };
    assert!(is_heard(false), "a paused process is refused");
    assert!(!is_heard(true), "a resumed process is heard");
}
