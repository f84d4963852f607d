//! Links between nodes that disagree on how the cluster has grown, or on who its hosts are.

use super::*;

/// With one new machine in each growth.
fn grow_by(end: &mut End, new_machines: &[&str]) {
    let first = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
    let grow =
        |layout: Layout, name: &&str| layout.grown(&Growth { machines: vec![name.to_string()], ..Growth::default() });
    let layout = new_machines.iter().try_fold(first, grow).unwrap();
    let places = end.links.identity.addresses.iter().map(|&listen| Place {
        machine: "".into(),
        listen,
        ingress: None,
        host_name: None,
    });
    end.links.grow(&Topology { layout, places: places.collect() }, &"the new shape".into());
}

#[track_caller]
fn assert_refused<const N: usize>(ends: &mut [End; N], dialler: usize, to: NodeId) {
    ends[dialler].say(to, "let me in");
    run_until(ends, |ends| ends[dialler].links.peers[usize::from(to.0)].channel.is_empty());
    assert_eq!(ends[dialler].counters.writes, 0, "it got a link");
}

#[test]
fn another_growth_is_refused_whichever_end_is_further_on_and_whichever_dials() {
    for (dialler, to) in [(0, BOB), (1, ANN)] {
        let mut ends = pair_with(key("ours", 1));
        grow_by(&mut ends[0], &["d", "e"]);
        grow_by(&mut ends[1], &["e"]);
        assert_refused(&mut ends, dialler, to);
    }
}

#[test]
fn a_node_of_a_later_growth_can_tell_of_that_and_of_nothing_else() {
    let ([ann, bob], listener) = (pair_with(key("ours", 1)), socket::listen(([127, 0, 0, 1], 0).into()).unwrap());
    let addresses = [ann.address(), bob.address(), listener.local_addr().unwrap()];
    let mut ends = [End::new(NodeId(2), key("ours", 1), addresses.into(), listener), bob];
    grow_by(&mut ends[0], &["d"]);
    ends[0].say(BOB, "hello");
    run_until(&mut ends, |[newcomer, bob]| !bob.heard.is_empty() && newcomer.counters.open_links == 0);
    assert_eq!(ends[1].heard, [Heard::Herald("the new shape".into())]);
}

#[test]
fn a_host_that_has_been_ousted_loses_its_link_and_gets_no_other() {
    let mut ends = pair_with(key("ours", 1));
    let mut tenancies = Generations::default();
    tenancies.claim(BOB, ends[1].address());
    ends[1].links.settle(0, &tenancies, &"my claim".into());
    ends[1].say(ANN, "hello");
    run_until(&mut ends, |[ann, _]| ann.heard == [from(BOB, "my claim"), from(BOB, "hello")]);

    tenancies.claim(BOB, ([127, 0, 0, 9], 7000).into());
    ends[0].links.settle(0, &tenancies, &"a later claim".into());
    run_until(&mut ends, |[_, bob]| bob.heard == [Heard::Lost(ANN)]);
    ends.iter_mut().for_each(|end| (end.now, end.counters.writes) = (2 * SECOND, 0));
    assert_refused(&mut ends, 1, ANN);
    assert_refused(&mut ends, 0, BOB);
}

#[test]
fn clusters_that_were_begun_in_different_folders_refuse_each_other() {
    let mut ends = pair_with(key("ours", 1));
    let (founders, mut tenancies) = ([ANN, BOB, NodeId(2)], Generations::default());
    for (port, end) in (7000..).zip(&mut ends) {
        founders.iter().for_each(|&node| _ = tenancies.claim(node, ([127, 0, 0, 1], port).into()));
        end.links.settle(0, &tenancies.founded_by(&founders), &"my founding".into());
    }
    assert_refused(&mut ends, 0, BOB);
}
