//! Runs, their histories and their trouble, as text for people.

use jiff::Timestamp;

use super::tables::table;
use crate::http::reports::{HistoryReport, JsonText, StepOutcome, StepReport, TroubleReport, WorkflowReport};

/// Of the troubled runs, `status` names so many.
const RUNS_NAMED: usize = 5;

/// An application's text must not pass for a line of the report. Printing takes care of the other control characters.
fn one_line(text: &str) -> String {
    text.replace('\n', "\\n")
}

pub fn date(unix_micros: Option<u64>) -> String {
    let time = unix_micros.and_then(|micros| Timestamp::from_microsecond(micros.try_into().ok()?).ok());
    time.map_or("-".into(), |time| format!("{time:.3}"))
}

fn labels(run: &WorkflowReport) -> String {
    let labels = run.labels.iter().filter(|(name, _)| *name != "status");
    labels.map(|(name, value)| format!("{name}:{}", one_line(value))).collect::<Vec<_>>().join(" ")
}

fn detail(run: &WorkflowReport) -> String {
    let unread = (!run.unread_signals.is_empty()).then(|| format!("Unread signals: {}", run.unread_signals.len()));
    let own = run.reason.as_ref().map_or(&run.waiting_for[..], std::slice::from_ref);
    let lines = own.iter().chain([&run.leftovers]).chain(&unread).filter(|line| !line.is_empty());
    lines.map(|line| one_line(line)).collect::<Vec<_>>().join("\n")
}

pub fn workflows(runs: &[WorkflowReport]) -> String {
    if runs.is_empty() {
        return "No run was found. With no filter, those that have ended are left out: add --ended.".into();
    }
    let rows = runs.iter().map(|run| {
        let (id, time) = (run.id.escape_debug().to_string(), date(run.ended_unix_micros.or(run.started_unix_micros)));
        [run.workflow.clone(), id, one_line(&run.status), time, labels(run), run.rollbacks.to_string(), detail(run)]
    });
    table(["workflow", "id", "state", "ended or started", "labels", "rollbacks", "waiting for, or reason"], rows)
}

pub fn workflow(run: &WorkflowReport) -> String {
    let history = run.history.as_ref();
    let facts = [
        ("state", Some(one_line(&run.status))),
        (if run.reason.is_none() && !run.waiting_for.is_empty() { "waiting for" } else { "reason" }, Some(detail(run))),
        (
            "stuck at",
            Some(
                run.stuck_steps
                    .iter()
                    .map(|it| format!("step {} `{}`", it.position, it.name))
                    .collect::<Vec<_>>()
                    .join("\n"),
            ),
        ),
        ("labels", Some(labels(run))),
        ("started", run.started_unix_micros.map(|time| date(Some(time)))),
        ("ended", run.ended_unix_micros.map(|time| date(Some(time)))),
        ("rollbacks", Some(run.rollbacks.to_string())),
        ("input", history.map(|history| one_line(history.input.0.get()))),
        ("output", history.and_then(|history| Some(one_line(history.output.as_ref()?.0.get())))),
        ("history", run.no_history.as_ref().map(|why| format!("none: {why}"))),
    ];
    let mut text = format!("{} {}", run.workflow, run.id.escape_debug());
    for (name, value) in facts.into_iter().filter_map(|(name, value)| Some((name, value.filter(|it| !it.is_empty())?)))
    {
        text += &format!("\n  {name:12} {}", value.replace('\n', "\n               "));
    }
    let unread = run.unread_signals.iter().map(|it| [&it.name, &it.id].map(|text| text.escape_debug().to_string()));
    let unread = (!run.unread_signals.is_empty()).then(|| table(["unread signal", "id"], unread));
    [text]
        .into_iter()
        .chain(history.into_iter().flat_map(steps_and_events))
        .chain(unread)
        .collect::<Vec<_>>()
        .join("\n\n")
}

fn steps_and_events(HistoryReport { steps, events, no_values, .. }: &HistoryReport) -> impl Iterator<Item = String> {
    let header = ["step", "name", "outcome", "attempts", "chain sent", "back after", "error"];
    let json = |value: &Option<JsonText>| value.as_ref().map_or("-".into(), |value| one_line(value.0.get()));
    let values = steps.iter().filter(|it| it.key.is_some() || it.result.is_some()).map(|it| {
        [
            it.position.to_string(),
            it.key.as_deref().unwrap_or("-").escape_debug().to_string(),
            json(&it.input),
            json(&it.result),
        ]
    });
    let values = (values.clone().count() > 0).then(|| table(["step", "key", "input", "result"], values));
    let values = values.or_else(|| no_values.as_ref().map(|why| format!("No values are shown: {why}.")));
    let steps = (!steps.is_empty()).then(|| table(header, steps.iter().map(step))).into_iter().chain(values);
    let rows = events.iter().map(|event| [date(event.unix_micros), one_line(&event.what)]);
    steps.chain((!events.is_empty()).then(|| table(["time", "event"], rows)))
}

fn step(step: &StepReport) -> [String; 7] {
    let outcome = match step.outcome {
        StepOutcome::UnderWay => "under way",
        StepOutcome::Succeeded => "succeeded",
        StepOutcome::Failed => "FAILED",
        StepOutcome::InDoubt => "IN DOUBT",
        StepOutcome::NotRun => "not run",
        StepOutcome::LeftRunning => "left running",
    };
    let child = step.child.iter().map(|child| format!(" ({} {})", child.purpose, child.id.escape_debug()));
    let took = step.returned_unix_micros.zip(step.sent_unix_micros).and_then(|(back, sent)| back.checked_sub(sent));
    let unclear = step.last_call_error.iter().map(|why| format!("last unclear attempt: {why}"));
    [
        step.position.to_string(),
        [step.name.clone()].into_iter().chain(child).collect(),
        [outcome, if step.settled { " (settled)" } else { "" }, if step.reused { " (reused)" } else { "" }].concat(),
        step.attempts.to_string(),
        date(step.sent_unix_micros),
        took.map_or("-".into(), |micros| format!("{:.1?}", std::time::Duration::from_micros(micros))),
        one_line(&step.error.iter().cloned().chain(unclear).collect::<Vec<_>>().join("; ")),
    ]
}

/// No line if all is well.
pub fn trouble(report: &TroubleReport) -> impl Iterator<Item = String> {
    let effects = report.failing_effects.iter().map(|it| {
        let (effect, calls, time) = (&it.effect, it.failing_calls, date(Some(it.last_error_unix_micros)));
        format!("FAILING: `{effect}` has {calls} calls with no clear answer. At {time}: {}", it.last_error)
    });
    let counts = [("paused", report.paused), ("stuck", report.stuck)].into_iter().filter(|(_, runs)| *runs > 0);
    let counts = counts
        .map(|(state, runs)| format!("{}: {runs} runs. See `workflows list --state {state}`.", state.to_uppercase()));
    let runs = report.runs.iter().take(RUNS_NAMED);
    let runs = runs.map(|run| format!("  {} `{}` is {}: {}", run.workflow, run.id, run.state, run.reason));
    let silent = Some(report.silent.join(", ")).filter(|shards| !shards.is_empty());
    let silent = silent.map(|shards| format!("Nothing is known of the runs and calls of {shards}."));
    effects.chain(counts).chain(runs).chain(silent).map(|line| one_line(&line))
}
