//! An application's values keep their meaning, and are compared by it.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Either, Failure, Flow, Handler, Layout, Outside, Response, SECOND, Settings, Signal,
    StartInput, Table, Unavailable, Unclear, Until, Value, Workflow,
    value::{self, BodyDigest},
};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Violation, Workload, sweep};

use crate::stage::{self, Role};

static GO: Signal<()> = Signal::new("go");

async fn wait<Input>(flow: Flow, _: Input) -> Result<(), Failure> {
    flow.signal(&GO).await
}

fn go<Input: Value>(cluster: &mut Cluster, run: &Role<Input, ()>) {
    assert_eq!(cluster.insist(&run.0.signal(cluster.layout(), run.1, &GO, "1", &())), Ok(Response::Done));
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Cart {
    amounts: HashMap<String, u32>,
    coupons: HashSet<u32>,
    stops: Vec<u32>,
    #[serde(flatten)]
    audience: Audience,
}

/// Serde buffers a flattened variant, so no serializer could tell that this holds a set.
#[derive(PartialEq, Serialize, Deserialize)]
enum Audience {
    Only { users: HashSet<u32> },
}

/// Each time in another order.
fn cart(stops: [u32; 2]) -> Cart {
    let amounts = (0..8).map(|number| (format!("item{number}"), number)).collect();
    Cart {
        amounts,
        coupons: (0..8).collect(),
        stops: stops.into(),
        audience: Audience::Only { users: (0..8).collect() },
    }
}

static BUY: Workflow<Cart, ()> = Workflow::new("shop", "buy");

#[test]
fn a_retry_joins_its_run_whatever_the_order_of_its_maps_and_sets_and_another_input_does_not() {
    let mut cluster = stage::start(Application::new().workflow(&BUY, wait), Settings::default());
    let buy = Role(BUY, "one");
    for _ in 0..5 {
        assert_eq!(buy.start(&mut cluster, &cart([1, 2])), Response::Running);
    }
    assert_eq!(buy.start(&mut cluster, &cart([1, 3])), Response::Conflict);
    assert_eq!(buy.start(&mut cluster, &cart([2, 1])), Response::Conflict);

    go(&mut cluster, &buy);
    buy.result(&mut cluster).unwrap();
    stage::cut_power(&mut cluster);
    assert!(matches!(buy.start(&mut cluster, &cart([1, 2])), Response::Ended { .. }));
    assert_eq!(buy.start(&mut cluster, &cart([1, 3])), Response::Conflict);
    assert_eq!(buy.start(&mut cluster, &cart([2, 1])), Response::Conflict);
}

#[derive(PartialEq, Serialize, Deserialize)]
struct OldLine {
    quantity: u8,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct NewLine {
    coupon: Option<u8>,
    quantity: u8,
    gift: u8,
}

#[test]
fn a_build_that_adds_fields_reads_the_old_rows_and_knows_the_old_requests() {
    static OLD: Workflow<OldLine, ()> = Workflow::new("shop", "add");
    static NEW: Workflow<NewLine, ()> = Workflow::new("shop", "add");
    static SAVE: Handler<OldLine, ()> = Handler::new("shop", "save", |state, line| {
        state.put(&Table::new("lines"), "one", &line);
        Ok(())
    });
    let old =
        Application::new().handler(&SAVE).workflow(&OLD, |flow, line| flow.call(&SAVE, "one", &line).into_future());
    let mut cluster = stage::start(old, Settings::default());
    Role(OLD, "one").start(&mut cluster, &OldLine { quantity: 3 });
    Role(OLD, "one").result(&mut cluster).unwrap();

    cluster.deploy(Application::new().workflow(&NEW, wait));
    stage::cut_power(&mut cluster);
    let same = NewLine { quantity: 3, ..NewLine::default() };
    assert_eq!(cluster.table("shop", &Table::<NewLine>::new("lines")).unwrap()["one"], same);
    assert!(matches!(Role(NEW, "one").start(&mut cluster, &same), Response::Ended { .. }));
    assert_eq!(Role(NEW, "one").start(&mut cluster, &NewLine { quantity: 4, ..same }), Response::Conflict);
}

/// What an ingress asks when its build takes a `T`, and is sent this body.
fn put<T: Value>(cluster: &mut Cluster, body: &str) -> Response {
    let value = value::decode::<T>(body.as_bytes()).and_then(|value| value::encode(&value)).ok();
    let input = StartInput { value, body: BodyDigest::of(body.as_bytes()) };
    let tip = Workflow::<T, ()>::new("shop", "tip");
    cluster.insist(&tip.start_encoded(cluster.layout(), "one", input, Until::Accepted)).unwrap()
}

#[test]
fn an_unchanged_body_joins_under_a_build_that_rounds_it_otherwise_or_cannot_read_it() {
    fn taking<T: Value>() -> Application {
        Application::new().workflow(&Workflow::<T, ()>::new("shop", "tip"), wait)
    }
    let mut cluster = stage::start(taking::<f32>(), Settings::default());
    assert_eq!(put::<bool>(&mut cluster, "0.123456789"), Response::NotFound);
    assert_eq!(put::<f32>(&mut cluster, "0.123456789"), Response::Running);

    cluster.deploy(taking::<f64>());
    stage::cut_power(&mut cluster);
    assert_eq!(put::<f64>(&mut cluster, "0.123456789"), Response::Running);
    assert_eq!(put::<f64>(&mut cluster, "0.2"), Response::Conflict);
    let tip = Role(Workflow::<f64, ()>::new("shop", "tip"), "one");
    go(&mut cluster, &tip);
    tip.result(&mut cluster).unwrap();

    cluster.deploy(taking::<bool>());
    stage::cut_power(&mut cluster);
    assert!(matches!(put::<bool>(&mut cluster, " 1.23456789e-1"), Response::Ended { .. }));
    assert_eq!(put::<bool>(&mut cluster, "0.2"), Response::Conflict);
}

#[test]
fn an_input_that_the_next_build_cannot_read_is_neither_joined_nor_a_conflict() {
    static OLD: Workflow<u32, ()> = Workflow::new("shop", "tip");
    static NEW: Workflow<String, ()> = Workflow::new("shop", "tip");
    static DINE: Workflow<(), ()> = Workflow::new("shop", "dine");
    let mut cluster = stage::start(Application::new().workflow(&OLD, wait), Settings::default());
    for id in ["running", "ended"] {
        Role(OLD, id).start(&mut cluster, &5);
    }
    go(&mut cluster, &Role(OLD, "ended"));
    Role(OLD, "ended").result(&mut cluster).unwrap();

    let dine = |flow: Flow, ()| async move { flow.joining().child(&NEW, flow.id(), &"500".into()).await };
    cluster.deploy(Application::new().workflow(&NEW, wait).workflow(&DINE, dine));
    stage::cut_power(&mut cluster);
    for id in ["running", "ended"] {
        Role(DINE, id).start(&mut cluster, &());
        let ticket =
            cluster.submit(cluster.nodes()[0], NEW.start(cluster.layout(), id, &"500".into(), Until::Accepted));
        cluster.run_for(SECOND);
        assert_eq!(cluster.response(ticket), Some(&Response::Unavailable(Unavailable::UnreadableInput)));
        assert!(Role(DINE, id).result(&mut cluster).unwrap_err().is_in_doubt());
    }
}

#[test]
fn a_body_joins_with_its_set_in_another_order_and_not_with_its_list_in_another() {
    type Tip = (HashSet<u8>, Vec<u8>);
    let application = Application::new().workflow(&Workflow::<Tip, ()>::new("shop", "tip"), wait);
    let mut cluster = stage::start(application, Settings::default());
    assert_eq!(put::<Tip>(&mut cluster, "[[1,2],[3,4]]"), Response::Running);
    assert_eq!(put::<Tip>(&mut cluster, "[[2,1],[3,4]]"), Response::Running);
    assert_eq!(put::<Tip>(&mut cluster, "[[1,2],[4,3]]"), Response::Conflict);
}

#[test]
fn an_output_that_json_would_lose_fails_its_run_with_the_reason() {
    static RATIO: Workflow<(f64, f64), Option<f64>> = Workflow::new("shop", "ratio");
    let application = Application::new().workflow(&RATIO, |_, (left, right)| async move { Ok(Some(left / right)) });
    let (mut cluster, ratio) = (stage::start(application, Settings::default()), Role(RATIO, "one"));
    ratio.start(&mut cluster, &(1.0, 0.0));
    let failure = ratio.result(&mut cluster).unwrap_err();
    assert!(failure.is_defect() && failure.reason().contains("an infinity"), "{failure}");
}

static PARENT: Workflow<(), ()> = Workflow::new("parents", "parent");
static CHILD: Workflow<HashSet<String>, ()> = Workflow::new("children", "child");

/// Its child's input is its own, and is written in another order in every replay.
async fn fickle_parent(flow: Flow, (): ()) -> Result<(), Failure> {
    let input = (0..8).map(|number| format!("{} {number}", flow.id())).collect();
    match flow.race(flow.joining().child(&CHILD, "child", &input), flow.signal(&GO)).await {
        Either::Left(result) | Either::Right(result) => result,
    }
}

fn family() -> (Cluster, Role<(), ()>, Role<HashSet<String>, ()>) {
    let application = Application::new().workflow(&PARENT, fickle_parent).workflow(&CHILD, wait);
    let (mut cluster, parent) = (stage::start(application, Settings::default()), Role(PARENT, "parent"));
    parent.start(&mut cluster, &());
    cluster.run_for(SECOND);
    (cluster, parent, Role(CHILD, "child"))
}

#[test]
fn a_replayed_parent_finds_its_own_child_and_a_stranger_with_another_input_does_not() {
    let (mut cluster, parent, child) = family();
    stage::cut_power(&mut cluster);
    let stranger = Role(PARENT, "stranger");
    stranger.start(&mut cluster, &());
    assert!(stranger.result(&mut cluster).unwrap_err().reason().contains("another input"));

    go(&mut cluster, &child);
    assert_eq!(parent.result(&mut cluster), Ok(()));
}

#[test]
fn a_replayed_parent_finds_a_child_that_ended_while_it_was_down() {
    let (mut cluster, parent, child) = family();
    let parents = cluster.members(cluster.layout().service("parents").unwrap().shards[0]);
    parents.iter().for_each(|&node| cluster.crash(node));
    go(&mut cluster, &child);
    child.result(&mut cluster).unwrap();
    cluster.mend_everything();
    assert_eq!(parent.result(&mut cluster), Ok(()));
}

#[test]
fn a_replayed_parent_can_cancel_its_child() {
    let (mut cluster, parent, child) = family();
    stage::cut_power(&mut cluster);
    go(&mut cluster, &parent);
    assert!(child.result(&mut cluster).unwrap_err().is_cancelled());
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Awkward {
    Fine,
    #[serde(skip_serializing)]
    Unwritable,
    #[serde(skip_deserializing)]
    Unreadable,
}

struct AwkwardOutside;

impl Outside<Awkward, Awkward> for AwkwardOutside {
    async fn call(&self, _: Awkward) -> Result<Awkward, Unclear> {
        Ok(Awkward::Unwritable)
    }

    async fn resolve(&self, _: Awkward) -> Result<Awkward, Unclear> {
        Err(Unclear)
    }
}

#[test]
fn a_value_that_cannot_be_encoded_or_decoded_fails_its_run_with_the_reason() {
    use Awkward::*;
    static TRY: Workflow<(), Awkward> = Workflow::new("shop", "try");
    static OTHER: Workflow<Awkward, Awkward> = Workflow::new("shop", "other");
    static RETURN: Handler<Awkward, Awkward> = Handler::new("shop", "return", |_, _| Ok(Unwritable));
    static WRITE: Handler<(), Awkward> = Handler::new("shop", "write", |state, ()| {
        state.put(&Table::new("rows"), "", &Unwritable);
        Ok(Fine)
    });
    static CALL: Effect<Awkward, Awkward, Awkward> = Effect::new("shop", "call", |_, _, _| Ok(Fine));
    let application = Application::new().handler(&RETURN).handler(&WRITE).effect(&CALL, AwkwardOutside);
    let application = application.workflow(&TRY, |flow, ()| async move {
        match flow.id() {
            "step's input" => flow.call(&RETURN, "", &Unwritable).await,
            "step's output" => flow.call(&RETURN, "", &Fine).await,
            "row" => flow.call(&WRITE, "", &()).await,
            "child's input" => flow.child(&OTHER, "", &Unwritable).await,
            "outside's answer" => flow.call(&CALL, "", &Fine).await,
            "outside's input" => flow.call(&CALL, "", &Unreadable).await,
            _ => Ok(Unwritable),
        }
    });
    let mut cluster = stage::start(application, stage::failing_on_defects());
    let mut fails_with = |id, words| {
        Role(TRY, id).start(&mut cluster, &());
        let failure = Role(TRY, id).result(&mut cluster).err().unwrap();
        assert!(failure.is_defect() && failure.reason().contains(words), "{id}: {failure}");
    };
    for id in ["step's input", "step's output", "row", "child's input", "outside's answer", "output"] {
        fails_with(id, "Awkward cannot be encoded: the enum variant Awkward::Unwritable cannot be serialized");
    }
    fails_with(
        "outside's input",
        "Awkward cannot be encoded: its JSON does not read back (unknown variant `Unreadable`",
    );
    assert!(OTHER.try_start(cluster.layout(), "", &Unwritable, Until::Ended).unwrap_err().is_defect());
}

/// Clients send each cart three times.
struct Shoppers(usize);

impl Workload for Shoppers {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Self {
        Shoppers(0)
    }

    fn application(&self) -> Application {
        static SHIP: Workflow<Cart, ()> = Workflow::new("depot", "ship");
        static PACK: Handler<Cart, Cart> = Handler::new("packing", "pack", |_, cart| Ok(cart));
        let buy = |flow: Flow, cart| async move {
            let packed = flow.call(&PACK, flow.id(), &cart).await?;
            flow.child(&SHIP, &format!("{}-parcel", flow.id()), &packed).await
        };
        let ship = |flow: Flow, cart| async move { flow.call(&PACK, flow.id(), &cart).await.map(drop) };
        Application::new().workflow(&BUY, buy).workflow(&SHIP, ship).handler(&PACK)
    }

    fn next_request(&mut self, _: &mut Dice, layout: &Layout) -> Request {
        self.0 += 1;
        BUY.start(layout, &(self.0 / 3).to_string(), &cart([1, 2]), Until::Ended)
    }

    fn audit(&self, _: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        match endings.iter().find(|(_, outcome)| outcome.is_err()) {
            Some(failed) => Err(Promise::ApplicationRule.broken(format!("{failed:?}"))),
            None => Ok(()),
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn workflows_that_pass_maps_and_sets_keep_every_promise() {
    sweep::<Shoppers>(0..30);
}

/// Every third cart has its stops the other way round. The checkers demand a conflict for just those that differ from the
/// cart that started the run.
struct Muddlers(Shoppers);

impl Workload for Muddlers {
    const RUNS_IN_WORKERS: bool = true;

    fn new(dice: &mut Dice) -> Self {
        Muddlers(Shoppers::new(dice))
    }

    fn application(&self) -> Application {
        self.0.application()
    }

    fn next_request(&mut self, _: &mut Dice, layout: &Layout) -> Request {
        self.0.0 += 1;
        let stops = if self.0.0 % 3 == 2 { [2, 1] } else { [1, 2] };
        BUY.start(layout, &(self.0.0 / 3).to_string(), &cart(stops), Until::Ended)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        self.0.audit(cluster, endings)
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_checkers_tell_a_list_in_another_order_from_a_set_in_another_order() {
    sweep::<Muddlers>(0..10);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn workflows_that_pass_maps_and_sets_through_workers_keep_every_promise() {
    sweep::<Shoppers>(0..11);
    sweep::<Muddlers>(0..11);
}

#[test]
fn a_workflow_can_wrap_the_deepest_input_that_a_client_can_send() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Nest(Vec<Nest>);
    static BOOK: Workflow<Nest, ()> = Workflow::new("shop", "book");
    static RELEASE: Handler<(String, Nest), ()> = Handler::new("shop", "release", |_, _| Ok(()));
    static MORE: Signal<Nest> = Signal::new("more");
    let application = Application::new().handler(&RELEASE).workflow(&BOOK, |flow, nest| async move {
        flow.undo_with(&RELEASE, "", &(flow.id().into(), nest));
        Ok(())
    });
    let (mut cluster, run) = (stage::start(application, Settings::default()), Role(BOOK, "deep"));
    let nest = |depth| (1..depth).fold(Nest(vec![]), |inner, _| Nest(vec![inner]));
    let is_taken = |depth: &usize| BOOK.try_start(cluster.layout(), "", &nest(*depth), Until::Ended).is_ok();
    let deepest = (1..200).take_while(is_taken).last().unwrap();
    assert!(BOOK.try_signal(cluster.layout(), "", &MORE, "1", &nest(deepest + 1)).is_err());

    run.start(&mut cluster, &nest(deepest));
    assert_eq!(run.result(&mut cluster), Ok(()));
}
