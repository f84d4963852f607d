//! The plain steps, and a failure that has a class.

use std::{error::Error, time::Duration};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewater::{Application, Call, Failure, PlainStep, Retry, spawn_blocking};

use crate::{build, outside::request};

type Post = PlainStep<(String, u64), Value>;
type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

const fn retry(attempts: u32, first_ms: u64, longest_ms: u64) -> Retry {
    Retry { attempts, first_pause: Duration::from_millis(first_ms), longest_pause: Duration::from_millis(longest_ms) }
}

static UNPOST: PlainStep<(String, u64), ()> = PlainStep::new("bank", "unpost");
static POST: Post = Post::new("bank", "post").with_retry(retry(u32::MAX, 1, 50));
static THRICE: Post = Post::new("bank", "post-thrice").with_retry(retry(3, 1, 60_000)).with_undo(&UNPOST);
static PATIENTLY: Post = Post::new("bank", "post-patiently").with_retry(retry(u32::MAX, 3_600_000, 3_600_000));
static SOON: Post = Post::new("bank", "post-soon").with_deadline(Duration::from_millis(300));
static WATCH: Post = Post::new("bank", "watch");
static BRIEFLY: Post = Post::new("bank", "watch-briefly").with_time_limit(Duration::from_secs(3));

pub static POST_ONE: PlainStep<(String,), Value> =
    PlainStep::new("bank", "post-one").with_retry(retry(u32::MAX, 1, 50));
pub static RECITE: PlainStep<(String,), ()> = PlainStep::new("bank", "recite").with_retry(retry(u32::MAX, 1, 50));

static POSTS: [(&str, &Post); 4] =
    [("post", &POST), ("post-thrice", &THRICE), ("post-patiently", &PATIENTLY), ("post-soon", &SOON)];
static WATCHES: [(&str, &Post); 2] = [("watch", &WATCH), ("watch-briefly", &BRIEFLY)];

#[derive(PartialEq, Serialize, Deserialize)]
struct Declined {
    code: u64,
}

pub fn add_to(application: Application) -> Application {
    let application = application.step(&POST_ONE, |name| post(name, 1));
    let application = WATCHES.iter().fold(application, |application, (_, step)| application.step(step, watch));
    POSTS.iter().fold(application.step(&UNPOST, unpost).step(&RECITE, recite), |application, (_, step)| {
        application.step(step, post)
    })
}

pub fn named(name: &str) -> &'static Post {
    POSTS.iter().chain(&WATCHES).find(|(own, _)| *own == name).expect("the script names a plain step").1
}

pub fn declined(code: u64) -> Failure {
    Failure::new("declined").with_class("Declined", &Declined { code })
}

pub fn unless_declined(failure: Failure) -> Result<Value, Failure> {
    failure.data_of("Declined").map(|Declined { code }| json!({"declined": code})).ok_or(failure)
}

async fn post(name: String, amount: u64) -> Outcome<Value> {
    let call = Call::current().expect("this is a plain step");
    let answer = spawn_blocking(move || request(json!(["post", name, [amount, call.idempotency_key()]]))).await??;
    match answer.as_str() {
        Some("declined") => Err(declined(amount).into()),
        Some("broken") => Err("a bug".into()),
        Some("needs the new build") if build() != "new" => Err("a bug".into()),
        _ => Ok(answer),
    }
}

/// Emits each line that the external system gives.
async fn recite(name: String) -> Outcome<()> {
    loop {
        let asked = json!(["line", name, null]);
        let line = spawn_blocking(move || request(asked)).await??;
        match line.as_str() {
            Some("end") => return Ok(()),
            Some("broken") => return Err("a bug".into()),
            _ => tidewater::emit(&crate::flows::LINES, &line),
        }
    }
}

async fn watch(name: String, _: u64) -> Outcome<Value> {
    let call = Call::current().expect("this is a plain step");
    let watching = move || {
        let mut answer = Value::Null;
        while !call.is_cancelled() {
            if answer != "fall silent" {
                call.heartbeat();
                answer = request(json!(["watch", name, null]))?;
            }
            if answer == "done" {
                return Ok(answer);
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        request(json!(["stopped", name, null]))
    };
    Ok(spawn_blocking(watching).await??)
}

async fn unpost(name: String, amount: u64) -> Outcome<()> {
    spawn_blocking(move || request(json!(["unpost", name, amount]))).await??;
    Ok(())
}
