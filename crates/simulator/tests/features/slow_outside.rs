//! An outside that always answers, but takes minutes to.

use std::time::Duration;

use tidewater_protocol::{Application, Effect, Failure, Idempotent, Response, SECOND, Settings, Unclear, Workflow};
use tidewater_simulator::{Cluster, Observation};

use crate::stage::{self, Role};

static FILM: Workflow<(), ()> = Workflow::new("studio", "film");
static CONVERT: Effect<(), (), ()> = Effect::new("studio", "convert", |_, (), ()| Ok(()));

struct Converter {
    time_limit: Option<Duration>,
}

impl Idempotent<(), ()> for Converter {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Ok(())
    }

    fn time_limit(&self) -> Option<Duration> {
        self.time_limit
    }

    fn attempts(&self) -> Option<u32> {
        Some(3)
    }
}

/// Every attempt takes 100 s. Gives the run's outcome, and the number of attempts.
fn convert_within(time_limit: Option<Duration>) -> (Result<(), Failure>, usize) {
    let application = Application::new()
        .workflow(&FILM, |flow, ()| flow.call(&CONVERT, "", &()).into_future())
        .idempotent_effect(&CONVERT, Converter { time_limit });
    let (mut cluster, film) = (stage::start(application, Settings::default()), Role(FILM, "one"));
    let hold_calls =
        |cluster: &mut Cluster| cluster.nodes().into_iter().for_each(|node| cluster.hold_outside_calls(node));
    hold_calls(&mut cluster);
    film.start(&mut cluster, &());
    while film.poll(&mut cluster) == Response::Running {
        cluster.run_for(100 * SECOND);
        cluster.nodes().into_iter().for_each(|node| cluster.release_outside_calls(node));
        hold_calls(&mut cluster);
    }
    let attempts =
        cluster.history().iter().filter(|it| matches!(it.observation, Observation::CalledOutside(_))).count();
    (film.result(&mut cluster), attempts)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_outside_that_names_no_time_limit_is_heard_in_the_end() {
    assert_eq!(convert_within(None), (Ok(()), 2));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_outside_is_waited_for_just_as_long_as_it_says() {
    assert_eq!(convert_within(Some(Duration::from_secs(110))), (Ok(()), 1));
    let (outcome, attempts) = convert_within(Some(Duration::from_secs(90)));
    assert_eq!((outcome.unwrap_err().is_in_doubt(), attempts), (true, 3));
}
