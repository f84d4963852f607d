//! Going on under the same id with a fresh journal, as a workflow that never ends must.

use std::future::pending;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Failure, Flow, Value, Workflow, check_size,
    failure::encode,
    flow::Exchange,
    inbox::UnreadSignal,
    leftovers::{of_earlier_runs, split_unsent},
};
use crate::{Labels, Outcome, WallTime};

/// Stands around the successor's generation, at the beginning of [`Handover::leftovers`]. Stored handovers have no field for it.
const AROUND_GENERATION: char = '\u{2}';

/// What a run's code hands to its successor's.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Handover {
    pub input: Bytes,
    pub unread: Vec<UnreadSignal>,
    latest_time: WallTime,
    pub is_cancelled: bool,
    /// The lists of what earlier runs have left behind, which the last one's ending must still show.
    leftovers: String,
    labels: Labels,
}

impl Handover {
    /// What the earlier runs have left behind, as the end of a failure's reason.
    pub fn leftovers(&self) -> String {
        of_earlier_runs(split_unsent(self.generation_and_lists().1).1)
    }

    fn generation_and_lists(&self) -> (u64, &str) {
        let parts = self.leftovers.strip_prefix(AROUND_GENERATION).and_then(|it| it.split_once(AROUND_GENERATION));
        parts.and_then(|(number, lists)| Some((number.parse().ok()?, lists))).unwrap_or((1, &self.leftovers))
    }
}

impl Flow {
    /// Ends this run, and starts the same workflow again under the same id with a new input and an empty journal.
    /// Write it as `return flow.continue_as(&THIS, &input).await`: it returns only if it fails.
    ///
    /// The code is dropped where it stands. The successor begins once the steps under way are back, and has the signals
    /// that were not read. Clients and parents see one workflow, which ends when its last run does. As after a success,
    /// the undos that are owed are forgotten.
    pub async fn continue_as<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        input: &Input,
    ) -> Result<Output, Failure> {
        let input = || {
            if workflow.id == self.shared.workflow {
                return encode(input);
            }
            let (service, name) = (workflow.service, workflow.name);
            Err(Failure::defect(format!("a run can only continue as its own workflow, not `{service}/{name}`")))
        };
        self.continue_with(input).await
    }

    pub(super) async fn continue_with<T>(&self, input: impl FnOnce() -> Outcome) -> Result<T, Failure> {
        self.begin_wait().await;
        self.check_cancelled()?;
        let input = input()?;
        check_size("the input of `continue_as`", input.len())?;
        self.exchange().next_input = Some(input);
        self.exchange().in_worker.iter_mut().for_each(|commands| commands.continuation = self.flags());
        self.exchange().inbox.is_sealed = true;
        pending().await
    }
}

impl Exchange {
    /// For a run whose code has asked to continue, and whose steps are all back.
    pub(super) fn hand_over_run(&mut self, leftovers: String) -> Option<Handover> {
        let (input, inbox) = (self.next_input.take()?, &mut self.inbox);
        let unread = inbox.unread().cloned().collect();
        Some(Handover {
            input,
            unread,
            latest_time: inbox.latest,
            is_cancelled: inbox.is_cancelled,
            leftovers: format!("{AROUND_GENERATION}{}{AROUND_GENERATION}{leftovers}", self.generation + 1),
            labels: self.labels.clone(),
        })
    }

    /// Before the successor's code first runs. What it inherits counts against its journal's limits.
    pub(super) fn inherit(&mut self, handover: &Handover) {
        self.usage.add_line(handover.input.len());
        self.is_successor = true;
        for signal in &handover.unread {
            self.usage.add_line(signal.size());
            self.inbox.add(signal.clone());
        }
        (self.inbox.latest, self.inbox.is_cancelled) = (handover.latest_time, handover.is_cancelled);
        self.history.iter_mut().for_each(|history| history.inherit(handover.is_cancelled));
        (self.labels, self.has_new_labels) = (handover.labels.clone(), true);
        let (generation, lists) = handover.generation_and_lists();
        let (unsent, lists) = split_unsent(lists);
        self.generation = generation;
        (self.ledger.rare.unsent, self.ledger.rare.inherited) = (unsent, lists.into());
    }
}
