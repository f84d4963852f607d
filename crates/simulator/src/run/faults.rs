//! The faults that strike at random, and their mending.

use tidewater_protocol::{MILLISECOND, Micros, NodeId, Request, SECOND, ShardId, ShardRequest};

use super::{Plan, Run, shape::draw_weather};
use crate::{Flaw, Handicap, Link, Occasion, Workload};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Crash,
    /// Stalls a shard's disks for a moment and then crashes all its replicas, so that it surely loses work.
    LoseUnsavedWork,
    CrashOnOccasion,
    Pause,
    PauseThread,
    Partition,
    /// Cuts a leader off from its followers alone, so that it goes on handing out doomed results.
    StrandLeader,
    /// Cuts or slows one link, and leaves the ways round it open.
    SpoilLink,
    StallDisk,
    /// A slow disk, a starved or stuck thread, or a slow or lossy network, on a node that stays up.
    SlowDown,
    FillDisk,
    FailReads,
    DamageTable,
    /// These two are no faults, but they move replicas and leaders while there is work in flight.
    Drain,
    Rebalance,
    JumpClock,
    FalseHint,
    DelayOutsideCalls,
    ChangeWeather,
}

/// The later half of a fault.
pub(super) enum Sequel {
    Crash(Vec<NodeId>),
    Reprieve(Vec<NodeId>),
    Resume(Vec<NodeId>),
    OpenLinks(Vec<NodeId>, Vec<NodeId>),
    MendLink(NodeId, NodeId),
    ReleaseFlushes(Vec<NodeId>),
    MendDisk(NodeId),
    MergeTables(NodeId, ShardId),
    SpeedUp(Vec<NodeId>),
    Undrain(Vec<NodeId>),
    ReleaseOutsideCalls(Vec<NodeId>),
}

impl Fault {
    /// Those that lose work are listed more than once.
    pub const MENU: [Fault; 25] = [
        Fault::Crash,
        Fault::Crash,
        Fault::Crash,
        Fault::LoseUnsavedWork,
        Fault::LoseUnsavedWork,
        Fault::CrashOnOccasion,
        Fault::CrashOnOccasion,
        Fault::Pause,
        Fault::PauseThread,
        Fault::Partition,
        Fault::StrandLeader,
        Fault::StrandLeader,
        Fault::SpoilLink,
        Fault::StallDisk,
        Fault::SlowDown,
        Fault::SlowDown,
        Fault::FillDisk,
        Fault::FailReads,
        Fault::DamageTable,
        Fault::Drain,
        Fault::Rebalance,
        Fault::JumpClock,
        Fault::FalseHint,
        Fault::DelayOutsideCalls,
        Fault::ChangeWeather,
    ];
}

impl<W: Workload> Run<W> {
    pub(super) fn strike(&mut self, fault: Fault) {
        self.cluster.note(|_| format!("fault: {fault:?}"));
        let (shard, victims) = self.choose_victims();
        let victim = self.dice.pick(&victims);
        match fault {
            Fault::Crash => self.follow_up(Sequel::Crash(victims)),
            Fault::LoseUnsavedWork => {
                self.lose_unsaved_work(shard);
                // A rollback lasts a flush, so a crash would seldom meet one by chance.
                if self.dice.chance(0.3) {
                    self.lie_in_wait(Occasion::Rollback);
                }
            }
            Fault::CrashOnOccasion => {
                let occasion = self.dice.pick(&Occasion::ALL);
                self.lie_in_wait(occasion);
            }
            Fault::Pause => {
                victims.iter().for_each(|&node| self.cluster.pause(node));
                self.mend_later(Sequel::Resume(victims));
            }
            Fault::PauseThread => {
                victims.iter().for_each(|&node| self.cluster.pause_thread(node, shard));
                self.mend_later(Sequel::Resume(victims));
            }
            Fault::Partition => {
                let others = self.cluster.nodes().into_iter().filter(|node| !victims.contains(node)).collect();
                self.separate(victims, others);
            }
            Fault::StrandLeader => {
                self.separate(self.cluster.leader(shard).into_iter().collect(), self.cluster.followers(shard));
            }
            Fault::SpoilLink => self.spoil_link(victim),
            Fault::StallDisk => {
                victims.iter().for_each(|&node| self.cluster.hold_flushes(node));
                self.mend_later(Sequel::ReleaseFlushes(victims));
            }
            Fault::SlowDown => self.slow_down(victims),
            Fault::FillDisk => {
                self.cluster.set_disk_full(victim, true);
                self.mend_later(Sequel::MendDisk(victim));
            }
            Fault::FailReads => {
                self.cluster.set_reads_failing(victim, true);
                self.mend_later(Sequel::MendDisk(victim));
            }
            Fault::DamageTable => {
                self.bad_disks.damage_table(&mut self.cluster, victim, shard);
                self.mend_later(Sequel::MergeTables(victim, shard));
            }
            Fault::Drain => {
                self.send(drain(victims.clone(), true));
                self.plan(3 * SECOND, Plan::FollowUp(Sequel::Undrain(victims)));
            }
            Fault::Rebalance => self.send(Request::Rebalance),
            Fault::JumpClock => {
                let jump = self.dice.magnitude(MILLISECOND..=3600 * SECOND);
                self.cluster.jump_clock(victim, jump);
                if jump.is_multiple_of(3) {
                    self.cluster.coverage.mark("clock jumped past the retention");
                    self.cluster.jump_clock(victim, 2 * self.cluster.settings().retention);
                }
                // A timer is late by as much as clocks are wrong, so these must stay well within the healing's timeout.
                let shift = (jump % (4 * SECOND)) as i64;
                self.cluster.shift_wall_clock(victim, if jump.is_multiple_of(2) { shift } else { -shift });
            }
            Fault::FalseHint => {
                self.cluster.nodes().into_iter().for_each(|node| self.cluster.hint_link_lost(node, victim))
            }
            Fault::DelayOutsideCalls => {
                self.cluster.nodes().into_iter().for_each(|node| self.cluster.hold_outside_calls(node));
                self.mend_later(Sequel::ReleaseOutsideCalls(self.cluster.nodes()));
            }
            Fault::ChangeWeather => self.change_weather(),
        }
    }

    pub(super) fn follow_up(&mut self, sequel: Sequel) {
        let cluster = &mut self.cluster;
        match sequel {
            Sequel::Crash(nodes) if self.dice.chance(0.5) => nodes.into_iter().for_each(|node| cluster.kill(node)),
            Sequel::Crash(nodes) => nodes.into_iter().for_each(|node| cluster.crash(node)),
            Sequel::Reprieve(nodes) => nodes.into_iter().for_each(|node| cluster.crash_on(node, None)),
            Sequel::Resume(nodes) => nodes.into_iter().for_each(|node| cluster.resume(node)),
            Sequel::OpenLinks(these, those) => cluster.set_links_between(&these, &those, Link::Open),
            Sequel::MendLink(one, other) => cluster.set_flaw_between(one, other, None),
            Sequel::ReleaseFlushes(nodes) => nodes.into_iter().for_each(|node| cluster.release_flushes(node)),
            Sequel::SpeedUp(nodes) => nodes.into_iter().for_each(|node| cluster.set_handicap(node, None)),
            Sequel::MendDisk(node) => {
                cluster.set_disk_full(node, false);
                cluster.set_reads_failing(node, false);
            }
            Sequel::MergeTables(node, shard) => cluster.merge_tables(node, shard),
            Sequel::Undrain(nodes) => self.send(drain(nodes, false)),
            Sequel::ReleaseOutsideCalls(nodes) => {
                nodes.into_iter().for_each(|node| cluster.release_outside_calls(node))
            }
        }
    }

    pub(super) fn change_weather(&mut self) {
        self.cluster.conditions = draw_weather(&mut self.dice, &self.cluster.conditions);
        self.cluster.note(|cluster| format!("{:?}", cluster.conditions));
    }

    /// Faults keep coming back to one shard, since most bugs need several in the same place.
    fn choose_victims(&mut self) -> (ShardId, Vec<NodeId>) {
        let layout = self.cluster.layout().clone();
        if !self.is_siege && self.dice.chance(0.5) {
            self.unlucky_shard = ShardId(self.dice.below(layout.shards.len()) as u16);
        }
        let shard = self.unlucky_shard;
        let members = self.cluster.members(shard);
        let member = self.dice.pick(&members);
        let victims = match self.dice.below(20) {
            0..6 => vec![self.cluster.leader(shard).unwrap_or(member)],
            6..10 => vec![member],
            10..12 => members.into_iter().filter(|&other| other != member).collect(),
            13..17 if layout.has_zones() => {
                self.cluster.coverage.mark("fault in a whole zone");
                layout.node_ids().filter(|&node| layout.zone_of(node) == layout.zone_of(member)).collect()
            }
            12..15 => members,
            15..18 => {
                layout.node_ids().filter(|&node| layout.node(node).machine == layout.node(member).machine).collect()
            }
            18 => self.cluster.members(ShardId::COORDINATOR),
            _ => self.cluster.nodes(),
        };
        (shard, victims)
    }

    fn lose_unsaved_work(&mut self, shard: ShardId) {
        let stall = self.dice.magnitude(MILLISECOND..=60 * MILLISECOND);
        self.cut_power_after(stall, self.cluster.members(shard));
    }

    /// Nothing more is saved until then.
    pub(super) fn cut_power_after(&mut self, stall: Micros, members: Vec<NodeId>) {
        members.iter().for_each(|&node| self.cluster.hold_flushes(node));
        self.plan(stall, Plan::FollowUp(Sequel::Crash(members.clone())));
        self.plan(stall, Plan::FollowUp(Sequel::ReleaseFlushes(members)));
    }

    fn slow_down(&mut self, victims: Vec<NodeId>) {
        let time = self.dice.magnitude(10 * MILLISECOND..=600 * MILLISECOND);
        let handicaps = [
            Handicap::SlowDisk(time),
            Handicap::Starved { runs: time / 5, every: time },
            Handicap::StuckThread,
            Handicap::Delay(time / 2),
            Handicap::Loss(self.dice.within(1..=20) as f64 / 100.0),
            Handicap::CostlyWork(time / 50),
            Handicap::NarrowLinks(time / 10),
        ];
        let handicap = self.dice.pick(&handicaps);
        victims.iter().for_each(|&node| self.cluster.set_handicap(node, Some(handicap)));
        let span = self.dice.within(SECOND / 4..=4 * SECOND);
        self.plan(span, Plan::FollowUp(Sequel::SpeedUp(victims)));
    }

    fn spoil_link(&mut self, one: NodeId) {
        let shard = ShardId(self.dice.below(self.cluster.layout().shards.len()) as u16);
        let other = self.cluster.leader(shard).unwrap_or(one);
        let delay = self.dice.magnitude(30 * MILLISECOND..=SECOND);
        let flaw = Some(self.dice.pick(&[Flaw::Cut, Flaw::Cut, Flaw::Delay(delay), Flaw::Loss(0.3)]));
        match self.dice.chance(0.5) {
            true => self.cluster.set_flaw(one, other, flaw),
            false => self.cluster.set_flaw_between(one, other, flaw),
        }
        let span = self.dice.within(SECOND / 4..=4 * SECOND);
        self.plan(span, Plan::FollowUp(Sequel::MendLink(one, other)));
    }

    pub(super) fn lie_in_wait(&mut self, occasion: Occasion) {
        let share =
            if matches!(occasion, Occasion::Flush | Occasion::Checkpoint | Occasion::Trim) { 0.15 } else { 0.7 };
        let marked: Vec<NodeId> = self.cluster.nodes().into_iter().filter(|_| self.dice.chance(share)).collect();
        marked.iter().for_each(|&node| self.cluster.crash_on(node, Some(occasion)));
        self.plan(2 * SECOND, Plan::FollowUp(Sequel::Reprieve(marked)));
    }

    pub(super) fn separate(&mut self, these: Vec<NodeId>, those: Vec<NodeId>) {
        let link = self.dice.pick(&[Link::Cut, Link::Cut, Link::Held]);
        match self.dice.below(4) {
            0 => self.cluster.set_links(&these, &those, link),
            1 => self.cluster.set_links(&those, &these, link),
            _ => self.cluster.set_links_between(&these, &those, link),
        }
        self.mend_later(Sequel::OpenLinks(these, those));
    }

    pub(super) fn mend_later(&mut self, sequel: Sequel) {
        let span = self.fault_span();
        self.plan(span, Plan::FollowUp(sequel));
    }

    /// Either about a flush, or long enough for an election or a replacement.
    pub(super) fn fault_span(&mut self) -> Micros {
        let short = self.dice.chance(if self.is_siege { 0.7 } else { 0.4 });
        self.dice.magnitude(if short { MILLISECOND..=250 * MILLISECOND } else { 250 * MILLISECOND..=3 * SECOND })
    }
}

pub(super) fn drain(nodes: Vec<NodeId>, drained: bool) -> Request {
    Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes, drained })
}
