//! One chain or child that a run has asked for, and what its home has heard of it.

use super::unsupported::Obstacle;
use crate::{Micros, application::Command, context::Environment, history::CallAttempts, speculation::Tag};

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
    pub refusals: Option<Box<super::endless_retries::Refusals>>,
    /// Set once a chain that a rate has cut short has come home.
    pub parts: Option<Box<super::limited_chains::Parts>>,
    /// What was last heard of a slow or failing call in it, and when.
    pub call: Option<Box<(CallAttempts, Micros)>>,
    /// It awaits a child, whose home has promised to tell of the end.
    pub is_subscribed: bool,
    /// It waits for memory, and is not sent again meanwhile.
    pub is_put_off: bool,
    /// Its last copy was not to be put off.
    pub went_first: bool,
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
        };
        Box::new(sent)
    }

    pub fn is_child(&self, env: &Environment) -> bool {
        env.catalog.is_workflow(self.command.hops[0].handler)
    }
}
