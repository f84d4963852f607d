//! Changing a workflow's code while runs are in flight.

use std::sync::{
    LazyLock,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, Outside, Response, RunOrder, RunState, SECOND, Settings,
    ShardId, Signal, Unclear, Workflow,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

static ORDER: Workflow<(), String> = Workflow::new("orders", "order");
static POST: Handler<(), String> = Handler::new("depot", "post", |_, ()| Ok("posted".into()));
static DRIVE: Handler<(), String> = Handler::new("depot", "drive", |_, ()| Ok("driven".into()));
static SIGNED: Signal<()> = Signal::new("signed");
const ORDERS: ShardId = ShardId(1);
const DEPOT: ShardId = ShardId(2);

async fn deliver(flow: &Flow, step: &Handler<(), String>) -> Result<String, Failure> {
    let how = flow.call(step, "", &()).await?;
    flow.signal(&SIGNED).await.map(|()| how)
}

async fn old(flow: Flow, (): ()) -> Result<String, Failure> {
    deliver(&flow, &POST).await
}

async fn patched(flow: Flow, (): ()) -> Result<String, Failure> {
    deliver(&flow, if flow.patched("drive") { &DRIVE } else { &POST }).await
}

async fn retired(flow: Flow, (): ()) -> Result<String, Failure> {
    flow.retire_patch("drive");
    deliver(&flow, &DRIVE).await
}

async fn careless(flow: Flow, (): ()) -> Result<String, Failure> {
    deliver(&flow, &DRIVE).await
}

fn build<F: Future<Output = Result<String, Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Application {
    Application::new().workflow(&ORDER, code).handler(&POST).handler(&DRIVE)
}

fn upgrade(cluster: &mut Cluster, application: Application) {
    cluster.deploy(application);
    stage::cut_power(cluster);
}

fn restart(cluster: &mut Cluster, shard: ShardId) {
    cluster.members(shard).into_iter().for_each(|node| cluster.crash(node));
    cluster.members(shard).into_iter().for_each(|node| cluster.restart(node));
}

fn sign(cluster: &mut Cluster, order: &Role<(), String>) -> String {
    assert_eq!(cluster.insist(&ORDER.signal(cluster.layout(), order.1, &SIGNED, "1", &())), Ok(Response::Done));
    order.result(cluster).unwrap()
}

fn why_paused(cluster: &mut Cluster, order: &Role<(), String>) -> String {
    let RunState::Paused { why } = order.describe(cluster).state else { panic!("it is not paused") };
    why
}

#[test]
fn old_runs_keep_the_old_side_of_a_patch_and_new_runs_the_new_even_once_it_is_retired() {
    let (mut cluster, early, late) =
        (stage::start(build(old), Settings::default()), Role(ORDER, "1"), Role(ORDER, "2"));
    early.start(&mut cluster, &());
    upgrade(&mut cluster, build(patched));
    late.start(&mut cluster, &());
    stage::cut_power(&mut cluster);
    assert_eq!(sign(&mut cluster, &early), "posted");
    upgrade(&mut cluster, build(retired));
    assert_eq!(sign(&mut cluster, &late), "driven");
}

#[test]
fn code_from_before_a_patch_leaves_a_patched_run_alone() {
    let (mut cluster, order) = (stage::start(build(patched), Settings::default()), Role(ORDER, "1"));
    order.start(&mut cluster, &());
    upgrade(&mut cluster, build(careless));
    assert!(why_paused(&mut cluster, &order).contains("patch `drive`"));
}

#[test]
fn swapping_a_step_that_is_still_under_way_pauses_the_run_until_the_code_is_mended() {
    let (mut cluster, order) = (stage::start(build(old), Settings::default()), Role(ORDER, "1"));
    cluster.run_for(3 * SECOND);
    cluster.members(DEPOT).into_iter().for_each(|node| cluster.crash(node));
    order.start(&mut cluster, &());
    upgrade(&mut cluster, build(careless));
    assert!(why_paused(&mut cluster, &order).contains("`depot/drive` at step 0"));
    assert!(matches!(order.order(&mut cluster, RunOrder::Resume), Response::Answer(Err(_))));

    upgrade(&mut cluster, build(patched));
    assert_eq!(sign(&mut cluster, &order), "posted");
}

#[test]
fn a_paused_run_can_be_resumed_or_killed() {
    static IS_BROKEN: AtomicBool = AtomicBool::new(true);
    async fn fragile(flow: Flow, (): ()) -> Result<String, Failure> {
        assert!(!IS_BROKEN.load(Relaxed), "a setting is missing");
        old(flow, ()).await
    }
    let mut cluster = stage::start(build(fragile), Settings::default());
    let (kept, dropped) = (Role(ORDER, "kept"), Role(ORDER, "dropped"));
    kept.start(&mut cluster, &());
    dropped.start(&mut cluster, &());
    assert_eq!(why_paused(&mut cluster, &kept), "panicked: a setting is missing");

    dropped.order(&mut cluster, RunOrder::Kill);
    assert!(dropped.result(&mut cluster).is_err_and(|it| it.is_killed() && it.reason().contains("It was paused")));
    IS_BROKEN.store(false, Relaxed);
    assert_eq!(kept.order(&mut cluster, RunOrder::Resume), Response::Done);
    assert_eq!(sign(&mut cluster, &kept), "posted");
}

/// The first build starts the run while the depot is down, so that its step has no result when the second takes over.
fn hand_over_under_way(first: Application, second: Application) -> (Cluster, Role<(), String>) {
    let (mut cluster, order) = (stage::start(first, Settings::default()), Role(ORDER, "1"));
    cluster.run_for(3 * SECOND);
    cluster.members(DEPOT).into_iter().for_each(|node| cluster.crash(node));
    order.start(&mut cluster, &());
    upgrade(&mut cluster, second);
    (cluster, order)
}

#[test]
fn the_builds_on_either_side_of_a_retired_patch_take_its_runs_down_the_new_side() {
    for (first, second) in
        [(build(retired), build(patched)), (build(retired), build(careless)), (build(careless), build(retired))]
    {
        let (mut cluster, order) = hand_over_under_way(first, second);
        assert_eq!(sign(&mut cluster, &order), "driven");
    }
}

#[test]
fn changing_the_key_of_a_step_an_undo_or_a_child_that_is_under_way_pauses_the_run() {
    static PARCEL: Workflow<(), String> = Workflow::new("depot", "parcel");
    /// Two keys that share a slot, so that only the keys themselves tell the steps apart.
    static KEYS: LazyLock<[String; 2]> = LazyLock::new(|| {
        let cluster = stage::start(build(old), Settings::default());
        let slot = |key: &str| cluster.layout().slot_of(DEPOT, key);
        ["a".into(), (0..).map(|number| format!("b{number}")).find(|key| slot(key) == slot("a")).unwrap()]
    });
    async fn step<const KEY: usize>(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.call(&POST, &KEYS[KEY], &()).await
    }
    async fn undo<const KEY: usize>(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.undo_with(&POST, &KEYS[KEY], &());
        Err(Failure::new("sold out"))
    }
    async fn child<const KEY: usize>(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.child(&PARCEL, &KEYS[KEY], &()).await
    }
    for (first, second) in [
        (build(step::<0>), build(step::<1>)),
        (build(undo::<0>), build(undo::<1>)),
        (build(child::<0>).workflow(&PARCEL, old), build(child::<1>).workflow(&PARCEL, old)),
    ] {
        let (mut cluster, order) = hand_over_under_way(first, second);
        assert!(why_paused(&mut cluster, &order).contains("other steps or keys"));
    }
}

#[test]
fn code_that_no_longer_waits_where_a_run_stands_pauses_it() {
    async fn sign_first(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.signal(&SIGNED).await?;
        flow.call(&POST, "", &()).await
    }
    async fn nothing(_: Flow, (): ()) -> Result<String, Failure> {
        Ok("nothing".into())
    }
    for (second, why) in [(build(old), "`depot/post` at step 0"), (build(nothing), "where it first waited")] {
        let (mut cluster, order) = hand_over_under_way(build(sign_first), second);
        assert!(why_paused(&mut cluster, &order).contains(why));
        upgrade(&mut cluster, build(sign_first));
        assert_eq!(sign(&mut cluster, &order), "posted");
    }
}

#[test]
fn what_mended_code_asks_for_past_a_pause_binds_the_next_build() {
    async fn broken(_: Flow, (): ()) -> Result<String, Failure> {
        panic!("not written yet")
    }
    let (mut cluster, order) = (stage::start(build(broken), Settings::default()), Role(ORDER, "1"));
    order.start(&mut cluster, &());
    cluster.deploy(build(old));
    cluster.members(DEPOT).into_iter().for_each(|node| cluster.crash(node));
    restart(&mut cluster, ORDERS);
    assert!(matches!(order.describe(&mut cluster).state, RunState::Running { .. }));

    upgrade(&mut cluster, build(careless));
    assert!(why_paused(&mut cluster, &order).contains("`depot/drive` at step 0"));
}

#[test]
fn a_run_cancelled_while_paused_compensates_once_its_code_is_back() {
    async fn undoing(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.undo_with(&DRIVE, "", &());
        old(flow, ()).await
    }
    let (mut cluster, order) = hand_over_under_way(build(undoing), build(careless));
    why_paused(&mut cluster, &order);
    assert_eq!(order.order(&mut cluster, RunOrder::Cancel), Response::Done);
    upgrade(&mut cluster, build(undoing));
    assert!(order.result(&mut cluster).unwrap_err().is_cancelled());
}

#[test]
fn a_step_waits_for_a_build_that_has_its_handler() {
    let mut cluster = stage::start(Application::new().workflow(&ORDER, old).handler(&POST), Settings::default());
    cluster.run_for(3 * SECOND);
    cluster.deploy(build(patched));
    restart(&mut cluster, ORDERS);
    let (kept, dropped) = (Role(ORDER, "kept"), Role(ORDER, "dropped"));
    kept.start(&mut cluster, &());
    dropped.start(&mut cluster, &());
    cluster.run_for(10 * SECOND);
    assert!(why_paused(&mut cluster, &kept).contains("depot/0 lacks `depot/drive`"));
    dropped.order(&mut cluster, RunOrder::Kill);
    assert!(dropped.result(&mut cluster).unwrap_err().is_killed());

    restart(&mut cluster, DEPOT);
    assert_eq!(sign(&mut cluster, &kept), "driven");
}

#[test]
fn an_operator_who_resumes_such_a_run_is_not_told_that_it_is_running() {
    let mut cluster = stage::start(Application::new().workflow(&ORDER, old).handler(&POST), Settings::default());
    cluster.run_for(3 * SECOND);
    cluster.deploy(build(patched));
    restart(&mut cluster, ORDERS);
    let order = Role(ORDER, "one");
    order.start(&mut cluster, &());
    cluster.run_for(10 * SECOND);
    let answer = order.order(&mut cluster, RunOrder::Resume);
    assert!(matches!(&answer, Response::Answer(Err(why)) if why.reason().contains("lacks")), "{answer:?}");
}

#[test]
fn a_call_begun_at_most_once_is_not_repeated_by_a_build_that_takes_it_for_idempotent() {
    static CALLS: AtomicUsize = AtomicUsize::new(0);
    static PAY: Effect<(), (), String> = Effect::new("depot", "pay", |_, (), ()| Ok("paid".into()));
    struct Bank {
        is_up: bool,
    }
    impl Outside<(), ()> for Bank {
        async fn call(&self, (): ()) -> Result<(), Unclear> {
            CALLS.fetch_add(1, Relaxed);
            Err(Unclear)
        }
        async fn resolve(&self, (): ()) -> Result<(), Unclear> {
            self.is_up.then_some(()).ok_or(Unclear)
        }
    }
    impl Idempotent<(), ()> for Bank {
        async fn call(&self, _key: String, (): ()) -> Result<(), Unclear> {
            Outside::call(self, ()).await
        }
    }
    let shop = || build(|flow, ()| async move { flow.call(&PAY, "", &()).await });
    let mut cluster = stage::start(shop().effect(&PAY, Bank { is_up: false }), Settings::default());
    let order = Role(ORDER, "1");
    order.start(&mut cluster, &());
    cluster.run_for(3 * SECOND);

    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    cluster.run_for(SECOND);
    upgrade(&mut cluster, shop().idempotent_effect(&PAY, Bank { is_up: true }));
    cluster.run_for(3 * SECOND);
    assert_eq!(CALLS.load(Relaxed), 1);
    assert!(why_paused(&mut cluster, &order).contains("another kind of step"));
    upgrade(&mut cluster, shop().effect(&PAY, Bank { is_up: true }));
    assert_eq!((order.result(&mut cluster).unwrap().as_str(), CALLS.load(Relaxed)), ("paid", 1));
}
