//! Keeps a cluster's processes running, and `cluster.json` true, until told to stop.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::{Duration, Instant},
};

use nix::sys::signal::Signal;
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};

use super::{
    child::{Child, Logs},
    joining, log_rotation,
    roster::{Roster, watch_plan},
    say,
};
use crate::{
    ClusterInfo, Error,
    cluster::{ClusterFile, Folder, Plan, Stage},
};

/// How long a process has to end by itself, before it is killed.
const GRACE: Duration = Duration::from_secs(5);
/// A node or a worker waits for its outside calls, which may take a minute each. Otherwise it ends within seconds, even if stuck.
const GRACE_OF_CALLERS: Duration = Duration::from_secs(150);
const PUBLISH_AGAIN_AFTER: Duration = Duration::from_millis(500);

enum Event {
    Ready,
    ChildChanged,
    Planned(Box<Plan>),
    /// Another machine has told of a founded cluster.
    Found(Result<Box<Plan>, Error>),
    Stop,
}

/// Dropping it stops every child.
pub struct Supervisor {
    pub folder: Folder,
    /// The id of the cluster whose nodes it runs.
    pub cluster: String,
    pub cluster_file: Option<ClusterFile>,
    pub roster: Roster,
    /// The nodes come first and then the workers, in the order of `info`.
    pub children: Vec<Child>,
    pub info: ClusterInfo,
    pub restarts: bool,
    pub logs: Logs,
}

impl Supervisor {
    pub fn run(mut self, wait_until_ready: impl FnOnce() + Send + 'static) -> Result<(), Error> {
        let (sender, events) = mpsc::sync_channel(16);
        forward_signals(sender.clone())?;
        self.children.iter_mut().rev().try_for_each(|child| child.start(&self.folder, self.logs))?;
        let (folder, plans) = (self.folder.clone(), sender.clone());
        thread::spawn(move || watch_plan(&folder, |plan| plans.send(Event::Planned(Box::new(plan))).is_ok()));
        let logs = self.folder.path().join("logs");
        thread::spawn(move || log_rotation::keep_rotating(&logs));
        if let Some(file) = self.cluster_file.clone() {
            let (folder, sender) = (self.folder.clone(), sender.clone());
            let take = move |found: Result<Plan, Error>| sender.send(Event::Found(found.map(Box::new))).is_ok();
            thread::spawn(move || joining::keep_looking(&file, &folder, take));
        }
        thread::spawn(move || {
            wait_until_ready();
            sender.send(Event::Ready).ok();
        });

        let (mut is_ready, mut is_outdated) = (false, false);
        loop {
            let mut has_news = false;
            match self.next_event(&events, is_outdated) {
                Some(Event::Stop) => return Ok(()),
                Some(Event::Ready) => {
                    // It may have overtaken the news of the plan.
                    self.folder.plan().into_iter().for_each(|plan| _ = self.follow(&plan));
                    self.restart_due();
                    self.publish()?;
                    self.announce();
                    is_ready = true;
                }
                Some(Event::ChildChanged) => self.reap(is_ready)?,
                Some(Event::Planned(plan)) => has_news = self.follow(&plan),
                Some(Event::Found(plan)) => has_news = self.join(&*plan?)?,
                None => {}
            }
            if (self.restart_due() || has_news || is_outdated) && is_ready {
                // A full disk is no reason to stop the cluster.
                let published = self.publish();
                if !is_outdated && let Err(error) = &published {
                    say(format_args!("cluster.json is out of date: {error}"));
                }
                is_outdated = published.is_err();
            }
        }
    }

    fn announce(&self) {
        let (nodes, file) = (self.info.nodes.len(), self.folder.path().join(ClusterInfo::FILE_NAME));
        say(format_args!("ready: {nodes} nodes, with their addresses and tokens in {}", file.display()));
        let own = self.folder.plan().ok().and_then(|plan| plan.local_nodes().find_map(|(_, it)| plan.ingress_url(it)));
        say(format_args!("the console is at {}/console", own.as_ref().unwrap_or(&self.info.ingress[0])));
    }

    /// Takes up the plan of a founded cluster. Nodes that run another draft are ended, and the cluster's own are started.
    fn join(&mut self, plan: &Plan) -> Result<bool, Error> {
        if plan.cluster == self.cluster {
            self.folder.save_founded(&plan.shape())?;
            return Ok(false);
        }
        // No node can mark the draft as founded while this is held.
        let _held = self.folder.lock()?;
        let draft = self.folder.plan()?;
        if draft.stage != Stage::Draft {
            return Ok(false);
        }
        say(format_args!("the cluster {} exists; joining it, in its own layout", plan.cluster));
        let nodes = self.info.nodes.len();
        self.end_children(nodes, Signal::SIGKILL);
        self.children.drain(..nodes);
        self.info.nodes.clear();
        self.folder.set_draft_aside(&draft)?;
        self.folder.save_plan(plan)?;
        self.cluster.clone_from(&plan.cluster);
        Ok(self.follow(plan))
    }

    /// Says whether the cluster has grown in a way that `cluster.json` should show.
    fn follow(&mut self, plan: &Plan) -> bool {
        // It was read before the draft was given up.
        if plan.cluster != self.cluster {
            return false;
        }
        let known = self.info.nodes.len();
        self.roster.reclaim_ports(plan, known);
        for node in self.roster.nodes(plan, known) {
            say(format_args!("the layout has changed; starting {}", node.name));
            let mut child = Child::node(node.name.clone(), node.command.clone());
            child.start_at = Some(Instant::now());
            self.children.insert(self.info.nodes.len(), child);
            self.info.nodes.push(node);
        }
        let known = self.info.clone();
        (self.info.ingress, self.info.worker_addresses) = (plan.ingress_urls(), plan.worker_addresses());
        self.info != known
    }

    /// `None` when a restart is due, or another try at writing `cluster.json`.
    fn next_event(&self, events: &Receiver<Event>, is_outdated: bool) -> Option<Event> {
        let next_try = is_outdated.then(|| Instant::now() + PUBLISH_AGAIN_AFTER);
        match self.children.iter().filter_map(|child| child.start_at).chain(next_try).min() {
            Some(due) => events.recv_timeout(due.saturating_duration_since(Instant::now())).ok(),
            None => Some(events.recv().unwrap_or(Event::Stop)),
        }
    }

    /// A child that gives up before the cluster is ready has met something that only the operator can mend.
    fn reap(&mut self, is_ready: bool) -> Result<(), Error> {
        for child in &mut self.children {
            let Some(status) = child.reap() else { continue };
            if !is_ready && status.code().is_some() {
                return Err(child.failure(&self.folder, self.logs, status));
            }
            let next = if self.restarts { "starting it again" } else { "leaving it down" };
            say(format_args!("{} ended ({status}); {next}", child.name));
            if self.restarts {
                child.schedule_restart(Some(status));
            }
        }
        Ok(())
    }

    /// Says whether any child has a new pid.
    fn restart_due(&mut self) -> bool {
        let (now, mut any) = (Instant::now(), false);
        for child in self.children.iter_mut().filter(|child| child.start_at.is_some_and(|due| due <= now)) {
            match child.start(&self.folder, self.logs) {
                Ok(()) => any = true,
                Err(error) => {
                    say(format_args!("cannot start {} again yet: {error}", child.name));
                    child.schedule_restart(None);
                }
            }
        }
        any
    }

    fn publish(&mut self) -> Result<(), Error> {
        self.info.nodes.iter_mut().zip(&self.children).for_each(|(node, child)| node.pid = child.pid);
        let after_nodes = &self.children[self.info.nodes.len()..];
        self.info.workers.iter_mut().zip(after_nodes).for_each(|(worker, child)| worker.pid = child.pid);
        self.folder.save_worker_access(&crate::worker::Access::of(&self.info))?;
        self.folder.publish(&self.info)
    }

    /// Says whether the first `count` children have ended within the grace period.
    fn end_children(&mut self, count: usize, signal: Signal) -> bool {
        let children = &mut self.children[..count];
        // A paused process acts on no other signal until it is woken.
        for signal in [signal, Signal::SIGCONT] {
            children.iter().for_each(|child| child.signal(signal));
        }
        self.await_ends(count, GRACE, || false)
    }

    fn await_ends(&mut self, count: usize, patience: Duration, mut is_hurried: impl FnMut() -> bool) -> bool {
        let began = Instant::now();
        while self.children[..count].iter_mut().any(|child| child.reap().is_none() && child.is_running()) {
            if began.elapsed() > patience || is_hurried() {
                return false;
            }
            thread::sleep(Duration::from_millis(5));
        }
        true
    }

    fn await_slow_callers(&mut self, count: usize, who: &str) -> bool {
        let Ok(mut signals) = Signals::new([SIGINT, SIGTERM]) else { return false };
        say(format_args!("the {who} are finishing their work; a second Ctrl-C kills them, and may fail outside calls"));
        self.await_ends(count, GRACE_OF_CALLERS, || signals.pending().next().is_some())
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.folder.unpublish().unwrap_or_else(|error| say(format_args!("{error}")));
        // Companions go last, since nodes may be calling them.
        let (nodes, all) = (self.info.nodes.len(), self.children.len());
        // When a whole cluster stops, a load balancer has nowhere to go, and so needs no notice.
        let signal = if self.cluster_file.is_some() { Signal::SIGTERM } else { Signal::SIGINT };
        let callers = (nodes + self.info.workers.len()).min(all);
        if !self.end_children(nodes, signal) && !self.await_slow_callers(nodes, "nodes") {
            self.end_children(nodes, Signal::SIGKILL);
        } else if self.cluster_file.is_some()
            // They may hold the calls of other machines' nodes.
            && !self.end_children(callers, Signal::SIGTERM)
            && !self.await_slow_callers(callers, "workers")
        {
            self.end_children(callers, Signal::SIGKILL);
        }
        if !self.end_children(all, Signal::SIGTERM) && !self.end_children(all, Signal::SIGKILL) {
            say(format_args!("some processes were killed but have not ended yet; a disk may be stuck"));
        }
    }
}

fn forward_signals(events: SyncSender<Event>) -> Result<(), Error> {
    let mut signals = Signals::new([SIGCHLD, SIGINT, SIGTERM]).map_err(Error::System)?;
    let as_event = |signal| if signal == SIGCHLD { Event::ChildChanged } else { Event::Stop };
    thread::spawn(move || signals.forever().try_for_each(|signal| events.send(as_event(signal))));
    Ok(())
}
