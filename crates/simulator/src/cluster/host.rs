//! A node's process: its start, its turns on the processor, its pauses and its death.

use std::sync::Arc;

use tidewater_protocol::{
    Application, Boot, Detours, Input, Layout, Message, Micros, Node, NodeId, Response, Router, SECOND, ShardId,
    ShardThread, StoreError, ThreadId, Unavailable, WallTime,
};

use super::{CallUnderWay, Cluster, Due, Handicap, Occasion, Work, disk::Disk, inbox::Inbox};
use crate::{Dice, Observation};

/// Wall clocks start in 2030, and disagree by this much.
const WALL_CLOCK_BASE: WallTime = 1_893_456_000 * SECOND;
const WALL_CLOCK_SKEW: Micros = SECOND;

/// One run of a node's process, from a start to a crash.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct BootId {
    pub node: NodeId,
    number: u64,
}

/// What outlasts a process.
pub(super) struct Host {
    pub disk: Disk,
    /// The newest that it has heard of. It is kept apart from the disk, which may be lost or put back.
    pub layout: Arc<Layout>,
    pub held_calls: Option<Vec<CallUnderWay>>,
    /// The node crashes the next time that this comes up.
    pub doom: Option<Occasion>,
    pub handicap: Option<Handicap>,
    pub uplink_free_at: Micros,
    pub process: Option<Process>,
    pub work: Work,
    starts: u64,
    /// How far the node's clock is ahead of true time.
    clock_lead: Micros,
    /// What its wall clock showed when the simulation began.
    wall_clock_base: WallTime,
}

pub(super) struct Process {
    node: Node,
    router: Arc<Router>,
    threads: Vec<Thread>,
    pub detours: Detours,
    /// For the detours, with their senders. They wait for the main thread, so a paused node echoes and relays nothing.
    pub parcels: Vec<(NodeId, Message)>,
    pub is_leaving: bool,
    /// It is started again as soon as it stops on a failed read.
    is_supervised: bool,
    pub open_tickets: Vec<u64>,
}

/// Each takes its turns when it gets round to them, so their work interleaves in every way.
struct Thread {
    shards: ShardThread,
    inbox: Inbox,
    /// Any other [`Due::Poll`] on the agenda has been overtaken.
    next_poll: Micros,
    told_wall_clock: bool,
    paused: bool,
}

impl Host {
    pub fn new(dice: &mut Dice, layout: Arc<Layout>) -> Host {
        let clock_lead = dice.magnitude(0..=1_000_000 * SECOND);
        Host {
            disk: Disk::new(dice),
            layout,
            held_calls: None,
            doom: None,
            handicap: None,
            uplink_free_at: 0,
            process: None,
            work: Work::default(),
            starts: 0,
            clock_lead,
            wall_clock_base: WALL_CLOCK_BASE + clock_lead % WALL_CLOCK_SKEW,
        }
    }
}

impl Cluster {
    /// Whether the node has a process, even a paused one.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.host(node).process.is_some()
    }

    /// Starts the node from what is on its disk, unless it is up already or its disk is full.
    pub fn restart(&mut self, id: NodeId) {
        self.replace_workers_that_follow_nodes();
        if self.is_up(id) || self.host(id).disk.is_full {
            return;
        }
        self.fetch_layout_if_needed(id);
        let recovered = self.recover_disk(id);
        let (layout, application, settings) =
            (self.host(id).layout.clone(), self.linked_application(), self.settings.clone());
        let (least, most) = self.conditions.threads;
        let threads = if least < most { self.dice.within(least..=most) } else { least };
        let router = Arc::new(Router::new(&layout, id, threads as usize, |_| false));
        let cores = self.conditions.cores * router.threads().len().div_ceil(4) as f32;
        let (memory, seed) = (self.conditions.memory, self.dice.seed());
        let (catalog, code) = (application.catalog().clone(), application.code().clone());
        let boot = Boot { id, layout, router: router.clone(), catalog, code, settings, cores, memory, seed };
        self.observe(id, Observation::Started);
        let start = |part| {
            if self.conditions.has_cold_rows {
                self.host(id).disk.store.make_rows_cold();
            }
            let shards = ShardThread::start(self.clock(id), part, Box::new(self.host(id).disk.store.clone()))?;
            Ok(Thread {
                shards,
                inbox: Inbox::default(),
                next_poll: Micros::MAX,
                told_wall_clock: false,
                paused: false,
            })
        };
        let (node, threads) = Node::recover(boot, recovered)
            .and_then(|(node, parts)| Ok((node, parts.into_iter().map(start).collect::<Result<_, StoreError>>()?)))
            .unwrap_or_else(|error| panic!("{} cannot start: {error}", self.names(&[id])));
        let (detours, (parcels, open_tickets)) = (Detours::new(id, &self.settings), Default::default());
        let host = self.host_mut(id);
        host.starts += 1;
        host.process = Some(Process {
            node,
            router,
            threads,
            detours,
            parcels,
            is_leaving: false,
            is_supervised: false,
            open_tickets,
        });
        self.poll_every_thread(id);
        self.have_workers_dial();
    }

    /// Cuts the node's power. Its peers are told nothing.
    pub fn crash(&mut self, node: NodeId) {
        let host = &mut self.hosts[usize::from(node.0)];
        let Some(process) = host.process.take() else { return };
        host.doom = None;
        host.disk.crash(&mut self.dice);
        host.disk.crashed_at = Some(self.now);
        self.drop_unwritten(node);
        self.have_workers_dial();
        self.observe(node, Observation::Crashed);
        for ticket in process.open_tickets {
            self.respond(node, ticket, Response::Unavailable(Unavailable::NodeDown));
        }
    }

    /// Crashes the node and closes its connections, as `kill -9` does.
    pub fn kill(&mut self, node: NodeId) {
        self.crash(node);
        for peer in self.layout.node_ids() {
            self.hint_link_lost(peer, node);
            self.hint_gone(peer, node);
        }
    }

    /// A process may hear of a failed read after its disk is mended. It must still stop by itself.
    pub(super) fn supervise(&mut self, node: NodeId) {
        self.host_mut(node).process.iter_mut().for_each(|process| process.is_supervised = true);
    }

    fn stop_on_failed_read(&mut self, node: NodeId) {
        let host = self.host(node);
        let comes_back = host.process.as_ref().is_some_and(|it| it.is_supervised) && !host.disk.store.fails_reads.get();
        self.coverage.mark("failed read");
        self.kill(node);
        if comes_back {
            self.restart(node);
        }
    }

    /// Makes the node crash in the middle of its outputs, the next time that `occasion` comes up.
    pub fn crash_on(&mut self, node: NodeId, occasion: Option<Occasion>) {
        self.host_mut(node).doom = occasion;
    }

    /// Stops the process. Its clock goes on, its inputs pile up, and writes that it has begun still end.
    pub fn pause(&mut self, node: NodeId) {
        self.note(|cluster| format!("{} pauses", cluster.names(&[node])));
        self.host_mut(node).process.iter_mut().flat_map(|it| &mut it.threads).for_each(|thread| thread.paused = true);
    }

    /// Stops the one thread that has, or would have, the node's replica of this shard. The others go on.
    pub fn pause_thread(&mut self, node: NodeId, shard: ShardId) {
        let Some(id) = self.thread_of(node, shard) else { return };
        self.note(|cluster| format!("{}'s thread {} pauses", cluster.names(&[node]), id.0));
        self.thread(node, id).into_iter().for_each(|thread| thread.paused = true);
    }

    /// Which of the node's threads has this shard, if the node is up.
    pub fn thread_of(&self, node: NodeId, shard: ShardId) -> Option<ThreadId> {
        self.host(node).process.as_ref().map(|process| process.router.thread_of(shard))
    }

    /// Wakes whatever of the process is paused.
    pub fn resume(&mut self, node: NodeId) {
        let threads = self.host_mut(node).process.iter_mut().flat_map(|it| &mut it.threads);
        if threads.filter(|it| it.paused).map(|it| (it.paused, it.next_poll) = (false, Micros::MAX)).count() > 0 {
            self.note(|cluster| format!("{} resumes", cluster.names(&[node])));
            self.poll_every_thread(node);
        }
    }

    /// Moves the monotonic clock alone.
    pub fn jump_clock(&mut self, node: NodeId, forward: Micros) {
        self.note(|cluster| format!("{}'s clock jumps by {forward} µs", cluster.names(&[node])));
        self.host_mut(node).clock_lead += forward;
        self.shift_wall_clock(node, 0);
        self.poll_every_thread(node);
    }

    /// Sets the node's wall clock forward, or back.
    pub fn shift_wall_clock(&mut self, node: NodeId, micros: i64) {
        let host = self.host_mut(node);
        host.wall_clock_base = host.wall_clock_base.saturating_add_signed(micros);
        host.process.iter_mut().flat_map(|it| &mut it.threads).for_each(|thread| thread.told_wall_clock = false);
    }

    /// What the node's wall clock shows.
    pub fn wall_clock(&self, node: NodeId) -> WallTime {
        self.now + self.host(node).wall_clock_base
    }

    /// When the next sleeping run wakes, by its leader's wall clock.
    pub fn next_timer(&self) -> Option<WallTime> {
        let threads = self.hosts.iter().flat_map(|host| &host.process).flat_map(|process| &process.threads);
        threads.filter_map(|thread| thread.shards.next_timer()).min()
    }

    /// Nodes run this code from their next start on.
    pub fn deploy(&mut self, application: Application) {
        self.application = application.into();
    }

    /// Says whether the nodes that start from now on log chains once.
    pub fn set_log_once(&mut self, log_once: bool) {
        self.settings.log_once = log_once;
    }

    /// Nodes have this retention from their next start on.
    pub fn set_retention(&mut self, retention: Micros, is_given: bool) {
        (self.settings.retention, self.settings.is_retention_given) = (retention, is_given);
    }

    pub(super) fn is_current(&self, boot_id: BootId) -> bool {
        self.is_up(boot_id.node) && self.boot_id(boot_id.node) == boot_id
    }

    /// Every thread of every node that is up.
    pub(super) fn endpoints(&self) -> Vec<(BootId, ThreadId)> {
        let threads = |node| 0..self.host(node).process.as_ref().map_or(0, |process| process.threads.len() as u8);
        self.layout
            .node_ids()
            .flat_map(|node| threads(node).map(move |it| (self.boot_id(node), ThreadId(it))))
            .collect()
    }

    fn boot_id(&self, node: NodeId) -> BootId {
        BootId { node, number: self.host(node).starts }
    }

    pub(super) fn clock(&self, node: NodeId) -> Micros {
        self.now + self.host(node).clock_lead
    }

    pub(super) fn give(&mut self, node: NodeId, input: Input) {
        let Some(process) = &self.host(node).process else { return };
        let mut routed = vec![];
        process.node.route(self.clock(node), input, |thread, input| routed.push((thread, input)));
        routed.into_iter().for_each(|(thread, input)| self.give_thread(node, thread, input));
    }

    pub(super) fn give_thread(&mut self, node: NodeId, thread: ThreadId, input: Input) {
        let Some(Thread { inbox, .. }) = self.thread(node, thread) else { return };
        inbox.add(input);
        if inbox.len() == 1 {
            let at = self.now + self.dice.within(0..=self.conditions.busy);
            self.poll_by(node, thread, at);
        }
    }

    fn thread(&mut self, node: NodeId, thread: ThreadId) -> Option<&mut Thread> {
        self.host_mut(node).process.as_mut()?.threads.get_mut(thread.index())
    }

    pub(super) fn give_after(&mut self, delay: Micros, node: NodeId, input: Input) {
        self.agenda.add(self.now + delay, Due::Input(self.boot_id(node), input));
    }

    fn poll_every_thread(&mut self, node: NodeId) {
        let threads = self.host(node).process.as_ref().map_or(0, |process| process.threads.len());
        (0..threads as u8).for_each(|thread| self.poll_by(node, ThreadId(thread), self.now));
    }

    pub(super) fn poll_by(&mut self, node: NodeId, id: ThreadId, at: Micros) {
        if let Some(thread) = self.thread(node, id).filter(|thread| at < thread.next_poll) {
            thread.next_poll = at;
            self.agenda.add(at, Due::Poll(self.boot_id(node), id));
        }
    }

    pub(super) fn poll(&mut self, boot_id: BootId, id: ThreadId) {
        let (now, clock) = (self.now, self.clock(boot_id.node));
        let wall_time = now + self.host(boot_id.node).wall_clock_base;
        let threads = self.host(boot_id.node).process.as_ref().map_or(0, |process| process.threads.len());
        let (held_up, cost_of_work) = (self.held_up_until(boot_id.node, id, threads), self.cost_of_work(boot_id.node));
        let Some(thread) = self.thread(boot_id.node, id).filter(|it| !it.paused && it.next_poll == now) else { return };
        thread.next_poll = Micros::MAX;
        if let Some(until) = held_up.or(Some(thread.inbox.busy_until).filter(|&until| until > now)) {
            return self.poll_by(boot_id.node, id, until);
        }
        if id == ThreadId::MAIN {
            self.open_parcels(boot_id.node);
        }
        let allocations = (self.allocations_so_far)();
        let thread = self.thread(boot_id.node, id).expect("it was there a moment ago");
        if !std::mem::replace(&mut thread.told_wall_clock, true) {
            thread.shards.handle(clock, Input::WallClock { ahead: wall_time.wrapping_sub(clock) });
        }
        thread.inbox.take_turn(now, cost_of_work).for_each(|input| thread.shards.handle(clock, input));
        let (mut outputs, is_busy) = (vec![], thread.inbox.len() > 0);
        if is_busy {
            thread.shards.note_busy();
        }
        let again = match thread.shards.poll(clock, &mut outputs) {
            Ok(_) if is_busy => clock,
            Ok(again) => again,
            Err(_) if self.host(boot_id.node).disk.store.has_failed_a_read.get() => {
                return self.stop_on_failed_read(boot_id.node);
            }
            Err(error) => panic!("{} stopped on a sound store: {error}", self.names(&[boot_id.node])),
        };
        self.host_mut(boot_id.node).work.turns += 1;
        self.count_allocations(boot_id.node, allocations);
        if is_busy {
            self.give(boot_id.node, Input::Busy);
        }
        // Even a node that asks to be polled at once lets time move on.
        self.poll_by(boot_id.node, id, now.saturating_add(again.saturating_sub(clock).max(1)));
        self.carry_out(boot_id, outputs);
    }
}
