//! The blocking HTTP client for servers outside the cluster: a trace collector, or a backup's bucket.

use std::{path::Path, time::Duration};

use rustls_native_certs::{load_certs_from_paths, load_native_certs};
use ureq::{
    Agent,
    tls::{Certificate, TlsConfig},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// It trusts the authorities in the given file, or else the system's. It follows no redirect and uses no proxy, so it reaches
/// only the address that was configured.
pub fn agent(timeout: Duration, authorities: Option<&Path>) -> Agent {
    let roots = authorities.map_or_else(load_native_certs, |file| load_certs_from_paths(Some(file), None)).certs;
    let roots = roots.iter().map(|root| Certificate::from_der(root).to_owned());
    let tls = TlsConfig::builder().root_certs(roots.into());
    Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_global(Some(timeout))
        .tls_config(tls.unversioned_rustls_crypto_provider(tidewater_node::cryptography()).build())
        .build()
        .into()
}
