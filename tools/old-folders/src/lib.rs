//! What the writer of the old folders and their tests share. `README.md` says what the folders hold.

pub mod outside;
mod site;

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use serde_json::Value;
pub use site::{Cluster, Site};

/// `runs.json` in an archive: each run that a client asked the old build for, by its id.
pub type Runs = BTreeMap<String, Run>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub input: Value,
    /// The last reply that the client got. Without one, the run may never have started.
    pub reply: Option<Value>,
}

impl Run {
    /// The reply, if it says that the run has ended.
    pub fn outcome(&self) -> Option<&Value> {
        self.reply.as_ref().filter(|reply| reply["status"] != "running")
    }
}

/// Asks until `check` gives something, for the minute that a cluster has to finish its work.
#[track_caller]
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
