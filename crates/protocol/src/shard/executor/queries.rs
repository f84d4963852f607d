//! Reading for clients. Every answer is either a settled fact that can never change, or waits at the barrier.

use bytes::Bytes;

use super::{Executor, Job, Then, remote::Subject};
use crate::{
    Failure, HandlerId, Response, Scan, ShardRequest, Slot, Trace, Unavailable,
    context::Context,
    frames::SIGNAL_CHECK,
    message::ClientId,
    row_key::{self, Kind},
    speculation::{Fates, Tag},
    workers::Runner,
};

impl Executor {
    /// The `request` is asked again if what the answer was read from is lost.
    pub fn query(
        &mut self,
        client: ClientId,
        (handler, key, slot): (HandlerId, &str, Slot),
        input: &Bytes,
        request: ShardRequest,
        context: &mut Context,
    ) {
        let is_signal_check = context.catalog.remote(handler).is_some_and(|code| code.name.ends_with(SIGNAL_CHECK));
        if is_signal_check && !context.workers.has_worker(handler) {
            // A signal does not wait for a worker.
            return context.respond(client, Response::Answer(Err(Failure::retryable("no worker is connected"))));
        }
        let job =
            Job { handler, key, slot, subject: Subject::Query(client), has_waited: false, runner: Runner::Anyone };
        let (outcome, read) = self.execute(job, (input, &Bytes::new()), context);
        if let Some(task) = read.task {
            return self.await_worker(task, Then::Ask { client, request }, context);
        } else if let Some(key) = read.cold_key {
            return self.fetch(key, Then::Ask { client, request }, context);
        } else if read.is_put_off {
            return context.respond(client, Response::Unavailable(Unavailable::Quarantined));
        } else if read.refusal.is_some_and(|refusal| refusal.is_loss) {
            return context.respond(client, Response::Unavailable(Unavailable::UnknownField));
        }
        let Some(outcome) = outcome.map(|it| context.result_bytes.of_queries.hold(it, context.memory)).transpose()
        else {
            return context.respond(client, Response::Unavailable(Unavailable::Overloaded));
        };
        if let Some(transcript) = read.transcript {
            let point = self.point_of_reads(context);
            context.trace(|| Trace::Queried { point, handler, transcript });
        }
        let then = Then::Respond { client, response: Response::Answer(outcome), request: Some(request) };
        self.wait_after_read(read.tag, then, context);
    }

    pub fn begin_scan(&mut self, client: ClientId, scan: Scan, context: &mut Context) {
        let tag = self.undecided_in(&scan.table, &context.fates).with(self.point_of_log());
        self.confirm_and_wait(tag, Then::Scan { client, scan }, context);
    }

    /// Answers once the log so far is durable, which also proves that nobody had replaced this leader.
    pub fn vouch(&mut self, client: ClientId, response: Response, context: &mut Context) {
        let point = self.fresh_point(context);
        self.wait(point.into(), true, Then::Respond { client, response, request: None }, context);
    }

    /// The same with no write, for a `response` that rests on no undecided action.
    pub fn vouch_for_read(&mut self, client: ClientId, response: Response, context: &mut Context) {
        self.wait_after_read(Tag::default(), Then::Respond { client, response, request: None }, context);
    }

    /// For a request that must wait for other work of this leader.
    pub fn ask_again_soon(&mut self, client: ClientId, request: ShardRequest, context: &mut Context) {
        let point = self.fresh_point(context);
        self.wait(point.into(), true, Then::Ask { client, request }, context);
    }

    fn undecided_in(&self, table: &str, fates: &Fates) -> Tag {
        let (prefix, mut tag) = (row_key::flat(table, Kind::Table, ""), Tag::default());
        for action in self.state_machine.head.undecided.values() {
            if action.view().parts.rows().any(|row| row.key.starts_with(&prefix)) {
                tag.merge(&fates.summary(action.tag()));
            }
        }
        tag
    }

    /// All that the table held undecided when the request came has been decided since.
    pub fn answer_scan(&self, client: ClientId, scan: &Scan, context: &mut Context) {
        let (env, _, store) = context.for_reading();
        let (slots, bytes) = (self.state_machine.slots(&env.layout), env.settings.chunk_bytes / 2);
        let is_own_key = |key: &str| slots.contains(env.layout.slot_of(self.shard, key));
        let (rows, next) = self.state_machine.rows.page_of_table(scan, (slots, is_own_key), bytes, store);
        let children = context.layout.children(self.shard, self.state_machine.head.share.depth).collect();
        context.respond(client, Response::Page { rows, next, children });
    }
}
