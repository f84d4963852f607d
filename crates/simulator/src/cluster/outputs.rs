//! Carrying out what a node asks of its host, or dying halfway through.

use tidewater_protocol::{Event, HealthFault, NodeId, Output, ShardId, StoreChange, Trace};

use super::{BootId, Cluster, Roster};
use crate::Observation;

/// A delicate moment for a crash, too brief to be hit by choosing a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// The node has begun to flush its log.
    Flush,
    /// It is saving settled rows to its store.
    Checkpoint,
    /// It is dropping the start of its log.
    Trim,
    /// It is taking in another replica's state.
    SnapshotInstall,
    /// It has discarded work.
    Rollback,
    /// It has begun to lead a shard.
    Election,
    /// It has regained its vote after a restart.
    Rejoining,
    /// A shard's members have changed.
    MembershipChange,
    /// It is calling outside.
    OutsideCall,
    /// It has logged another shard's records.
    Carrying,
    /// It has logged a fence, as a carrier.
    Fence,
    /// It has logged what it has rescued, and the end of its shard's earlier incarnations.
    Close,
}

impl Occasion {
    /// For picking one at random.
    pub const ALL: [Occasion; 9] = [
        Occasion::Flush,
        Occasion::Checkpoint,
        Occasion::Trim,
        Occasion::SnapshotInstall,
        Occasion::Rollback,
        Occasion::Election,
        Occasion::Rejoining,
        Occasion::MembershipChange,
        Occasion::OutsideCall,
    ];

    /// Those that only a cluster that logs once has.
    pub const OF_A_RESCUE: [Occasion; 3] = [Occasion::Carrying, Occasion::Fence, Occasion::Close];

    fn of(output: &Output) -> Option<Occasion> {
        Some(match output {
            Output::Flush { .. } => Occasion::Flush,
            Output::Store { change: StoreChange::Checkpoint { .. } | StoreChange::FinishIncrement { .. }, .. } => {
                Occasion::Checkpoint
            }
            Output::Store { change: StoreChange::InstallPieces(_) | StoreChange::FinishInstall { .. }, .. } => {
                Occasion::SnapshotInstall
            }
            Output::TrimLog { .. } => Occasion::Trim,
            Output::CallOutside { .. } | Output::Event(Event::Trace(Trace::CalledWorker { .. })) => {
                Occasion::OutsideCall
            }
            Output::Event(Event::RolledBack { .. }) => Occasion::Rollback,
            Output::Event(Event::Leading { .. }) => Occasion::Election,
            Output::Event(Event::Trusted { .. }) => Occasion::Rejoining,
            Output::Event(Event::MembersChanged { .. }) => Occasion::MembershipChange,
            Output::Event(Event::Trace(Trace::Fenced { .. })) => Occasion::Fence,
            Output::Event(Event::Trace(Trace::Carried { .. })) => Occasion::Carrying,
            Output::Event(Event::Trace(Trace::Closed { .. })) => Occasion::Close,
            _ => return None,
        })
    }
}

impl Cluster {
    pub(super) fn carry_out(&mut self, boot_id: BootId, outputs: Vec<Output>) {
        if let Some(digest) = &mut self.digest {
            outputs.iter().for_each(|output| digest.add(self.now, boot_id.node, output));
        }
        let doom = self.host(boot_id.node).doom;
        let doomed = doom.is_some() && outputs.iter().any(|output| Occasion::of(output) == doom);
        let carried_out = if doomed { self.dice.below(outputs.len() + 1) } else { outputs.len() };

        // Events tell what has already happened in the node's memory, so a crash cannot take them back.
        for output in &outputs {
            if let Output::Event(event) = output {
                self.report(boot_id.node, event.clone());
            }
        }
        for output in outputs.into_iter().take(carried_out) {
            match output {
                Output::Send { to, message } => self.steer(boot_id.node, to, message),
                Output::Local { thread, input } => self.give_thread(boot_id.node, thread, input),
                Output::Flush { number, bytes } => self.begin_flush(boot_id, number, bytes),
                Output::TrimLog { before } => self.trim_log(boot_id.node, before),
                Output::Fetch { shard, key, ticket } => self.begin_fetch(boot_id, shard, key, ticket),
                Output::Store { shard, change } => self.begin_store_change(boot_id, shard, change),
                Output::Respond { ticket, response } => self.respond(boot_id.node, ticket, response),
                Output::CallOutside { ticket, call } => {
                    self.observe(boot_id.node, Observation::CalledOutside(call.clone()));
                    self.call_outside(boot_id, ticket, call);
                }
                Output::Event(Event::Trace(Trace::CalledWorker { connection, id, call })) => {
                    self.note_call(boot_id.node, (connection, id), *call);
                }
                Output::Apply(batch) => {
                    // Some come so late that the shard's own thread has done the work.
                    let at = self.now + self.dice.magnitude(10..=400_000);
                    self.agenda.add(at, super::Due::Apply(boot_id, batch));
                }
                Output::Worker { connection, action } if connection.number >= super::real_workers::FIRST_NUMBER => {
                    self.keep_for_real_worker(connection, action);
                }
                Output::Worker { connection, action } => self.send_to_worker(connection, action),
                Output::Event(_) | Output::Dispose(_) => {}
            }
        }
        if doomed {
            self.kill(boot_id.node);
        }
    }

    pub(super) fn report(&mut self, node: NodeId, event: Event) {
        match &event {
            Event::Leading { shard, incarnation } => {
                let newest = &mut self.leaders[usize::from(shard.0)];
                *newest = (*newest).max(Some((*incarnation, node)));
                self.is_init_running &= *shard != ShardId::COORDINATOR;
            }
            Event::Trusted { shard } if self.roster(*shard).suspended.is_some_and(|it| !self.is_up(it)) => {
                self.coverage.mark("vote regained in a pair");
            }
            Event::PeerHealth { ailment: Some(HealthFault::SlowAnswers), .. } => self.coverage.mark("peer found slow"),
            Event::PeerHealth { ailment: Some(HealthFault::SlowDisk), .. } => self.coverage.mark("disk found slow"),
            // A replica that replays its log tells of old changes too.
            &Event::MembersChanged { shard, index, ref voters, suspended, is_recorded }
                if index > self.roster(shard).index =>
            {
                match (self.roster(shard).suspended, suspended) {
                    (None, Some(_)) => self.coverage.mark("voter suspended"),
                    (Some(node), None) if voters.contains(&node) => self.coverage.mark("suspended replica reinstated"),
                    (Some(_), None) => self.coverage.mark("suspended replica replaced"),
                    _ => {}
                }
                self.members[usize::from(shard.0)] = Roster { index, voters: voters.clone(), suspended, is_recorded };
            }
            Event::Detour { via: Some(_), .. } => self.coverage.mark("bad link gone round"),
            Event::StoreBehind { .. } => self.coverage.mark("store behind"),
            // Nobody lies here, so the node has survived a bug.
            Event::Stopped { shard, reason, .. } => panic!("{node:?} stopped its replica of {shard:?}: {reason}"),
            Event::Trace(Trace::Conflict(_)) => self.coverage.mark("step in conflict"),
            Event::Trace(Trace::CalledWorker { .. }) => return,
            Event::Paused { why, .. } if why.contains("waits for a worker") => {
                self.coverage.mark("run held up by its workers");
                return self.observe(node, Observation::HeldUp(why.clone()));
            }
            Event::Damaged { .. } => self.coverage.mark("damaged table"),
            _ => {}
        }
        self.observe(node, Observation::Reported(event));
    }
}
