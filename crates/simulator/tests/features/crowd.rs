//! Clients that come at a set rate whatever happens, wait two seconds for an answer, and try three times.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, Layout, MILLISECOND, Micros, NodeId, Response, SECOND,
    ServicePlan, Settings, ShardId, Unavailable, Unclear, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Dice, Ticket, narration};

const TIMEOUT: Micros = 2 * SECOND;
const RETRY_AFTER: Micros = SECOND;
const ATTEMPTS: u8 = 3;

static BUY: Workflow<String, ()> = Workflow::new("home", "buy");
pub static HOLD: Handler<(), ()> = Handler::new("stock", "hold", |_, ()| Ok(()));
pub static PAY: Effect<(), (), ()> = Effect::new("till", "pay", |_, (), ()| Ok(()));

async fn buy(flow: Flow, key: String) -> Result<(), Failure> {
    flow.call(&HOLD, &key, &()).then(&PAY, &key).await
}

struct Bank;

impl Idempotent<(), ()> for Bank {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Ok(())
    }
}

#[derive(Clone, Copy)]
struct Attempt {
    client: usize,
    number: u8,
    sent: Micros,
}

/// An attempt that is over.
struct Visit {
    stock: ShardId,
    ingress: NodeId,
    sent: Micros,
    ended: Micros,
    refusal: Option<Unavailable>,
}

pub struct Crowd {
    pub cluster: Cluster,
    /// What its clients ask for.
    pub workflow: &'static Workflow<String, ()>,
    /// With each client come so many more, whose stock is all on this shard.
    pub rush: Option<(ShardId, usize)>,
    /// How often a client tries, and how long it pauses after a refusal.
    pub retries: (u8, Micros),
    /// Refused clients are spread evenly over that pause, as `Retry-After` spreads them. Otherwise they return in bunches.
    pub spreads_retries: bool,
    /// What a refusal takes from the throttled shards' processor.
    pub refusal_time: Micros,
    dice: Dice,
    clients: usize,
    waiting: Vec<(Attempt, NodeId, Ticket)>,
    refused: VecDeque<Attempt>,
    visits: Vec<Visit>,
}

/// Of the attempts in some span of time.
#[derive(Debug)]
pub struct Figures {
    /// Answers a second.
    pub goodput: u64,
    pub refused: usize,
    /// To the answer, of those that were not refused.
    pub p99_millis: u64,
}

impl Crowd {
    /// A cluster with this many homes, at rest.
    pub fn at(homes: usize) -> Crowd {
        Crowd::with(homes, Application::new())
    }

    /// Likewise, with more workflows than the one that buys.
    pub fn with(homes: usize, more: Application) -> Crowd {
        Crowd::configured(homes, more, Settings::default())
    }

    pub fn configured(homes: usize, more: Application, settings: Settings) -> Crowd {
        Crowd::under(Conditions::default(), homes, more, settings)
    }

    /// One home, on a node that shares two cores with two others.
    pub fn at_a_small_home() -> Crowd {
        Crowd::under(Conditions { cores: 0.7, ..Conditions::default() }, 1, Application::new(), Settings::default())
    }

    fn under(conditions: Conditions, homes: usize, more: Application, settings: Settings) -> Crowd {
        let machines: Vec<String> = (0..6).map(|number| format!("m{number}")).collect();
        let plan =
            |(name, shards): (&str, usize)| ServicePlan { name: name.into(), shards, nodes: shards, beside: None };
        let services = [("home", homes), ("stock", 5), ("till", 3)].map(plan);
        let application = more.workflow(&BUY, buy).handler(&HOLD).idempotent_effect(&PAY, Bank);
        let mut cluster = Cluster::start(Blueprint {
            seed: 1,
            layout: Arc::new(Layout::plan(&machines, &services).unwrap()),
            application: Arc::new(application),
            settings,
            conditions,
            narration: narration(),
        });
        cluster.run_for(7 * SECOND);
        let (waiting, refused, visits) = Default::default();
        Crowd {
            cluster,
            workflow: &BUY,
            rush: None,
            retries: (ATTEMPTS, RETRY_AFTER),
            spreads_retries: false,
            refusal_time: 0,
            dice: Dice::new(1),
            clients: 0,
            waiting,
            refused,
            visits,
        }
    }

    pub fn asking_for(self, workflow: &'static Workflow<String, ()>) -> Crowd {
        Crowd { workflow, ..self }
    }

    pub fn stock(&self) -> Vec<ShardId> {
        self.cluster.layout().service("stock").unwrap().shards.clone()
    }

    /// So many new clients a second come for so many seconds. Gives that span of time.
    pub fn come(&mut self, rate: u64, seconds: u64) -> Range<Micros> {
        self.come_for(rate, seconds * SECOND)
    }

    pub fn come_for(&mut self, rate: u64, span: Micros) -> Range<Micros> {
        let began = self.cluster.now();
        for _ in 0..span / MILLISECOND {
            let now = self.cluster.now();
            for _ in 0..self.dice.within(0..=rate / 500) {
                self.clients += 1;
                self.send(Attempt { client: self.clients, number: 1, sent: now });
                self.rush.into_iter().for_each(|(stock, count)| (0..count).for_each(|_| self.send_one_for(stock)));
            }
            while let Some(again) = self.refused.pop_front_if(|again| again.sent <= now) {
                self.send(again);
            }
            self.cluster.run_for(MILLISECOND);
            self.collect_answers();
            self.cluster.take_history();
        }
        began..self.cluster.now()
    }

    /// Of the clients whose stock is on one of these shards.
    pub fn figures(&self, span: &Range<Micros>, stock: &[ShardId]) -> Figures {
        let visits = || self.visits.iter().filter(|visit| stock.contains(&visit.stock));
        let is_answered = |visit: &&Visit| visit.refusal.is_none() && visit.ended - visit.sent < TIMEOUT;
        let answers = visits().filter(is_answered).filter(|visit| span.contains(&visit.ended)).count() as u64;
        let (refused, admitted): (Vec<_>, Vec<_>) =
            visits().filter(|visit| span.contains(&visit.sent)).partition(|visit| visit.refusal.is_some());
        let mut waits: Vec<Micros> = admitted.iter().map(|visit| visit.ended - visit.sent).collect();
        waits.sort_unstable();
        let p99_millis = waits.get(waits.len() * 99 / 100).map_or(0, |wait| wait / MILLISECOND);
        let figures =
            Figures { goodput: answers * SECOND / (span.end - span.start), refused: refused.len(), p99_millis };
        println!("{span:?} {stock:?}: {figures:?}");
        figures
    }

    pub fn refused_as(&self, why: Unavailable) -> usize {
        self.visits.iter().filter(|visit| visit.refusal == Some(why)).count()
    }

    pub fn refused_elsewhere_than(&self, ingress: NodeId) -> usize {
        self.visits.iter().filter(|visit| visit.refusal.is_some() && visit.ingress != ingress).count()
    }

    fn stock_of(&self, client: usize) -> ShardId {
        self.cluster.layout().shard_of("stock", &client.to_string()).unwrap()
    }

    fn send_one_for(&mut self, stock: ShardId) {
        self.clients = (self.clients + 1..).find(|&client| self.stock_of(client) == stock).unwrap();
        self.send(Attempt { client: self.clients, number: 1, sent: self.cluster.now() });
    }

    fn send(&mut self, attempt: Attempt) {
        let (layout, key) = (self.cluster.layout(), attempt.client.to_string());
        let (request, ingress) =
            (self.workflow.start(layout, &key, &key, Until::Ended), self.dice.below(layout.nodes.len()));
        let ingress = NodeId(ingress as u16);
        self.waiting.push((attempt, ingress, self.cluster.submit(ingress, request)));
    }

    fn collect_answers(&mut self) {
        let (cluster, now) = (&self.cluster, self.cluster.now());
        let is_over = |(attempt, _, ticket): &mut (Attempt, NodeId, Ticket)| {
            cluster.response(*ticket).is_some() || now - attempt.sent >= TIMEOUT
        };
        for (Attempt { client, number, sent }, ingress, ticket) in
            self.waiting.extract_if(.., is_over).collect::<Vec<_>>()
        {
            let response = self.cluster.response(ticket);
            let refusal = if let Some(&Response::Unavailable(why)) = response { Some(why) } else { None };
            let (is_refused, is_silent) = (refusal.is_some(), response.is_none());
            let stock = self.stock_of(client);
            self.visits.push(Visit { stock, ingress, sent, ended: now, refusal });
            if is_refused && self.refusal_time > 0 {
                self.cluster.stall_throttle(self.refusal_time);
            }
            let (attempts, pause) = self.retries;
            if number < attempts && is_refused {
                let sent = now + if self.spreads_retries && number == 1 { self.dice.within(0..=pause) } else { pause };
                let place = self.refused.partition_point(|other| other.sent <= sent);
                self.refused.insert(place, Attempt { client, number: number + 1, sent });
            } else if number < attempts && is_silent {
                self.send(Attempt { client, number: number + 1, sent: now });
            }
        }
    }
}
