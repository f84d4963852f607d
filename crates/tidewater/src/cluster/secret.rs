//! The cluster's one secret, from which the nodes' key and all tokens derive.

use std::{fs::File, io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use tidewater_node::WorkerKey;

use super::private_file;
use crate::Error;

const SHORTEST: usize = 32;

/// It has no `Debug`, so that it cannot end up in a log.
pub struct Secret(String);

impl Secret {
    pub fn generate() -> Secret {
        Secret(random_hex::<32>())
    }

    pub fn read(path: &Path) -> Result<Secret, Error> {
        let text = private_file::read(path)?;
        if text.trim().len() < SHORTEST {
            let remedy = "it is too short; fill it with 32 random characters or more";
            return Err(Error::Secret { path: path.into(), remedy });
        }
        Ok(Secret(text.trim().into()))
    }

    /// Never replaces a file.
    pub fn write_new(&self, path: &Path) -> Result<(), Error> {
        let file = File::options().write(true).create_new(true).mode(0o600).open(path);
        file.and_then(|mut file| writeln!(file, "{}", self.0)).map_err(Error::file(path))
    }

    pub fn text(&self) -> &str {
        &self.0
    }

    pub fn link_key(&self) -> [u8; 32] {
        blake3::derive_key("tidewater link key", self.0.as_bytes())
    }

    /// Holding it gives no way to pose as a node.
    pub fn operator_token(&self) -> String {
        self.token("tidewater operator token")
    }

    /// Holding it gives no way to work out the operator's.
    pub fn client_token(&self) -> String {
        self.token("tidewater client token")
    }

    pub fn worker_key(&self) -> WorkerKey {
        WorkerKey::new(&self.link_key())
    }

    fn token(&self, purpose: &str) -> String {
        blake3::Hash::from(blake3::derive_key(purpose, self.0.as_bytes())).to_hex()[..32].into()
    }
}

/// So many random bytes, in hexadecimal.
pub fn random_hex<const BYTES: usize>() -> String {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).expect("the system supplies randomness");
    hex::encode(bytes)
}
