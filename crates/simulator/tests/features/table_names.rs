//! No name lets a handler write one kind of row where another is kept, which replicas could then not apply.

use tidewater_protocol::{Application, Counter, Handler, Table, Workflow};

use crate::stage::{self, Role};

static SPOIL: Workflow<(), ()> = Workflow::new("home", "spoil");
static BOTH: Handler<(), ()> = Handler::new("desk", "both", |state, ()| {
    state.put(&Table::new("stock\u{1}"), "key", &());
    state.give_back(&Counter::new("stock"), "\0key", 1);
    Ok(())
});

#[test]
fn a_table_cannot_be_named_so_that_it_writes_to_a_counters_row() {
    let application = Application::new().workflow(&SPOIL, |flow, ()| flow.call(&BOTH, "", &()).into_future());
    let (mut cluster, run) =
        (stage::start(application.handler(&BOTH), stage::failing_on_defects()), Role(SPOIL, "one"));
    run.start(&mut cluster, &());
    assert!(run.result(&mut cluster).is_err_and(|failure| failure.reason().contains("not a usable name")));
}
