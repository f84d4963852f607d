//! Going round a bad link between two well nodes, by way of a third.
//!
//! The host passes every message through its node's [`Detours`], on the way out and on the way in. A [`route`] is
//! probed only as it is used, and for a second afterwards if no echo comes, so a node with nothing to send sleeps.
//!
//! Nothing here bears on safety. A change of route loses or reorders a few messages, as any link may. Where the host has
//! [`Signatures`], a relay can do no more than that, or deliver a message again.

mod bundle;
mod route;

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::{
    bundle::Bundle,
    route::{Probe, Route, Via},
};
use crate::{Class, Event, Input, Layout, Message, Micros, NodeId, Output, Settings, codec, message::ReplicaMessage};

/// What the [`Detours`] of two nodes send each other, directly or through one relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub from: NodeId,
    pub to: NodeId,
    content: Content,
    /// Probes of a link that seems well are in no hurry, and so cost no write of their own.
    pub(crate) may_wait: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Content {
    /// Encoded, so that the relay need not understand it, and so that parcels cannot nest.
    Message(Class, Bytes),
    Probe(Probe),
    /// It goes back the way that its probe came.
    Echo(Probe),
    /// A [`Bundle`] with its seal.
    Bundle(Class, Bytes, Bytes),
}

/// A host's means of proving where a message began. The two ends are its origin and its receiver.
pub trait Signatures: Send {
    /// The origin is this node.
    fn seal(&self, ends: (NodeId, NodeId), content: &[u8]) -> Bytes;
    /// The origin may not exist.
    fn is_genuine(&mut self, ends: (NodeId, NodeId), content: &[u8], seal: &[u8]) -> bool;
}

impl Parcel {
    /// Probes pass work, so that they time the link and not its queue.
    pub(crate) fn class(&self) -> Class {
        if let Content::Message(class, _) | Content::Bundle(class, ..) = self.content { class } else { Class::Urgent }
    }
}

/// One node's routes to the others.
pub struct Detours {
    id: NodeId,
    patience: Micros,
    routes: FxHashMap<NodeId, Route>,
    /// Quiet routes that wait for an echo. No message may come to begin their races.
    watched: Vec<NodeId>,
    outputs: VecDeque<Output>,
    seals: Option<Box<dyn Signatures>>,
    /// They are sealed at the end of the turn.
    bundles: Vec<Bundle>,
    /// The rest of the bundle that was received last.
    inputs: VecDeque<Input>,
}

impl Detours {
    pub fn new(id: NodeId, settings: &Settings) -> Detours {
        Detours {
            id,
            patience: settings.ping_interval(),
            routes: FxHashMap::default(),
            watched: vec![],
            outputs: VecDeque::new(),
            seals: None,
            bundles: vec![],
            inputs: VecDeque::new(),
        }
    }

    /// All nodes must have them, or none.
    pub fn sealed_with(self, seals: Option<Box<dyn Signatures>>) -> Detours {
        Detours { seals, ..self }
    }

    /// Whether [`steer`](Self::steer) may do anything but give the message back.
    pub fn may_steer(message: &Message) -> bool {
        may_go_round(message)
    }

    /// Gives the link on which to send the message, and what to send there, unless it is to be among the outputs.
    pub fn steer(&mut self, to: NodeId, message: Message, layout: &Layout, now: Micros) -> Option<(NodeId, Message)> {
        if !may_go_round(&message) {
            return Some((to, message));
        }
        let routes = self.routes.len();
        let route = self.routes.entry(to).or_insert_with(|| Route::new(self.patience));
        let before = route.via();
        let is_lone = route.is_quiet(now) && comes_with_a_repeat(&message);
        let probe = route.carry(is_sign_of_trouble(&message) || is_lone, routes, now);
        self.watched.extend((is_lone && !self.watched.contains(&to)).then_some(to));
        let via = route.via();
        if via != before {
            self.outputs.push_back(Output::Event(Event::Detour { to, via }));
            self.forgive_links_if_most_fail(now);
        }
        probe.into_iter().for_each(|probe| self.send_probes(to, probe, layout));
        match via {
            None => Some((to, message)),
            Some(relay) if self.seals.is_some() => {
                Bundle::add(&mut self.bundles, (to, relay), &message);
                None
            }
            Some(relay) => {
                Some((relay, self.wrap(to, Content::Message(message.class(), codec::encode(&message)), false)))
            }
        }
    }

    /// Takes what came on the link with `sender`. Gives what this node's threads must hear of it, or the first of that:
    /// the host then asks for the [`next_input`](Self::next_input).
    pub fn receive(&mut self, sender: NodeId, message: Message, now: Micros) -> Option<Input> {
        let Message::Parcel(parcel) = message else { return Some(Input::Message { from: sender, message }) };
        let (from, to, via) = (parcel.from, parcel.to, Some(sender).filter(|&it| it != parcel.from));
        if to != self.id {
            // Only from its origin, and only straight to its end, so nothing can circle.
            self.outputs.extend(via.is_none().then_some(Output::Send { to, message: Message::Parcel(parcel) }));
            return None;
        }
        match parcel.content {
            Content::Message(_, bytes) => {
                let is_believed = |message: &Message| may_go_round(message) && self.seals.is_none();
                Some(Input::Message { from, message: codec::decode(&bytes).ok().filter(is_believed)? })
            }
            Content::Bundle(_, bytes, seal) => {
                self.seals.as_mut()?.is_genuine((from, to), &bytes, &seal).then_some(())?;
                let messages = Bundle::open(&bytes).filter(may_go_round);
                self.inputs.extend(messages.map(|message| Input::Message { from, message }));
                self.next_input()
            }
            Content::Probe(probe) => {
                self.send(from, via, Content::Echo(probe), parcel.may_wait);
                // The peer doubts the link, and will want an answer by it.
                if via.is_some()
                    && self.routes.entry(from).or_insert_with(|| Route::new(self.patience)).is_quiet(now)
                    && !self.watched.contains(&from)
                {
                    self.watched.push(from);
                }
                None
            }
            Content::Echo(probe) => {
                self.routes.get_mut(&from)?.take_echo(via, probe, now);
                Some(Input::Echo { from, took: now.checked_sub(probe.sent)? })
            }
        }
    }

    pub fn next_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    /// Probes the quiet routes that are in doubt. Says when it is next due, unless a message is steered or received.
    pub fn poll(&mut self, layout: &Layout, now: Micros) -> Micros {
        let (mut watched, mut due) = (std::mem::take(&mut self.watched), Micros::MAX);
        watched.retain(|&to| {
            let Some(route) = self.routes.get_mut(&to).filter(|_| layout.has_node(to)) else { return false };
            let probe = (route.is_quiet(now) || route.next_race(now).is_some()).then(|| route.probe_if_due(now));
            let next = route.next_race(now);
            probe.flatten().into_iter().for_each(|probe| self.send_probes(to, probe, layout));
            due = next.into_iter().fold(due, Micros::min);
            next.is_some()
        });
        self.watched = watched;
        due
    }

    /// What else the host must send or report. It asks after steering, receiving and polling, before it writes to its links.
    pub fn next_output(&mut self) -> Option<Output> {
        if let Some(seals) = &self.seals {
            for Bundle { ends: (to, relay), class, bytes } in std::mem::take(&mut self.bundles) {
                let seal = seals.seal((self.id, to), &bytes);
                let message = self.wrap(to, Content::Bundle(class, bytes.into(), seal), false);
                self.outputs.push_back(Output::Send { to: relay, message });
            }
        }
        self.outputs.pop_front()
    }

    /// How many nodes are reached through a relay.
    pub fn count(&self) -> usize {
        self.routes.values().filter(|route| route.via().is_some()).count()
    }

    /// The fault is then probably in this node, and says nothing of how soon any one link can be trusted again.
    fn forgive_links_if_most_fail(&mut self, now: Micros) {
        let failing = self.routes.values().filter(|route| route.has_lost_a_race_lately(now)).count();
        if failing > (self.routes.len() / 2).max(1) {
            self.routes.values_mut().for_each(Route::forgive_relapses);
        }
    }

    /// The direct link always gets one. So does the relay in use, and if the route is late, another that races it.
    fn send_probes(&mut self, to: NodeId, probe: Probe, layout: &Layout) {
        let route = &self.routes[&to];
        let (in_use, is_late) = (route.via(), route.is_late(probe.sent));
        let rival = if is_late { self.choose_relay(to, probe, layout).filter(|&it| Some(it) != in_use) } else { None };
        self.send(to, None, Content::Probe(probe), !is_late);
        for relay in in_use.into_iter().chain(rival) {
            self.send(to, Some(relay), Content::Probe(probe), false);
        }
    }

    /// Each race tries another, of those on a third machine to which this node's own link is in order.
    fn choose_relay(&self, to: NodeId, probe: Probe, layout: &Layout) -> Option<NodeId> {
        // The thread that sends may have heard of a growth first.
        layout.has_node(to).then_some(())?;
        let machine = |node| layout.node(node).machine;
        let is_fit = |&relay: &NodeId| {
            ![machine(self.id), machine(to)].contains(&machine(relay))
                && self.routes.get(&relay).is_none_or(|route| route.via().is_none() && !route.is_lost(probe.sent))
        };
        let mut dice = fastrand::Rng::with_seed(probe.sent);
        let (first, count) = (dice.usize(..layout.nodes.len()), layout.nodes.len());
        (first..first + count).map(|number| NodeId((number % count) as _)).find(is_fit)
    }

    fn send(&mut self, to: NodeId, via: Via, content: Content, may_wait: bool) {
        self.outputs.push_back(Output::Send { to: via.unwrap_or(to), message: self.wrap(to, content, may_wait) });
    }

    fn wrap(&self, to: NodeId, content: Content, may_wait: bool) -> Message {
        Message::Parcel(Box::new(Parcel { from: self.id, to, content, may_wait }))
    }
}

/// A shard's replicas have a way round already, since either follower makes a quorum. So the bulk of the traffic is never
/// carried twice, and no relay stands between a failure and the pings and votes that deal with it.
///
/// That is true of Raft alone. A recovery election needs every voter, and the coordinator's answer. And four
/// voters may need a relay for their votes, which they then send as ballots. So may a pair, to commit a third voter's return.
fn may_go_round(message: &Message) -> bool {
    let is_raft =
        matches!(message, Message::RaftBatch(_) | Message::ForReplica { message: ReplicaMessage::Raft(_), .. });
    !is_raft && !matches!(message, Message::Ping(_) | Message::Pong(_) | Message::Parcel(_))
}

/// These are few, and are sent only while a replica misses another or a disk is short. So they do not wait for enough
/// company to earn a probe.
fn is_sign_of_trouble(message: &Message) -> bool {
    matches!(
        message,
        Message::ForReplica { message: ReplicaMessage::Report(_) | ReplicaMessage::AskReport, .. } | Message::Space(_)
    )
}

/// Whoever sends work again also asks where its shard is. On a quiet link, that would take seconds to earn a probe.
fn comes_with_a_repeat(message: &Message) -> bool {
    matches!(message, Message::Locate(_))
}
