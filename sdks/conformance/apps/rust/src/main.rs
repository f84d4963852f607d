//! The conformance suite's application. `sdks/conformance/README.md` says what each part must do.

#![expect(clippy::unit_arg, reason = "an operation with no result gives null")]

mod client;
mod flows;
mod outside;
mod plain;
mod store;

use std::{env, process::ExitCode};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;
use tidewater::{Application, Flow, Handler, Limit, Program, Table, Workflow, http::Json};

use crate::flows::{KEYS, NOTE, PROGRESS, SCRIPT, SERIAL, SINGLE};

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
struct Person {
    name: String,
    serial: u64,
}

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
struct NewPerson {
    name: String,
    serial: u64,
    nickname: Option<String>,
}

fn main() -> ExitCode {
    if env::args().nth(1).as_deref() == Some("client") {
        return client::obey();
    }
    let application = outside::add_to(store::add_to(Application::new().workflow(&SCRIPT, flows::script)));
    let application = plain::add_to(application);
    let application =
        application.workflow(&SINGLE, flows::script).limit_workflow(&SINGLE, Limit::concurrency(1)).limiter(&KEYS);
    let application = application.workflow(&SERIAL, flows::serial).serial_by(&SERIAL, "account");
    let program = if build() == "new" { typed::<NewPerson>(application) } else { typed::<Person>(application) };
    program
        .expose(&SCRIPT)
        .expose_signal(&SCRIPT, &NOTE)
        .expose_view(&SCRIPT, &PROGRESS)
        .expose_question(&SCRIPT, &flows::DO)
        .expose_question(&SCRIPT, &flows::BLOCK)
        .expose_stream(&SCRIPT, &flows::LINES)
        .expose(&SINGLE)
        .expose_signal(&SINGLE, &NOTE)
        .expose(&SERIAL)
        .expose_signal(&SERIAL, &NOTE)
        .expose_query(&store::TOTAL)
        .expose_query(&outside::RECEIPT)
        .main()
}

fn typed<P: Json>(application: Application) -> Program {
    let swap: Handler<P, Option<P>> = Handler::new("store", "swap", |state, person| {
        let people = Table::new("people");
        let before = state.get(&people, state.key());
        state.put(&people, state.key(), &person);
        Ok(before)
    });
    let hold: Workflow<P, P> = Workflow::new("flows", "hold");
    let holding = |flow: Flow, person| async move { flow.signal(&NOTE).await.map(|_| person) };
    Program::new(application.handler(&swap).workflow(&hold, holding)).expose(&hold).expose_signal(&hold, &NOTE)
}

fn build() -> String {
    env::var("TIDEWATER_BUILD").unwrap_or_default()
}

/// An operation's name, and its arguments.
fn parts(operation: &Value) -> (&str, &[Value]) {
    let (name, arguments) = operation.as_array().and_then(|it| it.split_first()).expect("an operation is a list");
    (text(name), arguments)
}

fn text(value: &Value) -> &str {
    value.as_str().expect("this argument is a string")
}

fn read<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).expect("an argument has its operation's type")
}

fn misbehave(how: &str) -> ! {
    match how {
        "throw" => panic!("a bug"),
        "fail-in-task" => std::panic::resume_unwind(std::thread::spawn(|| panic!("a bug")).join().unwrap_err()),
        "exit" => std::process::exit(70),
        "block" => loop {
            std::thread::park();
        },
        _ => panic!("there is no operation `{how}`"),
    }
}
