//! Finding out from outside whether a node runs without TLS.

use super::{encrypted::Authority, *};

fn passes_probe(key: ClusterKey, secret: u8) -> bool {
    let mut ends = pair_with(key);
    let address = ends[1].address();
    ends[1].links.reception.stop_the_clock();
    ends[1].turn();
    let verdict = probe::ask(address, &[secret; 32], Duration::from_secs(60)).unwrap_or(false);
    ends[1].turn();
    assert_eq!((&ends[1].heard[..], ends[1].counters.open_links), (&[][..], 0));
    verdict
}

#[test]
fn only_a_node_that_has_the_secret_and_no_tls_passes_the_probe() {
    assert!(passes_probe(key("ours", 1), 1));
    assert!(!passes_probe(key("ours", 2), 1));
    assert!(!passes_probe(Authority::new().member(), 1));
}
