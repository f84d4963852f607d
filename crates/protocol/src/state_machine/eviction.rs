//! What is stored when a sleeping run is evicted from memory, and when it is reloaded.
//!
//! ```text
//! its ending's key                       the run                  the lookup that every start makes anyway finds it
//! 1, 'a', workflow, alarm, original id   its key                  if it has a timer
//! 1, 'j', original id, number            a piece of its journal   if that is too long for the first row
//! ```
//!
//! It is also in [the index](super::run_index). All have the slot of the run's id, so a split moves them like any rows.
//!
//! Low watermarks pass an evicted run, so that services forget its steps. It is therefore reloaded under a new [`RunId`].
//! The one that it started under is its *original id*, and is all that applications and external systems see.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    ApplyContext, EndedRun, Ending, Holder, Nonsense, SavedRun, SplitProgress, Start, StateMachine,
    run_index::IndexState,
};
use crate::{
    HandlerId, RunId, Slot, StepId, WallTime,
    backup::Terms,
    codec,
    history::{Standing, Summary},
    store_reader::StoreReader,
};

/// A client's poll reads the first row, so that holds only a short journal.
const INLINE_JOURNAL_BYTES: usize = 4 << 10;
const JOURNAL_PIECE_BYTES: usize = 256 << 10;

/// These are no actions: they involve only what has settled, and are lost only with their log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Eviction {
    Evict {
        run: RunId,
        sleep: Sleep,
    },
    Reload {
        key: Bytes,
        as_run: RunId,
    },
    /// Replaces any subscription of the same step.
    Subscribe {
        key: Bytes,
        subscriber: Subscriber,
    },
    Unsubscribe {
        key: Bytes,
        step: StepId,
    },
    /// A run has joined the workflow with this key, or has been refused its id.
    Hold {
        key: Bytes,
        holder: Holder,
    },
    /// The latest of those has ended.
    Release {
        key: Bytes,
    },
}

/// What only the leader knows of a run that it evicts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sleep {
    pub alarm: Option<WallTime>,
    /// The positions of the children that it awaits.
    pub children: Vec<u32>,
    /// One bit for each attempt of which work was discarded.
    pub discarded: u64,
    pub is_cancelled: bool,
    pub summary: Summary,
}

impl Sleep {
    fn as_indexed(&self) -> (Standing, &Summary) {
        (if self.is_cancelled { Standing::Cancelling } else { Standing::Running }, &self.summary)
    }
}

/// A step that must be told when a workflow has ended, since its run may be evicted and then asks no more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscriber {
    /// By its run's original id.
    pub step: StepId,
    /// Of that run.
    pub key: Bytes,
    /// That run and those that wait for it, for finding deadlocks. Empty once it has stopped waiting.
    pub waiters: Vec<RunId>,
}

/// The last part of a head of format 14.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Resident {
    /// The original ids of the head's runs that have been reloaded.
    pub originals: BTreeMap<RunId, RunId>,
    /// By the key of a workflow that is in the head or has ended. An ending is kept as long as it has any.
    pub subscribers: BTreeMap<Bytes, Vec<Subscriber>>,
    pub index: IndexState,
    /// Just after the latest fence of a listing. It is stored after the rest, once runtime version 23 has set it.
    #[serde(skip)]
    pub earliest_stamp: WallTime,
    /// It is stored after that. Heads of format 14 lack it.
    #[serde(skip)]
    pub split: SplitProgress,
    /// In seconds, by what the table's keys begin with. They are stored last.
    #[serde(skip)]
    pub lifetimes: BTreeMap<Bytes, u32>,
}

impl Resident {
    /// As a string of bytes, so that [`read`](Self::read) can tell a missing part from a malformed one.
    pub(super) fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = vec![];
        codec::append(self, &mut bytes);
        codec::append(&(self.earliest_stamp, &self.split, &self.lifetimes), &mut bytes);
        serializer.serialize_bytes(&bytes)
    }

    /// A head of format 13 ends before this part.
    pub(super) fn read<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Resident, D::Error> {
        let Ok(mut encoded) = <&[u8]>::deserialize(deserializer) else {
            let mut resident = Resident::default();
            resident.index.note_unindexed_ending();
            return Ok(resident);
        };
        let resident = codec::take(&mut encoded).map_err(serde::de::Error::custom)?;
        let earliest_stamp = codec::take(&mut encoded).unwrap_or(0);
        let split = codec::take(&mut encoded).unwrap_or_default();
        Ok(Resident { earliest_stamp, split, lifetimes: codec::take(&mut encoded).unwrap_or_default(), ..resident })
    }

    pub fn subscribers_of(&self, key: &[u8]) -> &[Subscriber] {
        self.subscribers.get(key).map_or(&[], Vec::as_slice)
    }

    pub(super) fn subscribe(&mut self, key: Bytes, subscriber: Subscriber) {
        subscriber.join(self.subscribers.entry(key).or_default());
    }
}

impl Subscriber {
    fn join(self, others: &mut Vec<Subscriber>) {
        others.retain(|other| other.step != self.step);
        others.push(self);
    }
}

#[derive(Serialize, Deserialize)]
pub struct EvictedRun {
    pub original: RunId,
    pub sleep: Sleep,
    pub subscribers: Vec<Subscriber>,
    /// Its journal is empty if that is in pieces.
    saved: SavedRun,
    journal_pieces: u32,
}

impl EvictedRun {
    pub const ALARMS: &[u8] = &[1, b'a'];
    const JOURNALS: &[u8] = &[1, b'j'];

    /// Where an ending has its stamp and the number of its outcome's variant. No shard gets old enough to expire this.
    const MARK: (u32, u32) = (u32::MAX, 4);

    pub fn is_row(row: &[u8]) -> bool {
        codec::decode(row) == Ok(Self::MARK)
    }

    /// For a row that [`is_row`](Self::is_row). Leaves its label, if it has one.
    pub fn take(row: &mut &[u8]) -> Result<EvictedRun, codec::DecodeError> {
        codec::take::<((u32, u32), _)>(row).map(|(_, run)| run)
    }

    pub fn row(&self) -> Bytes {
        codec::encode(&(Self::MARK, self))
    }

    pub fn start(&self) -> &Start {
        &self.saved.start
    }

    /// For a restore: the start, and how many steps the run has asked for.
    pub fn start_and_steps(&mut self) -> (&mut Start, u32) {
        (&mut self.saved.start, self.saved.step_digest.steps)
    }

    /// What the keys of this workflow's alarms begin with.
    pub fn alarms_of(workflow: HandlerId) -> Vec<u8> {
        [Self::ALARMS, &workflow.0.to_be_bytes()].concat()
    }

    pub fn alarm_key(workflow: HandlerId, alarm: WallTime, original: RunId) -> Bytes {
        [&Self::alarms_of(workflow)[..], &alarm.to_be_bytes(), &sortable(original)].concat().into()
    }

    pub fn alarm_in(key: &[u8]) -> Option<(HandlerId, WallTime)> {
        let (workflow, rest) = key.strip_prefix(Self::ALARMS)?.split_first_chunk()?;
        Some((HandlerId(u32::from_be_bytes(*workflow)), WallTime::from_be_bytes(*rest.first_chunk()?)))
    }

    fn journal_keys(&self) -> impl Iterator<Item = Vec<u8>> {
        (0..self.journal_pieces).map(|piece| [Self::JOURNALS, &sortable(self.original), &piece.to_be_bytes()].concat())
    }

    fn alarm_row(&self) -> Option<Bytes> {
        self.sleep.alarm.map(|alarm| Self::alarm_key(self.start().workflow(), alarm, self.original))
    }
}

fn sortable(RunId { home, incarnation, serial }: RunId) -> Vec<u8> {
    [&home.0.to_be_bytes()[..], &incarnation.to_be_bytes(), &serial.to_be_bytes()].concat()
}

/// What the rows say of a workflow's id that has no run in memory.
pub enum Stored {
    /// With what a restore has listed, if it put the id in doubt.
    Nothing(Option<Terms>),
    Evicted(Box<EvictedRun>),
    Ended(Box<EndedRun>),
}

impl StateMachine {
    pub fn stored(&self, key: &[u8], store: &mut StoreReader) -> Stored {
        self.decode_stored(self.rows.get_once(key, store), store)
    }

    /// `None` if the row is cold.
    pub fn try_stored(&self, key: &[u8], store: &mut StoreReader) -> Option<Stored> {
        self.rows.try_get_once(key, store).map(|row| self.decode_stored(row, store))
    }

    fn decode_stored(&self, row: Option<Bytes>, store: &mut StoreReader) -> Stored {
        let Some(row) = row else { return Stored::Nothing(None) };
        let decoded = match Ending::doubt_in(&row) {
            Some(terms) => Ok(Stored::Nothing(Some(terms))),
            None if EvictedRun::is_row(&row) => EvictedRun::take(&mut &row[..]).map(Box::new).map(Stored::Evicted),
            None => EndedRun::decode(&row).map(Box::new).map(Stored::Ended),
        };
        store.decoded(self.shard, decoded).unwrap_or(Stored::Nothing(None))
    }

    pub fn evicted(&self, key: &[u8], store: &mut StoreReader) -> Option<Box<EvictedRun>> {
        if let Stored::Evicted(run) = self.stored(key, store) { Some(run) } else { None }
    }

    /// The run with all of its journal. If that cannot be read, the store has been told.
    pub fn read_whole(&self, run: &EvictedRun, store: &mut StoreReader) -> Option<SavedRun> {
        let mut saved = run.saved.clone();
        for key in run.journal_keys() {
            let Some(piece) = self.rows.get_once(&key, store) else {
                store.reject(self.shard, "a piece of an evicted run's journal is missing".into());
                return None;
            };
            saved.journal.extend_from_slice(&piece);
        }
        Some(saved)
    }

    pub(super) fn apply_eviction(&mut self, change: Eviction, context: &mut ApplyContext) -> Result<(), Nonsense> {
        match change {
            Eviction::Evict { run, sleep } => self.evict(run, sleep, context)?,
            Eviction::Reload { key, as_run } => {
                // A leader's read may have failed, which must stop its replica and not its thread.
                if self.reload(&key, as_run, self.label_of_key(&key, context)?, context.store).is_none() {
                    context.store.reject(self.shard, "a run is reloaded that is not among the evicted".into());
                }
            }
            Eviction::Subscribe { key, subscriber } => {
                let slot = self.label_of_key(&key, context)?;
                match self.evicted(&key, context.store) {
                    Some(mut run) => {
                        subscriber.join(&mut run.subscribers);
                        self.rows.set(&key, Some(&run.row()), slot);
                    }
                    None => self.head.resident.subscribe(key, subscriber),
                }
            }
            Eviction::Hold { key, holder } => self.push_holder(&key, &holder, context),
            Eviction::Release { key } => self.pop_holder(&key, context),
            Eviction::Unsubscribe { key, step } => {
                let mut others = self.head.resident.subscribers.remove(&key).unwrap_or_default();
                others.retain(|other| other.step != step);
                self.head.resident.subscribers.extend((!others.is_empty()).then_some((key, others)));
            }
        }
        Ok(())
    }

    fn evict(&mut self, id: RunId, sleep: Sleep, context: &ApplyContext) -> Result<(), Nonsense> {
        let original = self.head.original_of(id);
        let mut saved = self.head.remove_run(id).ok_or(Nonsense::NoRun)?.decode();
        let (key, slot) = (saved.start.key.clone(), self.label_of_key(&saved.start.key, context)?);
        let long = if saved.journal.len() > INLINE_JOURNAL_BYTES { std::mem::take(&mut saved.journal) } else { vec![] };
        let pieces = long.chunks(JOURNAL_PIECE_BYTES);
        let run = EvictedRun {
            original,
            sleep,
            subscribers: self.head.resident.subscribers.remove(&key).unwrap_or_default(),
            saved,
            journal_pieces: pieces.len() as u32,
        };
        run.journal_keys().zip(pieces).for_each(|(row, piece)| self.rows.set(&row, Some(piece), slot));
        run.alarm_row().into_iter().for_each(|row| self.rows.set(&row, Some(&key), slot));
        self.rows.index(&key, run.sleep.as_indexed(), Some(EvictedRun::MARK.0), slot);
        *self.head.resident.index.evicted.entry((run.start().workflow(), slot)).or_default() += 1;
        self.rows.set(&key, Some(&run.row()), slot);
        Ok(())
    }

    fn reload(&mut self, key: &Bytes, id: RunId, slot: Slot, store: &mut StoreReader) -> Option<()> {
        let run = self.evicted(key, store)?;
        self.head.runs.insert(id, self.read_whole(&run, store)?);
        run.journal_keys().for_each(|row| self.rows.set(&row, None, slot));
        run.alarm_row().into_iter().for_each(|row| self.rows.set(&row, None, slot));
        self.rows.index(key, run.sleep.as_indexed(), None, slot);
        let counts = &mut self.head.resident.index.evicted;
        counts.entry((run.start().workflow(), slot)).and_modify(|count| *count = count.saturating_sub(1));
        self.rows.set(key, None, slot);
        self.head.resident.originals.insert(id, run.original);
        self.head.discarded.extend((run.sleep.discarded != 0).then_some((id, run.sleep.discarded)));
        run.subscribers.into_iter().for_each(|subscriber| self.head.resident.subscribe(key.clone(), subscriber));
        Some(())
    }
}
