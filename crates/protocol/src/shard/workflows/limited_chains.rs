//! Keeping a chain to the limits of its single steps, though it takes all their permits before it leaves.
//!
//! A slow chain is sent again. A limited step that the copy finds settled is reported, and the home gives its permit back.
//!
//! A chain that has a step more often than its rate allows is sent cut short, and longer after each period. Dedup records answer
//! for the steps that have run, so the journal has only the time at which each part came home, and none of its values.

use std::collections::BTreeMap;

use super::{Workflows, sent::Sent};
use crate::{
    Micros, SECOND, StepId,
    application::Occurrence,
    context::{Context, Environment},
    message::{ChainResult, Handoff, LeaderMessage, Trail},
    shard::{chain::next_hop, executor::Executor},
};

/// A chain that waits for a period looks at the rate this often, since a deploy may change it.
const LONGEST_REST: Micros = 5 * SECOND;

/// The parts of a chain that have come home.
#[derive(Default)]
pub struct Parts {
    /// How many steps had succeeded by which age of the shard, in order.
    returned: Vec<(usize, Micros)>,
    /// No copy is under way.
    is_resting: bool,
}

/// For a chain whose next step has a settled success.
pub fn report_limited_step(chain: &Handoff, context: &mut Context) {
    if chain.ahead.len() > 1 && context.catalog.limit_on(next_hop(chain).handler).is_some() {
        context.send_to_leader(chain.trail.run.home, LeaderMessage::StepOver(chain.step()));
    }
}

impl Sent {
    pub(super) fn note_part(&mut self, steps: u32, age: Micros) {
        self.parts.get_or_insert_default().returned.push((steps as usize, age));
        (self.resends, self.call) = (0, None);
    }

    fn steps_done(&self) -> usize {
        self.parts.as_ref().and_then(|parts| parts.returned.last()).map_or(0, |&(steps, _)| steps)
    }

    pub(super) fn is_resting(&self) -> bool {
        self.parts.as_ref().is_some_and(|parts| parts.is_resting)
    }

    /// How many of its steps to send at this age of the shard, or else how long to rest.
    pub(super) fn next_part(&mut self, age: Micros, env: &Environment) -> Result<usize, Micros> {
        let hops = &self.command.hops;
        if env.catalog.limits().is_none() {
            self.parts = None;
            return Ok(hops.len());
        }
        let returned = self.parts.as_ref().map_or(&[][..], |parts| &parts.returned);
        let (done, mut uses) = (self.steps_done(), BTreeMap::new());
        let blocked = hops.iter().enumerate().find_map(|(step, hop)| {
            let (most, period) = env.catalog.rate_of(hop.handler)?;
            let ended = returned.get(returned.partition_point(|&(steps, _)| steps <= step));
            let counts_for = ended.map_or(period, |&(_, at)| (at + period).saturating_sub(age));
            let (count, rest) = (counts_for > 0).then(|| uses.entry(hop.handler).or_insert((0, counts_for)))?;
            *count += 1;
            (*count > most && step >= done).then_some(if step > done { Ok(step) } else { Err(LONGEST_REST.min(*rest)) })
        });
        let part = blocked.unwrap_or(Ok(hops.len()));
        self.parts.iter_mut().for_each(|parts| parts.is_resting = part.is_err());
        part
    }
}

impl Workflows {
    /// Says whether the result is that of a chain which was cut short.
    pub(super) fn take_part(
        &mut self,
        trail: &Trail,
        result: &ChainResult,
        executor: &mut Executor,
        context: &mut Context,
    ) -> bool {
        let (id, chain, steps) = (trail.run, trail.position, result.succeeded);
        let is_cut_short = |sent: &&mut Sent| result.outcome.is_ok() && (steps as usize) < sent.command.hops.len();
        let Some(sent) = self.sent_at(id, chain).filter(is_cut_short) else { return false };
        let is_news = sent.steps_done() < steps as usize;
        let visited = Vec::from_iter(sent.command.hops[..steps as usize].iter().map(|&hop| context.routed(hop)));
        self.admission.places.lanes.hear(visited.into_iter(), context);
        let progress = &mut self.run(id).progress;
        if is_news && progress.phase.running().is_some() {
            progress.tag.merge(&trail.tag);
            progress.unannounced = true;
            // No copy reports these steps while the chain rests. Their lines come first, so that no rest is saved without them.
            for position in chain..chain + steps {
                self.release_permit_of(StepId { run: id, position }, executor, context);
            }
            self.occur(id, Occurrence::PartOver { chain, steps, age: self.age(context) }, executor, context);
            self.send_chain((id, chain), |sent| !sent.is_put_off, executor, context);
        }
        true
    }

    /// A report that cannot be acted on now comes again with the chain's next copy.
    pub fn release_permit_of(&mut self, step: StepId, executor: &mut Executor, context: &mut Context) {
        if !self.catch_up(step.run, executor, context) || !self.live.contains_key(&step.run) {
            return;
        }
        let progress = &mut self.run(step.run).progress;
        let Some(sent) = progress.sent.iter().rfind(|sent| sent.position <= step.position) else { return };
        let Some([hop, later @ ..]) = sent.command.hops.get((step.position - sent.position) as usize..) else { return };
        let (chain, code) = (sent.position, hop.handler);
        if later.iter().all(|hop| hop.handler != code)
            && progress.phase.running().is_some_and(|running| running.execution.holds_permit(chain, code))
        {
            self.occur(step.run, Occurrence::StepOver { chain, code }, executor, context);
        }
    }
}
