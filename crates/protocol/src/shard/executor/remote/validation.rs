//! Replaying a worker's uses of the state, to find out whether its handler would do the same now.

use bytes::Bytes;

use super::{Executor, Footprint, Job};
use crate::{
    Failure, Outcome, Use,
    application::VALUE_BYTES,
    code_host::{Access, Refusal},
    context::Context,
    speculation::{Fate, Tag},
    wire_uses::RowUse,
};

/// What a worker has made of a step.
pub struct Returned {
    /// Each with the answer that the worker went by.
    pub(super) uses: Vec<RowUse>,
    pub(super) verdict: Result<Outcome, Refusal>,
    /// If set, some uses are missing, and the verdict waits for this.
    pub(super) may_have_read: Option<Tag>,
    /// It need not wait for its key's line: it was part of that, or has waited once.
    pub(super) has_had_its_turn: bool,
}

impl Returned {
    pub(super) fn new(uses: Vec<RowUse>, verdict: Result<Outcome, Refusal>) -> Returned {
        Returned { uses, verdict, may_have_read: None, has_had_its_turn: false }
    }

    /// The uses that change their rows if the step is logged.
    pub(super) fn writes(&self) -> impl Iterator<Item = &RowUse> {
        let are_kept = self.verdict.as_ref().is_ok_and(|it| it.as_ref().err().is_none_or(Failure::keeps_writes));
        self.uses.iter().filter(move |(_, used)| are_kept && used.is_write())
    }
}

/// Roughly how many comparisons it takes to replay these uses. All but a `set` search the step's own writes so far.
pub fn cost_of<'a>(uses: impl Iterator<Item = &'a RowUse>) -> usize {
    const OF_AN_ITEM: usize = 16;
    let (mut cost, mut own_writes) = (0_usize, 0);
    for (_, used) in uses {
        let (searched, items) = match used {
            Use::Set(_) | Use::Lifetime(_) => (0, 0),
            Use::TakeAny { count, granted: None, .. } => (own_writes + VALUE_BYTES.min(*count), 0),
            Use::TakeAny { granted: Some(items), .. } | Use::TakeThese { items, .. } | Use::PutBack(items) => {
                (own_writes, items.len())
            }
            _ => (own_writes, 0),
        };
        cost = cost.saturating_add(OF_AN_ITEM * (2 + items / 2) + searched);
        own_writes += usize::from(used.is_write()) * (1 + OF_AN_ITEM * items);
    }
    cost
}

/// No watchdog guards a replay, so a worker must not be able to keep the thread for over about a tenth of a second.
pub fn check_cost(cost: usize) -> Result<(), Failure> {
    if cost <= 1 << 25 {
        return Ok(());
    }
    Err(Failure::over_limit("the step uses its state too often to be validated; divide its work among several steps"))
}

/// Makes the use again, and says whether it gives the same answer.
pub fn holds((row, used): &RowUse, state: &mut dyn Access) -> bool {
    match *used {
        Use::Get(ref found) => return state.get(row) == *found || crate::mutant("workers-reads-are-not-validated"),
        Use::Take { amount, limit, granted } => {
            return state.take(row, amount, limit) == granted || crate::mutant("workers-takes-are-not-validated");
        }
        Use::Used(total) => return state.used(row) == total || crate::mutant("workers-totals-are-not-validated"),
        // Any free items are a right answer, so they need not be those that linked code would get.
        Use::TakeAny { granted: Some(ref items), .. } => {
            return state.take_these(row, items) || crate::mutant("offered-items-are-not-validated");
        }
        Use::TakeAny { count, capacity, granted: None } => {
            return state.take_any(row, count, capacity).is_none();
        }
        Use::TakeThese { ref items, granted } => return state.take_these(row, items) == granted,
        Use::Taken(count) => return state.taken(row) == count,
        Use::Set(ref value) => state.set(row, value.as_deref()),
        Use::Lifetime(seconds) => state.give_lifetime(row, seconds),
        Use::GiveBack(amount) => state.give_back(row, amount),
        Use::PutBack(ref items) => state.put_back(row, items),
    }
    true
}

impl Executor {
    /// Also says whether all the uses hold. If not, the outcome and the writes count for nothing.
    pub(super) fn validate(
        &mut self,
        job: &Job,
        given: (&Bytes, &Bytes),
        returned: &Returned,
        context: &mut Context,
    ) -> (Outcome, Footprint, bool) {
        let (mut all_hold, mut footprint) = (false, Footprint::default());
        let outcome = self.transact((job, &mut footprint), given, context, |state, _| {
            all_hold = returned.uses.iter().all(|used| holds(used, state));
            Ok(returned.verdict.clone().unwrap_or_else(|refusal| {
                let failure = Failure::defect(&refusal.why);
                state.refuse(refusal);
                Err(failure)
            }))
        });
        if let Some(unsaved) = returned.may_have_read.as_ref().filter(|tag| context.fates.of(tag) != Fate::Durable) {
            footprint.tag.merge(unsaved);
            footprint.wait_for.get_or_insert_default().merge(unsaved);
        }
        (outcome, footprint, all_hold)
    }

    /// It changes whenever an action is logged or decided, and so whenever a use could give another answer.
    pub(super) fn version(&self) -> (u64, usize) {
        (self.head().next_number, self.head().undecided.len())
    }
}
