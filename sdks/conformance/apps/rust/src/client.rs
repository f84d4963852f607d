//! Makes each request on standard input with the SDK's client, and prints what came of it.

use std::{env, io, process::ExitCode, time::Duration};

use serde_json::{Value, json};
use tidewater::{
    Answered, Followed, HttpClient, HttpError, Question, Repair, RunFilter, Schedule, ScheduleReport, Workflow,
    http::client::{RunState, Status},
};

use crate::{
    flows::{NOTE, PROGRESS, names, step},
    read, text,
};

pub fn obey() -> ExitCode {
    let patience = env::args().nth(2).and_then(|it| it.parse().ok()).expect("`client` takes its patience in seconds");
    let cluster = env::var_os("TIDEWATER_CLUSTER").expect("the driver names its cluster");
    let client = HttpClient::new(cluster).expect("the cluster is up").with_patience(Duration::from_secs(patience));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts");
    for line in io::stdin().lines().map_while(Result::ok) {
        // Spawning shows that the client's futures are `Send`.
        let request = runtime.spawn(make(client.clone(), serde_json::from_str(&line).expect("a request is JSON")));
        let answer = match runtime.block_on(request).expect("the request is known") {
            Ok(value) => json!(["ok", value]),
            Err(HttpError::RunFailed(status)) => json!(["RunFailed", describe(status)]),
            Err(HttpError::Unavailable(why)) => json!(["Unavailable", why]),
            Err(HttpError::Conflict(why)) => json!(["Conflict", why]),
            Err(HttpError::NotFound(why)) => json!(["NotFound", why]),
            Err(HttpError::Rejected(_, why)) => json!(["Rejected", why]),
            Err(other) => panic!("{other}"),
        };
        println!("{answer}");
    }
    ExitCode::SUCCESS
}

async fn make(
    client: HttpClient,
    (method, name, id, rest): (String, String, String, Vec<Value>),
) -> Result<Value, HttpError> {
    let (service, short_name) = names(&name);
    let workflow = Workflow::<Value, Value>::new(service, short_name);
    let schedule = client.schedule(&workflow, &id);
    Ok(match (&*method, &*rest) {
        ("run", [input]) => client.run(&workflow, &id, input).await?,
        ("run-all" | "await-all", [count, input]) => {
            let mut runs = vec![];
            for number in 0..read::<usize>(count) {
                let (client, id, input, starts) =
                    (client.clone(), format!("{id}\u{2028}{number}"), input.clone(), method == "run-all");
                runs.push(tokio::spawn(async move {
                    if starts { client.run(&workflow, &id, &input).await } else { client.result(&workflow, &id).await }
                }));
            }
            let mut outcomes = vec![];
            for run in runs {
                outcomes.push(match run.await.expect("the client does not panic") {
                    Err(HttpError::NotFound(_)) => "NotFound".into(),
                    outcome => outcome?,
                });
            }
            outcomes.into()
        }
        ("start", [input]) => describe(client.start(&workflow, &id, input).await?),
        ("status", []) => describe(client.status(&workflow, &id).await?),
        ("result", []) => client.result(&workflow, &id).await?,
        ("signal", [signal_id, value]) => json!(client.signal(&workflow, &id, &NOTE, text(signal_id), value).await?),
        ("cancel", []) => json!(client.cancel(&workflow, &id).await?),
        ("signal-with-start", [input, signal_id, value]) => {
            json!(client.signal_with_start(&workflow, &id, input, &NOTE, text(signal_id), value).await?)
        }
        ("ask" | "ask-to-block", [question_id, value]) => {
            let question = Question::<Value, Value>::new(if method == "ask" { "do" } else { "block" });
            match client.ask(&workflow, &id, &question, text(question_id), value).await? {
                Answered::Replied { reply } => json!(["replied", reply]),
                Answered::Refused { reason } => json!(["refused", reason]),
                Answered::Ended => json!(["ended", null]),
                Answered::Unanswered { reason } => json!(["unanswered", reason]),
            }
        }
        ("follow", [after, most]) => {
            let (mut reader, mut events) =
                (client.follow(&workflow, &id, &crate::flows::LINES).after(text(after)), vec![]);
            while Some(events.len()) != read(most)
                && let Some(event) = reader.next().await?
            {
                events.push(match event {
                    Followed::Item { id, value } => json!([id, "item", value]),
                    Followed::Abort { id, first } => json!([id, "abort", first]),
                    Followed::Gap { id } => json!([id, "gap", null]),
                });
            }
            events.into()
        }
        ("stream-token", [seconds]) => {
            client.stream_token(&workflow, &id, Duration::from_secs(read(seconds))).await?.into()
        }
        ("view", []) => client.view(&workflow, &id, &PROGRESS).await?.into(),
        ("put-schedule", [input, cron, zone, overlap]) => {
            let new =
                Schedule { time_zone: read(zone), overlap: read(overlap), ..Schedule::new(text(cron), input.clone()) };
            describe_schedule(schedule.put(&new).await?)
        }
        ("schedule", []) => describe_schedule(schedule.show().await?),
        ("pause-schedule", []) => describe_schedule(schedule.pause().await?),
        ("resume-schedule", []) => describe_schedule(schedule.resume().await?),
        ("trigger-schedule", [trigger_id]) => schedule.trigger(text(trigger_id)).await?.into(),
        ("delete-schedule", []) => schedule.delete().await?.into(),
        ("schedules", []) => client.schedules().await?.into_iter().map(|it| it.id).collect(),
        ("query", []) => client.query(&step::<Value>(&name), &id).await?,
        ("history", []) => {
            let run = operator().history(&workflow, &id).await?;
            let history = run.history.expect("this build keeps it");
            let steps: Value = history
                .steps
                .iter()
                .map(|it| json!([it.name, it.outcome, it.attempts, it.error, it.last_call_error]))
                .collect();
            let events: Value = history.events.iter().map(|it| json!(it.kind)).collect();
            json!({
                "status": run.status, "labels": run.labels, "input": history.input, "output": history.output,
                "steps": steps, "events": events,
            })
        }
        ("retry", []) => json!(operator().retry(&workflow, &id).await?.outcome),
        ("settle", [settlement]) => json!(operator().settle(&workflow, &id, read(settlement)).await?.outcome),
        ("fork", [request]) => operator().fork(&workflow, &id, read(request)).await?.into(),
        ("repair-all", [repair]) => {
            let repair = match crate::parts(repair) {
                ("settle", [settlement]) => Repair::Settle(read(settlement)),
                ("fork", [request]) => Repair::Fork(read(request)),
                _ => Repair::Retry,
            };
            let filter = RunFilter { labels: vec![("batch".into(), id)], ..RunFilter::default() };
            operator()
                .repair_all(&filter, &repair)
                .await?
                .iter()
                .map(|it| json!([it.id, it.outcome, it.fork]))
                .collect()
        }
        ("values", []) => {
            let history = operator().history_with_values(&workflow, &id).await?.history.expect("this build keeps it");
            history.steps.iter().map(|it| json!([it.key, it.input, it.result])).collect()
        }
        ("runs", [label]) => {
            let filter =
                RunFilter { workflow: Some(name), labels: vec![(text(label).into(), id)], ..RunFilter::default() };
            operator().runs(&filter).await?.workflows.into_iter().map(|run| run.id).collect()
        }
        _ => panic!("there is no request `{method}`"),
    })
}

fn describe_schedule(report: ScheduleReport) -> Value {
    let next_times: Vec<_> = report.next_times.iter().map(|it| &it[..19]).collect();
    json!({
        "paused": report.paused, "recent_runs": report.recent_runs, "runs_started": report.runs_started,
        "next_times": next_times,
    })
}

fn operator() -> HttpClient {
    HttpClient::as_operator(env::var_os("TIDEWATER_CLUSTER").unwrap_or_default()).expect("the cluster is up")
}

fn describe(status: Status<impl Into<Value>>) -> Value {
    let (state, output, reason, in_doubt) = match status.state {
        RunState::Running => ("running", Value::Null, None, false),
        RunState::Succeeded(output) => ("succeeded", output.into(), None, false),
        RunState::Failed { reason, in_doubt } => ("failed", Value::Null, Some(reason), in_doubt),
        RunState::Cancelled => ("cancelled", Value::Null, None, false),
    };
    let unread: Vec<_> = status.leftovers.unread_signals.iter().map(|it| [&it.name, &it.id]).collect();
    json!({
        "state": state, "output": output, "reason": reason, "in_doubt": in_doubt, "rollbacks": status.rollbacks,
        "unread_signals": unread, "leftovers": status.leftovers.notes,
        "failure_class": status.class.map(|it| json!({"names": it.names(), "data": it.data::<Value>()})),
    })
}
