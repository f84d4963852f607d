//! A Skylark that does one checkout at a time and nothing wrong, to make an honest record for the tests to doctor.

use std::collections::{BTreeSet, HashMap};

use skylark::gateway::{
    Charge, ChargeStatus,
    fake::{Call, CallKind},
};
use tidewater::shard_number;

use crate::{
    check::{Evidence, record::*},
    contract::*,
    workload::*,
};

pub const CHECKOUTS: usize = 600;
pub const FLUSH: Time = 8_000;

/// Checkout N is sent at `N * TURN`. It is acknowledged one flush later, charged after two and answered after three.
/// Then it and its flight are read.
pub const TURN: Time = 10 * FLUSH;

struct Model {
    workload: Workload,
    seats: HashMap<ItemId, BTreeSet<u32>>,
    held: HashMap<ItemId, u32>,
    spent: HashMap<u32, u32>,
    events: Vec<Event>,
}

pub fn honest_record() -> Record {
    let mix = Mix { travelers: 20, trouble_share: 0.8, ..Mix::gentle() };
    let shards = Role::ALL.into_iter().map(|role| (role, 2)).collect();
    let recipe = Recipe { run: "model".into(), mix, shards, parts: 1, items: 4, checkouts: 0 };
    let (seats, held, spent, events) = Default::default();
    let mut model = Model { workload: Workload::new(recipe.clone()), seats, held, spent, events };
    model.look_at_cluster(0);
    (0..CHECKOUTS).for_each(|number| model.check_out(number));
    model.look_at_cluster(CHECKOUTS as Time * TURN);
    model.close_books();
    let schedule = "model".into();
    let header = Header { schedule, recipe, flush_micros: FLUSH, loses_work: false, harms_gateway: false };
    Record { header, events: model.events }
}

impl Model {
    fn check_out(&mut self, number: usize) {
        let id = CheckoutId { part: 0, number };
        let (name, order, sent) = (self.workload.checkout_name(id), self.workload.order(id), number as Time * TURN);
        let seats = self.pick_seats(&order);
        let reason = self.failure(&order, &seats);
        let reached = Role::ALL.into_iter().filter(|&role| reason.is_none_or(|reason| role <= reason.step()));
        let shards = reached.clone().map(|role| format!("{role}/{}", shard_number(&self.key(role, &name, &order), 2)));
        let (id, amount) = (name.clone(), order.amount(&self.workload.inventory));
        let (status, seats_given, booking) = (Status::Running, vec![], None);
        let running =
            Reply { id, status, seats: seats_given, amount: None, booking, reason: None, shards: vec![], rollbacks: 0 };
        let mut reply =
            Reply { status: Status::Failed, reason, shards: shards.map(Into::into).collect(), ..running.clone() };
        if reason.is_none() {
            let booking = Some(format!("B{number}"));
            reply = Reply { status: Status::Confirmed, seats: seats.clone(), amount: Some(amount), booking, ..reply };
            self.seats.entry(order.flight).or_default().extend(&seats);
            order.holds().for_each(|(_, item, places)| *self.held.entry(item).or_default() += places);
            *self.spent.entry(order.traveler).or_default() += order.points;
        }
        for role in reached.skip(1) {
            self.keep_record(role, &order, &reply);
            if role == Role::Payment {
                self.charge(&name, &order, &seats, sent + 2 * FLUSH);
            }
        }
        self.exchange(sent, 1, Ask::Detach(number), Got::Checkout(running));
        self.exchange(sent, 3, Ask::Put(number), Got::Checkout(reply.clone()));
        self.exchange(sent + 4 * FLUSH, 1, Ask::Get(number), Got::Checkout(reply));
        self.exchange(sent + 4 * FLUSH, 1, Ask::PutAnother(number), Got::Conflict);
        if self.workload.inventory[order.flight].is_stocked() {
            self.exchange(sent + 4 * FLUSH, 1, Ask::Item(order.flight), Got::Reading(self.held(order.flight).into()));
        }
    }

    fn pick_seats(&self, order: &Order) -> Vec<u32> {
        match &order.seats {
            Seats::Named(seats) => seats.clone(),
            Seats::Count(count) => {
                (1..).filter(|seat| self.is_free(order.flight, *seat)).take(*count as usize).collect()
            }
        }
    }

    fn failure(&self, order: &Order, seats: &[u32]) -> Option<Reason> {
        let capacity = |item: ItemId| self.workload.inventory[item].capacity;
        let is_full = |item: Option<ItemId>| item.is_some_and(|item| self.held(item) == capacity(item));
        let no_seats = seats.iter().any(|&seat| seat > capacity(order.flight) || !self.is_free(order.flight, seat));
        let shortages = [
            (no_seats, if matches!(order.seats, Seats::Named(_)) { Reason::SeatTaken } else { Reason::SoldOut }),
            (self.spent.get(&order.traveler).unwrap_or(&0) + order.points > STARTING_POINTS, Reason::NotEnoughPoints),
            (is_full(order.hotel), Reason::NoRoom),
            (is_full(order.car), Reason::NoCar),
        ];
        let shortages = shortages.into_iter().filter_map(|(short, reason)| short.then_some(reason));
        shortages.chain(order.doom(&self.workload.inventory)).min()
    }

    fn key(&self, role: Role, name: &str, order: &Order) -> String {
        let item = |item: Option<ItemId>| item.map_or(name.into(), |item| self.workload.inventory[item].name.clone());
        match role {
            Role::Checkout | Role::Payment | Role::Confirmation => name.into(),
            Role::Cart | Role::Loyalty => self.workload.traveler_name(order.traveler),
            Role::SeatHold | Role::Pricing => item(Some(order.flight)),
            Role::Fraud => self.workload.card_name(order),
            Role::Hotel => item(order.hotel),
            Role::Car => item(order.car),
        }
    }

    fn keep_record(&mut self, role: Role, order: &Order, reply: &Reply) {
        let (inventory, confirmed) = (&self.workload.inventory, reply.reason.is_none());
        let line = RecordLine { checkout: reply.id.clone(), ..RecordLine::default() };
        let keyed = RecordLine { key: Some(self.key(role, &reply.id, order)), ..line.clone() };
        let status = Some(if confirmed { PaymentStatus::Approved } else { PaymentStatus::Declined });
        let line = match role {
            Role::Cart | Role::Fraud => keyed,
            Role::Pricing => RecordLine { quantity: Some(order.fare(inventory)), ..line },
            Role::Payment => RecordLine { quantity: Some(order.amount(inventory)), status, ..line },
            _ if !confirmed => return,
            Role::SeatHold => RecordLine { seats: reply.seats.clone(), ..keyed },
            Role::Loyalty if order.points > 0 => RecordLine { quantity: Some(order.points.into()), ..keyed },
            Role::Hotel if order.hotel.is_some() => keyed,
            Role::Car if order.car.is_some() => keyed,
            Role::Confirmation => RecordLine { booking: reply.booking.clone(), ..line },
            _ => return,
        };
        self.events.push(Event::Evidence(Evidence::Record(role, line)));
    }

    fn charge(&mut self, name: &str, order: &Order, seats: &[u32], arrived_micros: Time) {
        let (inventory, card) = (&self.workload.inventory, self.workload.card_name(order).into());
        let (amount, flight) = (order.amount(inventory), inventory[order.flight].name.as_str().into());
        let body = Some(Charge { checkout: name.into(), card, amount, flight, seats: seats.into() });
        let answer = Some(if order.card == Card::Declined { ChargeStatus::Declined } else { ChargeStatus::Approved });
        let call = Call { arrived_micros, kind: CallKind::Charge, checkout: name.into(), body, answer, fault: None };
        self.events.push(Event::Evidence(Evidence::Gateway(call)));
    }

    fn look_at_cluster(&mut self, at: Time) {
        let (name, leader, replicas) = ("seat-hold/0".into(), Some("a".into()), ["a", "b", "c"].map(Into::into).into());
        let shards =
            vec![ShardView { name, leader, incarnation: 1, replicas, caught_up: true, split_from: None, shard: None }];
        self.exchange(at, 0, Ask::Cluster, Got::Cluster(ClusterView { shards }));
    }

    fn close_books(&mut self) {
        let held =
            self.workload.inventory.stocked().map(|(item, _)| Evidence::Held { item, held: self.held(item).into() });
        let balance = |(&traveler, spent)| Evidence::Balance { traveler, points: i64::from(STARTING_POINTS - spent) };
        let books: Vec<_> = held.chain(self.spent.iter().map(balance)).map(Event::Evidence).collect();
        self.events.extend(books);
    }

    fn exchange(&mut self, sent: Time, flushes: u64, ask: Ask, got: Got) {
        self.events.push(Event::Exchange(Exchange { sent, ended: sent + flushes * FLUSH, ingress: 0, ask, got }));
    }

    fn held(&self, item: ItemId) -> u32 {
        self.held.get(&item).copied().unwrap_or(0)
    }

    fn is_free(&self, flight: ItemId, seat: u32) -> bool {
        self.seats.get(&flight).is_none_or(|taken| !taken.contains(&seat))
    }
}
