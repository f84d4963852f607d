//! An attempt that passes a refusal on in its own words does not have its earlier steps repeated.

use tidewater_protocol::{Application, Counter, Failure, Flow, Handler, Retry, SECOND, Settings, Workflow};

use crate::{
    bank::{Bank, CHARGE},
    stage::{self, Role},
};

static ORDER: Workflow<(), ()> = Workflow::new("home", "order");
const ADA: Role<(), ()> = Role(Workflow::new("home", "order"), "ada");
static DELIVER: Workflow<(), ()> = Workflow::new("depot", "deliver");

static TRIES: Counter = Counter::new("tries");
/// The depot is busy once.
static SHIP: Handler<(), ()> = Handler::new("depot", "ship", |state, ()| {
    if state.take(&TRIES, "ada", 1, 1) { Err(Failure::retryable("busy").keeping_writes()) } else { Ok(()) }
});

/// The run's result, and how many charges it has made.
fn order<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> (Result<(), Failure>, usize) {
    let bank = Bank::default();
    let application = Application::new().workflow(&ORDER, code).effect(&CHARGE, bank.clone()).handler(&SHIP);
    let application = application.workflow(&DELIVER, |_, ()| async { Err(Failure::retryable("busy")) });
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(3 * SECOND);
    ADA.start(&mut cluster, &());
    (ADA.result(&mut cluster), bank.charges().len())
}

fn reword(_: Failure) -> Failure {
    Failure::retryable("come back later")
}

#[test]
fn a_reworded_refusal_of_a_child_does_not_repeat_the_charge_before_it() {
    let (result, charges) = order(|flow, ()| async move {
        let attempt = || async {
            flow.call(&CHARGE, "ada", &100).await?;
            flow.child(&DELIVER, "ada", &()).await.map_err(reword)
        };
        flow.retry(Retry::default(), attempt).await
    });
    assert_eq!((result.map_err(|it| it.is_retryable()), charges), (Err(false), 1));
}

#[test]
fn a_reworded_refusal_of_a_step_does_not_repeat_the_charge_after_it() {
    let (result, charges) = order(|flow, ()| async move {
        let attempt = || async {
            let shipped = flow.call(&SHIP, "ada", &()).await;
            flow.call(&CHARGE, "ada", &100).await?;
            shipped.map_err(reword)
        };
        flow.retry(Retry::default(), attempt).await
    });
    assert_eq!((result.map_err(|it| it.is_retryable()), charges), (Err(false), 1));
}

#[test]
fn a_reworded_refusal_is_tried_again_if_no_step_stands() {
    let ending = order(|flow, ()| async move {
        let attempt = || async {
            flow.call(&SHIP, "ada", &()).await.map_err(reword)?;
            flow.call(&CHARGE, "ada", &100).await.map(drop)
        };
        flow.retry(Retry::default(), attempt).await
    });
    assert_eq!(ending, (Ok(()), 1));
}

#[test]
fn a_poll_goes_on_after_a_refusal_that_an_inner_retry_has_overcome() {
    let ending = order(|flow, ()| async move {
        let polls = std::cell::Cell::new(0);
        let poll = || async {
            flow.retry(Retry::default(), || flow.call(&SHIP, "ada", &())).await?;
            polls.update(|count| count + 1);
            if polls.get() < 3 { Err(Failure::retryable("not yet")) } else { Ok(()) }
        };
        flow.retry(Retry::default(), poll).await
    });
    assert_eq!(ending, (Ok(()), 0));
}
