//! A leader refuses a revoked token for an ingress that has missed the revocation.

use tidewater_protocol::{Application, ClientToken, Request, Response, SECOND, Settings, Unavailable, Until, Workflow};
use tidewater_simulator::Link;

use crate::stage::{self, Role};

static GREET: Workflow<(), ()> = Workflow::new("desk", "greet");

#[test]
fn a_start_that_a_cut_off_ingress_takes_acts_after_the_cut_unless_its_token_was_revoked() {
    for is_revoked in [false, true] {
        let application = Application::new().workflow(&GREET, |_, ()| async { Ok(()) });
        let mut cluster = stage::start(application, Settings::default());
        cluster.run_for(3 * SECOND);
        let Request::Shard(shard, request) = GREET.start(cluster.layout(), "one", &(), Until::Ended) else {
            unreachable!()
        };
        let (members, mut others) = (cluster.members(shard), cluster.nodes());
        let ingress = *others.iter().rfind(|node| !members.contains(node)).unwrap();
        others.retain(|&node| node != ingress);
        cluster.set_links(&others, &[ingress], Link::Held);
        cluster.set_links(&[ingress], &others, Link::Held);
        cluster.revoke_tokens(if is_revoked { &[ClientToken::SHARED] } else { &[] }, &others);

        let ticket = cluster.submit(ingress, Request::WithToken { token: ClientToken::SHARED, shard, request });
        cluster.run_for(SECOND / 10);
        cluster.mend_everything();
        cluster.run_for(SECOND);
        assert_eq!(cluster.response(ticket) == Some(&Response::Unavailable(Unavailable::TokenRevoked)), is_revoked);
        assert_eq!(Role(GREET, "one").poll(&mut cluster) == Response::NotFound, is_revoked);
    }
}
