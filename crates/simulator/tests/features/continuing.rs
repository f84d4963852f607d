//! A signal that is acknowledged is taken once or listed as unread, through any number of runs under one id.

use std::time::Duration;

use tidewater_protocol::{
    Application, Failure, Flow, Handler, Leftovers, Request, Response, RunOrder, SECOND, Settings, ShardId,
    ShardRequest, Signal, SignalId, Table, Until, Workflow, history::Search,
};
use tidewater_simulator::{Cluster, Dice, value};

use crate::stage::{self, Role};

static ACCOUNT: Workflow<u32, u32> = Workflow::new("home", "account");
const ADA: Role<u32, u32> = Role(Workflow::new("home", "account"), "ada");
static DEPOSIT: Signal<u32> = Signal::new("deposit");
static LETTER: Signal<String> = Signal::new("letter");
static CLOSE: Signal<()> = Signal::new("close");

static SAVED: Table<u32> = Table::new("saved");
static SAVE: Handler<u32, ()> = Handler::new("books", "save", |state, sum| {
    state.put(&SAVED, "ada", &sum);
    Ok(())
});
static REFUSE: Handler<u32, ()> = Handler::new("books", "refuse", |_, _| Err(Failure::new("no")));

/// Each run takes two deposits.
async fn account(flow: Flow, mut sum: u32) -> Result<u32, Failure> {
    for _ in 0..2 {
        sum += flow.signal(&DEPOSIT).await?;
        flow.call(&SAVE, "ada", &sum).await?;
    }
    flow.continue_as(&ACCOUNT, &sum).await
}

fn begin_with<F>(settings: Settings, code: fn(Flow, u32) -> F) -> Cluster
where
    F: Future<Output = Result<u32, Failure>> + 'static,
{
    let mut cluster =
        stage::start(Application::new().workflow(&ACCOUNT, code).handler(&SAVE).handler(&REFUSE), settings);
    cluster.run_for(3 * SECOND);
    ADA.start(&mut cluster, &0);
    cluster
}

fn begin<F: Future<Output = Result<u32, Failure>> + 'static>(code: fn(Flow, u32) -> F) -> Cluster {
    begin_with(Settings::default(), code)
}

fn home(cluster: &Cluster) -> ShardId {
    cluster.layout().service("home").unwrap().shards[0]
}

fn deposit(cluster: &mut Cluster, id: &str, amount: u32) -> Response {
    cluster.insist(&ACCOUNT.signal(cluster.layout(), "ada", &DEPOSIT, id, &amount)).unwrap()
}

fn close(cluster: &mut Cluster) {
    cluster.insist(&ACCOUNT.signal(cluster.layout(), "ada", &CLOSE, "", &())).unwrap();
}

fn saved(cluster: &mut Cluster) -> u32 {
    cluster.run_for(5 * SECOND);
    cluster.table("books", &SAVED).unwrap()["ada"]
}

fn leftovers(cluster: &mut Cluster) -> Leftovers {
    match cluster.insist(&ACCOUNT.look(cluster.layout(), "ada", Until::Ended)).unwrap() {
        Response::Ended { leftovers, .. } => *leftovers.unwrap_or_default(),
        other => panic!("{other:?}"),
    }
}

fn list(cluster: &mut Cluster, from: Search) -> Vec<String> {
    let answer = cluster.insist(&Request::Shard(home(cluster), ShardRequest::List(from.into()))).unwrap();
    let Response::Runs { runs, .. } = answer else { panic!("{answer:?}") };
    runs.into_iter().map(|run| run.id).collect()
}

/// Deposits of 1 are sent so far apart, without waiting for their answers.
fn assert_every_deposit_is_taken(count: u32, micros_apart: std::ops::RangeInclusive<u64>) {
    let (mut cluster, mut dice) = (begin(account), Dice::new(1));
    let leader = cluster.leader(home(&cluster)).unwrap();
    let send = |number: u32| {
        cluster.run_for(dice.within(micros_apart.clone()));
        cluster.submit(leader, ACCOUNT.signal(cluster.layout(), "ada", &DEPOSIT, &number.to_string(), &1))
    };
    let tickets: Vec<_> = (0..count).map(send).collect();
    cluster.run_for(10 * SECOND);
    assert!(tickets.into_iter().all(|ticket| cluster.response(ticket) == Some(&Response::Done)));
    assert_eq!(saved(&mut cluster), count);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn signals_that_come_in_a_rush_are_all_taken_while_their_run_hands_on() {
    assert_every_deposit_is_taken(1_000, 0..=4_000);
}

#[test]
fn signals_that_are_far_apart_are_all_taken_while_their_run_hands_on() {
    assert_every_deposit_is_taken(100, 100_000..=100_000);
}

#[test]
fn another_value_under_a_signals_id_is_refused_and_under_another_id_it_is_taken() {
    let mut cluster = begin(account);
    assert_eq!(deposit(&mut cluster, "once", 5), Response::Done);
    assert_eq!(deposit(&mut cluster, "once", 900), Response::SignalIdTaken(value::encode(&5).unwrap()));
    assert_eq!(saved(&mut cluster), 5);
    assert_eq!(deposit(&mut cluster, "twice", 900), Response::Done);
    assert_eq!(saved(&mut cluster), 905);
}

#[test]
fn a_signals_id_stays_used_through_later_runs_and_a_power_cut() {
    let mut cluster = begin(account);
    (0..7).for_each(|number| assert_eq!(deposit(&mut cluster, &number.to_string(), 1), Response::Done));
    stage::cut_power(&mut cluster);
    for id in (0..7).map(|number| number.to_string()) {
        assert_eq!(deposit(&mut cluster, &id, 1), Response::Done);
        assert!(matches!(deposit(&mut cluster, &id, 2), Response::SignalIdTaken(_)));
    }
    assert_eq!(saved(&mut cluster), 7);
}

#[test]
fn the_id_of_a_signal_to_an_earlier_run_is_forgotten_after_the_retention() {
    let mut cluster = begin_with(Settings { retention: 20 * SECOND, ..Settings::default() }, account);
    ["first", "second"].into_iter().for_each(|id| drop(deposit(&mut cluster, id, 1)));
    cluster.run_for(15 * SECOND);
    assert!(matches!(deposit(&mut cluster, "first", 10), Response::SignalIdTaken(_)));
    cluster.run_for(30 * SECOND);
    assert_eq!(deposit(&mut cluster, "first", 10), Response::Done);
    assert_eq!(saved(&mut cluster), 12);
}

#[test]
fn a_workflow_that_has_continued_is_listed_once_and_joined_by_its_first_input() {
    let mut cluster = begin(account);
    (0..4).for_each(|number| drop(deposit(&mut cluster, &number.to_string(), 1)));
    assert_eq!(saved(&mut cluster), 4);
    assert_eq!((ADA.start(&mut cluster, &0), ADA.start(&mut cluster, &4)), (Response::Running, Response::Conflict));
    assert_eq!(list(&mut cluster, Search::unfinished()), ["ada"]);
    assert_eq!(list(&mut cluster, Search::ended()), [""; 0]);
    assert_eq!(ADA.describe(&mut cluster).journal.len(), 1);
}

#[test]
fn a_workflow_that_continues_goes_past_the_limit_of_one_journal() {
    let mut cluster = begin(|flow, life| async move {
        for _ in 0..4_000 {
            flow.random().await;
        }
        if life == 2 { Ok(life) } else { flow.continue_as(&ACCOUNT, &(life + 1)).await }
    });
    assert_eq!(ADA.result(&mut cluster), Ok(2));
}

#[test]
fn a_workflow_that_does_nothing_but_continue_can_be_cancelled_or_killed() {
    for order in [RunOrder::Cancel, RunOrder::Kill] {
        let mut cluster = begin(|flow, life| async move { flow.continue_as(&ACCOUNT, &(life + 1)).await });
        ADA.order(&mut cluster, order);
        assert!(ADA.result(&mut cluster).is_err_and(|failure| failure.is_cancelled() || failure.is_killed()));
    }
}

#[test]
fn a_run_cannot_continue_as_another_workflow() {
    static OTHER: Workflow<u32, u32> = Workflow::new("home", "other");
    let mut cluster = begin(|flow, _| async move { flow.continue_as(&OTHER, &1).await });
    assert!(ADA.result(&mut cluster).is_err_and(|failure| failure.is_defect()));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_successor_inherits_an_inbox_of_twelve_mebibytes() {
    let mut cluster = begin(|flow, life| async move {
        if life == 0 {
            flow.signal(&CLOSE).await?;
            return flow.continue_as(&ACCOUNT, &1).await;
        }
        flow.sleep(Duration::from_secs(10)).await?;
        let letters = flow.join_all((0..200).map(|_| flow.signal(&LETTER))).await;
        Ok(letters.into_iter().flatten().map(|letter| letter.len() as u32).sum())
    });
    for number in 0..200 {
        let letter = ACCOUNT.signal(cluster.layout(), "ada", &LETTER, &number.to_string(), &"x".repeat(63_000));
        assert_eq!(cluster.insist(&letter).unwrap(), Response::Done);
    }
    close(&mut cluster);
    cluster.run_for(3 * SECOND);
    stage::cut_power(&mut cluster);
    assert_eq!(ADA.result(&mut cluster), Ok(200 * 63_000));
}

#[test]
fn an_ending_lists_the_signals_that_were_never_read_however_the_run_ends() {
    for order in [None, Some(RunOrder::Cancel), Some(RunOrder::Kill)] {
        let mut cluster = begin(|flow, _| async move {
            let first = flow.signal(&DEPOSIT).await?;
            flow.signal(&CLOSE).await.map(|()| first)
        });
        ["read", "late", "later"].into_iter().for_each(|id| drop(deposit(&mut cluster, id, 1)));
        match order {
            Some(order) => drop(ADA.order(&mut cluster, order)),
            None => close(&mut cluster),
        }
        let unread = ["late", "later"].map(|id| SignalId { name: "deposit".into(), id: id.into() });
        assert_eq!(leftovers(&mut cluster).unread_signals, unread);
        stage::cut_power(&mut cluster);
        assert_eq!(leftovers(&mut cluster).unread_signals, unread);
    }
}

#[test]
fn a_killed_run_that_was_paused_names_the_signals_that_it_may_not_have_read() {
    let mut cluster = begin(|flow, _| async move { flow.signal(&CLOSE).await.map(|()| panic!("not written yet")) });
    deposit(&mut cluster, "early", 1);
    close(&mut cluster);
    ADA.order(&mut cluster, RunOrder::Kill);
    let reason = ADA.result(&mut cluster).unwrap_err().to_string();
    assert!(reason.contains("Signals that it may not have read (2): `deposit` `early`, `close` ``."), "{reason}");
}

async fn lose_a_step_whose_undo_fails(flow: &Flow) {
    flow.race(flow.call(&SAVE, "ada", &1).undo_with(&REFUSE), async {}).await;
}

#[test]
fn a_success_lists_the_undo_of_a_loser_that_failed() {
    let mut cluster = begin(|flow, _| async move {
        lose_a_step_whose_undo_fails(&flow).await;
        Ok(1)
    });
    assert_eq!(ADA.result(&mut cluster), Ok(1));
    assert_eq!(leftovers(&mut cluster).notes, "Undos that failed (1): step 1 `books/refuse` (no).");
}

#[test]
fn a_failure_is_not_clean_if_an_earlier_run_has_left_something() {
    let mut cluster = begin(|flow, life| async move {
        match life {
            0 => lose_a_step_whose_undo_fails(&flow).await,
            1 => {}
            _ => return Err(Failure::new("closed")),
        }
        flow.continue_as(&ACCOUNT, &(life + 1)).await
    });
    let failure = ADA.result(&mut cluster).unwrap_err();
    assert!(failure.is_in_doubt());
    assert_eq!(failure.reason(), "closed. Before `continue_as`: Undos that failed (1): step 1 `books/refuse` (no).");
}
