//! Built-in workflows, whose journals the last release must be able to replay until `finish-upgrade`.

use std::sync::Arc;

use serde_json::{Value, json};

use crate::{
    Application, ChainResult, Layout, Occurrence, RuntimeVersion, ServicePlan, ShardId, Workflow,
    schedules::CHANGE_SCHEDULE, visit::Errand,
};

/// Runs a change that finds its schedule's timer gone, and gives the input of the timer that it starts. The run begins under
/// runtime version 22, and is then told of `version`.
fn input_of_revived_timer(version: RuntimeVersion) -> Value {
    static NAP: Workflow<(), ()> = Workflow::new("shop", "nap");
    let application = Application::new().workflow(&NAP, |_, ()| async { Ok(()) });
    let services = [ServicePlan { name: "shop".into(), shards: 1, nodes: 3, beside: None }];
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &services).unwrap();
    let layout = Arc::new(layout.upgraded_to(RuntimeVersion(22)));
    let errand = Errand { shard: ShardId(1), code: CHANGE_SCHEDULE.id, subject: 0, class: 0 };
    let input = r#"["resume",null]"#.into();
    let mut run = application.code().execution(errand, "shop/nap/job#1", input, &layout).unwrap();
    run.advance(application.catalog()).unwrap();
    let (_, number, awaitable) = run.next_due().unwrap();
    run.witness(&Occurrence::Granted { number, awaitable, value: 0 });
    run.advance(application.catalog()).unwrap();

    run.set_runtime_version(version);
    let row = json!({
        "schedule": {"cron": "@daily", "time_zone": "UTC", "input": "null", "overlap": "skip", "missed": "latest"},
        "is_paused": false, "timer": "shop/nap/job#0", "cursor": 0, "queued": [], "last": ["job@once", 0],
        "recent": [], "started": 1, "skipped": 0, "missed": 0,
    });
    for output in [row, json!(false)] {
        let (position, command) = run.take_commands().pop().unwrap();
        let (last, outcome) = (command.hops[0].handler, Ok(output.to_string().into()));
        run.deliver(position, &command, ChainResult { succeeded: 1, bytes_handed_on: 0, last, outcome });
        run.advance(application.catalog()).unwrap();
    }
    let (_, spawn) = run.take_commands().pop().unwrap();
    serde_json::from_slice(&spawn.value().0).unwrap()
}

#[test]
fn a_revived_timer_is_told_of_the_last_run_only_after_finish_upgrade() {
    assert_eq!(input_of_revived_timer(RuntimeVersion(22)), Value::Null);
    assert_eq!(input_of_revived_timer(RuntimeVersion::V23), "job@once");
}
