//! The threads that send. Each has its own runtime, timer and connections, and takes every Nth checkout.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures_util::{FutureExt, future::join};
use parking_lot::Mutex;
use tidewater::http::client::Balancer;
use tokio::{
    sync::Semaphore,
    task::{JoinHandle, JoinSet},
};

use super::{
    follow_ups::{FollowUp, FollowUps, RETRY_AFTER},
    latency::Latencies,
    pacer::Pacer,
    retries::Retries,
    routes::Routes,
    timetable::{Reception, Timetable},
};
use crate::{
    check::{Ledger, Rule},
    client::{Answer, Call, Client, NoAnswer},
    workload::Order,
};

/// Past this, a thread counts a checkout as unanswered instead of sending it.
const IN_FLIGHT: u32 = 100_000;
/// Between one client's attempts.
const LEAST_PERIOD: Duration = Duration::from_secs(1);

/// Waking and writing for each request would be half of a thread's work. So a thread with this many checkouts due within
/// this span, which is 16,000 a second, sleeps a little past the next one and sends several together.
const BUSY_CHECKOUTS: usize = 160;
const BUSY_SPAN: Duration = Duration::from_millis(10);
/// Like all lateness, it counts towards the latencies.
const GATHERING_TIME: Duration = Duration::from_micros(250);

/// What the sending threads share.
pub struct Traffic {
    pub timetable: Timetable,
    pub ledger: Ledger,
    pub follow_ups: FollowUps,
    /// Without them, each checkout goes to an ingress picked at random.
    pub routes: Option<Routes>,
    pub traced: bool,
    pub retries: Retries,
    /// How late checkouts left, through the generator's own fault.
    pub send_lag: Mutex<Latencies>,
    /// How long refusals took to come.
    pub refusals: Mutex<Latencies>,
    /// How often an unfit ingress has sent a checkout to another.
    pub sent_elsewhere: Mutex<u64>,
}

/// Clients that each send their next checkout as soon as the last has ended.
#[derive(Clone, Copy)]
pub struct ClosedLoop {
    pub clients: usize,
    pub length: Duration,
}

/// Stops the threads when dropped.
pub struct Senders {
    threads: Vec<JoinHandle<Result<()>>>,
    abandoned: Arc<AtomicBool>,
}

impl Senders {
    /// A thread for each client.
    pub fn start(
        traffic: &Arc<Traffic>,
        clients: Vec<Client>,
        start: Instant,
        closed_loop: Option<ClosedLoop>,
    ) -> Senders {
        let (count, abandoned) = (clients.len(), Arc::<AtomicBool>::default());
        let spawn = |(first, client)| {
            let numbers = (first..traffic.timetable.checkouts()).step_by(count);
            let sender = Arc::new(Sender {
                traffic: traffic.clone(),
                balancer: traffic.retries.leave_silent.then(|| Balancer::new(Client::ingresses(&client))),
                client,
                start,
                threads: count,
                abandoned: abandoned.clone(),
            });
            tokio::task::spawn_blocking(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                match closed_loop {
                    Some(all) => {
                        let clients = (first..all.clients).step_by(count).len();
                        runtime.block_on(sender.run_closed_loop(ClosedLoop { clients, ..all }))
                    }
                    None => runtime.block_on(sender.run(numbers)),
                }
            })
        };
        Senders { threads: clients.into_iter().enumerate().map(spawn).collect(), abandoned }
    }

    pub async fn finish(mut self) -> Result<()> {
        for thread in &mut self.threads {
            thread.await??;
        }
        Ok(())
    }
}

impl Drop for Senders {
    fn drop(&mut self) {
        self.abandoned.store(true, Relaxed);
    }
}

/// One that is ready to be sent, with what its answer is checked against.
struct Checkout {
    number: usize,
    name: String,
    order: Order,
    /// The first to try.
    ingress: usize,
    call: Call,
}

struct Sender {
    traffic: Arc<Traffic>,
    client: Client,
    /// For clients that leave a silent ingress.
    balancer: Option<Balancer>,
    start: Instant,
    threads: usize,
    abandoned: Arc<AtomicBool>,
}

impl Sender {
    async fn run(self: Arc<Self>, numbers: impl Iterator<Item = usize>) -> Result<()> {
        let (pacer, room) = (Pacer::new()?, Arc::new(Semaphore::new(IN_FLIGHT as usize)));
        let mut send_lag = Latencies::default();
        for number in numbers {
            if self.abandoned.load(Relaxed) {
                return Ok(());
            }
            let due = self.start + self.traffic.timetable.due(number);
            let checkout = self.prepare(number);
            if Instant::now() < due {
                pacer.wait_until(due + self.gathering_time(number)).await?;
            }
            // A thread that has fallen behind never waits, and must still let its requests out.
            tokio::task::coop::consume_budget().await;
            send_lag.add(Some(due.elapsed()));
            let Ok(place) = room.clone().try_acquire_owned() else {
                self.traffic.timetable.set_reception(number, Reception::Unanswered);
                continue;
            };
            let sender = self.clone();
            tokio::spawn(async move {
                sender.check_out(checkout, due).await;
                drop(place);
            });
        }
        self.traffic.send_lag.lock().merge(&send_lag);
        room.acquire_many(IN_FLIGHT).await?.forget();
        Ok(())
    }

    async fn run_closed_loop(self: Arc<Self>, ClosedLoop { clients, length }: ClosedLoop) -> Result<()> {
        tokio::time::sleep_until(self.start.into()).await;
        let clients: JoinSet<_> = (0..clients).map(|_| self.clone().check_out_repeatedly(length)).collect();
        clients.join_all().await.into_iter().collect()
    }

    async fn check_out_repeatedly(self: Arc<Self>, length: Duration) -> Result<()> {
        loop {
            let due = Instant::now();
            if due - self.start >= length || self.abandoned.load(Relaxed) {
                return Ok(());
            }
            let number = self.traffic.timetable.schedule(due - self.start);
            let number = number.context("the clients sent more checkouts than --rate has room for; raise it")?;
            self.check_out(self.prepare(number), due).await;
            if !matches!(self.traffic.timetable.reception(number), Reception::Answered(_)) {
                tokio::time::sleep(LEAST_PERIOD.saturating_sub(due.elapsed())).await;
            }
        }
    }

    fn gathering_time(&self, number: usize) -> Duration {
        let (timetable, later) = (&self.traffic.timetable, number + self.threads * BUSY_CHECKOUTS);
        let is_busy = later < timetable.checkouts() && timetable.due(later) - timetable.due(number) < BUSY_SPAN;
        if is_busy { GATHERING_TIME } else { Duration::ZERO }
    }

    async fn check_out(&self, checkout: Checkout, due: Instant) {
        let (Traffic { timetable, ledger, follow_ups, .. }, number) = (&*self.traffic, checkout.number);
        let follow_up = follow_ups.draw(ledger, number);
        let follow = |follow_up| follow_ups.send(follow_up, number, ledger, &self.client, self.start);
        let first = pin!(async {
            let answer = self.keep_trying(number, checkout.ingress, &checkout.call, due).await;
            self.receive(&checkout, answer, due.elapsed());
        });
        // The follow-ups are boxed, so that the checkouts without one do not carry the room for it.
        if follow_up == Some(FollowUp::RetryEarly) {
            let second = async {
                tokio::time::sleep(RETRY_AFTER).await;
                follow(FollowUp::RetryEarly).await;
            };
            return Box::pin(join(first, second)).await.0;
        }
        first.await;
        if let Some(later) = follow_up.filter(|_| matches!(timetable.reception(number), Reception::Answered(_))) {
            Box::pin(follow(later)).await;
        }
    }

    /// Gives what the last attempt got. Each retry goes to an ingress picked at random.
    async fn keep_trying(&self, number: usize, mut ingress: usize, call: &Call, due: Instant) -> Option<Answer> {
        let Traffic { timetable, retries, refusals, .. } = &*self.traffic;
        let (mut sent, mut attempts) = (due, 1);
        loop {
            let answer = self.send(number, ingress, call).await;
            let is_refused = answer.as_ref().is_some_and(Answer::is_retryable);
            match is_refused {
                true => refusals.lock().add(Some(sent.elapsed())),
                false => timetable.set_admitted(number, sent - due),
            }
            if attempts == retries.attempts || (answer.is_some() && !is_refused) {
                return answer;
            }
            // One that finds every ingress closed has nobody to tell it how long to wait.
            let pause = answer.and_then(|refusal| refusal.retry_after).filter(|_| !retries.ignore_retry_after);
            Box::pin(tokio::time::sleep(pause.unwrap_or(LEAST_PERIOD.saturating_sub(sent.elapsed())))).await;
            (ingress, sent, attempts) = (fastrand::usize(..self.client.ingresses()), Instant::now(), attempts + 1);
        }
    }

    /// Like any client, it goes on to the next ingress when one is closed or sends it elsewhere. The detour counts towards
    /// its latency.
    async fn send(&self, number: usize, first: usize, call: &Call) -> Option<Answer> {
        if let Some(balancer) = &self.balancer {
            return Box::pin(self.send_by(balancer, number, first, call)).await;
        }
        let mut refusal = None;
        for ingress in (first..self.client.ingresses()).chain(0..first) {
            self.traffic.timetable.set_ingress(number, ingress);
            match self.client.send(ingress, call.clone()).await {
                Err(why) if why.was_turned_away() => {}
                Ok(answer) if answer.sends_elsewhere => refusal = Some(self.count_detour(answer)),
                answer => return answer.ok(),
            }
            self.traffic.routes.iter().for_each(Routes::doubt);
        }
        refusal
    }

    /// It also goes on when an ingress is silent, or its connection breaks.
    async fn send_by(&self, balancer: &Balancer, number: usize, first: usize, call: &Call) -> Option<Answer> {
        let probe = |ingress| self.client.send(ingress, Call::get("/healthz")).map(|answer| answer.is_ok());
        let (mut ingress, mut refusal) = (if balancer.may_try(first) { first } else { balancer.pick() }, None);
        for _ in 0..self.client.ingresses() {
            self.traffic.timetable.set_ingress(number, ingress);
            tokio::select! {
                biased;
                answer = self.client.send(ingress, call.clone()) => match answer {
                    Ok(answer) if answer.sends_elsewhere => refusal = Some(self.count_detour(answer)),
                    Ok(answer) => {
                        balancer.note_answer(ingress);
                        return Some(answer);
                    }
                    Err(NoAnswer::TimedOut) => return None,
                    Err(_) => {}
                },
                () = balancer.await_silence(ingress, probe) => {}
            }
            self.traffic.routes.iter().for_each(Routes::doubt);
            balancer.suspect(ingress);
            ingress = balancer.pick_after(ingress);
        }
        refusal
    }

    fn count_detour(&self, refusal: Answer) -> Answer {
        *self.traffic.sent_elsewhere.lock() += 1;
        refusal
    }

    fn prepare(&self, number: usize) -> Checkout {
        let Traffic { ledger, routes, traced, retries, .. } = &*self.traffic;
        let (name, order) = (ledger.name(number), ledger.order(number));
        let leader = routes.as_ref().and_then(|routes| routes.ingress(&name));
        let ingress = leader.unwrap_or_else(|| fastrand::usize(..self.client.ingresses()));
        let call = checkout_call(ledger, &name, &order).within(retries.timeout);
        Checkout { number, name, order, ingress, call: if *traced { call.traced() } else { call } }
    }

    fn receive(&self, Checkout { number, name, order, .. }: &Checkout, answer: Option<Answer>, latency: Duration) {
        let (Traffic { timetable, ledger, routes, .. }, number) = (&*self.traffic, *number);
        let reception = match answer {
            Some(answer) if answer.is_retryable() => Reception::Refused,
            Some(answer) if enter_answer(ledger, number, (name, order), &answer) => Reception::Answered(latency),
            _ => Reception::Unanswered,
        };
        timetable.set_reception(number, reception);
        if let Some(routes) = routes.as_ref().filter(|_| !matches!(reception, Reception::Answered(_))) {
            routes.doubt();
        }
    }
}

pub fn checkout_call(ledger: &Ledger, name: &str, order: &Order) -> Call {
    Call::put(["/v1/checkouts/", name].concat(), ledger.workload.body(order))
}

/// False, and a finding, unless the answer gives an outcome.
pub fn enter_answer(ledger: &Ledger, number: usize, (name, order): (&str, &Order), answer: &Answer) -> bool {
    let reply = answer.json();
    match &reply {
        Ok(reply) => ledger.enter_for(number, (name, order), reply),
        Err(error) => ledger.findings.add(Rule::OnlyRetryableErrors, format!("{name}: {error:#}")),
    }
    reply.is_ok()
}
