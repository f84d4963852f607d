//! Gathering this node's counters, and asking every other for its own. An answer also confirms that its node has saved the asker's layout.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use tidewater_protocol::{Micros, NodeId};

use super::{Driver, Frame};
use crate::{
    Answers, Counters, Host,
    metrics::counter_poll::{CounterPoll, Tally},
    runtime::{clock, mailbox::Progress, reply},
};

impl Driver<'_> {
    pub(super) fn join_poll(&mut self, now: Micros, reply: reply::Sender<Tally>) {
        let layout = &self.host.handle.shape().layout;
        if !self.polls.contains_key(&layout.version) {
            self.send_to_all_others(&Frame::AskCounters);
        }
        self.polls
            .entry(layout.version)
            .or_insert_with(|| CounterPoll::begin(now, layout.nodes.len()))
            .add_asker(reply);
        self.answer_poll_once_saved(self.host.config.id);
    }

    /// A link carries the asker's layout ahead of its question.
    pub(super) fn answer_poll_once_saved(&mut self, asker: NodeId) {
        self.until_saved.askers_for_counters.insert(asker, self.host.handle.shape().layout.version);
    }

    pub(super) fn send_counters(&mut self, to: NodeId, saved_layout: u32) {
        let counters = Box::new(self.counters());
        if to == self.host.config.id {
            self.count_answer(to, &counters, saved_layout);
        } else {
            self.send(to, &Frame::Counters { counters, wall_time: clock::wall_time(), saved_layout });
        }
    }

    /// With what each thread and the operating system count.
    fn counters(&self) -> Counters {
        const MEMORY_UNIT: u64 = if cfg!(target_os = "macos") { 1 } else { 1024 };
        let Host { config, handle, .. } = &*self.host;
        let (mut own, threads, catalog) = (self.host.counters.clone(), &handle.0.mailboxes, handle.catalog());
        threads.iter().for_each(|it| it.progress.sent.add_to(&mut own));
        if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
            own.cpu_micros = (usage.user_time() + usage.system_time()).num_microseconds() as u64;
            own.context_switches = (usage.voluntary_context_switches() + usage.involuntary_context_switches()) as u64;
            own.peak_memory_bytes = usage.max_rss() as u64 * MEMORY_UNIT;
        }
        let sum = |count: fn(&Progress) -> &AtomicU64| threads.iter().map(|it| count(&it.progress).load(Relaxed)).sum();
        let is_remote = |service: &str| catalog.is_remote_service(service);
        let (disk, detours) = (*self.host.gauge.lock(), self.detours.lock().count() as u64);
        Counters {
            turns: sum(|thread| &thread.turns),
            requests: sum(|thread| &thread.requests),
            outside_calls: sum(|thread| &thread.outside_calls),
            worker_requests: threads.iter().map(|it| *it.progress.worker_requests.lock()).sum(),
            answers: Answers::so_far(),
            refused: handle.0.refusals.so_far(Instant::now()),
            disk,
            detours,
            set_aside: self.disk.set_aside(),
            endpoints: handle.0.workers.report(config.id, &handle.shape().layout, is_remote),
            clock_ahead: Some(0),
            ..own
        }
    }

    pub(super) fn count_answer(&mut self, from: NodeId, counters: &Counters, saved_layout: u32) {
        self.polls.range_mut(..=saved_layout).for_each(|(_, poll)| poll.record(from, counters.clone()));
    }

    /// Says when the next is due.
    pub(super) fn finish_polls(&mut self, now: Micros) -> Micros {
        self.polls.extract_if(.., |_, poll| poll.deadline <= now).for_each(|(_, poll)| poll.finish());
        self.polls.values().map(|poll| poll.deadline).min().unwrap_or(Micros::MAX)
    }
}
