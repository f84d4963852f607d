//! The state of all groups and chains, and what follows from it.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::{
    group::{Entry, Group, Summary, last_of},
    plan::{Flaw, GROUPS, MOST_ACTIONS, MOST_SENDINGS, Plan},
    sets::{Id, Set, Tag, bit, each, has},
};

/// What an action logged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    pub incarnation: u8,
    /// Kept only for the flaws that compare positions.
    pub position: u8,
    pub tag: Tag,
    /// The undecided steps of its shard that it built on.
    pub after: Set,
    /// The records that a line holds.
    pub carried: Set,
    /// For the checks alone: the writer of the row that it read, or the settled returns that its take counted on.
    pub read: Set,
    /// For the checks alone: all that it truly depends on.
    pub needs: Set,
}

/// A run on its way to its next action. It may be delayed for any time.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Chain {
    pub tag: Tag,
    pub needs: Set,
}

/// What each group's own log says of its points. Anyone may act on that, at any later time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fates {
    pub durable: Tag,
    pub lost: Tag,
}

#[derive(Clone, Debug, Default)]
pub struct State {
    pub groups: [Group; GROUPS],
    /// The last leader to be deposed, which still acts and never commits.
    pub deposed: Option<(usize, Group)>,
    pub chains: [Chain; MOST_SENDINGS],
    /// The actions that chains are on their way to.
    pub coming: Set,
    pub records: [Record; MOST_ACTIONS],
    pub ran: Set,
    /// The takes that found stock.
    pub granted: Set,
    /// The lines whose call or reply may have left.
    pub exposed: Set,
    /// Records that a carrier has handed over. Kept only for the flaw that then drops them.
    pub handed: Set,
    pub crashes: u8,
    pub lease_changes: u8,
    pub has_resent: bool,
    pub has_halted: bool,
    pub has_changed_a_fate: bool,
    pub fates: Fates,
    fingerprint: u64,
}

impl State {
    pub fn first(plan: &Plan) -> State {
        let mut state = State::default();
        for (group, carriers) in state.groups.iter_mut().zip(plan.carriers) {
            group.push(Entry::Lease(carriers as u8));
            group.commit_next();
        }
        state.coming = plan.sendings[..plan.scenario.runs.len()].iter().flat_map(|&it| each(it).next()).map(bit).sum();
        state.draw_conclusions(plan);
        state
    }

    pub fn anywhere(&self, part: fn(&Summary) -> Set) -> Set {
        self.groups.iter().fold(0, |set, group| set | part(&group.all))
    }

    pub fn is_orphan(&self, id: Id) -> bool {
        self.records[id].tag.meets(self.fates.lost)
    }

    /// The stock that is left if these steps survive.
    pub fn stock_after(&self, plan: &Plan, steps: Set) -> i32 {
        (plan.scenario.stock + (steps & plan.returns).count_ones()) as i32 - (steps & self.granted).count_ones() as i32
    }

    /// Brings up to date what follows from the logs.
    pub fn draw_conclusions(&mut self, plan: &Plan) {
        let (before, fates) = (self.fates, self.find_fates(plan));
        self.has_changed_a_fate |= before.durable.without(fates.durable).points() != 0;
        self.has_changed_a_fate |= before.lost.without(fates.lost).points() != 0;
        self.fates = fates;
        self.open_barriers(plan);
        self.forget_idle_deposed(plan);
        self.fingerprint = self.find_fingerprint(plan);
    }

    fn find_fates(&self, plan: &Plan) -> Fates {
        let mut fates = Fates::default();
        for id in each(self.ran).filter(|&id| !plan.actions[id].is_last) {
            let group = &self.groups[plan.actions[id].group];
            let mut log = group.saved;
            if plan.has(Flaw::CutAtFirstCommit) {
                log.ended = group.incarnation;
            } else if plan.has(Flaw::CutBeforeCloseCommits) && !group.is_recovering {
                (log.ended, log.rescued) = (group.incarnation, group.all.rescued);
            }
            let durable = Tag { through: log.steps | log.lines, exact: log.logged() | log.lines };
            fates.durable.through |= durable.through & bit(id);
            fates.durable.exact |= durable.exact & bit(id);
            if self.records[id].incarnation < log.ended {
                fates.lost.through |= !durable.through & bit(id);
                fates.lost.exact |= !durable.exact & bit(id);
            }
        }
        fates
    }

    /// Every call and reply leaves as early as it may.
    fn open_barriers(&mut self, plan: &Plan) {
        for group in &self.groups {
            let lines = if plan.has(Flaw::CallsBeforeCommit) { group.all.lines } else { group.saved.lines };
            for id in each(lines) {
                let awaited = self.records[id].tag.without(self.fates.durable);
                let awaited = if plan.has(Flaw::BarrierSkipsInherited) { awaited.exact } else { awaited.points() };
                if awaited == 0 {
                    self.exposed |= bit(id);
                }
            }
        }
    }

    /// A deposed leader that no chain can reach any more only multiplies states.
    fn forget_idle_deposed(&mut self, plan: &Plan) {
        let Some((at, _)) = self.deposed else { return };
        let is_reached = |from: Id| each(plan.siblings(from) & plan.places[at]).any(|id| id >= from);
        if (!plan.scenario.resends || self.has_resent) && !each(self.coming).any(is_reached) {
            self.deposed = None;
        }
    }

    /// Leaves out what can no longer matter: the order of committed entries other than the row's live writers, durable
    /// points, which of an orphan's points are lost, and how a decided step was built.
    fn find_fingerprint(&self, plan: &Plan) -> u64 {
        let (mut hasher, durable) = (DefaultHasher::new(), self.fates.durable);
        let mut open = plan.lines | !(durable.exact | self.fates.lost.exact);
        for group in self.groups.iter().chain(self.deposed.iter().map(|it| &it.1)) {
            (
                group.saved,
                group.last_lease(),
                group.unsaved(),
                group.incarnation,
                group.is_recovering,
                group.answered,
                group.gathered,
            )
                .hash(&mut hasher);
            let mut writers = group.saved.live() & plan.writes;
            while writers != 0 {
                let last = last_of(group.committed(), writers);
                last.hash(&mut hasher);
                writers &= !last;
            }
            open |= group.all.logged() & !(group.saved.settled | group.saved.discarded);
        }
        for id in each(self.ran) {
            let record = &self.records[id];
            (record.needs, (!has(durable.exact, id)).then_some(record.incarnation)).hash(&mut hasher);
            if has(open, id) {
                let tag = (!self.is_orphan(id)).then_some(record.tag.without(durable));
                (tag, record.position, record.after, record.read, record.carried & !durable.exact).hash(&mut hasher);
            }
        }
        self.chains.map(|chain| Chain { tag: chain.tag.without(durable), ..chain }).hash(&mut hasher);
        (self.deposed.map(|it| it.0), self.coming, self.ran, self.granted, self.exposed, self.handed).hash(&mut hasher);
        (self.crashes, self.lease_changes, self.has_resent, self.has_halted, self.has_changed_a_fate).hash(&mut hasher);
        hasher.finish()
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &State) -> bool {
        self.fingerprint == other.fingerprint
    }
}
