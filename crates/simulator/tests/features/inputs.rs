//! An upgrade that changes what a run's steps are given, and neither the steps nor their keys.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex},
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Outside, Response, RunState, SECOND, Settings, ShardId, Signal,
    Unclear, Value, Workflow, value,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

/// How a payee's name gets to the bank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Way {
    Directly,
    InAChain,
    AfterALookUp,
    AsAnUndo,
    ThroughAChild,
    /// Both calls have the same two names, as payer and payee.
    AsAPair,
    /// So much has been sent before that the journal keeps only a digest.
    AfterLargeInputs,
    /// The payees' numbers differ only in the last of 128 bits.
    ByWideNumber,
    /// As a pair, among forty that are the same in both calls.
    InABatch,
}

static PAYROLL: Workflow<Way, ()> = Workflow::new("office", "payroll");
static WAGE: Workflow<Vec<String>, ()> = Workflow::new("bank", "wage");
static LOOK_UP: Handler<Vec<String>, Vec<String>> = Handler::new("bank", "look-up", |_, names| Ok(names));
static FILE: Handler<String, ()> = Handler::new("office", "file", |_, _| Ok(()));
static PAY: Effect<Vec<String>, (), ()> = Effect::new("bank", "pay", |_, _, ()| Ok(()));
static WIRE: Effect<u128, (), ()> = Effect::new("bank", "wire", |_, _, ()| Ok(()));
static CLEAR: Effect<Vec<Vec<String>>, (), ()> = Effect::new("bank", "clear", |_, _, ()| Ok(()));
static GO: Signal<()> = Signal::new("go");
const BANK: ShardId = ShardId(2);

/// Each call's input, as JSON.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<Vec<String>>>);

impl<Input: Value + Send> Outside<Input, ()> for Bank {
    async fn call(&self, input: Input) -> Result<(), Unclear> {
        self.0.lock().unwrap().push(String::from_utf8(value::encode(&input).unwrap().into()).unwrap());
        Ok(())
    }

    async fn resolve(&self, _: Input) -> Result<(), Unclear> {
        Ok(())
    }
}

async fn payroll<const IS_SORTED: bool>(flow: Flow, way: Way) -> Result<(), Failure> {
    let payees = if IS_SORTED { ["ada", "zoe"] } else { ["zoe", "ada"] };
    if let Way::AfterLargeInputs = way {
        for _ in 0..8 {
            flow.call(&FILE, "", &"x".repeat((512 << 10) - 2)).await?;
        }
    }
    for turn in 0..2 {
        let (payee, pair) = (vec![payees[turn].to_owned()], vec![payees[turn].into(), payees[1 - turn].into()]);
        match way {
            Way::Directly => flow.call(&PAY, "", &payee).await?,
            Way::InAChain => flow.call(&LOOK_UP, "", &payee).then(&PAY, "").await?,
            Way::AfterALookUp => flow.call(&PAY, "", &flow.call(&LOOK_UP, "", &payee).await?).await?,
            Way::AsAnUndo => {
                flow.undo_with(&PAY, "", &payee);
                flow.compensate().await?;
            }
            Way::ThroughAChild => flow.child(&WAGE, &turn.to_string(), &payee).await?,
            Way::AsAPair | Way::AfterLargeInputs => flow.call(&PAY, "", &pair).await?,
            Way::ByWideNumber => flow.call(&WIRE, "", &(u128::MAX - u128::from(payees[turn] == "ada"))).await?,
            Way::InABatch => {
                let batch = [vec![vec!["bank".into(), "state".into()]; 40], vec![pair]].concat();
                flow.call(&CLEAR, "", &batch).await?
            }
        }
        flow.signal(&GO).await?;
    }
    Ok(())
}

fn build<const IS_SORTED: bool>(bank: &Bank) -> Application {
    let application = Application::new().workflow(&PAYROLL, payroll::<IS_SORTED>).handler(&FILE).handler(&LOOK_UP);
    let application = application.effect(&WIRE, bank.clone()).effect(&CLEAR, bank.clone());
    application.workflow(&WAGE, |flow, payee| flow.call(&PAY, "", &payee).into_future()).effect(&PAY, bank.clone())
}

fn upgrade(cluster: &mut Cluster, application: Application) {
    cluster.deploy(application);
    stage::cut_power(cluster);
}

fn go<Input: Value>(cluster: &mut Cluster, run: &Role<Input, ()>, signal_id: &str) {
    assert_eq!(cluster.insist(&run.0.signal(cluster.layout(), run.1, &GO, signal_id, &())), Ok(Response::Done));
}

fn swap_payees(way: Way, is_under_way: bool) {
    let (bank, run) = (Bank::default(), Role(PAYROLL, "may"));
    let mut cluster = stage::start(build::<false>(&bank), Settings::default());
    cluster.run_for(3 * SECOND);
    if is_under_way {
        cluster.members(BANK).into_iter().for_each(|node| cluster.crash(node));
    }
    run.start(&mut cluster, &way);
    cluster.run_for(SECOND);

    upgrade(&mut cluster, build::<true>(&bank));
    let state = run.describe(&mut cluster).state;
    assert!(matches!(&state, RunState::Paused { why } if why.contains("another input")), "{way:?}: {state:?}");

    upgrade(&mut cluster, build::<false>(&bank));
    go(&mut cluster, &run, "1");
    go(&mut cluster, &run, "2");
    assert_eq!(run.result(&mut cluster), Ok(()));
    let calls = bank.0.lock().unwrap();
    assert!(calls.len() == 2 && calls[0] != calls[1], "{way:?}: {calls:?}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn swapping_two_calls_pauses_the_run_however_their_inputs_reach_the_outside() {
    use Way::*;
    for way in [Directly, InAChain, AfterALookUp, AsAnUndo, ThroughAChild, AsAPair, AfterLargeInputs] {
        swap_payees(way, false);
        swap_payees(way, true);
    }
}

#[test]
fn swapping_two_payees_whose_numbers_no_float_can_tell_apart_pauses_the_run() {
    swap_payees(Way::ByWideNumber, false);
}

#[test]
fn swapping_payer_and_payee_in_one_line_of_a_batch_pauses_the_run() {
    swap_payees(Way::InABatch, false);
}

#[test]
fn an_effect_that_makes_too_much_of_its_answer_says_that_the_outside_may_have_acted() {
    static BILL: Workflow<(), String> = Workflow::new("office", "bill");
    static CHARGE: Effect<(), (), String> = Effect::new("bank", "charge", |_, (), ()| Ok("x".repeat(2 << 20)));
    let bank = Bank::default();
    let application = Application::new().workflow(&BILL, |flow, ()| flow.call(&CHARGE, "", &()).into_future());
    let mut cluster = stage::start(application.effect(&CHARGE, bank.clone()), Settings::default());
    let run = Role(BILL, "may");
    run.start(&mut cluster, &());
    let failure = run.result(&mut cluster).unwrap_err();
    assert_eq!(bank.0.lock().unwrap().len(), 1);
    assert!(failure.is_over_limit() && failure.is_in_doubt(), "{failure:?}");
}

#[test]
fn a_new_field_that_is_none_pauses_nothing_in_either_direction_and_nor_do_maps_and_sets() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Old {
        cents: HashMap<u32, u32>,
        tags: HashSet<u32>,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct New {
        note: Option<String>,
        #[serde(flatten)]
        old: Flat,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Flat {
        tags: HashSet<u32>,
        cents: HashMap<String, u32>,
    }
    static BILL: Workflow<(), ()> = Workflow::new("office", "bill");
    static OLD: Effect<Old, (), ()> = Effect::new("bank", "charge", |_, _, ()| Ok(()));
    static NEW: Effect<New, (), ()> = Effect::new("bank", "charge", |_, _, ()| Ok(()));
    async fn bill<Input: Value>(flow: Flow, charge: &Effect<Input, (), ()>, input: Input) -> Result<(), Failure> {
        for _ in 0..3 {
            flow.call(charge, "", &input).await?;
            flow.signal(&GO).await?;
        }
        Ok(())
    }
    let bank = Bank::default();
    let old = || {
        Application::new().effect(&OLD, bank.clone()).workflow(&BILL, |flow, ()| {
            bill(flow, &OLD, Old { cents: (0..8).zip(1..).collect(), tags: (0..8).collect() })
        })
    };
    let new = Application::new().effect(&NEW, bank.clone()).workflow(&BILL, |flow, ()| {
        let old = Flat { cents: (0..8).map(|it| it.to_string()).zip(1..).collect(), tags: (0..8).collect() };
        bill(flow, &NEW, New { note: None, old })
    });

    let (mut cluster, run) = (stage::start(old(), Settings::default()), Role(BILL, "may"));
    run.start(&mut cluster, &());
    for (signal_id, build) in [("1", new), ("2", old()), ("3", old())] {
        cluster.run_for(SECOND);
        upgrade(&mut cluster, build);
        go(&mut cluster, &run, signal_id);
    }
    assert_eq!((run.result(&mut cluster), bank.0.lock().unwrap().len()), (Ok(()), 3));
}
