//! Takes the place of `aborts.rs` on systems other than Linux, whose signals do not say which thread raised them.
//! Code that aborts or exits there ends its node's process, and is not quarantined.

use tidewater_protocol::Offence;

use super::Restart;

pub struct Aborted;

impl Aborted {
    pub fn take(&self) -> Option<Offence> {
        None
    }
}

pub enum Stray {}

impl Stray {
    pub fn held() -> Option<Stray> {
        None
    }

    pub fn is_from_calls(&self) -> bool {
        match *self {}
    }

    pub fn let_go(&self) {
        match *self {}
    }
}

pub fn catch(_: Restart) {}

pub fn expect_on_this_thread() -> &'static Aborted {
    &Aborted
}
