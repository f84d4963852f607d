//! Workflows made up from the seed that answer questions: at once or after steps, one by one or side by side, in races, late,
//! or never, and through `continue_as`.
//!
//! Each accepted sale takes a ticket, which differs after a rollback. A reply must have the ticket that lasts, and a question
//! that was refused, or came too late, must have none.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Answer, Application, Asked, Failure, Flow, Handler, Layout, Question, Request, Response, RunOrder, ShardRequest,
    Table, Until, Workflow, value,
};

use crate::{Cluster, Dice, Endings, Observation, Promise, Violation, Workload};

/// A question's value, which says how it is to be treated.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Sale {
    number: u64,
    treatment: Treatment,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Treatment {
    Reply,
    /// After so many milliseconds, in which the run may be evicted.
    ReplyAfter(u64),
    RefuseAtOnce,
    /// The handler writes, and then fails.
    RefuseByHandler,
    Ignore,
}

/// One run's waits for questions, each with how long it lasts at most.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Shift {
    InTurn(Vec<u64>),
    SideBySide(Vec<u64>),
    /// Takes two at a time or none, so a join may give one back.
    InPairs(Vec<u64>),
}

static TILL: Workflow<Vec<Shift>, ()> = Workflow::new("tills", "till");
/// Awaits a till as its child, so that the start of a run that has answered can be discarded.
static SHOP: Workflow<Vec<Shift>, ()> = Workflow::new("shops", "shop");
static SELL: Question<Sale, u64> = Question::new("sell");

static LAST_TICKET: Table<u64> = Table::new("last");
static DRAW: Handler<(), u64> = Handler::new("tickets", "draw", |state, ()| {
    let ticket = state.get(&LAST_TICKET, state.key()).unwrap_or(0) + 1;
    state.put(&LAST_TICKET, state.key(), &ticket);
    Ok(ticket)
});

/// By the till's id and the sale's number.
static SOLD: Table<Vec<u64>> = Table::new("sold");
static RECORD: Handler<(u64, bool), ()> = Handler::new("sales", "record", |state, (ticket, is_declined)| {
    let tickets = [state.get(&SOLD, state.key()).unwrap_or_default(), vec![ticket]].concat();
    state.put(&SOLD, state.key(), &tickets);
    if is_declined { Err(Failure::new("declined")) } else { Ok(()) }
});

async fn treat(flow: &Flow, asked: Asked<Sale, u64>) -> Result<(), Failure> {
    let Sale { number, treatment } = asked.value;
    if treatment == Treatment::RefuseAtOnce {
        asked.refuse("no");
        return Ok(());
    }
    let ticket = flow.call(&DRAW, "all", &()).await?;
    let (key, is_declined) = (format!("{} {number}", flow.id()), treatment == Treatment::RefuseByHandler);
    match (flow.call(&RECORD, &key, &(ticket, is_declined)).await, treatment) {
        (Err(failure), _) if failure.is_cancelled() => return Err(failure),
        (Err(failure), _) => asked.refuse(failure),
        (Ok(()), Treatment::Ignore) => {}
        (Ok(()), Treatment::ReplyAfter(millis)) => {
            flow.sleep(Duration::from_millis(millis)).await?;
            asked.reply(&ticket);
        }
        (Ok(()), _) => asked.reply(&ticket),
    }
    Ok(())
}

async fn serve_one(flow: &Flow, millis: u64) -> Result<(), Failure> {
    match flow.timeout(Duration::from_millis(millis), flow.question(&SELL)).await? {
        Some(asked) => treat(flow, asked).await,
        None => Ok(()),
    }
}

async fn serve_pair(flow: &Flow, millis: u64) -> Result<(), Failure> {
    let pair = flow.join(flow.question(&SELL), flow.question(&SELL));
    if let tidewater_protocol::Either::Left((first, second)) =
        flow.race(pair, flow.sleep(Duration::from_millis(millis))).await
    {
        treat(flow, second?).await?;
        treat(flow, first?).await?;
    }
    Ok(())
}

async fn till(flow: Flow, mut shifts: Vec<Shift>) -> Result<(), Failure> {
    match shifts.pop() {
        None => return Ok(()),
        Some(Shift::InTurn(waits)) => {
            for millis in waits {
                serve_one(&flow, millis).await?;
            }
        }
        Some(Shift::SideBySide(waits)) => {
            let served = flow.join_all(waits.into_iter().map(|millis| serve_one(&flow, millis))).await;
            served.into_iter().collect::<Result<(), _>>()?;
        }
        Some(Shift::InPairs(waits)) => {
            for millis in waits {
                serve_pair(&flow, millis).await?;
            }
        }
    }
    if shifts.is_empty() { Ok(()) } else { flow.continue_as(&TILL, &shifts).await }
}

async fn shop(flow: Flow, shifts: Vec<Shift>) -> Result<(), Failure> {
    flow.child(&TILL, &flow.id().replace('s', "t"), &shifts).await
}

fn draw_shift(dice: &mut Dice) -> Shift {
    let waits = (0..dice.within(1..=3)).map(|_| dice.magnitude(1..=700)).collect();
    dice.pick(&[Shift::InTurn, Shift::InTurn, Shift::SideBySide, Shift::InPairs])(waits)
}

/// A sale's treatment follows from its number, so that a repeat has the same value.
fn sale(number: u64) -> Sale {
    use Treatment::{Ignore, RefuseAtOnce, RefuseByHandler, Reply, ReplyAfter};
    let treatments = [Reply, Reply, Reply, ReplyAfter(5), ReplyAfter(400), RefuseAtOnce, RefuseByHandler, Ignore];
    Sale { number, treatment: treatments[number as usize % treatments.len()] }
}

#[derive(Default)]
pub struct GeneratedTills {
    started: usize,
}

impl Workload for GeneratedTills {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> GeneratedTills {
        GeneratedTills::default()
    }

    fn application(&self) -> Application {
        Application::new().workflow(&TILL, till).workflow(&SHOP, shop).handler(&DRAW).handler(&RECORD)
    }

    fn longest_sleep(&self) -> Duration {
        Duration::from_secs(20)
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let recent = format!("t{}", self.started.saturating_sub(dice.pick(&[0, 0, 0, 1, 2])));
        match dice.below(30) {
            0 => TILL.order(layout, &recent, dice.pick(&[&RunOrder::Cancel, &RunOrder::Kill]).clone()),
            1..5 => {
                self.started += 1;
                let shifts = (0..dice.within(1..=4)).map(|_| draw_shift(dice)).collect();
                let (workflow, letter) = dice.pick(&[(&TILL, 't'), (&TILL, 't'), (&SHOP, 's')]);
                workflow.start(layout, &format!("{letter}{}", self.started), &shifts, Until::Accepted)
            }
            _ => {
                let number = dice.within(0..=11);
                TILL.ask(layout, &recent, &SELL, &number.to_string(), &sale(number))
            }
        }
    }

    fn audit(&self, cluster: &mut Cluster, _: &Endings) -> Result<(), Violation> {
        let sold = cluster.table("sales", &SOLD)?;
        let (keys, questions): (Vec<_>, Vec<_>) = questions_to_started_runs(cluster).into_iter().unzip();
        // The checkers compare these answers, from runs that have ended, with all that were given before.
        for (key, response) in keys.into_iter().zip(cluster.ask_all(&questions)) {
            let tickets = sold.get(&key).map_or(&[][..], Vec::as_slice);
            let (mark, is_true) = match &response {
                Some(Response::Answered(Answer::Replied(reply))) => {
                    ("question replied to", value::decode::<u64>(reply).is_ok_and(|ticket| tickets == [ticket]))
                }
                Some(Response::Answered(Answer::Refused(_))) => ("question refused", tickets.is_empty()),
                Some(Response::Answered(Answer::Unanswered(_))) => ("question left unanswered", tickets.len() <= 1),
                Some(Response::Ended { outcome: Err(failure), .. }) if failure.is_killed() => {
                    ("question to a killed run", tickets.len() <= 1)
                }
                Some(Response::Ended { .. }) => ("question came too late", tickets.is_empty()),
                _ => ("", false),
            };
            if !is_true {
                return Err(Promise::ApplicationRule.broken(format!("`{key}` has {tickets:?}, and got {response:?}")));
            }
            cluster.coverage.mark(mark);
        }
        Ok(())
    }
}

/// By their keys in [`SOLD`].
fn questions_to_started_runs(cluster: &Cluster) -> BTreeMap<String, Request> {
    let (mut asked, mut found) = (BTreeMap::new(), BTreeMap::new());
    for sighting in cluster.history().iter() {
        match &sighting.observation {
            Observation::Asked {
                ticket,
                request: request @ Request::Shard(_, ShardRequest::Order { id, order, .. }),
            } if let RunOrder::Signal { id: number, .. } = &**order => {
                asked.insert(ticket, (format!("{id} {number}"), request.clone()));
            }
            Observation::Answered { ticket, response: Response::Answered(_) | Response::Ended { .. } } => {
                found.extend(asked.remove(ticket));
            }
            _ => {}
        }
    }
    found
}
