//! Every action in a history, with what became of it.

use std::fmt;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidewater_protocol::{
    Action, Application, Catalog, Event, HandlerId, Incarnation, Layout, Micros, NodeId, Point, Request, Response,
    RunId, ShardId, Trace, Transcript,
};

use super::{
    carrying::Carriage,
    exposure::{Exposure, find_exposures},
    lineage::{Lineage, trace_lineages},
    logs::Logs,
};
use crate::{History, Moment, Observation, telling::Brief};

/// A place in [`Evidence::acts`]. An act can depend only on earlier ones.
pub(super) type ActId = usize;

pub(super) struct Evidence<'a> {
    pub history: &'a History,
    pub layout: &'a Layout,
    pub catalog: Arc<Catalog>,
    pub has_mixed_builds: bool,
    pub logs: Logs,
    pub acts: Vec<Act<'a>>,
    /// Requests in the order in which they were sent.
    pub exchanges: Vec<Exchange<'a>>,
    pub exposures: Vec<Exposure>,
}

/// An action, or a query.
pub(super) struct Act<'a> {
    pub moment: Moment,
    pub time: Micros,
    pub node: NodeId,
    pub point: Point,
    /// Its shard, or the one that that was split from in the first place. Rows move only within such a family.
    pub root: ShardId,
    pub work: Work<'a>,
    /// Its own entry has committed, or one with a rescued copy of it.
    pub is_durable: bool,
    pub is_lost: bool,
    /// It is durable, and its own entry was lost.
    pub is_rescued: bool,
    pub carriage: Carriage,
    /// A refusal, after which its step may run again.
    pub is_provisional: bool,
    /// Each with the name and id of its question's signal.
    pub answers: Vec<(&'a (String, String), &'a tidewater_protocol::Answer)>,
    /// What it has written to its run's streams, each with the stream and its id there.
    pub events: Vec<(&'a str, u64, &'a tidewater_protocol::StreamEvent)>,
    pub rulings: Vec<Ruling>,
    pub lineage: Lineage,
}

#[derive(Clone, Copy)]
pub(super) enum Work<'a> {
    Action(&'a Action),
    Query(HandlerId, &'a Transcript),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Settled,
    Discarded,
}

/// A leader's verdict on an action.
#[derive(Clone, Copy)]
pub(super) struct Ruling {
    pub moment: Moment,
    pub by: Incarnation,
    pub verdict: Verdict,
}

pub(super) struct Exchange<'a> {
    pub asked: Moment,
    pub request: &'a Request,
    pub answered: Option<(Moment, &'a Response)>,
}

impl<'a> Evidence<'a> {
    pub fn gather(
        history: &'a History,
        layout: &'a Layout,
        application: &Application,
        has_mixed_builds: bool,
    ) -> Evidence<'a> {
        let logs = Logs::gather(history, layout);
        let mut acts = gather_acts(history, layout, &logs);
        trace_lineages(&mut acts, &logs, application);
        let exchanges = gather_exchanges(history);
        let exposures = find_exposures(history, &acts, &exchanges, application);
        Evidence {
            history,
            layout,
            catalog: application.catalog().clone(),
            has_mixed_builds,
            logs,
            acts,
            exchanges,
            exposures,
        }
    }

    pub fn settled(&self) -> impl Iterator<Item = &Act<'a>> {
        self.acts.iter().filter(|act| act.was(Verdict::Settled))
    }

    /// The moment, as the trace prints it.
    pub fn when(&self, moment: Moment) -> String {
        seconds(self.history[moment].time)
    }
}

impl<'a> Act<'a> {
    pub fn ruled(&self, verdict: Verdict) -> Option<Moment> {
        self.rulings.iter().find(|ruling| ruling.verdict == verdict).map(|ruling| ruling.moment)
    }

    pub fn was(&self, verdict: Verdict) -> bool {
        self.ruled(verdict).is_some()
    }

    pub fn action(&self) -> Option<&'a Action> {
        match self.work {
            Work::Action(action) => Some(action),
            Work::Query(..) => None,
        }
    }

    pub fn transcript(&self) -> Option<&'a Transcript> {
        match self.work {
            Work::Action(Action::Step { transcript, .. }) => Some(transcript),
            Work::Query(_, transcript) => Some(transcript),
            Work::Action(_) => None,
        }
    }

    pub fn run(&self) -> Option<RunId> {
        match self.action()? {
            Action::Advance { run, .. } => Some(*run),
            Action::Step { step, .. } | Action::Intent { step, .. } => Some(step.run),
            Action::Note => None,
        }
    }
}

impl fmt::Display for Act<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let work = match self.work {
            Work::Action(action) => Brief(action).to_string(),
            Work::Query(_, transcript) => format!("a query {}", Brief(transcript)),
        };
        write!(formatter, "«{} at {}: {work}»", Brief(&self.point), seconds(self.time))
    }
}

fn seconds(time: Micros) -> String {
    format!("{:.6}", time as f64 / 1e6)
}

fn gather_acts<'a>(history: &'a History, layout: &Layout, logs: &Logs) -> Vec<Act<'a>> {
    let (mut acts, mut numbered, mut leading) = (Vec::<Act>::new(), FxHashMap::default(), FxHashMap::default());
    let mut stamped = FxHashMap::default();
    for (moment, sighting) in history.iter().enumerate() {
        let (node, Observation::Reported(event)) = (sighting.node, &sighting.observation) else { continue };
        let act = |point: Point, work| {
            let root = layout.root(point.shard);
            let (is_durable, is_lost, time) = (logs.is_durable(point), logs.is_lost(point), sighting.time);
            Act {
                moment,
                time,
                node,
                point,
                root,
                work,
                is_durable,
                is_lost,
                is_rescued: false,
                carriage: Carriage::default(),
                is_provisional: false,
                answers: vec![],
                events: vec![],
                rulings: vec![],
                lineage: Lineage::default(),
            }
        };
        match event {
            Event::Leading { shard, incarnation } => drop(leading.insert((node, *shard), *incarnation)),
            Event::Trace(Trace::Acted { point, number, action }) => {
                numbered.insert((*point, *number), acts.len());
                acts.push(act(*point, Work::Action(action)));
            }
            Event::Trace(Trace::Stamped { record, carrier }) => {
                assert!(stamped.insert(*record, acts.len() - 1).is_none(), "two records are named {record:?}");
                let act = acts.last_mut().filter(|act| act.point == record.entry()).expect("its step was traced first");
                act.carriage.carrier = Some(*carrier);
            }
            Event::Trace(Trace::Carried { point, records }) => {
                records.iter().for_each(|record| acts[stamped[record]].carriage.lines.push(*point));
            }
            Event::Trace(Trace::Closed { point, rescued }) => {
                for (record, number) in rescued {
                    numbered.insert((*point, *number), stamped[record]);
                    acts[stamped[record]].carriage.note_copy(*point, logs);
                }
            }
            Event::Trace(Trace::RefusedProvisionally) => {
                let is_step = |act: &&mut Act| matches!(act.action(), Some(Action::Step { .. }));
                acts.iter_mut().rfind(is_step).expect("its step was traced first").is_provisional = true;
            }
            Event::Trace(Trace::Answered { question, answer }) => {
                acts.last_mut().expect("its action was traced first").answers.push((question, answer));
            }
            Event::Trace(Trace::Streamed { stream, id, event }) => {
                acts.last_mut().expect("its action was traced first").events.push((stream, *id, event));
            }
            Event::Trace(Trace::Queried { point, handler, transcript }) => {
                acts.push(act(*point, Work::Query(*handler, transcript)));
            }
            Event::Trace(trace @ (Trace::Settled { point, number } | Trace::Discarded { point, number })) => {
                let verdict =
                    if matches!(trace, Trace::Settled { .. }) { Verdict::Settled } else { Verdict::Discarded };
                // Only replicas that have diverged rule on an action that never was, and the logs then show that.
                if let Some(&ruled) = numbered.get(&(*point, *number)) {
                    acts[ruled].rulings.push(Ruling { moment, by: leading[&(node, point.shard)], verdict });
                }
            }
            _ => {}
        }
    }
    for act in acts.iter_mut().filter(|act| !act.is_durable && act.carriage.rescue.is_some()) {
        (act.is_durable, act.is_lost, act.is_rescued) = (true, false, true);
    }
    acts
}

fn gather_exchanges(history: &History) -> Vec<Exchange<'_>> {
    let mut exchanges = vec![];
    for (moment, sighting) in history.iter().enumerate() {
        match &sighting.observation {
            Observation::Asked { request, .. } => exchanges.push(Exchange { asked: moment, request, answered: None }),
            Observation::Answered { ticket, response } => {
                exchanges[ticket.0 as usize].answered = Some((moment, response))
            }
            _ => {}
        }
    }
    exchanges
}
