//! The rules that a run can break, and the record of those that it did.

use std::{collections::BTreeMap, fmt};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    OnlyRetryableErrors,
    RightAnswer,
    RightShards,
    JustifiedFailure,
    OneOutcome,
    EveryCheckoutEnds,
    OneCharge,
    RightCharge,
    RecordsMatchOutcomes,
    SeatSoldOnce,
    UniqueBookings,
    HeldMatchesBookings,
    PointsMatchBookings,
    FewUnresolved,
    NothingEarly,
    NothingForgotten,
    ConflictsRefused,
    DurableReads,
    NoExcessRollback,
    HonestCaughtUp,
    NoNodeExits,
    Recovers,
    WorkWasLost,
}

impl Rule {
    fn statement(self) -> &'static str {
        match self {
            Rule::OnlyRetryableErrors => "a good request gets an answer or a retryable error (promise 5)",
            Rule::RightAnswer => "an answer has the order's id, amount and seats",
            Rule::RightShards => "an answer names the shard of each key that it reached",
            Rule::JustifiedFailure => "a checkout fails only for a true reason, never for a crash",
            Rule::OneOutcome => "a checkout's outcome never changes (promise 1)",
            Rule::EveryCheckoutEnds => "each acknowledged checkout ends (promise 2)",
            Rule::OneCharge => "a charge reaches the gateway at most once (promise 2)",
            Rule::RightCharge => "the gateway's log agrees with each outcome (promise 1)",
            Rule::RecordsMatchOutcomes => "each service keeps exactly the effects of the outcomes (promises 3, 4, 7)",
            Rule::SeatSoldOnce => "no seat is in two bookings (promise 3)",
            Rule::UniqueBookings => "booking codes are unique",
            Rule::HeldMatchesBookings => "what is held equals what live bookings hold, within capacity (promise 3)",
            Rule::PointsMatchBookings => "a balance is 1000 less the points in live bookings (promise 3)",
            Rule::FewUnresolved => "node faults leave at most 1% of payments unresolved",
            Rule::NothingEarly => "no reply or charge comes before a flush could have ended (promise 5)",
            Rule::NothingForgotten => "what was once shown of a checkout is shown ever after (promises 4, 8)",
            Rule::ConflictsRefused => "an id that is taken refuses another body",
            Rule::DurableReads => "a read shows only durable state, and all that was confirmed before it (promise 1)",
            Rule::NoExcessRollback => "only checkouts that used lost work are rolled back (promise 6)",
            Rule::HonestCaughtUp => "a shard is not caught up once a replica has been dead for a second",
            Rule::NoNodeExits => "no request and no peer's fault makes a node exit",
            Rule::Recovers => "the cluster serves through a tolerable fault, and is whole soon after any (promise 8)",
            Rule::WorkWasLost => "a fault that is meant to lose work leads to a rollback",
        }
    }
}

/// Shared by all that check one run.
#[derive(Default)]
pub struct Findings(Mutex<Verdict>);

impl Findings {
    pub fn add(&self, rule: Rule, example: String) {
        self.0.lock().add(rule, Breach { count: 1, examples: vec![example] });
    }

    pub fn require(&self, holds: bool, rule: Rule, example: impl FnOnce() -> String) {
        if !holds {
            self.add(rule, example());
        }
    }

    pub fn verdict(&self) -> Verdict {
        self.0.lock().clone()
    }
}

/// The rules that were broken: none, if the run was right.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict(BTreeMap<Rule, Breach>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Breach {
    count: u64,
    examples: Vec<String>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.0.is_empty()
    }

    pub fn broken_rules(&self) -> Vec<Rule> {
        self.0.keys().copied().collect()
    }

    pub fn merge(&mut self, other: Verdict) {
        other.0.into_iter().for_each(|(rule, breach)| self.add(rule, breach));
    }

    fn add(&mut self, rule: Rule, more: Breach) {
        let breach = self.0.entry(rule).or_default();
        breach.count += more.count;
        breach.examples.extend(more.examples);
        breach.examples.truncate(EXAMPLES);
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.is_clean() {
            return writeln!(formatter, "Every answer was right, and the books balance.");
        }
        for (rule, breach) in &self.0 {
            writeln!(formatter, "BROKEN {} times: {}", breach.count, rule.statement())?;
            breach.examples.iter().try_for_each(|example| writeln!(formatter, "    {example}"))?;
        }
        Ok(())
    }
}
