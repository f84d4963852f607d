//! All of a run that follows from its journal, and is rebuilt when the journal is rolled back.

use crate::{
    Application, Micros, Outcome,
    application::{Command, Execution, Occurrence},
    ledger::{Course, Ending},
    message::ChainResult,
    speculation::Tag,
};

#[derive(Default)]
pub struct Progress {
    /// `None` while the run is paused.
    pub execution: Option<Execution>,
    pub paused: Option<String>,
    /// The run's newest action, and all that it depends on.
    pub newest: Option<u64>,
    pub tag: Tag,
    /// Whether some point in the tag will not reach this shard as a notice unless it asks.
    pub unannounced: bool,
    pub sent: Vec<Sent>,
    /// The chains that the code has asked for, and in a replay, those that the journal says it did.
    pub course: Course,
    pub journaled_course: Course,
    pub lines: u32,
    pub is_cancelled: bool,
    /// What the code returned. The run ends once nothing that it sent is still under way.
    pub returned: Option<Outcome>,
    pub ending: Option<Ending>,
}

/// A chain that has no result yet. It is kept here because a rollback downstream loses its input too.
pub struct Sent {
    pub position: u32,
    pub command: Command,
    /// What the workflow had seen when it asked for this, and no more.
    pub tag: Tag,
    pub resends: u8,
    /// Zero until it is first sent.
    pub due: Micros,
}

impl Progress {
    /// Runs the code as far as it goes. An error says why it cannot go on.
    pub fn advance(&mut self, application: &Application) -> Result<(), String> {
        let Some(execution) = &mut self.execution else { return Ok(()) };
        if let Some(outcome) = execution.advance().map_err(|panic| panic.to_string())? {
            self.returned = Some(outcome);
        }
        for (position, command) in execution.take_commands() {
            self.course.add(&command.hops);
            if self.course.strays_from(self.journaled_course) {
                let steps: Vec<_> = command.hops.iter().map(|hop| application.name_of(hop.handler)).collect();
                let steps = steps.join("`, `");
                return Err(format!("its code asks for `{steps}` at step {position}, but first took another course"));
            }
            self.sent.push(Sent { position, command, tag: self.tag.clone(), resends: 0, due: 0 });
        }
        Ok(())
    }

    /// Gives the code a result, if it is one that the code is waiting for. Returns the chain that it answers.
    pub fn accept(&mut self, position: u32, result: &ChainResult) -> Option<Sent> {
        let awaited = self.sent.iter().position(|sent| sent.position == position && sent.command.could_give(result));
        let (awaited, execution) = (awaited?, self.execution.as_mut()?);
        self.lines += 1;
        execution.deliver(position, result.clone());
        Some(self.sent.remove(awaited))
    }

    /// Gives the code an occurrence, and says whether it fits the code.
    pub fn witness(&mut self, occurrence: &Occurrence) -> bool {
        self.lines += 1;
        self.is_cancelled |= matches!(occurrence, Occurrence::Cancelled { .. });
        self.execution.as_mut().is_none_or(|execution| execution.witness(occurrence))
    }

    pub fn can_be_cancelled(&self) -> bool {
        !self.is_cancelled && self.ending.is_none()
    }

    pub fn is_finished(&self) -> bool {
        self.returned.is_some() && self.sent.is_empty()
    }
}
