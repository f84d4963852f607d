//! Makes requests, and writes down each with its answer.

use std::{
    collections::HashMap,
    ops::Range,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::Result;
use http::StatusCode;
use parking_lot::Mutex;
use skylark::gateway::fake::CallKind;

use crate::{
    check::{
        Evidence,
        record::{Ask, Event, Exchange, Got, Time},
    },
    client::{Answer, Call, Client},
    contract::{Reading, Reply, Status},
    workload::{CheckoutId, Order, Workload},
};

/// How long a client waits for one answer. An ingress that is not paused gives up sooner.
pub const WAIT: Duration = Duration::from_secs(8);

pub struct Witness {
    pub client: Client,
    pub workload: Workload,
    events: Mutex<Vec<Event>>,
    /// For each shard, the highest number of a checkout that it has helped to confirm.
    served: Mutex<HashMap<String, usize>>,
    /// The last time that was given, so that the record's times never run backwards.
    latest: Mutex<Time>,
}

impl Witness {
    pub fn new(client: Client, workload: Workload) -> Result<Witness> {
        Ok(Witness { client, workload, events: Mutex::default(), served: Mutex::default(), latest: Mutex::default() })
    }

    /// The wall clock, which the gateway's log has too. A monotonic clock would part from that log when the host's is set.
    pub fn now(&self) -> Time {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is past 1970").as_micros() as Time;
        let mut latest = self.latest.lock();
        *latest = now.max(*latest);
        *latest
    }

    pub fn write_down(&self, event: Event) {
        self.events.lock().push(event);
    }

    /// Leaves out what concerns other runs' checkouts, of which there may be millions. Those runs check their own.
    pub fn keep(&self, evidence: Evidence) {
        let is_ours = |checkout: &str| self.workload.parse_checkout(checkout).is_some();
        let is_relevant = match &evidence {
            Evidence::Gateway(call) => call.kind == CallKind::Malformed || is_ours(&call.checkout),
            Evidence::Record(_, line) => is_ours(&line.checkout),
            Evidence::Held { .. } | Evidence::Balance { .. } => true,
        };
        if is_relevant {
            self.write_down(Event::Evidence(evidence));
        }
    }

    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock())
    }

    /// Only those that have ended.
    pub fn exchanges_sent_in(&self, span: Range<Time>) -> Vec<Exchange> {
        let exchange = |event: &Event| match event {
            Event::Exchange(exchange) if span.contains(&exchange.sent) => Some(exchange.clone()),
            _ => None,
        };
        self.events.lock().iter().filter_map(exchange).collect()
    }

    pub fn order(&self, number: usize) -> Order {
        self.workload.order(CheckoutId { part: 0, number })
    }

    /// Whether every shard has helped to confirm a checkout with this number or a later one.
    pub fn all_shards_served_since(&self, number: usize) -> bool {
        let serving = self.served.lock().values().filter(|&&latest| latest >= number).count();
        serving == self.workload.recipe.shards.values().sum::<usize>()
    }

    /// One request, to the next ingress in turn.
    pub async fn ask(&self, ask: Ask, wait: Duration) -> Got {
        let (ingress, call) = (self.client.any_ingress(), self.call(ask).within(wait));
        let sent = self.now();
        let answer = self.client.send(ingress, call).await;
        let ended = self.now();
        let got = match answer {
            Ok(answer) => interpret(ask, &answer).unwrap_or_else(|error| Got::Nonsense(format!("{error:#}"))),
            Err(error) => Got::Nothing(error.to_string()),
        };
        if let (Some(number), Got::Checkout(Reply { status: Status::Confirmed, shards, .. })) = (ask.checkout(), &got) {
            let mut served = self.served.lock();
            for shard in shards {
                let latest = served.entry(shard.to_string()).or_default();
                *latest = number.max(*latest);
            }
        }
        self.write_down(Event::Exchange(Exchange { sent, ended, ingress, ask, got: got.clone() }));
        got
    }

    /// Asks again, ever more slowly, until the answer is `enough`.
    pub async fn ask_until(&self, ask: Ask, enough: fn(&Got) -> bool) {
        let mut pause = Duration::from_millis(50);
        while !enough(&self.ask(ask, WAIT).await) {
            tokio::time::sleep(pause.mul_f64(0.5 + rand::random::<f64>())).await;
            pause = (2 * pause).min(Duration::from_secs(2));
        }
    }

    fn call(&self, ask: Ask) -> Call {
        let workload = &self.workload;
        let path = |number| format!("/v1/checkouts/{}", workload.checkout_name(CheckoutId { part: 0, number }));
        let put = |number, order: Order| Call::put(path(number), workload.body(&order));
        match ask {
            Ask::Put(number) => put(number, self.order(number)),
            Ask::Detach(number) => put(number, self.order(number)).respond_async(),
            Ask::PutAnother(number) => {
                put(number, Order { points: self.order(number).points + 1, ..self.order(number) })
            }
            Ask::Get(number) => Call::get(path(number)),
            Ask::Item(item) => Call::get(workload.inventory[item].path()),
            Ask::Traveler(traveler) => Call::get(format!("/v1/travelers/{}", workload.traveler_name(traveler))),
            Ask::Cluster => Call::get("/v1/cluster"),
        }
    }
}

fn interpret(ask: Ask, answer: &Answer) -> Result<Got> {
    Ok(match (answer.status, ask) {
        _ if answer.is_retryable() => Got::Retryable,
        (StatusCode::NOT_FOUND, _) => Got::NotFound,
        (StatusCode::CONFLICT, _) => Got::Conflict,
        (_, Ask::Item(_) | Ask::Traveler(_)) => Got::Reading(answer.json::<Reading>()?.value),
        (_, Ask::Cluster) => Got::Cluster(answer.json()?),
        _ => Got::Checkout(answer.json()?),
    })
}
