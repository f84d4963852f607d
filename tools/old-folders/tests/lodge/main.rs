//! This build opens each folder that a release has written, and finishes its runs with no outside call repeated.

#![allow(clippy::duplicate_mod, reason = "the same tests open the folders of each release")]

mod audit;
mod guests;
#[path = "release.rs"]
mod release_499d1cdc;
#[path = "release.rs"]
mod release_6fd6bd7e;

use guests::Outcomes;
use old_folders::{Runs, Site, eventually, outside::Call};
use serde_json::json;

const LODGE: &str = env!("CARGO_BIN_EXE_lodge");

/// The second start reads what this build has written beside the release's records.
fn finish(archive: &str) {
    let site = Site::unpack(LODGE, archive);
    let (runs, old_calls) = (site.runs(), site.outside().calls());
    let cluster = site.up("");
    guests::check_that_none_is_lost(&cluster, &runs);
    cluster.stop();

    let cluster = site.up("");
    let outcomes = guests::finish(&cluster, &runs);
    guests::check_outcomes(&runs, &outcomes);
    guests::check_histories(&cluster, &runs, &outcomes, !archive.starts_with("6f4629af"));
    audit::check_rooms(&cluster, &outcomes);
    audit::check_calls(&runs, &outcomes, &old_calls, &site.outside().calls());
}

#[test]
fn a_released_cluster_on_one_host_finishes_its_runs() {
    finish("6f4629af/one-host");
}

#[test]
fn a_released_cluster_with_a_cluster_file_finishes_its_runs() {
    finish("6f4629af/cluster-file");
}

#[test]
fn a_released_cluster_that_has_grown_on_one_host_finishes_its_runs() {
    finish("6f4629af/grown");
}

#[test]
fn a_released_cluster_that_has_grown_by_its_file_finishes_its_runs() {
    finish("6f4629af/grown-by-file");
}

#[test]
fn a_released_cluster_whose_shards_were_split_finishes_its_runs() {
    finish("6f4629af/split");
}

#[test]
fn a_released_cluster_that_was_killed_with_calls_in_flight_finishes_its_runs() {
    finish("6f4629af/killed");
}

#[test]
fn a_kill_closes_the_calls_that_a_released_cluster_left_open() {
    let site = Site::unpack(LODGE, "6f4629af/killed");
    site.outside().begin_outage();
    let (runs, cluster) = (site.runs(), site.up(""));
    let said = |id: &str| match guests::name_in(id) {
        "unanswered-charge" => Some("step 2 `bank/charge`. Did not happen (1): step 3 `mail/receipt`."),
        "unsent-charge" => Some("Failed (1): step 2 `bank/charge` (closed)."),
        _ => None,
    };
    let stuck: Vec<_> = runs.keys().filter_map(|id| Some((format!("/v1/runs/desk/stay/{id}"), said(id)?))).collect();
    assert!(stuck.len() >= 2);
    let kill = |path| cluster.json("POST", &format!("{path}/kill"), &serde_json::Value::Null);
    stuck.iter().for_each(|(path, _)| assert_eq!(kill(path)["state"], "killing"));

    site.outside().end_outage();
    for (path, words) in &stuck {
        let reason = old_folders::eventually("it has ended", || kill(path)["reason"].as_str().map(String::from));
        assert!(reason.contains(words), "{reason}");
    }
}

#[test]
fn a_released_cluster_takes_a_schedule() {
    let site = Site::unpack(LODGE, "6f4629af/split");
    let (cluster, path) = (site.up(""), "/v1/schedules/desk/stay/regular");
    cluster.json(
        "PUT",
        path,
        &json!({"cron": "* * * * * *", "input": {"plan": "straight", "amount": 7, "extras": []}}),
    );
    let run = eventually("it has started a run", || cluster.get(path)["recent_runs"][1].as_str().map(String::from));
    assert_eq!(cluster.outcome(&format!("/v1/workflows/desk/stay/{run}"))["output"], "paid 7");
}

#[test]
fn released_runs_whose_inputs_are_kept_as_digests_finish() {
    finish("6f4629af/digests");
}

#[test]
fn a_released_cluster_whose_keys_shared_a_row_pauses_those_steps_and_loses_nothing() {
    let site = Site::unpack(LODGE, "6f4629af/shared-row");
    let (runs, old_calls, cluster) = (site.runs(), site.outside().calls(), site.up(""));
    guests::check_that_none_is_lost(&cluster, &runs);
    for id in runs.keys().filter(|id| id.starts_with("suite")) {
        cluster.json("PUT", &format!("/v1/workflows/desk/stay/{id}/signals/go/first"), &" go".into());
    }
    let paused = || cluster.get("/v1/runs").to_string().matches("the row `suite` of `suites`").count();
    eventually("both guests are paused", || (paused() == 2).then_some(()));
    // The release refused to split this shard. The row is there for the key that names it, before a split and after.
    assert_eq!(cluster.get("/v1/queries/rooms/suite/suite"), 2);
    site.run("grow --dir cluster --shards 4");
    assert_eq!(cluster.get("/v1/queries/rooms/suite/suite"), 2);
    cluster.stop();

    std::fs::write(site.path("own-suites"), "").unwrap();
    let cluster = site.up("");
    let outcomes = guests::finish(&cluster, &runs);
    guests::check_outcomes(&runs, &outcomes);
    guests::check_histories(&cluster, &runs, &outcomes, false);
    audit::check_rooms(&cluster, &outcomes);
    audit::check_calls(&runs, &outcomes, &old_calls, &site.outside().calls());
}

#[test]
fn a_released_cluster_can_be_split_by_this_build_with_its_runs_in_flight() {
    let site = Site::unpack(LODGE, "6f4629af/one-host");
    let (runs, old_calls, cluster) = (site.runs(), site.outside().calls(), site.up(""));
    site.run("grow --dir cluster --shards 3");
    guests::check_that_none_is_lost(&cluster, &runs);
    let outcomes = guests::finish(&cluster, &runs);
    guests::check_outcomes(&runs, &outcomes);
    guests::check_histories(&cluster, &runs, &outcomes, false);
    audit::check_rooms(&cluster, &outcomes);
    audit::check_calls(&runs, &outcomes, &old_calls, &site.outside().calls());
}

/// Gives the runs as the restored cluster has them. The late round was lost with the old one, and starts anew.
fn finish_restored(site: &Site) -> (Runs, Outcomes) {
    let (mut runs, old_calls, cluster) = (site.runs(), site.outside().calls(), site.up(""));
    runs.retain(|id, _| id != "killed-late");
    runs.iter_mut().filter(|(id, _)| id.ends_with("late")).for_each(|(_, run)| run.reply = None);
    guests::check_that_none_is_lost(&cluster, &runs);
    let outcomes = guests::finish(&cluster, &runs);
    audit::check_rooms(&cluster, &outcomes);
    audit::check_calls(&runs, &outcomes, &old_calls, &site.outside().calls());
    (runs, outcomes)
}

#[test]
fn a_released_backup_is_restored_and_finishes_its_runs() {
    restore_and_finish("6f4629af/backup");
}

fn restore_and_finish(archive: &str) {
    let site = Site::unpack(LODGE, archive);
    let line = |call: Call| {
        let effect = if call.key.is_some() { format!("mail/{}", call.kind) } else { "bank/charge".into() };
        format!("{}\n", json!({"id": call.guest, "effect": effect, "input": {"amount": call.amount}, "key": call.key}))
    };
    std::fs::write(site.path("list"), site.outside().calls().into_iter().map(line).collect::<String>()).unwrap();
    site.run("restore --from backup --dir cluster --in-doubt desk/stay=list --trust-missing-identities");
    let (mut runs, outcomes) = finish_restored(&site);
    // The first is cancelled here, where it slept in the lost cluster. The second's charge never arrived there.
    runs.retain(|id, _| !["nap-late", "unsent-charge-late"].contains(&id.as_str()));
    guests::check_outcomes(&runs, &outcomes);
}

/// The release put every run in its backup in doubt, and they stay so.
#[test]
fn a_cluster_that_the_release_has_restored_repeats_no_call() {
    let (_, outcomes) = finish_restored(&Site::unpack(LODGE, "6f4629af/restored"));
    assert_eq!(outcomes["signal-early"]["output"], "paid 104 go");
    assert_eq!(outcomes["timeout-early"]["reason"], "closed");
}
