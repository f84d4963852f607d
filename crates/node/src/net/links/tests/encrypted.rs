//! Links under mutual TLS.

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use super::*;
use crate::Tls;

pub(super) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub(super) fn new() -> Authority {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Authority(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    /// The right secret, with a certificate from this authority for `address`.
    fn certify(&self, address: &str, trusted: &Authority) -> ClusterKey {
        let private = KeyPair::generate().unwrap();
        let certificate = CertificateParams::new([address.into()]).unwrap().signed_by(&private, &self.0).unwrap();
        let tls = Tls::new(
            &trusted.0.pem(),
            &certificate.pem(),
            &private.serialize_pem(),
            &address.to_owned().try_into().unwrap(),
        );
        ClusterKey { tls: Some(tls.unwrap()), ..key("ours", 1) }
    }

    pub(super) fn member(&self) -> ClusterKey {
        self.certify("127.0.0.1", self)
    }
}

#[track_caller]
fn assert_never_heard(dialler: ClusterKey, listener: ClusterKey) {
    assert_bob_never_hears(pair(dialler, listener));
}

#[track_caller]
fn assert_bob_never_hears(mut ends: [End; 2]) {
    ends[0].say(BOB, "let me in");
    ends[0].turn();
    let is_over = |end: &End| end.counters.open_links == 0;
    run_until(&mut ends, |[ann, bob]| !bob.heard.is_empty() || (is_over(ann) && is_over(bob)));
    assert_eq!(ends[1].heard, []);
    assert!(ends[0].counters.bytes_received > 0);
}

#[test]
fn large_frames_replies_and_a_death_all_get_through() {
    let ours = Authority::new();
    let mut ends = pair(ours.member(), ours.member());
    let large: Bytes = (0..20_000_000_u32).map(|index| (index % 251) as u8).collect();
    ends[0].say(BOB, large.clone());
    ends[0].say(BOB, "after");
    run_until(&mut ends, |[_, bob]| bob.heard.len() == 2);
    assert!(ends[1].heard == [Heard::From(ANN, large), from(ANN, "after")]);

    let [ann, mut bob] = ends;
    bob.say(ANN, "dying");
    bob.turn();
    drop(bob);
    run_until(&mut [ann], |[ann]| ann.heard == [from(BOB, "dying"), Heard::Lost(BOB)]);
}

#[test]
fn the_secret_is_not_enough_at_either_end() {
    let (ours, theirs) = (Authority::new(), Authority::new());
    for stranger in [theirs.certify("127.0.0.1", &ours), key("ours", 1)] {
        assert_never_heard(stranger.clone(), ours.member());
        assert_never_heard(ours.member(), stranger);
    }
}

#[test]
fn a_certificate_is_not_enough_and_serves_only_at_its_own_address() {
    let ours = Authority::new();
    assert_never_heard(ClusterKey { secret: [2; 32], ..ours.member() }, ours.member());
    assert_never_heard(ours.member(), ours.certify("127.0.0.9", &ours));
}

/// Ends the TLS of whoever dials it, opens a session of its own to `to`, and passes on all that either says.
fn stand_between(listener: TcpListener, to: SocketAddr, tls: Tls) {
    let mut streams = [listener.accept().unwrap().0, TcpStream::connect(to).unwrap()];
    let mut sessions = [None, Some(to.ip().into())].map(|dialled| session::Session::new(&tls, dialled));
    let (mut unsent, mut slice) = ([bytes::BytesMut::new(), bytes::BytesMut::new()], [0; 4_096]);
    for (near, far) in [(0, 1), (1, 0)].into_iter().cycle() {
        let mut plain = vec![];
        streams[near].set_read_timeout(Some(Duration::from_millis(1))).unwrap();
        match streams[near].read(&mut slice) {
            Ok(count @ 1..) => _ = sessions[near].decrypt(&slice[..count], &mut plain, &mut unsent[near]),
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {}
            _ => return,
        }
        sessions[far].encrypt(&plain, &mut unsent[far]);
        streams.iter_mut().zip(&mut unsent).for_each(|(stream, unsent)| _ = stream.write_all(&unsent.split()));
    }
}

#[test]
fn a_certificate_is_not_enough_to_pass_on_the_proofs_of_two_real_nodes() {
    let ours = Authority::new();
    let [ann, bob] = [(); 2].map(|()| socket::listen(([127, 0, 0, 1], 0).into()).unwrap());
    let between = TcpListener::bind("127.0.0.1:0").unwrap();
    let [anns, bobs, strangers] = [&ann, &bob, &between].map(|it| it.local_addr().unwrap());
    let stolen = ours.member().tls.unwrap();
    std::thread::spawn(move || stand_between(between, bobs, stolen));

    assert_bob_never_hears([
        End::new(ANN, ours.member(), [anns, strangers].into(), ann),
        End::new(BOB, ours.member(), [anns, bobs].into(), bob),
    ]);
}

#[test]
fn one_machines_certificate_cannot_claim_the_node_of_another() {
    let ours = Authority::new();
    assert_never_heard(ours.certify("127.0.0.9", &ours), ours.member());
}

#[test]
fn a_node_that_growth_added_is_held_to_its_certificate_too() {
    let ours = Authority::new();
    let newcomer_and_bob = |certified_for| {
        let [ann, mut bob] = pair(ours.member(), ours.member());
        let addresses = [ann.address(), bob.address(), ann.address()];
        let key = ours.certify(certified_for, &ours);
        let mut newcomer =
            End::new(NodeId(2), key, addresses.into(), socket::listen(([127, 0, 0, 1], 0).into()).unwrap());
        [&mut newcomer, &mut bob].into_iter().for_each(|end| grow_to(end, "d", &addresses));
        [newcomer, bob]
    };
    assert_bob_never_hears(newcomer_and_bob("127.0.0.9"));

    let mut ends = newcomer_and_bob("127.0.0.1");
    ends[0].say(BOB, "hello");
    run_until(&mut ends, |[_, bob]| bob.heard == [from(NodeId(2), "hello")]);
}

#[test]
fn a_long_chain_is_refused_at_either_end_even_if_a_path_through_it_is_good() {
    let ours = Authority::new();
    let with_chain_of = |intermediates| {
        let private = KeyPair::generate().unwrap();
        let own = CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&private, &ours.0).unwrap();
        let chain = [vec![own.der().clone()], vec![Authority::new().0.der().clone(); intermediates]].concat();
        let shown = CertifiedKey::from_der(chain, private.serialize_der().try_into().unwrap(), &crate::cryptography());
        let (shown, key) = (Arc::new(SingleCertAndKey::from(shown.unwrap())), ours.member());
        let mut tls = key.tls.as_ref().unwrap().0.lock();
        Arc::make_mut(&mut tls.dialling).client_auth_cert_resolver = shown.clone();
        Arc::make_mut(&mut tls.accepting).cert_resolver = shown;
        drop(tls);
        key
    };
    assert_never_heard(with_chain_of(5), ours.member());
    assert_never_heard(ours.member(), with_chain_of(5));

    let mut ends = pair(with_chain_of(4), with_chain_of(4));
    ends[0].say(BOB, "hello");
    run_until(&mut ends, |[_, bob]| bob.heard == [from(ANN, "hello")]);
}

/// Two hundred machines share this one's cores, so none is held to the time that a handshake takes on its own.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn hundreds_of_links_open_at_the_first_dial_and_hundreds_of_refusals_are_all_losses() {
    dial_all_at_once::<201>();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_burst_of_dials_is_not_held_up_past_the_time_for_a_handshake() {
    let (ends, real_time) = dial_all_at_once::<21>();
    assert!(real_time < Duration::from_micros(link::TIMEOUT), "it took {real_time:?}, besides the waits for a core");
    let taken: Duration = ends.iter().map(|end| end.links.reception.lobby.time_taken()).sum();
    assert!(taken < Duration::from_micros(link::TIMEOUT), "on one core the lobbies would have taken {taken:?}");
}

/// The first end dials all the others, and as many that are dead. Gives how long that took, less all waits for a core.
fn dial_all_at_once<const ENDS: usize>() -> ([End; ENDS], Duration) {
    let peers = ENDS as u16 - 1;
    crate::make_room_for_files().unwrap();
    let key = Authority::new().member();
    let listeners: Vec<_> = (0..=2 * peers).map(|_| socket::listen(([127, 0, 0, 1], 0).into()).unwrap()).collect();
    let mut addresses: Vec<_> = listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
    addresses[usize::from(peers) + 1..].iter_mut().for_each(|dead| dead.set_ip([127, 0, 0, 77].into()));
    let start = |(node, listener)| End::new(NodeId(node), key.clone(), addresses[..].into(), listener);
    let mut ends: [End; ENDS] = Vec::from_iter((0..=peers).zip(listeners).map(start)).try_into().ok().unwrap();
    ends.iter_mut().for_each(End::turn);

    ends.iter().for_each(|end| end.links.reception.stop_the_clock());
    let waits = |ends: &[End]| -> Duration {
        ends.iter()
            .map(|end| end.links.reception.lobby.waits_for_a_core())
            .chain([crate::net::preauth::waits_for_a_core()])
            .sum()
    };
    let (waited_before, began) = (waits(&ends), std::time::Instant::now());
    // The links' clock stands still, so a dial that failed would never be made again.
    (1..=2 * peers).for_each(|node| ends[0].say(NodeId(node), "hello"));
    run_until(&mut ends, |ends| {
        let (ann, peers) = (&ends[0], &ends[1..]);
        ann.heard.len() == 2 * peers.len() && peers.iter().all(|peer| peer.heard == [from(ANN, "hello")])
    });
    let real_time = began.elapsed().saturating_sub(waits(&ends) - waited_before);
    let mut news = (peers + 1..=2 * peers).map(NodeId).flat_map(|dead| [Heard::Lost(dead), Heard::Gone(dead)]);
    assert!(news.all(|it| ends[0].heard.contains(&it)));
    (ends, real_time)
}
