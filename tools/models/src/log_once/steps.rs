//! What a leader does with a chain: it runs a step and may stamp it, or logs a line with the records that came along.

use super::{
    group::{Entry, Group, last_of},
    plan::{Flaw, Op, Plan},
    sets::{Id, Set, Tag, bit, each, has, only},
    state::{Chain, Record, State},
};

impl State {
    /// Has this leader take the chain that is on its way to an action.
    pub fn act(&mut self, plan: &Plan, leader: &mut Group, id: Id) {
        let action = plan.actions[id];
        let mut chain = self.chains[action.sending];
        match action.op {
            Op::Line => self.log_line(plan, leader, id, &mut chain),
            _ => self.run_step(plan, leader, id, &mut chain),
        }
        self.coming &= !bit(id);
        if action.is_last {
            chain = Chain::default();
        } else {
            self.coming |= bit(id + 1);
        }
        self.chains[action.sending] = chain;
    }

    fn run_step(&mut self, plan: &Plan, leader: &mut Group, id: Id, chain: &mut Chain) {
        let forgotten = if plan.has(Flaw::RescuesWithoutDedup) { leader.all.rescued } else { 0 };
        if let Some(first) = each(leader.all.live() & !forgotten & plan.actions[id].copies).next() {
            chain.needs |= bit(first) | self.records[first].needs;
            return;
        }

        let undecided = leader.all.undecided();
        let (read, used) = match plan.actions[id].op {
            Op::Write => {
                let writer = last_of(leader.entries(), leader.all.live() & plan.writes);
                (writer, writer)
            }
            Op::Take => {
                let used = self.take(plan, leader.all.live(), undecided, id);
                (used & !undecided, used)
            }
            _ => (0, 0),
        };
        let after = used & undecided;
        chain.needs |= each(used).fold(used, |needs, it| needs | self.records[it].needs);
        for it in each(after) {
            let tag = self.records[it].tag;
            let inherited = Tag { exact: tag.exact | bit(it), ..tag }.without(self.fates.durable).points();
            *(if plan.has(Flaw::OneMaximumPerShard) { &mut chain.tag.exact } else { &mut chain.tag.through }) |=
                inherited;
        }
        chain.tag = self.shortened(plan, chain.tag.without(self.fates.durable));
        let has_position = plan.has(Flaw::OneMaximumPerShard) || plan.has(Flaw::DropsByIndexAlone);
        let (incarnation, position) = (leader.incarnation, if has_position { leader.length } else { 0 });
        self.records[id] =
            Record { incarnation, position, tag: chain.tag, after, carried: 0, read, needs: chain.needs };
        self.ran |= bit(id);

        let is_stamped = may_stamp(plan, leader, plan.actions[id].carrier, after);
        *(if is_stamped { &mut chain.tag.exact } else { &mut chain.tag.through }) |= bit(id);
        chain.tag = self.shortened(plan, chain.tag);
        chain.needs |= bit(id);
        leader.push(Entry::Step(id as u8));
    }

    /// Takes from the stock by escrow, and gives the steps that the answer depends on.
    fn take(&mut self, plan: &Plan, live: Set, undecided: Set, id: Id) -> Set {
        if self.stock_after(plan, live) < 1 {
            return undecided & self.granted;
        }
        let returns = undecided & plan.returns;
        let needs_returns = self.stock_after(plan, live & !returns) < 1;
        self.granted |= bit(id);
        live & plan.returns & if needs_returns { Set::MAX } else { !undecided }
    }

    /// A line stands for the records that it carries: their points leave the tag, and what follows inherits the line's. The
    /// chain's other exact points turn ordinary.
    fn log_line(&mut self, plan: &Plan, leader: &mut Group, id: Id, chain: &mut Chain) {
        let action = plan.actions[id];
        let logged_before = each(leader.all.lines & action.copies).find(|&it| !self.is_orphan(it));
        if logged_before.is_none() {
            let may_carry = |it: Id| {
                let is_fenced = self.records[it].incarnation < leader.all.fences[plan.actions[it].group];
                (plan.actions[it].carrier == action.group || plan.has(Flaw::CarriesForAnother))
                    && (!is_fenced || plan.has(Flaw::IgnoresFence))
            };
            let carried = only(chain.tag.exact & plan.siblings(id), may_carry);
            let left = if plan.has(Flaw::StandsForUncarried) { 0 } else { chain.tag.exact & !carried };
            let tag = Tag { through: Tag { exact: left, ..chain.tag }.without(self.fates.durable).points(), exact: 0 };
            let incarnation = if action.is_last { 0 } else { leader.incarnation };
            self.records[id] = Record { incarnation, tag, carried, needs: chain.needs, ..Record::default() };
            self.ran |= bit(id);
            leader.push(Entry::Line(id as u8));
        }
        // A run goes on from its journal, whichever copy of the chain has just come.
        let line = logged_before.unwrap_or(id);
        let own_point =
            if plan.has(Flaw::LineLeavesNoPoint) && self.records[line].carried != 0 { 0 } else { bit(line) };
        chain.tag = Tag { through: self.records[line].tag.without(self.fates.durable).points() | own_point, exact: 0 };
        chain.needs = self.records[line].needs | bit(line);
    }

    /// With the flaw, keeps only the highest exact point of each incarnation.
    fn shortened(&self, plan: &Plan, tag: Tag) -> Tag {
        if !plan.has(Flaw::OneMaximumPerShard) {
            return tag;
        }
        let owner = |id: Id| (plan.actions[id].group, self.records[id].incarnation);
        let hides = |high, low| owner(high) == owner(low) && self.records[high].position > self.records[low].position;
        Tag { exact: only(tag.exact, |low| !each(tag.exact).any(|high| hides(high, low))), ..tag }
    }
}

/// A record may travel only if it can be rescued by itself, from a carrier that the next leader will ask.
fn may_stamp(plan: &Plan, leader: &Group, carrier: usize, after: Set) -> bool {
    let retires = |entry: &Entry| matches!(*entry, Entry::Lease(lease) if !has(lease.into(), carrier));
    let is_leased = match plan.scenario.flaw {
        Some(Flaw::CarriesUnstamped) => true,
        Some(Flaw::LeaseUsedUncommitted) => has(leader.all.lease, carrier),
        Some(Flaw::LeaseUsedWhileRetiring) => has(leader.saved.lease, carrier),
        _ => has(leader.saved.lease, carrier) && !leader.unsaved().iter().any(retires),
    };
    is_leased
        && leader.saved.ended == leader.incarnation
        && (after & !leader.saved.logged() == 0 || plan.has(Flaw::StampsDependent))
        && (leader.all.discarded == leader.saved.discarded || plan.has(Flaw::StampsPastDiscard))
}
