//! Who started whom, as far as a backup remembers.
//!
//! A run hands its terms to the children that it starts. Those that it had started before the backup are on any shard,
//! and the runs between may have ended. So all shards are read for this before any is restored.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64;

use super::{Part, RestoreError, Terms};
use crate::{
    codec,
    state_machine::{EndedRun, Ending, Head, Start, Write},
};

/// Runs go by the hashes of their keys, as there may be millions. Two that collide only have more compared.
pub struct Ancestry {
    listed: BTreeMap<u64, Terms>,
    /// Each child with its parent. An id that has been used again may have several.
    parents: BTreeSet<(u64, u64)>,
    head: Vec<u8>,
}

impl Ancestry {
    pub(super) fn new<'a>(calls: impl Iterator<Item = (&'a [u8], &'a Terms)>) -> Ancestry {
        let mut listed = BTreeMap::<_, Terms>::new();
        for (key, terms) in calls.filter(|(_, terms)| terms.bytes() > 0) {
            listed.entry(xxh3_64(key)).or_default().add(terms);
        }
        Ancestry { listed, parents: BTreeSet::new(), head: vec![] }
    }

    /// Takes every part of every capture, one capture after another.
    pub fn take(&mut self, part: &[u8]) -> Result<(), RestoreError> {
        match codec::decode(part)? {
            _ if self.listed.is_empty() => {}
            Part::Head(bytes) => self.head.extend_from_slice(&bytes),
            Part::Unsaved(rows) => {
                rows.iter().try_for_each(|(key, row)| row.iter().try_for_each(|row| self.take_row(key, row)))?
            }
            Part::Stored(rows) => rows.iter().try_for_each(|(key, row)| self.take_row(key, row))?,
            Part::End => {
                let head: Head = codec::decode(&std::mem::take(&mut self.head))?;
                head.runs.values().for_each(|run| self.note(&run.start.key, &run.start.parent_key));
                for action in head.undecided.values() {
                    if let Some(Write::Start(start)) = action.record().writes.first() {
                        self.note(&start.key, &start.parent_key);
                    }
                }
            }
        }
        Ok(())
    }

    fn take_row(&mut self, key: &[u8], row: &[u8]) -> Result<(), RestoreError> {
        if key.starts_with(Start::KEYS) && Ending::doubt_in(row).is_none() {
            self.note(key, &codec::decode::<EndedRun>(row)?.parent_key);
        }
        Ok(())
    }

    fn note(&mut self, key: &[u8], parent_key: &[u8]) {
        if !parent_key.is_empty() {
            self.parents.insert((xxh3_64(key), xxh3_64(parent_key)));
        }
    }

    /// Gives the run the terms that are listed for any of its ancestors.
    pub(super) fn hand_down_to(&self, start: &mut Start) {
        let (mut next, mut seen) = (vec![xxh3_64(&start.parent_key)], BTreeSet::new());
        while let Some(run) = next.pop() {
            if seen.insert(run) {
                self.listed.get(&run).into_iter().for_each(|terms| start.terms.inherit(terms));
                next.extend(self.parents.range((run, 0)..=(run, u64::MAX)).map(|&(_, parent)| parent));
            }
        }
    }
}
