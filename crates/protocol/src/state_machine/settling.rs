//! Carrying out verdicts: a settled action's parts take effect, and a discarded action is only counted.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{
    ApplyContext, Label, Nonsense, Origin, Start, StateMachine, Write,
    action::{ActionView, Change, Malformed, Outline, Part, RowWrite},
    record::variant,
};
use crate::{RunId, StepId, codec};

impl StateMachine {
    /// Settles the undecided actions from `first`, which must be one, through `last`. `on_escrow` is shown each change of a counter
    /// or a pool, with the number of its action.
    #[inline]
    pub fn settle(
        &mut self,
        (first, last): (u64, u64),
        mut on_escrow: impl FnMut(u64, RowWrite),
        context: &mut ApplyContext,
    ) -> Result<(), Nonsense> {
        if last >= self.head.next_number || !self.head.undecided.contains(first) {
            return Err(Nonsense::StrayVerdict);
        }
        // No part reads the tail, so it can lend its entries meanwhile.
        let mut tail = std::mem::take(&mut self.head.undecided);
        let settled = tail.remove_each(first..=last, |number, entry, action| {
            self.settle_action((entry, action), |write| on_escrow(number, write), context)
        });
        self.head.undecided = tail;
        settled
    }

    #[inline]
    fn settle_action(
        &mut self,
        (entry, action): (&Bytes, &[u8]),
        mut on_escrow: impl FnMut(RowWrite),
        context: &mut ApplyContext,
    ) -> Result<(), Nonsense> {
        let Outline { run, slot, mut parts } = Outline::of(action)?;
        let run = || run.ok_or(Nonsense::NoRun);
        let (mut leftovers, mut last_line): (&[u8], &[u8]) = (&[], &[]);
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
                Part::JournalLine(line) if parts.is_at_an_end() => last_line = line,
                // A line after the end would be a leader's mistake, but once committed it must not stop every replica.
                Part::JournalLine(line) => self.head.runs.get_mut(run()?).into_iter().for_each(|run| run.append(line)),
                Part::RunChange([variant::START, start @ ..]) => {
                    Start::try_id_in(codec::take_bytes(&mut &*start).ok_or(Malformed)?).ok_or(Nonsense::BadKey)?;
                    self.head.runs.begin(run()?, start, parts.size());
                }
                Part::RunChange([variant::ASKED, digest @ ..]) => {
                    let digest = codec::decode(digest)?;
                    self.head.runs.get_mut(run()?).into_iter().for_each(|run| run.step_digest = digest);
                }
                Part::RunChange(encoded) => self.change_run(run()?, encoded, &mut leftovers, context)?,
                Part::End { ending, index_facts } => {
                    self.end_run(run()?, (last_line, ending, leftovers), index_facts, context)?
                }
            }
        }
        Ok(())
    }

    /// `leftovers` are kept from one part of an action for the end that follows it.
    #[cold]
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
                self.head.runs.get_mut(run).ok_or(Nonsense::NoRun)?.append(encoded);
            }
            Write::Leftovers(appendix) => *leftovers = appendix,
            _ => return Err(Malformed.into()),
        }
        Ok(())
    }

    /// One cut is one rollback of a run, however many of its attempts lose work by it.
    pub(super) fn discard(&mut self, numbers: Vec<u64>, is_one_cut: bool) -> Result<(), Nonsense> {
        let mut counted = BTreeSet::new();
        for number in numbers {
            let action = self.head.undecided.get(number).ok_or(Nonsense::StrayVerdict)?;
            if let Some(origin) = ActionView::of(action.bytes)?.origin
                && !self.head.is_over(origin.run)
            {
                let (attempts, bit) =
                    (self.head.discarded.entry(origin.run).or_default(), Origin::attempt_bit(origin.attempt));
                if *attempts & bit == 0 && (!is_one_cut || counted.insert(origin.run)) {
                    *attempts |= bit;
                }
            }
            self.head.undecided.remove_each(number..=number, |_, _, _| Ok::<_, Nonsense>(()))?;
        }
        Ok(())
    }
}
