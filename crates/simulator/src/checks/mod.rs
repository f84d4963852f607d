//! One checker for each promise. They read a history, and see neither tags nor what the nodes believe of fates.
//!
//! [`evidence`] works out what happened to each action, and [`lineage`] what it truly depended on.

mod carrying;
mod evidence;
mod exact_rollback;
mod exposure;
mod finishes_once;
mod fresh_reads;
mod lineage;
mod logs;
mod never_undone;
mod no_orphan_survives;
mod nothing_early;
mod nothing_revives;
mod one_answer;
mod only_time_is_lost;
mod refusals;
mod replay;
mod saved_stays_saved;
mod tally;
mod true_histories;
mod true_kills;
mod validation;
mod whole_streams;

use std::fmt;

use tidewater_protocol::{Application, HandlerId};

use self::evidence::Evidence;
use crate::Cluster;

/// In the order in which the guarantees are numbered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A reply or an outside call relies only on what is durable.
    NeverUndone = 1,
    /// An acknowledged workflow ends, and calls each effect at most once.
    FinishesOnce,
    /// No service keeps the effect of a message that was rolled back.
    NoOrphanSurvives,
    /// Rollback discards only what nobody outside has seen.
    SavedStaysSaved,
    /// A reply may be late or refused, but does not come before the barrier.
    NothingEarly,
    /// A crash rolls back the work that used what it lost, and no other.
    ExactRollback,
    /// Neither a second crash nor a late message brings discarded work back.
    NothingRevives,
    /// Once the faults are mended, the cluster serves and catches up.
    OnlyTimeIsLost,
    /// Not Tidewater's promise, but one that an application checks in its [audit](crate::Workload::audit).
    ApplicationRule,
}

/// A breach of a promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The one that was broken.
    pub promise: Promise,
    /// The evidence, in words.
    pub what: String,
}

impl Promise {
    /// A breach of this promise, as an audit reports it.
    pub fn broken(self, what: String) -> Violation {
        Violation { promise: self, what }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "promise {} ({:?}): {:.1200}", self.promise as u8, self.promise, self.what)
    }
}

/// An error describes the first breach found.
type Checker = fn(&Evidence) -> Result<(), String>;

const CHECKERS: [(Promise, Checker); 16] = [
    (Promise::NeverUndone, never_undone::check),
    (Promise::NeverUndone, true_histories::check),
    (Promise::FinishesOnce, finishes_once::check),
    (Promise::FinishesOnce, true_kills::check),
    (Promise::FinishesOnce, one_answer::check),
    (Promise::FinishesOnce, whole_streams::check),
    (Promise::NoOrphanSurvives, no_orphan_survives::check),
    (Promise::NoOrphanSurvives, validation::check),
    (Promise::SavedStaysSaved, saved_stays_saved::check),
    (Promise::SavedStaysSaved, carrying::check),
    (Promise::NothingEarly, nothing_early::check),
    (Promise::NothingEarly, fresh_reads::check),
    (Promise::ExactRollback, exact_rollback::check),
    (Promise::NothingRevives, nothing_revives::check),
    (Promise::OnlyTimeIsLost, only_time_is_lost::check),
    (Promise::OnlyTimeIsLost, refusals::check),
];

/// Checks the history so far, and adds what it shows to the cluster's coverage. Actions that are still undecided get
/// the benefit of the doubt, so let the cluster [come to rest](Cluster::come_to_rest) first.
pub fn check(cluster: &mut Cluster) -> Vec<Violation> {
    check_history(cluster, false)
}

/// Only with mixed builds has a workflow any excuse to pause.
pub(crate) fn check_history(cluster: &mut Cluster, has_mixed_builds: bool) -> Vec<Violation> {
    let evidence = Evidence::gather(cluster.history(), cluster.layout(), cluster.application(), has_mixed_builds);
    let violations = CHECKERS.iter().filter_map(|(promise, check)| Some(promise.broken(check(&evidence).err()?)));
    let (violations, covered) = (violations.collect(), tally::tally(&evidence));
    cluster.coverage.merge(&covered);
    violations
}

/// Fails with the description unless the condition holds.
macro_rules! demand {
    ($condition:expr, $($description:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($description)+));
        }
    };
}
use demand;

/// Two inputs that the build cannot read are the same only if they are the same JSON.
fn is_same_input(application: &Application, id: HandlerId, left: &[u8], right: &[u8]) -> bool {
    application.code().are_equal(id, left, right) == Some(true)
}
