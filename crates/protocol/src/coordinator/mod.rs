//! The coordinator: it watches the nodes, orders moves, and keeps the descriptors and the reports of incidents.
//!
//! No request passes through it and no fate depends on it. It hears from each node twice a second, whatever the load.

mod attendance;
mod incidents;
mod leaders;
mod placement;
mod recoveries;
mod reporter;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
pub use incidents::{Absence, AbsenceCause, Incident, Stall};
pub use reporter::Reporter;
use serde::{Deserialize, Serialize};

use self::{
    attendance::{ABSENCES_KEPT, Attendance},
    placement::Health,
    recoveries::Sightings,
};
use crate::{
    Aim, Incarnation, Message, NodeId, Point, Response, ShardId, ShardRequest, codec,
    context::Context,
    message::{Bookmark, ClientId, LeaderMessage, Order, Registration, ReplicaMessage, Status, StatusReply},
    shard::Leader,
    speculation::ShardDescriptor,
    tallies::{Tally, TallyId},
};

/// One row of the coordinator's shard.
#[derive(Serialize, Deserialize)]
enum Note {
    ShardDescriptor(ShardDescriptor),
    Tally(TallyId, Tally),
    Drained(BTreeSet<NodeId>),
    Grown(u32, Bytes),
    /// The boot id that a node last had.
    Boot(NodeId, u64),
    Absence(u64, Absence),
    Led(ShardId, Incarnation, NodeId),
    /// How far a shard has committed, which shows when all its logs are old. From runtime version 23 on.
    Committed(Point),
}

pub struct Coordinator {
    pub incarnation: Incarnation,
    health: Health,
    tallies: BTreeMap<TallyId, Tally>,
    sightings: Sightings,
    attendance: Attendance,
    leaders: BTreeMap<(ShardId, Incarnation), NodeId>,
    /// The newest version of the layout that was proposed, and the proposal that won it.
    grown: (u32, Bytes),
    /// The version of the descriptors that has been noted.
    noted: u64,
    noted_commits: BTreeMap<ShardId, Point>,
    /// How many drains, undrains and decommissions this incarnation has taken.
    drains: u64,
}

impl Coordinator {
    pub fn new(leader: &mut Leader, context: &mut Context) -> Coordinator {
        let (mut health, mut tallies, mut grown) = (Health::new(context), BTreeMap::new(), Default::default());
        let (mut attendance, mut leaders) = (Attendance::default(), BTreeMap::new());
        let mut noted_commits = BTreeMap::new();
        let state_machine = leader.state_machine();
        let slots = state_machine.slots(&context.layout);
        let (rows, _) = state_machine.rows.page(slots, &[], &[], usize::MAX, &mut context.store);
        for (_, note) in rows {
            match context.store.decoded(ShardId::COORDINATOR, codec::decode(&note)) {
                Some(Note::ShardDescriptor(descriptor)) if !descriptor.fits(&context.layout) => {
                    context.store.reject(ShardId::COORDINATOR, "a note names an unknown shard or node".into());
                }
                Some(Note::ShardDescriptor(descriptor)) => context.fates.learn_common_descriptor(descriptor),
                Some(Note::Tally(id, tally)) => drop(tallies.insert(id, tally)),
                Some(Note::Drained(nodes)) => health.drained = nodes,
                Some(Note::Grown(layout_version, proposal)) => grown = (layout_version, proposal),
                Some(Note::Boot(node, boot)) => attendance.load_boot(node, boot),
                Some(Note::Absence(number, absence)) => attendance.load_absence(number, absence),
                Some(Note::Led(shard, incarnation, node)) => drop(leaders.insert((shard, incarnation), node)),
                Some(Note::Committed(point)) if context.layout.has_shard(point.shard) => {
                    context.fates.learn_durable(point);
                    noted_commits.insert(point.shard, point);
                }
                Some(Note::Committed(_)) | None => {}
            }
        }
        Coordinator {
            incarnation: leader.incarnation(),
            health,
            tallies,
            sightings: Sightings::default(),
            attendance,
            leaders,
            grown,
            noted: 0,
            noted_commits,
            drains: 0,
        }
    }

    fn note(note: Note, leader: &mut Leader, context: &mut Context) {
        let key = match &note {
            Note::ShardDescriptor(descriptor) => codec::encode(&(0, descriptor.shard)),
            Note::Tally(id, _) => codec::encode(&(1, id)),
            Note::Drained(_) => codec::encode(&2),
            Note::Grown(..) => codec::encode(&3),
            Note::Boot(node, _) => codec::encode(&(4, node)),
            Note::Absence(number, _) => codec::encode(&(5, number % ABSENCES_KEPT)),
            Note::Led(shard, incarnation, _) => codec::encode(&(6, shard, incarnation)),
            Note::Committed(point) => codec::encode(&(7, point.shard)),
        };
        leader.note(key, codec::encode(&note), context);
    }

    pub fn tick(&mut self, leader: &mut Leader, context: &mut Context) {
        self.note_gossip(leader, context);
        for (shard, order) in self.health.tick(context) {
            context.send_to_leader(shard, LeaderMessage::Order(order));
        }
        self.attendance.tick(&self.health, context);
        self.attendance.take_unsaved().into_iter().for_each(|note| Self::note(note, leader, context));
    }

    fn note_gossip(&mut self, leader: &mut Leader, context: &mut Context) {
        let gossip: Vec<ShardDescriptor> = context.fates.changes_since(self.noted).cloned().collect();
        self.noted = context.fates.version();
        for descriptor in gossip {
            let ShardDescriptor { shard, incarnation, leader: node, .. } = descriptor;
            if incarnation > 0 && self.leaders.insert((shard, incarnation), node).is_none() {
                Self::note(Note::Led(shard, incarnation, node), leader, context);
            }
            Self::note(Note::ShardDescriptor(descriptor), leader, context);
        }
    }

    fn note_commit(&mut self, shard: ShardId, leader: &mut Leader, context: &mut Context) {
        if let Some(point) = context.fates.frontier(shard)
            && shard != ShardId::COORDINATOR
            && self.noted_commits.insert(shard, point) != Some(point)
        {
            Self::note(Note::Committed(point), leader, context);
        }
    }

    /// The answer waits for the log, so it is never forgotten, and never comes from a coordinator that was replaced.
    pub fn register(&mut self, from: NodeId, asked: Registration, leader: &mut Leader, context: &mut Context) {
        let shard = asked.descriptor.shard;
        context.fates.learn_common_descriptor(asked.descriptor);
        self.note_gossip(leader, context);
        context.tell_frontiers(from, [shard], shard);
        let saved = Registration { descriptor: context.fates.descriptor(shard).clone(), boot_ids: asked.boot_ids };
        let message = ReplicaMessage::Registered(Box::new(saved));
        leader.send_once_saved(from, Message::ForReplica { shard, message }, context);
    }

    pub fn hear(&mut self, from: NodeId, status: Status, leader: &mut Leader, context: &mut Context) {
        self.health.hear(from, &status, context);
        self.attendance.hear(from, &status, context.wall_time());
        status.descriptors.iter().for_each(|led| self.note_commit(led.shard, leader, context));
        status.descriptors.into_iter().for_each(|descriptor| context.fates.learn_common_descriptor(descriptor));
        let is_new = |shard: &ShardId| {
            context.fates.descriptor(*shard).incarnation == 0 && !context.settings.is_restored(*shard)
        };
        let may_found: Vec<ShardId> = status.empty.into_iter().filter(is_new).collect();
        let is_binding = !may_found.is_empty() || !status.tallies.is_empty();
        let (descriptors, bookmark) = self.changes_since(status.bookmark, context);
        let reply = StatusReply {
            boot: status.boot,
            thread: status.thread,
            may_found,
            descriptors,
            bookmark,
            tallied: status.tallied,
        };
        let reply = Message::StatusReply(reply);
        for (id, tally) in status.tallies {
            let ended = tally.ended.map(|time| context.wall_time().saturating_sub(status.sent.saturating_sub(time)));
            let held = self.tallies.entry(id).or_default();
            if held.raise_to(self.sightings.time(id, Tally { ended, ..tally }, context.now)) {
                Self::note(Note::Tally(id, *held), leader, context);
            }
        }
        self.sightings.note(&status.served, context.now);
        if is_binding { leader.send_once_saved(from, reply, context) } else { context.send(from, reply) }
    }

    fn changes_since(&self, bookmark: Bookmark, context: &Context) -> (Vec<ShardDescriptor>, Bookmark) {
        let told = if bookmark.coordinator == self.incarnation { bookmark.version } else { 0 };
        let changes = context.fates.changes_since(told).filter(|descriptor| !descriptor.is_expected());
        (changes.cloned().collect(), Bookmark { coordinator: self.incarnation, version: context.fates.version() })
    }

    pub fn decommission(&mut self, nodes: Vec<NodeId>, leader: &mut Leader, context: &mut Context) {
        if !nodes.iter().all(|node| self.health.drained.contains(node)) {
            self.health.drained.extend(&nodes);
            Self::note(Note::Drained(self.health.drained.clone()), leader, context);
        }
        context.send_to_leader(ShardId::COORDINATOR, LeaderMessage::Order(Order::Decommission(nodes)));
    }

    pub fn answer(&mut self, client: ClientId, request: ShardRequest, leader: &mut Leader, context: &mut Context) {
        let aim = Aim { home: ShardId::COORDINATOR, incarnation: self.incarnation, execution: self.drains };
        if matches!(request, ShardRequest::AimedDrain { .. }) && request.lacks_aim(aim) {
            return leader.vouch(client, Response::TakeAim(aim), context);
        }
        let request = request.without_need_of_aim();
        self.drains += u64::from(matches!(request, ShardRequest::Drain { .. } | ShardRequest::Decommission { .. }));
        let decommissioned = &context.fates.descriptor(ShardId::COORDINATOR).members.decommissioned;
        let is_gone = |node| decommissioned.contains(node);
        let response = match request {
            ShardRequest::Drain { ref nodes, drained: false } if nodes.iter().any(is_gone) => Response::Conflict,
            ShardRequest::Decommission { ref nodes } if nodes.iter().all(is_gone) => Response::Done,
            ShardRequest::Decommission { nodes } if nodes.iter().all(|&node| context.layout.has_node(node)) => {
                self.decommission(nodes, leader, context);
                Response::Running
            }
            ShardRequest::Recoveries => Response::Recoveries(recoveries::summarise(&self.tallies, &context.fates)),
            ShardRequest::Incidents => {
                let recoveries = recoveries::summarise(&self.tallies, &context.fates);
                Response::Incidents(incidents::gather(&self.attendance.absences(), &recoveries, &self.leaders))
            }
            ShardRequest::Drain { nodes, drained } if nodes.iter().all(|&node| context.layout.has_node(node)) => {
                self.health.drained.retain(|other| !nodes.contains(other));
                self.health.drained.extend(nodes.into_iter().filter(|_| drained));
                Self::note(Note::Drained(self.health.drained.clone()), leader, context);
                Response::Done
            }
            ShardRequest::Drained => Response::Drained(self.health.drained.iter().copied().collect()),
            ShardRequest::Grow { layout_version, proposal } => {
                if layout_version > self.grown.0 {
                    self.grown = (layout_version, proposal.clone());
                    Self::note(Note::Grown(layout_version, proposal), leader, context);
                }
                Response::Answer(Ok(self.grown.1.clone()))
            }
            ShardRequest::LayoutAfter(known) if known < self.grown.0 => Response::Answer(Ok(self.grown.1.clone())),
            ShardRequest::LayoutAfter(_) => Response::Done,
            _ => Response::NotFound,
        };
        leader.vouch(client, response, context);
    }
}
