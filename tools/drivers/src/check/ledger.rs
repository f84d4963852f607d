//! How each checkout ended, in a few bytes, and the checks that an answer must pass by itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, Hash},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use compact_str::CompactString;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tidewater::{grown_shard_number, shared_instance_number};

use super::{Findings, Rule};
use crate::{
    contract::{ClusterView, Reason, Reply, Role, Status},
    workload::{CheckoutId, ItemId, Order, Seats, Workload},
};

/// The checkouts of one generator.
pub struct Ledger {
    pub workload: Arc<Workload>,
    pub part: u32,
    pub findings: Findings,
    endings: Vec<Mutex<Option<Ending>>>,
    checkouts: AtomicUsize,
    /// The instances of each checkout that was rolled back.
    rewound: Mutex<BTreeMap<usize, Vec<CompactString>>>,
    /// The shards that answers have named beyond those that the cluster began with. `None` if it must not grow.
    later_shards: Option<Mutex<BTreeSet<(Role, usize)>>>,
    /// The roles that share shards, whose keys a split divides by other bits.
    sharing: BTreeSet<Role>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ending {
    /// `None` if it was confirmed.
    pub failure: Option<Reason>,
    /// Whether any answer said that its work had been rolled back.
    pub rewound: bool,
    pub(super) seats: Digest,
    pub(super) booking: Digest,
}

/// Stands for a value that is only ever compared with another copy of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Digest(u32);

impl Digest {
    pub fn of(value: impl Hash) -> Digest {
        Digest(FxBuildHasher.hash_one(value) as u32)
    }

    pub fn of_seats(seats: &[u32]) -> Digest {
        Digest::of(sorted(seats))
    }
}

impl Ending {
    pub fn is_confirmed(self) -> bool {
        self.failure.is_none()
    }

    pub fn reached(self, step: Role) -> bool {
        self.failure.is_none_or(|reason| step <= reason.step())
    }

    pub fn passed(self, step: Role) -> bool {
        self.failure.is_none_or(|reason| step < reason.step())
    }
}

impl Ledger {
    pub fn new(workload: Arc<Workload>, part: u32, checkouts: usize) -> Ledger {
        let endings = (0..checkouts).map(|_| Mutex::default()).collect();
        Ledger {
            workload,
            part,
            findings: Findings::default(),
            endings,
            checkouts: checkouts.into(),
            rewound: Mutex::default(),
            later_shards: None,
            sharing: BTreeSet::new(),
        }
    }

    /// An answer may then name any shard that a split would give its key to. Whether that split came about is known
    /// only afterwards, so finish with [`check_later_shards`](Self::check_later_shards).
    pub fn allowing_growth(self, view: &ClusterView) -> Ledger {
        let shared = view.shards.iter().filter(|instance| instance.shard.is_some());
        let sharing = shared.filter_map(|instance| Some(Role::of_shard(&instance.name)?.0)).collect();
        Ledger { later_shards: Some(Mutex::default()), sharing, ..self }
    }

    pub fn check_later_shards(&self, view: &ClusterView) {
        for (role, number) in self.later_shards.iter().flat_map(|named| named.lock().clone()) {
            let name = format!("{role}/{number}");
            self.findings.require(view.shard(&name).is_some(), Rule::RightShards, || format!("there is no {name}"));
        }
    }

    pub fn checkouts(&self) -> usize {
        self.checkouts.load(Relaxed)
    }

    /// Says that only the first so many checkouts were sent.
    pub fn truncate(&self, checkouts: usize) {
        self.checkouts.fetch_min(checkouts, Relaxed);
    }

    pub fn name(&self, number: usize) -> String {
        self.workload.checkout_name(CheckoutId { part: self.part, number })
    }

    pub fn order(&self, number: usize) -> Order {
        self.workload.order(CheckoutId { part: self.part, number })
    }

    pub fn ending(&self, number: usize) -> Option<Ending> {
        *self.endings.get(number)?.lock()
    }

    /// Each checkout that has ended, by number.
    pub fn endings(&self) -> impl Iterator<Item = (usize, Ending)> {
        (0..self.checkouts()).filter_map(|number| Some((number, self.ending(number)?)))
    }

    /// Takes a reply that gives an outcome, whether the first for this checkout or a repeat.
    pub fn enter(&self, number: usize, reply: &Reply) {
        self.enter_for(number, (&self.name(number), &self.order(number)), reply);
    }

    /// Like [`enter`](Self::enter), for a caller that has the checkout's name and order at hand.
    pub fn enter_for(&self, number: usize, (name, order): (&str, &Order), reply: &Reply) {
        let ending = Ending {
            failure: reply.reason,
            rewound: reply.rollbacks > 0,
            seats: Digest::of_seats(&reply.seats),
            booking: Digest::of(&reply.booking),
        };
        let require = |holds, rule| self.findings.require(holds, rule, || format!("{name}: {order:?} got {reply:?}"));
        require(reply.id == name && self.answers_order(reply, order), Rule::RightAnswer);
        require(self.names_shards(reply, order, ending), Rule::RightShards);
        require(self.is_possible(ending.failure, order), Rule::JustifiedFailure);

        if ending.rewound {
            self.rewound.lock().insert(number, reply.shards.clone());
        }
        let mut entry = self.endings[number].lock();
        let first = entry.get_or_insert(ending);
        first.rewound |= ending.rewound;
        require(*first == Ending { rewound: first.rewound, ..ending }, Rule::OneOutcome);
    }

    pub fn rewound_outside(&self, instances: &[String]) -> usize {
        let is_outside = |own: &&Vec<CompactString>| !own.iter().any(|it| instances.iter().any(|other| it == other));
        self.rewound.lock().values().filter(is_outside).count()
    }

    /// The share of checkouts that ended as `payment_unresolved` is bounded, unless the gateway was at fault.
    pub fn check_unresolved_share(&self) {
        let unresolved = self.endings().filter(|(_, end)| end.failure == Some(Reason::PaymentUnresolved)).count();
        let example = || format!("{unresolved} of {} checkouts", self.checkouts());
        self.findings.require(unresolved * 100 <= self.checkouts(), Rule::FewUnresolved, example);
    }

    fn answers_order(&self, reply: &Reply, order: &Order) -> bool {
        if reply.status != Status::Confirmed {
            return reply.status == Status::Failed && reply.reason.is_some();
        }
        let inventory = &self.workload.inventory;
        let seats = sorted(&reply.seats);
        let as_asked = match &order.seats {
            Seats::Count(count) => seats.len() == *count as usize && seats.is_sorted_by(|one, next| one < next),
            Seats::Named(named) => seats[..] == named[..],
        };
        as_asked
            && seats.iter().all(|seat| (1..=inventory[order.flight].capacity).contains(seat))
            && reply.amount == Some(order.amount(inventory))
            && reply.booking.as_ref().is_some_and(|code| !code.is_empty())
            && reply.reason.is_none()
    }

    fn names_shards(&self, reply: &Reply, order: &Order, ending: Ending) -> bool {
        let workload = &self.workload;
        let is_owner = |role: Role, shard: usize| {
            let roots = workload.recipe.shards[&role];
            let mut shards = roots;
            if let Some(later) = self.later_shards.as_ref().filter(|_| shard >= roots) {
                later.lock().insert((role, shard));
                shards = shard + 1;
            }
            let number_of = if shard >= roots && self.sharing.contains(&role) {
                shared_instance_number
            } else {
                grown_shard_number
            };
            let owns = |key: &str| shard == number_of(key, roots, shards);
            // Without a hotel or a car there is no key, and any shard will do.
            let holds = |item: Option<ItemId>| item.map_or(shard < shards, |item| owns(&workload.inventory[item].name));
            match role {
                Role::Checkout | Role::Payment | Role::Confirmation => owns(&reply.id),
                Role::Cart | Role::Loyalty => owns(&workload.traveler_name(order.traveler)),
                Role::SeatHold | Role::Pricing => holds(Some(order.flight)),
                Role::Fraud => owns(&workload.card_name(order)),
                Role::Hotel => holds(order.hotel),
                Role::Car => holds(order.car),
            }
        };
        let mut named: smallvec::SmallVec<[_; Role::ALL.len()]> =
            reply.shards.iter().map(|shard| Role::of_shard(shard)).collect();
        named.sort_unstable();
        let rightly_named = named.into_iter().map(|shard| shard.filter(|&(role, number)| is_owner(role, number)));
        let reached = Role::ALL.into_iter().filter(|&role| ending.reached(role));
        rightly_named.map(|shard| shard.map(|(role, _)| role)).eq(reached.map(Some))
    }

    /// Whether the order alone allows this outcome. Whether an item really ran out is for the audit to say.
    fn is_possible(&self, failure: Option<Reason>, order: &Order) -> bool {
        let doom = order.doom(&self.workload.inventory);
        let Some(reason) = failure else { return doom.is_none() };
        let comes_first = doom.is_none_or(|doom| reason.step() < doom.step());
        failure == doom
            || match reason {
                Reason::SoldOut => comes_first,
                Reason::SeatTaken => comes_first && matches!(order.seats, Seats::Named(_)),
                Reason::NotEnoughPoints => comes_first && order.points > 0,
                Reason::NoRoom => comes_first && order.hotel.is_some(),
                Reason::NoCar => comes_first && order.car.is_some(),
                Reason::PaymentUnresolved => comes_first || doom == Some(Reason::Declined),
                _ => false,
            }
    }
}

fn sorted(seats: &[u32]) -> smallvec::SmallVec<[u32; 9]> {
    let mut seats = smallvec::SmallVec::from_slice(seats);
    seats.sort_unstable();
    seats
}
