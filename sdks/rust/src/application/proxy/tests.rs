//! Decisions that no sound worker sends. The simulator's tests have the rest.

use super::{History, Names, Terms};
use crate::{Application, Handler, Layout, ServicePlan, Workflow};

fn accept(decision: &str) -> Result<(), String> {
    static ORDER: Workflow<(), ()> = Workflow::new("shop", "order");
    static HOLD: Handler<(), ()> = Handler::new("shop", "hold", |_, ()| Ok(()));
    static FREE: Handler<(), ()> = Handler::new("depot", "free", |_, ()| Ok(()));
    let application = Application::new().workflow(&ORDER, |_, ()| async { Ok(()) }).handler(&HOLD).handler(&FREE);
    let services = ["shop", "depot"].map(|name| ServicePlan { name: name.into(), shards: 1, nodes: 3, beside: None });
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &services).unwrap();
    let terms = Terms { time_ms: 0, seed: [0; 16], is_start: true };
    let names = Names { catalog: application.catalog(), layout: &layout };
    History::new("null".into()).accept(
        serde_json::from_str(decision).unwrap(),
        (terms, &"".into()),
        (names, &Default::default()),
    )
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
