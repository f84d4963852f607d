//! What has gone wrong with a step so far, so that code which hangs or kills its worker is told from its neighbours.
//!
//! It is kept by step rather than by ticket, since a leader may send one step many times.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::{Origin, Ticket, WorkerInfo};
use crate::{HandlerId, Micros, SECOND, StepId};

const SUSPICIONS_BEFORE_ALONE: u8 = 2;
const STRIKES_BEFORE_PAUSE: u8 = 4;
/// Mended code may keep its build's label, so harmful code gets another try now and then.
pub const HELD_BACK_FOR: Micros = 600 * SECOND;
/// What a run says of a harmful step or call.
pub const NEXT_TRY: &str = "it is tried again on another build, and every ten minutes";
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
    harm: Option<Box<Harm>>,
    forget_at: Micros,
}

/// What the code has been shown to do to workers of these builds, from which it is therefore kept.
struct Harm {
    what: &'static str,
    builds: Vec<Arc<str>>,
    /// The ids of the workers that had those builds then.
    workers: Vec<String>,
    until: Micros,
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
        let history = self.0.entry(Subject::of(ticket, origin)).or_default();
        history.forget_at = history.forget_at.max(needed_until.saturating_add(KEPT_FOR));
        history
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

    pub fn suspect(&mut self, now: Micros) {
        (self.suspicions, self.last_suspected) = (SUSPICIONS_BEFORE_ALONE.min(self.suspicions + 1), now);
    }

    /// Once the code has been found harmful, one more fault keeps it from another build too, or again after a pardon.
    /// `workers` are the ids of all that have the worker's build.
    pub fn blame(&mut self, what: &'static str, worker: &WorkerInfo, mut workers: Vec<String>, now: Micros) {
        self.faults = STRIKES_BEFORE_PAUSE.min(self.faults + 1);
        if self.suspicions + self.faults >= STRIKES_BEFORE_PAUSE {
            workers.extend(self.harm.iter().flat_map(|it| it.workers.clone()));
            let builds = self.harm.take().into_iter().flat_map(|it| it.builds).chain([worker.build.clone()]).collect();
            self.harm = Some(Box::new(Harm { what, builds, workers, until: now + HELD_BACK_FOR }));
        }
    }

    pub fn acquit(&mut self) {
        (self.suspicions, self.faults) = (0, 0);
    }
}
