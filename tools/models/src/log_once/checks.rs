//! The promises. They judge by what each action truly needs, and not by its tag.

use stateright::Property;

use super::{
    group::{Entry, Group, Summary, last_of},
    plan::Plan,
    sets::{Set, bit, each, has},
    state::State,
};

pub const EXPOSED_STAYS: &str = "exposed work survives";
pub const FATES_STAY: &str = "a fate never changes";
pub const NO_ORPHAN: &str = "no orphan survives";
pub const NOT_OVERSOLD: &str = "stock is never oversold";
pub const ACTS_ONCE: &str = "a step or a call acts once";
pub const REPLAYS: &str = "the log replays";
pub const ENDS: &str = "recovery ends";
pub const HALT_STAYS_LOCAL: &str = "a halted carrier blocks only those that lease it";

pub fn properties() -> Vec<Property<Plan>> {
    vec![
        Property::always(EXPOSED_STAYS, exposed_work_survives),
        Property::always(FATES_STAY, |_, state: &State| !state.has_changed_a_fate),
        Property::always(NO_ORPHAN, |_, state| needs(state, settled(state)) & gone(state) == 0),
        Property::always(NOT_OVERSOLD, |plan: &Plan, state: &State| {
            plan.places.iter().all(|here| state.stock_after(plan, kept(state) & here) >= 0)
        }),
        Property::always(ACTS_ONCE, |plan: &Plan, state| {
            let kept = kept(state);
            each(kept).all(|id| plan.actions[id].copies & kept == bit(id))
        }),
        Property::always(REPLAYS, |plan, state: &State| state.groups.iter().all(|group| replays(plan, state, group))),
        Property::always(ENDS, |plan, state: &State| state.has_halted || is_over(state) || !is_quiet(plan, state)),
        Property::always(HALT_STAYS_LOCAL, |plan: &Plan, state: &State| {
            let waits_needlessly = |halted, group: &Group| group.is_recovering && !has(group.all.lease, halted);
            let is_blocked = |halted| state.groups.iter().any(|group| waits_needlessly(halted, group));
            !plan.scenario.halts.is_some_and(is_blocked) || !is_quiet(plan, state)
        }),
        Property::sometimes("a call leaves on a record that only a rescue keeps", |_, state: &State| {
            needs(state, state.exposed) & state.anywhere(|log| log.rescued) != 0
        }),
    ]
}

fn needs(state: &State, actions: Set) -> Set {
    each(actions).fold(0, |needs, id| needs | state.records[id].needs)
}

fn settled(state: &State) -> Set {
    state.anywhere(|log| log.settled)
}

fn gone(state: &State) -> Set {
    state.fates.lost.exact | state.anywhere(|log| log.discarded)
}

/// The actions that must never be undone.
fn kept(state: &State) -> Set {
    let certain = state.exposed | settled(state);
    certain | needs(state, certain)
}

fn is_quiet(plan: &Plan, state: &State) -> bool {
    let mut events = vec![];
    state.possible_events(plan, &mut events);
    !events.iter().any(|event| event.is_due())
}

fn is_over(state: &State) -> bool {
    state.coming == 0
        && state.anywhere(Summary::undecided) == 0
        && !state.groups.iter().any(|group| group.is_recovering)
        && each(state.anywhere(|log| log.lines) & !state.exposed).all(|id| state.is_orphan(id))
}

fn exposed_work_survives(plan: &Plan, state: &State) -> bool {
    let (shown, lines) = (state.exposed | needs(state, state.exposed), state.anywhere(|log| log.lines));
    let is_still_to_settle = shown & !plan.lines & !settled(state) != 0;
    shown & gone(state) == 0
        && shown & plan.lines & !lines == 0
        && !(is_still_to_settle && is_over(state) && is_quiet(plan, state))
}

/// What a follower takes for granted: each record comes once, finds the version that it read and its seat free, and
/// names whatever must settle before it.
fn replays(plan: &Plan, state: &State, group: &Group) -> bool {
    let (entries, mut log) = (group.entries(), Summary::default());
    entries.iter().enumerate().all(|(index, &entry)| {
        let before = log;
        log.apply(entry);
        let (Entry::Step(id) | Entry::Rescued(id)) = entry else { return true };
        let (id, record) = (id as usize, &state.records[id as usize]);
        let unnamed = before.undecided() & !record.after;
        let finds_row = !has(plan.writes, id)
            || (record.read == last_of(&entries[..index], before.live() & plan.writes) && record.read & unnamed == 0);
        // A return that has once settled is never discarded, and amounts add up in any order.
        let unnamed_returns = unnamed & plan.returns & !record.read;
        let finds_seat = !has(state.granted, id) || state.stock_after(plan, before.live() & !unnamed_returns) >= 1;
        !has(before.logged(), id) && finds_row && finds_seat
    })
}
