//! Which of a node's hosts gets a link.

use super::*;

const PRIVATE: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::new(172, 17, 0, 2)), 7000);

fn claim_behind_nat(end: &mut End) -> Generations {
    let mut tenancies = Generations::default();
    tenancies.claim(end.links.identity.node, PRIVATE);
    end.links.settle(0, &tenancies, &"my claim".into());
    tenancies
}

#[test]
fn new_nodes_that_are_both_behind_nat_link_once_each_has_dialled_the_other() {
    let mut ends = pair_with(key("ours", 1));
    ends.iter_mut().for_each(|end| drop(claim_behind_nat(end)));
    ends[1].say(ANN, "hello");
    run_until(&mut ends, |[ann, bob]| ann.heard == [Heard::Unconfirmed(BOB)] && bob.links.dials == 0);
    ends[0].say(BOB, "knock");
    run_until(&mut ends, |[_, bob]| bob.heard == [from(ANN, "my claim"), from(ANN, "knock")]);
}

#[test]
fn a_former_folder_withdraws_until_a_peer_dials_it_and_then_claims_again() {
    let mut ends = pair_with(key("ours", 1));
    let former = claim_behind_nat(&mut ends[1]);
    let later = former.after_refusal(BOB, PRIVATE, Ousted::BySameAddress(u64::MAX / 2), true);
    ends[0].links.settle(0, &later, &"a later claim".into());
    let why = Ousted::BySameAddress(u64::MAX / 2 + 1);

    ends[1].say(ANN, "hello");
    run_until(&mut ends, |[_, bob]| bob.heard == [Heard::Ousted { why, was_dialled: false }]);
    let withdrawn = former.after_refusal(BOB, PRIVATE, why, false);
    assert!(withdrawn.is_ousted(BOB));
    ends[1].links.settle(0, &withdrawn, &"my claim".into());

    ends[0].say(BOB, "knock");
    run_until(&mut ends, |[_, bob]| bob.heard.contains(&Heard::Ousted { why, was_dialled: true }));
    let again = withdrawn.after_refusal(BOB, PRIVATE, why, true);
    assert!(!again.is_ousted(BOB) && later.ousting_of(BOB, again.claim_of(BOB)).is_none());
}
