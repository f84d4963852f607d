//! Plays this binary's stories of linked code again, with all their code in workers.

use std::{env, process::Command};

const STORIES: [&str; 31] = [
    "backup::",
    "careless::",
    "children::",
    "clean_failures::",
    "continuing::",
    "deadlines::",
    "deadlocks::",
    "dropped_signals::",
    "endless_retries::",
    "generated_flows::",
    "hidden_doubts::",
    "killing::",
    "limits::",
    "messages::",
    "opaque_sides::",
    "permits::",
    "receipts::",
    "refusals::",
    "restore_families::",
    "restore_lists::",
    "restore_terms::",
    "retries::",
    "schedules::",
    "second_tries::",
    "successors_children::",
    "taken_back_builds::",
    "time::",
    "twins::",
    "undos::",
    "unpolled_steps::",
    "winning_children::",
];

/// Parts of the names of those that hold only for linked code, each with the reason.
const LINKED_ONLY: [(&str, &str); 11] = [
    ("an_earlier_build", "no remote run is older than the runtime's own patches"),
    ("upgraded_undos::", "a node compares a worker's inputs with no type, and only at the next activation"),
    ("returns_an_output_that_is_refused", "an output that a worker cannot write pauses its run"),
    ("is_listed_once_and_joined", "it counts the journal's lines, and decisions are among them"),
    ("is_listed_by_how_far_it_got", "the node takes in a chain's result though the code has set it aside"),
    ("such_a_step_says_that_it_was_not_sent", "the node sends a queued chain though the code has set it aside"),
    ("a_loop_that_ignores_every_failure", "a remote run's inputs fill its journal first"),
    ("children_whose_results_come_too_late", "a worker is given the results that came while it was deciding"),
    ("a_journal_stops_growing", "it holds up the nodes' outside calls, and a worker's go on"),
    ("a_shard_that_is_captured_last", "likewise"),
    ("whose_slow_second_try", "likewise"),
];

#[test]
fn stories_of_linked_workflows_hold_in_workers() {
    let skipped = LINKED_ONLY.iter().flat_map(|&(name, _)| ["--skip", name]);
    let mut tests = Command::new(env::current_exe().unwrap());
    tests.args(STORIES).args(skipped).args(["--test-threads", "4"]).env("TIDEWATER_WORKERS", "always");
    let output = tests.env_remove("TIDEWATER_SEEDS").output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "with TIDEWATER_WORKERS=always: {report}");
    for module in STORIES {
        assert!(report.contains(&format!("test {module}")), "there is no story in `{module}`");
    }
}
