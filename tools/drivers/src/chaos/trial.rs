//! A crowd of clients on one cluster, from stocking up to the finished record. The faults are someone else's business.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::{
    crowd::{Crowd, is_answer},
    witness::Witness,
};
use crate::{
    books::{self, Books},
    check::record::{Ask, Event, Got, Time},
    client::{Client, PATIENCE},
    contract::ClusterView,
    target::Target,
    workload::{Mix, Recipe, Workload},
};

/// Half of the checkouts go to the hot shard, which the schedules aim at.
pub const HOT_SHARE: f64 = 0.5;

pub struct Trial {
    pub witness: Arc<Witness>,
    target: Target,
    crowd: Crowd,
}

impl Trial {
    /// The target's log must be that of the first of the cluster's `gateways`.
    pub async fn begin(target: &Target, rate: f64, gateways: u32) -> Result<Trial> {
        let client = Client::new(&target.cluster)?;
        // Few keys and much trouble, so that checkouts meet each other, and undo their work, while the faults strike.
        let mix = Mix { travelers: 200, hot_share: HOT_SHARE, trouble_share: 0.25, ..Mix::gentle() };
        let shards = client.shard_counts().await?;
        let run = Recipe::fresh_run_name();
        let workload = Workload::new(Recipe { run, mix, shards, parts: gateways, items: 12, checkouts: 0 });
        books::stock_up(&client, &workload).await?;
        let witness = Arc::new(Witness::new(client, workload)?);
        witness.ask_until(Ask::Cluster, is_answer).await;
        Ok(Trial { crowd: Crowd::gather(witness.clone(), rate), witness, target: target.clone() })
    }

    pub fn note(&self, text: impl Into<String>) {
        self.witness.write_down(Event::Note { at: self.witness.now(), text: text.into() });
    }

    /// Returns a few milliseconds after the next checkout leaves. Under a light load, a fault that struck at any other
    /// time would often find nothing unsaved.
    pub async fn until_mid_checkout(&self) {
        let (before, deadline) = (self.crowd.arrived(), Instant::now() + Duration::from_secs(1));
        while self.crowd.arrived() == before && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..8))).await;
    }

    /// Waits until every shard has helped to confirm a checkout that arrived after this call.
    pub async fn expect_service(&self) {
        let (first, deadline) = (self.crowd.arrived(), Instant::now() + PATIENCE);
        while !self.witness.all_shards_served_since(first) && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        self.conclude("every shard serves", self.witness.all_shards_served_since(first));
    }

    pub async fn expect(&self, what: &str, wanted: impl Fn(&ClusterView) -> bool) {
        self.conclude(what, self.witness.client.await_view(wanted).await);
    }

    pub async fn expect_whole(&self) {
        self.expect("every shard is caught up", ClusterView::is_healthy).await;
    }

    /// Of the requests sent in this span, none may have been refused, and only one in a hundred may have waited longer.
    pub fn expect_prompt_answers(&self, span: Range<Time>, limit: Duration) {
        let exchanges = self.witness.exchanges_sent_in(span);
        let refused = exchanges.iter().filter(|it| matches!(it.got, Got::Retryable)).count();
        let mut waits: Vec<_> = exchanges.iter().map(|it| Duration::from_micros(it.ended - it.sent)).collect();
        waits.sort_unstable();
        let p99 = waits.get(waits.len() * 99 / 100).copied().unwrap_or(Duration::MAX);
        let what = format!("none is refused, and the p99 is within {limit:?} ({refused} refused, p99 {p99:?})");
        self.conclude(&what, refused == 0 && p99 <= limit);
    }

    /// Call it once every fault is mended. It lets the checkouts end, and reads the books.
    pub async fn end(&mut self) {
        let (witness, crowd) = (&self.witness, &mut self.crowd);
        let whole = witness.client.await_view(ClusterView::is_healthy);
        let (whole, ended) = tokio::join!(whole, tokio::time::timeout(PATIENCE, crowd.disperse()));
        self.conclude("every shard is caught up", whole);
        self.conclude("every checkout has ended", ended.is_ok());
        if ended.is_ok() {
            let roll = tokio::time::timeout(PATIENCE, self.crowd.call_the_roll()).await;
            self.conclude("every outcome is read again", roll.is_ok());
            if let Err(error) = self.read_books().await {
                self.conclude(&format!("the books are read: {error:#}"), false);
            }
        }
    }

    async fn read_books(&self) -> Result<()> {
        let (witness, Target { cluster, gateway_log, .. }) = (&self.witness, &self.target);
        witness.ask_until(Ask::Cluster, is_answer).await;
        let orders = (0..self.crowd.arrived()).map(|number| witness.order(number));
        let books = Books { cluster, gateway_log, workload: &witness.workload };
        books.read(orders, |evidence| witness.keep(evidence)).await?;
        witness.write_down(Event::Recoveries(witness.client.fetch("/v1/recoveries").await?));
        Ok(())
    }

    fn conclude(&self, what: &str, happened: bool) {
        match happened {
            true => self.note(what),
            false => self.witness.write_down(Event::Overdue { at: self.witness.now(), what: what.into() }),
        }
    }
}
