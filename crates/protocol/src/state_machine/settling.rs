//! Carrying out verdicts: a settled action's parts take effect, and a discarded action is only counted.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{
    Aging, ApplyContext, EndedRun, Ending, Label, Nonsense, Origin, SavedRun, Start, StateMachine, StepDigest, Write,
    action::{ActionView, Change, Part, RowWrite},
};
use crate::{
    Failure, RunId, StepId, codec,
    history::{Standing, Summary, append_lines_of},
};

impl StateMachine {
    /// Settles the undecided actions from `first`, which must be one, up to `end`.
    pub(super) fn settle_range(&mut self, first: u64, end: u64, context: &mut ApplyContext) -> Result<(), Nonsense> {
        if end > self.head.next_number {
            return Err(Nonsense::StrayVerdict);
        }
        let mut next = Some(first);
        while let Some(number) = next {
            self.settle(number, |_| {}, context)?;
            next = self.head.undecided.first_from(number + 1).filter(|&next| next < end);
        }
        Ok(())
    }

    /// `on_escrow` is shown each change of a counter or a pool.
    #[inline]
    pub fn settle(
        &mut self,
        number: u64,
        mut on_escrow: impl FnMut(RowWrite),
        context: &mut ApplyContext,
    ) -> Result<(), Nonsense> {
        let bytes = self.head.undecided.remove(number).ok_or(Nonsense::StrayVerdict)?;
        let ActionView { origin, slot, mut parts } = ActionView::of(&bytes)?;
        let run = || origin.map(|origin| origin.run).ok_or(Nonsense::NoRun);
        let mut leftovers: &[u8] = &[];
        while let Some(part) = parts.try_next()? {
            match part {
                Part::Row(row @ RowWrite { key, is_own, change }) => {
                    let label = Label { slot, is_own };
                    match change {
                        Change::Set(value) => self.rows.set(key, value, label),
                        Change::Add(amount) => self.rows.add(key, amount, label, context.store),
                        Change::Mark { items, taken } => {
                            self.rows.mark(key, &items.decode(), taken, label, context.store)
                        }
                    }
                    if !matches!(change, Change::Set(_)) {
                        on_escrow(row);
                    }
                }
                Part::DedupRecord { .. } if self.head.is_over(run()?) => {}
                Part::DedupRecord { position, encoded } => {
                    self.head.dedup_records.push(StepId { run: run()?, position }, bytes.slice_ref(encoded));
                }
                // A line after the end would be a leader's mistake, but once committed it must not stop every replica.
                Part::JournalLine(line) => {
                    self.head.runs.get_mut(&run()?).into_iter().for_each(|run| run.journal.extend_from_slice(line));
                }
                Part::RunChange(encoded) => self.change_run(run()?, encoded, &mut leftovers, context)?,
            }
        }
        Ok(())
    }

    /// `leftovers` are kept from one part of an action for the end that follows it.
    fn change_run<'a>(
        &mut self,
        run: RunId,
        encoded: &'a [u8],
        leftovers: &mut &'a [u8],
        context: &mut ApplyContext,
    ) -> Result<(), Nonsense> {
        match codec::take::<Write<&[u8]>>(&mut &*encoded)? {
            Write::Start(start) => {
                Start::try_id_in(&start.key).ok_or(Nonsense::BadKey)?;
                let saved = SavedRun { start: *start, journal: vec![], step_digest: StepDigest::default() };
                self.head.runs.insert(run, saved);
            }
            Write::Inherit(inheritance) => {
                self.retire_predecessor(inheritance.lineage, context);
                self.head.runs.get_mut(&run).ok_or(Nonsense::NoRun)?.journal.extend_from_slice(encoded);
            }
            Write::Asked(digest) => self.head.runs.get_mut(&run).into_iter().for_each(|run| run.step_digest = digest),
            Write::Leftovers(appendix) => *leftovers = appendix,
            Write::End(ending) => {
                if let Some(ended) = self.head.remove_run(run) {
                    self.store_ending(&ended, ending, leftovers, context)?;
                }
            }
            _ => return Err(super::action::Malformed.into()),
        }
        Ok(())
    }

    fn store_ending(
        &mut self,
        SavedRun { start, journal, .. }: &SavedRun,
        ending: &[u8],
        leftovers: &[u8],
        context: &ApplyContext,
    ) -> Result<(), Nonsense> {
        // Nobody could see the ending until now, however long ago it was logged.
        let ending = Ending::stamped_from(ending, self.head.aging.age.saturating_add(Aging::MOST_UNLOGGED));
        let (mut row, slot) = (EndedRun::row(&ending, start, leftovers), self.label_for(start.id(), context.layout));
        let history_at = row.len();
        for write in codec::decode_all::<Write<&[u8]>>(journal) {
            append_lines_of(&write?, &mut row);
        }
        let summary = Summary::of(&row[history_at..]);
        if summary.latest.is_some() {
            let (stamp, outcome): (u32, Result<&[u8], Failure>) = codec::take(&mut &ending[..])?;
            self.rows.index(&start.key, (Standing::of_end(outcome.as_ref().err()), &summary), Some(stamp), slot);
        } else {
            // The end was logged in format 13, which left the run's last result out.
            row.truncate(history_at);
            self.head.resident.index.note_unindexed_ending();
        }
        self.rows.set(&start.key, Some(&row), slot);
        Ok(())
    }

    /// One cut is one rollback of a run, however many of its attempts lose work by it.
    pub(super) fn discard(&mut self, numbers: Vec<u64>, is_one_cut: bool) -> Result<(), Nonsense> {
        let mut counted = BTreeSet::new();
        for number in numbers {
            let bytes: Bytes = self.head.undecided.remove(number).ok_or(Nonsense::StrayVerdict)?;
            if let Some(origin) = ActionView::of(&bytes)?.origin
                && !self.head.is_over(origin.run)
            {
                let (attempts, bit) =
                    (self.head.discarded.entry(origin.run).or_default(), Origin::attempt_bit(origin.attempt));
                if *attempts & bit == 0 && (!is_one_cut || counted.insert(origin.run)) {
                    *attempts |= bit;
                }
            }
        }
        Ok(())
    }
}
