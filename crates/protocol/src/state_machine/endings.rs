//! Turning a run that has ended into its row, an [`EndedRun`](super::EndedRun), and into its rows in the index.
//!
//! The row is put together from bytes that the log has already, so that no input is logged twice and nothing is decoded.

use super::{
    Aging, ApplyContext, Ending, KEPT_JOURNAL_BYTES, Nonsense, Repair, StateMachine, Write, record::variant,
    run_index::IndexFacts,
};
use crate::{
    Failure, HandlerId, RunId,
    codec::{self, DecodeError},
    history::{Line, Standing, Summary, append_lines_of},
    prefetch,
};

const SHORT_HISTORY_BYTES: usize = 160;
const MOST_SPARE_BYTES: usize = 4 << 10;
/// What the encoding of a [`Line::Sent`](crate::history::Line::Sent) begins with.
const SENT: u8 = 3;

impl StateMachine {
    /// The `last_line` of the journal came with the end, and was not appended to it.
    ///
    /// An end that an earlier release logged, or that a restore has rewritten, has no `index_facts`. They follow from the history.
    pub(super) fn end_run(
        &mut self,
        run: RunId,
        (last_line, ending, leftovers): (&[u8], &[u8], &[u8]),
        index_facts: &[u8],
        context: &ApplyContext,
    ) -> Result<(), Nonsense> {
        let Some(run) = self.head.remove_run(run) else { return Ok(()) };
        [run.start(), run.journal()].into_iter().for_each(prefetch);
        let key = run.key()?;
        let slot = self.label_of_key(key, context)?;
        let mut row = std::mem::take(&mut self.rows.spare_row);
        row.reserve(ending.len() + run.start().len() + leftovers.len() + SHORT_HISTORY_BYTES);
        // Nobody could see the ending until now, however long ago it was logged.
        Ending::append_stamped(ending, self.head.aging.age.saturating_add(Aging::MOST_UNLOGGED), &mut row);
        run.append_kept_part(&mut row)?;
        codec::append_bytes(leftovers, &mut row);
        let history_at = row.len();
        append_history(run.journal(), run.journal(), &mut row)?;
        append_history(last_line, run.journal(), &mut row)?;

        let of_history = || IndexFacts::encode(&Summary::of(&row[history_at..]));
        debug_assert!(index_facts.is_empty() || *index_facts == *of_history(), "the leader's summary was wrong");
        let derived = index_facts.is_empty().then(of_history);
        let (stamp, outcome): (u32, Result<&[u8], Failure>) = codec::take(&mut &row[..])?;
        match IndexFacts::read(derived.as_deref().unwrap_or(index_facts)) {
            Some(facts) => self.rows.index_ending(key, (Standing::of_end(outcome.as_ref().err()), facts), stamp, slot),
            // The end was logged in format 13, which had no times, and left the run's last result out.
            None => {
                row.truncate(history_at);
                self.head.resident.index.note_unindexed_ending();
            }
        }
        self.rows.set(key, Some(&row), slot);
        if row.capacity() <= MOST_SPARE_BYTES {
            row.clear();
            self.rows.spare_row = row;
        }
        Ok(())
    }
}

/// Appends what [`append_lines_of`] gives for each write of the journal. The two that every run has are copied, and not decoded.
///
/// If a write asks for it, the `whole` journal is appended too.
fn append_history(mut journal: &[u8], whole: &[u8], lines: &mut Vec<u8>) -> Result<(), DecodeError> {
    let bytes = |journal: &mut _| codec::take_bytes(journal).ok_or(DecodeError::DeserializeUnexpectedEnd);
    loop {
        match *journal {
            [] => return Ok(()),
            [variant::HISTORY, ref rest @ ..] => {
                journal = rest;
                lines.extend_from_slice(bytes(&mut journal)?);
            }
            [variant::CHAIN, count @ ..0x80, ref rest @ ..]
                if let Some((steps, input)) = rest.split_at_checked(usize::from(count) * size_of::<HandlerId>()) =>
            {
                lines.extend_from_slice(&[SENT, count]);
                lines.extend_from_slice(steps);
                journal = input;
                codec::take::<super::GivenInput<&[u8]>>(&mut journal)?;
            }
            _ => match codec::take::<Write<&[u8]>>(&mut journal)? {
                Write::Repair(last) if matches!(*last, Repair::Kept(_)) && whole.len() <= KEPT_JOURNAL_BYTES => {
                    Line::Journal { journal: whole, last: &codec::encode(&last) }.append_to(lines)
                }
                write => append_lines_of(&write, lines),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::{Occurrence, state_machine::GivenInput};

    #[test]
    fn a_history_that_is_copied_from_a_journal_equals_the_one_that_is_decoded_from_it() {
        let chain = |steps: u32, input| Write::Chain { steps: (0..steps).map(HandlerId).collect(), input };
        let writes: [Write; 6] = [
            Write::History(codec::encode(&Line::Started(5))),
            chain(9, GivenInput::AsStarted),
            Write::Occurred(Box::new(Occurrence::Cancelled { by: None })),
            chain(200, GivenInput::Digest { bytes: 1, meaning: 2 }),
            chain(1, GivenInput::Whole(Bytes::from_static(b"input"))),
            Write::History(vec![9; 300].into()),
        ];
        let (mut journal, mut decoded, mut copied) = (vec![], vec![], vec![]);
        for write in &writes {
            codec::append(write, &mut journal);
            append_lines_of(write, &mut decoded);
        }
        append_history(&journal, &journal, &mut copied).unwrap();
        assert_eq!(copied, decoded);
    }
}
