//! A killed run ends only once its steps under way are closed, whatever state it is in and whatever fails meanwhile.

use std::sync::{Arc, Mutex};

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Growth, Handler, Idempotent, MILLISECOND, NodeId, Outside, Response,
    Restoration, RunOrder, RunState, SECOND, Settings, ShardId, Signal, Table, Unclear, Workflow, grown_shard_number,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Link, check, narration};

use crate::stage::{self, Role};

const HOME: ShardId = ShardId(1);
const DESK: ShardId = ShardId(2);

static ORDER: Workflow<(), ()> = Workflow::new("home", "order");
static SHIP: Workflow<(), ()> = Workflow::new("yard", "ship");
static RUN: Role<(), ()> = Role(ORDER, "one");
static GO: Signal<()> = Signal::new("go");

static HOLD: Handler<(), ()> = Handler::new("desk", "hold", |_, ()| Ok(()));
static RELEASE: Handler<(), ()> = Handler::new("desk", "release", |_, ()| Ok(()));
static MAIL: Effect<(), (), ()> = Effect::new("desk", "mail", |_, (), ()| Ok(()));
static PAY: Effect<(), bool, ()> =
    Effect::new("desk", "pay", |_, (), was_taken| if was_taken { Ok(()) } else { Err(Failure::new("closed")) });

static LEDGER: Table<bool> = Table::new("ledger");
/// Its `record` uses another key's row, which pauses its run.
static MISFILE: Effect<(), bool, ()> = Effect::new("desk", "misfile", |state, (), was_taken| {
    state.put(&LEDGER, "another key", &was_taken);
    Ok(())
});

#[derive(Clone, Copy, Default, PartialEq)]
enum Fault {
    #[default]
    LosesRequests,
    LosesAnswers,
    Mended,
}

/// Takes the one payment, unless it has been asked about it first.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<(Fault, Option<bool>)>>);

impl Bank {
    fn set(&self, fault: Fault) {
        self.0.lock().unwrap().0 = fault;
    }

    fn enter(&self, is_call: bool) -> Result<bool, Unclear> {
        let (fault, was_taken) = &mut *self.0.lock().unwrap();
        let answer = (*fault != Fault::LosesRequests).then(|| *was_taken.get_or_insert(is_call));
        answer.filter(|_| *fault == Fault::Mended).ok_or(Unclear)
    }
}

impl Outside<(), bool> for Bank {
    async fn call(&self, (): ()) -> Result<bool, Unclear> {
        self.enter(true)
    }

    async fn resolve(&self, (): ()) -> Result<bool, Unclear> {
        self.enter(false)
    }
}

struct Mailer;

impl Idempotent<(), ()> for Mailer {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Ok(())
    }
}

/// A key that moves when its shard is split.
fn moving_key() -> String {
    (0..).map(|it| format!("key {it}")).find(|key| grown_shard_number(key, 1, 2) == 1).unwrap()
}

async fn pay(flow: Flow, (): ()) -> Result<(), Failure> {
    let key = moving_key();
    flow.call(&HOLD, &key, &()).undo_with(&RELEASE).then(&PAY, &key).then(&HOLD, &key).await
}

async fn pay_and_panic(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.race(pay(flow.clone(), ()), flow.call(&HOLD, "other", &())).await;
    std::panic::resume_unwind(Box::new("not written yet"))
}

fn build<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F, bank: &Bank) -> Application {
    let application = Application::new().workflow(&ORDER, code).handler(&HOLD).handler(&RELEASE);
    let application =
        application.effect(&PAY, bank.clone()).effect(&MISFILE, bank.clone()).idempotent_effect(&MAIL, Mailer);
    application.workflow(&SHIP, |flow, ()| async move { flow.signal(&GO).await })
}

fn stage<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F, bank: &Bank) -> Cluster {
    let mut cluster = stage::start(build(code, bank), Settings::default());
    cluster.run_for(2 * SECOND);
    cluster
}

/// The run's payment has no clear answer, and it has been killed.
fn kill_in_doubt<F: Future<Output = Result<(), Failure>> + 'static>(
    code: fn(Flow, ()) -> F,
    fault: Fault,
) -> (Cluster, Bank) {
    let bank = Bank::default();
    bank.set(fault);
    let mut cluster = stage(code, &bank);
    RUN.start(&mut cluster, &());
    cluster.run_for(SECOND);
    assert_eq!(RUN.order(&mut cluster, RunOrder::Kill), Response::Done);
    cluster.run_for(10 * SECOND);
    (cluster, bank)
}

#[track_caller]
fn waiting_for(cluster: &mut Cluster) -> Vec<String> {
    let RunState::Killing { waiting_for } = RUN.describe(cluster).state else { panic!("it is not being killed") };
    waiting_for
}

fn report(cluster: &mut Cluster) -> String {
    RUN.result(cluster).unwrap_err().reason().replace("`one` was killed by an operator. ", "")
}

fn split_the_desk(cluster: &mut Cluster) {
    cluster.grow(&Growth { shards: vec![("desk".into(), 2)], ..Growth::default() }, NodeId(0)).unwrap();
    cluster.run_for(10 * SECOND);
}

const PAID: &str = "Undos not run (1): `desk/release`. Happened (2): step 0 `desk/hold`, step 1 `desk/pay`. \
                    Did not happen (1): step 2 `desk/hold`.";

#[test]
fn a_run_is_killing_until_its_outside_answers_and_then_says_what_that_did() {
    let unpaid = "Undos not run (1): `desk/release`. Failed (1): step 1 `desk/pay` (closed). \
                  Happened (1): step 0 `desk/hold`. Did not happen (1): step 2 `desk/hold`.";
    for (fault, expected) in [(Fault::LosesAnswers, PAID), (Fault::LosesRequests, unpaid)] {
        let (mut cluster, bank) = kill_in_doubt(pay, fault);
        assert_eq!(waiting_for(&mut cluster), ["step 1 `desk/pay` on desk/0"]);
        bank.set(Fault::Mended);
        assert_eq!(report(&mut cluster), expected);
        cluster.come_to_rest().unwrap();
        assert_eq!(check(&mut cluster), []);
    }
}

#[test]
fn a_kill_outlasts_a_power_cut_and_a_split_of_the_calling_shard() {
    let (mut cluster, bank) = kill_in_doubt(pay, Fault::LosesAnswers);
    stage::cut_power(&mut cluster);
    cluster.run_for(10 * SECOND);
    split_the_desk(&mut cluster);
    assert_eq!(waiting_for(&mut cluster), ["step 1 `desk/pay` on desk/1"]);
    bank.set(Fault::Mended);
    assert_eq!(report(&mut cluster), PAID);
    cluster.come_to_rest().unwrap();
    assert_eq!(check(&mut cluster), []);
}

#[test]
fn a_kill_goes_on_after_a_restore_and_does_not_rule_out_a_call_of_the_lost_cluster() {
    let code = |flow: Flow, ()| flow.call(&PAY, "key", &()).then(&MAIL, "key").then(&HOLD, "key").into_future();
    let (mut old, bank) = kill_in_doubt(code, Fault::LosesAnswers);
    let backup = old.back_up(|_| ()).unwrap();
    let restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    let (layout, settings, application) = (old.layout().clone(), old.settings().clone(), build(code, &bank).into());
    let blueprint =
        Blueprint { seed: 2, layout, application, settings, conditions: Conditions::default(), narration: narration() };
    bank.set(Fault::Mended);
    assert_eq!(
        report(&mut Cluster::restore(blueprint, &backup, &restoration)),
        "In doubt, and may still happen (1): step 1 `desk/mail` (not done since the restore). \
         Happened (1): step 0 `desk/pay`. Did not happen (1): step 2 `desk/hold`."
    );
}

#[test]
fn a_run_that_is_being_killed_refuses_signals_and_cancellation() {
    let (mut cluster, _) = kill_in_doubt(pay, Fault::LosesAnswers);
    let signal = ORDER.signal(cluster.layout(), "one", &GO, "1", &());
    let cancel = ORDER.order(cluster.layout(), "one", RunOrder::Cancel);
    for order in [signal, cancel] {
        let answer = cluster.insist(&order).unwrap();
        assert!(matches!(&answer, Response::Answer(Err(why)) if why.reason().contains("killed")), "{answer:?}");
    }
    assert_eq!(RUN.order(&mut cluster, RunOrder::Kill), Response::Done);
}

#[test]
fn abandoning_a_kill_leaves_in_doubt_only_the_steps_that_were_not_closed() {
    let (mut cluster, _) = kill_in_doubt(pay, Fault::LosesAnswers);
    assert!(matches!(RUN.order(&mut cluster, RunOrder::Abandon), Response::Ended { .. }));
    assert_eq!(
        report(&mut cluster),
        "In doubt, and may still happen (1): step 1 `desk/pay`. Undos not run (1): `desk/release`. \
         Happened (1): step 0 `desk/hold`. Did not happen (1): step 2 `desk/hold`."
    );
    cluster.come_to_rest().unwrap();
    assert_eq!(check(&mut cluster), []);
}

const PAUSED: &str = "It was paused, so its undos and its children's ids are not known.";

#[test]
fn a_paused_run_is_killing_until_its_call_is_closed() {
    let (mut cluster, bank) = kill_in_doubt(pay_and_panic, Fault::LosesAnswers);
    assert_eq!(waiting_for(&mut cluster), ["step 1 `desk/pay` on desk/0"]);
    bank.set(Fault::Mended);
    let steps = "Happened (3): step 0 `desk/hold`, step 1 `desk/pay`, step 3 `desk/hold`. \
                 Did not happen (1): step 2 `desk/hold`.";
    assert_eq!(report(&mut cluster), format!("{PAUSED} {steps}"));
}

/// No leader is left that knows the key of the payment, and a split has moved its intent.
#[test]
fn a_paused_runs_call_that_cannot_be_recorded_is_closed_and_its_answer_is_quoted() {
    let (mut cluster, bank) = kill_in_doubt(pay_and_panic, Fault::LosesAnswers);
    split_the_desk(&mut cluster);
    stage::cut_power(&mut cluster);
    cluster.run_for(10 * SECOND);
    assert_eq!(waiting_for(&mut cluster), ["step 1 `desk/pay` on desk/1"]);
    bank.set(Fault::Mended);
    let steps = "Happened (2): step 0 `desk/hold`, step 3 `desk/hold`. Did not happen (1): step 2 `desk/hold`.";
    let doubt = "In doubt (1): step 1 `desk/pay` (not recorded, but the outside answered true).";
    assert_eq!(report(&mut cluster), format!("{doubt} {PAUSED} {steps}"));
}

#[test]
fn a_paused_runs_step_is_found_on_a_shard_that_was_split_off_before_it() {
    let bank = Bank::default();
    let mut cluster = stage(pay_and_panic, &bank);
    split_the_desk(&mut cluster);
    bank.set(Fault::LosesAnswers);
    RUN.start(&mut cluster, &());
    cluster.run_for(SECOND);
    RUN.order(&mut cluster, RunOrder::Kill);
    cluster.run_for(10 * SECOND);
    assert_eq!(waiting_for(&mut cluster), ["step 1 `desk/pay` on desk/1"]);
    bank.set(Fault::Mended);
    assert!(report(&mut cluster).contains("Happened (3): step 0 `desk/hold`, step 1 `desk/pay`"));
}

#[test]
fn a_kill_quotes_an_answer_that_its_build_refuses_to_record() {
    let (mut cluster, _) = kill_in_doubt(|flow, ()| flow.call(&MISFILE, "key", &()).into_future(), Fault::Mended);
    assert_eq!(
        report(&mut cluster),
        "In doubt (1): step 0 `desk/misfile` (not recorded, but the outside answered true)."
    );
}

#[test]
fn an_idempotent_call_that_is_under_way_at_a_kill_is_waited_for() {
    let mut cluster = stage(|flow, ()| flow.call(&MAIL, "", &()).into_future(), &Bank::default());
    let caller = cluster.leader(DESK).unwrap();
    cluster.hold_outside_calls(caller);
    RUN.start(&mut cluster, &());
    cluster.run_for(100 * MILLISECOND);
    RUN.order(&mut cluster, RunOrder::Kill);
    cluster.run_for(5 * SECOND);
    cluster.release_outside_calls(caller);
    assert_eq!(report(&mut cluster), "Happened (1): step 0 `desk/mail`.");
}

#[test]
fn a_child_that_had_not_started_at_a_kill_never_does() {
    let mut cluster = stage(|flow, ()| async move { flow.child(&SHIP, "parcel", &()).await }, &Bank::default());
    let (home, yard) = (cluster.leader(HOME).unwrap(), cluster.members(ShardId(3)));
    // The step lies on its way from a leader that is then replaced.
    cluster.set_links(&[home], &yard, Link::Held);
    RUN.start(&mut cluster, &());
    RUN.order(&mut cluster, RunOrder::Kill);
    cluster.pause(home);
    assert_eq!(report(&mut cluster), "Did not happen (1): step 0 `yard/ship` `parcel`.");

    cluster.mend_everything();
    let endings = cluster.come_to_rest().unwrap();
    assert_eq!((endings.len(), Role(SHIP, "parcel").poll(&mut cluster)), (1, Response::NotFound));
}
