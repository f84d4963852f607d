//! An outside that never gives a clear answer holds up only the runs that need it, and those can be ended.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, MILLISECOND, Message, Micros, Outside, OutsideKind,
    Response, RunOrder, SECOND, Settings, ShardId, Signal, Unclear, Until, Workflow, message::LeaderMessage,
};
use tidewater_simulator::{Cluster, Link, Observation, check};

use crate::stage::{self, Role};

const HOME: ShardId = ShardId(1);
const DESK: ShardId = ShardId(2);
const LATER: Micros = 3 * SECOND;

static NOTIFY: Workflow<(), ()> = Workflow::new("home", "notify");
static BUY: Workflow<bool, ()> = Workflow::new("home", "buy");
static ORDER: Workflow<(), ()> = Workflow::new("home", "order");
static SHIP: Workflow<(), ()> = Workflow::new("home", "ship");
static PAY_LATER: Workflow<(), ()> = Workflow::new("home", "pay-later");
static MAIL_SOON: Workflow<(), ()> = Workflow::new("home", "mail-soon");
static REMIND: Workflow<(), ()> = Workflow::new("other", "remind");
static NEVER: Signal<()> = Signal::new("never");

static HOLD: Handler<(), ()> = Handler::new("desk", "hold", |_, ()| Ok(()));
static RELEASE: Handler<(), ()> = Handler::new("desk", "release", |_, ()| Ok(()));
static MAIL: Effect<(), (), ()> = Effect::new("desk", "mail", |_, (), ()| Ok(()));
static PAY: Effect<bool, (), ()> = Effect::new("desk", "pay", |_, _, ()| Ok(()));

#[derive(Default)]
struct DeadMailer {
    attempts: Option<u32>,
    deadline: Option<Duration>,
}

impl Idempotent<(), ()> for DeadMailer {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Err(Unclear)
    }

    fn attempts(&self) -> Option<u32> {
        self.attempts
    }

    fn deadline(&self) -> Option<Duration> {
        self.deadline
    }
}

/// Each payment says whether the bank is to answer.
struct Bank;

impl Outside<bool, ()> for Bank {
    async fn call(&self, answers: bool) -> Result<(), Unclear> {
        answers.then_some(()).ok_or(Unclear)
    }

    async fn resolve(&self, answers: bool) -> Result<(), Unclear> {
        self.call(answers).await
    }
}

async fn notify(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.call(&HOLD, "key", &()).undo_with(&RELEASE).await?;
    flow.call(&MAIL, "key", &()).await
}

async fn order(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.call(&HOLD, "key", &()).undo_with(&RELEASE).await?;
    flow.join(flow.call(&PAY, "key", &false), flow.child(&SHIP, "parcel", &())).await.0
}

async fn mail_soon(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.sleep(Duration::from_secs(1)).await?;
    flow.call(&MAIL, "key", &()).await
}

async fn pay_later(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.sleep(Duration::from_micros(LATER)).await?;
    flow.call(&PAY, "key", &true).await
}

fn start(mailer: DeadMailer) -> Cluster {
    let application = Application::new()
        .workflow(&NOTIFY, notify)
        .workflow(&ORDER, order)
        .workflow(&MAIL_SOON, mail_soon)
        .workflow(&PAY_LATER, pay_later)
        .workflow(&BUY, |flow, answers| async move { flow.call(&PAY, "key", &answers).await })
        .workflow(&SHIP, |flow, ()| async move { flow.signal(&NEVER).await });
    let application = application.handler(&HOLD).handler(&RELEASE).effect(&PAY, Bank).idempotent_effect(&MAIL, mailer);
    let application = application.workflow(&REMIND, |flow, ()| async move { flow.call(&MAIL, "key", &()).await });
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(2 * SECOND);
    cluster
}

fn notify_many(cluster: &mut Cluster, count: usize) {
    let start = |number: usize| NOTIFY.start(cluster.layout(), &number.to_string(), &(), Until::Accepted);
    let starts: Vec<_> = (0..count).map(start).collect();
    cluster.ask_all(&starts);
}

fn calls(cluster: &Cluster, kind: OutsideKind) -> usize {
    let is_one = |observation: &Observation| matches!(observation, Observation::CalledOutside(it) if it.kind == kind);
    cluster.history().iter().filter(|sighting| is_one(&sighting.observation)).count()
}

#[test]
fn a_dead_outside_leaves_room_for_the_other_effects_of_its_service() {
    let (mut cluster, purchase) = (start(DeadMailer::default()), Role(BUY, "purchase"));
    notify_many(&mut cluster, 1_100);
    cluster.run_for(SECOND);
    assert_eq!(calls(&cluster, OutsideKind::Call), 1_024);

    purchase.start(&mut cluster, &true);
    assert_eq!(purchase.result(&mut cluster), Ok(()));
}

#[test]
fn an_effect_that_has_used_its_attempts_fails_in_doubt_and_its_run_is_undone() {
    let (mut cluster, run) = (start(DeadMailer { attempts: Some(3), deadline: None }), Role(NOTIFY, "note"));
    run.start(&mut cluster, &());
    assert!(run.result(&mut cluster).unwrap_err().is_in_doubt());
    assert_eq!(calls(&cluster, OutsideKind::Call) + calls(&cluster, OutsideKind::Resolve), 3);
    assert_eq!(stage::points_of(&cluster, RELEASE.id()).len(), 1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_deadline_counts_the_wait_for_room_and_tells_which_calls_were_never_made() {
    let mut cluster = start(DeadMailer { attempts: None, deadline: Some(Duration::from_secs(5)) });
    let leader = cluster.leader(DESK).unwrap();
    cluster.hold_outside_calls(leader);
    notify_many(&mut cluster, 1_100);
    cluster.run_for(6 * SECOND);
    assert_eq!(stage::points_of(&cluster, RELEASE.id()).len(), 1_100 - 1_024, "attempts under way are waited for");

    cluster.release_outside_calls(leader);
    let failures: Vec<Failure> = cluster.come_to_rest().unwrap().into_values().map(Result::unwrap_err).collect();
    assert_eq!(failures.iter().filter(|it| it.is_in_doubt()).count(), calls(&cluster, OutsideKind::Call));
    assert_eq!(failures.iter().filter(|it| it.is_retryable()).count(), 1_100 - 1_024);
    assert_eq!(check(&mut cluster), []);
}

#[test]
fn a_kill_ends_what_cancelling_cannot_and_says_what_is_left() {
    let (mut cluster, run) = (start(DeadMailer::default()), Role(ORDER, "order"));
    run.start(&mut cluster, &());
    cluster.run_for(SECOND);

    assert_eq!(run.order(&mut cluster, RunOrder::Kill), Response::Done);
    cluster.run_for(SECOND);
    let Response::Ended { outcome: Err(failure), .. } = run.order(&mut cluster, RunOrder::Abandon) else { panic!() };
    let left = "`order` was killed by an operator. In doubt, and may still happen (1): step 1 `desk/pay`. \
                Undos not run (1): `desk/release`. Children left running (1): `home/ship` `parcel`. \
                Happened (1): step 0 `desk/hold`.";
    assert_eq!((failure.is_killed(), failure.reason()), (true, left));
    assert_eq!(Role(SHIP, "parcel").poll(&mut cluster), Response::Running);

    cluster.run_for(10 * SECOND);
    let asked = calls(&cluster, OutsideKind::Resolve);
    cluster.run_for(10 * SECOND);
    assert_eq!(calls(&cluster, OutsideKind::Resolve), asked, "the call has given up its room");

    stage::cut_power(&mut cluster);
    assert_eq!(run.result(&mut cluster), Err(failure));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_step_that_was_waiting_for_room_when_its_run_was_killed_never_calls() {
    let (mut cluster, run) = (start(DeadMailer { attempts: Some(1), deadline: None }), Role(REMIND, "late"));
    let leader = cluster.leader(DESK).unwrap();
    cluster.hold_outside_calls(leader);
    notify_many(&mut cluster, 1_024);
    run.start(&mut cluster, &());
    run.order(&mut cluster, RunOrder::Kill);
    cluster.run_for(10 * SECOND);

    cluster.release_outside_calls(leader);
    cluster.come_to_rest().unwrap();
    assert_eq!(calls(&cluster, OutsideKind::Call), 1_024);
}

#[test]
fn neither_a_retry_nor_a_late_copy_makes_the_call_of_a_killed_run_again() {
    let (mut cluster, run) = (start(DeadMailer::default()), Role(BUY, "purchase"));
    run.start(&mut cluster, &false);
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(calls(&cluster, OutsideKind::Call), 1);

    // Copies of the chain pile up on their way to the old leader of the desk.
    let (sender, sleeper) = (cluster.leader(HOME).unwrap(), cluster.leader(DESK).unwrap());
    cluster.set_links(&[sender], &[sleeper], Link::Held);
    cluster.run_for(2 * SECOND);
    run.order(&mut cluster, RunOrder::Abandon);

    // The desk forgets the run, on the word of the home's next leader, and only then do the copies arrive.
    cluster.pause(sender);
    cluster.run_for(15 * SECOND);
    cluster.mend_everything();
    assert!(matches!(run.start(&mut cluster, &false), Response::Ended { .. }));
    cluster.come_to_rest().unwrap();
    assert_eq!((calls(&cluster, OutsideKind::Call), check(&mut cluster)), (1, vec![]));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn chains_that_were_lost_are_soon_sent_again_though_thousands_of_others_wait_for_a_dead_outside() {
    let mut cluster = start(DeadMailer::default());
    let ids: Vec<_> = (0..200).map(|number| format!("instalment {number}")).collect();
    let starts: Vec<_> = ids.iter().map(|id| PAY_LATER.start(cluster.layout(), id, &(), Until::Accepted)).collect();
    let looks: Vec<_> = ids.iter().map(|id| PAY_LATER.look(cluster.layout(), id, Until::Accepted)).collect();
    let ended = |cluster: &mut Cluster| {
        cluster.ask_all(&looks).iter().filter(|response| matches!(response, Some(Response::Ended { .. }))).count()
    };
    let due = cluster.now() + LATER;
    cluster.ask_all(&starts);
    // So many are admitted only because they begin by sleeping.
    let mail = |number: usize| MAIL_SOON.start(cluster.layout(), &number.to_string(), &(), Until::Accepted);
    let mails: Vec<_> = (0..6_000).map(mail).collect();
    assert!(mails.chunks(500).all(|some| !cluster.ask_all(some).contains(&None)));
    // A timer may fire in the very microsecond in which it is due.
    cluster.run_for(due - 1 - cluster.now());

    cluster.lose_messages(|message| matches!(message, Message::ForLeader { message: LeaderMessage::Chain(_), .. }));
    cluster.run_for(1 + 200 * MILLISECOND);
    cluster.lose_messages(|_| false);
    assert_eq!(ended(&mut cluster), 0);
    cluster.run_for(3 * SECOND);
    assert_eq!(ended(&mut cluster), 200);
}

/// Nothing is known of the size of such a result, so a new leader makes few calls at first.
#[test]
fn payments_that_get_no_answer_do_not_hold_up_the_rest_for_having_come_first() {
    static CHARGE: Effect<bool, (), String> = Effect::new("desk", "charge", |_, _, ()| Ok("a receipt".into()));
    static BILL: Workflow<bool, String> = Workflow::new("home", "bill");
    let application = Application::new().effect(&CHARGE, Bank);
    let application =
        application.workflow(&BILL, |flow, answers| async move { flow.call(&CHARGE, "key", &answers).await });
    let mut cluster = stage::start(application, Settings::default());
    cluster.conditions.memory = 2 << 30;
    stage::cut_power(&mut cluster);
    cluster.run_for(2 * SECOND);
    let start = |number: usize| BILL.start(cluster.layout(), &number.to_string(), &false, Until::Accepted);
    let starts: Vec<_> = (0..150).map(start).collect();
    cluster.ask_all(&starts);

    let sound = Role(BILL, "sound");
    sound.start(&mut cluster, &true);
    cluster.run_for(SECOND);
    assert!(
        matches!(sound.poll(&mut cluster), Response::Ended { .. }),
        "it waits behind calls that are never answered"
    );
}

#[test]
fn the_attempts_of_a_failing_call_do_not_start_again_with_each_leader() {
    let (mut cluster, run) = (start(DeadMailer { attempts: Some(12), deadline: None }), Role(NOTIFY, "note"));
    run.start(&mut cluster, &());
    for _ in 0..2 {
        cluster.run_for(SECOND);
        let leader = cluster.leader(DESK).unwrap();
        cluster.crash(leader);
        cluster.restart(leader);
        cluster.run_for(SECOND);
    }
    cluster.run_for(30 * SECOND);
    assert!(run.result(&mut cluster).unwrap_err().is_in_doubt());
    let made = calls(&cluster, OutsideKind::Call) + calls(&cluster, OutsideKind::Resolve);
    assert!(
        (12..=12 + 4).contains(&made),
        "each change of leader may repeat only its last attempt, and there were {made}"
    );
}
