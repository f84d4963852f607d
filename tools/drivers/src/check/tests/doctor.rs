//! Tools for falsifying an honest record.

use skylark::gateway::fake::Call;

use super::model::{CHECKOUTS, honest_record};
use crate::{
    check::{Evidence, Rule, judge, record::*},
    contract::*,
    workload::*,
};

pub struct Doctor {
    pub record: Record,
    pub workload: Workload,
}

impl Doctor {
    pub fn new() -> Doctor {
        let record = honest_record();
        Doctor { workload: Workload::new(record.header.recipe.clone()), record }
    }

    #[track_caller]
    pub fn assert_breaks(&self, rules: &[Rule]) {
        let verdict = judge(&self.record).verdict;
        assert_eq!(verdict.broken_rules(), rules, "{verdict}");
    }

    pub fn order(&self, number: usize) -> Order {
        self.workload.order(CheckoutId { part: 0, number })
    }

    pub fn name(&self, number: usize) -> String {
        self.workload.checkout_name(CheckoutId { part: 0, number })
    }

    pub fn outcome(&mut self, number: usize) -> Reply {
        let Got::Checkout(reply) = &self.exchange(Ask::Put(number)).got else { panic!("it has no outcome") };
        reply.clone()
    }

    /// Confirmed checkouts that wanted nothing scarce: one seat on the hot shard's first flight, a room and a car.
    pub fn plain_checkouts(&mut self) -> Vec<usize> {
        let (flight, _) = self.workload.inventory.stocked().next().unwrap();
        let is_plain = |order: Order| {
            let plentiful = order.holds().filter(|&(_, item, _)| self.workload.inventory[item].is_plentiful());
            (order.flight, &order.seats, order.points, order.card) == (flight, &Seats::Count(1), 0, Card::Good)
                && plentiful.count() == 3
        };
        (1..CHECKOUTS).filter(|&number| is_plain(self.order(number))).collect()
    }

    pub fn plain(&mut self) -> usize {
        self.plain_checkouts()[0]
    }

    pub fn failed_with(&mut self, reason: Reason) -> usize {
        (0..CHECKOUTS).find(|&number| self.outcome(number).reason == Some(reason)).expect("the model has every reason")
    }

    pub fn exchanges(&mut self) -> impl Iterator<Item = &mut Exchange> {
        self.record.events.iter_mut().filter_map(|event| if let Event::Exchange(it) = event { Some(it) } else { None })
    }

    pub fn exchange(&mut self, ask: Ask) -> &mut Exchange {
        self.exchanges().find(|exchange| exchange.ask == ask).unwrap()
    }

    /// Changes every answer that gave this checkout's outcome.
    pub fn change_outcome(&mut self, number: usize, change: impl Fn(&mut Reply)) {
        for ask in [Ask::Put(number), Ask::Get(number)] {
            if let Got::Checkout(reply) = &mut self.exchange(ask).got {
                change(reply);
            }
        }
    }

    pub fn evidence(&mut self) -> impl Iterator<Item = &mut Evidence> {
        self.record.events.iter_mut().filter_map(|event| if let Event::Evidence(it) = event { Some(it) } else { None })
    }

    pub fn charge(&mut self, number: usize) -> &mut Call {
        let name = self.name(number);
        let mut calls =
            self.evidence().filter_map(|it| if let Evidence::Gateway(call) = it { Some(call) } else { None });
        calls.find(|call| call.checkout == name).unwrap()
    }

    pub fn line(&mut self, service: Role, number: usize) -> &mut RecordLine {
        let name = self.name(number);
        let line = self.evidence().find_map(|evidence| match evidence {
            Evidence::Record(role, line) if *role == service && line.checkout == name => Some(line),
            _ => None,
        });
        line.unwrap()
    }

    pub fn remove(&mut self, unwanted: impl Fn(&Evidence) -> bool) {
        self.record.events.retain(|event| !matches!(event, Event::Evidence(evidence) if unwanted(evidence)));
    }

    pub fn add(&mut self, evidence: Evidence) {
        self.record.events.insert(0, Event::Evidence(evidence));
    }
}
