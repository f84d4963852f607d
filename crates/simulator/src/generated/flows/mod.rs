//! Workflows made up from the seed, in which results and signals pass through nests of joins, races and retries, and steps
//! are tried twice, wait for permits and meet compensations.
//!
//! Nothing that the code relies on may be undone. Each step that stands must have reached the code, or be named. Each signal
//! must be read once, in order.

mod desk;
mod interpreter;
mod plan;

use std::collections::BTreeMap;

use tidewater_protocol::{Application, Failure, Layout, Request, Response, Until, value};

use self::{
    desk::{BOOKINGS, Facts, SERVICE},
    interpreter::{OWN_FAILURE, RUN, Report},
    plan::Step,
};
use crate::{Cluster, Dice, Endings, Promise, Violation, Workload};

pub struct GeneratedFlows {
    started: usize,
}

impl Workload for GeneratedFlows {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> GeneratedFlows {
        GeneratedFlows { started: 0 }
    }

    fn application(&self) -> Application {
        interpreter::application()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        if dice.chance(0.15) {
            return RUN.cancel(layout, &format!("f{}", self.started.saturating_sub(dice.below(3))));
        }
        self.started += 1;
        RUN.start(layout, &format!("f{}", self.started), &plan::draw_program(dice, 0), Until::Accepted)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let bookings = cluster.table(SERVICE, &BOOKINGS)?;
        for (id, outcome) in endings.iter().filter(|(id, _)| id.starts_with('f')) {
            let (report, lists) = match outcome {
                Ok(output) => (&output[..], notes_of(cluster, id)?),
                Err(failure) => {
                    let (report, rest) = failure.reason().split_once('\n').unwrap_or_default();
                    (report.as_bytes(), rest.into())
                }
            };
            let broken =
                |what: &str| Promise::ApplicationRule.broken(format!("{what}; `{id}` says {outcome:?} {lists}"));
            let report = value::decode(report).map_err(|_| broken("a run has ended without its report"))?;
            let ending = Ending { report, failure: outcome.as_ref().err(), lists: &lists };
            let own = bookings.range(format!("{id} ")..format!("{id}!"));
            ending.check_signals().and_then(|()| ending.check_bookings(own)).map_err(|what| broken(&what))?;
            for list in ["gave up waiting", "after their undos", "with no undo"] {
                if lists.contains(list) {
                    cluster.coverage.mark(list);
                }
            }
        }
        Ok(())
    }
}

fn notes_of(cluster: &mut Cluster, id: &str) -> Result<String, Violation> {
    Ok(match cluster.insist(&RUN.look(cluster.layout(), id, Until::Ended))? {
        Response::Ended { leftovers: Some(leftovers), .. } => leftovers.notes,
        _ => String::new(),
    })
}

/// What a run's client is told.
struct Ending<'a> {
    report: Report,
    failure: Option<&'a Failure>,
    /// The failure's reason, or the success's leftovers.
    lists: &'a str,
}

impl Ending<'_> {
    fn check_signals(&self) -> Result<(), String> {
        let Report { signals_sent, signals_taken, signals_left, .. } = &self.report;
        let mut all = [&signals_taken[..], signals_left].concat();
        all.sort_unstable();
        if !all.into_iter().eq(0..*signals_sent) {
            return Err("a signal was not read exactly once".into());
        }
        signals_left.is_sorted().then_some(()).ok_or_else(|| "signals have changed their order".into())
    }

    fn check_bookings<'b>(&self, bookings: impl Iterator<Item = (&'b String, &'b Facts)>) -> Result<(), String> {
        let (report, has_failed, mut to_name) = (&self.report, self.failure.is_some(), BTreeMap::<_, Vec<_>>::new());
        for (name, facts) in bookings {
            let Some(booking) = facts.standing else {
                if facts.successes > 0 && report.relied_on.contains(name) && !has_failed && !report.has_compensated {
                    return Err(format!("a step that the code relies on was undone: `{name}`"));
                }
                continue;
            };
            if report.delegated.contains(name) {
                continue;
            } else if has_failed && (booking.has_undo || report.with_named_undo.contains(name)) {
                return Err(format!("a step has outlived its undo: `{name}`"));
            }
            let is_stopped = has_failed && !self.lists.starts_with(OWN_FAILURE);
            let grounds = [
                (!report.returned.contains(name), "never reached the code"),
                (has_failed && report.built_late.contains(name), "followed its undo"),
                (is_stopped && booking.step != Step::Hold, "acted outside before its run was stopped"),
            ];
            let ground = grounds.into_iter().find_map(|(holds, ground)| holds.then_some((ground, name)));
            to_name.entry(booking.step).or_default().extend(ground);
        }
        match to_name.into_iter().find(|(step, due)| self.lists.matches(&desk::name_of(*step)).count() < due.len()) {
            Some((_, due)) => Err(format!("a step is not named that {}: {due:?}", due[0].0)),
            None => Ok(()),
        }
    }
}
