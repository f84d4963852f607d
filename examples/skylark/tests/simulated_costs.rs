//! What one checkout costs, in counts that the simulator repeats exactly, held to the ceilings in `cost_ceilings.tsv`.
//!
//! A cost can grow in steps that are too small for any timing to see. `tools/counts/ceilings` rewrites the file.

#[path = "simulation/gateway.rs"]
mod gateway;

use std::{
    alloc::{GlobalAlloc, Layout as Size, System},
    cell::Cell,
    env, fs,
    num::NonZeroUsize,
    sync::Arc,
};

use skylark::{
    order::{Order, Seating},
    wire::{Id, Stock},
    workflows::{
        checkout::CHECKOUT,
        inventory::{Kind, PUT_STOCK, StockChange},
    },
};
use tidewater::{Layout, ServicePlan, Until};
use tidewater_protocol::{MILLISECOND, Micros, SECOND, Settings};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Dice, Narration, Request, Response, Ticket, Work};

const CEILINGS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cost_ceilings.tsv");
/// Any change to the protocol moves the simulation's timing, and with it every count by a little.
const SLACK: f64 = 1.02;

const RATE: u64 = 10_000;
const SPAN: Micros = SECOND;
const ITEMS: u64 = 100;
/// Each machine leads one shard, which has an instance of every service.
const SHARDS: [usize; 2] = [4, 40];
/// Logging once is meant for many shards.
const SHARDS_LOGGED_ONCE: usize = 40;

#[test]
fn a_checkout_costs_no_more_than_its_ceilings() {
    let mut ceilings = read_ceilings();
    let rewriting = env::var("TIDEWATER_CEILINGS").ok();
    let mut excesses = vec![];
    let eager = SHARDS.into_iter().map(|shards| (format!("at {shards} shards"), Trial::new(shards)));
    let logged_once = (format!("at {SHARDS_LOGGED_ONCE} shards, logged once"), Trial::logged_once(SHARDS_LOGGED_ONCE));
    for (setting, trial) in eager.chain([logged_once]) {
        for (name, count) in trial.run() {
            let name = format!("{name} {setting}");
            if !ceilings.iter().any(|(listed, _)| *listed == name) {
                ceilings.push((name.clone(), 0.0));
            }
            let (_, ceiling) = ceilings.iter_mut().find(|(listed, _)| *listed == name).unwrap();
            match rewriting.as_deref() {
                Some("lower") => *ceiling = ceiling.min(count * SLACK),
                Some("reset") => *ceiling = count * SLACK,
                _ => {}
            }
            println!("{name:<40}{count:10.2}, of at most {ceiling:.2}");
            excesses.extend((count > *ceiling).then_some(name));
        }
    }
    if rewriting.is_some() {
        write_ceilings(&ceilings);
    }
    assert!(excesses.is_empty(), "a checkout has become dearer: {excesses:?}; see tools/counts/README.md");
}

#[test]
fn a_slow_network_adds_little_work_to_a_checkout() {
    let [near, far] = [Conditions::default().latency, 25 * MILLISECOND].map(|it| Trial::behind(4, it).run());
    for ((name, near), (_, far)) in near.into_iter().zip(far) {
        println!("{name:<16}{near:10.2}, and {far:10.2} with a round trip of 50 ms");
        // The last checkouts take longer to drain, in entries and messages that are nearly empty.
        let leeway = if matches!(name, "entries" | "messages") { 1.25 } else { 1.1 };
        assert!(far <= near * leeway, "{name}");
    }
}

#[test]
fn a_checkouts_costs_are_the_same_every_time() {
    let [first, second] = [(); 2].map(|()| std::thread::spawn(|| Trial::new(4).run()).join().unwrap());
    for ((name, first), (_, second)) in first.into_iter().zip(second) {
        // The process allocates a few things only once, for whichever thread comes first.
        let leeway = if name == "allocations" { 0.01 } else { 0.0 };
        assert!(first > 0.0 && (first - second).abs() <= leeway, "{name}: {first}, and then {second}");
    }
}

fn read_ceilings() -> Vec<(String, f64)> {
    let text = fs::read_to_string(CEILINGS).unwrap();
    let rows = text.lines().filter(|line| !line.starts_with('#')).map(|line| line.split_once('\t').unwrap());
    rows.map(|(name, ceiling)| (name.into(), ceiling.parse().unwrap())).collect()
}

fn write_ceilings(ceilings: &[(String, f64)]) {
    let rows: String = ceilings.iter().map(|(name, ceiling)| format!("{name}\t{ceiling:.2}\n")).collect();
    let header = "# For one checkout, all replicas together. These only come down: run tools/counts/ceilings.\n";
    fs::write(CEILINGS, [header, &rows].concat()).unwrap();
}

struct Trial {
    cluster: Cluster,
    layout: Arc<Layout>,
    dice: Dice,
    tickets: Vec<Ticket>,
    /// What a slow network adds to each wait.
    allowance: Micros,
}

impl Trial {
    fn new(shards: usize) -> Trial {
        Trial::behind(shards, Conditions::default().latency)
    }

    fn logged_once(shards: usize) -> Trial {
        Trial::with(shards, Conditions::default().latency, Settings { log_once: true, ..Settings::default() })
    }

    /// Each message takes this `latency`.
    fn behind(shards: usize, latency: Micros) -> Trial {
        Trial::with(shards, latency, Settings::default())
    }

    fn with(shards: usize, latency: Micros, settings: Settings) -> Trial {
        let machines: Vec<_> = (0..shards).map(|number| format!("m{number}")).collect();
        let services: Vec<_> = skylark::layout::plan(2).into_iter().map(|it| ServicePlan { shards, ..it }).collect();
        let layout =
            Arc::new(Layout::plan(&machines, &services).unwrap().with_shared_shards(NonZeroUsize::MIN, |_| false));
        assert_eq!(layout.shards.len(), 1 + shards, "the coordinator, and the shared shards");
        let mut cluster = Cluster::start_untraced(Blueprint {
            seed: 1,
            layout: layout.clone(),
            application: Arc::new(skylark::application(gateway::Gateway::default())),
            settings,
            conditions: Conditions { latency, ..Conditions::default() },
            narration: Narration::Silent,
        });
        cluster.count_allocations_with(|| ALLOCATIONS.get());
        let allowance = 40 * (latency - Conditions::default().latency);
        Trial { cluster, layout, dice: Dice::new(1), tickets: vec![], allowance }
    }

    /// The counts include the quiet time afterwards, in which the last checkouts settle.
    fn run(mut self) -> [(&'static str, f64); 5] {
        self.pass(2 * SECOND + 3 * self.allowance);
        self.stock_up();
        self.cluster.take_work();
        let (began, checkouts) = (self.cluster.now(), RATE * SPAN / SECOND);
        for number in 0..checkouts {
            self.pass(began + number * SECOND / RATE - self.cluster.now());
            self.check_out();
        }
        self.pass(200 * MILLISECOND + self.allowance);
        let has_ended =
            |&it: &Ticket| matches!(self.cluster.response(it), Some(Response::Ended { outcome: Ok(_), .. }));
        assert!(self.tickets.iter().all(has_ended), "a checkout was refused, or is stuck");

        let work = self.cluster.take_work();
        let each = |count: fn(&Work) -> u64| work.iter().map(count).sum::<u64>() as f64 / checkouts as f64;
        // A message counts as work at both of its ends.
        [
            ("messages", each(|it| it.messages) / 2.0),
            ("bytes sent", each(|it| it.bytes) / 2.0),
            ("entries", each(|it| it.entries)),
            ("bytes logged", each(|it| it.bytes_logged)),
            ("allocations", each(|it| it.allocations)),
        ]
    }

    fn stock_up(&mut self) {
        for (number, kind) in (0..ITEMS).flat_map(|it| [Kind::Flight, Kind::Hotel, Kind::Car].map(|kind| (it, kind))) {
            let change = StockChange { kind, id: item(number), stock: Stock { capacity: 100_000, price: 100 } };
            self.submit(PUT_STOCK.start(&self.layout, &format!("{kind:?}-{number}"), &change, Until::Ended));
        }
        self.pass(SECOND + self.allowance);
    }

    /// A few items are far busier than the rest.
    fn check_out(&mut self) {
        let [id, traveler, card] = [(); 3].map(|()| Id::from(format!("{:016x}", self.dice.seed())));
        let [flight, hotel, car] = [(); 3].map(|()| item(self.dice.magnitude(0..=ITEMS - 1)));
        let (seats, hotel, car) = (Seating::Any(1), Some(hotel), Some(car));
        let order = Order { traveler, card, flight, seats, hotel, car, points: 10 };
        self.submit(CHECKOUT.start(&self.layout, &id, &order, Until::Ended));
    }

    fn submit(&mut self, request: Request) {
        let Request::Shard(home, _) = request else { unreachable!("a workflow starts on a shard") };
        self.tickets.push(self.cluster.submit(self.cluster.leader(home).unwrap(), request));
    }

    fn pass(&mut self, span: Micros) {
        self.cluster.run_for(span);
        self.cluster.take_history();
    }
}

fn item(number: u64) -> Id {
    format!("item-{number}").into()
}

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
}

/// Counts each thread's allocations. Growing a block counts as one.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, size: Size) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.alloc(size) }
    }

    unsafe fn realloc(&self, block: *mut u8, size: Size, bytes: usize) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.realloc(block, size, bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, size: Size) {
        unsafe { System.dealloc(block, size) }
    }
}
