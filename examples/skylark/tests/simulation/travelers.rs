//! A few travelers who compete for a little inventory, so that every kind of refusal comes up.

use skylark::{
    order::{Order, Seating},
    services::{hotel, loyalty, seat_hold},
    wire::{Id, Stock},
    workflows::{
        checkout::CHECKOUT,
        inventory::{Kind, PUT_STOCK, StockChange},
    },
};
use tidewater::{Application, Layout, Until};
use tidewater_simulator::{Cluster, Dice, Endings, Request, Violation, Workload};

use crate::{audit, gateway::Gateway};

/// Of flights, of hotels and of cars.
pub const ON_SALE: usize = 2;
pub const TRAVELERS: usize = 12;

pub struct Travelers {
    pub gateway: Gateway,
    capacity: u32,
    requests: usize,
}

impl Workload for Travelers {
    const RUNS_IN_WORKERS: bool = true;

    fn new(dice: &mut Dice) -> Travelers {
        Travelers { gateway: Gateway::default(), capacity: dice.magnitude(10..=500) as u32, requests: 0 }
    }

    fn application(&self) -> Application {
        skylark::application(self.gateway.clone())
    }

    fn preparations(&mut self, dice: &mut Dice, layout: &Layout) -> Vec<Request> {
        let all =
            [Kind::Flight, Kind::Hotel, Kind::Car].into_iter().flat_map(|kind| (0..ON_SALE).map(move |n| (kind, n)));
        all.map(|(kind, number)| self.put_stock(dice, layout, kind, name(number))).collect()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let (item, traveler) = (name(dice.below(ON_SALE)), name(dice.below(TRAVELERS)));
        match dice.below(30) {
            0 => seat_hold::SHOW.query(layout, &item, &item),
            1 => hotel::SHOW.query(layout, &item, &item),
            2 => loyalty::BALANCE.query(layout, &traveler, &traveler),
            3 => {
                let kind = dice.pick(&[Kind::Flight, Kind::Hotel, Kind::Car]);
                self.put_stock(dice, layout, kind, item)
            }
            _ => {
                let until = dice.pick(&[Until::Ended, Until::Ended, Until::Accepted]);
                CHECKOUT.start(layout, &self.next_id("checkout"), &self.order(dice, traveler), until)
            }
        }
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        audit::audit(cluster, endings, &self.gateway)
    }
}

impl Travelers {
    fn order(&self, dice: &mut Dice, traveler: Id) -> Order {
        let item = |dice: &mut Dice| name(if dice.chance(0.02) { ON_SALE } else { dice.below(ON_SALE) });
        let seat = dice.within(1..=self.capacity.into());
        let card = match dice.below(15) {
            0 => "fraud-1",
            1 => "decline-1",
            _ => &traveler,
        };
        Order {
            card: card.into(),
            flight: item(dice),
            seats: if dice.chance(0.7) {
                Seating::Any(dice.pick(&[1, 1, 3]))
            } else {
                Seating::These(vec![seat, seat + 1])
            },
            hotel: dice.chance(0.7).then(|| item(dice)),
            car: dice.chance(0.7).then(|| item(dice)),
            points: dice.pick(&[0, 0, 50, 300]),
            traveler,
        }
    }

    /// Rooms and cars run out before seats do, so that there are seats to give back.
    fn put_stock(&mut self, dice: &mut Dice, layout: &Layout, kind: Kind, id: Id) -> Request {
        let capacity = if kind == Kind::Flight { self.capacity } else { self.capacity / 3 };
        let change = StockChange { kind, id, stock: Stock { capacity, price: dice.within(100..=900) } };
        PUT_STOCK.start(layout, &self.next_id("stock"), &change, Until::Ended)
    }

    fn next_id(&mut self, kind: &str) -> String {
        self.requests += 1;
        format!("{kind}-{}", self.requests)
    }
}

pub fn name(number: usize) -> Id {
    format!("n{number}").into()
}
