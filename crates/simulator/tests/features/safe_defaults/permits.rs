//! A run gives up a slow step under a limiter's permit. The next run must not begin its own until that step is over.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use tidewater_protocol::{Application, Effect, Failure, Flow, Idempotent, Limit, Limiter, SECOND, Unclear, Workflow};

use super::linked_and_in_a_worker;
use crate::stage::{self, Role};

const EXPORT: Workflow<bool, ()> = Workflow::new("home", "export");
static ONE_AT_A_TIME: Limiter = Limiter::new("home", "exports", Limit::concurrency(1));
static COPY: Effect<String, (), ()> = Effect::new("archive", "copy", |_, _, ()| Ok(()));

/// It notes who has called, and answers only once it is open.
#[derive(Clone, Default)]
struct Archive(Arc<Mutex<(Vec<String>, bool)>>);

impl Idempotent<String, ()> for Archive {
    async fn call(&self, _: String, caller: String) -> Result<(), Unclear> {
        let (callers, is_open) = &mut *self.0.lock().unwrap();
        callers.push(caller);
        callers.dedup();
        if *is_open { Ok(()) } else { Err(Unclear) }
    }
}

async fn export(flow: Flow, is_timeout_inside: bool) -> Result<(), Failure> {
    let copy = || flow.call(&COPY, flow.id(), &flow.id().into());
    if is_timeout_inside {
        let _permit = flow.acquire(&ONE_AT_A_TIME, "all").await?;
        return flow.timeout(Duration::from_secs(1), copy()).await.map(drop);
    }
    let work = async {
        let _permit = flow.acquire(&ONE_AT_A_TIME, "all").await?;
        copy().await
    };
    flow.timeout(Duration::from_secs(1), work).await.map(drop)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_permit_lasts_until_a_step_that_timed_out_under_it_is_over() {
    for is_timeout_inside in [true, false] {
        linked_and_in_a_worker(|start| {
            let archive = Archive::default();
            let application = Application::new().workflow(&EXPORT, export).limiter(&ONE_AT_A_TIME);
            let mut cluster = start(application.idempotent_effect(&COPY, archive.clone()));
            Role(EXPORT, "first").start(&mut cluster, &is_timeout_inside);
            cluster.run_for(SECOND / 2);
            Role(EXPORT, "second").start(&mut cluster, &true);
            cluster.run_for(5 * SECOND);
            stage::cut_power(&mut cluster);
            cluster.run_for(20 * SECOND);
            assert_eq!(archive.0.lock().unwrap().0, ["first"]);

            archive.0.lock().unwrap().1 = true;
            assert_eq!(Role(EXPORT, "second").result(&mut cluster), Ok(()));
            assert_eq!(archive.0.lock().unwrap().0, ["first", "second"]);
        });
    }
}
