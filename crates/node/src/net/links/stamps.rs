//! Stamps: the frames by which a node finds out that another process has spoken in its name.
//!
//! A stamp carries news of [boots](crate::cluster::boots). A process that is resumed from a snapshot of its memory has the
//! same boot as the one that went on, but has forgotten what that one wrote. So a stamp also lists the times of its sender's
//! last stamps to this peer, and names the last that it has from the peer. A time that its supposed writer lacks shows a fork.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{MILLISECOND, Micros, NodeId, WallTime};

use crate::cluster::boots::{BootNumber, Boots};

/// A stamp goes only with a write that is made anyway.
pub const STAMP_EVERY: Micros = 100 * MILLISECOND;
/// Several times as many as can be written to a dead connection before the kernel gives it up.
const TIMES_KEPT: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamp {
    boot: BootNumber,
    written: Times,
    receipt: Option<(BootNumber, Micros)>,
    news: Boots,
}

/// The times of consecutive stamps from one boot to one peer. Zero stands before the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Times(BTreeSet<Micros>);

impl Default for Times {
    fn default() -> Times {
        Times([0].into())
    }
}

impl Times {
    fn last(&self) -> Micros {
        self.0.last().copied().unwrap_or(0)
    }

    fn add(&mut self, time: Micros) {
        self.0.insert(time);
        if self.0.len() > TIMES_KEPT {
            self.0.pop_first();
        }
    }

    fn omits(&self, time: Micros) -> bool {
        self.0.first() < Some(&time) && !self.0.contains(&time)
    }
}

/// What one link has been told.
#[derive(Clone, Copy)]
pub struct Told {
    at: Micros,
    news: u64,
}

/// Who a stamp's writer is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    Current,
    EarlierBoot,
    /// It lacks a stamp that its boot has written. A stamp that has been overtaken by very many looks the same.
    Forgetful,
}

#[derive(Clone)]
pub struct Stamps {
    node: NodeId,
    boot: BootNumber,
    /// Each with the value of `news` that it brought about.
    latest: BTreeMap<NodeId, (BootNumber, u64)>,
    /// Counts the changes to `latest`.
    news: u64,
    written: BTreeMap<NodeId, Times>,
    read: BTreeMap<NodeId, (BootNumber, Times)>,
    is_superseded: bool,
}

impl Stamps {
    pub fn for_new_boot(node: NodeId, known: &Boots, now: WallTime) -> Stamps {
        let boot = known.get(&node).copied().unwrap_or_default().next(now);
        let latest = known.iter().chain([(&node, &boot)]).map(|(&node, &boot)| (node, (boot, 0))).collect();
        Stamps { node, boot, latest, news: 0, written: BTreeMap::new(), read: BTreeMap::new(), is_superseded: false }
    }

    pub fn boots(&self) -> Boots {
        self.latest.iter().map(|(&node, &(boot, _))| (node, boot)).collect()
    }

    fn latest_of(&self, node: NodeId) -> BootNumber {
        self.latest.get(&node).map(|&(boot, _)| boot).unwrap_or_default()
    }

    pub fn news(&self) -> u64 {
        self.news
    }

    /// Whether a peer has heard a later boot of this node, or more of this boot than this process wrote.
    pub fn is_superseded(&self) -> bool {
        self.is_superseded
    }

    /// When the next stamp is due on a link that has been told this, unless there is more news by then.
    pub fn due(&self, told: Option<Told>) -> Micros {
        told.filter(|told| told.news >= self.news).map_or(0, |told| told.at + STAMP_EVERY)
    }

    pub fn write(&mut self, now: Micros, to: NodeId, told: &mut Option<Told>) -> Stamp {
        let before = told.replace(Told { at: now, news: self.news });
        let times = self.written.entry(to).or_default();
        times.add(now.max(times.last() + 1));
        let count = if before.is_some() { 2 } else { TIMES_KEPT };
        let news = self.latest.iter().filter(|(_, (_, change))| before.is_none_or(|told| told.news < *change));
        Stamp {
            boot: self.boot,
            written: Times(times.0.iter().rev().take(count).copied().collect()),
            receipt: self.read.get(&to).map(|(boot, times)| (*boot, times.last())),
            news: news.map(|(&node, &(boot, _))| (node, boot)).collect(),
        }
    }

    pub fn read(&mut self, from: NodeId, stamp: &Stamp) -> Writer {
        for (&node, &boot) in &stamp.news {
            if self.latest_of(node) < boot {
                self.news += 1;
                self.latest.insert(node, (boot, self.news));
            }
        }
        let written = self.written.entry(from).or_default();
        let has_forgotten = stamp.receipt.is_some_and(|(boot, time)| boot == self.boot && written.omits(time));
        self.is_superseded |= has_forgotten || self.boot < self.latest_of(self.node);
        if stamp.boot < self.latest_of(from) {
            return Writer::EarlierBoot;
        }
        let (boot, times) = self.read.entry(from).or_default();
        if std::mem::replace(boot, stamp.boot) != stamp.boot {
            *times = Times::default();
        }
        // A new link may overtake the one before it.
        if stamp.written.omits(times.last()) && !times.0.contains(&stamp.written.last()) {
            return Writer::Forgetful;
        }
        stamp.written.0.iter().for_each(|&time| times.add(time));
        Writer::Current
    }
}
