//! The `workflows` commands.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::{Target, tables};
use crate::{
    Delivery, Error,
    http::reports::{OrderReport, WorkflowReport, WorkflowsReport},
};

const NOT_ENDED: &str = "it has not ended yet, and does so by itself once those shards and their outsides answer. Run this \
                         again to see its ending; or, if they are gone for good, add --abandon";

#[derive(Clone, Debug, clap::Subcommand)]
pub enum WorkflowCommand {
    /// List the workflows that have not ended
    List(ListArgs),
    /// Show a workflow's state, what it waits for, and its journal
    Show(One),
    /// Show when each step of a recent workflow ran, turned durable and passed the barrier
    Timeline(One),
    /// Make a workflow stop waiting, undo its steps and end. Steps that are under way finish first
    Cancel(One),
    /// Replay a paused workflow. Starting a mended build does this by itself
    Resume(One),
    /// Stop a workflow in any state, undoing nothing, and say of each step whether it happened. Try `cancel` first
    Kill(KillArgs),
}

#[derive(Clone, Debug, clap::Args)]
pub struct ListArgs {
    /// List those that have ended instead
    #[arg(long)]
    ended: bool,
    /// List only those in this state
    #[arg(long, value_parser = ["running", "cancelling", "paused", "killing", "succeeded", "failed", "cancelled"])]
    state: Option<String>,
    /// The most to list
    #[arg(long, default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Debug, clap::Args)]
pub struct One {
    /// Its service and name, such as `orders/place`
    #[arg(value_parser = parse_workflow)]
    workflow: (String, String),
    /// The id that it was started under
    id: String,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Debug, clap::Args)]
pub struct KillArgs {
    #[command(flatten)]
    one: One,
    /// End it now, without waiting for an outside or a shard that is gone. A step under way may then still happen
    #[arg(long)]
    abandon: bool,
}

fn parse_workflow(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('/').map(|(service, name)| (service.into(), name.into())).ok_or("write it as SERVICE/NAME")
}

impl WorkflowCommand {
    pub(super) fn run(self) -> Result<(), Error> {
        match self {
            Self::List(args) => args.list(),
            Self::Show(one) => one.target.show::<WorkflowReport>(&one.path(), tables::workflow).map(drop),
            Self::Timeline(one) => one.target.show(&format!("{}/timeline", one.path()), tables::timeline).map(drop),
            Self::Cancel(one) => one.order("cancel", "It is cancelled, and ends once its steps are undone."),
            Self::Resume(one) => one.order("resume", "It is running."),
            Self::Kill(KillArgs { one, abandon }) => one.kill(abandon),
        }
    }
}

impl ListArgs {
    fn list(&self) -> Result<(), Error> {
        let remote = self.target.remote()?;
        let ended = self.ended || matches!(self.state.as_deref(), Some("succeeded" | "failed" | "cancelled"));
        let (mut found, mut from) = (vec![], Some(String::new()));
        while let Some(query) = from.take().filter(|_| found.len() <= self.limit) {
            let page: WorkflowsReport = remote.get(&format!("/v1/runs?ended={ended}{query}"))?;
            found.extend(
                page.workflows.into_iter().filter(|it| self.state.as_ref().is_none_or(|state| *state == it.state)),
            );
            from = page.next.map(|next| format!("&from={next}"));
        }
        self.target.print(&&found[..found.len().min(self.limit)], |found| tables::workflows(found));
        if found.len() > self.limit {
            eprintln!("There are more than {}; raise --limit to see them.", self.limit);
        }
        Ok(())
    }
}

impl One {
    fn path(&self) -> String {
        let [service, name, id] = [&self.workflow.0, &self.workflow.1, &self.id]
            .map(|segment| utf8_percent_encode(segment, NON_ALPHANUMERIC));
        format!("/v1/runs/{service}/{name}/{id}")
    }

    /// It fails until the run has ended, so that a script does not go on to mend what may still change.
    fn kill(&self, abandon: bool) -> Result<(), Error> {
        let report: WorkflowReport = self.target.remote()?.post(&format!("{}/kill?abandon={abandon}", self.path()))?;
        let is_killing = report.state == "killing";
        self.target.print(&report, |report| match &report.reason {
            Some(reason) => format!("It has failed: {reason}"),
            None if is_killing => format!("It is killed, and waits to close {}.", report.waiting_for.join("; ")),
            None => format!("It had already ended, as {}.", report.state),
        });
        if is_killing { Err(Error::Refused(NOT_ENDED.into())) } else { Ok(()) }
    }

    fn order(&self, order: &str, done: &str) -> Result<(), Error> {
        let report: OrderReport = self.target.remote()?.post(&format!("{}/{order}", self.path()))?;
        self.target.print(&report, |report| match report.delivery {
            Delivery::Durable => done.into(),
            Delivery::Ended => "It had already ended.".into(),
        });
        Ok(())
    }
}
