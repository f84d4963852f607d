//! The `workflows` commands.

use std::collections::BTreeSet;

use percent_encoding::{NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use serde_json::value::RawValue;
use tidewater_protocol::history::Search;

use super::{
    Target,
    repairs::{ForkArgs, Runs, SettleArgs},
    run_tables, tables,
};
use crate::{
    Delivery, Error, Repair,
    http::{
        WithStart,
        reports::{OrderReport, ViewReport, WorkflowReport, WorkflowsReport},
    },
};

const NOT_ENDED: &str = "it has not ended yet, and does so by itself once those shards and their outsides answer. Run this \
                         again to see its ending; or, if they are gone for good, add --abandon";

const STATES: [&str; 10] =
    ["running", "sleeping", "stuck", "cancelling", "paused", "killing", "succeeded", "failed", "cancelled", "any"];

#[derive(Clone, Debug, clap::Subcommand)]
pub enum WorkflowCommand {
    /// Find runs, newest first. With no filter, lists those that have not ended
    List(ListArgs),
    /// Show a workflow's state, what it waits for, and its history
    Show {
        #[command(flatten)]
        one: One,
        /// Show each step's key, input and result too
        #[arg(long)]
        values: bool,
    },
    /// Show when each step of a recent workflow ran, turned durable and passed the barrier
    Timeline(One),
    /// Send a workflow a signal that it is waiting for
    Signal(SignalArgs),
    /// Read what a running workflow has published
    View {
        #[command(flatten)]
        one: One,
        /// The view's name
        view: String,
    },
    /// Make a workflow stop waiting, undo its steps and end. Steps that are under way finish first
    Cancel(Runs),
    /// Replay a paused workflow. Starting a mended build does this by itself
    Resume(One),
    /// Try a paused workflow, or its stuck steps, again now. A deploy does this by itself
    Retry(Runs),
    /// Give a stuck step a result or a failure, so that its workflow goes on. The step's code does not run
    Settle(SettleArgs),
    /// Run an ended workflow again under a new id, with the results of the steps that still stand
    Fork(ForkArgs),
    /// Stop a workflow in any state, undoing nothing, and say of each step whether it happened. Try `cancel` first
    Kill(KillArgs),
}

#[derive(Clone, Debug, clap::Args)]
pub struct Filters {
    /// Only those with this id, in any workflow
    #[arg(long)]
    id: Option<String>,
    /// Only those of this workflow, such as `orders/place`
    #[arg(long)]
    workflow: Option<String>,
    /// Only those that have ended
    #[arg(long)]
    ended: bool,
    /// Only those in this state
    #[arg(long, value_parser = STATES)]
    state: Option<String>,
    /// Only those with this label. It may be given several times, and is then quickest with the rarest first
    #[arg(long, value_name = "NAME:VALUE")]
    label: Vec<String>,
    /// Only those that ended, or else started, at this time or later: `2027-01-08T19:00Z`, a date in UTC, or an age such as `90m`
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Only those from before this time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    filters: Filters,
    /// With `--state paused`, do not replay every sleeping run to see if it still fits the code. That is quick however many there are
    #[arg(long, requires = "state")]
    skip_sleepers: bool,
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
    runs: Runs,
    /// End it now, without waiting for an outside or a shard that is gone. A step under way may then still happen
    #[arg(long, requires = "run_of")]
    abandon: bool,
}

#[derive(Clone, Debug, clap::Args)]
pub struct SignalArgs {
    #[command(flatten)]
    one: One,
    /// The signal's name
    signal: String,
    /// Its value, as JSON
    #[arg(default_value = "null", value_parser = parse_json, allow_negative_numbers = true)]
    value: Box<RawValue>,
    /// A workflow takes one signal with each name and id, so this command is safe to repeat
    #[arg(long)]
    signal_id: String,
    /// If nothing has this id, first start the workflow with this input, as JSON. The workflow and the signal must be exposed
    #[arg(long, value_name = "INPUT", value_parser = parse_json, allow_negative_numbers = true)]
    start: Option<Box<RawValue>>,
}

pub(super) fn parse_json(text: &str) -> Result<Box<RawValue>, String> {
    serde_json::from_str(text).map_err(|why| format!("it is not JSON, in which a text needs quotes: {why}"))
}

pub(crate) fn encode(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

pub(super) fn parse_workflow(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('/').map(|(service, name)| (service.into(), name.into())).ok_or("write it as SERVICE/NAME")
}

impl WorkflowCommand {
    pub(super) fn run(self) -> Result<(), Error> {
        match self {
            Self::List(args) => args.list(),
            Self::Show { one, values } => {
                let path = one.path() + if values { "?values=true" } else { "" };
                one.target.show::<WorkflowReport>(&path, run_tables::workflow).map(drop)
            }
            Self::Timeline(one) => one.target.show(&format!("{}/timeline", one.path()), tables::timeline).map(drop),
            Self::Signal(args) => args.send(),
            Self::View { one, view } => one.view(&view),
            Self::Cancel(runs) => match One::of(&runs) {
                Some(one) => one.order("cancel", "It is cancelled, and ends once its steps are undone."),
                None => runs.repair(&Repair::Cancel),
            },
            Self::Retry(runs) => runs.repair(&Repair::Retry),
            Self::Settle(args) => args.run(),
            Self::Fork(args) => args.run(),
            Self::Resume(one) => one.order("resume", "It is resumed, and pauses again if the cause remains."),
            Self::Kill(KillArgs { runs, abandon }) => {
                One::of(&runs).map_or_else(|| runs.repair(&Repair::Kill), |one| one.kill(abandon))
            }
        }
    }
}

impl SignalArgs {
    fn send(&self) -> Result<(), Error> {
        let (remote, value) = (self.one.target.remote()?, &self.value);
        let signal = format!("{}/signals/{}/{}", self.one.segments(), encode(&self.signal), encode(&self.signal_id));
        let report: OrderReport = match &self.start {
            Some(input) => remote.put_json(&format!("/v1/workflows/{signal}/with-start"), &WithStart { input, value }),
            None => remote.put_json(&format!("/v1/runs/{signal}"), value),
        }?;
        let has_ended = report.delivery == Delivery::Ended;
        self.one.print_delivery(report, "It has the signal.");
        let why = "the signal was not delivered; `workflows show` tells whether an earlier try arrived";
        if has_ended { Err(Error::Refused(why.into())) } else { Ok(()) }
    }
}

impl Filters {
    /// Each parameter has its `&` in front.
    pub(super) fn query(&self) -> String {
        let texts = [
            ("id", &self.id),
            ("workflow", &self.workflow),
            ("state", &self.state),
            ("since", &self.since),
            ("until", &self.until),
        ];
        let texts = texts.into_iter().filter_map(|(name, value)| Some((name, value.as_deref()?)));
        let labels = self.label.iter().map(|label| ("label", label.as_str()));
        let filters = texts.chain(self.ended.then_some(("ended", "true"))).chain(labels);
        filters.map(|(name, value)| format!("&{name}={}", encode(value))).collect()
    }
}

impl ListArgs {
    fn path(&self) -> String {
        let checks_sleepers = self.filters.state.as_deref() == Some("paused") && !self.skip_sleepers;
        let limit = self.limit.saturating_add(1).min(Search::MOST.into());
        format!(
            "/v1/runs?limit={limit}{}{}",
            self.filters.query(),
            if checks_sleepers { "&check_sleepers=true" } else { "" }
        )
    }

    fn list(&self) -> Result<(), Error> {
        let (remote, path) = (self.target.remote()?, self.path());
        let (mut found, mut from, mut silent) = (vec![], Some(String::new()), BTreeSet::new());
        let mut is_incomplete = false;
        while let Some(query) = from.take().filter(|_| found.len() <= self.limit) {
            let page: WorkflowsReport = remote.get(&format!("{path}{query}"))?;
            found.extend(page.workflows);
            silent.extend(page.silent);
            is_incomplete |= page.incomplete;
            from = page.next.map(|next| format!("&from={next}"));
        }
        self.target.print(&&found[..found.len().min(self.limit)], |found| run_tables::workflows(found));
        if is_incomplete {
            eprintln!(
                "Runs that have ended meanwhile may be left out: thousands have, or a home's clock is over a minute behind."
            );
        }
        silent.iter().for_each(|shard| eprintln!("{shard} did not answer, and may have runs of an earlier build."));
        if found.len() > self.limit {
            eprintln!("There are more than {}; raise --limit to see them.", self.limit);
        }
        Ok(())
    }
}

impl One {
    fn of(runs: &Runs) -> Option<One> {
        runs.one().map(|(workflow, id, target)| One { workflow, id, target })
    }

    fn segments(&self) -> String {
        let [service, name, id] = [&self.workflow.0, &self.workflow.1, &self.id].map(|segment| encode(segment));
        format!("{service}/{name}/{id}")
    }

    fn path(&self) -> String {
        format!("/v1/runs/{}", self.segments())
    }

    fn view(&self, name: &str) -> Result<(), Error> {
        let describe = |report: &ViewReport<Box<RawValue>>| match report.published {
            true => report.value.as_deref().map_or("null", RawValue::get).into(),
            false => "It has published nothing under this name.".into(),
        };
        self.target.show(&format!("{}/views/{}", self.path(), encode(name)), describe).map(drop)
    }

    /// It fails until the run has ended, so that a script does not go on to mend what may still change.
    fn kill(&self, abandon: bool) -> Result<(), Error> {
        let report: WorkflowReport = self.target.remote()?.post(&format!("{}/kill?abandon={abandon}", self.path()))?;
        let is_killing = report.state == "killing";
        self.target.print(&report, |report| match &report.reason {
            // A run that is stuck has a reason too.
            _ if is_killing => format!("It is killed, and waits to close {}.", report.waiting_for.join("; ")),
            Some(reason) => format!("It has failed: {reason}"),
            None => format!("It had already ended, as {}.", report.state),
        });
        if is_killing { Err(Error::Refused(NOT_ENDED.into())) } else { Ok(()) }
    }

    fn order(&self, order: &str, done: &str) -> Result<(), Error> {
        let report: OrderReport = self.target.remote()?.post(&format!("{}/{order}", self.path()))?;
        self.print_delivery(report, done);
        Ok(())
    }

    fn print_delivery(&self, report: OrderReport, done: &str) {
        self.target.print(&report, |report| match report.delivery {
            Delivery::Durable => done.into(),
            Delivery::Ended => "It had already ended.".into(),
        });
    }
}
