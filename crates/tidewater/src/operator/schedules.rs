//! The `schedules` commands.

use std::time::{SystemTime, UNIX_EPOCH};

use serde::Serialize;
use serde_json::value::RawValue;

use super::{
    Target,
    tables::table,
    workflows::{encode, parse_json, parse_workflow},
};
use crate::{
    Error, ScheduleReport,
    http::reports::{DeletionReport, SchedulesReport, TriggerReport},
};

#[derive(Clone, Debug, clap::Subcommand)]
pub enum ScheduleCommand {
    /// Make a schedule, or replace all the settings of one. A paused one stays paused
    #[command(visible_aliases = ["create", "update"])]
    Put {
        #[command(flatten)]
        one: OneSchedule,
        #[command(flatten)]
        settings: Settings,
    },
    /// List the schedules, each with its next time
    List(Target),
    /// Show a schedule's settings, next times and recent runs
    Show(OneSchedule),
    /// Start no run until it is resumed. The runs that have started go on
    Pause(OneSchedule),
    /// Go on with the next time from now
    Resume(OneSchedule),
    /// Start one more run, as soon as the rule for overlaps allows
    Trigger {
        #[command(flatten)]
        one: OneSchedule,
        /// One run is started for each id, so the command is safe to repeat with one. By default it is made from the time
        #[arg(long)]
        trigger_id: Option<String>,
    },
    /// Delete a schedule. The runs that have started go on
    Delete(OneSchedule),
}

#[derive(Clone, Debug, clap::Args)]
pub struct OneSchedule {
    /// The service and name of the workflow that it starts, such as `reports/nightly`
    #[arg(value_parser = parse_workflow)]
    workflow: (String, String),
    /// The schedule's own id
    id: String,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Settings {
    /// Minute, hour, day, month and day of the week, such as '30 2 * * MON-FRI'. With six fields, seconds come first
    #[arg(long)]
    cron: String,
    /// A name from the IANA database, such as Europe/Paris
    #[arg(long, default_value = "UTC")]
    time_zone: String,
    /// Each run's input, as JSON
    #[arg(long, default_value = "null", value_parser = parse_json, allow_negative_numbers = true)]
    input: Box<RawValue>,
    /// What to do at a time when the last run has not ended
    #[arg(long, default_value = "skip", value_parser = ["skip", "queue", "cancel", "allow"])]
    overlap: String,
    /// Which to run of the times that could not be kept to within a minute
    #[arg(long, default_value = "latest", value_parser = ["latest", "all", "skip"])]
    missed: String,
}

impl ScheduleCommand {
    pub(super) fn run(self) -> Result<(), Error> {
        match self {
            Self::Put { one, settings } => one.print(one.target.remote()?.put_json(&one.path(), &settings)?),
            Self::List(target) => list(&target)?,
            Self::Show(one) => one.print(one.target.remote()?.get(&one.path())?),
            Self::Pause(one) => one.print(one.target.remote()?.post(&format!("{}/pause", one.path()))?),
            Self::Resume(one) => one.print(one.target.remote()?.post(&format!("{}/resume", one.path()))?),
            Self::Trigger { one, trigger_id } => {
                let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
                let id = trigger_id.unwrap_or_else(|| format!("manual-{}", now.as_micros()));
                let path = format!("{}/triggers/{}", one.path(), encode(&id));
                let report: TriggerReport = one.target.remote()?.put(&path)?;
                one.target.print(&report, |it| format!("Its run has the id {}", it.run_id));
            }
            Self::Delete(one) => {
                let report: DeletionReport = one.target.remote()?.delete(&one.path())?;
                if report.unknown {
                    return Err(Error::Refused(
                        "there is no such schedule; `schedules list` shows those that exist".into(),
                    ));
                }
                one.target
                    .print(&report, |it| if it.existed { "It is deleted." } else { "It was deleted already." }.into());
            }
        }
        Ok(())
    }
}

fn list(target: &Target) -> Result<(), Error> {
    let (remote, mut all, mut next) = (target.remote()?, vec![], Some(String::new()));
    while let Some(from) = next {
        let page: SchedulesReport = remote.get(&format!("/v1/schedules?from={}", encode(&from)))?;
        all.extend(page.schedules);
        next = page.next;
    }
    let row = |it: &ScheduleReport| {
        let next = it.next_times.first().map_or(if it.paused { "paused" } else { "none" }, String::as_str);
        [&it.workflow, &it.id, &it.cron, &it.time_zone, next, &it.runs_started.to_string()]
            .map(|cell| cell.escape_debug().to_string())
    };
    target.print(&all, |all| match all.is_empty() {
        true => "There is no schedule.".into(),
        false => table(["workflow", "id", "cron", "time zone", "next", "runs"], all.iter().map(row)),
    });
    Ok(())
}

impl OneSchedule {
    fn path(&self) -> String {
        let [service, name, id] = [&self.workflow.0, &self.workflow.1, &self.id].map(|it| encode(it));
        format!("/v1/schedules/{service}/{name}/{id}")
    }

    fn print(&self, report: ScheduleReport) {
        self.target.print(&report, describe);
    }
}

fn describe(it: &ScheduleReport) -> String {
    let list =
        |items: &[String]| if items.is_empty() { "none".into() } else { items.join(", ").escape_debug().to_string() };
    let lines = [
        format!("{} {:?}{}", it.workflow, it.id, if it.paused { ", PAUSED" } else { "" }),
        format!("When: {} in {}", it.cron.escape_debug(), it.time_zone),
        format!("Input: {}", it.input),
        format!(
            "Overlaps: {}. Missed times: {}.",
            format!("{:?}", it.overlap).to_lowercase(),
            format!("{:?}", it.missed).to_lowercase()
        ),
        format!("Next times: {}", list(&it.next_times)),
        format!("Queued runs: {}", list(&it.queued_runs)),
        format!("Recent runs: {}", list(&it.recent_runs)),
        format!("In all: {} started, {} skipped, {} missed", it.runs_started, it.times_skipped, it.times_missed),
    ];
    lines.join("\n")
}
