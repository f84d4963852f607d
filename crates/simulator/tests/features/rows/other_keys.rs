//! A step that names another key's row gets no answer, on any number of shards, and loses nothing.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use tidewater_protocol::{Effect, Outside, RunState, Unclear};

use super::*;
use crate::stage;

#[track_caller]
fn why_paused<Input: tidewater_protocol::Value, Output: tidewater_protocol::Value>(
    cluster: &mut Cluster,
    run: &Role<Input, Output>,
) -> String {
    cluster.run_for(SECOND / 10);
    match run.describe(cluster).state {
        RunState::Paused { why } => why,
        other => panic!("{} is not paused: {other:?}", run.1),
    }
}

#[test]
fn every_use_of_another_keys_row_pauses_the_run_and_names_the_table_and_the_fix() {
    let uses = [
        (&["get", "put 1", "delete"][..], "`rates`", "`Table::nested`"),
        (&["take", "give back", "used"], "`beds`", "`Counter::nested`"),
        (&["take any", "take these", "put back", "taken"], "`rooms`", "`Pool::nested`"),
    ];
    let mut cluster = start(lodge::<false>(), 1);
    for (hows, table, fix) in uses {
        for how in hows {
            let run = begin(&mut cluster, "ada", how, "friday");
            let (why, failure) = (why_paused(&mut cluster, &run), ask(&mut cluster, "ada", how, "friday").unwrap_err());
            assert!(failure.is_defect());
            for said in [&why, failure.reason()] {
                let words = ["`lodge/use`", "`ada`", table, "steps to the key `friday`", fix];
                assert!(words.iter().all(|word| said.contains(word)), "{said}");
            }
        }
    }
    assert_eq!(stage::points_of(&cluster, USE.id()), [], "a paused step logs nothing");
}

#[test]
fn a_run_that_was_paused_for_its_row_goes_on_under_a_build_that_nests_the_table() {
    let mut cluster = start(lodge::<false>(), 1);
    let run = begin(&mut cluster, "ada", "put 7", "friday");
    cluster.run_for(60 * SECOND);
    why_paused(&mut cluster, &run);

    cluster.deploy(lodge::<true>());
    stage::cut_power(&mut cluster);
    assert_eq!(run.result(&mut cluster), Ok(None));
    assert_eq!(ask(&mut cluster, "ada", "get", "friday"), Ok(Some(7)));
}

/// How many of thirty users get the name `admin`, and how many are paused.
fn owners_of_one_name(shards: usize, is_keyed_by_user: bool) -> (usize, usize) {
    static NAMES: Table<()> = Table::new("names");
    static SIGN_UP: Workflow<String, ()> = Workflow::new("home", "sign-up");
    static CLAIM: Handler<(), ()> = Handler::new("users", "claim", |state, ()| match state.get(&NAMES, "admin") {
        Some(()) => Err(Failure::new("it is taken")),
        None => {
            state.put(&NAMES, "admin", &());
            Ok(())
        }
    });
    let application = Application::new().workflow(&SIGN_UP, |flow, key| flow.call(&CLAIM, &key, &()).into_future());
    let (mut cluster, mut owners, mut paused) = (start(application.handler(&CLAIM), shards), 0, 0);
    for user in guests(30) {
        let run = Role(SIGN_UP, user.clone().leak());
        run.start(&mut cluster, &if is_keyed_by_user { user } else { "admin".into() });
        cluster.run_for(SECOND / 10);
        match run.poll(&mut cluster) {
            Response::Ended { outcome, .. } => owners += usize::from(outcome.is_ok()),
            _ => paused += usize::from(why_paused(&mut cluster, &run).contains("`names`")),
        }
    }
    (owners, paused)
}

#[test]
fn a_unique_name_that_steps_claim_under_their_users_keys_goes_to_nobody_on_four_shards_or_one() {
    assert_eq!([4, 1].map(|shards| owners_of_one_name(shards, true)), [(0, 30); 2]);
}

#[test]
fn control_a_unique_name_that_is_its_steps_key_has_one_owner_on_four_shards_or_one() {
    assert_eq!([4, 1].map(|shards| owners_of_one_name(shards, false)), [(1, 0); 2]);
}

/// How many of ten beds are sold to forty guests, of whom half come after the lodge has been given a second shard.
fn beds_sold(is_keyed_by_guest: bool) -> usize {
    let (mut cluster, mut sold) = (start(lodge::<false>(), 1), 0);
    for (number, guest) in guests(40).enumerate() {
        if number == 20 {
            split(&mut cluster);
        }
        if is_keyed_by_guest {
            let run = begin(&mut cluster, &guest, "take", "friday");
            why_paused(&mut cluster, &run);
        } else {
            sold += visit(&mut cluster, "friday", "take", "friday").iter().len();
        }
    }
    assert_eq!(ask(&mut cluster, "friday", "used", "friday"), Ok(Some(sold as i64)));
    sold
}

#[test]
fn a_stock_that_steps_for_different_keys_share_is_sold_neither_before_a_split_nor_after() {
    assert_eq!(beds_sold(true), 0);
}

#[test]
fn control_a_split_does_not_double_a_stock_that_has_its_own_key() {
    assert_eq!(beds_sold(false), 10);
}

#[test]
fn a_row_that_is_first_shared_after_a_split_is_refused_on_both_sides() {
    let mut cluster = start(lodge::<false>(), 1);
    split(&mut cluster);
    for guest in guests(20) {
        let run = begin(&mut cluster, &guest, "put 1", "suite");
        assert!(why_paused(&mut cluster, &run).contains("`rates`"));
    }
    assert_eq!(cluster.rows("lodge", &NESTED_RATES).unwrap(), []);
}

#[test]
fn a_handler_that_catches_its_refusal_gets_no_further() {
    let catching = Handler::new("lodge", "use", |state, errand: Errand| {
        state.put(&FLAT_RATES, state.key(), &1);
        _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| use_row::<false>(state, errand)));
        Ok(Some(0))
    });
    let application = Application::new().workflow(&VISIT, |flow, it| flow.call(&USE, &it.0, &it).into_future());
    let mut cluster = start(application.handler(&catching), 1);
    let run = begin(&mut cluster, "ada", "get", "friday");
    why_paused(&mut cluster, &run);
    assert!(ask(&mut cluster, "ada", "get", "friday").is_err());
    assert_eq!(cluster.rows("lodge", &FLAT_RATES).unwrap(), []);
}

/// Answers with how often it has been called.
#[derive(Clone, Default)]
struct Bank(Arc<AtomicUsize>);

impl Outside<(), i64> for Bank {
    async fn call(&self, (): ()) -> Result<i64, Unclear> {
        Ok(self.0.fetch_add(1, Ordering::Relaxed) as i64 + 1)
    }

    async fn resolve(&self, (): ()) -> Result<i64, Unclear> {
        Ok(self.0.load(Ordering::Relaxed) as i64)
    }
}

#[test]
fn an_effect_that_records_in_another_keys_row_is_called_once_and_recorded_by_the_next_build() {
    static PAY: Workflow<(), i64> = Workflow::new("home", "pay");
    const fn charge<const IS_NESTED: bool>() -> Effect<(), i64, i64> {
        Effect::new("lodge", "charge", |state, (), calls| {
            state.put(if IS_NESTED { &NESTED_RATES } else { &FLAT_RATES }, "receipt", &calls);
            Ok(calls)
        })
    }
    let bank = Bank::default();
    let build = |effect| {
        let pay = |flow: tidewater_protocol::Flow, ()| flow.call(&charge::<false>(), "ada", &()).into_future();
        Application::new().workflow(&PAY, pay).effect(&effect, bank.clone())
    };
    let (mut cluster, run) = (start(build(charge::<false>()), 1), Role(PAY, "one"));
    run.start(&mut cluster, &());
    assert!(why_paused(&mut cluster, &run).contains("`rates`"));
    // Neither resends, nor a split, nor a new leader of the same build lead to another call.
    split(&mut cluster);
    stage::cut_power(&mut cluster);
    cluster.run_for(60 * SECOND);
    assert!(why_paused(&mut cluster, &run).contains("`rates`"));

    cluster.deploy(build(charge::<true>()));
    stage::cut_power(&mut cluster);
    assert_eq!(run.result(&mut cluster), Ok(1));
    assert_eq!(cluster.table("lodge", &NESTED_RATES).unwrap(), [("receipt".into(), 1)].into());
}

#[test]
fn a_key_that_is_too_long_for_a_row_fails_only_a_step_that_uses_one() {
    static SEND: Workflow<bool, ()> = Workflow::new("home", "send");
    static NOTE: Handler<bool, ()> = Handler::new("lodge", "note", |state, uses_a_row| {
        uses_a_row.then(|| state.put(&NESTED_RATES, "short", &1));
        Ok(())
    });
    let application =
        Application::new().workflow(&SEND, |flow, it| flow.call(&NOTE, &"é".repeat(1 << 20), &it).into_future());
    let settings = stage::failing_on_defects();
    let mut cluster = Cluster::start(Blueprint { settings, ..blueprint(application.handler(&NOTE), 1) });
    let (without, with) = (Role(SEND, "without"), Role(SEND, "with"));
    without.start(&mut cluster, &false);
    with.start(&mut cluster, &true);
    assert_eq!(without.result(&mut cluster), Ok(()));
    assert!(with.result(&mut cluster).unwrap_err().reason().contains("longer than 1024 bytes"));
}
