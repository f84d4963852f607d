//! The `workflows` commands that repair one run, or all that a filter finds.

use serde_json::value::RawValue;

use super::{
    Target,
    tables::table,
    workflows::{Filters, encode, parse_json, parse_workflow},
};
use crate::{
    Error, ForkRequest, Repair, Settlement, StepName,
    http::reports::{JsonText, RepairOutcome, RepairReport, RepairsReport},
};

/// One run, or all that pass the filters.
#[derive(Clone, Debug, clap::Args)]
pub struct Runs {
    /// The run's service and name, such as `orders/place`. For many runs, give filters in place of this and the id
    #[arg(value_name = "WORKFLOW", value_parser = parse_workflow, requires = "run_id", conflicts_with = "Filters")]
    run_of: Option<(String, String)>,
    /// The id that it was started under
    #[arg(value_name = "ID")]
    run_id: Option<String>,
    #[command(flatten)]
    filters: Filters,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("outcome").required(true)))]
pub struct SettleArgs {
    #[command(flatten)]
    runs: Runs,
    /// The step's number in the history, or its name, such as `payment/charge`
    #[arg(long, value_parser = parse_step)]
    step: StepName,
    /// What the workflow gets from the step, as JSON
    #[arg(long, group = "outcome", value_name = "JSON", value_parser = parse_json, allow_negative_numbers = true)]
    result: Option<Box<RawValue>>,
    /// Fail the step with this reason
    #[arg(long, group = "outcome", value_name = "REASON")]
    fail: Option<String>,
    /// With --fail: the step may have acted, and the run's ending is to say so
    #[arg(long, conflicts_with = "result")]
    in_doubt: bool,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ForkArgs {
    #[command(flatten)]
    runs: Runs,
    /// The first step to run again [default: only those that were undone, and those that ended the run]
    #[arg(long, value_name = "NUMBER")]
    from_step: Option<u32>,
    /// All the steps that are undone, such as `0,2`, or `none`. The command says when it needs this
    #[arg(long, value_name = "NUMBERS", value_parser = parse_numbers)]
    undone: Option<Box<[u32]>>,
}

fn parse_step(text: &str) -> Result<StepName, &'static str> {
    let name = || text.contains('/').then(|| StepName::Name(text.into()));
    text.parse()
        .ok()
        .map(StepName::Position)
        .or_else(name)
        .ok_or("write the step's number, or its name as SERVICE/NAME")
}

fn parse_numbers(text: &str) -> Result<Box<[u32]>, &'static str> {
    let numbers = text.split(',').filter(|_| text != "none").map(|number| number.trim().parse());
    numbers.collect::<Result<_, _>>().map_err(|_| "write the steps' numbers with commas between, or `none`")
}

impl SettleArgs {
    pub(super) fn run(self) -> Result<(), Error> {
        let SettleArgs { runs, step, result, fail: failure, in_doubt } = self;
        runs.repair(&Repair::Settle(Settlement { step, result: result.map(JsonText), failure, in_doubt }))
    }
}

impl ForkArgs {
    pub(super) fn run(self) -> Result<(), Error> {
        self.runs.repair(&Repair::Fork(ForkRequest { from_step: self.from_step, undone: self.undone.map(Vec::from) }))
    }
}

impl Runs {
    /// Its workflow and id, if it is one run.
    pub(super) fn one(&self) -> Option<((String, String), String, Target)> {
        Some((self.run_of.clone()?, self.run_id.clone()?, self.target.clone()))
    }

    pub(super) fn repair(&self, repair: &Repair) -> Result<(), Error> {
        let Some(((service, name), id, _)) = self.one() else { return self.repair_all(repair) };
        let path = format!("/v1/runs/{}/{}/{}/{}", encode(&service), encode(&name), encode(&id), repair.word());
        let report: RepairReport = self.target.remote()?.post_json(&path, &repair.body())?;
        self.target.print(&report, |report| describe(report, repair));
        Ok(())
    }

    /// It fails if any run was refused or is not known, after trying them all.
    fn repair_all(&self, repair: &Repair) -> Result<(), Error> {
        let query = self.filters.query();
        if query.is_empty() {
            return Err(Error::Refused(
                "name a run as SERVICE/NAME ID, or give a filter such as `--state paused`".into(),
            ));
        }
        let (remote, mut all, mut from) = (self.target.remote()?, vec![], Some(String::new()));
        let mut failure = None;
        while let Some(page) = from.take() {
            match remote.post_json(&format!("/v1/runs/{}?limit=100{query}{page}", repair.word()), &repair.body()) {
                Ok(RepairsReport { runs, next }) => {
                    all.extend(runs);
                    from = next.map(|next| format!("&from={next}"));
                }
                Err(error) if all.is_empty() => return Err(error),
                Err(error) => failure = Some(error),
            }
        }
        let row = |run: &RepairReport| [run.workflow.clone(), run.id.escape_debug().to_string(), describe(run, repair)];
        self.target.print(&all, |all| match all.len() {
            0 => "No run passes the filters.".into(),
            _ => table(["workflow", "id", "outcome"], all.iter().map(row)),
        });
        let left = all.iter().filter(|run| run.reason.is_some()).count();
        let is_left = (left > 0).then(|| {
            Error::Refused(format!("{left} of {} runs are left. It is safe to give the command again", all.len()))
        });
        failure.or(is_left).map_or(Ok(()), Err)
    }
}

fn describe(report: &RepairReport, repair: &Repair) -> String {
    let reason = report.reason.as_deref().unwrap_or_default().replace('\n', "\\n");
    match (report.outcome, repair) {
        (RepairOutcome::Ended, _) => "It had already ended.".into(),
        (RepairOutcome::Refused, _) => format!("REFUSED: {reason}"),
        (RepairOutcome::Unknown, _) => format!("NOT KNOWN: {reason}"),
        (RepairOutcome::Done, Repair::Retry) => "It is tried again, and pauses again if the cause remains.".into(),
        (RepairOutcome::Done, Repair::Settle(_)) => "The step is settled, unless it gets its own outcome first.".into(),
        (RepairOutcome::Done, Repair::Fork(_)) => {
            format!("Its fork is `{}`.", report.fork.as_deref().unwrap_or_default())
        }
        (RepairOutcome::Done, Repair::Cancel) => "It is cancelled, and ends once its steps are undone.".into(),
        (RepairOutcome::Done, Repair::Kill) => "It is killed, and ends once its steps under way are closed.".into(),
    }
}
