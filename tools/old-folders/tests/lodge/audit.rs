//! Compares the outcomes with what the `rooms` service and the external systems have recorded.

use std::collections::BTreeSet;

use old_folders::{Cluster, Runs, outside::Call};
use serde_json::json;

use crate::guests::{Outcomes, name_in};

/// Each step was done once, and was undone once if its run did not succeed.
pub fn check_rooms(cluster: &Cluster, outcomes: &Outcomes) {
    let ledger = |key: &str| cluster.get(&format!("/v1/queries/rooms/ledger/{key}"));
    let mut beds = 0;
    for (id, outcome) in outcomes {
        // A kill runs no undos.
        let keeps_room = u64::from(outcome["status"] == "succeeded" || name_in(id) == "killed");
        let trunks = if id.contains("trunks") { 6 } else { 0 };
        let expected =
            json!({"holds": 1, "releases": 1 - keeps_room, "rings": 0, "trunks": trunks, "lockers": 2 * keeps_room});
        assert_eq!(ledger(id), expected, "{id} has ended as {outcome}");
        beds += keeps_room;
        for side in
            ["east", "west", "0", "1", "2", "3", "4", "5"].iter().filter(|_| ["race", "stream"].contains(&name_in(id)))
        {
            let ledger = ledger(&format!("{id}.{side}"));
            assert!(ledger["holds"].as_u64() <= Some(1), "{id}.{side}: {ledger}");
            assert!(ledger["releases"].as_u64() <= ledger["holds"].as_u64(), "{id}.{side}: {ledger}");
        }
    }
    assert_eq!(cluster.get("/v1/queries/rooms/beds/lodge"), beds);
}

/// No guest is charged twice or mailed under two keys, and a run that had ended calls nobody.
pub fn check_calls(runs: &Runs, outcomes: &Outcomes, old_calls: &[Call], calls: &[Call]) {
    for (id, outcome) in outcomes {
        let of_kind = |kind: &'static str| calls.iter().filter(move |call| call.guest == *id && call.kind == kind);
        let keys = |kind| of_kind(kind).map(|call| &call.key).collect::<BTreeSet<_>>().len();
        let made = [of_kind("charge").count(), keys("receipt"), keys("apology")];
        assert!(made.iter().all(|&count| count <= 1), "{id} has repeated a call: {made:?}");
        assert!(outcome["status"] != "succeeded" || made == [1, 1, 0], "{id} has succeeded with the calls {made:?}");
        let is_owed_apology = ["owing", "unanswered-apology"].contains(&name_in(id)) && outcome["in_doubt"].is_null();
        assert!(!is_owed_apology || made == [0, 0, 1], "{id} has failed with the calls {made:?}");
    }
    let had_ended = |call: &&Call| runs.get(&call.guest).is_some_and(|run| run.outcome().is_some());
    assert_eq!(calls[old_calls.len()..].iter().find(had_ended), None);
}
