//! The `check` command: replays a cluster's live runs on a build that is not deployed.
//!
//! The cluster only hands out copies of journals. Linked code is this program's own, and a worker connects to the command alone
//! ([`candidate`]). So the build gets no work, and the cluster never hears of it.

mod candidate;

use std::{ffi::OsString, sync::Arc, thread, time::SystemTime};

use serde::Serialize;
use tidewater_protocol::{
    BUILT_IN_SERVICE, Layout, codec,
    repair::{Build, RunJournal, Trial},
};

pub(crate) use self::candidate::CHECK_VARIABLE;
use self::candidate::Candidate;
use crate::{
    Application, Error,
    http::reports::{WorkflowReport, WorkflowsReport},
    operator::{Target, encode, table},
    remote::Remote,
};

/// Of journals.
const FETCHED_AT_ONCE: usize = 16;

/// Flatten this into the application's `check` subcommand.
#[derive(Clone, Debug, clap::Args)]
pub struct CheckArgs {
    #[command(flatten)]
    target: Target,
    /// Only the runs of this workflow, such as `orders/place`
    #[arg(long)]
    workflow: Option<String>,
    /// What starts a worker of the new build, such as `python orders.py` [default: the build is this program's linked code]
    #[arg(last = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

#[derive(Default, Serialize)]
struct CheckReport {
    /// How many runs fit.
    fit: u64,
    /// How many are of services that the build does not have.
    of_other_services: u64,
    misfits: Vec<Finding>,
    /// The runs whose journals could not be had.
    unchecked: Vec<Finding>,
}

#[derive(Serialize)]
struct Finding {
    workflow: String,
    id: String,
    reason: String,
}

/// Replays the cluster's live runs on a new build, and fails if any would not fit. It changes nothing.
pub fn run_check(args: &CheckArgs, application: &Application) -> Result<(), Error> {
    let remote = args.target.remote()?;
    let other_release = |_| Error::Refused("the cluster runs another release of Tidewater than this program".into());
    let layout: Arc<Layout> = Arc::new(codec::decode(&remote.get_bytes("/v1/cluster/layout")?).map_err(other_release)?);
    let mut candidate = (!args.command.is_empty()).then(|| Candidate::start(&args.command)).transpose()?;
    let (catalog, services) = match &candidate {
        Some(candidate) => {
            let known = application.clone().all_remote().catalog().with_layout(&layout);
            let refused = |why| Error::Refused(format!("the cluster would refuse this build: {why}"));
            let catalog = known.with_manifest(&candidate.manifest).map_err(refused)?;
            (Arc::new(catalog), candidate.manifest.services.keys().cloned().collect())
        }
        None => (application.catalog().with_layout(&layout), linked_services(application, &layout)?),
    };
    let (build, mut report) =
        (Build { code: application.code(), catalog: &catalog, layout: &layout }, CheckReport::default());
    let workflow = args.workflow.as_deref().map(|name| format!("&workflow={}", encode(name))).unwrap_or_default();
    let mut from = Some(String::new());
    while let Some(page) = from.take() {
        let WorkflowsReport { workflows: mut runs, next, .. } =
            remote.get(&format!("/v1/runs?ended=false&limit=1000{workflow}{page}"))?;
        from = next.map(|next| format!("&from={next}"));
        runs.retain(|run| service_of(run) != BUILT_IN_SERVICE);
        let others = runs.extract_if(.., |run| !services.iter().any(|it| it == service_of(run)));
        report.of_other_services += others.count() as u64;
        for runs in runs.chunks(FETCHED_AT_ONCE) {
            for (run, journal) in runs.iter().zip(fetch_journals(&remote, runs)) {
                let finding = |reason| Finding { workflow: run.workflow.clone(), id: run.id.clone(), reason };
                match journal.map(|journal| judge(journal, build, candidate.as_mut())) {
                    Ok(judged) => match judged? {
                        Ok(()) => report.fit += 1,
                        Err(why) => report.misfits.push(finding(why)),
                    },
                    Err(why) => report.unchecked.push(finding(why.to_string())),
                }
            }
        }
    }
    args.target.print(&report, describe);
    match (report.misfits.len(), report.unchecked.len()) {
        (0, 0) => Ok(()),
        (0, unchecked) => Err(Error::Refused(format!("{unchecked} runs could not be checked"))),
        (misfits, _) => Err(Error::Refused(format!(
            "{misfits} runs would pause under this build. Put the change behind `flow.patched`, or let them end first"
        ))),
    }
}

fn linked_services(application: &Application, layout: &Layout) -> Result<Vec<String>, Error> {
    let is_linked =
        |name: &&&str| application.catalog().is_linked_service(name) && !layout.manifests.contains_key(**name);
    let services: Vec<_> = application.services().iter().filter(is_linked).map(|&name| name.into()).collect();
    let advice =
        "the cluster's code is in workers. Add the command that starts one of the new build: `-- python orders.py`";
    if services.is_empty() { Err(Error::Refused(advice.into())) } else { Ok(services) }
}

fn service_of(run: &WorkflowReport) -> &str {
    run.workflow.split('/').next().unwrap_or_default()
}

/// A run that has ended since it was listed has none.
fn fetch_journals(remote: &Remote, runs: &[WorkflowReport]) -> Vec<Result<Option<RunJournal>, Error>> {
    let fetch = |run: &WorkflowReport| {
        let path = format!("/v1/runs/{}/{}", run.workflow, encode(&run.id));
        match remote.get_bytes(&format!("{path}/journal")) {
            Ok(bytes) => RunJournal::decode(&bytes.into())
                .map(Some)
                .ok_or_else(|| Error::Refused("its journal is of another release of Tidewater".into())),
            Err(_) if remote.get::<WorkflowReport>(&path).is_ok_and(|now| now.ended_unix_micros.is_some()) => Ok(None),
            Err(error) => Err(error),
        }
    };
    thread::scope(|scope| {
        let fetching: Vec<_> = runs.iter().map(|run| scope.spawn(|| fetch(run))).collect();
        fetching.into_iter().map(|it| it.join().expect("fetching does not panic")).collect()
    })
}

/// The inner error says why the run does not fit.
fn judge(
    journal: Option<RunJournal>,
    build: Build,
    candidate: Option<&mut Candidate>,
) -> Result<Result<(), String>, Error> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    match (journal.map(|journal| journal.trial(build, now)), candidate) {
        (None, _) => Ok(Ok(())),
        (Some(Trial::Judged(verdict)), _) => Ok(verdict),
        (Some(Trial::NeedsWorker(trial)), Some(candidate)) => candidate.replay(&trial, build),
        (Some(Trial::NeedsWorker(_)), None) => Ok(Err("its code is in workers".into())),
    }
}

fn describe(report: &CheckReport) -> String {
    let list = |heading, findings: &[Finding]| {
        let rows = findings.iter().map(|it| [it.workflow.clone(), it.id.escape_debug().to_string(), it.reason.clone()]);
        (!findings.is_empty()).then(|| table(["workflow", "id", heading], rows))
    };
    let CheckReport { fit, of_other_services: others, misfits, unchecked } = report;
    let others = (*others > 0).then(|| format!(" {others} more are of services that it does not have."));
    let all = fit + (misfits.len() + unchecked.len()) as u64;
    let sum = format!("{fit} of {all} live runs fit this build.{}", others.unwrap_or_default());
    let parts = [list("does not fit, since", misfits), list("was not checked, since", unchecked), Some(sum)];
    parts.into_iter().flatten().collect::<Vec<_>>().join("\n\n")
}
