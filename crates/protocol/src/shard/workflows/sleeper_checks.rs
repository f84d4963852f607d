//! Has workers replay sleeping runs, for a search that asks which of them would pause. Nothing that a worker decides is kept,
//! so a search changes no run.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::progress::Progress;
use crate::{
    Failure, MILLISECOND, Micros, RunReport, RunState, SECOND, ShardId,
    application::proxy::{History, Names, Terms},
    context::{Context, Environment},
    frames::ToNode,
    message::ClientId,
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
    open: BTreeMap<Ticket, Check>,
    /// The clients whose pages have had to wait lately, and since when.
    clients: Vec<(ClientId, Micros)>,
    /// By the runs' keys: why no worker fits, if none does.
    results: BTreeMap<Bytes, Option<String>>,
    last_reply: Micros,
}

struct Check {
    key: Bytes,
    history: History,
    /// When some worker last had the run's workflow.
    served_at: Micros,
}

impl SleeperChecks {
    /// For a page that must wait. Its search ends with its client's patience, since each replay may kill a worker.
    pub fn is_awaited_by(&mut self, client: ClientId, env: &Environment) -> bool {
        let since = self.clients.iter().find(|(other, _)| *other == client).map(|&(_, since)| since);
        self.clients.extend(since.is_none().then_some((client, env.now)));
        since.is_none_or(|since| env.now < since + env.settings.request_timeout())
    }

    /// Corrects the report of a sleeping run that no worker fits. Gives `false` if that is not known yet.
    pub fn correct(&mut self, report: &mut RunReport, run: &Progress, home: ShardId, context: &mut Context) -> bool {
        let key = &report.position.key;
        if let Some(result) = self.results.get(key) {
            if let Some(why) = result {
                (report.state, report.is_sleeping) = (RunState::Paused { why: why.clone() }, false);
            }
            return true;
        } else if self.open.values().any(|check| check.key == key) {
            return false;
        }
        // Without a worker, a run that wakes only waits.
        let handler = Start::workflow_in(key);
        let Some(execution) = run.phase.execution().filter(|_| context.workers.has_worker(handler)) else {
            return true;
        };
        if self.open.len() >= MOST_OPEN {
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
        let check = Check { key: key.clone(), history, served_at: context.now };
        self.open.extend(context.workers.send(origin, body, build).map(|ticket| (ticket, check)));
        false
    }

    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    pub fn take_reply(&mut self, ticket: Ticket, reply: Reply, context: &mut Context) {
        if !reply.is_final() {
            return;
        }
        context.workers.release(ticket);
        let Some(Check { key, history, .. }) = self.open.remove(&ticket) else { return };
        let result = match reply {
            Reply::Message { message: ToNode::Decision { commands }, .. } => {
                history.check_trial(commands, Names { catalog: &context.catalog, layout: &context.layout }).err()
            }
            Reply::Message { message: ToNode::Failed { failure, .. }, .. } => Some(Failure::from(failure).to_string()),
            Reply::Unfit(why) => Some(why),
            Reply::Harmful(why) => Some(format!("its code {why}")),
            _ => return,
        };
        self.last_reply = context.now;
        self.results.insert(key, result);
    }

    /// A worker has connected, and may have other code.
    pub fn forget_results(&mut self) {
        self.results.clear();
    }

    pub fn tick(&mut self, context: &mut Context) {
        let (now, timeout) = (context.now, context.settings.request_timeout());
        self.clients.retain(|&(_, since)| now < since + 2 * timeout);
        // A replay may have killed the last worker, so it waits a while for the next.
        self.open.retain(|&ticket, check| {
            if context.workers.has_worker(Start::workflow_in(&check.key)) {
                check.served_at = now;
            }
            let is_wanted = !self.clients.is_empty() && now < check.served_at + timeout;
            if !is_wanted {
                context.workers.release(ticket);
            }
            is_wanted
        });
        if (self.open.is_empty() && now >= self.last_reply + KEPT_FOR) || self.results.len() > MOST_KEPT {
            self.forget_results();
        }
    }
}
