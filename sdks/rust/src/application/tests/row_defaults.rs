//! A row that lacks a field whose default differs at each reading.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use crate::{
    Application, Handler, State, StepId, Table, Use,
    frames::Hints,
    value::Removed,
    worker_core::state_view::{Known, Pass, StateView},
};

fn next_ticket() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(1);
    LAST.fetch_add(1, Ordering::Relaxed)
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Guest {
    #[serde(default = "next_ticket")]
    ticket: u64,
    #[serde(default)]
    visits: u32,
    #[serde(default, skip_serializing)]
    fax: Removed,
}

static GUESTS: Table<Vec<Guest>> = Table::new("guests");

/// Its input is how many bytes of padding it returns, or 1 to delete the row.
static LOOK: Handler<usize, ([u64; 2], String)> = Handler::new("inn", "look", |state, padding| {
    let tickets = [(); 2].map(|()| state.get(&GUESTS, "k").unwrap()[0].ticket);
    if padding == 1 {
        state.delete(&GUESTS, "k");
        assert!(state.get(&GUESTS, "k").is_none());
    }
    Ok((tickets, " ".repeat(padding)))
});

/// Gives the ticket that the step has read twice, and what it has written.
fn look(stored: &str, padding: usize) -> (u64, Vec<String>) {
    let hints = format!(r#"{{"rows": {{"guests": [{stored}]}}}}"#);
    let mut view = StateView::new(Known::new("k", serde_json::from_str::<Hints>(&hints).unwrap()));
    let (mut pass, step) = (Pass::begin(&mut view, 1, None), StepId::from_text("1.1.1/0"));
    let (application, input) = (Application::new().handler(&LOOK), padding.to_string());
    let transcript = crate::Transcript::record((b"", b""), &mut pass, |access| {
        let mut state =
            State { access, step, key: "k", slot: 0, prefix: Default::default(), defaults: Default::default() };
        application.code().run(LOOK.id(), &mut state, (input.as_bytes(), b"")).unwrap().unwrap()
    });
    let ([first, second], _): ([u64; 2], String) = serde_json::from_slice(&transcript.outcome.unwrap()).unwrap();
    assert_eq!(first, second);
    let written = transcript.uses.into_iter().filter_map(|(_, used)| match used {
        Use::Set(value) => Some(String::from_utf8(value.unwrap_or_default().into()).unwrap()),
        _ => None,
    });
    (first, written.collect())
}

#[test]
fn a_step_adds_the_changing_default_that_it_has_read_to_the_row_and_changes_nothing_else() {
    let (ticket, written) = look(r#"[{"visits":2,"note":null,"fax":"7"}]"#, 0);
    assert_eq!(written, [format!(r#"[{{"visits":2,"note":null,"fax":"7","ticket":{ticket}}}]"#)]);
    assert_eq!(look(&written[0], 0), (ticket, vec![]));
}

#[test]
fn a_constant_default_is_not_stored() {
    assert_eq!(look(r#"[{"ticket":7}]"#, 0), (7, vec![]));
}

#[test]
fn no_default_is_stored_in_a_deleted_row_or_by_a_step_that_is_near_its_limit() {
    assert_eq!(look("[{}]", 1).1, [""]);
    assert!(look("[{}]", (1 << 20) - 100).1.is_empty());
}
