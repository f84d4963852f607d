//! What a chaos run writes down: a header and then events, one JSON line each. It holds all that a verdict needs.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use skylark::private_file;

use super::Evidence;
use crate::{
    contract::{ClusterView, Reply},
    workload::{ItemId, Recipe},
};

/// Microseconds since 1970, on the one clock that the clients and the gateway share.
pub type Time = u64;

#[derive(Clone, Debug)]
pub struct Record {
    pub header: Header,
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub schedule: String,
    pub recipe: Recipe,
    pub flush_micros: u64,
    /// The run fails unless some checkout was rolled back.
    pub loses_work: bool,
    /// Any number of payments may be left unresolved.
    pub harms_gateway: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Exchange(Exchange),
    /// Noted once the node is dead.
    Killed {
        at: Time,
        node: String,
    },
    /// Noted before the node starts.
    Restarted {
        at: Time,
        node: String,
    },
    /// Any other fault or mending, for the reader.
    Note {
        at: Time,
        text: String,
    },
    /// The node died though nobody killed it.
    Exited {
        node: String,
    },
    /// Something that the cluster owed did not happen in time.
    Overdue {
        at: Time,
        what: String,
    },
    /// The cluster's own account, from `GET /v1/recoveries`. No check relies on it.
    Recoveries(serde_json::Value),
    /// The books at the end. They are missing if the cluster never came to rest.
    Evidence(Evidence),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub sent: Time,
    pub ended: Time,
    pub ingress: usize,
    pub ask: Ask,
    pub got: Got,
}

/// Checkouts go by number. The header's recipe gives each one's id and body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Put(usize),
    /// With `Prefer: respond-async`.
    Detach(usize),
    /// The same id with another body, sent only once the id is known to be taken.
    PutAnother(usize),
    Get(usize),
    Item(ItemId),
    Traveler(u32),
    Cluster,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Got {
    Checkout(Reply),
    /// Places held, or points.
    Reading(i64),
    Cluster(ClusterView),
    NotFound,
    Conflict,
    Retryable,
    /// A timeout or a broken connection.
    Nothing(String),
    /// A status or a body that the contract does not allow.
    Nonsense(String),
}

impl Ask {
    pub fn checkout(self) -> Option<usize> {
        match self {
            Ask::Put(number) | Ask::Detach(number) | Ask::PutAnother(number) | Ask::Get(number) => Some(number),
            Ask::Item(_) | Ask::Traveler(_) | Ask::Cluster => None,
        }
    }
}

impl Record {
    pub fn exchanges(&self) -> impl Iterator<Item = &Exchange> + Clone {
        self.events.iter().filter_map(|event| if let Event::Exchange(exchange) = event { Some(exchange) } else { None })
    }

    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.events.iter().filter_map(|event| if let Event::Evidence(evidence) = event { Some(evidence) } else { None })
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let write = || {
            let mut file = BufWriter::new(private_file::open(File::options().write(true).truncate(true), path)?);
            writeln!(file, "{}", serde_json::to_string(&self.header)?)?;
            self.events.iter().try_for_each(|event| writeln!(file, "{}", serde_json::to_string(event)?))?;
            file.flush()
        };
        write().with_context(|| format!("cannot write the record {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Record> {
        let read = || {
            let mut lines = BufReader::new(File::open(path)?).lines();
            let header = serde_json::from_str(&lines.next().context("it is empty")??)?;
            let events = lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect::<Result<_>>()?;
            anyhow::Ok(Record { header, events })
        };
        read().with_context(|| format!("cannot read the record {}", path.display()))
    }
}
