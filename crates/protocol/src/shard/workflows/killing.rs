//! Ending a run without its code's help, and saying what that leaves behind.
//!
//! A kill is an end like any other, so it needs no rule of its own. The id stays taken, nothing is sent again, and once
//! the low watermark passes the run, services refuse its late steps and stop asking the outside about its calls.

use super::{Workflows, progress::Sent};
use crate::{
    Application, Failure, JournalLine, RunId,
    application::{ChildStep, Execution, Purpose, shorten},
    codec,
    context::{Context, Environment},
    shard::executor::Executor,
    state_machine::Head,
};

/// Each list gets a share of a failure's reason.
const LIST_BYTES: usize = 1_200;

impl Workflows {
    /// What is left goes in the run's ending, so that it is as durable as the kill, and a retry finds it.
    pub(super) fn kill(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let run = &self.live[&id];
        let left = match &run.progress.execution {
            Some(execution) => left_by_run(&run.progress.sent, execution, &context.application),
            None => self.left_by_paused_run(id, executor.head(), context),
        };
        let reason = format!("`{:.100}` was killed by an operator.{left}", run.start.id());
        let progress = &mut self.run(id).progress;
        (progress.execution, progress.returned) = (None, Some(Err(Failure::killed(reason))));
        progress.sent.clear();
        let origin = self.own_origin(id);
        self.advance(origin, None, executor, context);
    }

    /// Only its code could name its undos and the steps under way, so the journal must do.
    fn left_by_paused_run(&self, id: RunId, head: &Head, env: &Environment) -> String {
        let done = |line: JournalLine| Some(format!("step {} `{}`", line.step?, line.what));
        let done = list("Not undone", self.describe_run(id, head, env).journal.into_iter().filter_map(done).collect());
        format!(
            " It was paused, so any step or child that it had sent and that is not in its journal is in doubt.{done}"
        )
    }
}

fn left_by_run(under_way: &[Sent], execution: &Execution, application: &Application) -> String {
    let (mut chains, mut children) = (vec![], vec![]);
    for Sent { position, command, .. } in under_way {
        let steps: Vec<_> = command.hops.iter().map(|hop| application.name_of(hop.handler)).collect();
        let steps = steps.join(" > ");
        match application.is_workflow(command.hops[0].handler).then(|| codec::decode(&command.input)) {
            // The wait for the same child is under way too.
            Some(Ok(ChildStep { purpose: Purpose::Cancel, .. })) => {}
            Some(Ok(ChildStep { id, .. })) => children.push(format!("`{steps}` `{id}`")),
            _ => chains.push(format!("step {position} `{steps}`")),
        }
    }
    let undos = execution.owed_undos().into_iter().map(|undo| format!("`{}`", application.name_of(undo))).collect();
    [list("In doubt", chains), list("Undos not run", undos), list("Children left running", children)].concat()
}

/// Counts them all, and names as many as fit.
fn list(heading: &str, items: Vec<String>) -> String {
    if items.is_empty() {
        return String::new();
    }
    format!(" {heading} ({}): {}.", items.len(), shorten(items.join(", "), LIST_BYTES))
}
