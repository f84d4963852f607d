//! Judges a chaos run's record: the answers and the books as for any run, and also the order in which things were seen.

use std::{collections::BTreeSet, fmt, sync::Arc};

use skylark::gateway::ChargeStatus;

use super::{
    Audit, Buyers, Evidence, Ledger, Read, Rule, Verdict, check_reads,
    record::{Ask, Event, Exchange, Got, Record, Time},
};
use crate::{
    contract::{ClusterView, Reason, Status},
    workload::Workload,
};

const SECOND: Time = 1_000_000;

#[derive(Debug)]
pub struct Judgement {
    pub verdict: Verdict,
    pub checkouts: usize,
    pub requests: usize,
    /// Requests that got a 503 or nothing.
    pub unanswered: usize,
    pub rewound: usize,
    pub unresolved: usize,
    pub failed_over: usize,
}

/// When clients first knew each thing about a checkout. [`Time::MAX`] is never.
#[derive(Clone, Copy)]
struct Milestones {
    sent: Time,
    acknowledged: Time,
    ended: Time,
}

struct History<'a> {
    record: &'a Record,
    ledger: Ledger,
    milestones: Vec<Milestones>,
}

pub fn judge(record: &Record) -> Judgement {
    let history = History::of(record);
    let History { ledger, .. } = &history;
    record.exchanges().for_each(|exchange| history.check_exchange(exchange));
    history.check_flushes_were_waited_for();
    history.check_nodes();
    history.check_reads();
    let failed_over = history.failed_over();
    history.check_rollbacks(&failed_over);
    history.check_books();
    if !record.header.harms_gateway {
        ledger.check_unresolved_share();
    }
    Judgement {
        verdict: ledger.findings.verdict(),
        checkouts: ledger.checkouts(),
        requests: record.exchanges().count(),
        unanswered: record
            .exchanges()
            .filter(|exchange| matches!(exchange.got, Got::Retryable | Got::Nothing(_)))
            .count(),
        rewound: ledger.endings().filter(|(_, ending)| ending.rewound).count(),
        unresolved: ledger.endings().filter(|(_, ending)| ending.failure == Some(Reason::PaymentUnresolved)).count(),
        failed_over: failed_over.len(),
    }
}

impl History<'_> {
    fn of(record: &Record) -> History<'_> {
        let about_checkouts = record.exchanges().filter_map(|exchange| Some((exchange.ask.checkout()?, exchange)));
        let checkouts = about_checkouts.clone().map(|(number, _)| number + 1).max().unwrap_or(0);
        let ledger = Ledger::new(Arc::new(Workload::new(record.header.recipe.clone())), 0, checkouts);
        let mut milestones = vec![Milestones { sent: Time::MAX, acknowledged: Time::MAX, ended: Time::MAX }; checkouts];
        for (number, exchange) in about_checkouts {
            let first = &mut milestones[number];
            first.sent = first.sent.min(exchange.sent);
            let Got::Checkout(reply) = &exchange.got else { continue };
            first.acknowledged = first.acknowledged.min(exchange.ended);
            if reply.status != Status::Running {
                first.ended = first.ended.min(exchange.ended);
                ledger.enter(number, reply);
            }
        }
        History { record, ledger, milestones }
    }

    /// Whether this kind of answer may be given to this request, after what clients had already been told.
    fn check_exchange(&self, exchange: &Exchange) {
        let first = |number: usize| self.milestones[number];
        let (holds, rule) = match (exchange.ask, &exchange.got) {
            (_, Got::Retryable | Got::Nothing(_)) | (Ask::PutAnother(_), Got::Conflict) => return,
            (Ask::Item(_) | Ask::Traveler(_), Got::Reading(_)) | (Ask::Cluster, Got::Cluster(_)) => return,
            (Ask::PutAnother(_), Got::Checkout(_)) => (false, Rule::ConflictsRefused),
            (Ask::Put(_), Got::Checkout(reply)) => (reply.status != Status::Running, Rule::RightAnswer),
            (Ask::Detach(_), Got::Checkout(_)) => return,
            (Ask::Get(number), Got::NotFound) => (exchange.sent <= first(number).acknowledged, Rule::NothingForgotten),
            (Ask::Get(number), Got::Checkout(reply)) => {
                (reply.status != Status::Running || exchange.sent <= first(number).ended, Rule::NothingForgotten)
            }
            (Ask::Item(_), Got::NotFound) => (false, Rule::DurableReads),
            _ => (false, Rule::OnlyRetryableErrors),
        };
        self.ledger.findings.require(holds, rule, || format!("{exchange:?}"));
    }

    /// A request is flushed before it is acknowledged or charged, and the gateway's answer before it is reported.
    fn check_flushes_were_waited_for(&self) {
        let require = |number: usize, what: &str, from: Time, to: Time| {
            let example = || format!("{}: {what} took {} µs", self.ledger.name(number), to as i64 - from as i64);
            let waited = to.saturating_sub(from) >= self.record.header.flush_micros;
            self.ledger.findings.require(waited, Rule::NothingEarly, example);
        };
        for (number, first) in self.milestones.iter().enumerate() {
            require(number, "request to acknowledgement", first.sent, first.acknowledged);
        }
        for evidence in self.record.evidence() {
            if let Evidence::Gateway(call) = evidence
                && let Some(id) = self.ledger.workload.parse_checkout(&call.checkout)
                && let Some(first) = self.milestones.get(id.number)
            {
                require(id.number, "request to gateway", first.sent, call.arrived_micros);
                // A charge that was decided was the cause of the outcome. Any other call may be a straggler.
                if call.body.is_some() && call.answer.is_some_and(|answer| answer != ChargeStatus::Closed) {
                    require(id.number, "gateway to outcome", call.arrived_micros, first.ended);
                }
            }
        }
    }

    fn check_reads(&self) {
        let reads =
            self.record.exchanges().filter_map(|&Exchange { ask, sent, ended, ref got, .. }| match (ask, got) {
                (Ask::Item(_) | Ask::Traveler(_), &Got::Reading(value)) => Some(Read { of: ask, sent, ended, value }),
                _ => None,
            });
        let lifetime = |number: usize| self.milestones[number].sent..=self.milestones[number].ended;
        check_reads(&self.ledger, reads, lifetime, Buyers::LedgerAlone);
    }

    fn check_nodes(&self) {
        let findings = &self.ledger.findings;
        for (position, event) in self.record.events.iter().enumerate() {
            match event {
                Event::Exited { node } => findings.add(Rule::NoNodeExits, node.clone()),
                Event::Overdue { what, .. } => findings.add(Rule::Recovers, format!("waited in vain until {what}")),
                Event::Killed { at, node } => {
                    let back = self.record.events[position..].iter().find_map(|later| match later {
                        Event::Restarted { at, node: restarted } if restarted == node => Some(*at),
                        _ => None,
                    });
                    self.check_seen_as_dead(node, at + SECOND, back.unwrap_or(Time::MAX));
                }
                _ => {}
            }
        }
    }

    fn check_seen_as_dead(&self, node: &String, from: Time, until: Time) {
        let views = self.views().filter(|(exchange, _)| exchange.sent >= from && exchange.ended <= until);
        for shard in views.flat_map(|(_, view)| &view.shards).filter(|shard| shard.replicas.contains(node)) {
            self.ledger.findings.require(!shard.caught_up, Rule::HonestCaughtUp, || format!("{node} in {shard:?}"));
        }
    }

    /// A rolled-back checkout must have passed through a shard that lost its leader. One that wanted something scarce
    /// is excused, since it may have depended on a rival that did.
    fn check_rollbacks(&self, failed_over: &BTreeSet<&str>) {
        let Ledger { workload, findings, .. } = &self.ledger;
        for exchange in self.record.exchanges() {
            let (Some(number), Got::Checkout(reply)) = (exchange.ask.checkout(), &exchange.got) else { continue };
            let order = self.ledger.order(number);
            let had_rivals =
                order.points > 0 || order.holds().any(|(_, item, _)| !workload.inventory[item].is_plentiful());
            let was_exposed = reply.shards.iter().any(|shard| failed_over.contains(shard.as_str()));
            let example = || format!("{reply:?}, though only {failed_over:?} failed over");
            findings.require(reply.rollbacks == 0 || was_exposed || had_rivals, Rule::NoExcessRollback, example);
        }
        let as_meant = !self.record.header.loses_work || self.ledger.endings().any(|(_, ending)| ending.rewound);
        findings.require(as_meant, Rule::WorkWasLost, || "no answer reported a rollback".into());
    }

    fn check_books(&self) {
        let findings = &self.ledger.findings;
        if self.record.evidence().any(|evidence| matches!(evidence, Evidence::Held { .. })) {
            let audit = Audit::new(&self.ledger);
            self.record.evidence().for_each(|evidence| audit.take(evidence));
            return audit.finish();
        }
        findings.add(Rule::Recovers, "the books could not be read".into());
        for number in (0..self.ledger.checkouts()).filter(|&number| self.ledger.ending(number).is_none()) {
            findings.add(Rule::EveryCheckoutEnds, format!("{} has no outcome", self.ledger.name(number)));
        }
    }

    fn views(&self) -> impl Iterator<Item = (&Exchange, &ClusterView)> {
        self.record.exchanges().filter_map(|exchange| match &exchange.got {
            Got::Cluster(view) => Some((exchange, view)),
            _ => None,
        })
    }

    /// From the first look at the cluster to the last.
    fn failed_over(&self) -> BTreeSet<&str> {
        let first_and_last = self.views().next().zip(self.views().last());
        first_and_last.into_iter().flat_map(|((_, first), (_, last))| last.failed_over_since(first)).collect()
    }
}

impl fmt::Display for Judgement {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Judgement { checkouts, requests, unanswered, rewound, unresolved, failed_over, .. } = self;
        write!(out, "{checkouts} checkouts, {requests} requests ({unanswered} unanswered), ")?;
        write!(out, "{failed_over} shards failed over, {rewound} rewound, {unresolved} unresolved")
    }
}
