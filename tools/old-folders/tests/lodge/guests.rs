//! What each guest's run needs in order to end, and how it must end.

use std::collections::BTreeMap;

use old_folders::{Cluster, Run, Runs, eventually};
use serde_json::{Value, json};

/// The final reply for each run, children included.
pub type Outcomes = BTreeMap<String, Value>;

const CHILDREN: [&str; 3] = ["left", "right", "spawned"];

fn path(id: &str) -> String {
    format!("/v1/workflows/desk/stay/{id}")
}

/// A guest's id is its name, and its round or its number.
pub fn name_in(id: &str) -> &str {
    id.rsplit_once('-').unwrap().0
}

/// Every run that a client was told of is there, under its own input, and no outcome has changed.
pub fn check_that_none_is_lost(cluster: &Cluster, runs: &Runs) {
    for (id, run) in runs.iter().filter(|(_, run)| run.reply.is_some()) {
        let (start, mut reordered, mut dearer) = (path(id) + "?wait=false", run.input.clone(), run.input.clone());
        reordered["extras"].as_array_mut().unwrap().reverse();
        dearer["amount"] = 1.into();
        let replies =
            [cluster.get(&path(id)), cluster.json("PUT", &start, &run.input), cluster.json("PUT", &start, &reordered)];
        assert!(run.outcome().is_none_or(|outcome| replies.iter().all(|it| it == outcome)), "{id}: {replies:?}");
        assert_eq!(cluster.send("PUT", &start, &dearer).0, 409, "{id} was joined with another input");
    }
}

/// Every ended run is found once. Only those that had ended under a release with no histories lack one, and they say so.
pub fn check_histories(cluster: &Cluster, runs: &Runs, outcomes: &Outcomes, had_histories: bool) {
    let (mut found, mut from) = (vec![], Some(String::new()));
    while let Some(query) = from {
        let page = cluster.get(&format!("/v1/runs?workflow=desk/stay&ended=true&limit=7{query}"));
        found.extend(page["workflows"].as_array().unwrap().iter().map(|run| run["id"].clone()));
        from = page["next"].as_str().map(|next| format!("&from={next}"));
    }
    for id in outcomes.keys() {
        assert_eq!(found.iter().filter(|it| *it == id).count(), 1, "{id}");
        let shown = cluster.get(&format!("/v1/runs/desk/stay/{id}"));
        assert_ne!(shown["history"].is_object(), shown["no_history"].is_string(), "{shown}");
        match runs.get(id) {
            Some(run) if run.outcome().is_some() => assert_eq!(shown["history"].is_object(), had_histories, "{shown}"),
            Some(_) if name_in(id) != "signal" => {}
            _ => assert!(shown["history"]["steps"][0].is_object(), "{shown}"),
        }
    }
}

/// Sends every request again, and one for a newcomer. Gives each run what it waits for, and waits for its end.
pub fn finish(cluster: &Cluster, runs: &Runs) -> Outcomes {
    let signal = |id: &str, name: &str| {
        let path = format!("{}/signals/{name}/first", path(id));
        // A child may be yet to start.
        let sent = || Some(cluster.send("PUT", &path, &json!(format!(" {name}")))).filter(|(status, _)| *status != 404);
        let (status, said) = eventually("the run exists", sent);
        assert_eq!(status, 200, "{path}: {said}");
    };
    let newcomer = json!({"plan": "straight", "amount": 7, "extras": []});
    cluster.json("PUT", &(path("new-comer") + "?wait=false"), &newcomer);
    let mut ids = vec!["new-comer".to_owned()];
    for (id, run) in runs {
        cluster.json("PUT", &(path(id) + "?wait=false"), &run.input);
        ids.push(id.clone());
        match run.input["plan"].as_str().unwrap() {
            "straight" | "undoing" => {}
            "nap" | "hibernate" if name_in(id) != "nap" || run.reply.is_none() => {
                cluster.json("POST", &(path(id) + "/cancel"), &Value::Null);
            }
            "nap" => {}
            "children" => {
                let children = CHILDREN.map(|child| format!("{id}.{child}"));
                children.iter().for_each(|child| signal(child, "go"));
                ids.extend(children);
            }
            "inbox" if run.reply.is_none() => ["note", "go"].into_iter().for_each(|name| signal(id, name)),
            _ => signal(id, "go"),
        }
    }
    ids.into_iter().map(|id| (id.clone(), cluster.outcome(&path(&id)))).collect()
}

/// The statuses in which a run may end, each with its output or a part of its reason.
fn allowed(id: &str, run: &Run) -> Vec<(&'static str, String)> {
    let paid = |heard: &str| ("succeeded", format!("paid {}{heard}", run.input["amount"]));
    let failed = |reason: &str| ("failed", reason.to_owned());
    match name_in(id) {
        "succeeded" | "nap" | "unanswered-charge" | "hung-charge" => vec![paid("")],
        "unsent-receipt" | "unanswered-receipt" | "hung-receipt" => vec![paid("")],
        "signal" | "timeout" | "race" | "retry" | "panic" | "trunks" | "labelled-trunks" => vec![paid(" go")],
        "suite-ada" | "suite-bob" => vec![paid(" go")],
        "inbox" => vec![paid(" go note")],
        "children" => vec![paid(&format!(" ({0}) ({0})", paid(" go").1))],
        "cancelled" | "hibernate" => vec![("cancelled", String::new())],
        "declined" => vec![failed("declined")],
        "killed" => vec![failed("killed by an operator")],
        "owing" | "unanswered-apology" => vec![failed("the lodge is closed")],
        "stream" => vec![failed("the party has left")],
        "unsent-charge" => vec![failed("closed")],
        // The kill may have come between a run's intent and its call.
        "crowd" => vec![paid(""), failed("closed")],
        "declined-crowd" => vec![failed("declined"), failed("closed")],
        other => panic!("nothing is expected of {other}"),
    }
}

pub fn check_outcomes(runs: &Runs, outcomes: &Outcomes) {
    assert_eq!(outcomes["new-comer"]["output"], "paid 7");
    for (id, run) in runs {
        let outcome = &outcomes[id];
        let fits = |(status, words): &(&str, String)| {
            let has_words = match outcome["output"].as_str() {
                Some(output) => output == words,
                None => outcome["reason"].as_str().unwrap_or_default().contains(words),
            };
            outcome["status"] == *status && has_words
        };
        assert!(allowed(id, run).iter().any(fits), "{id} has ended as {outcome}, and not as {:?}", allowed(id, run));
    }
}
