//! A home's own runs, as far as they have settled.
//!
//! Most end within milliseconds, on three replicas that never replay them. So a run's start and journal are kept as the log has
//! them, and decoded only for a replay, an eviction or a restore.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeTuple};

use super::{Start, StepDigest, Write, action::AS_ENCODED};
use crate::{
    RunId, StepId,
    codec::{self, DecodeError},
    value::BodyDigest,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedRun {
    pub start: Start,
    #[serde(with = "serde_bytes")]
    pub(super) journal: Vec<u8>,
    pub step_digest: StepDigest,
}

impl SavedRun {
    /// Chains, results and occurrences, in the order in which the workflow sent and saw them.
    pub fn journal(&self) -> impl Iterator<Item = Write> {
        codec::decode_all(&self.journal).map(|line| line.expect(AS_ENCODED))
    }
}

/// A [`SavedRun`] whose start is still encoded. A checkpoint has the same bytes for either.
#[derive(Debug)]
pub(super) struct EncodedRun {
    /// The start, and then the journal.
    bytes: Vec<u8>,
    start_bytes: usize,
    pub step_digest: StepDigest,
}

impl EncodedRun {
    pub fn start(&self) -> &[u8] {
        &self.bytes[..self.start_bytes]
    }

    pub fn journal(&self) -> &[u8] {
        &self.bytes[self.start_bytes..]
    }

    /// Adds an encoded line to the journal.
    pub fn append(&mut self, line: &[u8]) {
        self.bytes.extend_from_slice(line);
    }

    fn decode_start(&self) -> Start {
        codec::decode(self.start()).expect(AS_ENCODED)
    }

    pub fn decode(&self) -> SavedRun {
        SavedRun { start: self.decode_start(), journal: self.journal().to_vec(), step_digest: self.step_digest }
    }

    pub fn key(&self) -> Result<&[u8], DecodeError> {
        codec::take(&mut self.start())
    }

    /// Appends what an [`EndedRun`](super::EndedRun) keeps of the start, so that no input is logged twice.
    pub fn append_kept_part(&self, row: &mut Vec<u8>) -> Result<(), DecodeError> {
        let mut rest = self.start();
        let _key: &[u8] = codec::take(&mut rest)?;
        let from_input = rest;
        let (_input, _body, _parent, _parent_key): (&[u8], Option<BodyDigest>, Option<StepId>, &[u8]) =
            codec::take(&mut rest)?;
        row.extend_from_slice(&from_input[..from_input.len() - rest.len()]);
        // `is_listed` is a start's last field.
        let listed = (rest.last() != Some(&0)).then(|| codec::decode::<Start>(self.start())).transpose()?;
        codec::append(&listed.map(|start| start.terms), row);
        Ok(())
    }
}

#[derive(Debug, Default)]
pub struct SavedRuns(FxHashMap<RunId, EncodedRun>);

impl SavedRuns {
    /// A copy, with all of its journal.
    pub fn get(&self, id: &RunId) -> Option<SavedRun> {
        self.0.get(id).map(EncodedRun::decode)
    }

    pub fn start_of(&self, id: RunId) -> Option<Start> {
        self.0.get(&id).map(EncodedRun::decode_start)
    }

    pub fn journal_bytes_of(&self, id: RunId) -> usize {
        self.0.get(&id).map_or(0, |run| run.journal().len())
    }

    pub fn contains_key(&self, id: &RunId) -> bool {
        self.0.contains_key(id)
    }

    /// In order.
    pub fn ids(&self) -> Vec<RunId> {
        let mut ids = Vec::from_iter(self.0.keys().copied());
        ids.sort_unstable();
        ids
    }

    /// Copies of all, in order.
    pub fn iter(&self) -> impl Iterator<Item = (RunId, SavedRun)> {
        self.ids().into_iter().filter_map(|id| Some((id, self.get(&id)?)))
    }

    pub fn insert(&mut self, id: RunId, SavedRun { start, journal, step_digest }: SavedRun) {
        let start = codec::encode(&start);
        self.0.insert(id, EncodedRun { bytes: [&start, &journal[..]].concat(), start_bytes: start.len(), step_digest });
    }

    /// For a run whose encoded `start` has settled, in an action with about `journal_bytes` more.
    pub(super) fn begin(&mut self, id: RunId, start: &[u8], journal_bytes: usize) {
        let mut bytes = Vec::with_capacity(start.len() + journal_bytes);
        bytes.extend_from_slice(start);
        self.0.insert(id, EncodedRun { bytes, start_bytes: start.len(), step_digest: StepDigest::default() });
    }

    pub(super) fn get_mut(&mut self, id: RunId) -> Option<&mut EncodedRun> {
        self.0.get_mut(&id)
    }

    pub(super) fn remove(&mut self, id: RunId) -> Option<EncodedRun> {
        self.0.remove(&id)
    }
}

/// Bytes that are an encoding already, and so get no length.
struct Verbatim<'a>(&'a [u8]);

impl Serialize for Verbatim<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| bytes.serialize_element(byte))?;
        bytes.end()
    }
}

impl Serialize for EncodedRun {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // The input may be large, and is copied in one piece.
        let mut rest = self.start();
        let key_and_input: [&serde_bytes::Bytes; 2] = codec::take(&mut rest).map_err(serde::ser::Error::custom)?;
        (key_and_input, Verbatim(rest), serde_bytes::Bytes::new(self.journal()), self.step_digest).serialize(serializer)
    }
}

/// As a map from ids to [`SavedRun`]s.
impl Serialize for SavedRuns {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut runs = Vec::from_iter(&self.0);
        runs.sort_unstable_by_key(|(id, _)| **id);
        serializer.collect_map(runs)
    }
}

impl<'de> Deserialize<'de> for SavedRuns {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<SavedRuns, D::Error> {
        let mut runs = SavedRuns::default();
        Vec::<(RunId, SavedRun)>::deserialize(deserializer)?.into_iter().for_each(|(id, run)| runs.insert(id, run));
        Ok(runs)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;

    use super::*;
    use crate::{HandlerId, ShardId, backup::Doubt, state_machine::record::variant};

    #[test]
    fn an_encoded_start_gives_the_checkpoint_and_the_row_that_a_decoded_one_would() {
        for is_listed in [false, true] {
            let id = RunId { home: ShardId(2), incarnation: 3, serial: 400 };
            let start = Start {
                key: Start::key(HandlerId(7), "ada"),
                input: vec![1; 300].into(),
                body: None,
                parent: Some(StepId { run: id, position: 5 }),
                parent_key: Bytes::from_static(b"parent"),
                ancestors: Default::default(),
                tier: 1,
                doubt: Doubt::BegunAgain,
                terms: Default::default(),
                is_listed,
            };
            let (logged, mut runs) = (codec::encode(&<Write>::Start(Box::new(start.clone()))), SavedRuns::default());
            runs.begin(id, logged.strip_prefix(&[variant::START]).unwrap(), 0);
            let decoded = SavedRun { start: start.clone(), journal: vec![], step_digest: StepDigest::default() };
            assert_eq!(codec::encode(&runs), codec::encode(&BTreeMap::from([(id, decoded)])));

            let mut row = vec![];
            runs.remove(id).unwrap().append_kept_part(&mut row).unwrap();
            let kept = (start.input, start.body, start.parent, start.parent_key, is_listed.then_some(start.terms));
            assert_eq!(row, codec::encode(&kept));
        }
    }
}
