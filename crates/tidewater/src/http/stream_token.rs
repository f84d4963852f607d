//! Tokens that let their holder read one run's streams, and do nothing else. A browser's `EventSource` can send no header, so
//! such a token goes in the URL.
//!
//! It is `ISSUER.EXPIRY.MAC`: the id of the token that asked for it, a Unix time, and a keyed hash of those and of the run. No
//! node stores it. It is void once its issuer is revoked.

use axum::http::StatusCode;
use constant_time_eq::constant_time_eq;
use tidewater_node::wall_time;
use tidewater_protocol::{SECOND, codec};

use super::{Problem, Token};

/// A service, its workflow, and a run's id.
pub type RunName<'a> = (&'a str, &'a str, &'a str);

/// The right to read a run's streams.
#[derive(Clone, Copy)]
pub struct Grant {
    pub issuer: u32,
    /// In seconds since 1970.
    pub expires: u64,
}

impl Grant {
    pub fn sign(self, run: RunName, tokens: &Token) -> String {
        let key = tokens.derive_key("tidewater stream token");
        let mac = blake3::keyed_hash(&key, &codec::encode(&(self.issuer, self.expires, run)));
        format!("{}.{}.{}", self.issuer, self.expires, &mac.to_hex()[..32])
    }

    pub fn of_token(token: &str, run: RunName, tokens: &Token) -> Result<Grant, Problem> {
        let mut numbers = token.split('.');
        let mut read = || Some(Grant { issuer: numbers.next()?.parse().ok()?, expires: numbers.next()?.parse().ok()? });
        let is_signed = |grant: &Grant| constant_time_eq(grant.sign(run, tokens).as_bytes(), token.as_bytes());
        read().filter(|grant| is_signed(grant) && grant.holds(run, tokens)).ok_or_else(|| {
            let why = "this token is for another run, has expired or is revoked; get one from the run's `stream-token`";
            Problem::new(StatusCode::UNAUTHORIZED, why)
        })
    }

    /// Whether it has neither expired nor been revoked.
    pub fn holds(self, (service, name, _): RunName, tokens: &Token) -> bool {
        wall_time() / SECOND < self.expires && tokens.surely_allows(self.issuer, service, name)
    }
}
