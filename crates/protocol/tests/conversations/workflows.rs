//! The workflows of the service `shop`.

use std::{future::pending, time::Duration};

use futures_util::future::try_join;
use serde_json::{Value as Json, json};
use tidewater_protocol::{Application, Either, Failure, Flow, Handler, Retry, Signal, Value, Workflow};

use crate::shop::Profile;

const MINUTE: Duration = Duration::from_secs(60);
const APPROVE: Signal<i64> = Signal::new("approve");
const ORDER: Workflow<i64, i64> = named("order");
const NAP: Workflow<(), (u64, f64)> = named("nap");
const TALLY: Workflow<i64, ()> = named("tally");

const ECHO: Handler<Json, Json> = step("echo");
const BOOK: Handler<i64, i64> = step("book");
const RELEASE: Handler<i64, ()> = step("release");
const MAIL: Handler<Json, Json> = step("mail");

const fn named<Input: Value, Output: Value>(name: &'static str) -> Workflow<Input, Output> {
    Workflow::new("shop", name)
}

/// A workflow needs only a step's name and types.
const fn step<Input: Value, Output: Value>(name: &'static str) -> Handler<Input, Output> {
    Handler::new("shop", name, |_, _| unreachable!())
}

/// As the other SDKs' timeouts do, it asks for its timer first, and shields it.
async fn within<Work: IntoFuture>(flow: &Flow, span: Duration, work: Work) -> Option<Work::Output> {
    match flow.race(flow.shielded().sleep(span), work).await {
        Either::Left(_) => None,
        Either::Right(result) => Some(result),
    }
}

pub fn add_to(application: Application) -> Application {
    application
        .workflow(&ORDER, |flow, rooms| async move {
            let chain = || flow.call(&BOOK, flow.id(), &rooms).undo_with(&RELEASE).then(&step("deposit"), flow.id());
            flow.retry(Retry::default(), chain).await
        })
        .workflow(&named("both"), |flow, ()| async move {
            let echo = |word| flow.call(&ECHO, flow.id(), &word);
            let twice = async |word| echo(echo(json!(word)).await?).await;
            try_join(twice("a"), twice("b")).await
        })
        .workflow(&named("approval"), |flow, ()| async move {
            within(&flow, MINUTE, flow.signal(&APPROVE)).await.transpose()
        })
        .workflow(&named("quorum"), |flow, ()| async move {
            match within(&flow, MINUTE, flow.join(flow.signal(&APPROVE), flow.signal(&APPROVE))).await {
                Some((first, second)) => Ok(vec![first?, second?]),
                None => Ok(vec![flow.signal(&APPROVE).await?]),
            }
        })
        .workflow(&named::<(), ()>("careless"), |flow, ()| async move {
            let mut mail = flow.call(&MAIL, flow.id(), &json!("ada")).into_future();
            flow.race(&mut mail, async {}).await;
            flow.signal(&APPROVE).await?;
            Err(Failure::new("no luck"))
        })
        .workflow(&named("hurry"), |flow, ()| async move {
            let booked = within(&flow, Duration::from_secs(1), flow.call(&BOOK, flow.id(), &1).undo_with(&RELEASE));
            flow.call(&ECHO, flow.id(), &json!(booked.await.transpose()?.is_some())).await
        })
        .workflow(&named("linger"), |flow, ()| async move {
            flow.call(&ECHO, flow.id(), &Json::Null).await?;
            let work = async {
                flow.call(&MAIL, flow.id(), &json!("ada")).await?;
                flow.signal(&APPROVE).await
            };
            within(&flow, MINUTE, work).await.ok_or_else(|| Failure::new("timed out"))?
        })
        .workflow(&NAP, |flow, ()| async move {
            flow.sleep(Duration::from_millis(1_500)).await?;
            let time = flow.now().await.duration_since(std::time::UNIX_EPOCH).unwrap();
            Ok((time.as_millis() as u64, (flow.random().await >> 11) as f64 / 2f64.powi(53)))
        })
        .workflow(&named("family"), |flow, rooms| async move {
            flow.spawn(&NAP, &format!("{}-nap", flow.id()), &()).await?;
            flow.child(&ORDER, &format!("{}-order", flow.id()), &rooms).await
        })
        .workflow(&named("saga"), |flow, ()| async move {
            flow.undo_with(&RELEASE, flow.id(), &1);
            match flow.accounted_for().call(&BOOK, flow.id(), &1).await {
                Err(failure) if failure.is_in_doubt() => flow.compensate().await.map(|()| json!("undone")),
                booked => booked.map(Json::from),
            }
        })
        .workflow(&named("reword"), |flow, ()| async move {
            flow.call(&BOOK, flow.id(), &1).await.map_err(|_| Failure::new("no luck"))
        })
        .workflow(&named("tidy"), |flow, ()| async move {
            let slept = flow.sleep(MINUTE).await;
            if slept.is_err() {
                flow.shielded().call(&ECHO, flow.id(), &json!(flow.check_cancelled().is_err())).await?;
            }
            slept
        })
        .workflow(&named("patchy"), |flow, ()| async move {
            flow.retire_patch("old");
            flow.call(&ECHO, flow.id(), &json!(flow.patched("new"))).await?;
            Ok((flow.patched("new"), flow.was_patched("gone")))
        })
        .workflow(
            &TALLY,
            |flow, sum| async move { flow.continue_as(&TALLY, &(sum + flow.signal(&APPROVE).await?)).await },
        )
        .workflow(&named("fetch"), |flow, ()| async move {
            Ok(flow.call(&step::<(), Profile>("echo"), flow.id(), &()).await?.name)
        })
        .workflow(&named("unwritable"), |_, ()| async { Ok(f64::NAN) })
        .workflow(&named::<(), ()>("broken"), |_, ()| async { panic!("boom") })
        .workflow(&named::<(), ()>("stuck"), |_, ()| pending())
}
