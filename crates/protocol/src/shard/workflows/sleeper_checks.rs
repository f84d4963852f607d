//! Has workers replay sleeping runs, for a search that asks which of them would pause. Nothing that a worker decides is kept.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::progress::Progress;
use crate::{
    Failure, MILLISECOND, Micros, RunReport, RunState, SECOND, ShardId,
    application::proxy::{History, Names, Terms},
    context::Context,
    frames::ToNode,
    state_machine::Start,
    workers::{Body, Kind, Origin, Reply, Ticket},
};

/// Each holds a copy of its run's history.
const MOST_OPEN: usize = 16;
/// A page needs all its results at once, so they are kept until this long after the last one.
const KEPT_FOR: Micros = 2 * SECOND;
/// Enough for several pages.
const MOST_KEPT: usize = 10_000;

#[derive(Default)]
pub struct SleeperChecks {
    /// Each with its run's key.
    open: BTreeMap<Ticket, (Bytes, History)>,
    /// By the runs' keys: why no worker fits, if none does.
    results: BTreeMap<Bytes, Option<String>>,
    last_reply: Micros,
}

impl SleeperChecks {
    /// Corrects the report of a sleeping run that no worker fits. Gives `false` if that is not known yet.
    pub fn correct(&mut self, report: &mut RunReport, run: &Progress, home: ShardId, context: &mut Context) -> bool {
        let key = &report.position.key;
        if let Some(result) = self.results.get(key) {
            if let Some(why) = result {
                (report.state, report.is_sleeping) = (RunState::Paused { why: why.clone() }, false);
            }
            return true;
        }
        // Without a worker, a run that wakes only waits.
        let handler = Start::workflow_in(key);
        let Some(execution) = run.phase.execution().filter(|_| context.workers.has_worker(handler)) else {
            return true;
        };
        if self.open.len() >= MOST_OPEN || self.open.values().any(|(open, _)| open == key) {
            return false;
        }
        let Some((history, build)) = execution.history().and_then(|it| Some((it.for_trial()?, it.build()))) else {
            return true;
        };
        let time_ms = context.wall_time().max(execution.latest_time()) / MILLISECOND;
        let terms = Terms { time_ms, seed: Default::default(), is_start: true };
        let name = context.catalog.remote(handler).map_or("", |remote| &remote.name);
        let request = history.request(name, Start::id_in(key), terms, execution.keeps_old_rules());
        let Ok(body) = request.and_then(|request| Body::new(&request)) else { return true };
        let origin = Origin { shard: home, kind: Kind::Run, handler, step: None, note: 0 };
        self.open.extend(context.workers.send(origin, body, build).map(|ticket| (ticket, (key.clone(), history))));
        false
    }

    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    pub fn take_reply(&mut self, ticket: Ticket, reply: Reply, context: &mut Context) {
        context.workers.release(ticket);
        let Some((key, history)) = self.open.remove(&ticket) else { return };
        let result = match reply {
            Reply::Message { message: ToNode::Decision { commands }, .. } => {
                history.check_trial(commands, Names { catalog: &context.catalog, layout: &context.layout }).err()
            }
            Reply::Message { message: ToNode::Failed { failure, .. }, .. } => Some(Failure::from(failure).to_string()),
            Reply::Unfit(why) | Reply::Harmful(why) => Some(why),
            _ => return,
        };
        self.last_reply = context.now;
        self.results.insert(key, result);
    }

    /// A worker has connected, and may have other code.
    pub fn forget_results(&mut self) {
        self.results.clear();
    }

    pub fn tick(&mut self, now: Micros) {
        if (self.open.is_empty() && now >= self.last_reply + KEPT_FOR) || self.results.len() > MOST_KEPT {
            self.forget_results();
        }
    }
}
