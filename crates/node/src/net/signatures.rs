//! Signing what goes by a relay with the machine's key, so that the relay cannot make it up.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustls::{
    SignatureScheme,
    client::danger::ServerCertVerifier,
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms},
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime},
    sign::Signer,
};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{NodeId, Signatures, codec};
use x509_parser::parse_x509_certificate;

use crate::{ClusterKey, HostName, Tls, TlsError};

/// Nothing that TLS signs with the same key begins so.
const PURPOSE: &[u8] = b"Tidewater parcel";

/// A machine's key and certificate, and the authority to which it holds those of others.
pub struct Signet {
    signer: Box<dyn Signer>,
    chain: Vec<Bytes>,
    verifier: Arc<dyn ServerCertVerifier>,
    algorithms: WebPkiSupportedAlgorithms,
}

/// It brings its certificate, since the two ends may never have had a link.
#[derive(Serialize, Deserialize)]
struct Seal {
    chain: Vec<Bytes>,
    scheme: u16,
    signature: Bytes,
}

impl Signet {
    pub fn new(
        provider: &CryptoProvider,
        (chain, key): (&[CertificateDer], PrivateKeyDer<'static>),
        verifier: Arc<dyn ServerCertVerifier>,
    ) -> Result<Signet, TlsError> {
        let algorithms = provider.signature_verification_algorithms;
        let signer = provider.key_provider.load_private_key(key)?.choose_scheme(&algorithms.supported_schemes());
        let signer = signer.ok_or_else(|| rustls::Error::General("the machine's key cannot sign".into()))?;
        Ok(Signet { signer, chain: chain.iter().map(|it| Bytes::copy_from_slice(it)).collect(), verifier, algorithms })
    }

    /// The public key, if the authority has certified it for that host.
    fn key_for(&self, host: &HostName, chain: &[Bytes]) -> Option<Vec<u8>> {
        let chain: Vec<_> = chain.iter().map(|it| CertificateDer::from(&it[..])).collect();
        let (own, intermediates) = chain.split_first()?;
        self.verifier.verify_server_cert(own, intermediates, host, &[], UnixTime::now()).ok()?;
        Some(parse_x509_certificate(own).ok()?.1.public_key().subject_public_key.data.to_vec())
    }
}

struct MachineSeals<AddressOf> {
    tls: Tls,
    /// A seal holds in no other cluster, though the two share their certificates.
    cluster_key: [u8; 32],
    address_of: AddressOf,
    /// The last good chain from each address, with its key. It is checked once, as a link's is.
    known: FxHashMap<HostName, (Vec<Bytes>, Vec<u8>)>,
}

/// Without TLS a machine has no key of its own, and can link as any node anyway.
pub fn seals_for(
    key: &ClusterKey,
    address_of: impl Fn(NodeId) -> Option<HostName> + Send + 'static,
) -> Option<Box<dyn Signatures>> {
    let (tls, cluster_key) = (key.tls.clone()?, blake3::keyed_hash(&key.secret, key.cluster.as_bytes()));
    Some(Box::new(MachineSeals { tls, cluster_key: cluster_key.into(), address_of, known: FxHashMap::default() }))
}

impl<AddressOf: Fn(NodeId) -> Option<HostName>> MachineSeals<AddressOf> {
    fn text(&self, (from, to): (NodeId, NodeId), content: &[u8]) -> Vec<u8> {
        let mut digest = blake3::Hasher::new_keyed(&self.cluster_key);
        digest.update(&from.0.to_le_bytes()).update(&to.0.to_le_bytes()).update(content);
        [PURPOSE, digest.finalize().as_bytes()].concat()
    }

    fn check(&mut self, ends: (NodeId, NodeId), content: &[u8], seal: &[u8]) -> Option<()> {
        let (Seal { chain, scheme, signature }, address) = (codec::decode(seal).ok()?, (self.address_of)(ends.0)?);
        if self.known.get(&address).is_none_or(|(known, _)| *known != chain) {
            let key = self.tls.current().signet.key_for(&address, &chain)?;
            self.known.insert(address.clone(), (chain, key));
        }
        let (key, text) = (&self.known[&address].1, self.text(ends, content));
        let (_, algorithms) =
            self.tls.current().signet.algorithms.mapping.iter().find(|it| it.0 == SignatureScheme::from(scheme))?;
        algorithms.iter().find_map(|algorithm| algorithm.verify_signature(key, &text, &signature).ok())
    }
}

impl<AddressOf: Fn(NodeId) -> Option<HostName> + Send> Signatures for MachineSeals<AddressOf> {
    fn seal(&self, ends: (NodeId, NodeId), content: &[u8]) -> Bytes {
        let Signet { signer, chain, .. } = &*self.tls.current().signet;
        let signature = signer.sign(&self.text(ends, content)).expect("the system supplies randomness").into();
        codec::encode(&Seal { chain: chain.clone(), scheme: signer.scheme().into(), signature })
    }

    fn is_genuine(&mut self, ends: (NodeId, NodeId), content: &[u8], seal: &[u8]) -> bool {
        self.check(ends, content, seal).is_some()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
    use tidewater_protocol::{
        Detours, Input, Layout, Message, Output, ServicePlan, Settings, ShardId, message::ReplicaMessage,
    };

    use super::*;

    const VOTER: NodeId = NodeId(1);
    const RELAY: NodeId = NodeId(2);
    const CANDIDATE: NodeId = NodeId(3);

    type Authority = CertifiedIssuer<'static, KeyPair>;

    fn authority() -> Authority {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
    }

    fn address_of(node: NodeId) -> Option<HostName> {
        (node.0 <= 3).then(|| std::net::IpAddr::from([10, 0, 0, node.0 as u8]).into())
    }

    fn machine_with(private: KeyPair, node: NodeId, authority: &Authority, cluster: &str) -> Box<dyn Signatures> {
        let address = address_of(node).unwrap();
        let certificate =
            CertificateParams::new([address.to_str().into()]).unwrap().signed_by(&private, authority).unwrap();
        let tls = Tls::new(&authority.pem(), &certificate.pem(), &private.serialize_pem(), &address).unwrap();
        seals_for(&ClusterKey { cluster: cluster.into(), secret: [1; 32], tls: Some(tls) }, address_of).unwrap()
    }

    fn machine(node: NodeId, authority: &Authority) -> Box<dyn Signatures> {
        machine_with(KeyPair::generate().unwrap(), node, authority, "ours")
    }

    #[test]
    fn a_seal_is_good_with_any_kind_of_key_and_after_a_new_certificate() {
        let ours = authority();
        let mut candidate = machine(CANDIDATE, &ours);
        for kind in [&rcgen::PKCS_ECDSA_P256_SHA256, &rcgen::PKCS_ECDSA_P384_SHA384, &rcgen::PKCS_ED25519] {
            let voter = machine_with(KeyPair::generate_for(kind).unwrap(), VOTER, &ours, "ours");
            assert!(candidate.is_genuine((VOTER, CANDIDATE), b"yes", &voter.seal((VOTER, CANDIDATE), b"yes")));
        }
    }

    #[test]
    fn a_seal_holds_for_one_content_between_two_nodes_of_one_cluster() {
        let (ours, ends) = (authority(), (VOTER, CANDIDATE));
        let (voter, mut candidate) = (machine(VOTER, &ours), machine(CANDIDATE, &ours));
        let elsewhere = machine_with(KeyPair::generate().unwrap(), VOTER, &ours, "another");
        let mut borrowed: Seal = codec::decode(&machine(RELAY, &ours).seal(ends, b"yes")).unwrap();
        borrowed.chain = codec::decode::<Seal>(&voter.seal(ends, b"no")).unwrap().chain;
        let forgeries = [
            voter.seal(ends, b"no"),
            voter.seal((VOTER, RELAY), b"yes"),
            machine(RELAY, &ours).seal(ends, b"yes"),
            machine(VOTER, &authority()).seal(ends, b"yes"),
            elsewhere.seal(ends, b"yes"),
            codec::encode(&borrowed),
            Bytes::new(),
        ];
        for (number, forgery) in forgeries.iter().enumerate() {
            assert!(!candidate.is_genuine(ends, b"yes", forgery), "forgery {number}");
        }
        let nobody = (NodeId(9), CANDIDATE);
        assert!(!candidate.is_genuine(nobody, b"yes", &voter.seal(nobody, b"yes")));
    }

    fn layout() -> Layout {
        let shop = ServicePlan { name: "shop".into(), shards: 1, nodes: 1, beside: None };
        Layout::plan(&["a", "b", "c"].map(String::from), &[shop]).unwrap()
    }

    fn detours(node: NodeId, authority: &Authority, layout: &Layout) -> Detours {
        let mut detours = Detours::new(node, &Settings::default()).sealed_with(Some(machine(node, authority)));
        detours.poll(layout, 0);
        detours
    }

    #[test]
    fn a_relay_cannot_make_up_work() {
        let (ours, message) = (authority(), Message::Locate(ShardId(1)));
        let (class, content) = (message.class(), codec::encode(&message));
        let is_believed = |parcel: &Bytes| {
            let parcel = Message::Parcel(codec::decode(parcel).expect("a parcel is laid out so"));
            detours(CANDIDATE, &ours, &layout()).receive(RELAY, parcel, 0).is_some()
        };
        let unsealed = codec::encode(&(VOTER, CANDIDATE, 0_u8, class, &content, false));
        assert!(!is_believed(&unsealed));

        let bundle = Bytes::from([&[127], &content[..]].concat());
        for (sealer, is_genuine) in [(VOTER, true), (RELAY, false)] {
            let seal = machine(sealer, &ours).seal((VOTER, CANDIDATE), &bundle);
            let parcel = codec::encode(&(VOTER, CANDIDATE, 3_u8, class, &bundle, seal, false));
            assert_eq!(is_believed(&parcel), is_genuine);
        }
    }

    /// Sends three messages in each turn across a cut link. Gives those that arrive in the last, and the parcels that bring them.
    fn round_a_cut() -> (usize, usize) {
        let (ours, layout, ends) = (authority(), layout(), [NodeId(0), NodeId(1)]);
        let mut nodes = [0, 1, 2].map(|node| detours(NodeId(node), &ours, &layout));
        let mut arrived = (0, 0);
        for now in (1..=300).map(|turn| turn * 10_000) {
            let steered = (0..3).filter_map(|_| nodes[0].steer(ends[1], Message::Locate(ShardId(1)), &layout, now));
            let mut sent: Vec<_> = steered.map(|(to, message)| (ends[0], to, message)).collect();
            arrived = (0, 0);
            for _hop in 0..4 {
                for (from, node) in layout.node_ids().zip(&mut nodes) {
                    while let Some(output) = node.next_output() {
                        let Output::Send { to, message } = output else { continue };
                        sent.push((from, to, message));
                    }
                }
                sent.retain(|(from, to, _)| !(ends.contains(from) && ends.contains(to)));
                for (from, to, message) in sent.drain(..) {
                    let Some(node) = nodes.get_mut(usize::from(to.0)) else { continue };
                    if let Some(Input::Message { from: NodeId(0), .. }) = node.receive(from, message, now) {
                        arrived = (arrived.0 + 1 + std::iter::from_fn(|| node.next_input()).count(), arrived.1 + 1);
                    }
                }
            }
        }
        arrived
    }

    #[test]
    fn work_goes_round_a_cut_under_one_seal_for_each_turn() {
        assert_eq!(round_a_cut(), (3, 1));
    }

    #[test]
    fn a_relay_can_pass_on_what_one_replica_tells_another_and_cannot_make_it_up() {
        let (ours, ends) = (authority(), (VOTER, CANDIDATE));
        let message = Message::ForReplica { shard: ShardId(1), message: ReplicaMessage::AskReport };
        let (class, content) = (message.class(), codec::encode(&message));
        let bundle = Bytes::from([&[127], &content[..]].concat());
        let sealed_by = |node| {
            codec::encode(&(VOTER, CANDIDATE, 3_u8, class, &bundle, machine(node, &ours).seal(ends, &bundle), false))
        };
        let is_believed = |parcel: Bytes| {
            let parcel = Message::Parcel(codec::decode(&parcel).expect("a parcel is laid out so"));
            let mut detours =
                Detours::new(CANDIDATE, &Settings::default()).sealed_with(Some(machine(CANDIDATE, &ours)));
            matches!(detours.receive(RELAY, parcel, 0), Some(Input::Message { from: VOTER, .. }))
        };
        assert!(is_believed(sealed_by(VOTER)));
        assert!(!is_believed(sealed_by(RELAY)));
        assert!(!is_believed(codec::encode(&(VOTER, CANDIDATE, 0_u8, class, &content, false))));
    }
}
