//! Turning captures into the stores of a new cluster.
//!
//! The old cluster went on after the backup, and the outside remembers what it did. So every run that may have got
//! further there is put *in doubt*, which sends its effects through `resolve` and never through `call`.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;

use super::{Capture, Part};
use crate::{
    ChangedRows, HandlerId, Incarnation, Layout, Settings, ShardId, Slot, StoreChange, codec,
    log::{EntryId, Members},
    state_machine::{DedupRecord, Doubt, Ending, Head, Presence, Start, Write, labelled},
};

/// A restored cluster starts in one of this many ranges of terms, each of this many terms.
const TERM_RANGE: Incarnation = 1 << 24;

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the backup has no workflow named `{name}`; choose from {}, or give --new-workflows if it was deployed since", known.join(", "))]
    NoSuchWorkflow { name: String, known: Vec<String> },
    #[error("this build cannot read the backup ({0}); restore it with the build that made it")]
    Unreadable(#[from] codec::DecodeError),
}

/// What all shards of one restore share. The same arguments give the same stores, on whichever machine.
pub struct Restoration {
    layout: Layout,
    captures: BTreeMap<ShardId, Capture>,
    term: Incarnation,
    /// By shard, the keys of the workflows that were started after the backup.
    in_doubt: BTreeMap<ShardId, BTreeMap<Bytes, Slot>>,
}

impl Restoration {
    /// `cluster` is the new cluster's identity. It picks the terms, so that run ids are shared neither with the old
    /// cluster's future nor with another restore of the same backup.
    pub fn new(layout: &Layout, captures: impl IntoIterator<Item = Capture>, cluster: &str) -> Restoration {
        let captures: BTreeMap<_, _> = captures.into_iter().map(|capture| (capture.shard, capture)).collect();
        let highest = captures.values().map(|capture| capture.incarnation).max().unwrap_or(0);
        let range = 1 + xxhash_rust::xxh3::xxh3_64(cluster.as_bytes()) % TERM_RANGE;
        let term = highest + range * TERM_RANGE;
        Restoration { layout: layout.clone(), captures, term, in_doubt: BTreeMap::new() }
    }

    /// If a workflow is ever started under one of these ids, it is in doubt. Ids that had ended keep their endings.
    ///
    /// The workflow need not be [in the backup](Self::check_workflow), since it may have been deployed afterwards.
    pub fn doubt<'a>(&mut self, workflow: &str, ids: impl Iterator<Item = &'a str>) -> Result<(), RestoreError> {
        let is_captured =
            |service| self.layout.service(service).is_some_and(|it| self.captures.contains_key(&it.shards[0]));
        let named = workflow.split_once('/').filter(|(service, _)| is_captured(service));
        let (service, name) = named.ok_or_else(|| self.no_such_workflow(workflow))?;
        let handler = HandlerId::of(service, name);
        for id in ids {
            let (mut shard, slot) = self.layout.address_of(service, id).expect("its service was captured");
            while let Some(heir) = self.layout.heir(shard, self.captures[&shard].depth, slot) {
                // An id that was running at a split stays behind for good, under the slot that never moves.
                let anchor = self.layout.slots(shard, 0).anchor();
                self.in_doubt.entry(shard).or_default().insert(Start::key(handler, id), anchor);
                shard = heir;
            }
            self.in_doubt.entry(shard).or_default().insert(Start::key(handler, id), slot);
        }
        Ok(())
    }

    /// Fails unless the build that made the backup had this workflow.
    pub fn check_workflow(&self, name: &str) -> Result<(), RestoreError> {
        let is_known = self.captures.values().any(|capture| capture.workflows.iter().any(|known| known == name));
        if is_known { Ok(()) } else { Err(self.no_such_workflow(name)) }
    }

    fn no_such_workflow(&self, name: &str) -> RestoreError {
        let mut known: Vec<String> = self.captures.values().flat_map(|capture| &capture.workflows).cloned().collect();
        known.sort_unstable();
        known.dedup();
        RestoreError::NoSuchWorkflow { name: name.into(), known }
    }

    /// For one of the shard's founders, whose store must be given [`StoreChange::BeginInstall`] first.
    pub fn shard(&self, shard: ShardId) -> ShardRestoration {
        ShardRestoration {
            members: Members::founding(&self.layout, shard),
            term: self.term,
            in_doubt: self.in_doubt.get(&shard).cloned().unwrap_or_default(),
            head: vec![],
            unsaved: ChangedRows::default(),
        }
    }
}

pub struct ShardRestoration {
    members: Members,
    term: Incarnation,
    in_doubt: BTreeMap<Bytes, Slot>,
    head: Vec<u8>,
    unsaved: ChangedRows,
}

impl ShardRestoration {
    /// Takes the capture's next part, and gives the changes to make to the store.
    pub fn take(&mut self, part: &[u8]) -> Result<Vec<StoreChange>, RestoreError> {
        match codec::decode(part)? {
            Part::Head(bytes) => self.head.extend_from_slice(&bytes),
            Part::Unsaved(rows) => rows.iter().for_each(|(key, value)| self.unsaved.insert(key, value.as_deref())),
            Part::Stored(rows) => {
                let kept = rows.iter().filter(|(key, _)| self.unsaved.get(key).is_none());
                kept.for_each(|(key, _)| _ = self.in_doubt.remove(key));
                return Ok(vec![StoreChange::InstallRows(rows)]);
            }
            Part::End => return self.finish(),
        }
        Ok(vec![])
    }

    fn finish(&mut self) -> Result<Vec<StoreChange>, RestoreError> {
        let mut head: Head = codec::decode(&self.head)?;
        let mut rows = std::mem::take(&mut self.unsaved);
        for (key, slot) in std::mem::take(&mut self.in_doubt) {
            if rows.get(&key).flatten().is_none() {
                rows.insert(&key, Some(&labelled(&Ending::doubt(head.aging.age), slot)));
            }
        }
        doubt_live_runs(&mut head);
        // The captured incarnation ends here. Its undecided actions stay, for the other shards' cuts to decide.
        head.cuts.push((head.last.term, head.last.index));
        head.last = EntryId { term: self.term, index: head.last.index + 1 };
        (head.members, head.presence) = (self.members.clone(), Presence::Member);

        let head = codec::encode(&head);
        let install = StoreChange::FinishInstall { head: head.clone() };
        Ok(vec![install, StoreChange::Checkpoint { rows: Arc::new(rows), head }])
    }
}

impl Head {
    /// Whether it is as a restore left it. No other head comes without a log, or before its cluster has had a coordinator.
    pub(crate) fn is_as_restored(&self, shard: ShardId, settings: &Settings) -> bool {
        let is_just_before = |&(term, index): &(Incarnation, u64)| {
            index + 1 == self.last.index && term.saturating_add(TERM_RANGE) <= self.last.term
        };
        settings.is_restored(shard) && self.cuts.last().is_some_and(is_just_before)
    }
}

fn doubt_live_runs(head: &mut Head) {
    // The cluster went on after its backup, and may have made those calls under later intents.
    head.never_called.clear();
    head.runs.values_mut().for_each(|run| run.start.doubt = run.start.doubt.max(Doubt::Continued));
    for action in head.undecided.values_mut() {
        let mut record = action.record();
        match record.writes.first_mut() {
            Some(Write::Start(start)) => start.doubt = start.doubt.max(Doubt::Continued),
            // It may have been rolled back since, and the step done again with another input.
            Some(Write::Remember { dedup: DedupRecord::Intent { caller, .. }, .. }) => caller.is_restored = true,
            _ => continue,
        }
        action.replace_record(&record);
    }
}
