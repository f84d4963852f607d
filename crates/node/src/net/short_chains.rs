//! Refuses a long chain of certificates unread.
//!
//! A verifier tries every path through those that it is shown. Fifty can take it many seconds, in one call that no
//! budget can interrupt.

use std::sync::Arc;

use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};

const MOST_INTERMEDIATES: usize = 4;

/// In all else it is the verifier that it wraps.
#[derive(Debug)]
pub struct ShortChains<Verifier: ?Sized>(pub Arc<Verifier>);

pub fn check_length<'a, 'b>(intermediates: &'a [CertificateDer<'b>]) -> Result<&'a [CertificateDer<'b>], Error> {
    if intermediates.len() > MOST_INTERMEDIATES {
        return Err(Error::General(format!("a chain may have at most {MOST_INTERMEDIATES} intermediate certificates")));
    }
    Ok(intermediates)
}

/// The methods that both traits have.
macro_rules! delegate_signatures {
    () => {
        delegate_signatures!(verify_tls12_signature, verify_tls13_signature);

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
    ($($verify:ident),+) => {$(
        fn $verify(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.$verify(message, certificate, signature)
        }
    )+};
}

impl<Verifier: ClientCertVerifier + ?Sized> ClientCertVerifier for ShortChains<Verifier> {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.0.verify_client_cert(certificate, check_length(intermediates)?, now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    delegate_signatures!();
}

impl<Verifier: ServerCertVerifier + ?Sized> ServerCertVerifier for ShortChains<Verifier> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.verify_server_cert(certificate, check_length(intermediates)?, name, ocsp, now)
    }

    delegate_signatures!();
}
