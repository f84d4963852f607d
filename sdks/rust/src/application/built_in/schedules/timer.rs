//! The workflow that serves one schedule until that is deleted. It asks the row what to do, does it, and sleeps.

use std::future::pending;

use bytes::Bytes;

use super::{
    SCHEDULES, ScheduleClock, key_in, parts_of_schedule_key,
    rules::{GRACE, Plan},
    step_with_clock,
};
use crate::{
    Awaitable, Failure, Flow, Handler, HandlerId, Micros, Purpose, SECOND, State, WallTime, Workflow,
    application::{
        BUILT_IN_SERVICE, VALUE_BYTES,
        built_in::message::{Envelope, RunMessage, WAKE},
        route::{InputType, Route},
    },
    value::Reader,
};

/// Its input is the id of the schedule's last run, unless that is known to have ended.
#[doc(hidden)]
pub const TIMER: Workflow<Option<String>, ()> = Workflow::new(BUILT_IN_SERVICE, "schedule");

/// Takes the timer's id, whether the last run has ended, and the time at the timer's home. Gives nothing once the schedule
/// has been deleted.
pub(super) const ADVANCE: Handler<(String, bool, WallTime), Option<Plan>> = step_with_clock("advance-schedule");

/// Takes the timer's id, and the runs of its last plan that did not start.
pub(super) const SKIP: Handler<(String, Vec<String>), ()> = Handler::new(BUILT_IN_SERVICE, "skip-scheduled-runs", skip);

/// Of its journal's lines and waits. Each waking from the store replays them all.
const MOST_EVENTS: usize = 300;

pub(in crate::application) const LONGEST_SLEEP: Micros = 600 * SECOND;
/// While the clocks of the timer and the row differ by more than this, the row's may be set at any moment. The timer cannot
/// see that happen, so it asks often enough to miss no time.
const WATCHFUL_SLEEP: Micros = GRACE / 2;

pub(super) fn advance(
    state: &mut State,
    (timer, has_last_ended, asked_at): (String, bool, WallTime),
    clock: ScheduleClock,
) -> Result<Option<Plan>, Failure> {
    let key = state.key();
    let Some(before) = state.get(&SCHEDULES, key).filter(|stored| stored.timer == timer) else { return Ok(None) };
    let mut stored = before.clone();
    let mut plan = stored.at(clock, |it| it.advance(parts_of_schedule_key(key)[2], has_last_ended, clock.now));
    // The timer sleeps by its home's clock. A small lag is taken for the step's journey, and not for a slow clock.
    let is_same_clock = (asked_at..asked_at + SECOND / 4).contains(&clock.now);
    let home_now = if is_same_clock { clock.now } else { asked_at };
    let longest = if asked_at.abs_diff(clock.now) > WATCHFUL_SLEEP { WATCHFUL_SLEEP } else { LONGEST_SLEEP };
    plan.wake_at = plan.wake_at.map(|time| home_now + time.saturating_sub(clock.now).min(longest));
    if stored != before {
        state.put(&SCHEDULES, key, &stored);
    }
    Ok(Some(plan))
}

fn skip(state: &mut State, (timer, runs): (String, Vec<String>)) -> Result<(), Failure> {
    let key = state.key();
    if let Some(mut stored) = state.get(&SCHEDULES, key).filter(|stored| stored.timer == timer) {
        stored.count_as_skipped(&runs);
        state.put(&SCHEDULES, key, &stored);
    }
    Ok(())
}

pub(super) async fn serve(flow: Flow, mut last: Option<String>) -> Result<(), Failure> {
    let key = key_in(flow.id());
    let [service, name, _] = parts_of_schedule_key(key);
    let workflow = (service, HandlerId::of(service, name));
    while flow.exchange().usage.events() < MOST_EVENTS && flow.exchange().usage.bytes() < VALUE_BYTES {
        let has_last_ended = match &last {
            Some(run) => !send(&flow, workflow, run, RunMessage::Probe(None)).await?,
            None => true,
        };
        let asked = (flow.id().into(), has_last_ended, flow.clock().await);
        let Some(plan) = flow.call(&ADVANCE, key, &asked).await? else { return Ok(()) };
        let input = Bytes::from(plan.input);
        let starts = flow.join_all(plan.start.iter().map(|id| start(&flow, workflow, id, &input))).await;
        let taken = Vec::from_iter(
            plan.start.into_iter().zip(starts).filter(|(_, has_started)| !has_started).map(|(id, _)| id),
        );
        last = plan.last.filter(|run| !taken.contains(run));
        if !taken.is_empty() {
            flow.call(&SKIP, key, &(flow.id().into(), taken)).await?;
        }
        if let Some(run) = last.as_ref().filter(|_| plan.cancels_last) {
            send(&flow, workflow, run, RunMessage::Cancel).await?;
        }
        flow.race(flow.signal(&WAKE), sleep_until(&flow, plan.wake_at)).await;
    }
    flow.continue_as(&TIMER, &last).await
}

/// Gives `false` if someone else has taken the id.
async fn start(flow: &Flow, (service, workflow): (&str, HandlerId), id: &str, input: &Bytes) -> bool {
    let target = || flow.target(service, workflow, id, InputType::Child(Reader::of::<serde_json::Value>()));
    flow.accounted_for()
        .joining()
        .run_child(flow.round(), target, id, || Ok(input.clone()), Purpose::Start)
        .await
        .is_ok()
}

/// Says whether the run is there, and has not ended.
pub(super) async fn send(
    flow: &Flow,
    (service, workflow): (&str, HandlerId),
    id: &str,
    message: RunMessage,
) -> Result<bool, Failure> {
    let (input, route) = (Envelope::encode(workflow, id, message), Route::from(&flow.message_target(service, id)));
    Ok(flow.clone().run_chain(flow.round(), Ok(input), route, vec![]).await?.1 == "true")
}

async fn sleep_until(flow: &Flow, time: Option<WallTime>) {
    match time {
        Some(time) => _ = flow.awaitable(Awaitable::Alarm(time), |_, granted| granted).await,
        None => pending().await,
    }
}
