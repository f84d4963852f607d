//! The coordinator's record of each node's absences: when it went, when it was back, and when its replicas had caught up.
//!
//! A restart shows as a new boot id, so one that is over between two statuses counts too. Each node also says how long
//! it was down or paused, which dates the absences that no coordinator was there to see. Only reports read any of this.

use std::collections::BTreeMap;

use super::{
    Note,
    placement::Health,
    reporter::{LEAST_ABSENCE, STATUS_INTERVAL},
};
use crate::{Absence, AbsenceCause, NodeId, WallTime, context::Context, message::Status};

/// Each absence's row is overwritten by the one that comes this many later.
pub(super) const ABSENCES_KEPT: u64 = 1_000;

#[derive(Default)]
pub(super) struct Attendance {
    /// By their numbers.
    absences: BTreeMap<u64, Absence>,
    nodes: BTreeMap<NodeId, Seen>,
    unsaved: Vec<Note>,
}

#[derive(Default)]
struct Seen {
    boot: Option<u64>,
    /// A late status of this boot is no restart.
    earlier_boot: Option<u64>,
    last_status: Option<WallTime>,
    /// Of a peer that has been found unreachable since its last status.
    last_message: Option<WallTime>,
    /// Since when each thread's replicas have been caught up.
    caught_up: Vec<Option<WallTime>>,
    last_absence: Option<u64>,
}

impl Attendance {
    pub fn load_boot(&mut self, node: NodeId, boot: u64) {
        self.seen(node).boot = Some(boot);
    }

    pub fn load_absence(&mut self, number: u64, absence: Absence) {
        let seen = self.seen(absence.node);
        seen.last_absence = seen.last_absence.max(Some(number));
        self.absences.insert(number, absence);
    }

    pub fn absences(&self) -> Vec<Absence> {
        self.absences.values().copied().collect()
    }

    pub fn take_unsaved(&mut self) -> Vec<Note> {
        std::mem::take(&mut self.unsaved)
    }

    pub fn hear(&mut self, node: NodeId, status: &Status, now: WallTime) {
        let (life, seen, ago) = (&status.life, self.seen(node), |span| now.saturating_sub(span));
        if seen.earlier_boot == Some(status.boot) {
            return;
        }
        let (last_status, last_message) = (seen.last_status.replace(now), seen.last_message.take());
        if seen.boot != Some(status.boot) {
            (seen.earlier_boot, seen.caught_up) = (seen.boot.replace(status.boot), vec![]);
            if seen.earlier_boot.is_some() {
                let started = ago(life.up_for);
                let last_use = life.down_for.map(|span| started.saturating_sub(span));
                // A peer still counts as unreachable when the first messages of its next boot come.
                let since = last_status.max(last_use).max(last_message.filter(|&time| time < started));
                self.begin(node, AbsenceCause::Crash, since, started);
                self.end(node, AbsenceCause::Crash, started);
            }
            self.unsaved.push(Note::Boot(node, status.boot));
        }
        if let Some((began, ended)) = life.last_pause.map(|(began, ended)| (ago(began), ago(ended)))
            && self.last(node).is_none_or(|(_, last)| last.back.map_or(last.since < ended, |back| back < began))
        {
            self.begin(node, AbsenceCause::Pause, Some(began), now);
            self.end(node, AbsenceCause::Pause, ended);
        }
        if life.is_leaving {
            self.begin(node, AbsenceCause::Stop, Some(now), now);
        }
        let caught_up = &mut self.seen(node).caught_up;
        caught_up.resize(status.threads.into(), None);
        // A replica that has just woken has yet to learn that it is behind.
        let since = life.caught_up_for.filter(|&span| span >= STATUS_INTERVAL).map(ago);
        caught_up.get_mut(status.thread.index()).into_iter().for_each(|held| *held = since);
    }

    pub fn tick(&mut self, health: &Health, context: &Context) {
        let now = context.wall_time();
        for node in context.layout.node_ids() {
            let Some(seen) = self.nodes.get_mut(&node) else { continue };
            // A peer's last message is later than its last status, and a new coordinator has had no status at all.
            if (context.is_gone(node) || context.health.is_unreachable(node)) && context.last_heard(node) > 0 {
                seen.last_message.get_or_insert(now.saturating_sub(context.now - context.last_heard(node)));
            }
            let since = seen.last_status.max(seen.last_message);
            if health.silent_for(node) > LEAST_ABSENCE {
                self.begin(node, AbsenceCause::Silence, since, now.saturating_sub(LEAST_ABSENCE));
            } else if health.is_alive(node) {
                self.end(node, AbsenceCause::Silence, now);
            }
            self.note_if_whole(node, context);
        }
    }

    fn note_if_whole(&mut self, node: NodeId, context: &Context) {
        let Some((_, last)) = self.last(node).filter(|(_, last)| last.whole.is_none()) else { return };
        let is_member = context.layout.shard_ids().any(|shard| context.fates.descriptor(shard).members.includes(node));
        let threads: Option<Vec<WallTime>> = self.seen(node).caught_up.iter().copied().collect();
        let caught_up = threads.and_then(|threads| Some(threads.into_iter().max()?.max(last.back?)));
        let Some(whole) = caught_up.or((!is_member).then(|| context.wall_time())) else { return };
        for (&number, absence) in self.absences.iter_mut().filter(|(_, it)| it.node == node && it.whole.is_none()) {
            absence.whole = Some(whole);
            self.unsaved.push(Note::Absence(number, *absence));
        }
    }

    /// Does nothing if the node is away already. It went at `latest` or before.
    fn begin(&mut self, node: NodeId, cause: AbsenceCause, since: Option<WallTime>, latest: WallTime) {
        let earliest = match self.last(node) {
            Some((_, Absence { back: None, .. })) => return,
            last => last.and_then(|(_, last)| last.back),
        };
        let (is_dated, since) = (since.is_some(), since.map_or(latest, |it| it.max(earliest.unwrap_or(0)).min(latest)));
        let number = self.absences.last_key_value().map_or(0, |(number, _)| number + 1);
        self.absences.retain(|kept, _| kept + ABSENCES_KEPT > number);
        self.seen(node).caught_up.clear();
        self.save(number, Absence { node, cause, since, is_dated, back: None, whole: None });
    }

    /// Does nothing unless the node is away. A stop ends only with a restart.
    fn end(&mut self, node: NodeId, cause: AbsenceCause, back: WallTime) {
        let Some((number, last)) = self.last(node).filter(|(_, last)| last.back.is_none()) else { return };
        let cause = match (last.cause, cause) {
            (AbsenceCause::Stop, AbsenceCause::Crash) => AbsenceCause::Stop,
            (AbsenceCause::Stop, _) => return,
            _ => cause,
        };
        self.save(number, Absence { cause, back: Some(back.max(last.since)), ..last });
    }

    fn save(&mut self, number: u64, absence: Absence) {
        self.load_absence(number, absence);
        self.unsaved.push(Note::Absence(number, absence));
    }

    fn last(&self, node: NodeId) -> Option<(u64, Absence)> {
        let number = self.nodes.get(&node)?.last_absence?;
        Some((number, *self.absences.get(&number)?))
    }

    fn seen(&mut self, node: NodeId) -> &mut Seen {
        self.nodes.entry(node).or_default()
    }
}
