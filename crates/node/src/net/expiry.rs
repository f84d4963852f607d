//! When certificates expire: those in a file, and those that another node shows.

use std::{fmt, net::TcpStream, time::Duration};

use rustls::{
    CertificateError, ClientConnection,
    pki_types::{CertificateDer, pem::PemObject},
};
use x509_parser::{parse_x509_certificate, time::ASN1Time};

use crate::{Place, Tls};

const SOON_SECONDS: i64 = 30 * 24 * 3_600;
const TIMEOUT: Duration = Duration::from_secs(1);

/// The first end among some certificates. It is shown as the rest of a sentence about them.
#[derive(Clone, Copy)]
pub struct Expiry(ASN1Time);

impl Expiry {
    pub fn of_pem(text: &str) -> Option<Expiry> {
        Expiry::of(&Vec::from_iter(CertificateDer::pem_slice_iter(text.as_bytes()).flatten()))
    }

    /// Begins a link and drops it. `None` if the node does not answer, or is refused for another reason.
    pub fn of_node(place: &Place, tls: &Tls) -> Option<Expiry> {
        let address = (crate::resolve(&place.host().to_str())?, place.listen.port()).into();
        let mut stream = TcpStream::connect_timeout(&address, TIMEOUT).ok()?;
        stream.set_read_timeout(Some(TIMEOUT)).ok()?;
        let mut connection = ClientConnection::new(tls.current().dialling, place.host()).ok()?;
        let Err(error) = connection.complete_io(&mut stream) else {
            return Expiry::of(connection.peer_certificates()?);
        };
        match error.get_ref()?.downcast_ref()? {
            rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. }) => {
                ASN1Time::from_timestamp(not_after.as_secs().try_into().ok()?).ok().map(Expiry)
            }
            _ => None,
        }
    }

    fn of(certificates: &[CertificateDer]) -> Option<Expiry> {
        let parsed = certificates.iter().filter_map(|it| parse_x509_certificate(it).ok());
        parsed.map(|(_, certificate)| certificate.validity().not_after).min().map(Expiry)
    }

    pub fn is_past(&self) -> bool {
        self.0 < ASN1Time::now()
    }

    pub fn is_past_or_soon(&self) -> bool {
        self.0.timestamp() < ASN1Time::now().timestamp() + SOON_SECONDS
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} on {}", if self.is_past() { "expired" } else { "expires soon," }, self.0)
    }
}
