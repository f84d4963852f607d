//! One boot of a node's main thread: the turns that serve the links and the disk, until something fails.

mod compression;
mod counters;
mod decommissioning;
mod growing;
mod holdings;
mod knocking;
mod leaving;
mod new_hosts;
mod rebooting;
mod saving;
mod space;
mod superseding;

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_protocol::{
    Boot, Detours, Event, Input, MILLISECOND, Message, Micros, Node, NodeId, Output, Recovered, ThreadId,
};
use tidewater_storage::Disk;

pub use self::leaving::Departure;
use self::{
    compression::LogRate, holdings::Subscriptions, knocking::Knocking, leaving::Leaving, saving::UntilSaved,
    space::ShortNodes,
};
use crate::{
    Counters, Host,
    fault::Fault,
    memory::{
        malloc_trim::MallocTrim,
        warming::{Warming, keep_memory_small, keep_memory_warm},
    },
    metrics::{counter_poll::CounterPoll, events},
    net::{
        frames::Frame,
        links::{Heard, Links, outlet::Outlet, sorting::Frames},
        signatures::seals_for,
        workers::{handshake::WorkerPort, token::WorkerKey},
    },
    runtime::{clock, mailbox::ForMain, poller::Ready, resting::Rests, sending::Sending, shards::Shards},
    watchdog::{Watchdog, Wills, post::NewPosts},
};

/// How soon the protocol hears that the wall clock has been set.
const WALL_CLOCK_INTERVAL: Micros = 1_000_000;
/// Housekeeping that nothing has asked for joins a turn this often, and causes none.
const HOUSEKEEPING_INTERVAL: Micros = 10 * MILLISECOND;

/// Fields are dropped in this order: peers and clients hear of a failure before the disk is waited for.
pub struct Driver<'host> {
    host: &'host mut Host,
    /// The watchdog needs them too, so they are never held while the application's code runs.
    links: Arc<Mutex<Links<Frame>>>,
    detours: Arc<Mutex<Detours>>,
    wills: Wills,
    /// By the version of the layout in which each began.
    polls: BTreeMap<u32, CounterPoll>,
    until_saved: UntilSaved,
    rests: Rests,
    warming: Warming,
    /// Before compression and padding, which say nothing of the load.
    logged_bytes: u64,
    log_rate: LogRate,
    thrift: MallocTrim,
    knocking: Knocking,
    short_nodes: ShortNodes,
    /// The peers that have been heard in this boot, and whether each knew itself to be decommissioned.
    peers_heard: BTreeMap<NodeId, bool>,
    subscriptions: Subscriptions,
    leaving: Option<Leaving>,
    node: Node,
    shards: Shards,
    disk: Disk,
    wall_clock_due: Micros,
    /// From when a turn does the housekeeping, and by when there must be such a turn.
    housekeeping: (Micros, Micros),
    last_look_at_disk: Micros,
    // The rest are empty between turns, and kept for their capacity.
    ready: Vec<Ready>,
    heard: Vec<Heard<Frame>>,
    inputs: Vec<Input>,
    outputs: Vec<Output>,
}

impl<'host> Driver<'host> {
    pub fn boot(
        host: &'host mut Host,
        listener: std::net::TcpListener,
        mut disk: Disk,
        recovered: Recovered,
    ) -> Result<Driver<'host>, Fault> {
        if std::env::var_os("TIDEWATER_NO_IO_URING").is_none() {
            match disk.use_io_uring() {
                Ok(descriptor) => host.poller.watch_disk(descriptor)?,
                Err(error) => tracing::info!(%error, "io_uring is not used, so threads write the log"),
            }
        }
        let (config, shape, cores) = (&host.config, host.handle.shape(), host.cores);
        let boot = Boot {
            id: config.id,
            layout: Arc::new(shape.layout.clone()),
            router: host.handle.0.router.clone(),
            catalog: config.application.catalog().clone(),
            code: config.application.code().clone(),
            settings: config.settings.clone(),
            cores: cores.share,
            memory: host.memory,
            seed: getrandom::u64().expect("the system supplies randomness"),
        };
        let is_decommissioned = config.membership.tenancies.oustings.decommissioned.contains(&config.id);
        let recovered = Recovered { is_decommissioned, ..recovered };
        let (node, parts) = Node::recover_with(boot, recovered, host.handle.0.quarantine.clone())?;
        // A host with cores to spare has memory to spare too, and its first second of load need not be slow.
        if cores.has_spare {
            keep_memory_warm();
        } else {
            keep_memory_small();
        }
        let addresses = shape.places.iter().map(|place| place.listen).collect();
        let mut links =
            Links::new(config.id, config.key.clone(), addresses, listener, host.poller.registry()?, host.waker())?;
        links.learn_names(&shape.places);
        links.accept_workers(WorkerPort {
            node: config.id,
            handle: host.handle.clone(),
            key: WorkerKey::new(&config.key.secret),
            tls: config.key.tls.clone(),
            files: host.files.clone(),
        })?;

        let (router, channels) = (host.handle.0.router.clone(), links.channels());
        // The main thread decodes its own work where the socket has put it.
        if router.threads().len() > 1 {
            let thread_of = move |encoded: &[u8]| Frame::addressee_in(encoded).map(|it| router.thread_at(it));
            links.sort_with(Box::new(move |encoded| thread_of(encoded).filter(|&it| it != ThreadId::MAIN)));
        }
        let handle = host.handle.clone();
        let seals = seals_for(&config.key, move |node| Some(handle.shape().places.get(usize::from(node.0))?.host()));
        let detours = Arc::new(Mutex::new(Detours::new(config.id, &config.settings).sealed_with(seals)));

        let (links, posts) = (Arc::new(Mutex::new(links)), NewPosts::default());
        let watchdog = Watchdog {
            node: config.id,
            boot_id: host.boot_id(),
            clock: host.clock,
            memory: host.memory,
            handle: host.handle.clone(),
            catalog: config.application.catalog().clone(),
            quarantine: host.handle.0.quarantine.clone(),
            calls: host.async_side.calls.clone(),
            pulse: node.pulse.clone(),
            links: Arc::downgrade(&links),
            new_posts: posts.clone(),
            restart: host.restart.clone(),
        };
        watchdog.spawn()?;

        host.mailboxes().open_for(Some(host.boot_id()));
        host.mailboxes().of(ThreadId::MAIN).wake_with(host.boot_id(), host.waker());
        let wiring = |thread| {
            let outlet = Outlet::new(channels.clone(), thread == ThreadId::MAIN);
            host.wiring(thread, &posts, Sending::new(outlet, detours.clone(), host.handle.clone()))
        };
        let mut parts = host.handle.0.router.threads().zip(parts);
        let (main, part) = parts.next().expect("a node has a main thread");
        for (thread, part) in parts {
            Shards::spawn(part, [disk.reader(), disk.reader()], wiring(thread), Rests::of(cores))?;
        }
        Ok(Driver {
            shards: Shards::start(part, [disk.reader(), disk.reader()], wiring(main), host.poller.registry()?)?,
            detours,
            knocking: Knocking::new(host.config.id, host.clock.now()),
            host,
            links,
            wills: Wills::default(),
            polls: BTreeMap::new(),
            until_saved: UntilSaved::default(),
            rests: Rests::of(cores),
            warming: Warming::default(),
            logged_bytes: 0,
            log_rate: LogRate::default(),
            thrift: MallocTrim::default(),
            leaving: None,
            short_nodes: ShortNodes::default(),
            peers_heard: BTreeMap::new(),
            subscriptions: Subscriptions::default(),
            node,
            disk,
            wall_clock_due: 0,
            housekeeping: (0, 0),
            last_look_at_disk: 0,
            ready: vec![],
            heard: vec![],
            inputs: vec![],
            outputs: vec![],
        })
    }

    pub fn run(mut self) -> Result<(), Fault> {
        self.introduce_to_links()?;
        let mut due = 0;
        while !self.has_left() {
            due = self.turn(due)?;
        }
        // The process is about to end, and closing the disk could wait for a merge that nobody needs.
        std::mem::forget(self);
        Ok(())
    }

    /// Sleeps until `due` at the latest, does all that there is to do, and says when the next turn is due.
    ///
    /// A light node's turn has one or two messages and cold caches, so it looks at nothing that has not asked for that.
    fn turn(&mut self, due: Micros) -> Result<Micros, Fault> {
        let due = if self.shards.has_mail() { 0 } else { due };
        let now = self.rests.until(due, self.host.clock, |longest| self.host.poller.wait(longest, &mut self.ready))?;
        let was_notified = self.host.poller.was_notified();
        self.shards.begin_turn(now, &mut self.rests);
        if now >= self.wall_clock_due {
            self.wall_clock_due = now + WALL_CLOCK_INTERVAL;
            self.give(now, Input::WallClock { ahead: clock::wall_time().wrapping_sub(self.host.clock.now()) });
        }
        if was_notified || self.disk.has_completions() || now >= self.housekeeping.0 {
            self.read_disk(now)?;
        }
        self.last_look_at_disk = now;
        self.read_links(now)?;
        // The other threads get going before this one turns to its own shards.
        self.shards.post_envelopes();
        self.read_mail(now)?;
        if now >= self.housekeeping.0 || (was_notified && self.is_saving()) {
            self.keep_house(now)?;
        }

        let shards_due = self.shards.poll(&mut self.outputs)?.min(self.shards.send_envelopes());
        let mut outputs = std::mem::take(&mut self.outputs);
        outputs.drain(..).try_for_each(|output| self.carry_out(now, output))?;
        self.outputs = outputs;
        self.exchange_holdings(now);

        let sending_due = self.shards.write_links();
        let links_due = self.links.lock().write(now, &mut self.host.counters);
        Ok(self.housekeeping.1.min(shards_due).min(sending_due).min(links_due))
    }

    fn read_disk(&mut self, now: Micros) -> Result<(), Fault> {
        self.disk.take_done(&mut self.inputs)?;
        for input in self.inputs.drain(..) {
            if matches!(input, Input::Flushed { .. }) {
                self.node.note_look_at_disk(self.last_look_at_disk);
            }
            self.node.route(now, input, |thread, input| self.shards.deliver_before_poll(thread, input));
        }
        Ok(())
    }

    /// Has it done in this turn, or else in one that follows at once.
    fn ask_for_housekeeping(&mut self) {
        self.housekeeping = (0, 0);
    }

    #[cold]
    fn keep_house(&mut self, now: Micros) -> Result<(), Fault> {
        self.host.counters.bytes_flushed += self.disk.take_written_bytes();
        self.warming.watch(now, self.logged_bytes, self.host.cores);
        self.thrift.watch(now, self.host.memory);
        self.mind_saves(now)?;
        self.mind_disk_space(now);
        let due = self.knock_if_due(now).min(self.finish_polls(now));
        self.housekeeping = (due.min(now + HOUSEKEEPING_INTERVAL), due);
        Ok(())
    }

    fn give(&mut self, now: Micros, input: Input) {
        self.node.route(now, input, |thread, input| self.shards.deliver(thread, input));
    }

    fn send(&mut self, to: NodeId, frame: &Frame) {
        self.links.lock().send(to, frame, &mut self.host.counters);
    }

    fn send_to_all_others(&mut self, frame: &Frame) {
        let own = self.host.config.id;
        self.host.handle.shape().layout.node_ids().filter(|&node| node != own).for_each(|node| self.send(node, frame));
    }

    fn read_links(&mut self, now: Micros) -> Result<(), Fault> {
        let mut all_heard = std::mem::take(&mut self.heard);
        self.links.lock().read(now, &self.ready, &mut self.host.counters, &mut all_heard);
        let mut estranged = vec![];
        for heard in all_heard.drain(..) {
            if !matches!(heard, Heard::From(_, Frame::Message(_) | Frame::Work(..)) | Heard::For(..)) {
                self.ask_for_housekeeping();
            }
            if let Heard::From(sender, frame) = &heard
                && let Some(why) = self.objection_to(frame)
            {
                self.links.lock().part_from(now, *sender, &why);
                estranged.push(*sender);
            }
            match heard {
                Heard::From(sender, _) | Heard::For(_, Frames { from: sender, .. }) if estranged.contains(&sender) => {}
                Heard::From(sender, Frame::Message(_) | Frame::Work(..))
                | Heard::For(_, Frames { from: sender, .. })
                    if self.may_hold_a_false_history(sender) =>
                {
                    self.links.lock().knock(sender, &Frame::Hello, &mut self.host.counters)
                }
                Heard::For(thread, frames) => self.shards.deliver_frames(thread, frames),
                Heard::From(sender, Frame::Message(parcel @ Message::Parcel(_))) => {
                    self.take_parcel(now, sender, parcel)?
                }
                Heard::From(from, Frame::Message(message) | Frame::Work(_, message)) => {
                    self.take_message(now, from, message)?
                }
                Heard::Ousted { why, was_dialled } => self.take_ousting(now, why, was_dialled)?,
                Heard::Unconfirmed(peer) => self.links.lock().knock(peer, &Frame::Hello, &mut self.host.counters),
                Heard::Gone(peer) => self.give(now, Input::Gone(peer)),
                Heard::Lost(peer) => {
                    self.wills.carry_out(peer, &self.host.handle.0.quarantine, now);
                    self.give(now, Input::LinkLost(peer));
                }
                Heard::From(from, Frame::Will(will)) => self.wills.keep(from, will, now),
                Heard::From(_, Frame::Topology(shape)) | Heard::Herald(Frame::Topology(shape)) => {
                    self.adopt(now, *shape)?
                }
                Heard::From(sender, Frame::Hosts(news)) => self.take_host_news(now, sender, *news)?,
                Heard::Decommissioned(nodes) => self.boot_as_decommissioned(nodes)?,
                Heard::Boots { known, is_superseded } => self.take_boots(known, is_superseded)?,
                Heard::From(_, Frame::Hello | Frame::Stamp(_)) | Heard::Herald(_) => {}
                Heard::From(_, Frame::Restart { started }) => self.restart(now, self.host.config.id, started),
                Heard::From(from, Frame::AskHoldings) => self.subscribe_to_holdings(now, from),
                Heard::From(from, Frame::Holdings(holdings)) => self.take_holdings(from, holdings),
                Heard::From(from, Frame::AskCounters) => self.answer_poll_once_saved(from),
                Heard::From(from, Frame::Counters { counters, wall_time, saved_layout }) => {
                    let clock_ahead = Some(wall_time.wrapping_sub(clock::wall_time()) as i64);
                    self.count_answer(from, &Counters { clock_ahead, ..*counters }, saved_layout)
                }
            }
        }
        self.heard = all_heard;
        Ok(())
    }

    fn take_parcel(&mut self, now: Micros, sender: NodeId, parcel: Message) -> Result<(), Fault> {
        self.shards.sending().stir_detours();
        let mut next = self.detours.lock().receive(sender, parcel, now);
        while let Some(input) = next {
            if let Input::Echo { from, took } = input
                && from == sender
            {
                self.links.lock().note_round_trip(now, from, took);
            }
            match input {
                Input::Message { from, message } => self.take_message(now, from, message)?,
                input => self.give(now, input),
            }
            next = self.detours.lock().next_input();
        }
        Ok(())
    }

    fn take_message(&mut self, now: Micros, from: NodeId, message: Message) -> Result<(), Fault> {
        self.note_founding_by(now, &message)?;
        match message {
            Message::Space(message) => self.take_space_message(from, message),
            message if self.is_too_early_for(&message, now) => {}
            message => {
                let deliver = |thread, input| self.shards.deliver_before_poll(thread, input);
                self.node.route(now, Input::Message { from, message }, deliver)
            }
        }
        Ok(())
    }

    fn read_mail(&mut self, now: Micros) -> Result<(), Fault> {
        self.shards.collect_mail();
        self.shards.read_workers(&self.ready);
        while let Some(envelope) = self.shards.read_mail() {
            if !matches!(envelope, ForMain::Output(_)) {
                self.ask_for_housekeeping();
            }
            match envelope {
                ForMain::Output(output) => self.carry_out(now, output)?,
                ForMain::Failed(fault) => return Err(fault),
                ForMain::CounterPoll(reply) => self.join_poll(now, reply),
                ForMain::Adopt(shape, reply) => {
                    self.adopt(now, *shape)?;
                    // The coordinator's replies would reach every node within a second. New nodes find them all ready.
                    self.send_to_all_others(&Frame::Hello);
                    self.reply_once_saved(now, reply);
                }
                ForMain::NewHosts(moved) => self.take_new_hosts(now, moved),
                ForMain::Restart(nodes, reply) => {
                    nodes.into_iter().for_each(|(node, started)| self.restart(now, node, started));
                    reply.send(());
                }
            }
        }
        Ok(())
    }

    fn carry_out(&mut self, now: Micros, output: Output) -> Result<(), Fault> {
        if let Output::Send { message, .. } = &output {
            self.note_founding_by(now, message)?;
        }
        let Host { handle, counters, .. } = &mut *self.host;
        match output {
            Output::Send { to, message } => self.shards.sending().send(now, to, message),
            Output::Flush { .. } | Output::TrimLog { .. } | Output::Fetch { .. } | Output::Store { .. } => {
                self.give_to_disk(now, output)
            }
            Output::Dispose(garbage) => self.disk.dispose(garbage),
            Output::Event(Event::Decommissioned { nodes }) => {
                self.take_decommissioned(now, nodes.into_iter().collect())?
            }
            Output::Event(event) => events::record(event, &handle.shape().layout, counters),
            Output::Local { .. }
            | Output::Apply(_)
            | Output::CallOutside { .. }
            | Output::Respond { .. }
            | Output::Worker { .. } => {
                unreachable!("each thread sees to these itself")
            }
        }
        Ok(())
    }
}

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        self.host.mailboxes().open_for(None);
    }
}
