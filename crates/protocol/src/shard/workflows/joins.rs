//! Whether the workflows that a run has joined will keep their endings for it while it is evicted.

use crate::{HandlerId, state_machine::Write};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Joins {
    /// The run has asked for no workflow.
    #[default]
    None,
    /// Each names the run as a [holder](super::holders).
    Held,
    /// The run asked for a workflow in format 13, which kept a join only until a low watermark passed its run.
    Unheld,
}

impl Joins {
    /// Takes the next line of the run's journal.
    pub fn note(&mut self, line: &Write, is_workflow: impl Fn(HandlerId) -> bool) {
        *self = match (*self, line) {
            (Joins::None, Write::JoinsHeld) => Joins::Held,
            (Joins::None, Write::Chain { steps, .. }) if steps.iter().copied().any(is_workflow) => Joins::Unheld,
            (same, _) => same,
        };
    }

    pub fn allow_eviction(self) -> bool {
        self != Joins::Unheld
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state_machine::GivenInput;

    const CHILD: HandlerId = HandlerId(1);
    const STEP: HandlerId = HandlerId(2);

    fn chain(handler: HandlerId) -> Write {
        Write::Chain { steps: [handler].into_iter().collect(), input: GivenInput::AsStarted }
    }

    fn may_be_evicted(journal: &[Write]) -> bool {
        let mut joins = Joins::default();
        journal.iter().for_each(|line| joins.note(line, |handler| handler == CHILD));
        joins.allow_eviction()
    }

    #[test]
    fn run_that_asked_for_a_workflow_in_format_13_stays_in_memory() {
        assert!(!may_be_evicted(&[chain(STEP), chain(CHILD)]));
        assert!(!may_be_evicted(&[chain(CHILD), Write::JoinsHeld, chain(CHILD)]));
    }

    #[test]
    fn run_whose_joins_all_have_holders_may_be_evicted() {
        assert!(may_be_evicted(&[chain(STEP)]));
        assert!(may_be_evicted(&[chain(STEP), Write::JoinsHeld, chain(CHILD), chain(CHILD)]));
    }
}
