//! The Rust worker of call_begins_after_deadline.py. Its external system is the file in `HOTEL`.

use std::{io::Write, time::Duration};

use tidewater::{Application, Effect, Failure, Flow, Idempotent, Program, Unclear, Workflow};

static TELL: Effect<String, (), ()> = Effect::new("hotel", "tell", |_, _, ()| Ok(()));
static STAY: Workflow<(), ()> = Workflow::new("trips", "stay");

struct Hotel;

impl Idempotent<String, ()> for Hotel {
    async fn call(&self, _key: String, what: String) -> Result<(), Unclear> {
        let file = std::fs::File::options().append(true).create(true).open(std::env::var("HOTEL").unwrap());
        file.and_then(|mut it| writeln!(it, "{what}")).map_err(Unclear::because)
    }

    fn deadline(&self) -> Option<Duration> {
        Some(Duration::from_secs(3))
    }
}

async fn stay(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.undo_with(&TELL, flow.id(), &"release".into());
    flow.call(&TELL, flow.id(), &"hold".into()).await
}

fn main() -> std::process::ExitCode {
    Program::new(Application::new().workflow(&STAY, stay).idempotent_effect(&TELL, Hotel)).expose(&STAY).main()
}
