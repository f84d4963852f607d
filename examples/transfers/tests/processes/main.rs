//! The program as real processes: its HTTP routes, its operator's commands, and `kill -9`.

mod bank;

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
};

use bank::{Bank, eventually};
use serde_json::{Value, json};

const TRANSFERS: &str = "/v1/workflows/bank/transfer";

fn bank_with_accounts(flags: &str) -> Bank {
    let bank = Bank::open(flags);
    for account in ["ada", "bo"] {
        let (_, opened) = bank.ask("PUT", &format!("/v1/workflows/bank/open/{account}"), json!(1_000_000));
        assert_eq!(opened["status"], "succeeded");
    }
    bank
}

fn pay(amount: u32) -> Value {
    json!({"from": "ada", "to": "bo", "amount": amount})
}

/// How much has left Ada, and how much has reached Bo.
fn moved(bank: &Bank) -> (u64, u64) {
    let balance = |account| bank.ask("GET", &format!("/v1/queries/accounts/balance/{account}"), Value::Null).1;
    (1_000_000 - balance("ada").as_u64().unwrap(), balance("bo").as_u64().unwrap() - 1_000_000)
}

#[test]
fn every_transfer_happens_once_though_whole_services_are_killed_under_load() {
    kill_each_service_under_load(bank_with_accounts("--shards 2 --nodes 3"));
}

#[test]
fn every_transfer_happens_once_though_the_nodes_that_the_services_share_are_killed_under_load() {
    kill_each_service_under_load(bank_with_accounts("--shards 2 --threads 2"));
}

fn kill_each_service_under_load(bank: Bank) {
    assert_eq!(bank.ask("PUT", &format!("{TRANSFERS}/large?wait=false"), pay(5_000)).0, 202);
    let (sent, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let send = || {
        while !is_over.load(Relaxed) {
            let (_, answer) = bank.ask("PUT", &format!("{TRANSFERS}/{}", sent.fetch_add(1, Relaxed)), pay(1));
            assert!(answer["status"] == "succeeded" || answer["status"] == "running", "{answer}");
        }
    };
    let await_more = || {
        let before = sent.load(Relaxed);
        eventually("transfers go through", || (sent.load(Relaxed) > before + 50).then_some(()));
    };
    let approve = || bank.ask("PUT", &format!("{TRANSFERS}/large/signals/approval/teller"), json!(true));
    thread::scope(|scope| {
        let _over = OnDrop(&is_over);
        (0..8).for_each(|_| drop(scope.spawn(send)));
        assert_eq!(approve(), (200, json!({"delivery": "durable"})));
        for service in ["accounts", "bank"] {
            await_more();
            bank.kill_all(service);
        }
        await_more();
    });
    eventually("all have ended", || (bank.operate("workflows list").1 == json!([])).then_some(()));
    let total = 5_000 + sent.into_inner();
    assert_eq!(moved(&bank), (total, total));
}

/// Stops the senders even if the test fails.
struct OnDrop<'a>(&'a AtomicBool);

impl Drop for OnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_workflow_is_started_polled_attached_to_and_cancelled_under_one_id() {
    let (bank, path) = (bank_with_accounts(""), format!("{TRANSFERS}/rent"));
    assert_eq!(bank.ask("GET", &path, Value::Null).0, 404);
    assert_eq!(bank.ask_with("wrong", "PUT", &path, pay(2_000)).0, 401);
    let client_token = &bank.info.client_token;
    assert_eq!(bank.ask_with(client_token, "GET", &path, Value::Null).0, 404);
    assert_eq!(bank.ask_with(client_token, "GET", "/v1/runs", Value::Null).0, 403);
    assert_eq!(bank.ask("PUT", &path, json!({"from": "ada"})).0, 400);
    assert_eq!(bank.ask("PUT", &path, pay(2_000)), (202, json!({"status": "running"})), "it outlasts one wait");
    assert_eq!(bank.ask("PUT", &path, pay(2_001)).0, 409);
    assert_eq!(moved(&bank), (2_000, 0));

    assert_eq!(bank.ask("POST", &format!("{path}/cancel"), Value::Null).1["delivery"], "durable");
    assert_eq!(bank.ask("GET", &format!("{path}?wait=true"), Value::Null).1["status"], "cancelled");
    assert_eq!(bank.ask("PUT", &format!("{path}/signals/approval/late"), json!(true)).1["delivery"], "ended");
    assert_eq!(moved(&bank), (0, 0));

    assert_eq!(bank.ask("GET", "/v1/queries/accounts/create/eve", Value::Null).0, 404, "it is not exposed");
    let (_, document) = bank.ask("GET", "/v1/openapi.json", Value::Null);
    let body = &document["paths"][format!("{TRANSFERS}/{{id}}")]["put"]["requestBody"]["content"]["application/json"];
    let schema = document.pointer(&body["schema"]["$ref"].as_str().unwrap()[1..]).unwrap();
    assert_eq!(schema["required"], json!(["from", "to", "amount"]));
}

#[test]
fn an_operator_finds_a_waiting_workflow_and_cancels_or_signals_it() {
    let bank = bank_with_accounts("--shards 2");
    bank.ask("PUT", &format!("{TRANSFERS}/may%2Frent?wait=false"), pay(2_000));
    let shown = eventually("it waits for approval", || {
        Some(bank.operate("workflows show bank/transfer may/rent").1).filter(|it| it["journal"][1].is_object())
    });
    assert_eq!(shown["journal"][0]["what"], "accounts/debit");
    assert_eq!(shown["waiting_for"][0], "signal `approval`");
    assert_eq!(bank.operate("workflows list").1[0]["id"], "may/rent");
    assert_eq!(bank.operate("workflows cancel bank/transfer june").0, 1, "there is none");

    assert_eq!(bank.operate("workflows cancel bank/transfer may/rent"), (0, json!({"delivery": "durable"})));
    eventually("it has ended", || bank.operate("workflows list --state cancelled").1.get(0).cloned());
    assert_eq!(bank.operate("workflows list --ended").1.as_array().unwrap().len(), 3);
    assert_eq!(moved(&bank), (0, 0));

    bank.ask("PUT", &format!("{TRANSFERS}/june?wait=false"), pay(2_000));
    let show = || bank.operate("workflows show bank/transfer june").1;
    eventually("it waits for approval", || (show()["awaited_signals"][0] == "approval").then_some(()));
    assert_eq!(bank.operate("workflows signal bank/transfer june approval 7 --signal-id a").0, 1, "it takes a flag");
    assert_eq!(
        bank.operate("workflows signal bank/transfer june approval true --signal-id a"),
        (0, json!({"delivery": "durable"}))
    );
    eventually("it has succeeded", || (show()["state"] == "succeeded").then_some(()));
    assert_eq!(moved(&bank), (2_000, 2_000));
    assert_eq!(bank.operate("workflows signal bank/transfer june approval false --signal-id b").0, 1, "it has ended");
}

#[test]
fn a_standing_order_is_a_schedule_and_an_approval_can_start_its_transfer() {
    let bank = bank_with_accounts("--shards 2");
    let put = |input: Value| bank.operate(&format!("schedules put bank/transfer rent --cron @yearly --input {input}"));
    assert_eq!((put(json!({"amount": 7})).0, bank.operate("schedules list").1), (1, json!([])));
    assert_eq!(put(pay(7)).1["input"], pay(7));
    assert_eq!(bank.operate("schedules pause bank/transfer rent").1["paused"], true);
    assert_eq!(bank.operate("schedules trigger bank/transfer rent --trigger-id may").1["run_id"], "rent@may");
    eventually("the rent is paid", || (moved(&bank) == (7, 7)).then_some(()));
    assert!(bank.print("schedules show bank/transfer rent").contains("Recent runs: rent@may"));
    let (_, listed) = bank.ask_with(&bank.info.client_token, "GET", "/v1/schedules", Value::Null);
    assert_eq!(listed["schedules"][0]["runs_started"], 1);
    assert_eq!(bank.operate("schedules delete bank/transfer rent").1["existed"], true);
    assert_eq!(bank.operate("schedules delete bank/transfer rent").1["existed"], false);
    for _ in 0..2 {
        assert_eq!(bank.operate("schedules delete bank/transfer rant").0, 1);
    }
    assert_eq!(bank.operate("schedules resume bank/transfer rent").0, 1);

    let approve = |input, value| {
        bank.operate(&format!("workflows signal bank/transfer car approval {value} --signal-id a --start {input}")).0
    };
    assert_eq!([approve(json!(7), "true"), approve(pay(2_000), "7")], [1, 1]);
    assert_eq!(bank.ask("GET", &format!("{TRANSFERS}/car"), Value::Null).0, 404);
    assert_eq!(approve(pay(2_000), "true"), 0);
    eventually("the car is paid", || (moved(&bank) == (2_007, 2_007)).then_some(()));
}

#[test]
fn an_operator_who_kills_a_workflow_is_told_what_was_not_undone() {
    let bank = bank_with_accounts("--shards 1");
    bank.ask("PUT", &format!("{TRANSFERS}/rent?wait=false"), pay(2_000));
    eventually("it is debited", || bank.operate("workflows show bank/transfer rent").1["journal"].get(0).cloned());

    let (code, killed) = bank.operate("workflows kill bank/transfer rent");
    assert_eq!((code, &killed["state"]), (0, &json!("failed")));
    assert!(killed["reason"].as_str().unwrap().contains("Undos not run (1): `accounts/"), "{killed}");
    assert_eq!(bank.operate("workflows kill bank/transfer rent").1, killed, "a retry is told the same");
    assert_eq!(bank.operate("workflows kill bank/transfer june").0, 1, "there is none");
}

#[test]
fn a_timeline_names_the_steps_that_a_replaced_leader_took_with_it() {
    let bank = bank_with_accounts("--shards 1 --nodes 3");
    bank.ask("PUT", &format!("{TRANSFERS}/rent"), pay(7));
    let timeline = || bank.operate("workflows timeline bank/transfer rent").1;
    assert_eq!((&timeline()["missing"], &timeline()["awaited"]), (&json!([]), &json!([])));

    bank.kill_all("accounts");
    let after = eventually("there is a new leader", || Some(timeline()).filter(|it| it["silent"] == json!([])));
    let step = |step, what| json!({"step": step, "what": what, "shard": "accounts/0"});
    assert_eq!(after["missing"], json!([step(0, "accounts/debit"), step(1, "accounts/credit")]), "{after}");
    let printed = bank.print("workflows timeline bank/transfer rent");
    assert!(printed.contains("INCOMPLETE") && printed.contains("accounts/debit on accounts/0"), "{printed}");
}

#[test]
fn a_timeline_shows_steps_running_ahead_of_the_disk_and_the_end_waiting_for_it() {
    let bank = bank_with_accounts("--flush-ms 200");
    bank.ask("PUT", &format!("{TRANSFERS}/rent"), pay(7));
    let (_, timeline) = bank.operate("workflows timeline bank/transfer rent");
    let actions = timeline["actions"].as_array().unwrap();
    let time = |what: &str, of: &str| actions.iter().find(|it| it["what"] == what).unwrap()[of].as_f64().unwrap();
    assert!(time("accounts/credit", "ran_ms") < time("accounts/debit", "durable_ms"), "{timeline}");
    assert!(time("end", "passed_barrier_ms") >= time("end", "durable_ms"), "{timeline}");
    assert!(time("end", "durable_ms") >= 200.0, "{timeline}");
}

#[test]
fn a_drained_machine_holds_no_replica_until_it_is_undrained() {
    let bank = bank_with_accounts("--machines 4");
    let replicas_on_m0 = || {
        let shards = bank.operate("status").1["shards"].as_array().unwrap().clone();
        let replicas = shards.iter().flat_map(|shard| shard["replicas"].as_array().unwrap());
        replicas.filter(|name| bank.info.nodes.iter().any(|node| node.machine == "m0" && **name == node.name)).count()
    };
    let before = replicas_on_m0();
    assert!(before > 0);
    assert_eq!(bank.operate("drain m0").0, 0);
    assert_eq!(replicas_on_m0(), 0);
    assert_eq!(bank.ask("PUT", &format!("{TRANSFERS}/1"), pay(7)).1["status"], "succeeded");
    assert_eq!(bank.operate("undrain m0").0, 0);
    assert_eq!((replicas_on_m0(), moved(&bank)), (before, (7, 7)));
}

#[test]
fn an_unknown_query_parameter_is_refused_by_name_and_changes_nothing() {
    let bank = bank_with_accounts("");
    let routes = [
        ("PUT", format!("{TRANSFERS}/first"), pay(1)),
        ("GET", format!("{TRANSFERS}/first"), Value::Null),
        ("POST", format!("{TRANSFERS}/first/cancel"), Value::Null),
        ("PUT", format!("{TRANSFERS}/first/signals/approval/once"), json!(true)),
        ("GET", "/v1/queries/accounts/balance/ada".into(), Value::Null),
        ("GET", "/v1/openapi.json".into(), Value::Null),
    ];
    for (method, path, body) in routes {
        let (status, problem) = bank.ask(method, &format!("{path}?wiat=false"), body);
        assert!(status == 400 && problem["detail"].as_str().unwrap().contains("`wiat`"), "{path}: {problem}");
    }
    assert_eq!(bank.ask("GET", &format!("{TRANSFERS}/first"), Value::Null).0, 404);
}
