//! One of a node's threads: its replicas and its clients, and the order in which they are given their turns.

use super::{ThreadBoot, clients::Clients, inspection::Inspection, pinging::Pinger, replicas::Replicas};
use crate::{
    Event, Input, MILLISECOND, Micros, NodeId, Output, SECOND, Store, StoreError, ThreadId,
    context::{Context, shard_of_ticket},
    coordinator::{Coordinator, Reporter},
    health::Pulses,
    replication::{LogWriter, Replica},
};

/// All housekeeping shares one timer, because waking up is what an idle node's time goes on.
const TICK: Micros = 50 * MILLISECOND;
const LOGS_PART_OF_MEMORY: usize = 16;
const WARNING_INTERVAL: Micros = 10 * SECOND;

/// It is not `Send`, because it holds workflows' futures.
pub struct ShardThread {
    pub(super) context: Context,
    pub(super) replicas: Replicas,
    /// If so, it has no replicas and takes none.
    pub(super) is_decommissioned: bool,
    /// As its host has saved them.
    pub(super) decommissioned: Vec<NodeId>,
    pub(super) clients: Clients,
    pub(super) inspection: Option<Inspection>,
    pub(super) reporter: Reporter,
    /// While this thread leads the coordinator's shard.
    pub(super) coordinator: Option<Coordinator>,
    pub(super) pinger: Option<Pinger>,
    pub(super) pulses: Pulses,
    pub(super) log: LogWriter,
    /// Nothing has come in since the last poll.
    is_idle: bool,
    next_tick: Micros,
    next_warning: Micros,
    /// Set once some leader wants a seal, and then kept, so that other threads' flushes cannot put it off for ever.
    next_seal: Option<Micros>,
    trimmed_before: u64,
}

impl ShardThread {
    /// Fails if the disk's contents cannot be understood.
    pub fn start(now: Micros, part: ThreadBoot, store: Box<dyn Store>) -> Result<ShardThread, StoreError> {
        let ThreadBoot {
            boot,
            thread,
            log,
            pulses,
            transfers,
            result_bytes,
            quarantine,
            has_had_coordinator,
            down_for,
            is_decommissioned,
            found,
        } = part;
        let mut context = Context::new(now, boot, thread, (transfers, result_bytes, quarantine), store);
        let mut replicas = Replicas::new(pulses[thread.index()].clone());
        for (shard, (head, recovered)) in found.into_iter().filter(|_| !is_decommissioned) {
            replicas.insert(shard, Replica::new(shard, head, recovered, &mut context)?);
        }
        Ok(ShardThread {
            pinger: Pinger::for_main_thread(&context),
            context,
            replicas,
            is_decommissioned,
            decommissioned: vec![],
            clients: Clients::default(),
            inspection: None,
            reporter: Reporter::new(has_had_coordinator, now, down_for),
            coordinator: None,
            pulses,
            log,
            is_idle: true,
            next_tick: now,
            next_warning: now,
            next_seal: None,
            trimmed_before: 0,
        })
    }

    /// Takes an input that [`Node::route`](super::Node::route) or an [`Output::Local`] has named this thread for.
    pub fn handle(&mut self, now: Micros, input: Input) {
        let context = &mut self.context;
        context.advance_clock(now);
        self.is_idle = false;
        match input {
            Input::Message { from, message } if context.layout.has_node(from) && message.fits(&context.layout) => {
                context.heard_from(from);
                self.receive(from, message);
            }
            Input::Message { .. } | Input::Appended => {}
            Input::LinkLost(peer) => {
                context.lost_link_with(peer);
                self.replicas.for_each(|replica| replica.link_lost(peer, context));
                self.pinger.iter_mut().for_each(|pinger| pinger.link_lost(peer, context.now));
                self.inspection.iter_mut().for_each(|inspection| inspection.give_up_on(peer));
            }
            Input::Gone(peer) => context.note_gone(peer),
            Input::RoundTrip(time) => context.set_round_trip(time),
            Input::Echo { from, took } => self.take_round_trip(from, took),
            Input::Busy => context.note_busy(),
            Input::Health(health) => self.take_health(health),
            Input::WallClock { ahead } => context.set_wall_offset(ahead),
            Input::Request { ticket, request } => self.take_request(ticket, request),
            Input::Flushed { number } => {
                while let Some(shard) = self.log.take_flushed(number) {
                    self.replicas.replicate(shard, |replica| replica.flushed(number, context));
                }
                // It may have been waiting for room in the queue.
                self.next_seal = self.next_seal.map(|due| due.min(self.log.queue().next_seal(context.now)));
            }
            Input::Stored { shard } => self.replicas.get_mut(shard).into_iter().for_each(|it| it.stored(context)),
            Input::CopyRead { shard } => {
                self.replicas.get_mut(shard).into_iter().for_each(|it| it.serve_pulls(context))
            }
            Input::Fetched { shard, ticket } => {
                self.replicas.get_mut(shard).into_iter().for_each(|it| it.fetched(ticket, context))
            }
            Input::Damaged { shard, reason } => context.store.fail(StoreError::Damaged { shard, reason }),
            Input::OutsideAnswered { ticket, answer } => {
                if let Some(replica) = self.replicas.get_mut(shard_of_ticket(ticket)) {
                    replica.outside_answered(ticket, answer, context);
                }
            }
            Input::OutsideEmitted { ticket, items } => {
                if let Some(replica) = self.replicas.get_mut(shard_of_ticket(ticket)) {
                    replica.outside_emitted(ticket, items, context);
                }
            }
            Input::Worker { connection, event } => self.take_worker_event(connection, event),
            Input::Grow(layout) => self.grow(layout),
            Input::ShortOfSpace(nodes) => {
                context.short_of_space = nodes;
                context.judge_disk_space();
            }
            Input::Decommissioned(nodes) => self.decommissioned = nodes,
            Input::Leave => {
                context.begin_leaving();
                // The coordinator must hear of this before it hears of the new leaders, or it would hand the shards back.
                self.reporter.tick(self.replicas.iter(), context.flush_takes, context);
                self.replicas.for_each(|replica| replica.hand_over_if_leaving(context));
            }
        }
        self.drop_damaged_replicas();
    }

    /// For the thread that has no time to spare. All of the node's threads must also be given [`Input::Busy`].
    pub fn note_busy(&mut self) {
        self.context.note_this_thread_busy();
    }

    /// Runs what is due, appends what the host must do to `outputs`, and says when to poll again at the latest.
    /// Call it after every batch of inputs. After an error the whole node must be dropped and started anew.
    pub fn poll(&mut self, now: Micros, outputs: &mut Vec<Output>) -> Result<Micros, StoreError> {
        self.context.advance_clock(now);
        if self.context.now >= self.next_pings() {
            self.ping_if_due();
        }
        if self.context.now >= self.next_tick {
            self.tick();
        } else if self.is_idle && self.next_seal.is_none_or(|due| due > self.context.now) {
            self.replicas.do_a_chore(&mut self.log, &mut self.context);
        }
        self.is_idle = true;
        // Commits first, since they release barriers; then the entries that all of this turn's work has filled.
        self.replicas.advance(&mut self.log, &mut self.context);
        self.replicas.share_out_turn();
        self.run_until_quiet();
        if self.is_seal_due() {
            self.next_seal = None;
            self.replicas.seal(&mut self.log, &mut self.context);
            self.run_until_quiet();
        }
        if self.inspection.is_some() {
            self.end_inspection_if_over();
        }
        if self.context.store.has_failed() {
            self.deal_with_failures();
            self.context.store.first_failure().map_or(Ok(()), Err)?;
        }
        let next_flush = self.tend_log();
        let next_seal = if self.is_seal_due() { 0 } else { self.next_seal.unwrap_or(Micros::MAX) };
        self.context.drain_into(outputs);
        let next_timer = self.next_tick.min(self.next_pings()).min(self.context.workers.deadline());
        let due = self.replicas.deadline().min(next_timer).min(next_seal).min(next_flush).max(self.context.now);
        self.pulses[self.context.thread.index()].rest_until(due);
        Ok(due)
    }

    #[cold]
    fn end_inspection_if_over(&mut self) {
        if let Some(inspection) = self.inspection.take_if(|inspection| inspection.is_over(self.context.now)) {
            inspection.answer(&mut self.context);
        }
    }

    #[inline]
    pub(super) fn drop_damaged_replicas(&mut self) {
        if self.context.store.has_failed() {
            self.deal_with_failures();
        }
    }

    #[cold]
    fn deal_with_failures(&mut self) {
        let context = &mut self.context;
        while let Some(failure) = context.store.first_failure()
            && let Some(shard) = failure.shard()
        {
            match (self.replicas.get_mut(shard), failure) {
                (Some(replica), StoreError::Damaged { reason, .. }) => replica.drop_damaged_state(reason, context),
                (Some(replica), _) => replica.stop_if_rejected(context),
                (None, _) => {}
            }
            context.store.forget_failure_of(shard);
        }
    }

    #[inline(never)]
    fn tick(&mut self) {
        let context = &mut self.context;
        let step = TICK.min(context.settings.tick()) / self.replicas.slices() as u64;
        self.next_tick = (self.next_tick + step).max(context.now + step * 7 / 8);
        if !self.replicas.tick_slice(&mut self.log, context) {
            return;
        }
        if context.settings.is_just_restored && context.fates.descriptor(crate::ShardId::COORDINATOR).incarnation == 0 {
            context.unbegun_at = Some(context.wall_time());
        }
        let is_behind = self.replicas.iter().any(|(_, replica)| replica.is_behind());
        self.pulses[context.thread.index()].set_behind(is_behind);
        let backlog = self.log.share_backlog(self.replicas.iter().map(|(_, replica)| replica.backlog()).sum());
        context.is_store_behind = backlog > context.settings.most_backlog();
        if context.is_store_behind && context.thread == ThreadId::MAIN && context.now >= self.next_warning {
            self.next_warning = context.now + WARNING_INTERVAL;
            context.report(Event::StoreBehind { bytes: backlog });
        }
        let sizes = self.replicas.iter().map(|(_, replica)| replica.log_bytes());
        let (replicas, bytes) = self.log.share_log_sizes(sizes.clone().count(), sizes.sum());
        context.set_replicas(replicas);
        let for_logs = context.memory / LOGS_PART_OF_MEMORY;
        context.most_log_bytes = if bytes > for_logs { for_logs / replicas } else { usize::MAX };
        let flush_takes = self.log.queue().latency(context.now);
        context.set_flush_takes(flush_takes);
        context.forget_watches();
        context.judge_disk_space();
        self.clients.tick(self.pulses.iter().any(|pulse| pulse.is_behind()), context);
        self.reporter.tick(self.replicas.iter(), flush_takes, context);
        self.remind_coordinator();
        self.with_coordinator(Coordinator::tick);

        let needed = self.replicas.oldest_needed_flush().unwrap_or_else(|| self.log.ended_below());
        let before = self.log.release_below(needed);
        if self.context.thread == ThreadId::MAIN && before > self.trimmed_before {
            self.trimmed_before = before;
            self.context.emit(Output::TrimLog { before });
        }
    }

    fn run_until_quiet(&mut self) {
        loop {
            self.spread_cuts();
            let context = &mut self.context;
            if !context.fates.advanced.is_empty() {
                self.replicas.learn_durable(context);
                context.fates.advanced.clear();
            }
            let resumed = self.replicas.resume(context);
            context.send_notices();
            let has_notices = context.workers.may_have_notices() && self.pass_on_worker_notices();
            if !has_notices && !resumed && !self.context.has_loopback() {
                return;
            }
            while let Some(message) = self.context.pop_loopback() {
                // A leader may have had what it says from a forged entry.
                if message.fits(&self.context.layout) {
                    self.receive(self.context.id, message);
                }
            }
        }
    }

    /// Rolls back at once, so that no action ever builds on what this thread already knows to be lost.
    #[inline]
    pub(super) fn spread_cuts(&mut self) {
        if !self.context.fates.succeeded.is_empty() {
            self.spread_new_cuts();
        }
    }

    #[cold]
    fn spread_new_cuts(&mut self) {
        let context = &mut self.context;
        let shards = std::mem::take(&mut context.fates.succeeded);
        for &shard in &shards {
            self.replicas.get_mut(shard).into_iter().for_each(|replica| replica.follow_consensus(context));
        }
        self.replicas.for_each_leader(context, |leader, context| {
            leader.learn_cuts(&shards, context);
            true
        });
        self.clients.send_again_to(&shards, context);
    }

    fn is_seal_due(&mut self) -> bool {
        let now = self.context.now;
        self.next_seal.take_if(|due| *due == Micros::MAX);
        self.replicas.wants_seal() && now >= *self.next_seal.get_or_insert_with(|| self.log.queue().next_seal(now))
    }

    /// The main thread starts all flushes, so that they reach the disk in order. Says when the next is due.
    fn tend_log(&mut self) -> Micros {
        let (has_begun_a_flush, context) = (self.log.take_has_begun_a_flush(), &mut self.context);
        if context.thread != ThreadId::MAIN {
            if has_begun_a_flush {
                context.emit(Output::Local { thread: ThreadId::MAIN, input: Input::Appended });
            }
            return Micros::MAX;
        }
        let mut queue = self.log.queue();
        queue.start_if_due(context.now).into_iter().for_each(|flush| context.emit(flush));
        queue.next_start()
    }
}
