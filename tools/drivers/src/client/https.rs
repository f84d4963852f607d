//! TLS to an ingress, trusting the cluster's own authority and no other.

use std::{io, path::Path, sync::Arc};

use anyhow::{Context, Result};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client::TlsStream};

#[derive(Clone)]
pub struct Https(TlsConnector);

impl Https {
    #[allow(deprecated, reason = "ring is the provider that the nodes use")]
    pub fn trusting(authority: &Path) -> Result<Https> {
        let mut roots = RootCertStore::empty();
        let found = CertificateDer::pem_file_iter(authority);
        for root in found.with_context(|| format!("cannot read the authority in {}", authority.display()))? {
            roots.add(root?)?;
        }
        let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Https(Arc::new(config).into()))
    }

    /// `host` is as in a URL, where an IPv6 address has brackets.
    pub async fn connect(&self, host: &str, protocol: &str, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
        self.0.with_alpn(vec![protocol.into()]).connect(name, socket).await
    }
}
