//! What can happen next, and what comes of it.

use super::{
    group::{Entry, Group},
    plan::{Flaw, GROUPS, Plan},
    sets::{Id, Set, Tag, bit, each, has},
    state::State,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Act { action: Id },
    DeposedActs { action: Id },
    Resend,
    Commit { group: usize },
    Settle { action: Id },
    Discard { action: Id },
    ToggleLease { shard: usize, carrier: usize },
    Crash { group: usize },
    Halt,
    Fence { shard: usize, carrier: usize },
    Answer { shard: usize, carrier: usize, records: Set },
    Close { shard: usize },
}

impl Event {
    /// Whether it is bound to happen, once it can.
    pub(super) fn is_due(self) -> bool {
        use Event::*;
        !matches!(self, DeposedActs { .. } | Resend | ToggleLease { .. } | Crash { .. } | Halt)
    }
}

impl State {
    pub fn possible_events(&self, plan: &Plan, events: &mut Vec<Event>) {
        let scenario = &plan.scenario;
        if scenario.halts.is_some() && !self.has_halted {
            events.push(Event::Halt);
        }
        if scenario.resends && self.crashes > 0 && !self.has_resent && !has(self.coming, 0) {
            events.push(Event::Resend);
        }
        for action in each(self.coming) {
            self.possible_acts(plan, action, events);
        }
        for at in (0..GROUPS).filter(|&at| self.is_up(plan, at)) {
            let group = &self.groups[at];
            if !group.unsaved().is_empty() {
                events.push(Event::Commit { group: at });
            }
            if self.crashes < scenario.crashes && (has(plan.tagged_groups, at) || !group.unsaved().is_empty()) {
                events.push(Event::Crash { group: at });
            }
            if !group.is_recovering || plan.has(Flaw::JudgesBeforeClose) {
                events.extend(each(group.all.undecided()).filter_map(|action| self.verdict(plan, group, action)));
            }
            if group.is_recovering {
                self.possible_recovery(plan, at, events);
            } else if self.lease_changes < scenario.lease_changes {
                events.extend(each(plan.carriers[at]).map(|carrier| Event::ToggleLease { shard: at, carrier }));
            }
        }
    }

    fn is_up(&self, plan: &Plan, at: usize) -> bool {
        !self.has_halted || plan.scenario.halts != Some(at)
    }

    /// A second copy of a step waits until the first is decided.
    fn possible_acts(&self, plan: &Plan, action: Id, events: &mut Vec<Event>) {
        let at = plan.actions[action].group;
        let is_ready = |leader: &Group| leader.all.undecided() & plan.actions[action].copies == 0;
        let serves = !self.groups[at].is_recovering || plan.has(Flaw::ServesBeforeClose);
        if self.is_up(plan, at) && serves && is_ready(&self.groups[at]) {
            events.push(Event::Act { action });
        }
        if !plan.actions[action].is_last && self.deposed.as_ref().is_some_and(|(of, old)| *of == at && is_ready(old)) {
            events.push(Event::DeposedActs { action });
        }
    }

    fn verdict(&self, plan: &Plan, group: &Group, action: Id) -> Option<Event> {
        let (record, undecided) = (&self.records[action], group.all.undecided());
        let has_no_tag = plan.has(Flaw::RescuesWithoutTag) && has(group.all.rescued, action);
        let tag = if has_no_tag { Tag::default() } else { record.tag };
        if tag.meets(self.fates.lost) {
            return each(undecided).all(|it| !has(self.records[it].after, action)).then_some(Event::Discard { action });
        }
        let is_durable = has(self.fates.durable.exact, action) && tag.without(self.fates.durable).points() == 0;
        (is_durable && record.after & undecided == 0).then_some(Event::Settle { action })
    }

    fn possible_recovery(&self, plan: &Plan, shard: usize, events: &mut Vec<Event>) {
        let awaited = self.groups[shard].all.lease & !self.groups[shard].answered;
        if awaited == 0 || plan.has(Flaw::SkipsACarrier) && awaited.count_ones() == 1 {
            events.push(Event::Close { shard });
        }
        for carrier in each(awaited).filter(|&it| self.is_up(plan, it)) {
            if plan.has(Flaw::AnswersOnlyWhenServing) && self.groups[carrier].is_recovering {
                continue;
            }
            if !self.groups[carrier].entries().contains(&self.fence_of(shard)) {
                events.push(Event::Fence { shard, carrier });
            }
            let [all, fewest] = [false, true].map(|drops| self.answer(plan, shard, carrier, drops));
            let answers = all.into_iter().chain(fewest.filter(|_| fewest != all));
            events.extend(answers.map(|records| Event::Answer { shard, carrier, records }));
        }
    }

    pub fn after(&self, plan: &Plan, event: Event) -> State {
        let mut next = self.clone();
        match event {
            Event::Act { action } => {
                let at = plan.actions[action].group;
                let mut leader = self.groups[at];
                next.act(plan, &mut leader, action);
                next.groups[at] = leader;
            }
            Event::DeposedActs { action } => {
                let (at, mut leader) = self.deposed.expect("only a deposed leader has this event");
                next.act(plan, &mut leader, action);
                next.deposed = Some((at, leader));
            }
            Event::Resend => {
                next.coming |= bit(plan.sendings[plan.scenario.runs.len()].trailing_zeros() as usize);
                next.has_resent = true;
            }
            Event::Commit { group } => next.groups[group].commit_next(),
            Event::Settle { action } => next.groups[plan.actions[action].group].push(Entry::Settle(action as u8)),
            Event::Discard { action } => next.groups[plan.actions[action].group].push(Entry::Discard(action as u8)),
            Event::ToggleLease { shard, carrier } => {
                next.groups[shard].push(Entry::Lease((self.groups[shard].all.lease ^ bit(carrier)) as u8));
                next.lease_changes += 1;
            }
            Event::Crash { group } => next.crash(plan, group),
            Event::Halt => next.has_halted = true,
            Event::Fence { shard, carrier } => next.groups[carrier].push(self.fence_of(shard)),
            Event::Answer { shard, carrier, records } => next.take_answer(plan, shard, carrier, records),
            Event::Close { shard } => next.close(plan, shard),
        }
        next.draw_conclusions(plan);
        next
    }
}
