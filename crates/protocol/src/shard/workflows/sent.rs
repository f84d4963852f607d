//! One chain or child that a run has asked for, and what its home has heard of it.

use std::collections::BTreeMap;

use crate::{Micros, SECOND, application::Command, context::Environment, history::CallAttempts, speculation::Tag};

/// A chain that has no result yet. It is kept here because a rollback downstream loses its input too.
pub struct Sent {
    pub position: u32,
    pub command: Command,
    /// What the workflow had seen when it asked for this, and no more.
    pub tag: Tag,
    pub resends: u8,
    /// Zero until it is first sent.
    pub due: Micros,
    pub first_sent: Micros,
    pub obstacle: Option<Box<Obstacle>>,
    /// Set while it is being tried again in place.
    pub refusals: Option<Box<Refusals>>,
    /// Set once a chain that a rate has cut short has come home.
    pub parts: Option<Box<Parts>>,
    /// What was last heard of a slow or failing call in it, and when.
    pub call: Option<Box<(CallAttempts, Micros)>>,
    /// It awaits a child, whose home has promised to tell of the end.
    pub is_subscribed: bool,
    /// It waits for memory, and is not sent again meanwhile.
    pub is_put_off: bool,
    /// Its last copy was not to be put off.
    pub went_first: bool,
    /// A copy has said that the run no longer waits for it.
    pub is_marked_unwanted: bool,
}

/// Why a chain is getting nowhere.
pub struct Obstacle {
    why: String,
    /// The position of the step that it holds up.
    pub step: u32,
    /// The chain is not sent at all, and its last step stands for it.
    pub is_held_by_fork: bool,
    was_sent_again: bool,
}

impl Obstacle {
    pub fn new(why: String, step: u32, is_held_by_fork: bool) -> Box<Obstacle> {
        Box::new(Obstacle { why, step, is_held_by_fork, was_sent_again: false })
    }

    pub fn why(&self) -> &str {
        &self.why
    }

    /// Called as the chain is sent again. Says whether the copy before went unrefused, so that the obstacle is gone.
    pub fn note_resend(&mut self) -> bool {
        std::mem::replace(&mut self.was_sent_again, true)
    }
}

/// The tries of one step that this leader has seen refused.
pub struct Refusals {
    pub count: u32,
    pub last_reason: String,
}

impl Refusals {
    /// For an operator.
    pub fn describe(&self) -> String {
        format!("after {} more refusals than its journal has: {}", self.count, self.last_reason)
    }
}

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

impl Sent {
    pub fn new(position: u32, command: Command, tag: &Tag) -> Box<Sent> {
        let sent = Sent {
            position,
            command,
            tag: tag.clone(),
            resends: 0,
            due: 0,
            first_sent: 0,
            obstacle: None,
            refusals: None,
            parts: None,
            call: None,
            is_subscribed: false,
            is_put_off: false,
            went_first: false,
            is_marked_unwanted: false,
        };
        Box::new(sent)
    }

    pub fn is_child(&self, env: &Environment) -> bool {
        env.catalog.is_workflow(self.command.hops[0].handler)
    }

    pub(super) fn note_part(&mut self, steps: u32, age: Micros) {
        self.parts.get_or_insert_default().returned.push((steps as usize, age));
        (self.resends, self.call) = (0, None);
    }

    pub(super) fn steps_done(&self) -> usize {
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
