//! Decisions that no sound worker sends, and replays by another version of an SDK. The simulator's tests have the rest.

use super::{History, Names, Terms, decision::Command, history::Activation};
use crate::{Application, Handler, Layout, ServicePlan, Workflow};

fn accept(decision: &str) -> Result<(), String> {
    accept_into(&mut History::new("null".into()), decision)
}

fn accept_into(history: &mut History, decision: &str) -> Result<(), String> {
    static ORDER: Workflow<(), ()> = Workflow::new("shop", "order");
    static HOLD: Handler<(), ()> = Handler::new("shop", "hold", |_, ()| Ok(()));
    static FREE: Handler<(), ()> = Handler::new("depot", "free", |_, ()| Ok(()));
    let application = Application::new().workflow(&ORDER, |_, ()| async { Ok(()) }).handler(&HOLD).handler(&FREE);
    let services = ["shop", "depot"].map(|name| ServicePlan { name: name.into(), shards: 1, nodes: 3, beside: None });
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &services).unwrap();
    let terms = Terms { time_ms: 0, seed: [0; 16], is_start: true };
    let names = Names { catalog: application.catalog(), layout: &layout };
    history.accept(serde_json::from_str(decision).unwrap(), (terms, &"".into()), (names, &Default::default()))
}

#[test]
fn a_decision_that_breaks_the_protocol_is_a_misfit_that_says_why() {
    assert_eq!(accept(r#"[[["chain", 1, 0, null, [["shop/hold", "", "shop/hold"]], null]]]"#), Ok(()));
    for (decision, why) in [
        ("[]", "decided 0 activations of 1"),
        (r#"[[], [["return", 1]]]"#, "decided 2 activations of 1"),
        ("[[]]", "waits for nothing"),
        (r#"[[["sleep", 1, 0, 5], ["drop", 1]]]"#, "waits for nothing"),
        (r#"[[["sleep", 2, 0, 5]]]"#, "gave command 1 the number 2"),
        (r#"[[["sleep", 1, 0, 5], ["lost", 2]]]"#, "had not sent"),
        (r#"[[["return", 1], ["sleep", 1, 0, 5]]]"#, "after its end"),
        (r#"[[["chain", 1, 0, null, [], null]]]"#, "no step"),
        (r#"[[["chain", 1, 0, null, [["shop/order", "", null]], null]]]"#, "a workflow, as a step"),
        (r#"[[["chain", 1, 0, null, [["shop/hold", "", "depot/free"]], null]]]"#, "must be in `shop`"),
        (r#"[[["child", 1, 0, "shop/hold", "", null]]]"#, "not a workflow"),
        (r#"[[["undo", "nowhere", "", null], ["return", 1]]]"#, "no worker has brought"),
    ] {
        let misfit = accept(decision).unwrap_err();
        assert!(misfit.contains(why), "{decision}: {misfit}");
    }
}

/// Journals a first decision of two timers and `journaled`, and fires the second timer. Returns the next decision, after a
/// replay whose first decision has `replayed` instead, and whose second has `fresh` and the code's return.
fn decide_after_replay(journaled: &str, replayed: &str, fresh: &str) -> Result<Vec<Command>, String> {
    let timers = r#"["sleep", 1, 0, 9], ["sleep", 2, 0, 5]"#;
    let mut history = History::new("null".into());
    accept_into(&mut history, &format!("[[{timers} {journaled}]]")).unwrap();
    let first = history.accepted().unwrap().clone();
    history.deliver(&first);
    history.asked = 2;
    history.open = Some(Activation { is_cancelled: false, results: [(2, Ok("null".into()))].into() });
    accept_into(&mut history, &format!(r#"[[{timers} {replayed}], [{fresh} ["return", 1]]]"#))?;
    Ok(history.accepted().unwrap().commands.clone())
}

#[test]
fn what_only_a_replay_gives_up_is_journaled_with_the_next_decision() {
    let end = Command::Return("1".into());
    assert_eq!(decide_after_replay("", r#", ["drop", 1]"#, ""), Ok(vec![Command::Drop(1), end.clone()]));
    assert_eq!(decide_after_replay("", r#", ["lost", 1]"#, ""), Ok(vec![Command::Lost(1), end.clone()]));
    assert_eq!(decide_after_replay(r#", ["drop", 1]"#, r#", ["drop", 1]"#, ""), Ok(vec![end]));
}

#[test]
fn a_replay_may_drop_later_and_may_leave_out_a_loss() {
    assert!(decide_after_replay(r#", ["drop", 1]"#, "", r#"["drop", 1],"#).is_ok());
    assert!(decide_after_replay(r#", ["lost", 1]"#, "", "").is_ok());
}

#[test]
fn a_replay_that_keeps_what_the_journal_dropped_is_a_misfit() {
    let misfit = decide_after_replay(r#", ["drop", 1]"#, "", "").unwrap_err();
    assert!(misfit.contains("now keeps that wait"), "{misfit}");
}

/// The journal has dropped a `wait` after its `outcome` came, and the replay keeps it.
fn keep_after(wait: &str, outcome: crate::Outcome) -> Result<(), String> {
    let first = format!(r#"[{wait}, ["sleep", 2, 0, 5]]"#);
    let mut history = History::new("null".into());
    for (reply, result) in
        [(format!("[{first}]"), (1, outcome)), (format!(r#"[{first}, [["drop", 1]]]"#), (2, Ok("null".into())))]
    {
        accept_into(&mut history, &reply).unwrap();
        let decision = history.accepted().unwrap().clone();
        history.deliver(&decision);
        (history.asked, history.awaited) = (2, [2].into());
        history.open = Some(Activation { is_cancelled: false, results: [result].into() });
    }
    accept_into(&mut history, &format!(r#"[{first}, [], [["return", 1]]]"#))
}

#[test]
fn a_replay_may_keep_a_dropped_wait_only_if_it_was_for_a_signal_and_has_failed() {
    let (signal, chain) = (r#"["signal", 1, 0, "go"]"#, r#"["chain", 1, 0, null, [["shop/hold", "", null]], null]"#);
    let failure = || Err(crate::Failure::new("no"));
    assert_eq!(keep_after(signal, failure()), Ok(()));
    for misfit in [keep_after(signal, Ok("null".into())), keep_after(chain, failure())] {
        assert!(misfit.unwrap_err().contains("now keeps that wait"));
    }
}
