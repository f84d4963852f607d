//! Skylark's books: the outcomes, the nine services' records, the inventory and the gateway must all agree.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
};

use skylark::{
    gateway::ChargeStatus,
    order::{Booking, Order},
    services::{car, cart, checkout_of, confirmation, fraud, hotel, loyalty, payment, pricing, seat_hold},
    wire::{Id, Reason},
    workflows::checkout::Ending,
};
use tidewater::{Handler, Table, Value};
use tidewater_simulator::{Cluster, Endings, Promise, Response, Violation, value};

use crate::{
    gateway::Gateway,
    travelers::{ON_SALE, TRAVELERS, name},
};

type Checkouts = BTreeMap<String, Ending>;

pub fn audit(cluster: &mut Cluster, endings: &Endings, gateway: &Gateway) -> Result<(), Violation> {
    audit_charges(&audit_books(cluster, endings)?, gateway)
}

/// All that the cluster itself keeps.
pub fn audit_books(cluster: &mut Cluster, endings: &Endings) -> Result<Checkouts, Violation> {
    let mut checkouts = Checkouts::new();
    for (id, outcome) in endings.iter().filter(|(id, _)| id.starts_with("checkout")) {
        let bytes = outcome.as_ref().map_err(|defect| Promise::FinishesOnce.broken(format!("{id}: {defect}")))?;
        let ending: Ending = value::decode(bytes).expect("a checkout's outcome is an ending");
        cluster.coverage.mark(if ending.result.is_ok() { "checkout confirmed" } else { "checkout failed" });
        checkouts.insert(id.clone(), ending);
    }
    audit_records(cluster, &checkouts)?;
    audit_inventory(cluster, &checkouts)?;
    Ok(checkouts)
}

fn audit_charges(checkouts: &Checkouts, gateway: &Gateway) -> Result<(), Violation> {
    let mut charged = BTreeSet::new();
    for charge in gateway.charges.lock().iter() {
        let result = checkouts.get(charge.checkout.as_str()).map(|ending| &ending.result);
        let is_right = result.is_some_and(|result| {
            result.as_ref().map_or(true, |booking| (booking.amount, &booking.seats) == (charge.amount, &charge.seats))
        });
        if !charged.insert(charge.checkout.clone()) {
            return Err(Promise::FinishesOnce.broken(format!("charged twice: {charge:?}")));
        } else if !is_right {
            return Err(Promise::NeverUndone.broken(format!("{charge:?} was sent for {result:?}")));
        }
    }
    checkouts.iter().try_for_each(|(id, ending)| {
        agree(&format!("the gateway's word on {id}"), gateway.book.lock().status(id), charge_status(ending))
    })
}

fn audit_records(cluster: &mut Cluster, checkouts: &Checkouts) -> Result<(), Violation> {
    let mut books = Books { cluster, checkouts };
    let past_seat_hold = |ending: &Ending| !ending.result.as_ref().is_err_and(|reason| reason.step() <= 2);
    books.hold(
        cart::SERVICE,
        &cart::RECORDS,
        |record| record.traveler,
        |ending| Some(ending.order.traveler.clone()),
    )?;
    books.hold(pricing::SERVICE, &pricing::RECORDS, |_| (), |ending| past_seat_hold(ending).then_some(()))?;
    books.hold(fraud::SERVICE, &fraud::RECORDS, |_| (), |ending| past_seat_hold(ending).then_some(()))?;
    books.hold(payment::SERVICE, &payment::RECORDS, |record| record.status, charge_status)?;

    let seats = |ending: &Ending| Some(confirmed(ending)?.1.seats.clone());
    books.hold(seat_hold::SERVICE, &seat_hold::RECORDS, |record| record.seats, seats)?;
    let points = |ending: &Ending| Some(confirmed(ending)?.0.points).filter(|points| *points > 0);
    books.hold(loyalty::SERVICE, &loyalty::RECORDS, |record| record.points, points)?;
    books.hold(hotel::SERVICE, &hotel::RECORDS, |record| record.hotel, |ending| confirmed(ending)?.0.hotel.clone())?;
    books.hold(car::SERVICE, &car::RECORDS, |record| record.car, |ending| confirmed(ending)?.0.car.clone())?;
    let code = |ending: &Ending| Some(confirmed(ending)?.1.code.clone());
    books.hold(confirmation::SERVICE, &confirmation::RECORDS, |record| record.booking, code)
}

fn audit_inventory(cluster: &mut Cluster, checkouts: &Checkouts) -> Result<(), Violation> {
    let bookings = || checkouts.values().filter_map(confirmed);
    for item in (0..ON_SALE).map(name) {
        let on_flight = bookings().filter(|(order, _)| order.flight == item);
        let seats: Vec<u32> = on_flight.flat_map(|(_, booking)| booking.seats.clone()).collect();
        agree("different seats booked", seats.iter().collect::<BTreeSet<_>>().len(), seats.len())?;
        agree("seats held", read(cluster, &seat_hold::SHOW, &item)?.map(|(_, held)| held), Some(seats.len() as u64))?;

        let rooms = bookings().filter(|(order, _)| order.hotel.as_ref() == Some(&item)).count() as u64;
        agree("rooms held", read(cluster, &hotel::SHOW, &item)?.map(|stock| stock.held), Some(rooms))?;
        let cars = bookings().filter(|(order, _)| order.car.as_ref() == Some(&item)).count() as u64;
        agree("cars held", read(cluster, &car::SHOW, &item)?.map(|stock| stock.held), Some(cars))?;
    }
    (0..TRAVELERS).map(name).try_for_each(|traveler| {
        let spent: u64 =
            bookings().filter(|(order, _)| order.traveler == traveler).map(|(order, _)| order.points).sum();
        agree(
            "points left",
            read(cluster, &loyalty::BALANCE, &traveler)?,
            loyalty::OPENING_BALANCE as i64 - spent as i64,
        )
    })
}

struct Books<'a> {
    cluster: &'a mut Cluster,
    checkouts: &'a Checkouts,
}

impl Books<'_> {
    /// The service must have a record for just those checkouts for which one is `due`, and it must say the same.
    fn hold<Record: Value, Fact: PartialEq + Debug>(
        &mut self,
        service: &str,
        table: &Table<Record>,
        fact: impl Fn(Record) -> Fact,
        due: impl Fn(&Ending) -> Option<Fact>,
    ) -> Result<(), Violation> {
        let mut found = BTreeMap::new();
        for (row, record) in self.cluster.rows(service, table)? {
            let other = found.insert(checkout_of(&row).to_string(), fact(record));
            agree(&format!("{service}'s other record of {row:?}"), other, None)?;
        }
        for (id, ending) in self.checkouts {
            agree(&format!("{service}'s record of {id}"), found.remove(id), due(ending))?;
        }
        agree(&format!("{service}'s records of no checkout"), found, BTreeMap::new())
    }
}

fn read<Output: Value>(cluster: &mut Cluster, handler: &Handler<Id, Output>, id: &Id) -> Result<Output, Violation> {
    match cluster.insist(&handler.query(cluster.layout(), id, id))? {
        Response::Answer(Ok(bytes)) => Ok(value::decode(&bytes).expect("a query's answer decodes")),
        other => Err(Promise::NoOrphanSurvives.broken(format!("reading {id} gave {other:?}"))),
    }
}

fn confirmed(ending: &Ending) -> Option<(&Order, &Booking)> {
    ending.result.as_ref().ok().map(|booking| (&ending.order, booking))
}

fn charge_status(ending: &Ending) -> Option<ChargeStatus> {
    match ending.result {
        Ok(_) => Some(ChargeStatus::Approved),
        Err(Reason::Declined) => Some(ChargeStatus::Declined),
        Err(Reason::PaymentUnresolved) => Some(ChargeStatus::Closed),
        Err(_) => None,
    }
}

fn agree<T: PartialEq + Debug>(what: &str, found: T, due: T) -> Result<(), Violation> {
    if found == due {
        return Ok(());
    }
    Err(Promise::NoOrphanSurvives.broken(format!("{what}: found {found:?}, but the outcomes imply {due:?}")))
}
