//! How many flushes a checkout waits for, in virtual time, where work takes none. And what a crash then rolls back.
//!
//!     cargo test --release -p skylark --features slow --test simulation latency -- --include-ignored --nocapture

use std::{collections::HashMap, fmt, sync::Arc};

use skylark::{
    application_with,
    gateway::Charge,
    order::{Order, Seating},
    services::seat_hold,
    wire::{Id, Reason, Stock},
    workflows::{
        checkout::{CHECKOUT, Ending, Steps},
        inventory::{Kind, PUT_STOCK, StockChange},
    },
};
use tidewater::{Layout, ServicePlan, ShardId, Until};
use tidewater_protocol::{MILLISECOND, Micros, SECOND, Settings};
use tidewater_simulator::{
    Blueprint, Cluster, Conditions, Dice, Observation, Request, Response, Ticket, narration, value,
};

use crate::gateway::Gateway;

const RATE: u64 = 30_000;
const OUTAGE: Micros = 300 * MILLISECOND;

#[test]
fn a_charge_waits_for_one_flush_while_stock_sells_out_and_comes_back() {
    let figures = Trial::new(Steps::Chained, Supply::Short, 3, 1).run(400 * MILLISECOND, None);
    assert!(figures.sold_out > figures.charges.len() / 4, "{figures}");
    assert!(percentile(&figures.charges, 99) < 12.0, "{figures}");
}

#[test]
fn a_charge_waits_for_one_flush_when_each_step_is_awaited() {
    let figures = Trial::new(Steps::Awaited, Supply::Ample, 3, 1).run(200 * MILLISECOND, None);
    assert!(percentile(&figures.charges, 99) < 14.0, "{figures}");
}

#[test]
#[ignore = "only prints figures, for the journal"]
fn figures_with_and_without_a_crash() {
    let cases = [(Steps::Chained, Supply::Ample), (Steps::Awaited, Supply::Ample), (Steps::Chained, Supply::Short)];
    for ((steps, supply), shards) in cases.into_iter().flat_map(|case| [(case, 3), (case, 40)]) {
        for (seed, crash) in [(1, None), (1, Some(SECOND / 3)), (2, Some(SECOND / 3)), (3, Some(SECOND / 3))] {
            let figures = Trial::new(steps, supply, shards, seed).run(SECOND, crash);
            println!("{steps:?}, {supply:?}, {shards} shards, crash {}: {figures}", crash.is_some());
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Supply {
    Ample,
    /// As with `skylark load --sell-out`: demand moves along a row of small items, and wants more than each has.
    Short,
}

struct Trial {
    cluster: Cluster,
    layout: Arc<Layout>,
    dice: Dice,
    supply: Supply,
    /// When each checkout was sent, by its id and by its ticket.
    sent: HashMap<Id, Micros>,
    tickets: HashMap<Ticket, Micros>,
    figures: Figures,
}

#[derive(Default)]
struct Figures {
    /// From the request.
    charges: Vec<Micros>,
    replies: Vec<Micros>,
    sold_out: usize,
    rewound: usize,
    /// Rewound, though they never used the shard that crashed.
    strangers_rewound: usize,
    messages: u64,
    bytes: u64,
}

/// Each kind of item, with its capacity and how many a second of demand goes through.
const ROWS: [(Kind, u32, u64); 3] = [(Kind::Flight, 90, 378), (Kind::Hotel, 50, 360), (Kind::Car, 60, 300)];
/// How many items of a kind share the demand at one time.
const AT_ONCE: u64 = 32;

impl Trial {
    /// Each replica of `seat-hold` has its own node, so that one shard can fail alone.
    fn new(steps: Steps, supply: Supply, shards: usize, seed: u64) -> Trial {
        let machines: Vec<_> = (0..shards.min(12)).map(|number| format!("m{number}")).collect();
        let widen = |service: ServicePlan| match &*service.name {
            seat_hold::SERVICE => ServicePlan { shards, nodes: 3 * shards, ..service },
            _ if shards > 3 => ServicePlan { shards, ..service },
            _ => service,
        };
        let services: Vec<_> = skylark::layout::plan(32).into_iter().map(widen).collect();
        let layout = Arc::new(Layout::plan(&machines, &services).unwrap());
        let mut cluster = Cluster::start(Blueprint {
            seed,
            layout: layout.clone(),
            application: Arc::new(application_with(steps, Gateway::default())),
            settings: Settings::default(),
            conditions: Conditions { latency: 50, jitter: 50, ..Conditions::default() },
            narration: narration(),
        });
        cluster.run_for(2 * SECOND);
        let (sent, tickets, figures) = Default::default();
        Trial { cluster, layout, dice: Dice::new(seed), supply, sent, tickets, figures }
    }

    /// At `crash`, all three replicas of the first seat-hold shard lose power.
    fn run(mut self, span: Micros, mut crash: Option<Micros>) -> Figures {
        self.stock_up();
        let (began, victims) = (self.cluster.now(), self.cluster.members(self.victim()));
        let mut restart = crash.map(|crash| crash + OUTAGE);
        for number in 0..span * RATE / SECOND {
            let time = number * SECOND / RATE;
            self.pass(began + time - self.cluster.now());
            if crash.take_if(|crash| time >= *crash).is_some() {
                victims.iter().for_each(|&node| self.cluster.crash(node));
            } else if restart.take_if(|restart| time >= *restart).is_some() {
                victims.iter().for_each(|&node| self.cluster.restart(node));
            }
            self.check_out(number, time);
        }
        for work in self.cluster.take_work() {
            self.figures.messages += work.messages / 2;
            self.figures.bytes += work.bytes / 2;
        }
        (0..300).for_each(|_| self.pass(10 * MILLISECOND));
        assert_eq!(self.figures.replies.len(), self.sent.len(), "a checkout is stuck");
        self.figures
    }

    fn victim(&self) -> ShardId {
        self.layout.service(seat_hold::SERVICE).unwrap().shards[0]
    }

    fn stock_up(&mut self) {
        for (kind, capacity, items) in ROWS {
            let capacity = if self.supply == Supply::Short { capacity } else { 100_000 };
            for number in 0..items + AT_ONCE {
                let change = StockChange { kind, id: item(number), stock: Stock { capacity, price: 100 } };
                self.submit(PUT_STOCK.start(&self.layout, &format!("{kind:?}-{number}"), &change, Until::Ended));
            }
        }
        self.pass(SECOND);
        self.cluster.take_work();
    }

    fn check_out(&mut self, number: u64, time: Micros) {
        let (id, dice) = (Id::from(format!("k{number}")), &mut self.dice);
        let [flight, hotel, car] = ROWS.map(|(.., items)| item(items * time / SECOND + dice.within(0..=AT_ONCE - 1)));
        let card = if dice.chance(0.1) { format!("decline-{id}").into() } else { id.clone() };
        let seats = Seating::Any(dice.pick(&[1, 1, 1, 1, 2, 2, 2, 3, 4]));
        let order = Order { traveler: id.clone(), card, flight, seats, hotel: Some(hotel), car: Some(car), points: 10 };
        let ticket = self.submit(CHECKOUT.start(&self.layout, &id, &order, Until::Ended));
        self.tickets.insert(ticket, self.cluster.now());
        self.sent.insert(id, self.cluster.now());
    }

    fn submit(&mut self, request: Request) -> Ticket {
        let Request::Shard(home, _) = request else { unreachable!("a workflow starts on a shard") };
        self.cluster.submit(self.cluster.leader(home).unwrap(), request)
    }

    fn pass(&mut self, span: Micros) {
        self.cluster.run_for(span);
        for sighting in self.cluster.take_history().iter() {
            match &sighting.observation {
                Observation::CalledOutside(call) => {
                    let charge: Charge = value::decode(&call.input).unwrap();
                    self.figures.charges.push(sighting.time - self.sent[&charge.checkout]);
                }
                Observation::Answered { ticket, response } if self.tickets.contains_key(ticket) => {
                    self.figures.replies.push(sighting.time - self.tickets[ticket]);
                    self.count(response);
                }
                _ => {}
            }
        }
    }

    fn count(&mut self, response: &Response) {
        let Response::Ended { outcome, rollbacks, .. } = response else { return };
        let Ending { order, result } = value::decode(outcome.as_ref().unwrap()).unwrap();
        let is_stranger = self.layout.address_of(seat_hold::SERVICE, &order.flight).unwrap().0 != self.victim();
        self.figures.sold_out += usize::from(matches!(result, Err(Reason::SoldOut | Reason::NoRoom | Reason::NoCar)));
        self.figures.rewound += usize::from(*rollbacks > 0);
        self.figures.strangers_rewound += usize::from(*rollbacks > 0 && is_stranger);
    }
}

fn item(number: u64) -> Id {
    format!("n{number}").into()
}

/// In milliseconds.
fn percentile(times: &[Micros], percent: usize) -> f64 {
    let mut times = times.to_vec();
    times.sort_unstable();
    times[times.len() * percent / 100] as f64 / MILLISECOND as f64
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Figures { charges, replies, sold_out, rewound, strangers_rewound, messages, bytes } = self;
        for (name, times) in [("charges", charges), ("replies", replies)] {
            write!(
                out,
                "{} {name}, p50 {:.1}, p99 {:.1}; ",
                times.len(),
                percentile(times, 50),
                percentile(times, 99)
            )?;
        }
        let [messages, bytes] = [messages, bytes].map(|total| *total as f64 / replies.len() as f64);
        write!(out, "{sold_out} sold out; {rewound} rewound, {strangers_rewound} of them strangers; ")?;
        write!(out, "{messages:.1} messages and {bytes:.0} bytes each")
    }
}
