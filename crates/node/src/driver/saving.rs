//! Holding back all that relies on the layout's being saved, while other threads save it.
//!
//! A node works with a new layout at once. Until that is saved beside its data, it writes nothing else there, since a
//! record may name a new shard or node. Nor does it confirm the layout to anyone. To the protocol, the wait is a slow flush.

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::{Micros, NodeId, Output, SECOND};

use super::{Driver, Fault};
use crate::runtime::reply;

/// Whoever has brought a layout then gets a retryable error.
const LONGEST_ADOPTION: Micros = 5 * SECOND;
const RETRY_PLAN_AFTER: Micros = 2 * SECOND;

/// Each entry has the version of the layout that it waits for.
#[derive(Default)]
pub struct UntilSaved {
    /// The protocol bounds these, as it does for a disk that hangs.
    disk_work: VecDeque<(u32, Output)>,
    pub askers_for_counters: BTreeMap<NodeId, u32>,
    adoptions: Vec<Adoption>,
    plan_due: Micros,
}

struct Adoption {
    version: u32,
    /// Commands read the nodes and shards from the plan, so that must have come this far too.
    placement_version: u32,
    deadline: Micros,
    reply: reply::Sender<()>,
}

impl Driver<'_> {
    pub(super) fn give_to_disk(&mut self, now: Micros, output: Output) {
        let version = self.host.handle.shape().layout.version;
        if self.until_saved.disk_work.is_empty() && self.host.shape_saver.has_saved(version) {
            self.begin_disk_work(now, output);
        } else {
            self.until_saved.disk_work.push_back((version, output));
            self.ask_for_housekeeping();
        }
    }

    pub(super) fn reply_once_saved(&mut self, now: Micros, reply: reply::Sender<()>) {
        let (version, placement_version) =
            (self.host.handle.shape().layout.version, self.host.handle.placement().version);
        self.until_saved.adoptions.push(Adoption {
            version,
            placement_version,
            deadline: now + LONGEST_ADOPTION,
            reply,
        });
    }

    /// If so, a wake-up may be for the end of a save.
    pub(super) fn is_saving(&self) -> bool {
        self.host.shape_saver.is_busy() || self.host.plan_saver.is_busy()
    }

    pub(super) fn mind_saves(&mut self, now: Micros) -> Result<(), Fault> {
        let shape = self.host.handle.shape();
        self.host.shape_saver.poll(&shape).map_err(Fault::Topology)?;
        // The next start would bring the plan up to the data, so the node need not step down.
        if now >= self.until_saved.plan_due
            && let Err(error) = self.host.plan_saver.poll(&shape)
        {
            tracing::warn!("the plan is out of date: {error}");
            self.until_saved.plan_due = now + RETRY_PLAN_AFTER;
        }
        let Some(saved) = self.host.shape_saver.saved_version() else { return Ok(()) };
        while let Some((_, output)) = self.until_saved.disk_work.pop_front_if(|(version, _)| *version <= saved) {
            self.begin_disk_work(now, output);
        }
        let askers = self.until_saved.askers_for_counters.extract_if(.., |_, version| *version <= saved);
        Vec::from_iter(askers).into_iter().for_each(|(asker, _)| self.send_counters(asker, saved));
        let is_done = |it: &mut Adoption| it.version <= saved && self.host.plan_saver.has_saved(it.placement_version);
        self.until_saved.adoptions.extract_if(.., is_done).for_each(|it| it.reply.send(()));
        self.until_saved.adoptions.retain(|it| now < it.deadline);
        Ok(())
    }

    pub(super) fn wait_until_shape_is_saved(&mut self) -> Result<(), Fault> {
        self.ask_for_housekeeping();
        self.host.shape_saver.wait_for(&self.host.handle.shape()).map_err(Fault::Topology)
    }

    fn begin_disk_work(&mut self, now: Micros, output: Output) {
        match output {
            Output::Flush { number, bytes } => {
                self.host.counters.flushes += 1;
                self.logged_bytes += bytes.len() as u64;
                let is_cheap = self.log_rate.is_worth_compressing(now, bytes.len());
                self.disk.set_compression(is_cheap || self.node.is_disk_strained(now));
                self.disk.flush(number, bytes);
            }
            Output::TrimLog { before } => self.disk.trim_log(before),
            Output::Fetch { shard, key, ticket } => self.disk.fetch(shard, key, ticket),
            Output::Store { shard, change } => self.disk.change(shard, change),
            _ => unreachable!("it is no work for the disk"),
        }
    }
}
