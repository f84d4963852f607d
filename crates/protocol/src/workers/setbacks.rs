//! What has gone wrong with a step so far, so that code which hangs or kills its worker is told from its neighbours.
//!
//! It is kept by step rather than by ticket, since a leader may send one step many times.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::{Origin, Ticket, WorkerInfo};
use crate::{HandlerId, Micros, SECOND, StepId};

const SUSPICIONS_BEFORE_ALONE: u8 = 2;
const STRIKES_BEFORE_PAUSE: u8 = 4;
/// How long a suspect waits for its turn alone before it rejoins the others. It doubles each time, so code that does kill its
/// worker gets its turn in the end.
const FIRST_WAIT_FOR_A_TURN: Micros = 5 * SECOND;
/// How long a replay runs alone before other work gets a turn. It doubles whenever the replay is lost outside its own turn, so
/// that other code which keeps killing workers does not keep it from its end.
const FIRST_TURN: Micros = 5 * SECOND;
const MOST_DOUBLINGS: u8 = 20;
/// Mended code may keep its build's label, so harmful code gets another try now and then.
pub const HELD_BACK_FOR: Micros = 600 * SECOND;
/// What a run says of a harmful step or call.
pub const NEXT_TRY: &str = "it is tried again on another build, and every ten minutes";
pub const KILLS: &str = "keeps killing or hanging its worker";
pub const OVERRUNS: &str = "keeps passing its time limit";
/// Longer than any wait between two attempts. It only frees the memory of steps that never came back.
const KEPT_FOR: Micros = 600 * SECOND;

#[derive(Default)]
pub struct Setbacks(FxHashMap<Subject, History>);

#[derive(PartialEq, Eq, Hash)]
enum Subject {
    Step(HandlerId, StepId),
    Query(Ticket),
}

#[derive(Default)]
pub struct History {
    /// The ids of the workers that have refused it, and the last one's reason.
    refused_by: Vec<String>,
    pub refusal: Option<String>,
    /// Deaths and hangs at which it was open among others.
    suspicions: u8,
    pub last_suspected: Micros,
    /// Deaths and overruns that it is known to have caused.
    faults: u8,
    /// The strikes that rest only on a closed connection, each with the id of a worker that may yet dial again.
    unproven: Vec<(String, Strike)>,
    /// When a worker first turned it away from running alone, and how often it has given up waiting for that.
    turned_away: Option<Micros>,
    missed_turns: u8,
    losses_between_turns: u8,
    harm: Option<Box<Harm>>,
    forget_at: Micros,
}

#[derive(Clone, Copy)]
enum Strike {
    Suspicion,
    Fault,
}

/// What the code has been shown to do to workers of these builds, from which it is therefore kept.
pub struct Harm {
    pub what: &'static str,
    pub builds: Vec<Arc<str>>,
    /// The ids of the workers that had those builds then.
    pub workers: Vec<String>,
    until: Micros,
    is_published: bool,
}

impl Subject {
    fn of(ticket: Ticket, origin: &Origin) -> Subject {
        origin.step.map_or(Subject::Query(ticket), |step| Subject::Step(origin.handler, step))
    }
}

impl Setbacks {
    pub fn of(&self, ticket: Ticket, origin: &Origin) -> Option<&History> {
        self.0.get(&Subject::of(ticket, origin))
    }

    /// The history is kept for a good while after `needed_until`.
    pub fn entry(&mut self, ticket: Ticket, origin: &Origin, needed_until: Micros) -> &mut History {
        self.keep(Subject::of(ticket, origin), needed_until)
    }

    pub fn of_step(&mut self, handler: HandlerId, step: StepId, needed_until: Micros) -> &mut History {
        self.keep(Subject::Step(handler, step), needed_until)
    }

    fn keep(&mut self, subject: Subject, needed_until: Micros) -> &mut History {
        let history = self.0.entry(subject).or_default();
        history.forget_at = history.forget_at.max(needed_until.saturating_add(KEPT_FOR));
        history
    }

    pub fn note_busy(&mut self, ticket: Ticket, origin: &Origin, now: Micros) {
        self.0.entry(Subject::of(ticket, origin)).and_modify(|history| history.note_busy(now));
    }

    pub fn forget(&mut self, ticket: Ticket, origin: &Origin) {
        if !self.0.is_empty() {
            self.0.remove(&Subject::of(ticket, origin));
        }
    }

    pub fn forget_old(&mut self, now: Micros) {
        self.0.retain(|_, history| {
            history.harm.take_if(|harm| now >= harm.until);
            now < history.forget_at
        });
    }

    /// A worker of this build drains. A label covers only part of the code, so the workers that replace it may have a fix.
    pub fn note_deploy(&mut self, build: &str) {
        self.0
            .values_mut()
            .flat_map(|history| &mut history.harm)
            .for_each(|harm| harm.builds.retain(|it| **it != *build));
    }

    /// This process has dialled again, so the connections that it lost were no deaths. Gives the steps that this clears.
    pub fn note_survivor(&mut self, worker: &WorkerInfo) -> Vec<(HandlerId, StepId)> {
        let mut cleared = vec![];
        for (subject, history) in &mut self.0 {
            for (_, strike) in history.unproven.extract_if(.., |(id, _)| *id == worker.id) {
                let count = match strike {
                    Strike::Suspicion => &mut history.suspicions,
                    Strike::Fault => &mut history.faults,
                };
                *count = count.saturating_sub(1);
                if history.harm.take_if(|_| history.suspicions + history.faults < STRIKES_BEFORE_PAUSE).is_some()
                    && let Subject::Step(handler, step) = *subject
                {
                    cleared.push((handler, step));
                }
            }
        }
        cleared
    }

    pub fn knows(&self, handler: HandlerId, step: StepId) -> bool {
        self.0.contains_key(&Subject::Step(handler, step))
    }

    /// It is given once for each finding.
    pub fn take_unpublished_harm(&mut self, handler: HandlerId, step: StepId) -> Option<&Harm> {
        let harm = self.0.get_mut(&Subject::Step(handler, step))?.harm.as_mut()?;
        (!std::mem::replace(&mut harm.is_published, true)).then_some(&**harm)
    }

    pub fn pardon(&mut self, handler: HandlerId, step: StepId) {
        self.0.entry(Subject::Step(handler, step)).and_modify(|history| history.harm = None);
    }
}

impl History {
    pub fn allows(&self, worker: &WorkerInfo) -> bool {
        let bars = |harm: &Harm| harm.builds.contains(&worker.build) || harm.workers.contains(&worker.id);
        !self.refused_by.contains(&worker.id) && !self.harm.as_deref().is_some_and(bars)
    }

    pub fn harm(&self) -> Option<&'static str> {
        self.harm.as_ref().map(|harm| harm.what)
    }

    pub fn note_refusal(&mut self, worker: &WorkerInfo, why: &str) {
        const LONGEST_REASON: usize = 4 << 10;
        self.refused_by.push(worker.id.clone());
        self.refusal = Some(why[..why.floor_char_boundary(LONGEST_REASON)].into());
    }

    /// Every worker is asked again the next time.
    pub fn take_refusal(&mut self) -> Option<String> {
        self.refused_by.clear();
        self.refusal.take()
    }

    pub fn has_strikes(&self) -> bool {
        self.suspicions + self.faults > 0 || self.harm.is_some()
    }

    pub fn must_run_alone(&self) -> bool {
        self.suspicions >= SUSPICIONS_BEFORE_ALONE
    }

    /// Suspects take turns, so after deaths that none of them caused, slow ones would be late by the sum of their times.
    fn note_busy(&mut self, now: Micros) {
        let patience = FIRST_WAIT_FOR_A_TURN << self.missed_turns;
        if self.must_run_alone() && self.faults == 0 && now - *self.turned_away.get_or_insert(now) >= patience {
            (self.suspicions, self.missed_turns) = (SUSPICIONS_BEFORE_ALONE - 1, self.missed_turns + 1);
        }
    }

    pub fn length_of_a_turn(&self) -> Micros {
        FIRST_TURN << self.losses_between_turns
    }

    pub fn note_loss_between_turns(&mut self) {
        self.losses_between_turns = MOST_DOUBLINGS.min(self.losses_between_turns + 1);
    }

    pub fn strikes(&self) -> (u8, u8) {
        (self.suspicions, self.faults)
    }

    /// The strike that it has had since it had these is taken back if the worker dials again.
    pub fn doubt_strike_since(&mut self, (suspicions, faults): (u8, u8), worker: &WorkerInfo) {
        let strike = (self.suspicions > suspicions).then_some(Strike::Suspicion);
        let strike = strike.or((self.faults > faults).then_some(Strike::Fault));
        self.unproven.extend(strike.map(|strike| (worker.id.clone(), strike)));
    }

    pub fn suspect(&mut self, now: Micros) {
        self.turned_away = None;
        (self.suspicions, self.last_suspected) = (SUSPICIONS_BEFORE_ALONE.min(self.suspicions + 1), now);
    }

    /// Once the code has been found harmful, one more fault keeps it from another build too, or again after a pardon.
    /// `workers` are the ids of all that have the worker's build.
    pub fn blame(&mut self, what: &'static str, worker: &WorkerInfo, mut workers: Vec<String>, now: Micros) {
        self.faults = STRIKES_BEFORE_PAUSE.min(self.faults + 1);
        if self.suspicions + self.faults >= STRIKES_BEFORE_PAUSE {
            workers.extend(self.harm.iter().flat_map(|it| it.workers.clone()));
            let builds = self.harm.take().into_iter().flat_map(|it| it.builds).chain([worker.build.clone()]).collect();
            self.harm = Some(Box::new(Harm { what, builds, workers, until: now + HELD_BACK_FOR, is_published: false }));
        }
    }

    /// Another leader has found the code harmful to this worker's build. A worker that has come since may have a fix.
    pub fn inherit(&mut self, what: &'static str, worker: &WorkerInfo, was_present: bool, until: Micros) {
        (self.suspicions, self.faults) = (SUSPICIONS_BEFORE_ALONE, STRIKES_BEFORE_PAUSE - SUSPICIONS_BEFORE_ALONE);
        let new = || Box::new(Harm { what, builds: vec![], workers: vec![], until, is_published: true });
        let harm = self.harm.get_or_insert_with(new);
        harm.builds.push(worker.build.clone());
        harm.workers.extend(was_present.then(|| worker.id.clone()));
    }

    pub fn acquit(&mut self) {
        (self.suspicions, self.faults) = (0, 0);
        self.unproven.clear();
    }
}
