//! The check of the final books. Evidence streams through it, from several threads, and is not kept.
//!
//! A generator compares its own checkouts with their answers. What concerns everybody (seats, held counts, points,
//! booking codes) is worked out from the records alone, so it holds across generators.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use skylark::gateway::{
    Charge, ChargeStatus,
    fake::{Call, CallKind},
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Ending, Ledger, Rule,
    demand::{Demand, SoldSeats},
    ledger::Digest,
};
use crate::{
    contract::{PaymentStatus, Reason, RecordLine, Role, STARTING_POINTS},
    workload::{CheckoutId, ItemId, Order},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Gateway(Call),
    Record(Role, RecordLine),
    Held { item: ItemId, held: i64 },
    Balance { traveler: u32, points: i64 },
}

/// Give it the [`Evidence::Record`]s ahead of the held counts and balances.
pub struct Audit<'a> {
    ledger: &'a Ledger,
    traces: Vec<Mutex<Trace>>,
    demand: Mutex<Demand>,
    sold: Mutex<SoldSeats>,
    booked: Mutex<FxHashMap<ItemId, i64>>,
    spent: Mutex<FxHashMap<u32, i64>>,
    booking_codes: Mutex<Vec<u64>>,
}

/// What one of the ledger's checkouts left behind.
#[derive(Clone, Copy, Debug, Default)]
struct Trace {
    /// A bit for each role that has a record of it.
    records: u16,
    charged: bool,
    /// What the gateway decided first.
    decision: Option<ChargeStatus>,
}

impl<'a> Audit<'a> {
    pub fn new(ledger: &'a Ledger) -> Audit<'a> {
        Audit {
            ledger,
            traces: (0..ledger.checkouts()).map(|_| Mutex::default()).collect(),
            demand: Mutex::default(),
            sold: Mutex::default(),
            booked: Mutex::default(),
            spent: Mutex::default(),
            booking_codes: Mutex::default(),
        }
    }

    pub fn take(&self, evidence: &Evidence) {
        let Ledger { workload, findings, .. } = self.ledger;
        match *evidence {
            Evidence::Gateway(ref call) => self.take_call(call),
            Evidence::Record(role, ref line) => self.take_record(role, line),
            Evidence::Held { item, held } => {
                let (booked, item) = (*self.booked.lock().get(&item).unwrap_or(&0), &workload.inventory[item]);
                let example = || format!("{} holds {held} of {}; bookings have {booked}", item.name, item.capacity);
                findings.require(held == booked && held <= item.capacity.into(), Rule::HeldMatchesBookings, example);
            }
            Evidence::Balance { traveler, points } => {
                let left = i64::from(STARTING_POINTS) - self.spent.lock().get(&traveler).unwrap_or(&0);
                let example = || format!("{} has {points}; bookings leave {left}", workload.traveler_name(traveler));
                findings.require(points == left && points >= 0, Rule::PointsMatchBookings, example);
            }
        }
    }

    /// Looks for what should be there and is not.
    pub fn finish(self) {
        let Ledger { workload, findings, .. } = self.ledger;
        let (demand, sold) = (self.demand.into_inner(), self.sold.into_inner());
        for (number, trace) in self.traces.into_iter().map(Mutex::into_inner).enumerate() {
            let Some(ending) = self.ledger.ending(number) else {
                findings.add(Rule::EveryCheckoutEnds, format!("{} has no outcome", self.ledger.name(number)));
                continue;
            };
            let order = self.ledger.order(number);
            let story = || format!("{}: {order:?} ended with failure {:?}", self.ledger.name(number), ending.failure);
            for role in Role::services().filter(|&role| has_record(role, &order, ending)) {
                let example = || format!("{}, but {role} has no record of it", story());
                findings.require(trace.records & bit(role) != 0, Rule::RecordsMatchOutcomes, example);
            }
            findings.require(trace.fits(ending), Rule::RightCharge, || format!("{}, but left {trace:?}", story()));
            let justified = |reason| demand.justifies(reason, &order, &workload.inventory, &sold);
            findings.require(ending.failure.is_none_or(justified), Rule::JustifiedFailure, story);
        }
        let mut codes = self.booking_codes.into_inner();
        codes.sort_unstable();
        let repeats = codes.windows(2).filter(|pair| pair[0] == pair[1]).count();
        findings.require(repeats == 0, Rule::UniqueBookings, || format!("{repeats} codes were issued again"));
    }

    fn take_call(&self, call: &Call) {
        let Ledger { workload, findings, .. } = self.ledger;
        let example = || format!("{call:?}");
        findings.require(call.kind != CallKind::Malformed, Rule::RightCharge, example);
        let Some(id) = workload.parse_checkout(&call.checkout).filter(|id| id.part == self.ledger.part) else { return };
        let Some(trace) = self.traces.get(id.number) else { return findings.add(Rule::RightCharge, example()) };
        let mut trace = trace.lock();
        trace.decision = trace.decision.or(call.answer);
        if let Some(charge) = &call.body {
            findings.require(!std::mem::replace(&mut trace.charged, true), Rule::OneCharge, example);
            findings.require(self.is_right_charge(id, charge), Rule::RightCharge, example);
        }
    }

    fn is_right_charge(&self, id: CheckoutId, charge: &Charge) -> bool {
        let workload = &self.ledger.workload;
        let order = workload.order(id);
        let booking = self.ledger.ending(id.number).filter(|ending| ending.is_confirmed());
        charge.amount == order.amount(&workload.inventory)
            && charge.card == workload.card_name(&order)
            && charge.flight == workload.inventory[order.flight].name
            && charge.seats.len() == order.seats.count() as usize
            && booking.is_none_or(|booking| booking.seats == Digest::of_seats(&charge.seats))
    }

    fn take_record(&self, role: Role, line: &RecordLine) {
        let Ledger { workload, findings, .. } = self.ledger;
        // Codes are unique across runs too.
        if let Some(code) = &line.booking {
            self.booking_codes.lock().push(xxh3_64(code.as_bytes()));
        }
        let Some(id) = workload.parse_checkout(&line.checkout) else { return };
        let (order, is_own) = (workload.order(id), id.part == self.ledger.part);
        let ending = self.ledger.ending(id.number).filter(|_| is_own);
        self.add_to_totals(role, line, &order, ending);
        if !is_own {
            return;
        }
        let is_first = self.traces.get(id.number).is_some_and(|trace| trace.lock().add_record(role));
        let is_right = |ending| has_record(role, &order, ending) && self.is_right_record(role, line, &order, ending);
        let example = || format!("{role} has {line:?} for {order:?}, which ended as {ending:?}");
        findings.require(is_first && ending.is_none_or(is_right), Rule::RecordsMatchOutcomes, example);
    }

    fn add_to_totals(&self, role: Role, line: &RecordLine, order: &Order, ending: Option<Ending>) {
        let Ledger { workload, findings, .. } = self.ledger;
        if let Some((_, item, places)) = order.holds().find(|&(step, ..)| step == role) {
            *self.booked.lock().entry(item).or_default() += i64::from(places);
        }
        match role {
            Role::SeatHold => {
                let mut sold = self.sold.lock();
                let repeated = line.seats.iter().filter(|&&seat| !sold.insert(order.flight, seat)).count();
                findings.require(repeated == 0, Rule::SeatSoldOnce, || format!("{line:?}"));
            }
            // Pricing is the one service that keeps a record of every checkout that ever held seats.
            Role::Pricing => self.demand.lock().add(order, ending, &workload.inventory),
            Role::Loyalty => *self.spent.lock().entry(order.traveler).or_default() += i64::from(order.points),
            _ => {}
        }
    }

    fn is_right_record(&self, role: Role, line: &RecordLine, order: &Order, ending: Ending) -> bool {
        let workload = &self.ledger.workload;
        let inventory = &workload.inventory;
        let names = |key: &str| line.key.as_deref() == Some(key);
        let holds = |item: Option<ItemId>| item.is_some_and(|item| names(&inventory[item].name));
        let counts = |quantity: u64| line.quantity == Some(quantity);
        match role {
            Role::Checkout => false,
            Role::Cart => names(&workload.traveler_name(order.traveler)),
            Role::SeatHold => holds(Some(order.flight)) && Digest::of_seats(&line.seats) == ending.seats,
            Role::Pricing => counts(order.fare(inventory)),
            Role::Fraud => names(&workload.card_name(order)),
            Role::Loyalty => names(&workload.traveler_name(order.traveler)) && counts(order.points.into()),
            Role::Hotel => holds(order.hotel),
            Role::Car => holds(order.car),
            Role::Payment => counts(order.amount(inventory)) && line.status == payment_status(ending),
            Role::Confirmation => Digest::of(&line.booking) == ending.booking,
        }
    }
}

impl Trace {
    /// False if the role had a record already.
    fn add_record(&mut self, role: Role) -> bool {
        let before = self.records;
        self.records |= bit(role);
        self.records != before
    }

    fn fits(self, ending: Ending) -> bool {
        match payment_status(ending) {
            Some(PaymentStatus::Approved) => self.decision == Some(ChargeStatus::Approved),
            Some(PaymentStatus::Declined) => self.decision == Some(ChargeStatus::Declined),
            Some(PaymentStatus::Closed) => self.decision == Some(ChargeStatus::Closed),
            None => self.decision.is_none() && !self.charged,
        }
    }
}

fn bit(role: Role) -> u16 {
    1 << role as u16
}

fn payment_status(ending: Ending) -> Option<PaymentStatus> {
    match ending.failure {
        None => Some(PaymentStatus::Approved),
        Some(Reason::Declined) => Some(PaymentStatus::Declined),
        Some(Reason::PaymentUnresolved) => Some(PaymentStatus::Closed),
        Some(_) => None,
    }
}

/// The contract's table of which service keeps a record of which checkouts.
fn has_record(role: Role, order: &Order, ending: Ending) -> bool {
    match role {
        Role::Checkout => false,
        Role::Cart | Role::Pricing | Role::Fraud | Role::Payment => ending.reached(role),
        Role::SeatHold | Role::Confirmation => ending.is_confirmed(),
        Role::Loyalty => ending.is_confirmed() && order.points > 0,
        Role::Hotel => ending.is_confirmed() && order.hotel.is_some(),
        Role::Car => ending.is_confirmed() && order.car.is_some(),
    }
}
