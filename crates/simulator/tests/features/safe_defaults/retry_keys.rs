//! A gateway charges, and its proxy refuses. Each try of the call must have the first one's idempotency key.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use tidewater_protocol::{Application, Effect, Failure, Flow, Handler, Idempotent, Retry, SECOND, Unclear, Workflow};

use super::linked_and_in_a_worker;
use crate::stage::{self, Role};

const ORDER: Role<(), ()> = Role(Workflow::new("home", "order"), "ada");
static QUOTE: Handler<u32, u32> = Handler::new("till", "quote", |_, cents| Ok(cents));
static CHARGE: Effect<u32, u16, ()> = Effect::new("bank", "charge", |_, _, status| match status {
    200 => Ok(()),
    402 => Err(Failure::retryable("declined for now").with_new_key()),
    _ => Err(Failure::retryable("bad gateway")),
});

/// It gives these statuses in turn, and then 200.
#[derive(Clone)]
struct Gateway {
    statuses: Vec<u16>,
    keys: Arc<Mutex<Vec<String>>>,
}

impl Idempotent<u32, u16> for Gateway {
    async fn call(&self, key: String, _: u32) -> Result<u16, Unclear> {
        let mut keys = self.keys.lock().unwrap();
        keys.push(key);
        Ok(self.statuses.get(keys.len() - 1).copied().unwrap_or(200))
    }
}

/// Runs the code to its end, and checks the keys of its calls.
fn assert_keys<F: Future<Output = Result<(), Failure>> + 'static>(
    code: fn(Flow, ()) -> F,
    statuses: &[u16],
    check: impl Fn(&[String]),
) {
    linked_and_in_a_worker(|start| {
        let gateway = Gateway { statuses: statuses.into(), keys: Arc::default() };
        let application = Application::new().workflow(&ORDER.0, code).handler(&QUOTE);
        let mut cluster = start(application.idempotent_effect(&CHARGE, gateway.clone()));
        ORDER.start(&mut cluster, &());
        cluster.run_for(60 * SECOND);
        stage::cut_power(&mut cluster);
        cluster.run_for(100 * SECOND);
        assert_eq!(ORDER.result(&mut cluster), Ok(()));
        check(&gateway.keys.lock().unwrap());
    });
}

/// For how many calls in a row each key is used.
fn uses(expected: &[usize]) -> impl Fn(&[String]) {
    move |keys| {
        assert_eq!(Vec::from_iter(keys.chunk_by(String::eq).map(<[String]>::len)), expected);
        assert_eq!(BTreeSet::from_iter(keys).len(), expected.len());
    }
}

async fn retry_a_call(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.retry(Retry::default(), || flow.call(&CHARGE, "ada", &100)).await
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_retry_keeps_its_key() {
    assert_keys(retry_a_call, &[502, 502], uses(&[3]));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_refusal_that_asks_for_a_new_key_gets_one_which_later_tries_keep() {
    assert_keys(retry_a_call, &[502, 402, 502], uses(&[2, 2]));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_retry_in_the_middle_of_a_chain_keeps_its_key() {
    async fn order(flow: Flow, (): ()) -> Result<(), Failure> {
        flow.retry(Retry::default(), || flow.call(&QUOTE, "ada", &100).then(&CHARGE, "ada")).await
    }
    assert_keys(order, &[502, 502], uses(&[3]));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_loop_by_hand_keeps_its_key_through_sleep_and_a_power_cut_and_the_next_charge_has_another() {
    async fn order(flow: Flow, (): ()) -> Result<(), Failure> {
        while flow.call(&CHARGE, "ada", &100).await.is_err() {
            flow.sleep(Duration::from_secs(40)).await?;
        }
        flow.call(&CHARGE, "ada", &100).await
    }
    assert_keys(order, &[502, 502], uses(&[3, 1]));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_call_with_another_input_does_not_take_a_refused_calls_key() {
    async fn order(flow: Flow, (): ()) -> Result<(), Failure> {
        flow.call(&CHARGE, "ada", &100).await.unwrap_err();
        flow.call(&CHARGE, "ada", &50).await
    }
    assert_keys(order, &[502], uses(&[1, 1]));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn equal_calls_that_are_retried_at_once_keep_a_key_each() {
    async fn order(flow: Flow, (): ()) -> Result<(), Failure> {
        let (one, other) = flow.join(retry_a_call(flow.clone(), ()), retry_a_call(flow.clone(), ())).await;
        one.and(other)
    }
    assert_keys(order, &[502; 4], |keys| assert_eq!((keys.len(), BTreeSet::from_iter(keys).len()), (6, 2)));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn tries_in_place_keep_their_key_until_a_refusal_asks_for_a_new_one() {
    async fn order(flow: Flow, (): ()) -> Result<(), Failure> {
        // A long journal has its tries made in place.
        for _ in 0..1_000 {
            flow.call(&QUOTE, "ada", &1).await?;
        }
        flow.retry(Retry::forever(), || flow.call(&CHARGE, "ada", &100)).await
    }
    assert_keys(order, &[502, 502, 402, 502, 502], uses(&[3, 3]));
}
