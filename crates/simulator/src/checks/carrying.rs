//! Where a step's record went when its chain was logged once, and the rules that make a rescue safe.
//!
//! An action is durable if its own entry has committed, or one that holds a rescued copy of it. The other checkers judge it by
//! that. This one finds a record that *could not* have been rescued safely, even if no crash came to show it.

use tidewater_protocol::{Action, Incarnation, Point, ShardId};

use super::{
    demand,
    evidence::{Act, Evidence},
    logs::Logs,
};
use crate::Moment;

/// Empty for every action of a cluster that flushes eagerly.
#[derive(Default)]
pub(super) struct Carriage {
    /// The one group that may carry the record.
    pub carrier: Option<ShardId>,
    /// The lines that were logged with it, lost ones too.
    pub lines: Vec<Point>,
    /// Where later leaders of its shard logged it again, in lost entries too.
    pub copies: Vec<Point>,
    /// The copy that has committed.
    pub rescue: Option<Point>,
}

impl Carriage {
    pub fn note_copy(&mut self, copy: Point, logs: &Logs) {
        self.copies.push(copy);
        self.rescue = self.rescue.or(logs.is_durable(copy).then_some(copy));
    }

    /// Whether this leader's log had a copy.
    pub fn is_copied_for(&self, leader: Incarnation) -> bool {
        self.copies.iter().any(|it| it.incarnation == leader) || self.rescue.is_some_and(|it| it.incarnation < leader)
    }

    /// When the record first was on a quorum of disks outside its own entry.
    pub fn saved_at(&self, logs: &Logs) -> Option<Moment> {
        self.lines.iter().chain(&self.copies).filter_map(|&point| logs.saved_at(point)).min()
    }
}

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    for act in &evidence.acts {
        let Carriage { carrier, lines, copies, .. } = &act.carriage;
        demand!(lines.iter().all(|line| Some(line.shard) == *carrier), "{act} was carried without a stamp: {lines:?}");
        demand!(copies.is_empty() || !lines.is_empty(), "{act} was rescued, though nobody had carried it");
        let in_the_log = copies.iter().chain([&act.point]).filter(|&&point| evidence.logs.is_durable(point)).count();
        demand!(in_the_log <= 1, "{act} is in its shard's log {in_the_log} times");
        if carrier.is_some() {
            check_stamp(act, evidence)?;
        }
    }
    Ok(())
}

/// A record is rescued alone, so every row that it read or overwrote must come from a committed entry, or be its own.
fn check_stamp(act: &Act, evidence: &Evidence) -> Result<(), String> {
    demand!(matches!(act.action(), Some(Action::Step { .. })), "{act} was stamped, and is no step");
    for writer in act.lineage.writers().map(|writer| &evidence.acts[writer]) {
        let entries = writer.carriage.copies.iter().chain([&writer.point]);
        let saved = entries.filter(|&&it| evidence.logs.is_durable(it)).find_map(|&it| evidence.logs.saved_at(it));
        demand!(saved.is_some_and(|it| it < act.moment), "{act} was stamped before {writer} was durable");
    }
    Ok(())
}
