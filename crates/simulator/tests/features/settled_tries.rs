//! An operator settles a call that is being retried without end.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Failure, Idempotent, Response, Retry, RunOrder, SECOND, Settings, Unclear, Workflow,
    repair::{Build, RunJournal},
    value,
};

use crate::stage::{self, Role};

static POST: Workflow<u64, u32> = Workflow::new("home", "post");
static MAIL: Effect<(), (), u32> = Effect::new("mail", "send", |_, (), ()| Err(Failure::retryable("not now")));
const RUN: Role<u64, u32> = Role(POST, "one");

struct Mailer;

impl Idempotent<(), ()> for Mailer {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Ok(())
    }
}

/// With short pauses the journal grows long, and the step is then tried in place.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_settlement_reaches_the_next_try_after_a_power_cut_however_long_the_journal_is() {
    for (pause_ms, is_in_place) in [(20_000, false), (1, true)] {
        let application =
            Application::new().idempotent_effect(&MAIL, Mailer).workflow(&POST, |flow, pause_ms| async move {
                let pause = Duration::from_millis(pause_ms);
                let retry = Retry { first_pause: pause, longest_pause: pause, ..Retry::forever() };
                flow.retry(retry, || flow.call(&MAIL, "", &())).await
            });
        let mut cluster = stage::start(application.clone(), Settings::default());
        RUN.start(&mut cluster, &pause_ms);
        cluster.run_for(62 * SECOND);
        let Response::Answer(Ok(journal)) = RUN.order(&mut cluster, RunOrder::Journal) else { panic!("no journal") };
        let build = Build { code: application.code(), catalog: application.catalog(), layout: cluster.layout() };
        let tries = RunJournal::decode(&journal).unwrap().refused_tries(build);
        assert_eq!(tries.len() > 200, is_in_place, "{} tries", tries.len());
        let settle = |result: u32| RunOrder::Settle {
            position: tries[0].position,
            outcome: Ok(value::encode(&result).unwrap()),
            next_try: Some(tries[0].key.clone()),
        };
        assert_eq!(RUN.order(&mut cluster, settle(7)), Response::Done);
        assert_ne!(RUN.order(&mut cluster, settle(8)), Response::Done);
        stage::cut_power(&mut cluster);
        assert_eq!(RUN.result(&mut cluster), Ok(7));
    }
}
