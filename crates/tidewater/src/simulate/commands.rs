//! What a test asks of its simulation: to skip time, to take a run to its end, and to crash.

use std::time::{Duration, Instant};

use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_protocol::{
    HandlerId, MILLISECOND, Micros, Request, Response, RunOrder, RunReport, RunState, SECOND, ShardId, ShardRequest,
    WallTime, history::Search,
};

use super::{crashes::Crash, world::World};

/// Time is skipped although a call is open, once that has run for so long. A test may be holding it open.
const LONGEST_CALL: Duration = Duration::from_secs(2);
/// A run that has not ended after so many timers is taken never to end.
const MOST_TIMERS: usize = 10_000;
/// Likewise after so many failures of one call. That is nearly always a bug, which is retried without end.
const MOST_FAILURES: usize = 100;
/// Or once a step has been stuck for so long, as a call is that gets no clear answer.
const LONGEST_STUCK: Micros = 60 * SECOND;

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "kebab-case")]
pub enum Command {
    /// Answers whether the worker has reached every node.
    Connect,
    /// Closes the worker's connections, since another is about to take its place.
    Disconnect,
    /// Skips from one timer to the next, and lets the runs come to rest after each. Answers with the time.
    Advance {
        ms: u64,
    },
    /// Likewise until this run has ended. It fails, and says why, if the run cannot end without help.
    Finish {
        service: String,
        name: String,
        id: String,
    },
    Crash(Crash),
    /// Answers whether the crash after this step was still to come.
    CallOffCrash {
        step: String,
    },
    /// Answers with the name of each step whose code has ended, in order.
    Steps,
}

impl World {
    pub fn obey(&mut self, command: Command) -> Result<Value, String> {
        Ok(match command {
            Command::Connect => json!(self.connect()?),
            Command::Disconnect => json!(self.close_all()),
            Command::Advance { ms } => json!(self.advance(ms)? / MILLISECOND),
            Command::Finish { service, name, id } => json!(self.finish(&service, &name, &id)?),
            Command::Crash(crash) => json!(self.crashes.plan(crash)),
            Command::CallOffCrash { step } => json!(self.crashes.call_off(&step)),
            Command::Steps => json!(self.crashes.steps),
        })
    }

    /// It gives up after a second, so that the test can look whether its worker has failed.
    fn connect(&mut self) -> Result<bool, String> {
        let began = Instant::now();
        while !self.is_connected() && self.refusal.is_none() && began.elapsed() < Duration::from_secs(1) {
            self.turn();
        }
        self.refusal.take().map_or(Ok(self.is_connected()), Err)
    }

    fn advance(&mut self, ms: u64) -> Result<WallTime, String> {
        let span = ms.checked_mul(MILLISECOND).filter(|&span| span < 1 << 56).ok_or("that is too far ahead")?;
        // The span counts from when the runs have set their timers.
        self.come_to_rest(Some(LONGEST_CALL));
        let end = self.time() + span;
        while self.time() < end {
            let next = self.cluster.next_timer().filter(|&timer| timer > self.time());
            self.set_time(next.map_or(end, |timer| timer.min(end)));
            self.come_to_rest(Some(LONGEST_CALL));
        }
        Ok(self.time())
    }

    fn finish(&mut self, service: &str, name: &str, id: &str) -> Result<(), String> {
        let unknown = || format!("no run of `{service}/{name}` has the id `{id}`");
        let (shard, _) = self.cluster.layout().address_of(service, id).ok_or_else(unknown)?;
        let describe =
            Request::Shard(shard, ShardRequest::order(HandlerId::of(service, name), id.into(), RunOrder::Describe));
        let (mut timers, mut stuck_for) = (0, 0);
        self.failures.clear();
        loop {
            let (unfinished, timer) = (self.come_to_rest(None), self.cluster.next_timer());
            let Response::Runs { runs, .. } = self.ask(&describe) else { return Err(unknown()) };
            if timer != self.cluster.next_timer() {
                continue;
            }
            let run = runs.first().ok_or_else(unknown)?;
            let failing = self.failures.values().find(|(count, _)| *count >= MOST_FAILURES);
            let why = match (&run.state, failing, timer) {
                (RunState::Ended { .. }, ..) => return Ok(()),
                (RunState::Paused { .. }, ..) => String::new(),
                (_, Some((count, reason)), _) => format!(" A call has failed {count} times: {reason}"),
                _ if timers == MOST_TIMERS => format!(" {MOST_TIMERS} timers have been skipped."),
                (.., Some(timer)) => {
                    self.set_time(timer.max(self.time()));
                    timers += 1;
                    continue;
                }
                _ if stuck_for < LONGEST_STUCK && unfinished.iter().any(|run| run.why_stuck.is_some()) => {
                    self.stay_busy_for(LONGEST_STUCK / 12);
                    stuck_for += LONGEST_STUCK / 12;
                    continue;
                }
                _ => String::new(),
            };
            let others = unfinished.iter().filter(|other| other.position != run.position && is_in_trouble(other));
            let states: Vec<_> = [run].into_iter().chain(others).map(describe_state).collect();
            return Err(format!("the run cannot end by itself. {}{why}", states.join(" ")));
        }
    }

    /// Serves the worker until every run is asleep, paused or stuck, and gives those runs.
    fn come_to_rest(&mut self, longest_call: Option<Duration>) -> Vec<RunReport> {
        let is_held_open = |since: Instant| longest_call.is_some_and(|longest| since.elapsed() > longest);
        loop {
            self.stay_busy();
            while self.is_busy() || self.owed().any(|owed| !is_held_open(owed.since)) {
                self.turn();
            }
            // Time passes while the shards are asked, so a report is stale if a timer has fired meanwhile.
            let (steps, timer, runs) = (self.crashes.steps.len(), self.cluster.next_timer(), self.unfinished_runs());
            let is_at_rest = |run: &RunReport| run.is_sleeping || is_in_trouble(run);
            let is_quiet = !self.is_busy() && steps == self.crashes.steps.len() && timer == self.cluster.next_timer();
            if is_quiet && (runs.iter().all(is_at_rest) || self.owed().any(|owed| is_held_open(owed.since))) {
                return runs;
            }
        }
    }

    fn unfinished_runs(&mut self) -> Vec<RunReport> {
        let mut all = vec![];
        for shard in self.cluster.layout().clone().shard_ids().filter(|&shard| shard != ShardId::COORDINATOR) {
            let mut search = Some(Search::unfinished());
            while let Some(page) = search.take() {
                let request = Request::Shard(shard, ShardRequest::List(Box::new(page)));
                if let Response::Runs { runs, next, .. } = self.ask(&request) {
                    all.extend(runs);
                    search = next.map(|after| Search { after: Some(*after), ..Search::unfinished() });
                }
            }
        }
        all
    }
}

fn is_in_trouble(run: &RunReport) -> bool {
    run.why_stuck.is_some() || matches!(run.state, RunState::Paused { .. })
}

fn describe_state(run: &RunReport) -> String {
    let state = match (&run.state, &run.why_stuck) {
        (RunState::Paused { why }, _) => format!("is paused: {why}"),
        (_, Some(why)) => format!("is stuck: {why}"),
        (RunState::Running { waiting_for, .. } | RunState::Killing { waiting_for }, _) => {
            format!("waits for {}", waiting_for.join(", and for "))
        }
        (RunState::Ended { .. }, _) => "has ended".into(),
    };
    format!("`{}` `{}` {state}.", run.workflow, run.id)
}
