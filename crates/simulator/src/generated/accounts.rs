//! Workflows that take signals and go on by `continue_as`, at moments that are made up from the seed.
//!
//! Every signal that is acknowledged must be taken once, by one of the runs, or be listed by the ending.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Failure, Flow, Handler, Layout, Request, Response, RunOrder, ShardRequest, Signal, Until, Workflow,
    value,
};

use crate::{Cluster, Dice, Endings, Observation, Promise, Violation, Workload};

/// A signal's id, and a number that tells apart two values that are sent under it.
type Deposit = (u64, u64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Account {
    /// One for each run that is yet to come, last first.
    lives: Vec<Life>,
    taken: Vec<Deposit>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Life {
    /// How long each of its waits for a deposit lasts at most.
    patience_millis: Vec<u64>,
    /// Whether it leaves a step under way as it continues.
    is_hasty: bool,
}

static ACCOUNT: Workflow<Account, Vec<Deposit>> = Workflow::new("accounts", "account");
/// Awaits an account as its child, so that the child's start can be discarded and its end must find the parent.
static OWNER: Workflow<Account, Vec<Deposit>> = Workflow::new("owners", "owner");
static DEPOSIT: Signal<Deposit> = Signal::new("deposit");
static SAVE: Handler<usize, ()> = Handler::new("books", "save", |_, _| Ok(()));

/// A cancellation ends it with what it has taken so far.
async fn account(flow: Flow, mut account: Account) -> Result<Vec<Deposit>, Failure> {
    let Some(life) = account.lives.pop() else { return Ok(account.taken) };
    let live = async {
        for &millis in &life.patience_millis {
            account.taken.extend(flow.timeout(Duration::from_millis(millis), flow.signal(&DEPOSIT)).await?);
        }
        let save = flow.call(&SAVE, flow.id(), &account.taken.len());
        if life.is_hasty {
            flow.race(save, async {}).await;
        } else {
            save.await?;
        }
        flow.continue_as(&ACCOUNT, &account).await
    };
    let failure = live.await.expect_err("`continue_as` returns only if it fails");
    if failure.is_cancelled() { Ok(account.taken) } else { Err(failure) }
}

async fn owner(flow: Flow, account: Account) -> Result<Vec<Deposit>, Failure> {
    flow.child(&ACCOUNT, &flow.id().replace('o', "a"), &account).await
}

#[derive(Default)]
pub struct GeneratedAccounts {
    started: usize,
}

impl Workload for GeneratedAccounts {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> GeneratedAccounts {
        GeneratedAccounts::default()
    }

    fn application(&self) -> Application {
        Application::new().workflow(&ACCOUNT, account).workflow(&OWNER, owner).handler(&SAVE)
    }

    fn longest_sleep(&self) -> Duration {
        Duration::from_secs(10)
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let recent = self.started.saturating_sub(dice.below(2));
        match dice.below(30) {
            0 if dice.chance(0.5) => OWNER.cancel(layout, &format!("o{recent}")),
            0 => ACCOUNT.order(layout, &format!("a{recent}"), dice.pick(&[&RunOrder::Cancel, &RunOrder::Kill]).clone()),
            1..5 => {
                self.started += 1;
                let account = Account { lives: (0..dice.within(1..=8)).map(|_| life(dice)).collect(), taken: vec![] };
                let (workflow, letter) = dice.pick(&[(&ACCOUNT, 'a'), (&ACCOUNT, 'a'), (&OWNER, 'o')]);
                let until = dice.pick(&[Until::Ended, Until::Accepted]);
                workflow.start(layout, &format!("{letter}{}", self.started), &account, until)
            }
            _ => {
                let deposit = (dice.within(0..=7), dice.pick(&[0, 0, 0, 1]));
                ACCOUNT.signal(layout, &format!("a{recent}"), &DEPOSIT, &deposit.0.to_string(), &deposit)
            }
        }
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let broken = |what: String| Err(Promise::ApplicationRule.broken(what));
        for (id, ending) in endings.iter().filter(|(id, ending)| id.starts_with('o') && ending.is_ok()) {
            if endings.get(&id.replace('o', "a")) != Some(ending) {
                return broken(format!("{id} was not given the output of its child's last run: {ending:?}"));
            }
        }
        for (id, acknowledged) in acknowledged_deposits(cluster) {
            let ending = cluster.insist(&ACCOUNT.look(cluster.layout(), &id, Until::Ended))?;
            let (output, leftovers) = match &ending {
                Response::Ended { outcome: Ok(output), leftovers, .. } => (output, leftovers),
                // What it had taken has gone with its code.
                Response::Ended { outcome: Err(failure), .. } if failure.is_killed() => continue,
                _ => return broken(format!("{id} has not succeeded: {ending:?}")),
            };
            let taken: Vec<Deposit> = value::decode(output).expect("it is the workflow's output");
            let unread: Vec<_> = leftovers.iter().flat_map(|it| &it.unread_signals).map(|it| &it.id).collect();
            cluster.coverage.add("signal left unread", unread.len());
            for deposit in acknowledged {
                let as_taken: Vec<_> = taken.iter().filter(|it| it.0 == deposit.0).collect();
                let as_unread = unread.iter().filter(|it| ***it == deposit.0.to_string()).count();
                if as_taken.len() + as_unread != 1 || as_taken.iter().any(|it| **it != deposit) {
                    return broken(format!("{id} acknowledged {deposit:?}, took {taken:?} and left {unread:?}"));
                }
            }
        }
        Ok(())
    }
}

fn life(dice: &mut Dice) -> Life {
    let patience_millis = (0..dice.below(3)).map(|_| dice.magnitude(0..=500)).collect();
    Life { patience_millis, is_hasty: dice.chance(0.3) }
}

/// By the account's id.
fn acknowledged_deposits(cluster: &Cluster) -> BTreeMap<String, Vec<Deposit>> {
    let (mut asked, mut acknowledged) = (BTreeMap::new(), BTreeMap::<String, Vec<Deposit>>::new());
    for sighting in cluster.history().iter() {
        match &sighting.observation {
            Observation::Asked { ticket, request: Request::Shard(_, ShardRequest::Order { id, order, .. }) }
                if let RunOrder::Signal { value, .. } = &**order =>
            {
                asked.insert(ticket, (id, value));
            }
            Observation::Answered { ticket, response: Response::Done }
                if let Some((id, deposit)) = asked.get(ticket) =>
            {
                acknowledged.entry((*id).clone()).or_default().push(value::decode(deposit).expect("it is a deposit"));
            }
            _ => {}
        }
    }
    acknowledged
}
