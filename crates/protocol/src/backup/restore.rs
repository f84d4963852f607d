//! Turning captures into the stores of a new cluster.
//!
//! The old cluster went on after the backup, and the outside remembers what it did. So the calls that the operator
//! lists, and those of the chains that were under way, are put *in doubt*: they go through `resolve`, and never `call`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;

use super::{
    Capture, ListedCall, Part, Survey, Terms,
    ancestry::Legacies,
    install::{head_in, rows_in},
    keys::step_in,
    survey::key_of_last_watermark,
    unmatched_summary,
};
use crate::{
    ChangedRows, HandlerId, Incarnation, Layout, Micros, RunId, SECOND, Settings, ShardId, Slot, StepId, Store,
    StoreChange, StoreError, codec,
    context::Context,
    history::Standing,
    log::{EntryId, Members},
    state_machine::{
        DedupRecord, Doubt, EndedRun, Ending, EvictedRun, Head, Presence, Record, Start, Write, each_index_row,
        labelled,
    },
};

/// A restored cluster starts in one of this many ranges of terms, each of this many terms.
const TERM_RANGE: Incarnation = 1 << 24;
/// A key beyond this is not believed, since it could use up the terms.
const MOST_LISTED_TERM: Incarnation = 1 << 56;

/// Amended rows are saved once they take this much.
const CHECKPOINT_BYTES: usize = 64 << 20;

/// The serial of a leader's first run. Two restores from the same files have the same terms, so in a restored cluster it is
/// random, and they share no run id.
pub(crate) fn first_serial(context: &mut Context) -> u64 {
    if context.settings.restored_shards > 0 { context.random.u64(..1 << 35) } else { 0 }
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the backup has no workflow named `{name}`; choose from {}, or give --new-workflows if it was deployed since", known.join(", "))]
    NoSuchWorkflow { name: String, known: Vec<String> },
    #[error("the backup has no effect named `{name}`; choose from {}, or give --new-workflows if it was deployed since", known.join(", "))]
    NoSuchEffect { name: String, known: Vec<String> },
    #[error("the calls that are listed for `{0}` take over {most} bytes; list only those since the backup, and the fields that matter", most = Terms::MOST_BYTES)]
    LongTerms(String),
    #[error(
        "`{0}` is listed with different calls of one effect; give each an `identity`, with the fields of its input that \
         tell it from the others"
    )]
    AmbiguousTerms(String),
    #[error("this build cannot read the backup ({0}); restore it with the build that made it")]
    Unreadable(#[from] codec::DecodeError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What all shards of one restore share. The same arguments give the same stores, on whichever machine.
pub struct Restoration {
    layout: Layout,
    captures: BTreeMap<ShardId, Capture>,
    /// The highest incarnation in the backup or in a listed key, and how far the new cluster leaps beyond it.
    highest: Incarnation,
    leap: Incarnation,
    in_doubt: BTreeMap<ShardId, Listed>,
    legacies: Legacies,
    /// The steps of listed calls whose outcomes are in the backup.
    answered: BTreeSet<StepId>,
    /// For each shard, the keys that stayed behind in a split, and where.
    delegated: BTreeMap<ShardId, BTreeMap<Bytes, ShardId>>,
    /// The shard where each listed id would start. A run replaces no other mark of its id, so only that one is indexed.
    homes: BTreeMap<Bytes, ShardId>,
}

/// The keys of the workflows that may have called outside after the backup.
type Listed = BTreeMap<Bytes, (Slot, Terms)>;

impl Restoration {
    /// `cluster` is the new cluster's identity. It picks the terms, so that no run id is shared with the old cluster's
    /// future.
    pub fn new(layout: &Layout, captures: impl IntoIterator<Item = Capture>, cluster: &str) -> Restoration {
        let captures: BTreeMap<_, _> = captures.into_iter().map(|capture| (capture.shard, capture)).collect();
        let highest = captures.values().map(|capture| capture.incarnation).max().unwrap_or(0);
        let range = 1 + xxhash_rust::xxh3::xxh3_64(cluster.as_bytes()) % TERM_RANGE;
        let (in_doubt, legacies, answered, delegated, homes) = Default::default();
        Restoration {
            layout: layout.clone(),
            captures,
            highest,
            leap: range * TERM_RANGE,
            in_doubt,
            legacies,
            answered,
            delegated,
            homes,
        }
    }

    /// From now on, [`list_call`](Self::list_call) passes over the calls whose outcomes the survey has found. It must have
    /// read every shard.
    pub fn learn_from(&mut self, survey: &Survey) {
        (self.answered, self.delegated) = (survey.answered(), survey.delegated.clone());
        survey.ended_ids().for_each(|(workflow, id)| self.legacies.note_ended(workflow, id));
    }

    /// Puts every call of these bare ids in doubt, and those of their descendants. Ids that had ended keep their endings.
    ///
    /// The workflow need not be [in the backup](Self::check_workflow), since it may have been deployed afterwards.
    pub fn doubt<'a>(&mut self, workflow: &str, ids: impl Iterator<Item = &'a str>) -> Result<(), RestoreError> {
        self.list(workflow, ids, &Terms::bare())
    }

    /// [`list_call`](Self::list_call), for a call that has neither an identity nor a key.
    pub fn doubt_call(&mut self, run: (&str, &str), effect: &str, input: &str) -> Result<(), RestoreError> {
        self.list_call(run, ListedCall { effect, input, ..ListedCall::default() })
    }

    /// Says that the run with this workflow and id, or a descendant, has made this call.
    pub fn list_call(&mut self, (workflow, id): (&str, &str), call: ListedCall) -> Result<(), RestoreError> {
        let (service, name) = call.effect.split_once('/').ok_or_else(|| self.no_such_effect(call.effect))?;
        match call.key.and_then(step_in) {
            Some(step) if self.answered.contains(&step) => return Ok(()),
            // Keys show the order of tries, so new ones must follow those of an earlier restore of this backup.
            Some(step) if step.run.incarnation < MOST_LISTED_TERM => {
                self.highest = self.highest.max(step.run.incarnation)
            }
            _ => {}
        }
        self.list(workflow, [id].into_iter(), &Terms::of(HandlerId::of(service, name), call))
    }

    fn list<'a>(
        &mut self,
        workflow: &str,
        ids: impl Iterator<Item = &'a str>,
        terms: &Terms,
    ) -> Result<(), RestoreError> {
        let is_captured =
            |service| self.layout.service(service).is_some_and(|it| self.captures.contains_key(&it.shards[0]));
        let named = workflow.split_once('/').filter(|(service, _)| is_captured(service));
        let (service, name) = named.ok_or_else(|| self.no_such_workflow(workflow))?;
        let handler = HandlerId::of(service, name);
        for id in ids {
            let mut mark = |shard, slot| {
                let marks = self.in_doubt.entry(shard).or_default();
                let (_, all) = marks.entry(Start::key(handler, id)).or_insert((slot, Terms::default()));
                all.add(terms);
                if all.bytes() > Terms::MOST_BYTES {
                    return Err(RestoreError::LongTerms(id.into()));
                }
                if all.is_ambiguous() { Err(RestoreError::AmbiguousTerms(id.into())) } else { Ok(()) }
            };
            let (mut shard, slot) = self.layout.address_of(service, id).expect("its service was captured");
            while let Some(heir) = self.layout.heir(shard, self.captures[&shard].depth, slot) {
                // An id that was running at a split stays behind for good, under the slot that never moves.
                mark(shard, self.layout.slots(shard, 0).anchor())?;
                shard = heir;
            }
            mark(shard, slot)?;
            let key = Start::key(handler, id);
            let home = self.delegated.get(&shard).and_then(|keys| keys.get(&key)).copied().unwrap_or(shard);
            self.homes.insert(key, home);
            self.legacies.add(handler, id, terms);
        }
        Ok(())
    }

    /// Fails unless the build that made the backup had this workflow.
    pub fn check_workflow(&self, name: &str) -> Result<(), RestoreError> {
        let is_known = self.captures.values().any(|capture| capture.workflows.iter().any(|known| known == name));
        if is_known { Ok(()) } else { Err(self.no_such_workflow(name)) }
    }

    /// Likewise. Terms that were listed under a mistyped name would never be compared.
    pub fn check_effect(&self, name: &str) -> Result<(), RestoreError> {
        let is_known = self.captures.values().any(|capture| capture.effects.iter().any(|known| known == name));
        if is_known { Ok(()) } else { Err(self.no_such_effect(name)) }
    }

    /// The names of all effects that the backup's build had.
    pub fn effects(&self) -> Vec<String> {
        self.known(|capture| &capture.effects)
    }

    fn no_such_workflow(&self, name: &str) -> RestoreError {
        RestoreError::NoSuchWorkflow { name: name.into(), known: self.known(|capture| &capture.workflows) }
    }

    fn no_such_effect(&self, name: &str) -> RestoreError {
        RestoreError::NoSuchEffect { name: name.into(), known: self.effects() }
    }

    fn known(&self, names: fn(&Capture) -> &Vec<String>) -> Vec<String> {
        self.captures.values().flat_map(names).cloned().collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Takes a store in which the shard's capture has been [installed](super::ShardInstall). Has `make` carry out, for each of
    /// the shard's founders, the changes that turn it into a shard of the new cluster.
    pub fn amend<Error: From<RestoreError>>(
        &self,
        shard: ShardId,
        store: &dyn Store,
        mut make: impl FnMut(StoreChange) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (captured, head) = head_in(store, shard)?;
        let (mut restoring, mut rows) = (self.shard(shard, head.aging.age), ChangedRows::default());
        for row in rows_in(store, shard, Start::KEYS)? {
            let (key, row) = row?;
            restoring.meet(&key, &row)?.into_iter().for_each(|renewed| rows.insert(&key, Some(&renewed)));
            if rows.bytes() >= CHECKPOINT_BYTES {
                make(StoreChange::Checkpoint { rows: Arc::new(std::mem::take(&mut rows)), head: captured.clone() })?;
            }
        }
        make(restoring.finish(head, rows))
    }

    fn shard(&self, shard: ShardId, age: Micros) -> ShardRestoration<'_> {
        ShardRestoration {
            shard,
            anchor: self.layout.slots(shard, 0).anchor(),
            legacies: &self.legacies,
            homes: &self.homes,
            members: Members::founding(&self.layout, shard),
            term: self.highest + self.leap,
            in_doubt: self.in_doubt.get(&shard).cloned().unwrap_or_default(),
            with_rows: BTreeSet::new(),
            age,
        }
    }
}

struct ShardRestoration<'a> {
    shard: ShardId,
    /// The slot that it never gives away.
    anchor: Slot,
    legacies: &'a Legacies,
    homes: &'a BTreeMap<Bytes, ShardId>,
    members: Members,
    term: Incarnation,
    in_doubt: Listed,
    /// Those of them that have ended in the backup, or are evicted there.
    with_rows: BTreeSet<Bytes>,
    age: Micros,
}

impl ShardRestoration<'_> {
    /// A mark that an earlier restore has left is made anew, so that it lasts as long as the others and has all their terms.
    /// An ending is given back with a new stamp, and as listed: its id may have expired since the backup, and have called again.
    fn meet(&mut self, key: &[u8], row: &[u8]) -> Result<Option<Bytes>, RestoreError> {
        if EvictedRun::is_row(row) {
            return self.doubt_evicted_run(row).map(Some);
        }
        let Some((_, terms)) = self.in_doubt.get_mut(key) else { return Ok(None) };
        if let Some(earlier) = Ending::doubt_in(row) {
            terms.add(&earlier);
            return Ok(None);
        }
        self.with_rows.insert(Bytes::copy_from_slice(key));
        let mut label = row;
        let mut ended: EndedRun = codec::take(&mut label)?;
        ended.listed = Some(ended.listed.map(Terms::or_bare).unwrap_or_default());
        ended.listed.iter_mut().for_each(|listed| listed.add(terms));
        let mut row = vec![];
        Ending::append_stamped(&codec::encode(&ended), self.age, &mut row);
        Ok(Some([&row, label].concat().into()))
    }

    fn doubt_evicted_run(&mut self, row: &[u8]) -> Result<Bytes, RestoreError> {
        let mut label = row;
        let mut run = EvictedRun::take(&mut label)?;
        let (original, (start, steps)) = (run.original, run.start_and_steps());
        let start = if crate::mutant("restore-trusts-evicted-runs") { &mut start.clone() } else { start };
        doubt_run(start, StepId { run: original, position: steps }, &self.in_doubt, self.legacies);
        self.with_rows.extend(self.in_doubt.contains_key(&start.key).then(|| start.key.clone()));
        Ok([&run.row(), label].concat().into())
    }

    fn finish(self, mut head: Head, mut rows: ChangedRows) -> StoreChange {
        for (key, (slot, terms)) in self.in_doubt.iter().filter(|(key, _)| !self.with_rows.contains(*key)) {
            rows.insert(key, Some(&labelled(&Ending::doubt(head.aging.age, terms), *slot)));
            if self.homes.get(key) == Some(&self.shard) {
                let stamp = labelled(&codec::encode(&(head.aging.age.div_ceil(SECOND) as u32)), *slot);
                each_index_row(key, (Standing::Failed, &unmatched_summary()), |row| rows.insert(row, Some(&stamp)));
            }
        }
        if let Some(watermark) = head.watermarks.get(&self.shard) {
            rows.insert(
                &key_of_last_watermark(head.last.term),
                Some(&labelled(&codec::encode(watermark), self.anchor)),
            );
        }
        doubt_live_runs(&mut head, &self.in_doubt, self.legacies);
        // This changes rows behind a split's back, so one that was under way starts over.
        head.resident.split = Default::default();
        // The captured incarnation ends here. Its undecided actions stay, for the other shards' cuts to decide.
        head.cuts.push((head.last.term, head.last.index));
        head.carrying.keep_only_exceptions();
        head.last = EntryId { term: self.term, index: head.last.index + 1 };
        (head.members, head.presence) = (self.members.clone(), Presence::Member);
        StoreChange::Checkpoint { rows: Arc::new(rows), head: codec::encode(&head) }
    }
}

impl Capture {
    /// Stands in for a shard whose service was added after the backup, with its parts. The shard is then restored like any
    /// other, and so can keep the calls that are listed for its workflows.
    pub fn of_empty_shard(layout: &Layout, shard: ShardId) -> (Capture, Vec<Bytes>) {
        let last = EntryId { term: 1, index: 1 };
        let head = codec::encode(&Head { last, ..Head::empty(Members::founding(layout, shard)) });
        let (layout_version, (depth, retention, workflows, effects)) = (layout.version, Default::default());
        let capture = Capture { shard, incarnation: last.term, depth, layout_version, retention, workflows, effects };
        (capture, [Part::Head(head), Part::End].iter().map(codec::encode).collect())
    }
}

impl Head {
    /// Whether it is as a restore left it. No other head comes without a log, or before its cluster has had a coordinator.
    pub(crate) fn is_as_restored(&self, shard: ShardId, settings: &Settings) -> bool {
        let cut = self.cuts.last().map(|&(term, index)| EntryId { term, index });
        settings.is_restored(shard) && cut.is_some_and(|cut| self.last.is_a_restore_after(cut))
    }
}

impl EntryId {
    /// Given the ends of two terms in a row. A restore leaps to a term of its own, which has one entry.
    pub(crate) fn is_a_restore_after(self, before: EntryId) -> bool {
        before.index + 1 == self.index && before.term.saturating_add(TERM_RANGE) <= self.term
    }
}

/// `next` is the first step that the run had not asked for in the backup, by the run's original id.
fn doubt_run(start: &mut Start, next: StepId, listed: &Listed, legacies: &Legacies) {
    let own = listed.get(&start.key).map(|(_, terms)| terms.clone());
    start.is_listed |= own.is_some();
    let mut terms = own.unwrap_or_default();
    legacies.hand_down(&start.ancestors, &mut terms);
    terms.note_senders(next);
    start.terms.add(&terms);
    start.doubt = match start.doubt {
        _ if start.terms.is_open_ended() => Doubt::BegunAgain,
        Doubt::None | Doubt::Before(_) => Doubt::Before(next.position),
        lasting => lasting,
    };
}

fn doubt_live_runs(head: &mut Head, listed: &Listed, legacies: &Legacies) {
    let mut asked: BTreeMap<RunId, u32> = head.runs.iter().map(|(id, run)| (id, run.step_digest.steps)).collect();
    for Record { origin, writes, .. } in head.undecided.values().map(|action| action.record()) {
        for (write, origin) in writes.iter().zip(origin.iter().cycle()) {
            if let Write::Asked(digest) = write {
                let steps = asked.entry(origin.run).or_default();
                *steps = digest.steps.max(*steps);
            }
        }
    }
    let doubt = |run, start: &mut Start| {
        let (original, steps) = (head.resident.originals.get(&run).unwrap_or(&run), asked.get(&run).unwrap_or(&0));
        doubt_run(start, StepId { run: *original, position: *steps }, listed, legacies);
    };
    // The cluster went on after its backup, and may have made those calls under later intents.
    head.never_called.clear();
    for id in head.runs.ids() {
        let mut run = head.runs.get(&id).expect("it was just listed");
        doubt(id, &mut run.start);
        head.runs.insert(id, run);
    }
    head.undecided.rewrite(|record| {
        match (record.writes.first_mut(), record.origin) {
            (Some(Write::Start(start)), Some(origin)) => doubt(origin.run, start),
            // It may have been rolled back since, and the step done again with another input.
            (Some(Write::Remember { dedup: DedupRecord::Intent { caller, .. }, .. }), _) => caller.is_restored = true,
            _ => return false,
        }
        true
    });
}
