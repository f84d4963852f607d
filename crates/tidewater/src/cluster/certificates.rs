//! A folder of certificates, all in PEM.
//!
//! ```text
//! authority.pem        public: what nodes and clients trust
//! authority.key        signs the others, and belongs on none of the machines
//! machine-NAME.pem     for the machine's host name and address; its nodes share it
//! machine-NAME.key
//! ```

use std::{
    fs,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};
use tidewater_node::{Expiry, HostName, Tls};
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};

use super::{issuer, private_file};
use crate::Error;

const AUTHORITY: &str = "authority.pem";
const AUTHORITY_KEY: &str = "authority.key";
/// A machine whose clock has lost its battery starts in this year, and must still accept its peers.
const FIRST_YEAR: i32 = 1970;

pub struct Certificates(pub PathBuf);

impl Certificates {
    /// For a cluster on one host, whose machines share one certificate.
    pub const LOOPBACK: &str = "loopback";

    pub fn authority_file(&self) -> PathBuf {
        self.0.join(AUTHORITY)
    }

    pub fn authority(&self) -> Result<String, Error> {
        self.read(AUTHORITY)
    }

    /// Makes the authority too, if there is none. `hosts` are names or addresses.
    pub fn issue(&self, machine: &str, hosts: Vec<String>) -> Result<(), Error> {
        self.create_folder()?;
        let (authority_key, authority) = (self.authority_key()?, self.authority()?);
        let sign = |root: &[u8]| -> Result<[String; 2], Box<dyn std::error::Error>> {
            let (mut params, key) = (CertificateParams::new(hosts.clone())?, new_key()?);
            params.distinguished_name.push(DnType::CommonName, format!("Tidewater machine {machine}"));
            params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
            params.use_authority_key_identifier_extension = true;
            params.not_before = rcgen::date_time_ymd(FIRST_YEAR, 1, 1);
            let (certificate, key) = (issuer::sign(&params, &key, root, &authority_key)?, key.serialize_pem());
            if let Some(host) = hosts.iter().find_map(|host| HostName::try_from(host.clone()).ok()) {
                Tls::new(&authority, &certificate, &key, &host)?.checked()?;
            }
            Ok([certificate, key])
        };
        // The file may hold several authorities, and the key is that of one.
        let tries = CertificateDer::pem_slice_iter(authority.as_bytes()).flatten().map(|root| sign(&root));
        let texts = tries.reduce(Result::or).unwrap_or_else(|| Err("it holds no certificate".into())).map_err(|why| {
            Error::Refused(format!(
                "{AUTHORITY_KEY} in {} cannot sign a certificate for machine {machine} that {AUTHORITY} accepts: {why}. \
                 Its files are unchanged. Put the authority's own key there, or have the authority issue the certificate",
                self.0.display()
            ))
        })?;
        machine_files(machine).iter().zip(texts).try_for_each(|(name, text)| self.write(name, &text))
    }

    /// Covers every address that `up` may give a machine, now or when the cluster grows.
    pub fn issue_for_loopback(&self) -> Result<(), Error> {
        let addresses = (1..=u8::MAX).map(|last| format!("127.0.0.{last}"));
        self.issue(Certificates::LOOPBACK, addresses.chain(["localhost".into()]).collect())
    }

    /// Copies what one machine needs, and no other key. It copies nothing that the machine could not use at its `host`.
    pub fn copy_to(&self, other: &Certificates, machine: &str, host: &HostName) -> Result<(), Error> {
        let tls = self.load(machine, host)?;
        if let Some(expiry) = self.expiry(machine).filter(Expiry::is_past) {
            return Err(self.error(format!("the certificate of machine {machine} {expiry}")));
        }
        // Files that are in use already are not judged again, or a wrong clock would keep the machine from starting.
        if self.has_news_for(other, machine) {
            tls.checked().map_err(|error| self.error(error))?;
        }
        other.create_folder()?;
        let mut names = machine_files(machine).into_iter().chain([AUTHORITY.into()]);
        names.try_for_each(|name| other.write(&name, &self.read(&name)?))
    }

    /// Whether this folder has another certificate than `copy`, for the machine or for the authority.
    pub fn has_news_for(&self, copy: &Certificates, machine: &str) -> bool {
        let [certificate, _] = machine_files(machine);
        let differs = |name: &str| self.0.join(name).exists() && self.read(name).ok() != copy.read(name).ok();
        differs(&certificate) || differs(AUTHORITY)
    }

    /// What a machine's files hold now, for noticing a change.
    pub fn texts(&self, machine: &str) -> [Option<String>; 3] {
        let [certificate, key] = machine_files(machine);
        [AUTHORITY, &certificate, &key].map(|name| self.read(name).ok())
    }

    pub fn load(&self, machine: &str, host: &HostName) -> Result<Tls, Error> {
        let ([certificate, key], authority) = (machine_files(machine), self.authority()?);
        Tls::new(&authority, &self.read(&certificate)?, &self.read(&key)?, host).map_err(|error| self.error(error))
    }

    pub fn expiry(&self, machine: &str) -> Option<Expiry> {
        Expiry::of_pem(&self.read(&machine_files(machine)[0]).ok()?)
    }

    fn authority_key(&self) -> Result<KeyPair, Error> {
        if self.authority_file().exists() {
            let path = self.0.join(AUTHORITY_KEY);
            let not_a_key = |_| Error::Secret { path: path.clone(), remedy: "it is not a key in PEM form" };
            return KeyPair::from_pem(&private_file::read(&path)?).map_err(not_a_key);
        }
        let key = new_key().map_err(|error| self.error(error))?;
        let certificate = authority_params().self_signed(&key).map_err(|error| self.error(error))?;
        self.write(AUTHORITY_KEY, &key.serialize_pem())?;
        self.write(AUTHORITY, &certificate.pem())?;
        Ok(key)
    }

    fn create_folder(&self) -> Result<(), Error> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.0).map_err(Error::file(&self.0))
    }

    fn read(&self, name: &str) -> Result<String, Error> {
        let path = self.0.join(name);
        if !path.exists() {
            Err(self.error(format!("{name} is missing")))
        } else if Path::new(name).extension().is_some_and(|extension| extension == "key") {
            private_file::read(&path)
        } else {
            fs::read_to_string(&path).map_err(Error::file(&path))
        }
    }

    fn write(&self, name: &str, text: &str) -> Result<(), Error> {
        private_file::replace(&self.0, name, text.as_bytes())
    }

    fn error(&self, problem: impl ToString) -> Error {
        Error::Certificates { folder: self.0.clone(), problem: problem.to_string() }
    }
}

/// Handshakes run on a node's own thread, and ring is many times slower with the default curve, P-384.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn machine_files(machine: &str) -> [String; 2] {
    ["pem", "key"].map(|extension| format!("machine-{machine}.{extension}"))
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Tidewater cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params.not_before = rcgen::date_time_ymd(FIRST_YEAR, 1, 1);
    params
}

#[cfg(test)]
mod tests {
    use x509_parser::{pem::parse_x509_pem, time::ASN1Time};

    use super::*;

    #[test]
    fn certificates_are_valid_by_a_clock_that_has_just_started_from_zero() {
        let folder = tempfile::tempdir().unwrap();
        let certificates = Certificates(folder.path().into());
        certificates.issue("m0", vec!["127.0.0.2".into()]).unwrap();
        for name in [AUTHORITY, "machine-m0.pem"] {
            let (_, pem) = parse_x509_pem(certificates.read(name).unwrap().as_bytes()).unwrap();
            assert!(pem.parse_x509().unwrap().validity().is_valid_at(ASN1Time::from_timestamp(0).unwrap()), "{name}");
        }
    }
}
