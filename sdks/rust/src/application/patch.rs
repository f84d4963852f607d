//! Changing a workflow's code while runs are in flight.
//!
//! A change goes through four builds: without the patch, with `patched`, with `retire_patch`, and without again. Each
//! must be able to take over a run from its neighbours, so the journal has two kinds of mark.

use smallvec::SmallVec;

use super::{Flow, Occurrence, flow::Exchange};

/// The runtime's own patch, for all that runtime version 23 does differently in a run.
const RULES_OF_V23: &str = "tidewater: runtime version 23";
/// A node's patch for a run that has met an old rule, and whose worker has taken the new ones since. The worker's commands rely
/// on those, so the node follows them from that decision on.
const RULES_OF_NEW_WORKER: &str = "tidewater: runtime version 23, with its worker";
/// The patches by which the SDKs of Rust, Python and TypeScript take the new rules.
const PATCHES_OF_NEW_WORKERS: [&str; 3] = [RULES_OF_V23, "tidewater.revocation", "tidewater.branches"];
/// Begins a patch that goes on with a position. From there on, no loser is undone while its twin stands.
const TWINS_ARE_SPARED_FROM: &str = "tidewater: twins are spared from step ";
/// What permits add to the run does not count against its size limits. No run gets it once it has passed one.
const OVERHEAD_IS_EXCUSED: &str = "tidewater: permits take no room";
/// Likewise for the inputs of steps that have been answered.
const ANSWERED_INPUTS_ARE_FORGOTTEN: &str = "tidewater: answered inputs take no room";
/// Is listed in a `start` beside the journal's patches, if the node cannot follow its worker in that way.
pub(super) const NODE_KEEPS_OLD_RULES: &str = "tidewater: the node follows runtime version 22";

#[derive(Default)]
pub(super) struct Patches {
    is_replaying: bool,
    /// In the journal, and not yet asked about by the code. Each says whether the code has to ask.
    journaled: Vec<(String, bool)>,
    /// Met for the first time, and not yet journaled.
    fresh: Vec<Occurrence>,
    answers: SmallVec<[(&'static str, bool); 2]>,
    has_new_worker: bool,
    spares_twins_from: Option<u32>,
}

impl Patches {
    /// The code is about to go over ground that it, or other code, has covered before.
    pub fn begin_replay<'a>(&mut self, journal: impl Iterator<Item = &'a Occurrence>) {
        self.is_replaying = true;
        self.journaled.extend(journal.filter_map(|line| match line {
            Occurrence::Patched { name, is_retired } => Some((name.clone(), !is_retired)),
            _ => None,
        }));
        let position = |(name, _): &(String, bool)| name.strip_prefix(TWINS_ARE_SPARED_FROM)?.parse().ok();
        self.spares_twins_from = self.journaled.iter().find_map(position);
    }

    /// At the beginning of a replay.
    pub fn excuses_overhead(&self) -> bool {
        self.journaled.iter().any(|(name, _)| name == OVERHEAD_IS_EXCUSED)
    }

    /// At the beginning of a replay.
    pub fn forgets_answered_inputs(&self) -> bool {
        self.journaled.iter().any(|(name, _)| name == ANSWERED_INPUTS_ARE_FORGOTTEN)
    }

    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    /// Fails if the run took the new side of a patch that this code may be too old to have.
    pub fn end_replay(&mut self) -> Result<(), String> {
        self.is_replaying = false;
        match self.journaled.iter().find(|(_, is_required)| *is_required) {
            Some((name, _)) => Err(format!("its journal has patch `{name}`, but its code does not")),
            None => Ok(()),
        }
    }

    /// For each patch in a worker's decision, before any of that decision is carried out.
    pub fn note_workers_patch(&mut self, name: &str) {
        self.has_new_worker |= PATCHES_OF_NEW_WORKERS.contains(&name);
    }

    fn answer_to(&self, name: &str) -> Option<bool> {
        self.answers.iter().find(|(known, _)| *known == name).map(|(_, answer)| *answer)
    }

    pub fn add_fresh(&mut self, line: Occurrence) {
        self.fresh.push(line);
    }

    /// The lines that the journal lacks.
    pub fn take_fresh(&mut self) -> Vec<Occurrence> {
        std::mem::take(&mut self.fresh)
    }

    fn is_on_new_side(&mut self, name: &'static str, is_retired: bool) -> bool {
        answer_once(&mut self.answers, name, || {
            let is_journaled = claim(&mut self.journaled, name);
            let is_fresh =
                !(is_journaled || self.is_replaying || (crate::mutant("retire-without-a-mark") && is_retired));
            self.fresh.extend(is_fresh.then(|| Occurrence::Patched { name: name.into(), is_retired }));
            is_journaled || is_fresh
        })
    }

    fn was_on_new_side(&mut self, name: &'static str) -> bool {
        answer_once(&mut self.answers, name, || claim(&mut self.journaled, name))
    }
}

fn answer_once(
    answers: &mut SmallVec<[(&'static str, bool); 2]>,
    name: &'static str,
    decide: impl FnOnce() -> bool,
) -> bool {
    answers.iter().find(|(known, _)| *known == name).map(|(_, answer)| *answer).unwrap_or_else(|| {
        let answer = decide();
        answers.push((name, answer));
        answer
    })
}

fn claim(journaled: &mut Vec<(String, bool)>, name: &str) -> bool {
    journaled.extract_if(.., |(journaled, _)| journaled == name).count() > 0
}

impl Flow {
    /// Whether this run follows the rules of runtime version 23. The answer is journaled and holds for the whole run, so
    /// ask only where the two versions would differ.
    pub(super) fn follows_v23(&self) -> bool {
        let has_new_worker = self.exchange().patches.has_new_worker;
        self.patched(RULES_OF_V23) || (has_new_worker && self.patched(RULES_OF_NEW_WORKER))
    }

    /// Whether to hold back the undos that would take the next positions, since they would reverse a twin too.
    ///
    /// An undo that was sent under the old rule binds no later one. So this rule begins at a position, and any run takes it up,
    /// whichever other rules it follows.
    pub(super) fn spares_twins(&self) -> bool {
        let Exchange { patches, next_position, .. } = &mut *self.exchange();
        if patches.spares_twins_from.is_none() && !patches.is_replaying {
            patches.spares_twins_from = Some(*next_position);
            patches.add_fresh(Occurrence::Patched {
                name: format!("{TWINS_ARE_SPARED_FROM}{next_position}"),
                is_retired: true,
            });
        }
        patches.spares_twins_from.is_some_and(|first| first <= *next_position)
    }

    /// Any run takes this rule up, whichever others it follows. A short run is spared the patch.
    pub(super) fn excuse_overhead_if_long(&self) {
        let Exchange { patches, permits, usage, .. } = &mut *self.exchange();
        let is_due =
            permits.is_in_use() && usage.is_long_or_wide() && !usage.overhead.is_excused && !usage.is_breached();
        if is_due && !patches.is_replaying {
            usage.overhead.is_excused = true;
            patches.add_fresh(Occurrence::Patched { name: OVERHEAD_IS_EXCUSED.into(), is_retired: true });
        }
    }

    /// Likewise. A run that has failed for its inputs must fail at the same place in a replay.
    pub(super) fn forget_answered_inputs_if_many(&self) {
        let Exchange { patches, usage, .. } = &mut *self.exchange();
        if usage.should_forget_answered() && !patches.is_replaying {
            usage.forgets_answered = true;
            patches.add_fresh(Occurrence::Patched { name: ANSWERED_INPUTS_ARE_FORGOTTEN.into(), is_retired: true });
        }
    }

    /// Whether the run's node follows runtime version 22, whatever its worker does. Asking settles no patch.
    pub(super) fn keeps_old_rules(&self) -> bool {
        if self.is_in_worker() {
            return self.commands().is_listed(NODE_KEEPS_OLD_RULES);
        }
        let answers = [RULES_OF_V23, RULES_OF_NEW_WORKER].map(|name| self.exchange().patches.answer_to(name));
        answers == [Some(false); 2]
    }

    pub(super) fn patched_if(&self, may_be_new: bool, name: &'static str) -> bool {
        if may_be_new { self.patched(name) } else { self.was_patched(name) }
    }

    /// Whether to take the new side of a change. It is false only for a run that got this far under code without the
    /// change, and it stays the same for the whole run.
    pub fn patched(&self, name: &'static str) -> bool {
        if self.is_in_worker() {
            return self.commands().patch(name, Some(true));
        }
        self.exchange().patches.is_on_new_side(name, false)
    }

    /// Stands where [`patched`](Self::patched) stood, to take a change back. It is true only for a run that has taken
    /// the new side already.
    pub fn was_patched(&self, name: &'static str) -> bool {
        if self.is_in_worker() {
            return self.commands().patch(name, None);
        }
        self.exchange().patches.was_on_new_side(name)
    }

    /// Stands where [`patched`](Self::patched) stood, once the old side is gone, until the runs that met `patched`
    /// have ended too. A build that still has `patched` takes such a run down the new side.
    pub fn retire_patch(&self, name: &'static str) {
        if self.is_in_worker() {
            self.commands().patch(name, Some(false));
        } else {
            self.exchange().patches.is_on_new_side(name, true);
        }
    }
}
