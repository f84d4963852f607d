//! What a process that must restart tells its own next life. Its peers are told too, but they may all be restarting.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Catalog, Offence, message::Verdicts, visit::Errand};

use crate::Handle;

#[derive(Serialize, Deserialize)]
pub enum Note {
    Verdicts(Verdicts),
    /// From a thread that waited in vain for the watchdog.
    Aborted(Errand, Offence),
}

impl Note {
    pub fn take_up(self, handle: &Handle, catalog: &Catalog) {
        let (quarantine, now) = (&handle.0.quarantine, handle.0.clock.now());
        match self {
            Note::Verdicts(verdicts) => quarantine.learn(verdicts, now),
            Note::Aborted(errand, offence) => {
                quarantine.convict(errand, offence, now);
                let (shard, code) = super::names(errand, handle, catalog);
                tracing::error!(shard, "{code} {offence}, so this node had to restart");
            }
        }
    }
}
