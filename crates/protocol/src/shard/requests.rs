//! Answering clients. Every answer is either a settled fact that can never change, or waits at the barrier.

use bytes::Bytes;

use super::{Leader, Then, transaction::WaitPolicy, versions::written_key};
use crate::{
    HandlerId, Response, RunId, ShardRequest, Trace, Unavailable, Until,
    application::{KEY_BYTES, table_prefix},
    codec,
    context::Context,
    message::ClientId,
    speculation::Tag,
    state_machine::{EndedRun, Ending, Start, key_after},
};

impl Leader {
    pub(super) fn answer(&mut self, client: ClientId, request: ShardRequest, context: &mut Context) {
        if let Some(request) = self.admit(client, request, context) {
            self.answer_here(client, request, context);
        }
    }

    pub(super) fn answer_here(&mut self, client: ClientId, request: ShardRequest, context: &mut Context) {
        match request {
            ShardRequest::Start { workflow, id, input, until } => {
                self.answer_about(client, workflow, &id, Some(input), until, context);
            }
            ShardRequest::Look { workflow, id, until } => {
                self.answer_about(client, workflow, &id, None, until, context)
            }
            ShardRequest::Order { workflow, id, order } => self.take_order(client, (workflow, id), order, context),
            ShardRequest::Timeline(of) => context.respond(client, self.tell_timeline(of, context)),
            ShardRequest::List(from) => self.list_runs(client, from, context),
            ShardRequest::Query { handler, ref input, .. } => {
                let (outcome, read) = self.execute(handler, None, (input, &[]), WaitPolicy::None, context);
                let point = self.fresh_point(context);
                if let Some(transcript) = read.transcript {
                    context.trace(|| Trace::Queried { point, handler, transcript });
                }
                let then = Then::Respond { client, response: Response::Answer(outcome), request: Some(request) };
                self.wait(read.tag.with(point), false, then, context);
            }
            ShardRequest::Scan { table, after } => {
                let tag = self.undecided_in(&table).with(self.fresh_point(context));
                self.wait(tag, false, Then::Scan { client, table, after }, context);
            }
            ShardRequest::Recoveries
            | ShardRequest::Drain { .. }
            | ShardRequest::Drained
            | ShardRequest::Decommission { .. }
            | ShardRequest::Backup(_)
            | ShardRequest::Grow { .. } => context.respond(client, Response::NotFound),
        }
    }

    /// With an `input`, starts the workflow unless it exists.
    fn answer_about(
        &mut self,
        client: ClientId,
        workflow: HandlerId,
        id: &str,
        input: Option<Bytes>,
        until: Until,
        context: &mut Context,
    ) {
        if id.len() > KEY_BYTES {
            return context.respond(client, Response::NotFound);
        }
        let key = Start::key(workflow, id);
        if let Some(run) = self.unfinished_run(&key, context) {
            if let Some(doubt) = self.doubt_about_start(run).or_else(|| self.doubt_about_end(run, until)) {
                let request = match input {
                    Some(input) => ShardRequest::Start { workflow, id: id.into(), input, until },
                    None => ShardRequest::Look { workflow, id: id.into(), until },
                };
                return self.wait(doubt, false, Then::Ask { client, request }, context);
            }
            return match input {
                Some(input) if !context.application.is_same_input(workflow, &input, &self.run(run).start.input) => {
                    self.vouch(client, Response::Conflict, context);
                }
                _ => self.join(client, run, until, context),
            };
        }
        let (ended, is_in_doubt) = self.past_of(&key, context);
        match (ended, input) {
            (Some(ended), Some(input)) if !context.application.is_same_input(workflow, &input, &ended.input) => {
                context.respond(client, Response::Conflict);
            }
            (Some(EndedRun { ending: Ending { outcome, rollbacks, .. }, .. }), _) => {
                context.respond(client, Response::Ended { outcome, rollbacks });
            }
            (None, None) => self.vouch(client, Response::NotFound, context),
            (None, Some(input)) => {
                let start = Start { key, input, parent: None, is_in_doubt };
                if !self.admits(&start, context) {
                    return context.respond(client, Response::Unavailable(Unavailable::Overloaded));
                }
                let run = self.start_run(start, None, context);
                self.join(client, run, until, context);
            }
        }
    }

    /// An earlier leader may have reported an end that this one has yet to settle, so it must not say "running".
    fn doubt_about_end(&mut self, run: RunId, until: Until) -> Option<Tag> {
        let progress = &self.run(run).progress;
        (until == Until::Accepted && progress.ending.is_some()).then(|| progress.tag.clone())
    }

    /// How the workflow with this key ended, and whether a restore has put its id in doubt instead.
    pub(super) fn past_of(&self, key: &[u8], context: &mut Context) -> (Option<EndedRun>, bool) {
        match self.state_machine.rows.get_once(key, context) {
            Some(row) if Ending::is_doubt(&row) => (None, true),
            row => (row.and_then(|row| context.store.check(codec::decode(&row))), false),
        }
    }

    fn join(&mut self, client: ClientId, run: RunId, until: Until, context: &mut Context) {
        if until == Until::Accepted {
            return self.vouch(client, Response::Running, context);
        }
        let (clients, timeout) = (&mut self.run(run).clients, context.settings.request_timeout());
        clients.retain(|(other, since)| *other != client && context.now - *since < timeout);
        clients.push((client, context.now));
    }

    /// Answers once the log so far is durable, which also proves that nobody had replaced this leader.
    pub fn vouch(&mut self, client: ClientId, response: Response, context: &mut Context) {
        let point = self.fresh_point(context);
        self.wait(point.into(), true, Then::Respond { client, response, request: None }, context);
    }

    fn undecided_in(&self, table: &str) -> Tag {
        let (prefix, mut tag) = (table_prefix(table), Tag::default());
        for action in self.state_machine.head.undecided.values() {
            if action.record().writes.iter().filter_map(written_key).any(|key| key.starts_with(&prefix)) {
                tag.merge(&action.tag());
            }
        }
        tag
    }

    /// All that the table held undecided when the request came has been decided since.
    pub(super) fn answer_scan(&mut self, client: ClientId, table: &str, after: Option<String>, context: &mut Context) {
        let prefix = table_prefix(table);
        let first = after.map_or_else(|| prefix.clone(), |after| key_after(&[&prefix, after.as_bytes()].concat()));
        let (slots, bytes) = (self.state_machine.slots(context), context.settings.chunk_bytes / 2);
        let (rows, more) = self.state_machine.rows.page(slots, &prefix, &first, bytes, context);
        let named = |(key, value): (Bytes, Bytes)| (String::from_utf8_lossy(&key[prefix.len()..]).into_owned(), value);
        let children = context.layout.children(self.shard, self.state_machine.head.share.depth).collect();
        context.respond(client, Response::Page { rows: rows.into_iter().map(named).collect(), more, children });
    }
}
