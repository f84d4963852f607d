//! A kill lists all that is left to mend, also what the run's code has never heard of.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, RunOrder, SECOND, Settings, Signal, Unclear, Workflow,
};

use crate::stage::{self, Role};

static BOOK: Workflow<(), ()> = Workflow::new("home", "book");
static GUEST: Workflow<(), ()> = Workflow::new("home", "guest");
static CLERK: Workflow<(), ()> = Workflow::new("home", "clerk");
static NEVER: Signal<()> = Signal::new("never");

static HOLD: Handler<(), ()> = Handler::new("desk", "hold", |_, ()| Ok(()));
static RELEASE: Handler<(), ()> = Handler::new("desk", "release", |_, ()| Ok(()));
static REFUSE: Handler<(), ()> = Handler::new("desk", "refuse", |_, ()| Err(Failure::new("no")));
static MAIL: Effect<(), (), ()> = Effect::new("desk", "mail", |_, (), ()| Ok(()));
static FAX: Effect<(), (), ()> = Effect::new("desk", "fax", |_, (), ()| Ok(()));

/// Never answers, and is given up after so many seconds.
struct Dead(Option<u64>);

impl Idempotent<(), ()> for Dead {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Err(Unclear)
    }

    fn deadline(&self) -> Option<Duration> {
        self.0.map(Duration::from_secs)
    }
}

fn report_on<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> String {
    let application = Application::new()
        .workflow(&BOOK, code)
        .workflow(&GUEST, |flow, ()| async move { flow.signal(&NEVER).await })
        .workflow(&CLERK, |flow, ()| flow.call(&FAX, "", &()).into_future())
        .idempotent_effect(&MAIL, Dead(None))
        .idempotent_effect(&FAX, Dead(Some(2)));
    let mut cluster = stage::start(application.handler(&HOLD).handler(&RELEASE).handler(&REFUSE), Settings::default());
    let run = Role(BOOK, "one");
    run.start(&mut cluster, &());
    cluster.run_for(10 * SECOND);
    run.order(&mut cluster, RunOrder::Kill);
    run.result(&mut cluster).unwrap_err().reason().replace("`one` was killed by an operator. ", "")
}

#[test]
fn the_undos_of_a_chain_under_way_are_listed() {
    let report = report_on(|flow, ()| flow.call(&HOLD, "", &()).undo_with(&RELEASE).then(&MAIL, "").into_future());
    assert_eq!(
        report,
        "In doubt, and may still happen (1): step 1 `desk/mail` (its call got no clear answer). \
         Undos not run (1): `desk/release`. Happened (1): step 0 `desk/hold`."
    );
}

#[test]
fn a_chain_that_came_back_after_its_timeout_is_listed_by_how_far_it_got() {
    let report = report_on(|flow, ()| async move {
        let chain = flow.call(&HOLD, "", &()).undo_with(&RELEASE).then(&FAX, "").undo_with(&RELEASE);
        // A chain that was dropped would be undone at once.
        let mut kept = chain.then(&HOLD, "").undo_with(&RELEASE).into_future();
        flow.timeout(Duration::from_secs(1), &mut kept).await?;
        flow.signal(&NEVER).await
    });
    // The pauses between attempts are random.
    let (before, after) = (report.split_once("answer in ").unwrap().0, report.split_once(" attempts").unwrap().1);
    assert_eq!(
        format!("{before}answer in N attempts{after}"),
        "In doubt, and may still happen (1): step 1 `desk/fax` (`desk/fax` got no clear answer in N attempts, and gave \
         up; the outside may have acted). Undos not run (1): `desk/release`. \
         Undos owed if their steps happened (1): `desk/release` of step 1. \
         Happened (1): step 0 `desk/hold`. Did not happen (1): step 2 `desk/hold`."
    );
}

#[test]
fn an_undo_that_failed_beside_one_that_is_stuck_is_listed() {
    let report = report_on(|flow, ()| async move {
        flow.undo_with(&MAIL, "", &());
        flow.undo_with(&REFUSE, "", &());
        Err(Failure::new("sold out"))
    });
    assert_eq!(
        report,
        "In doubt, and may still happen (1): step 1 `desk/mail` (its call got no clear answer). \
         Undos that failed (1): step 0 `desk/refuse`. Failed (1): step 0 `desk/refuse` (no)."
    );
}

#[test]
fn a_paused_run_lists_every_step_of_its_chains() {
    let report = report_on(|flow, ()| async move {
        flow.race(flow.call(&MAIL, "", &()), flow.call(&HOLD, "", &()).then(&HOLD, "").then(&REFUSE, "")).await;
        panic!("not written yet")
    });
    assert_eq!(
        report,
        "In doubt, and may still happen (1): step 0 `desk/mail` (its call got no clear answer). \
         It was paused, so its undos and its children's ids are not known. Failed (1): step 3 `desk/refuse` (no). \
         Happened (2): step 1 `desk/hold`, step 2 `desk/hold`."
    );
}

#[test]
fn each_of_many_children_is_named() {
    let report = report_on(|flow, ()| async move {
        let ids: Vec<_> = (0..500).map(|number| format!("guest-{number}")).collect();
        flow.join_all(ids.iter().map(|id| flow.child(&GUEST, id, &()))).await.into_iter().collect()
    });
    assert_eq!(report.matches("`guest-").count(), 500);
}

#[test]
fn a_child_that_ended_in_doubt_after_its_timeout_is_listed() {
    let report = report_on(|flow, ()| async move {
        flow.timeout(Duration::from_secs(1), flow.child(&CLERK, "clerk", &())).await?;
        flow.signal(&NEVER).await
    });
    assert_eq!(
        report,
        "In doubt (1): step 0 `home/clerk`. Happened (1): step 1 `home/clerk` (its start or cancellation)."
    );
}
