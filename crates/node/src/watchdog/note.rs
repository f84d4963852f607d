//! What a process that must restart tells its own next life. Its peers are told too, but they may all be restarting.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Offence, message::Verdicts, visit::Errand};

#[derive(Serialize, Deserialize)]
pub enum Note {
    Verdicts(Verdicts),
    /// From a thread that waited in vain for the watchdog.
    Aborted(Errand, Offence),
}
