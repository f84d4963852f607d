//! Signals from one workflow to another, signals that start their workflow, and views.

use std::{collections::BTreeSet, time::Duration};

use tidewater_protocol::{
    Application, Failure, Flow, Handler, Layout, MILLISECOND, Request, Response, Retry, RunOrder, SECOND, Settings,
    ShardRequest, Signal, Table, Unavailable, Until, View, Workflow,
};
use tidewater_simulator::{
    Cluster, Dice, Endings, Observation, Promise, Reshaped, ShortTurns, Violation, Workload, sweep, value,
};

use crate::stage::{self, Role};

/// Takes items until none has come for so many milliseconds.
static CART: Workflow<u64, Vec<String>> = Workflow::new("carts", "cart");
static ITEM: Signal<String> = Signal::new("item");
static ITEMS: View<Vec<String>> = View::new("items");
/// Puts an item in each of these carts, and gives those that were taken.
static SHOPPER: Workflow<Vec<String>, Vec<String>> = Workflow::new("shoppers", "shopper");
/// Gives its failure's reason, and whether that is retryable.
static GIVER: Workflow<(String, String), Option<(String, bool)>> = Workflow::new("shoppers", "giver");

static COUNTS: Table<u32> = Table::new("counts");
/// After a rollback it may give another number, so an item that outlived its sender's step would show.
static NUMBER: Handler<(), u32> = Handler::new("numbers", "next", |state, ()| {
    let next = state.get(&COUNTS, state.key()).unwrap_or(0) + 1;
    state.put(&COUNTS, state.key(), &next);
    Ok(next)
});

async fn cart(flow: Flow, patience: u64) -> Result<Vec<String>, Failure> {
    let mut items = vec![];
    while let Some(item) = flow.timeout(Duration::from_millis(patience), flow.signal(&ITEM)).await? {
        items.push(item);
        flow.publish(&ITEMS, &items);
    }
    Ok(items)
}

async fn shopper(flow: Flow, carts: Vec<String>) -> Result<Vec<String>, Failure> {
    let mut taken = vec![];
    for cart in carts {
        let item = format!("{} {}", flow.id(), flow.call(&NUMBER, "all", &()).await?);
        let sent = flow
            .retry(Retry { attempts: 2, ..Retry::default() }, || flow.send_signal(&CART, &cart, &ITEM, &item))
            .await;
        taken.extend(sent.map(|()| item));
    }
    Ok(taken)
}

async fn giver(flow: Flow, (cart, item): (String, String)) -> Result<Option<(String, bool)>, Failure> {
    let sent = flow.send_signal(&CART, &cart, &ITEM, &item).await;
    Ok(sent.err().map(|failure| (failure.reason().into(), failure.is_retryable())))
}

fn shop() -> Application {
    Application::new().workflow(&CART, cart).workflow(&SHOPPER, shopper).workflow(&GIVER, giver).handler(&NUMBER)
}

fn add_with_start(layout: &Layout, cart: &str, patience: u64, item: &str) -> Request {
    CART.try_signal_with_start(layout, (cart, &patience), &ITEM, item, &item.into()).unwrap()
}

fn items_in(cluster: &mut Cluster, cart: &str) -> Option<Vec<String>> {
    let response = cluster.insist(&CART.view(cluster.layout(), cart, &ITEMS));
    let Ok(Response::Answer(Ok(items))) = response else { panic!("{response:?}") };
    value::decode(&items).ok()
}

fn give(cluster: &mut Cluster, giver: &'static str, cart: &str, item: &str) -> Option<(String, bool)> {
    Role(GIVER, giver).start(cluster, &(cart.into(), item.into()));
    Role(GIVER, giver).result(cluster).unwrap()
}

#[test]
fn a_signal_with_start_starts_its_workflow_once_and_is_taken_once() {
    let mut cluster = stage::start(shop(), Settings::default());
    for (patience, item) in [(5_000, "tea"), (1, "tea"), (1, "jam")] {
        assert_eq!(cluster.insist(&add_with_start(cluster.layout(), "a", patience, item)), Ok(Response::Done));
    }
    assert_eq!(Role(CART, "a").result(&mut cluster).unwrap(), ["tea", "jam"]);
    assert!(matches!(cluster.insist(&add_with_start(cluster.layout(), "a", 1, "late")), Ok(Response::Ended { .. })));
}

#[test]
fn a_signal_that_is_too_large_starts_nothing() {
    let mut cluster = stage::start(shop(), Settings::default());
    let request = add_with_start(cluster.layout(), "a", 1, &"x".repeat(70_000));
    assert!(matches!(cluster.insist(&request), Ok(Response::Answer(Err(_)))));
    assert_eq!(Role(CART, "a").poll(&mut cluster), Response::NotFound);
}

#[test]
fn while_disks_are_short_a_signal_with_start_reaches_a_run_but_starts_none() {
    let mut cluster = stage::start(shop(), Settings::default());
    Role(CART, "old").start(&mut cluster, &3_600_000);
    cluster.set_disks_short(true);
    assert_eq!(cluster.insist(&add_with_start(cluster.layout(), "old", 1, "tea")), Ok(Response::Done));
    let start = add_with_start(cluster.layout(), "new", 5_000, "tea");
    let refused = cluster.submit(cluster.nodes()[0], start.clone());
    cluster.run_for(6 * SECOND);
    assert_eq!(cluster.response(refused), Some(&Response::Unavailable(Unavailable::DisksFull)));
    cluster.set_disks_short(false);
    assert_eq!(cluster.insist(&start), Ok(Response::Done));
}

#[test]
fn a_sender_is_told_whether_its_receiver_has_not_started_or_has_ended() {
    let mut cluster = stage::start(shop(), Settings::default());
    assert_eq!(give(&mut cluster, "early", "a", "tea"), Some(("no workflow has the id `a`".into(), true)));
    Role(CART, "a").start(&mut cluster, &5_000);
    assert_eq!(give(&mut cluster, "in time", "a", "jam"), None);
    assert!(give(&mut cluster, "large", "a", &"x".repeat(70_000)).unwrap().0.contains("64 KiB"));
    assert_eq!(Role(CART, "a").result(&mut cluster).unwrap(), ["jam"]);
    assert_eq!(
        give(&mut cluster, "late", "a", "tea"),
        Some(("`a` has ended, and takes no more signals".into(), false))
    );
}

#[test]
fn a_view_outlasts_eviction_and_a_power_cut() {
    let mut cluster = stage::start(shop(), Settings { evict_after: SECOND, ..Settings::default() });
    Role(CART, "a").start(&mut cluster, &3_600_000);
    assert_eq!(items_in(&mut cluster, "a"), None);
    cluster.run_for(10 * SECOND);
    give(&mut cluster, "giver", "a", "tea");
    cluster.run_for(10 * SECOND);
    stage::cut_power(&mut cluster);
    assert_eq!(items_in(&mut cluster, "a").unwrap(), ["tea"]);
}

#[test]
fn a_view_waits_until_what_it_shows_is_durable() {
    let mut cluster = stage::start(shop(), Settings::default());
    Role(CART, "a").start(&mut cluster, &60_000);
    cluster.run_for(2 * SECOND);
    let numbers = cluster.members(cluster.layout().service("numbers").unwrap().shards[0]);
    numbers.iter().for_each(|&node| cluster.hold_flushes(node));
    Role(SHOPPER, "ann").start(&mut cluster, &vec!["a".into()]);
    cluster.run_for(50 * MILLISECOND);
    let read = cluster.submit(cluster.nodes()[0], CART.view(cluster.layout(), "a", &ITEMS));
    cluster.run_for(200 * MILLISECOND);
    assert_eq!(cluster.response(read), None);
    numbers.iter().for_each(|&node| cluster.release_flushes(node));
    assert_eq!(items_in(&mut cluster, "a").unwrap(), ["ann 1"]);
}

struct Shopping {
    sent: usize,
}

impl Workload for Shopping {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Shopping {
        Shopping { sent: 0 }
    }

    fn application(&self) -> Application {
        shop()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        self.sent += 1;
        let carts: Vec<_> = (0..=dice.below(3)).map(|_| format!("c{}", self.sent / 12 + dice.below(3))).collect();
        match dice.below(3) {
            0 => add_with_start(layout, &carts[0], dice.pick(&[20, 500, 3_000]), &format!("client {}", self.sent)),
            1 => SHOPPER.start(layout, &format!("s{}", self.sent), &carts, Until::Accepted),
            _ => CART.view(layout, &carts[0], &ITEMS),
        }
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let demand = |holds: bool, what: String| holds.then_some(()).ok_or(Promise::ApplicationRule.broken(what));
        let output = |id: &str| value::decode::<Vec<String>>(endings[id].as_ref().unwrap()).unwrap();
        let (mut received, mut unread) = (BTreeSet::new(), vec![]);
        for cart in endings.keys().filter(|id| id.starts_with('c')) {
            output(cart)
                .into_iter()
                .try_for_each(|item| demand(received.insert(item), format!("{cart} has a repeat")))?;
            let Response::Ended { leftovers, .. } = cluster.insist(&CART.look(cluster.layout(), cart, Until::Ended))?
            else {
                unreachable!("it has an ending")
            };
            unread.extend(leftovers.unwrap_or_default().unread_signals.iter().map(|signal| signal.id.clone()));
        }
        let sent: BTreeSet<_> = endings.keys().filter(|id| id.starts_with('s')).flat_map(|id| output(id)).collect();
        let from_shoppers: BTreeSet<_> = received.iter().filter(|item| item.starts_with('s')).cloned().collect();
        let left = unread.iter().filter(|id| !id.starts_with("client")).count();
        let agree = from_shoppers.is_subset(&sent) && sent.len() == from_shoppers.len() + left;
        demand(agree, format!("with {left} unread, only one side knows {:?}", &sent ^ &from_shoppers))?;

        for sighting in cluster.history().iter() {
            let Observation::Asked { ticket, request: Request::Shard(_, ShardRequest::Order { id, order, .. }) } =
                &sighting.observation
            else {
                continue;
            };
            match (&**order, cluster.response(*ticket)) {
                (RunOrder::SignalWithStart { id: item, .. }, Some(Response::Done)) => demand(
                    received.contains(item) || unread.contains(item),
                    format!("`{item}` was acknowledged, and lost"),
                )?,
                (RunOrder::View { .. }, Some(Response::Answer(Ok(shown)))) => {
                    let shown: Vec<String> = value::decode(shown).unwrap_or_default();
                    demand(output(id).starts_with(&shown), format!("{id} showed {shown:?}, which was undone"))?
                }
                _ => {}
            }
        }
        Ok(())
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn under_faults_each_signal_is_taken_once_and_no_view_is_undone() {
    let coverage = sweep::<Shopping>(0..30);
    assert!(coverage.is_none_or(|it| it.count("signal undone") > 0 && it.count("run reloaded") > 0));
    sweep::<ShortTurns<Reshaped<Shopping>>>(0..20);
}
