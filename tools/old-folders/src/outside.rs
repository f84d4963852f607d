//! The lodge's external systems. They live in a folder, so that they can be archived with the cluster that called them.
//!
//! ```text
//! calls.jsonl   every call that has arrived, repeats included
//! outage        while this file exists, some guests' calls fail
//! ```

use std::{
    fs::{self, File},
    io::Write,
    path::PathBuf,
};

use serde::{Deserialize, Serialize};

pub(crate) const VARIABLE: &str = "LODGE_OUTSIDE";

pub struct Outside(pub(crate) PathBuf);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// `charge`, `resolve`, `receipt` or `apology`.
    pub kind: String,
    pub guest: String,
    pub amount: u64,
    /// The idempotency key of a mail.
    pub key: Option<String>,
}

impl Outside {
    /// The folder of the site that started this process.
    pub fn of_this_process() -> Outside {
        Outside(std::env::var_os(VARIABLE).expect("a site names the folder").into())
    }

    pub fn has_outage(&self) -> bool {
        self.0.join("outage").exists()
    }

    pub fn begin_outage(&self) {
        fs::create_dir_all(&self.0).unwrap();
        fs::write(self.0.join("outage"), "").unwrap();
    }

    pub fn end_outage(&self) {
        fs::remove_file(self.0.join("outage")).unwrap();
    }

    /// Logs a call. The answer is the bank's: a `resolve` that comes before a guest's charge closes it for good.
    pub fn take(&self, call: Call) -> &'static str {
        let mut log = File::options().create(true).append(true).open(self.0.join("calls.jsonl")).unwrap();
        log.lock().unwrap();
        log.write_all(format!("{}\n", serde_json::to_string(&call).unwrap()).as_bytes()).unwrap();
        match self.calls().iter().find(|first| first.guest == call.guest && first.key.is_none()) {
            Some(first) if first.kind == "resolve" => "closed",
            _ if call.guest.starts_with("declined") => "declined",
            _ => "approved",
        }
    }

    pub fn calls(&self) -> Vec<Call> {
        let log = fs::read_to_string(self.0.join("calls.jsonl")).unwrap();
        log.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}
