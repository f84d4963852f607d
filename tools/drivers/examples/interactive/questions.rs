//! Asks carts to add items, at a fixed rate. Each question runs a step in each of three services.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use tidewater::{Answered, Application, Failure, Flow, Handler, HttpClient, Program, Question, State, Table, Workflow};

static CART: Workflow<(), ()> = Workflow::new("carts", "cart");
/// Replies with the cart's new total, and refuses zero.
static ADD: Question<u64, u64> = Question::new("add");

static TOTALS: Table<u64> = Table::new("totals");
static RESERVE: Handler<u64, u64> = Handler::new("stock", "reserve", |state, count| add(state, count).map(|_| count));
static PRICE: Handler<u64, u64> = Handler::new("prices", "price", |state, count| add(state, count).map(|_| count));
static TOTAL: Handler<u64, u64> = Handler::new("totals", "total", add);

/// A run answers so many questions before it continues.
const QUESTIONS_OF_A_RUN: usize = 100;
const WARM_UP: Duration = Duration::from_secs(3);

fn add(state: &mut State, count: u64) -> Result<u64, Failure> {
    let total = state.get(&TOTALS, state.key()).unwrap_or(0) + count;
    state.put(&TOTALS, state.key(), &total);
    Ok(total)
}

async fn cart(flow: Flow, (): ()) -> Result<(), Failure> {
    for _ in 0..QUESTIONS_OF_A_RUN {
        let (asked, id) = (flow.question(&ADD).await?, flow.id());
        if asked.value == 0 {
            asked.refuse("add at least one");
            continue;
        }
        let total = flow.call(&RESERVE, id, &asked.value).then(&PRICE, id).then(&TOTAL, id).await?;
        asked.reply(&total);
    }
    flow.continue_as(&CART, &()).await
}

pub fn add_to(application: Application) -> Application {
    application.workflow(&CART, cart).handler(&RESERVE).handler(&PRICE).handler(&TOTAL)
}

pub fn expose(program: Program) -> Program {
    program.expose(&CART).expose_question(&CART, &ADD)
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Questions a second
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    /// Some get far more questions than others
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    carts: u32,
}

/// A wait counts from when its question was due, so a client that falls behind hides nothing.
pub async fn measure(cluster: &Path, Arguments { rate, seconds, carts }: Arguments) -> Result<()> {
    let client = HttpClient::new(cluster)?;
    let start = async |cart: u32| client.start(&CART, &cart.to_string(), &()).await.map(drop);
    stream::iter(0..carts).map(start).buffer_unordered(64).try_collect::<()>().await?;

    let (began, mut asked) = (Instant::now(), vec![]);
    for number in 0..rate * (seconds + WARM_UP.as_secs() as u32) {
        let due = began + Duration::from_secs(number.into()) / rate;
        // This is no thread of the runtime's, whose timers are a millisecond late.
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let (client, cart) = (client.clone(), (fastrand::f64().powi(2) * f64::from(carts)) as u32);
        let count = u64::from(number % 10 > 0);
        asked.push(tokio::spawn(async move {
            let answer = client.ask(&CART, &cart.to_string(), &ADD, &number.to_string(), &count).await;
            (cart, count, answer, due, due.elapsed())
        }));
    }

    let (mut waits, mut totals) = (Histogram::new(3)?, BTreeMap::<u32, Vec<u64>>::new());
    for question in asked {
        let (cart, count, answer, due, wait) = question.await?;
        match (count, answer?) {
            (1, Answered::Replied { reply }) => totals.entry(cart).or_default().push(reply),
            (0, Answered::Refused { .. }) => {}
            (_, other) => bail!("cart {cart} answered {other:?} to {count}"),
        }
        if due >= began + WARM_UP {
            waits.record(wait.as_micros() as u64)?;
        }
    }
    for (cart, mut totals) in totals {
        totals.sort_unstable();
        ensure!(totals.iter().copied().eq(1..=totals.len() as u64), "cart {cart} gave the totals {totals:?}");
    }
    println!("{} questions at {rate} a second, all answered rightly: {}", waits.len(), crate::describe(&waits));
    Ok(())
}
