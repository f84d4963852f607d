//! Sagas made up from the seed: chains and their undos, nested in races, timeouts, joins, retries and children.
//!
//! The audit compares what each run says of itself with what its steps really did.

mod interpreter;
mod plain;
mod plan;

use tidewater_protocol::{Application, Layout, Outcome, Request, Until, history::Search, value};

use self::interpreter::{CHAINS, COMPENSATED, Doubts, Facts, SAGA, SEATS, SERVICE};
use crate::{Cluster, Dice, Endings, Promise, Violation, Workload};

pub struct GeneratedSagas<const HAS_PLAIN_STEPS: bool = false> {
    office: plain::PostOffice,
    doubts: Doubts,
    started: usize,
}

impl<const HAS_PLAIN_STEPS: bool> Workload for GeneratedSagas<HAS_PLAIN_STEPS> {
    const FAILS_ON_DEFECTS: bool = true;
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Self {
        GeneratedSagas { office: Default::default(), doubts: Doubts::default(), started: 0 }
    }

    fn application(&self) -> Application {
        let application = interpreter::application(self.doubts.clone());
        if HAS_PLAIN_STEPS { self.office.add_to(application) } else { application }
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        if dice.chance(0.1) {
            return SAGA.cancel(layout, &format!("s{}", self.started.saturating_sub(dice.below(3))));
        }
        self.started += 1;
        SAGA.start(layout, &format!("s{}", self.started), &plan::draw(dice, 0, HAS_PLAIN_STEPS), Until::Accepted)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let run_of = |chain: &str| Told::by(&endings[chain.split(' ').next().unwrap_or_default()]);
        let clean_ancestor_of = |chain: &str| {
            let run = chain.split(' ').next().unwrap_or_default();
            run.match_indices('/').map(|(end, _)| run_of(&run[..end])).find(|told| told.has_failed_cleanly)
        };
        let broken = |name: &str, what: &str, told: &Told| {
            Err(Promise::ApplicationRule.broken(format!("`{name}` {what}, and its run says: {}", told.text)))
        };
        for (name, facts) in cluster.table(SERVICE, &CHAINS)? {
            let told = run_of(&name);
            told.check(&name, &facts).or_else(|what| broken(&name, &format!("{what}: {facts:?}"), &told))?;
            if !told.has_heard(&name)
                && facts.steps.iter().any(|step| step.stands)
                && let Some(ancestor) = clean_ancestor_of(&name)
            {
                return broken(&name, "has succeeded unheard in a descendant", &ancestor);
            }
            let was_retried = facts.steps.iter().skip(1).any(|step| step.tries > 1);
            let is_loser = !told.has_heard(&name) && facts.steps.iter().any(|it| it.has_undo && it.successes > 0);
            let rare = [("chain resumed", was_retried), ("loser undone in a success", is_loser && told.has_succeeded)];
            rare.into_iter().filter(|(_, is_reached)| *is_reached).for_each(|(path, _)| cluster.coverage.mark(path));
        }
        for name in self.doubts.0.lock().expect("nothing panics while holding the lock").iter() {
            if let Some(told) = Some(run_of(name)).filter(|it| it.has_failed_cleanly).or(clean_ancestor_of(name)) {
                return broken(name, "may have acted outside", &told);
            }
        }
        for (name, (is_held, undo_tries)) in cluster.table(SERVICE, &SEATS)? {
            let told = run_of(&name);
            let is_due = told.has_succeeded && told.has_heard(&name);
            if is_held != is_due && (is_held || !told.has_heard(COMPENSATED)) {
                return broken(&name, if is_held { "outlives its undo" } else { "has lost its seat" }, &told);
            } else if is_held && undo_tries > 0 {
                cluster.coverage.mark("second try after an undo");
            }
        }
        let runs = if HAS_PLAIN_STEPS { cluster.search(&Search::ended())? } else { vec![] };
        if runs.iter().any(|run| run.leftovers.notes.contains("Still open")) {
            cluster.coverage.mark("success with a call still open");
        }
        for (name, deeds) in self.office.deeds().iter() {
            // After an error, a late copy of an attempt may act with nobody to hear of it.
            let Some(errand) = deeds.errand.filter(|errand| errand.errors == 0) else { continue };
            let (told, id) = (run_of(name), name.split(' ').next().unwrap_or_default());
            let has_notes = runs.iter().any(|run| run.id == id && run.leftovers.notes.contains("`desk/post"));
            let is_named = if told.has_succeeded { has_notes } else { !told.has_failed_cleanly };
            if errand.has_undo && !deeds.was_undone && !(told.has_heard(name) && told.has_succeeded) {
                return broken(name, "is a plain step that outlives its undo", &told);
            } else if !errand.has_undo && !told.has_heard(name) && !is_named {
                return broken(name, "is a plain step that has acted unheard and unnamed", &told);
            }
        }
        for (id, ending) in endings {
            let Some((parent, _)) = id.rsplit_once('/') else { continue };
            let (child, parent) = (Told::by(ending), run_of(parent));
            if parent.has_failed_cleanly && !child.has_failed_cleanly && !(child.has_succeeded && parent.has_heard(id))
            {
                return broken(id, &format!("is a child that says `{}`", child.text), &parent);
            }
        }
        Ok(())
    }
}

/// What a run's client is told.
struct Told {
    text: String,
    has_succeeded: bool,
    has_failed_cleanly: bool,
}

impl Told {
    fn by(ending: &Outcome) -> Told {
        let text = match ending {
            Ok(output) => value::decode(output).expect("a saga's output is text"),
            Err(failure) => failure.reason().into(),
        };
        let has_failed_cleanly = ending.as_ref().is_err_and(|failure| !failure.is_in_doubt());
        Told { text, has_succeeded: ending.is_ok(), has_failed_cleanly }
    }

    fn has_heard(&self, name: &str) -> bool {
        self.text.split(',').any(|heard| heard == name)
    }

    /// Every undo here passes in the end.
    fn check(&self, name: &str, facts: &Facts) -> Result<(), &'static str> {
        let is_heard = self.has_heard(name);
        for step in &facts.steps {
            let is_undone = step.successes > 0 && !step.stands;
            let rules = [
                (step.successes > 1, "has repeated a step that had succeeded"),
                (step.stands && step.has_undo && !is_heard, "was given up and never undone"),
                (step.stands && (step.has_undo || facts.has_named_undo) && !self.has_succeeded, "outlives its undo"),
                (step.stands && !is_heard && self.has_failed_cleanly, "has succeeded unheard"),
                (is_undone && is_heard && self.has_succeeded && !self.has_heard(COMPENSATED), "was undone unasked"),
            ];
            rules.into_iter().try_for_each(|(is_broken, what)| if is_broken { Err(what) } else { Ok(()) })?;
        }
        Ok(())
    }
}
