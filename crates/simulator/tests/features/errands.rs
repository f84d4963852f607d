//! A workflow that runs a list of errands, one for each feature, and keeps a diary of what it saw.
//!
//! What it can check by itself it asserts: a panic pauses the workflow, which the checkers report.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::Pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Either, Failure, Flow, Handler, Idempotent, Retry, Signal, Table, Unclear, Workflow,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Errand {
    Hold,
    NoteRandom,
    Sleep {
        millis: u64,
    },
    Knock {
        refusals: u32,
    },
    Listen {
        millis: u64,
    },
    Mail,
    Patch,
    Fail,
    /// Sends a step this many bytes, and has it return that many. Either may be too many.
    Haul {
        there: usize,
        back: usize,
    },
    Join(Box<[Errand; 2]>),
    /// The loser is a timer, or a hold that must then be released.
    RaceHold {
        millis: u64,
    },
    /// Names an undo, and then waits only so long for a slow hold. Without a number of refusals, the undo never works.
    HoldInHaste {
        millis: u64,
        refusals: Option<u32>,
    },
    Child {
        errands: Vec<Errand>,
        patience_millis: u64,
        is_near: bool,
    },
    Spawn(Vec<Errand>),
    /// Starts or joins a child that other runs want too.
    Share {
        number: u64,
        patience_millis: u64,
    },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Held(String),
    MayHold(String),
    Noted(String, u64),
    Heard(u64),
    Mailed(String),
}

/// The number is drawn by the parent, so a child that outlived a rollback of its parent would be a conflict.
type Errands = Workflow<(u64, Vec<Errand>), Vec<Entry>>;
pub static NEAR: Errands = Workflow::new("near", "errands");
static FAR: Errands = Workflow::new("far", "errands");
pub static WORD: Signal<u64> = Signal::new("word");
/// Nobody listens for it, and it has the same ids as words do.
pub static NOISE: Signal<u64> = Signal::new("noise");

/// Ends the key of a hold that cannot be undone.
pub const STUCK: &str = "!";

pub static HOLDS: Table<()> = Table::nested("holds");
pub static NOTES: Table<u64> = Table::new("notes");
static KNOCKS: Table<u32> = Table::new("knocks");

pub static HOLD: Handler<String, ()> = Handler::new("desk", "hold", |state, key| {
    state.put(&HOLDS, &key, &());
    Ok(())
});
pub static RELEASE: Handler<String, ()> = Handler::new("desk", "release", |state, key| {
    state.delete(&HOLDS, &key);
    Ok(())
});
static NOTE: Handler<(String, u64), ()> = Handler::new("desk", "note", |state, (key, number)| {
    state.put(&NOTES, &key, &number);
    Ok(())
});
static KNOCK: Handler<(String, u32), u32> = Handler::new("desk", "knock", |state, (key, refusals)| {
    let knocks = state.get(&KNOCKS, &key).unwrap_or(0) + 1;
    state.put(&KNOCKS, &key, &knocks);
    if knocks > refusals { Ok(knocks) } else { Err(Failure::retryable("not yet").keeping_writes()) }
});
static LET_GO: Handler<(String, Option<u32>), ()> = Handler::new("desk", "let-go", |state, (key, refusals)| {
    let knocks = state.get(&KNOCKS, &key).unwrap_or(0) + 1;
    state.put(&KNOCKS, &key, &knocks);
    if knocks <= refusals.ok_or_else(|| Failure::new("it is stuck"))? {
        return Err(Failure::retryable("not yet").keeping_writes());
    }
    state.delete(&HOLDS, &key);
    Ok(())
});
/// An effect waits for the disks, so what comes after it is easily overtaken.
static RELAY: Effect<String, (), String> = Effect::new("desk", "relay", |_, key, ()| Ok(key));
static HAUL: Handler<(String, usize), String> = Handler::new("desk", "haul", |_, (_, back)| Ok("x".repeat(back)));
static MAIL: Effect<String, (), ()> = Effect::new("desk", "mail", |_, _, ()| Ok(()));

/// The idempotency keys under which each letter came.
#[derive(Clone, Default)]
pub struct Post(pub Arc<Mutex<BTreeMap<String, BTreeSet<String>>>>);

impl Idempotent<String, ()> for Post {
    async fn call(&self, key: String, letter: String) -> Result<(), Unclear> {
        self.0.lock().unwrap().entry(letter).or_default().insert(key);
        Ok(())
    }

    fn attempts(&self) -> Option<u32> {
        Some(2)
    }
}

pub fn application(post: Post) -> Application {
    let workflows = Application::new().workflow(&NEAR, run).workflow(&FAR, run);
    workflows
        .handler(&HOLD)
        .handler(&RELEASE)
        .handler(&NOTE)
        .handler(&KNOCK)
        .handler(&HAUL)
        .handler(&LET_GO)
        .idempotent_effect(&RELAY, post.clone())
        .idempotent_effect(&MAIL, post)
}

async fn run(flow: Flow, (_, errands): (u64, Vec<Errand>)) -> Result<Vec<Entry>, Failure> {
    let mut diary = vec![];
    for (number, errand) in errands.into_iter().enumerate() {
        diary.extend(boxed(&flow, format!("{}:{number}", flow.id()), errand).await?);
    }
    Ok(diary)
}

type Entries = Result<Vec<Entry>, Failure>;

fn boxed(flow: &Flow, key: String, errand: Errand) -> Pin<Box<dyn Future<Output = Entries> + '_>> {
    Box::pin(run_errand(flow, key, errand))
}

async fn run_errand(flow: &Flow, key: String, errand: Errand) -> Entries {
    let millis = Duration::from_millis;
    match errand {
        Errand::Hold => {
            flow.call(&HOLD, &key, &key).undo_with(&RELEASE).await?;
            return Ok(vec![Entry::Held(key)]);
        }
        Errand::NoteRandom => {
            let number = flow.random().await;
            flow.call(&NOTE, &key, &(key.clone(), number)).await?;
            return Ok(vec![Entry::Noted(key, number)]);
        }
        Errand::Sleep { millis: span } => {
            let before = flow.now().await;
            flow.sleep(millis(span)).await?;
            assert!(flow.now().await >= before + millis(span), "it woke early");
        }
        Errand::Knock { refusals } => knock(flow, key, refusals).await?,
        Errand::Listen { millis: span } => {
            return Ok(flow.timeout(millis(span), flow.signal(&WORD)).await?.map(Entry::Heard).into_iter().collect());
        }
        Errand::Mail => return flow.call(&MAIL, &key, &key).await.map(|()| vec![Entry::Mailed(key)]),
        Errand::Patch => assert!(flow.patched("errand"), "no older code has run"),
        Errand::Fail => return Err(Failure::new("as planned")),
        Errand::Haul { there, back } => {
            assert_eq!(flow.call(&HAUL, &key, &("x".repeat(there), back)).await?.len(), back);
        }
        Errand::Join(both) => {
            let branches = both.into_iter().enumerate().map(|(side, it)| boxed(flow, format!("{key}.{side}"), it));
            let diaries: Result<Vec<_>, _> = flow.join_all(branches).await.into_iter().collect();
            return Ok(diaries?.into_iter().flatten().collect());
        }
        Errand::RaceHold { millis: span } => {
            let hold = flow.call(&HOLD, &key, &key).undo_with(&RELEASE);
            return match flow.race(hold, flow.sleep(millis(span))).await {
                Either::Left(held) => held.map(|()| vec![Entry::Held(key)]),
                Either::Right(slept) => slept.map(|()| vec![]),
            };
        }
        Errand::HoldInHaste { millis: span, refusals } => {
            let key = if refusals.is_some() { key } else { key + STUCK };
            flow.undo_with(&LET_GO, &key, &(key.clone(), refusals));
            let held = flow.timeout(millis(span), flow.call(&RELAY, &key, &key).then(&HOLD, &key)).await?;
            return Ok(vec![if held.is_some() { Entry::Held(key) } else { Entry::MayHold(key) }]);
        }
        Errand::Child { errands, patience_millis, is_near } => {
            let (workflow, input) = (if is_near { &NEAR } else { &FAR }, (flow.random().await, errands));
            if let Err(failure) = flow.timeout(millis(patience_millis), flow.child(workflow, &key, &input)).await {
                let is_foreseen = failure.is_cancelled()
                    || failure.is_over_limit()
                    || failure.is_killed()
                    || failure.is_in_doubt()
                    || failure.reason() == "as planned";
                assert!(is_foreseen, "{failure}");
                return Err(failure);
            }
        }
        Errand::Share { number, patience_millis } => {
            let (id, input) = (format!("shared{number}"), (0, vec![Errand::Sleep { millis: 1_000 }, Errand::Hold]));
            flow.timeout(millis(patience_millis), flow.joining().child(&FAR, &id, &input)).await?;
        }
        Errand::Spawn(errands) => {
            let spawned = flow.spawn(&FAR, &key, &(flow.random().await, errands)).await;
            assert!(spawned.as_ref().err().is_none_or(Failure::is_cancelled), "{spawned:?}");
        }
    }
    Ok(vec![])
}

async fn knock(flow: &Flow, key: String, refusals: u32) -> Result<(), Failure> {
    let retry = Retry { attempts: 3, first_pause: Duration::from_millis(10), ..Retry::default() };
    match flow.retry(retry, || flow.call(&KNOCK, &key, &(key.clone(), refusals))).await {
        Ok(knocks) => assert_eq!(knocks, refusals + 1),
        Err(failure) if failure.is_retryable() => assert!(refusals >= retry.attempts, "it gave up early"),
        Err(failure) => return Err(failure),
    }
    Ok(())
}
