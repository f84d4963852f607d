//! A backup is made amid checkouts, splits and crashes. The cluster goes on, is lost, and is restored, and then every
//! traveler sends every checkout again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use skylark::workflows::checkout::CHECKOUT;
use tidewater_protocol::{
    Growth, Layout, MILLISECOND, Micros, NodeId, Redundancy, Restoration, SECOND, ServicePlan, Settings, ShardRequest,
    Until,
};
use tidewater_simulator::{
    Backup, Blueprint, Cluster, Conditions, Dice, Endings, Request, Response, Ticket, Workload, narration,
};

use crate::{audit::audit_books, travelers::Travelers};

/// From how many machines to how many, with so many dedicated nodes for each service.
#[derive(Clone, Copy)]
struct Move {
    nodes: usize,
    from: usize,
    to: Option<usize>,
}

fn machines(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("m{number}")).collect()
}

struct Story {
    dice: Dice,
    travelers: Travelers,
    log_once: bool,
    /// By checkout.
    sent: BTreeMap<String, (Request, Ticket)>,
}

impl Story {
    fn blueprint(&mut self, layout: Arc<Layout>) -> Blueprint {
        let settings = Settings {
            flush: self.dice.pick(&[1, 4, 8]) * MILLISECOND,
            flush_depth: self.dice.pick(&[1, 16]),
            checkpoint_interval: self.dice.magnitude(20 * MILLISECOND..=5 * SECOND),
            chunk_bytes: self.dice.magnitude(2048..=64 << 10) as usize,
            log_once: self.log_once,
            ..Settings::default()
        };
        let conditions = Conditions { jitter: self.dice.magnitude(1..=2 * MILLISECOND), ..Conditions::default() };
        let application = Arc::new(self.travelers.application());
        Blueprint { seed: self.dice.seed(), layout, application, settings, conditions, narration: narration() }
    }

    fn open_shop(&mut self, Move { nodes, from, .. }: Move) -> Cluster {
        let plan = |name: &&str| ServicePlan { name: name.to_string(), shards: 1, nodes, beside: None };
        let services: Vec<_> = self.travelers.application().services().iter().map(plan).collect();
        let layout = Layout::plan(&machines(from), &services).unwrap();
        let mut cluster = Cluster::start(self.blueprint(Arc::new(layout)));
        cluster.ask_all(&self.travelers.preparations(&mut self.dice, &cluster.layout().clone()));
        cluster
    }

    fn sell_for(&mut self, cluster: &mut Cluster, span: Micros) {
        let end = cluster.now() + span;
        while cluster.now() < end {
            let request = self.travelers.next_request(&mut self.dice, cluster.layout());
            let ticket = cluster.submit(self.dice.pick(&cluster.nodes()), request.clone());
            if let Request::Shard(_, ShardRequest::Start { id, .. }) = &request
                && id.starts_with("checkout")
            {
                self.sent.insert(id.clone(), (request, ticket));
            }
            cluster.run_for(self.dice.within(1..=4 * MILLISECOND));
        }
    }

    fn begin_splits(&mut self, cluster: &mut Cluster) {
        let shards = ["checkout", "seat-hold", "payment"].map(|service| (service.to_string(), 2)).into();
        cluster.grow(&Growth { shards, ..Growth::default() }, NodeId(0)).unwrap();
        cluster.run_for(self.dice.within(0..=300 * MILLISECOND));
    }

    /// A shard loses power when carriers alone hold its last steps, so that the backup meets its rescue, or follows it closely.
    fn cut_power_of_a_shard(&mut self, cluster: &mut Cluster) {
        let members = cluster.members(self.dice.pick(&Vec::from_iter(cluster.layout().shard_ids().skip(1))));
        members.iter().for_each(|&node| cluster.hold_flushes(node));
        self.sell_for(cluster, 30 * MILLISECOND);
        members.iter().for_each(|&node| cluster.crash(node));
        cluster.mend_everything();
    }

    fn back_up_amid_crashes(&mut self, cluster: &mut Cluster) -> Option<Backup> {
        let crash_chance = self.dice.pick(&[0.0, 0.1]);
        cluster.back_up(|cluster| {
            self.sell_for(cluster, 2 * MILLISECOND);
            if self.dice.chance(crash_chance) {
                let node = self.dice.pick(&cluster.nodes());
                cluster.crash(node);
                cluster.restart(node);
            }
        })
    }

    fn answers(&self, cluster: &Cluster) -> BTreeMap<String, Response> {
        let answer = |ticket| cluster.response(ticket).filter(|it| !matches!(it, Response::Unavailable(_))).cloned();
        self.sent.iter().filter_map(|(id, (_, ticket))| Some((id.clone(), answer(*ticket)?))).collect()
    }

    fn restore(&mut self, layout: Arc<Layout>, backup: &Backup) -> Cluster {
        let mut restoration = Restoration::new(&layout, backup.iter().map(|(capture, _)| capture.clone()), "new");
        let charged = self.travelers.gateway.charges.lock().clone();
        restoration.doubt("checkout/checkout", charged.iter().map(|charge| charge.checkout.as_str())).unwrap();
        Cluster::restore(self.blueprint(layout), backup, &restoration)
    }

    /// Of all checkouts that the cluster knows, once they have ended.
    fn endings(&self, cluster: &mut Cluster) -> Endings {
        let looks: Vec<_> = self.sent.keys().map(|id| CHECKOUT.look(cluster.layout(), id, Until::Ended)).collect();
        let ending = |(id, response): (&String, _)| match response {
            Some(Response::Ended { outcome, .. }) => Some((id.clone(), outcome)),
            Some(Response::NotFound) => None,
            other => panic!("{id} never ends: {other:?}"),
        };
        self.sent.keys().zip(cluster.ask_all(&looks)).filter_map(ending).collect()
    }
}

/// Says whether the backup succeeded.
fn lose_and_restore(seed: u64, how: Move) -> bool {
    lose_and_restore_with(false, seed, how)
}

fn lose_and_restore_with(log_once: bool, seed: u64, how: Move) -> bool {
    println!("seed {seed}");
    let mut dice = Dice::new(seed);
    let mut story = Story { travelers: Travelers::new(&mut dice), log_once, dice, sent: BTreeMap::new() };
    let mut old = story.open_shop(how);
    story.sell_for(&mut old, 100 * MILLISECOND);
    if seed % 2 == 1 {
        story.begin_splits(&mut old);
    }
    story.sell_for(&mut old, 30 * MILLISECOND);
    if log_once {
        story.cut_power_of_a_shard(&mut old);
    }
    let acknowledged = story.answers(&old);
    let Some(backup) = story.back_up_amid_crashes(&mut old) else { return false };
    story.sell_for(&mut old, 50 * MILLISECOND);

    let moved = how.to.map(|count| old.layout().moved_to(&machines(count), &Redundancy::default()).unwrap());
    let mut new = story.restore(moved.map_or(old.layout().clone(), Arc::new), &backup);
    let endings = story.endings(&mut new);
    for (id, answer) in acknowledged {
        let kept = endings.get(&id).unwrap_or_else(|| panic!("{id} was acknowledged, and is gone"));
        assert!(!matches!(answer, Response::Ended { outcome, .. } if outcome != *kept), "{id} has another outcome");
    }
    audit_books(&mut new, &endings).unwrap();

    new.ask_all(&story.sent.values().map(|(request, _)| request.clone()).collect::<Vec<_>>());
    let endings = story.endings(&mut new);
    assert!(endings.keys().eq(story.sent.keys()), "a checkout that was sent again is still unknown");
    audit_books(&mut new, &endings).unwrap();
    let mut charged = BTreeSet::new();
    for charge in story.travelers.gateway.charges.lock().iter() {
        assert!(charged.insert(charge.checkout.clone()), "charged twice: {charge:?}");
    }
    true
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_restored_cluster_has_whole_books_and_charges_nobody_again() {
    let succeeded: BTreeSet<bool> =
        (0..100).map(|seed| lose_and_restore(seed, Move { nodes: 3, from: 3, to: None })).collect();
    assert_eq!(succeeded.len(), 2, "some backups must succeed, and some be interrupted");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_cluster_that_is_restored_onto_other_machines_has_whole_books_and_charges_nobody_again() {
    for (from, to) in [(9, 3), (3, 5)] {
        let restored = (0..16).filter(|&seed| lose_and_restore(seed, Move { nodes: 0, from, to: Some(to) }));
        assert!(restored.count() > 0, "every backup was interrupted");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_cluster_that_logs_once_is_restored_with_whole_books_from_a_backup_just_after_a_power_cut() {
    let restored = (0..40).filter(|&seed| lose_and_restore_with(true, seed, Move { nodes: 3, from: 3, to: None }));
    assert!(restored.count() > 0, "every backup was interrupted");
}
