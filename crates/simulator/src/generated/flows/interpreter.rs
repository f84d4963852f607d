//! The workflow that runs plans, and reports what its code was told.

use std::{cell::RefCell, pin::Pin, time::Duration};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Application, Either, Failure, Flow, Retry, Signal, Workflow, value};

use super::{
    desk::{self, UNDO, chain},
    plan::{Booking, Nest, Plan, Program},
};

/// Its output, or else the first line of its failure's reason, is a [`Report`].
pub static RUN: Workflow<Program, Report> = Workflow::new("flows", "run");
pub static SECOND_TRY: Workflow<(String, Booking), ()> = Workflow::new("flows", "second-try");
static NOTE: Signal<usize> = Signal::new("note");

pub const OWN_FAILURE: &str = "as planned";

const RETRY: Retry =
    Retry { attempts: 4, first_pause: Duration::from_millis(10), longest_pause: Duration::from_millis(40) };

/// Bookings go by their names.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The bookings that any of the code relies on.
    pub relied_on: Vec<String>,
    /// Those whose results have reached the end of the code.
    pub returned: Vec<String>,
    /// Those that were built just after their undos were named.
    pub with_named_undo: Vec<String>,
    /// Those that were built some time after.
    pub built_late: Vec<String>,
    /// Those that a child has tried again.
    pub delegated: Vec<String>,
    pub has_compensated: bool,
    pub signals_sent: usize,
    pub signals_taken: Vec<usize>,
    /// Those that were left in the inbox at the end, in its order.
    pub signals_left: Vec<usize>,
}

pub fn application() -> Application {
    let second_try =
        |flow: Flow, (name, booking): (String, Booking)| async move { chain(&flow, &name, &booking).await.map(drop) };
    desk::application().workflow(&RUN, run).workflow(&SECOND_TRY, second_try)
}

async fn run(flow: Flow, Program { plan, signals }: Program) -> Result<Report, Failure> {
    let (run, returned) = (Run { flow: flow.clone(), report: RefCell::default() }, Names::default());
    let aside = flow.shielded().accounted_for();
    let send_signals = async {
        for (number, &pause) in signals.iter().enumerate() {
            aside.sleep(Duration::from_millis(pause)).await?;
            aside.send_signal(&RUN, flow.id(), &NOTE, &number).await?;
        }
        Ok::<_, Failure>(signals.len())
    };
    let (sent, result) = flow.join(send_signals, run.follow(format!("{} ", flow.id()), &plan, &returned)).await;
    let mut report = Report { returned: returned.take(), signals_sent: sent?, ..run.report.take() };
    while let Some(number) = aside.timeout(Duration::ZERO, aside.signal(&NOTE)).await? {
        report.signals_left.push(number);
    }
    let Err(failure) = result else { return Ok(report) };
    let report = value::encode(&report).expect("a report can be encoded");
    Err(Failure::new(format!("{}\n{failure}", String::from_utf8_lossy(&report))))
}

struct Run {
    flow: Flow,
    report: RefCell<Report>,
}

/// The bookings whose results one side of a race has had.
type Names = RefCell<Vec<String>>;
type Running<'a> = Pin<Box<dyn Future<Output = Result<(), Failure>> + 'a>>;

impl Run {
    fn follow<'a>(&'a self, name: String, plan: &'a Plan, heard: &'a Names) -> Running<'a> {
        Box::pin(async move {
            let flow = &self.flow;
            let part = |side: usize, plan, heard| self.follow(format!("{name}{side}"), plan, heard);
            match plan {
                Plan::Book(booking) => self.hear(&name, heard, chain(flow, &name, booking).await),
                Plan::TakeSignal => self.take(flow.signal(&NOTE).await),
                Plan::BookAll(nest, bookings) => {
                    let name_of = |side| format!("{name}{side}");
                    let results = self.join(*nest, |side| chain(flow, &name_of(side), &bookings[side])).await;
                    let results = results.into_iter().enumerate();
                    results.map(|(side, result)| self.hear(&name_of(side), heard, result)).fold(Ok(()), Result::and)
                }
                Plan::TakeSignals(nest) => {
                    let results = self.join(*nest, |_| flow.signal(&NOTE)).await;
                    results.into_iter().map(|result| self.take(result)).fold(Ok(()), Result::and)
                }
                Plan::Keep(booking, millis) => {
                    let mut kept = chain(flow, &name, booking).into_future();
                    let Some(booked) = flow.timeout(Duration::from_millis(*millis), &mut kept).await.transpose() else {
                        self.report.borrow_mut().relied_on.push(name);
                        return Ok(());
                    };
                    self.hear(&name, heard, booked)
                }
                Plan::Hedge(booking, millis) => {
                    let second = async {
                        flow.sleep(Duration::from_millis(*millis)).await?;
                        chain(flow, &name, &Booking { checks: 0, ..*booking }).await
                    };
                    self.hear(&name, heard, flow.race(chain(flow, &name, booking), second).await.into_inner())
                }
                Plan::Delegate(booking, millis) => {
                    if flow.timeout(Duration::from_millis(*millis), chain(flow, &name, booking)).await?.is_none() {
                        self.report.borrow_mut().delegated.push(name.clone());
                        flow.child(&SECOND_TRY, &format!("again/{name}"), &(name.clone(), *booking)).await?;
                    }
                    self.hear(&name, heard, Ok(()))
                }
                Plan::BookBeside(booking, other) => {
                    flow.undo_with(&UNDO, &name, booking);
                    self.report.borrow_mut().with_named_undo.push(name.clone());
                    let tries = flow.retry(RETRY, || chain(flow, &name, booking));
                    let (booked, other) = flow.join(tries, part(0, other, heard)).await;
                    self.hear(&name, heard, booked).and(other)
                }
                Plan::BookAfter(booking, first) => {
                    flow.undo_with(&UNDO, &name, booking);
                    self.report.borrow_mut().built_late.push(name.clone());
                    part(0, first, heard).await?;
                    self.hear(&name, heard, chain(flow, &name, booking).await)
                }
                Plan::Child(program) => {
                    let result = flow.child(&RUN, &name.replace(' ', "/"), program).await;
                    result.map(drop).map_err(|_| Failure::new(OWN_FAILURE))
                }
                Plan::Sleep(millis) => flow.sleep(Duration::from_millis(*millis)).await,
                Plan::Fail => Err(Failure::new(OWN_FAILURE)),
                Plan::Compensate => {
                    self.report.borrow_mut().has_compensated = true;
                    flow.compensate().await
                }
                Plan::InTurn(both) => {
                    part(0, &both[0], heard).await?;
                    part(1, &both[1], heard).await
                }
                Plan::Join(both) => {
                    let (left, right) = flow.join(part(0, &both[0], heard), part(1, &both[1], heard)).await;
                    left.and(right)
                }
                Plan::Race(both) => self.race(&name, both, heard).await,
                Plan::Retry(plan) => flow.retry(RETRY, || part(0, plan, heard)).await,
                Plan::Ignore(plan) => part(0, plan, heard).await.or(Ok(())),
            }
        })
    }

    async fn race(&self, name: &str, both: &[Plan; 2], heard: &Names) -> Result<(), Failure> {
        let sides = [Names::default(), Names::default()];
        let [left, right] = [0, 1].map(|side| self.follow(format!("{name}{side}"), &both[side], &sides[side]));
        let (winner, result) = match self.flow.race(left, right).await {
            Either::Left(result) => (0, result),
            Either::Right(result) => (1, result),
        };
        heard.borrow_mut().extend(sides[winner].take());
        result
    }

    async fn join<T, Work>(&self, nest: Nest, side: impl Fn(usize) -> Work) -> [Result<T, Failure>; 3]
    where
        Work: IntoFuture<Output = Result<T, Failure>>,
    {
        let flow = &self.flow;
        let ((first, second), third) = match nest {
            Nest::Joins => flow.join(flow.join(side(0), side(1)), side(2)).await,
            Nest::Boxed => flow.join(Box::pin(flow.join(side(0), side(1))), side(2)).await,
            Nest::Retry => flow.join(flow.join(flow.retry(RETRY, || side(0)), side(1)), side(2)).await,
            Nest::Timeout => {
                let timed = flow.timeout(Duration::from_secs(1 << 32), side(0));
                let (first, (second, third)) = flow.join(timed, flow.join(side(1), side(2))).await;
                ((first.map(|it| it.expect("no run lasts a century")), second), third)
            }
        };
        [first, second, third]
    }

    fn hear<T>(&self, name: &str, heard: &Names, result: Result<T, Failure>) -> Result<(), Failure> {
        // A chain that is cut off tells the code nothing of its steps.
        if !result.as_ref().is_err_and(|it| it.is_cancelled() || it.reason().starts_with("not sent")) {
            heard.borrow_mut().push(name.into());
        }
        result.map(|_| self.report.borrow_mut().relied_on.push(name.into()))
    }

    fn take(&self, signal: Result<usize, Failure>) -> Result<(), Failure> {
        signal.map(|number| self.report.borrow_mut().signals_taken.push(number))
    }
}
