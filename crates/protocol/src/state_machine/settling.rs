//! Carrying out verdicts: a settled action's parts take effect, and a discarded action is only counted.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{
    Aging, ApplyContext, EncodedRun, Ending, Label, Nonsense, Origin, Start, StateMachine, Write,
    action::{ActionView, Change, Part, RowWrite},
};
use crate::{
    Failure, RunId, StepId, codec,
    history::{Standing, append_lines_of},
};

const SHORT_HISTORY_BYTES: usize = 160;

impl StateMachine {
    /// Settles the undecided actions from `first`, which must be one, up to `end`.
    pub(super) fn settle_range(&mut self, first: u64, end: u64, context: &mut ApplyContext) -> Result<(), Nonsense> {
        if end > self.head.next_number {
            return Err(Nonsense::StrayVerdict);
        }
        let (mut next, mut entry) = (Some(first), Bytes::new());
        while let Some(number) = next {
            next = self.head.undecided.first_from(number + 1).filter(|&next| next < end);
            next.into_iter().for_each(|next| self.head.undecided.at(next).prefetch());
            self.settle(number, &mut entry, |_| {}, context)?;
        }
        Ok(())
    }

    /// `on_escrow` is shown each change of a counter or a pool. `entry` may be any bytes: the caller keeps it from one action to
    /// the next, so that an entry is taken from the tail once for all its actions.
    #[inline]
    pub fn settle(
        &mut self,
        number: u64,
        entry: &mut Bytes,
        mut on_escrow: impl FnMut(RowWrite),
        context: &mut ApplyContext,
    ) -> Result<(), Nonsense> {
        let range = self.head.undecided.remove(number, entry).ok_or(Nonsense::StrayVerdict)?;
        let ActionView { origin, slot, mut parts } = ActionView::of(&entry[range])?;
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
                    self.head.dedup_records.push(StepId { run: run()?, position }, entry, encoded);
                }
                // A line after the end would be a leader's mistake, but once committed it must not stop every replica.
                Part::JournalLine(line) => {
                    self.head.runs.get_mut(run()?).into_iter().for_each(|run| run.journal.extend_from_slice(line));
                }
                Part::RunChange(encoded) if let Some(start) = Write::start_in(encoded) => {
                    Start::try_id_in(codec::take(&mut &*start)?).ok_or(Nonsense::BadKey)?;
                    self.head.runs.begin(run()?, start, parts.size());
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
            Write::Inherit(inheritance) => {
                self.retire_predecessor(inheritance.lineage, context);
                self.head.runs.get_mut(run).ok_or(Nonsense::NoRun)?.journal.extend_from_slice(encoded);
            }
            Write::Asked(digest) => self.head.runs.get_mut(run).into_iter().for_each(|run| run.step_digest = digest),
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
        run: &EncodedRun,
        ending: &[u8],
        leftovers: &[u8],
        context: &ApplyContext,
    ) -> Result<(), Nonsense> {
        let (key, mut row) =
            (run.key()?, Vec::with_capacity(ending.len() + run.start_bytes() + leftovers.len() + SHORT_HISTORY_BYTES));
        let slot = self.label_of_key(key, context)?;
        // Nobody could see the ending until now, however long ago it was logged.
        Ending::append_stamped(ending, self.head.aging.age.saturating_add(Aging::MOST_UNLOGGED), &mut row);
        run.append_kept_part(&mut row)?;
        codec::append(serde_bytes::Bytes::new(leftovers), &mut row);
        let history_at = row.len();
        for write in codec::decode_all::<Write<&[u8]>>(&run.journal) {
            append_lines_of(&write?, &mut row);
        }
        let (stamp, outcome): (u32, Result<&[u8], Failure>) = codec::take(&mut &row[..])?;
        if !self.rows.index_ending(key, (Standing::of_end(outcome.as_ref().err()), &row[history_at..]), stamp, slot) {
            // The end was logged in format 13, which left the run's last result out.
            row.truncate(history_at);
            self.head.resident.index.note_unindexed_ending();
        }
        self.rows.set(key, Some(&row), slot);
        Ok(())
    }

    /// One cut is one rollback of a run, however many of its attempts lose work by it.
    pub(super) fn discard(&mut self, numbers: Vec<u64>, is_one_cut: bool) -> Result<(), Nonsense> {
        let (mut counted, mut entry) = (BTreeSet::new(), Bytes::new());
        for number in numbers {
            let range = self.head.undecided.remove(number, &mut entry).ok_or(Nonsense::StrayVerdict)?;
            if let Some(origin) = ActionView::of(&entry[range])?.origin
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
