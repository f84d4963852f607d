//! A machine's certificates, made ready for its links and its ingress.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier, verify_server_name},
    crypto::{CryptoProvider, ring},
    pki_types::{
        CertificateDer, PrivateKeyDer, ServerName, UnixTime,
        pem::{self, PemObject},
    },
    server::{ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier},
    version::{TLS12, TLS13},
};
use tidewater_protocol::frames;

use crate::net::{
    short_chains::{ShortChains, check_length},
    signatures::Signet,
};

/// A certificate that has just been issued may not be valid yet by this machine's clock.
const CLOCK_SKEW: Duration = Duration::from_secs(60);

/// A DNS name or an IP address.
pub type HostName = ServerName<'static>;

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// Without the parser's own words, which may quote the key.
    #[error("a file holds no certificate or key in PEM form")]
    NotPem,
    #[error("the machine's certificate is not for its address, {}", .0.to_str())]
    WrongAddress(HostName),
    #[error(transparent)]
    Authority(#[from] VerifierBuilderError),
    #[error(transparent)]
    Refused(#[from] rustls::Error),
}

impl From<pem::Error> for TlsError {
    fn from(_: pem::Error) -> TlsError {
        TlsError::NotPem
    }
}

/// Clones share their certificates. It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone)]
pub struct Tls(pub(crate) Arc<Mutex<Configs>>);

#[derive(Clone)]
pub(crate) struct Configs {
    pub dialling: Arc<ClientConfig>,
    /// Demands a certificate of the peer.
    pub accepting: Arc<ServerConfig>,
    /// Demands none: clients show a token instead.
    pub ingress: Arc<ServerConfig>,
    /// Workers do likewise, but only with TLS 1.3.
    pub workers: Arc<ServerConfig>,
    pub signet: Arc<Signet>,
    /// What a peer with the same authority would say of the machine's certificate.
    refusal: Option<rustls::Error>,
}

impl Tls {
    /// Takes PEM. The certificate must be for `host`, because that is what peers check.
    pub fn new(authority: &str, certificate: &str, key: &str, host: &HostName) -> Result<Tls, TlsError> {
        let provider = cryptography();
        let (chain, key) = (certificates(certificate)?, PrivateKeyDer::from_pem_slice(key.as_bytes())?);
        if !is_for(&chain[0], host) {
            return Err(TlsError::WrongAddress(host.clone()));
        }
        check_length(&chain[1..])?;
        let roots = roots(authority)?;

        let verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let soon = UnixTime::since_unix_epoch(Duration::from_secs(UnixTime::now().as_secs()) + CLOCK_SKEW);
        let as_server = verifier.verify_server_cert(&chain[0], &chain[1..], host, &[], soon);
        let verifier = Arc::new(ShortChains(verifier));
        let signet = Signet::new(&provider, (&chain, key.clone_key()), verifier.clone())?.into();
        let mut dialling = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let server = || ServerConfig::builder_with_provider(provider.clone()).with_protocol_versions(&[&TLS13]);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let refusal = as_server.err().or(verifier.verify_client_cert(&chain[0], &chain[1..], soon).err());
        let mut accepting = server()?
            .with_client_cert_verifier(Arc::new(ShortChains(verifier)))
            .with_single_cert(chain.clone(), key.clone_key())?;
        // Links live long, so each may as well show its certificate afresh.
        (dialling.resumption, accepting.send_tls13_tickets) = (Resumption::disabled(), 0);
        let mut workers = server()?.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())?;
        // Many proxies and load balancers dial with nothing newer than 1.2.
        let mut ingress = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13, &TLS12])?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        (workers.alpn_protocols, workers.send_tls13_tickets) = (vec![frames::ALPN.into()], 0);
        ingress.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let (dialling, accepting) = (dialling.into(), accepting.into());
        let configs =
            Configs { dialling, accepting, ingress: ingress.into(), workers: workers.into(), signet, refusal };
        Ok(Tls(Arc::new(Mutex::new(configs))))
    }

    /// Fails if peers would refuse these certificates.
    pub fn checked(self) -> Result<Tls, TlsError> {
        self.current().refusal.map_or(Ok(self), |refusal| Err(refusal.into()))
    }

    /// Connections that are open keep the certificates that they began with.
    pub fn replace_with(&self, renewed: &Tls) {
        let configs = renewed.current();
        *self.0.lock() = configs;
    }

    pub(crate) fn current(&self) -> Configs {
        self.0.lock().clone()
    }
}

/// For a worker, which checks a node's certificate and shows none of its own. Takes PEM.
pub fn trusting(authority: &str) -> Result<Arc<ClientConfig>, TlsError> {
    let builder = ClientConfig::builder_with_provider(cryptography()).with_protocol_versions(&[&TLS13])?;
    let mut config = builder.with_root_certificates(roots(authority)?).with_no_client_auth();
    config.alpn_protocols = vec![tidewater_protocol::frames::ALPN.into()];
    Ok(config.into())
}

fn roots(authority: &str) -> Result<Arc<RootCertStore>, TlsError> {
    let mut roots = RootCertStore::empty();
    certificates(authority)?.into_iter().try_for_each(|root| roots.add(root))?;
    Ok(roots.into())
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
pub fn cryptography() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

pub(crate) fn is_for(certificate: &CertificateDer, host: &HostName) -> bool {
    ParsedCertificate::try_from(certificate).is_ok_and(|parsed| verify_server_name(&parsed, host).is_ok())
}

/// At least one.
fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let found: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    if found.is_empty() { Err(TlsError::NotPem) } else { Ok(found) }
}
