//! What is stored when a run hands its id on to a successor, by `continue_as`.
//!
//! The ids of the signals that the run has had become rows, since a workflow may go on for ever and its memory may not
//! grow. They are kept among the endings, and expire as those do.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_128;

use super::{Aging, ApplyContext, Start, StateMachine, Write};
use crate::{
    HandlerId, Occurrence, RunId, RunOrder, SECOND, WallTime, application::Handover, codec, store_reader::StoreReader,
    value::BodyDigest,
};

/// The first line of a successor's journal. It is logged with the start, and takes the predecessor's place when that settles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inheritance {
    pub lineage: Lineage,
    pub handover: Handover,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lineage {
    /// The run that a client or a parent started. It tells these runs from those of a later use of the id.
    pub first: RunId,
    pub predecessor: RunId,
    /// When the first began, unless that was in format 13.
    pub started: Option<WallTime>,
}

/// The signals that one run has been sent, by name and id.
#[derive(Default)]
pub struct Signals(BTreeMap<(String, String), SentSignal>);

/// What tells a signal's retry from another value under its id.
#[derive(Clone, Serialize, Deserialize)]
pub struct SentSignal {
    pub value: Bytes,
    pub body: Option<BodyDigest>,
}

impl SentSignal {
    /// Whether the order sends the same bytes, or was read from the same JSON.
    pub fn is_repeated_by(&self, order: &RunOrder) -> bool {
        let (RunOrder::Signal { body, .. } | RunOrder::UnreadableSignal { body, .. }) = order else { return false };
        (body.is_some() && *body == self.body)
            || matches!(order, RunOrder::Signal { value, .. } if *value == self.value)
    }
}

impl Signals {
    /// Takes any line of the run's journal.
    pub fn note(&mut self, line: &Write) {
        match line {
            Write::Occurred(occurrence) if let Occurrence::Signal { name, id, value } = &**occurrence => {
                self.0.insert((name.clone(), id.clone()), SentSignal { value: value.clone(), body: None });
            }
            Write::SignalBody { name, id, body } => {
                self.0.entry((name.clone(), id.clone())).and_modify(|signal| signal.body = Some(*body));
            }
            _ => {}
        }
    }

    pub fn get(&self, name: &str, id: &str) -> Option<&SentSignal> {
        self.0.get(&(name.into(), id.into()))
    }
}

/// Stands where an ending's key has its workflow. No workflow has these names.
const PAST_SIGNALS: HandlerId = HandlerId::of("", "past signals");

/// Stands where an ending has the number of its outcome's variant.
const NO_OUTCOME: u32 = 3;

impl Lineage {
    fn key_of_signal(&self, name: &str, id: &str) -> Bytes {
        key_of_kept(&(self.first, name, id))
    }
}

/// The key of a past signal, or of any other row that is kept in the same way.
pub(super) fn key_of_kept(name: &impl Serialize) -> Bytes {
    Start::key(PAST_SIGNALS, &format!("{:032x}", xxh3_128(&codec::encode(name))))
}

pub fn encode_kept(stamp: u32, contents: &impl Serialize) -> Bytes {
    codec::encode(&(stamp, NO_OUTCOME, contents))
}

pub fn decode_kept<T: DeserializeOwned>(row: &[u8]) -> Result<T, codec::DecodeError> {
    codec::decode(row).map(|(_stamp, _outcome, contents): (u32, u32, T)| contents)
}

/// Whether a key among those of the endings is that of a signal.
pub fn is_past_signal(key: &[u8]) -> bool {
    key.starts_with(&Start::key(PAST_SIGNALS, ""))
}

impl StateMachine {
    pub(super) fn retire_predecessor(&mut self, lineage: Lineage, context: &ApplyContext) {
        let Some(predecessor) = self.head.remove_run(lineage.predecessor) else { return };
        // The label says nothing. A split gives these rows to both sides, since their run may end up on either.
        let slot = self.slots(context.layout).anchor();
        let stamp = self.head.aging.age.saturating_add(Aging::MOST_UNLOGGED).div_ceil(SECOND) as u32;
        let mut signals = Signals::default();
        predecessor.decode().journal().for_each(|line| signals.note(&line));
        for ((name, id), signal) in signals.0 {
            let row = encode_kept(stamp, &signal);
            self.rows.set(&lineage.key_of_signal(&name, &id), Some(&row), slot);
        }
    }

    /// A signal that was sent to a retired run of this lineage.
    pub fn past_signal(&self, lineage: Lineage, name: &str, id: &str, store: &mut StoreReader) -> Option<SentSignal> {
        let row = self.rows.get_once(&lineage.key_of_signal(name, id), store)?;
        store.decoded(self.shard, decode_kept(&row))
    }
}
