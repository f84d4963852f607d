//! Links that several threads write to, and whose frames are dealt out to several threads.

use std::thread;

use super::*;
use crate::net::links::outlet::Outlet;

fn say_through(outlet: &mut Outlet, words: impl Into<Bytes>) {
    let counters = &mut Counters::default();
    outlet.add(0, BOB, |_| 0, (Class::Work, &words.into()), counters);
    while outlet.write(0, counters) == 0 {}
}

#[test]
fn another_thread_writes_to_an_open_link_while_the_main_thread_does_nothing() {
    let [ann, bob] = linked_pair();
    say_through(&mut Outlet::new(ann.links.channels(), false), "by myself");
    run_until(&mut [bob], |[bob]| bob.heard == [from(ANN, "by myself")]);
}

#[test]
fn frames_of_threads_that_write_at_once_all_arrive_whole_and_each_threads_in_order() {
    const FRAMES: u16 = 2_000;
    let mut ends = pair_with(key("ours", 1));
    let frame = |thread: u8, number: u16| [&[thread][..], &number.to_le_bytes(), &[thread; 700]].concat();
    let writers = [0, 1, 2].map(|thread| {
        let mut outlet = Outlet::new(ends[0].links.channels(), false);
        thread::spawn(move || (0..FRAMES).for_each(|number| say_through(&mut outlet, frame(thread, number))))
    });
    run_until(&mut ends, |[_, bob]| bob.heard.len() == 3 * usize::from(FRAMES));

    for (thread, writer) in (0..).zip(writers) {
        writer.join().unwrap();
        let own = ends[1].heard.iter().filter(|it| matches!(it, Heard::From(_, bytes) if bytes[0] == thread));
        assert!(own.zip(0..FRAMES).all(|(heard, number)| *heard == Heard::From(ANN, frame(thread, number).into())));
    }
}

#[test]
fn a_new_shape_goes_ahead_of_what_another_thread_writes() {
    let mut ends = linked_pair();
    grow(&mut ends[0], "d");
    say_through(&mut Outlet::new(ends[0].links.channels(), false), "in its light");
    run_until(&mut ends, |[_, bob]| bob.heard.len() == 2);
    assert_eq!(ends[1].heard, [from(ANN, "the new shape"), from(ANN, "in its light")]);
}

#[test]
fn a_thread_that_outlives_the_links_keeps_none_open_and_writes_nothing() {
    let [ann, bob] = linked_pair();
    let mut outlet = Outlet::new(ann.links.channels(), false);
    say_through(&mut outlet, "in time");
    drop(ann);
    say_through(&mut outlet, "too late");
    run_until(&mut [bob], |[bob]| bob.heard == [from(ANN, "in time"), Heard::Lost(ANN)]);
}

#[test]
fn frames_are_dealt_out_by_thread_and_none_passes_one_that_the_main_thread_decodes() {
    let mut ends = linked_pair();
    // An encoded frame begins with its length.
    ends[1].links.sort_with(Box::new(|encoded| char::from(encoded[1]).to_digit(10).map(|it| ThreadId(it as u8))));
    ["1a", "2a", "1b", "gossip", "1c"].into_iter().for_each(|words| ends[0].say(BOB, words));
    run_until(&mut ends, |[_, bob]| bob.counters.messages_received == 6);

    let describe = |heard: &mut Heard<Bytes>| match heard {
        Heard::For(thread, frames) => (Some(thread.0), std::iter::from_fn(|| frames.take()).collect()),
        Heard::From(_, words) => (None, vec![words.clone()]),
        other => panic!("{other:?}"),
    };
    let heard: Vec<(_, Vec<Bytes>)> = ends[1].heard.iter_mut().map(describe).collect();
    let expected = [(Some(1), &["1a", "1b"][..]), (Some(2), &["2a"]), (None, &["gossip"]), (Some(1), &["1c"])];
    assert_eq!(heard, expected.map(|(thread, all)| (thread, all.iter().copied().map(Bytes::from).collect())));
}
