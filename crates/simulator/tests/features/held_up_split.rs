//! A split behind slow calls or heavy writers, and what it leaves of a call on the side that does not own it.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tidewater_protocol::{
    Application, Effect, Event, Failure, Flow, Growth, Handler, MILLISECOND, Message, NodeId, Outside, Response,
    RunOrder, SECOND, Settings, Signal, SplitStage, Table, Unclear, Until, Workflow, grown_shard_number,
    message::LeaderMessage,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

static PAGES: Table<String> = Table::nested("pages");
static ORDER: Workflow<(), ()> = Workflow::new("home", "order");
static SUBMIT: Workflow<usize, ()> = Workflow::new("home", "submit");
static BUG: Signal<()> = Signal::new("bug");
static CHARGE: Effect<(), bool, ()> =
    Effect::new("bank", "charge", |_, _, is_paid| is_paid.then_some(()).ok_or_else(|| Failure::new("declined")));
static FILE: Handler<(String, usize), ()> = Handler::new("bank", "file", |state, (id, bytes)| {
    state.put(&PAGES, &id, &"x".repeat(bytes));
    Ok(())
});

#[derive(Clone, Default)]
struct Bank {
    is_down: Arc<AtomicBool>,
}

impl Outside<(), bool> for Bank {
    async fn call(&self, (): ()) -> Result<bool, Unclear> {
        (!self.is_down.load(Relaxed)).then_some(true).ok_or(Unclear)
    }

    async fn resolve(&self, (): ()) -> Result<bool, Unclear> {
        (!self.is_down.load(Relaxed)).then_some(false).ok_or(Unclear)
    }
}

async fn order(flow: Flow, (): ()) -> Result<(), Failure> {
    let faulty = async {
        flow.signal(&BUG).await?;
        panic!("a bug, which pauses the run")
    };
    let charge = async { flow.call(&CHARGE, flow.id(), &()).await };
    let (mut faulty, mut charge) = (Box::pin(faulty), Box::pin(charge));
    std::future::poll_fn(|context| match faulty.as_mut().poll(context) {
        std::task::Poll::Pending => charge.as_mut().poll(context),
        ready => ready,
    })
    .await
}

fn start(bank: &Bank, settings: Settings) -> Cluster {
    let submit = |flow: Flow, bytes| async move { flow.call(&FILE, flow.id(), &(flow.id().into(), bytes)).await };
    let application = Application::new().workflow(&ORDER, order).workflow(&SUBMIT, submit).handler(&FILE);
    let mut cluster = stage::start(application.effect(&CHARGE, bank.clone()), settings);
    cluster.run_for(3 * SECOND);
    cluster
}

fn split(cluster: &mut Cluster) {
    cluster.grow(&Growth { shards: [("bank".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
}

fn has_split(cluster: &Cluster) -> bool {
    cluster.history().events(0).any(|(_, event)| matches!(event, Event::Split { stage: SplitStage::Serving, .. }))
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_behind_slow_calls_holds_up_no_other_step_for_long() {
    let mut cluster = start(&Bank::default(), Settings::default());
    cluster.conditions.outside_time = 12 * SECOND;
    let mut orders = vec![];
    for second in 0..60 {
        if second == 6 {
            split(&mut cluster);
        }
        let ids = [0, 1, 2, 3].map(|number| format!("{second}.{number}"));
        let layout = cluster.layout().clone();
        for order in ids.iter().map(|id| ORDER.start(&layout, id, &(), Until::Ended)) {
            cluster.submit(NodeId(0), order.clone());
            orders.push(order);
        }
        let pages = ids.map(|id| cluster.submit(NodeId(0), SUBMIT.start(&layout, &id, &1, Until::Ended)));
        cluster.run_for(SECOND);
        assert!(pages.iter().all(|&it| matches!(cluster.response(it), Some(Response::Ended { .. }))), "at {second} s");
    }
    assert!(has_split(&cluster));
    cluster.run_for(30 * SECOND);
    assert!(cluster.ask_all(&orders).iter().all(|it| matches!(it, Some(Response::Ended { outcome: Ok(_), .. }))));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_slows_the_writers_that_outrun_its_largest_batches() {
    let mut cluster = start(&Bank::default(), Settings { chunk_bytes: 2 << 10, ..Settings::default() });
    split(&mut cluster);
    let mut pages = 0;
    let mut write = |cluster: &mut Cluster| {
        pages += 1;
        cluster.submit(NodeId(0), SUBMIT.start(cluster.layout(), &pages.to_string(), &2_000, Until::Ended))
    };
    let mut writers = [(); 100].map(|()| write(&mut cluster));
    for round in 0..6_500 {
        if round % 250 == 0 && has_split(&cluster) {
            break;
        }
        for writer in &mut writers {
            if cluster.response(*writer).is_some() {
                *writer = write(&mut cluster);
            }
        }
        cluster.run_for(2 * MILLISECOND);
    }
    assert!(has_split(&cluster), "the split has not ended, after 13 s of load");
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.table("bank", &PAGES).unwrap().len(), pages);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn writers_do_not_wait_for_a_child_that_has_stopped() {
    let mut cluster = start(&Bank::default(), Settings { chunk_bytes: 2 << 10, ..Settings::default() });
    split(&mut cluster);
    let is_copying = |(_, event): (_, &Event)| matches!(event, Event::Split { stage: SplitStage::Copying, .. });
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.history().events(0).any(is_copying)));
    cluster.lose_messages(|message| matches!(message, Message::ForLeader { message: LeaderMessage::Split(_), .. }));
    for round in 0..3 {
        let layout = cluster.layout().clone();
        let start = |page| SUBMIT.start(&layout, &format!("{round}.{page}"), &2_000, Until::Ended);
        let pages = Vec::from_iter((0..40).map(|page| cluster.submit(NodeId(0), start(page))));
        cluster.run_for(2 * SECOND);
        assert!(pages.iter().all(|&it| matches!(cluster.response(it), Some(Response::Ended { .. }))), "round {round}");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_paused_runs_kill_asks_no_more_about_a_call_that_was_answered_after_a_split() {
    for side in [0, 1] {
        let id = ["a", "b", "c", "d", "e", "f"].into_iter().find(|id| grown_shard_number(id, 1, 2) == side).unwrap();
        let (bank, run) = (Bank::default(), Role(ORDER, id));
        let mut cluster = start(&bank, Settings::default());
        bank.is_down.store(true, Relaxed);
        run.start(&mut cluster, &());
        cluster.run_for(SECOND);
        split(&mut cluster);
        cluster.run_for(40 * SECOND);
        assert!(has_split(&cluster));

        cluster.insist(&ORDER.signal(cluster.layout(), id, &BUG, "1", &())).unwrap();
        bank.is_down.store(false, Relaxed);
        cluster.run_for(5 * SECOND);
        bank.is_down.store(true, Relaxed);
        run.order(&mut cluster, RunOrder::Kill);
        cluster.run_for(5 * SECOND);
        let ending = run.poll(&mut cluster);
        assert!(matches!(&ending, Response::Ended { outcome: Err(it), .. } if it.is_killed()), "{side}: {ending:?}");
    }
}
