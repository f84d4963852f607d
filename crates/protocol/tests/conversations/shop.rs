//! The handlers and effects of the service that `sdks/protocol/README.md` describes.

use std::{future::pending, time::Duration};

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use tidewater_protocol::{
    Application, Counter, Effect, Failure, Handler, Idempotent, Outside, Pool, Removed, State, Table, Unclear, Value,
};

const BALANCE: Table<i64> = Table::new("balance");
const PROFILE: Table<Profile> = Table::new("profile");
pub const NOTES: Table<Json> = Table::nested("notes");
pub const ROOMS: Counter = Counter::new("rooms");
const NIGHTS: Counter = Counter::nested("nights");
const SEATS: Pool = Pool::new("seats");

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    credit: i64,
    #[serde(default, skip_serializing)]
    fax: Removed,
}

struct Gateway;

impl Outside<Profile, String> for Gateway {
    async fn call(&self, who: Profile) -> Result<String, Unclear> {
        match &*who.name {
            "timeout" => panic!("boom"),
            "hang" => pending().await,
            _ => Ok("approved".into()),
        }
    }

    async fn resolve(&self, _: Profile) -> Result<String, Unclear> {
        Ok("closed".into())
    }

    async fn resolve_after_restore(&self, _: Profile) -> Result<String, Unclear> {
        Ok("restored".into())
    }
}

/// A Rust outside is not told its step's key, so this one knows that the conversations use `k`.
struct Mailer;

impl Idempotent<String, Json> for Mailer {
    async fn call(&self, idempotency_key: String, _: String) -> Result<Json, Unclear> {
        Ok(json!(["k", idempotency_key]))
    }
}

pub struct Shop {
    pub application: Application,
    is_slow: bool,
}

impl Shop {
    pub fn with<In: Value, Out: Value>(
        self,
        name: &'static str,
        run: fn(&mut State, In) -> Result<Out, Failure>,
    ) -> Shop {
        let handler = Handler::new("shop", name, run);
        let handler = if self.is_slow { handler.slow(Duration::from_secs(30)) } else { handler };
        Shop { application: self.application.handler(&handler), ..self }
    }
}

/// With `is_slow`, every handler runs on a thread of its own, and blocks in its reads.
pub fn shop(is_slow: bool) -> Shop {
    let charge = Effect::new("shop", "charge", |state, who: Profile, answer: String| {
        state.put(&BALANCE, state.key(), &who.credit);
        Ok(answer)
    });
    let hang = Handler::<Json, ()>::new("shop", "hang", |_, _| {
        loop {
            std::thread::park();
        }
    });
    let application = Application::new()
        .effect(&charge, Gateway)
        .idempotent_effect(&Effect::new("shop", "mail", |_, _, answer| Ok(answer)), Mailer)
        .handler(&hang.slow(Duration::from_secs(5)))
        .handler(&Handler::<Json, ()>::new("shop", "look-up", |_, _| panic!("boom")).reading_outside());
    Shop { application, is_slow }
        .with("echo", |_, input: Json| Ok(input))
        .with("ids", |state, ()| {
            let step = state.step().unwrap();
            let run = format!("{}.{}.{}", step.run.home.0, step.run.incarnation, step.run.serial);
            Ok(json!([state.key(), run, format!("{run}/{}", step.position)]))
        })
        .with("deposit", |state, amount: i64| {
            let balance = state.get(&BALANCE, state.key()).unwrap_or(0) + amount;
            state.put(&BALANCE, state.key(), &balance);
            if balance < 0 { Err(Failure::new("overdrawn")) } else { Ok(balance) }
        })
        .with("balance", |state, _: Json| Ok(state.get(&BALANCE, state.key()).unwrap_or(0)))
        .with("enrol", |state, profile: Profile| {
            state.put(&PROFILE, state.key(), &profile);
            Ok(())
        })
        .with("rename", |state, name: String| {
            let profile = state.get(&PROFILE, state.key()).unwrap();
            state.put(&PROFILE, state.key(), &Profile { name, ..profile });
            Ok(())
        })
        .with("note", |state, (name, value): (String, Json)| {
            let before = state.get(&NOTES, &name);
            match value {
                Json::Null => state.delete(&NOTES, &name),
                value => state.put(&NOTES, &name, &value),
            }
            Ok(json!(before))
        })
        .with("scribble", |state, ()| {
            state.put(&NOTES, "a", &json!([1]));
            Ok(state.get(&NOTES, "a"))
        })
        .with("book", |state, rooms: u64| match state.take(&ROOMS, state.key(), rooms, 10) {
            true => Ok(state.used(&ROOMS, state.key())),
            false => Err(Failure::retryable("full")),
        })
        .with("release", |state, rooms: u64| {
            state.give_back(&ROOMS, state.key(), rooms);
            Ok(())
        })
        .with("stay", |state, night: String| Ok(state.take(&NIGHTS, &night, 1, 2)))
        .with("seat", |state, wanted: Json| match wanted.as_u64() {
            Some(count) => Ok(json!(state.take_any(&SEATS, state.key(), count as usize, 100))),
            None => Ok(json!(state.take_these(&SEATS, state.key(), &Vec::deserialize(wanted).unwrap()))),
        })
        .with("unseat", |state, seats: Vec<u32>| {
            state.put_back(&SEATS, state.key(), &seats);
            Ok(state.taken(&SEATS, state.key()))
        })
        .with("decline", |state, ()| {
            state.put(&BALANCE, state.key(), &0);
            Err::<(), _>(Failure::new("declined").keeping_writes())
        })
        .with::<(), ()>("crash", |_, ()| panic!("boom"))
        .with("not-a-number", |_, ()| Ok(f64::NAN))
}
