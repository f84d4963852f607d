//! What some clients ask besides their checkout. These requests are checked like any other, but not timed.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::sender::{checkout_call, enter_answer};
use crate::{
    check::{Ledger, Read, Rule, record::Ask},
    client::{Answer, Call, Client},
    contract::Reading,
};

/// About half of what a checkout takes.
pub const RETRY_AFTER: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FollowUp {
    /// Sends the checkout again while it is still running.
    RetryEarly,
    /// Sends it again after the reply, as if that had been lost.
    RetryLate,
    ReadOutcome,
    /// Reads an item or the balance that the checkout drew on.
    ReadStock(Ask),
}

/// Those of the warm-up are counted too.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FollowUpCounts {
    pub sent: u64,
    /// Refused or unanswered.
    pub missed: u64,
}

pub struct FollowUps {
    share: f64,
    counts: Mutex<FollowUpCounts>,
    reads: Mutex<Vec<Read>>,
}

impl FollowUps {
    /// For this share of so many checkouts.
    pub fn new(share: f64, checkouts: usize) -> FollowUps {
        // Growing it during the run would hold up the senders.
        let reads = Vec::with_capacity((share * checkouts as f64) as usize);
        FollowUps { share, counts: Mutex::default(), reads: reads.into() }
    }

    pub fn draw(&self, ledger: &Ledger, number: usize) -> Option<FollowUp> {
        (fastrand::f64() < self.share).then(|| match fastrand::u8(..5) {
            0 => FollowUp::RetryEarly,
            1 => FollowUp::RetryLate,
            2 => FollowUp::ReadOutcome,
            _ => {
                let order = ledger.order(number);
                let item = order.holds().map(|(_, item, _)| item).nth(fastrand::usize(..4));
                let item = item.filter(|&item| ledger.workload.inventory[item].is_stocked());
                FollowUp::ReadStock(item.map_or(Ask::Traveler(order.traveler), Ask::Item))
            }
        })
    }

    /// `start` is that of the run.
    pub async fn send(&self, follow_up: FollowUp, number: usize, ledger: &Ledger, client: &Client, start: Instant) {
        let (workload, name, order) = (&ledger.workload, ledger.name(number), ledger.order(number));
        let call = match follow_up {
            FollowUp::RetryEarly | FollowUp::RetryLate => checkout_call(ledger, &name, &order),
            FollowUp::ReadStock(Ask::Item(item)) => Call::get(workload.inventory[item].path()),
            FollowUp::ReadStock(Ask::Traveler(traveler)) => Call::get(workload.traveler_path(traveler)),
            FollowUp::ReadOutcome | FollowUp::ReadStock(_) => Call::get(format!("/v1/checkouts/{name}")),
        };
        let sent = start.elapsed();
        let answer = client.send(fastrand::usize(..client.ingresses()), call).await;
        let answer = answer.ok().filter(|answer| !answer.is_retryable());
        self.counts.lock().add(FollowUpCounts { sent: 1, missed: answer.is_none().into() });
        match (follow_up, answer) {
            (_, None) => {}
            (FollowUp::ReadStock(of), Some(answer)) => self.keep_read(of, sent, start.elapsed(), &answer, ledger),
            (_, Some(answer)) => _ = enter_answer(ledger, number, (&name, &order), &answer),
        }
    }

    pub fn counts(&self) -> FollowUpCounts {
        *self.counts.lock()
    }

    /// Reads can be judged only once the outcomes are known. Their times count from the start of the run.
    pub fn take_reads(&self) -> Vec<Read> {
        std::mem::take(&mut self.reads.lock())
    }

    fn keep_read(&self, of: Ask, sent: Duration, ended: Duration, answer: &Answer, ledger: &Ledger) {
        let (sent, ended) = (sent.as_micros() as u64, ended.as_micros() as u64);
        match answer.json() {
            Ok(Reading { value }) => self.reads.lock().push(Read { of, sent, ended, value }),
            Err(error) => ledger.findings.add(Rule::OnlyRetryableErrors, format!("{of:?}: {error:#}")),
        }
    }
}

impl FollowUpCounts {
    pub fn add(&mut self, more: FollowUpCounts) {
        self.sent += more.sent;
        self.missed += more.missed;
    }
}
