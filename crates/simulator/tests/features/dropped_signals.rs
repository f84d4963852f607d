//! A signal that never reaches the workflow's code stays in the inbox, though a wait for it has ended.

use std::{cell::Cell, time::Duration};

use tidewater_protocol::{Application, Either, Failure, Flow, Response, SECOND, Settings, Signal, Until, Workflow};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

static ACCOUNT: Workflow<(u32, u32), u32> = Workflow::new("home", "account");
const ADA: Role<(u32, u32), u32> = Role(ACCOUNT, "ada");
static DEPOSIT: Signal<u32> = Signal::new("deposit");
static NEW_DAY: Signal<u32> = Signal::new("new day");
static APPROVAL: Signal<u32> = Signal::new("approval");
const PATIENCE: Duration = Duration::from_secs(10);

fn begin<F: Future<Output = Result<u32, Failure>> + 'static>(code: fn(Flow, (u32, u32)) -> F) -> Cluster {
    let mut cluster = stage::start(Application::new().workflow(&ACCOUNT, code), Settings::default());
    cluster.run_for(3 * SECOND);
    ADA.start(&mut cluster, &(0, 0));
    cluster
}

fn send(cluster: &mut Cluster, signal: &Signal<u32>, value: u32) {
    let request = ACCOUNT.signal(cluster.layout(), "ada", signal, &value.to_string(), &value);
    assert_eq!(cluster.insist(&request).unwrap(), Response::Done);
}

fn unread(cluster: &mut Cluster) -> Vec<String> {
    match cluster.insist(&ACCOUNT.look(cluster.layout(), "ada", Until::Ended)).unwrap() {
        Response::Ended { leftovers, .. } => {
            leftovers.unwrap_or_default().unread_signals.into_iter().map(|signal| signal.id).collect()
        }
        other => panic!("{other:?}"),
    }
}

/// Opens after a while, and adds up deposits until a new day begins. The second day is its last.
async fn account(flow: Flow, (day, sum): (u32, u32)) -> Result<u32, Failure> {
    flow.sleep(PATIENCE).await?;
    let sum = Cell::new(sum);
    let next_day = async {
        if day == 1 {
            return flow.sleep(PATIENCE).await.map(|()| sum.get());
        }
        flow.signal(&NEW_DAY).await?;
        flow.continue_as(&ACCOUNT, &(day + 1, sum.get())).await
    };
    let deposits = async {
        loop {
            let amount = flow.signal(&DEPOSIT).await?;
            sum.set(sum.get() + amount);
        }
    };
    let (Either::Left(result) | Either::Right(result)) = flow.race(next_day, deposits).await;
    result
}

fn sum_of_a_deposit_and_a_new_day_after(seconds: u64) -> u32 {
    let mut cluster = begin(account);
    cluster.run_for(seconds * SECOND);
    send(&mut cluster, &DEPOSIT, 70);
    send(&mut cluster, &NEW_DAY, 1);
    ADA.result(&mut cluster).unwrap()
}

#[test]
fn another_branch_takes_no_signal_once_the_code_has_called_continue_as() {
    assert_eq!(sum_of_a_deposit_and_a_new_day_after(0), 70);
}

#[test]
fn control_a_signal_that_is_taken_before_continue_as_is_handed_on_in_its_input() {
    assert_eq!(sum_of_a_deposit_and_a_new_day_after(15), 70);
}

/// Waits for three approvals, and gives their digits in order. It would send a reminder after each timeout.
async fn approve(flow: Flow, _: (u32, u32)) -> Result<u32, Failure> {
    for _ in 0..3 {
        let approvals = flow.join_all((0..3).map(|_| flow.signal(&APPROVAL)));
        if let Either::Left(approvals) = flow.race(approvals, flow.sleep(PATIENCE)).await {
            return approvals.into_iter().try_fold(0, |digits, approval| Ok(10 * digits + approval?));
        }
    }
    Err(Failure::new("not approved"))
}

fn approvals_with_the_last_after(seconds: u64) -> Result<u32, Failure> {
    let mut cluster = begin(approve);
    [1, 2].into_iter().for_each(|approval| send(&mut cluster, &APPROVAL, approval));
    cluster.run_for(seconds * SECOND);
    stage::cut_power(&mut cluster);
    send(&mut cluster, &APPROVAL, 3);
    ADA.result(&mut cluster)
}

#[test]
fn a_join_that_loses_a_race_gives_back_the_signals_that_it_was_holding() {
    assert_eq!(approvals_with_the_last_after(12), Ok(123));
}

#[test]
fn control_a_join_that_wins_its_race_hands_on_its_signals() {
    assert_eq!(approvals_with_the_last_after(0), Ok(123));
}

#[test]
fn an_ending_lists_the_signals_that_only_a_losing_join_has_held() {
    let mut cluster = begin(approve);
    [1, 2].into_iter().for_each(|approval| send(&mut cluster, &APPROVAL, approval));
    assert_eq!(ADA.result(&mut cluster), Err(Failure::new("not approved")));
    assert_eq!(unread(&mut cluster), ["1", "2"]);
}
