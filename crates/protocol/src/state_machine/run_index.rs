//! The index of the runs that are rows: those that have ended, and those that are evicted.
//!
//! ```text
//! 1, 'x', hash of a label, workflow, kind, inverted time, id   the ending's stamp
//! ```
//!
//! A run has one row for each of its labels, and one under the hash zero. All up to the time names a *list*, and a search
//! merges the lists that it wants. The rows have the run's slot, so a split moves them with it.
//!
//! A search reads each run that it finds, so a row that is out of date does no harm. Rows are therefore written blind, and
//! expire by their own stamps, in the order of their keys.

use std::{
    cmp::{Ordering, Reverse},
    collections::BTreeMap,
    iter::Peekable,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Rows, Start, rows::is_in};
use crate::{
    HandlerId, Micros, ShardId, Slot, Slots, StoreError, StoredEntry, WallTime, codec,
    history::{Labels, Position, Search, Standing, Summary},
    store_reader::StoreReader,
};

pub const INDEX: &[u8] = &[1, b'x'];

/// Where the parts of a row's key begin.
const WORKFLOW_AT: usize = INDEX.len() + 8;
const KIND_AT: usize = WORKFLOW_AT + 4;
const TIME_AT: usize = KIND_AT + 1;
const ID_AT: usize = TIME_AT + 8;

/// The deleted rows that one search steps over in a list. They take about 2 ms.
const MOST_SKIPPED: usize = 20_000;
/// A new view opens each of the store's sorted runs, which costs as much as reading on through this many rows.
const ROWS_OF_A_SEEK: usize = 200;

/// What a head knows of the index.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct IndexState {
    /// How many runs are evicted. They are counted by slot, so that a split can share the counts out.
    pub evicted: BTreeMap<(HandlerId, Slot), u64>,
    /// The last row that has expired. A new leader goes on from there.
    pub last_expired: Bytes,
    /// If the shard may have endings of format 13, which are not in the index: an age by which they had all ended. It is
    /// the greatest there is until the shard next logs its age.
    pub unindexed_through: Option<Micros>,
}

impl IndexState {
    pub(super) fn note_unindexed_ending(&mut self) {
        self.unindexed_through = Some(Micros::MAX);
    }
}

/// A row's kind is a place in this list, so it may only be added to. The first two are for evicted runs.
const KINDS: [Standing; 5] =
    [Standing::Running, Standing::Cancelling, Standing::Succeeded, Standing::Failed, Standing::Cancelled];

fn hash_of((name, value): (&str, &str)) -> u64 {
    xxh3_64_with_seed(value.as_bytes(), xxh3_64(name.as_bytes()))
}

/// A [`Position`], borrowed from a row's key.
type Place<'a> = (Reverse<WallTime>, &'a [u8], &'a [u8]);

fn place_in(row: &[u8]) -> Option<Place<'_>> {
    let (time, id) = row.get(TIME_AT..)?.split_first_chunk()?;
    Some((Reverse(!WallTime::from_be_bytes(*time)), &row[WORKFLOW_AT..KIND_AT], id))
}

fn position_of((time, workflow, id): Place) -> Position {
    Position { time, key: [Start::KEYS, workflow, id].concat().into() }
}

/// The least key in the list that comes after the position.
fn first_after(list: &[u8], after: Option<&Position>) -> Vec<u8> {
    let Some(Position { time: Reverse(time), key }) = after else { return list.to_vec() };
    let workflow = [Start::KEYS, &list[WORKFLOW_AT..KIND_AT]].concat();
    let id = match workflow[..].cmp(key.get(..workflow.len()).unwrap_or(key)) {
        // No id has this byte.
        Ordering::Less => vec![u8::MAX],
        Ordering::Equal => super::key_after(&key[workflow.len()..]),
        Ordering::Greater => vec![],
    };
    [list, &(!time).to_be_bytes(), &id].concat()
}

/// Runs that a search may want.
#[derive(Default)]
pub struct Candidates {
    /// In no order.
    pub found: Vec<Position>,
    /// If some were left unread, the position up to which none was.
    pub complete_through: Option<Position>,
}

impl Candidates {
    pub fn stop_at(&mut self, last: Position) {
        self.complete_through = Some(self.complete_through.take().into_iter().fold(last, Position::min));
    }
}

/// Goes through a shard's stored rows in order, and skips ahead where asked to.
struct Seeker {
    shard: ShardId,
    rows: Peekable<Box<dyn Iterator<Item = Result<StoredEntry, StoreError>>>>,
}

impl Seeker {
    fn new(shard: ShardId, first: &[u8], store: &mut StoreReader) -> Seeker {
        Seeker { shard, rows: store.view(shard, first).entries.peekable() }
    }

    fn next_if(&mut self, wanted: impl Fn(&[u8]) -> bool, store: &mut StoreReader) -> Option<StoredEntry> {
        store.check(self.rows.next_if(|row| row.as_ref().map_or(true, |(key, _)| wanted(key)))?)
    }

    /// Gives the first key from this one upward, which is then the next.
    fn seek(&mut self, first: &[u8], store: &mut StoreReader) -> Option<Bytes> {
        if (0..ROWS_OF_A_SEEK).all(|_| self.next_if(|key| key < first, store).is_some()) {
            *self = Seeker::new(self.shard, first, store);
            self.next_if(|_| false, store);
        }
        Some(self.rows.peek()?.as_ref().ok()?.0.clone())
    }
}

/// Gives the key of each of the index's rows for the run with this key.
pub fn each_index_row(key: &[u8], (standing, run): (Standing, &Summary), take: impl FnMut(&[u8])) {
    each_row(key, (standing, run.time(standing.has_ended())), run.labels.iter().map(hash_of), take);
}

/// What the index needs of a run that has ended. Its leader knows that, and logs it, so that no replica reads the history.
pub struct IndexFacts<'a> {
    time: WallTime,
    label_hashes: &'a [[u8; 8]],
}

impl<'a> IndexFacts<'a> {
    /// No bytes for a run with no time, which is of format 13.
    pub fn encode(run: &Summary) -> SmallVec<[u8; 32]> {
        let mut facts = SmallVec::new();
        if let Some(time) = run.latest {
            facts.extend_from_slice(&time.to_le_bytes());
            run.labels.iter().for_each(|label| facts.extend_from_slice(&hash_of(label).to_le_bytes()));
        }
        facts
    }

    pub(super) fn read(encoded: &'a [u8]) -> Option<IndexFacts<'a>> {
        let (time, label_hashes) = encoded.as_chunks().0.split_first()?;
        Some(IndexFacts { time: WallTime::from_le_bytes(*time), label_hashes })
    }
}

fn each_row(
    key: &[u8],
    (standing, time): (Standing, WallTime),
    label_hashes: impl Iterator<Item = u64>,
    mut take: impl FnMut(&[u8]),
) {
    let kind = KINDS.iter().position(|&kind| kind == standing).expect("only such runs are rows") as u8;
    let (workflow, id) = key[Start::KEYS.len()..].split_at(KIND_AT - WORKFLOW_AT);
    let mut row = SmallVec::<[u8; 96]>::from_elem(0, ID_AT + id.len());
    let row = &mut row[..];
    row[..INDEX.len()].copy_from_slice(INDEX);
    row[WORKFLOW_AT..KIND_AT].copy_from_slice(workflow);
    row[KIND_AT] = kind;
    row[TIME_AT..ID_AT].copy_from_slice(&(!time).to_be_bytes());
    row[ID_AT..].copy_from_slice(id);
    for hash in label_hashes.chain([0]) {
        row[INDEX.len()..WORKFLOW_AT].copy_from_slice(&hash.to_be_bytes());
        take(row);
    }
}

impl Rows {
    /// Writes the index's rows for the run with this key, or deletes them if there is no `stamp`.
    pub(super) fn index(&mut self, key: &[u8], (standing, run): (Standing, &Summary), stamp: Option<u32>, slot: Slot) {
        codec::with_small(&stamp.unwrap_or(0), |value| {
            each_index_row(key, (standing, run), |row| self.set(row, stamp.and(Some(value)), slot));
        });
    }

    /// Writes the index's rows for a run that has ended.
    pub(super) fn index_ending(
        &mut self,
        key: &[u8],
        (standing, facts): (Standing, IndexFacts),
        stamp: u32,
        slot: Slot,
    ) {
        let hashes = facts.label_hashes.iter().map(|&hash| u64::from_le_bytes(hash));
        codec::with_small(&stamp, |value| {
            each_row(key, (standing, facts.time), hashes, |row| self.set(row, Some(value), slot));
        });
    }

    /// About the first `most` runs of each list whose kind is wanted.
    pub fn search_index(
        &self,
        (search, slots): (&Search, Slots),
        is_wanted: impl Fn(Standing) -> bool,
        most: usize,
        store: &mut StoreReader,
    ) -> Candidates {
        let mut candidates = Candidates::default();
        if !KINDS.into_iter().any(&is_wanted) {
            return candidates;
        }
        let hash = search.labels.first().map_or(0, |(name, value)| hash_of((name, &Labels::kept_part(value))));
        let mut prefix = [INDEX, &hash.to_be_bytes()].concat();
        prefix.extend(search.workflow.into_iter().flat_map(|workflow| workflow.0.to_le_bytes()));
        let is_of_wanted_kind = |row: &[u8]| KINDS.get(usize::from(row[KIND_AT])).is_some_and(|&kind| is_wanted(kind));
        let is_recent = |row: &[u8]| place_in(row).is_some_and(|(Reverse(time), ..)| time >= search.since);

        let (mut stored, mut next_list) = (Seeker::new(self.shard(), &prefix, store), prefix.clone());
        while let Some(row) = stored.seek(&next_list, store).filter(|row| row.starts_with(&prefix))
            && let Some(list) = row.get(..TIME_AT).filter(|list| list[KIND_AT] < u8::MAX)
        {
            next_list = [&list[..KIND_AT], &[list[KIND_AT] + 1]].concat();
            if !is_of_wanted_kind(list) {
                continue;
            }
            stored.seek(&first_after(list, search.after.as_ref()), store);
            let (mut found, mut skipped) = (0, 0);
            while let Some((row, value)) = stored.next_if(|row| row.starts_with(list) && is_recent(row), store) {
                let place = place_in(&row).expect("it has a time");
                if self.unsaved(&row).unwrap_or(value).is_some_and(|value| is_in(slots, &value)) {
                    candidates.found.push(position_of(place));
                    found += 1;
                } else {
                    skipped += 1;
                }
                if found == most || skipped == MOST_SKIPPED {
                    candidates.stop_at(position_of(place));
                    break;
                }
            }
        }

        let unsaved = self.all_unsaved(&prefix, |(row, value)| {
            value.is_some_and(|it| is_in(slots, it)) && is_recent(row) && is_of_wanted_kind(row)
        });
        let is_after = |place: &Place| match &search.after {
            Some(after) if place.0 == after.time => position_of(*place) > *after,
            after => after.as_ref().is_none_or(|after| place.0 > after.time),
        };
        let mut places: Vec<_> = unsaved.filter_map(|(row, _)| place_in(row)).filter(is_after).collect();
        if places.len() > most {
            candidates.stop_at(position_of(*places.select_nth_unstable(most - 1).1));
        }
        candidates.found.extend(places.into_iter().take(most).map(position_of));
        candidates
    }

    /// The workflows that may have runs among the rows. A build need not know them all.
    pub fn workflows(&self, store: &mut StoreReader) -> Vec<HandlerId> {
        let workflow_in =
            |key: &[u8]| Some(HandlerId(u32::from_le_bytes(*key.strip_prefix(Start::KEYS)?.first_chunk()?)));
        let (mut stored, mut next) = (Seeker::new(self.shard(), Start::KEYS, store), Start::KEYS.to_vec());
        let mut workflows = vec![];
        while let Some(workflow) = stored.seek(&next, store).and_then(|key| workflow_in(&key))
            && !workflows.contains(&workflow)
        {
            workflows.push(workflow);
            next = [&Start::key(workflow, "")[..], &[u8::MAX]].concat();
        }
        for workflow in self.unsaved_keys(Start::KEYS).filter_map(workflow_in) {
            workflows.extend((!workflows.contains(&workflow)).then_some(workflow));
        }
        workflows
    }
}
