//! Code that overflows its stack on texts that begin with `!`. Its external system is the file in `OUTSIDE`.

use std::{hint::black_box, io::Write};

use tidewater::{Application, Effect, Failure, Flow, Idempotent, Outside, Program, Unclear, Workflow};

static CHARGE: Effect<String, bool, ()> =
    Effect::new("bank", "charge", |_, _, is_paid| if is_paid { Ok(()) } else { Err(Failure::new("closed")) });
static MAIL: Effect<String, (), ()> = Effect::new("bank", "mail", |_, _, ()| Ok(()));
static PAY: Workflow<String, ()> = Workflow::new("shop", "pay");
static TELL: Workflow<String, ()> = Workflow::new("shop", "tell");
static PARSE: Workflow<String, u64> = Workflow::new("shop", "parse");
static JOIN: Workflow<String, u64> = Workflow::new("shop", "join");

fn depth(text: &str) -> u64 {
    let frame = black_box([0u8; 4096]);
    if text.starts_with('!') { depth(black_box(text)) + u64::from(black_box(frame)[0]) } else { 7 }
}

fn send(text: &str) -> Result<(), Unclear> {
    black_box(depth(text));
    let file = std::fs::File::options().append(true).create(true).open(std::env::var("OUTSIDE").unwrap());
    file.and_then(|mut it| it.write_all(format!("{text}\n").as_bytes())).map_err(Unclear::because)
}

struct Bank;

impl Outside<String, bool> for Bank {
    async fn call(&self, text: String) -> Result<bool, Unclear> {
        send(&text).map(|()| true)
    }

    async fn resolve(&self, text: String) -> Result<bool, Unclear> {
        Ok(std::fs::read_to_string(std::env::var("OUTSIDE").unwrap()).unwrap_or_default().lines().any(|it| it == text))
    }
}

struct Mailer;

impl Idempotent<String, ()> for Mailer {
    async fn call(&self, _key: String, text: String) -> Result<(), Unclear> {
        send(&text)
    }

    fn attempts(&self) -> Option<u32> {
        Some(3)
    }
}

async fn pay(flow: Flow, text: String) -> Result<(), Failure> {
    flow.call(&CHARGE, flow.id(), &text).await
}

async fn tell(flow: Flow, text: String) -> Result<(), Failure> {
    flow.call(&MAIL, flow.id(), &text).await
}

async fn parse(_: Flow, text: String) -> Result<u64, Failure> {
    Ok(depth(&text))
}

async fn join(flow: Flow, text: String) -> Result<u64, Failure> {
    flow.joining().child(&PARSE, "shared", &text).await
}

fn main() -> std::process::ExitCode {
    let application = Application::new()
        .workflow(&PAY, pay)
        .workflow(&TELL, tell)
        .workflow(&PARSE, parse)
        .workflow(&JOIN, join)
        .effect(&CHARGE, Bank)
        .idempotent_effect(&MAIL, Mailer);
    Program::new(application).expose(&PAY).expose(&TELL).expose(&PARSE).expose(&JOIN).main()
}
