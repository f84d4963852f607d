//! Opens a run's books by stocking its inventory, and reads them back at the end.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use skylark::gateway::fake::read_log;
use tidewater::ClusterInfo;

use super::{
    check::Evidence,
    client::{Call, Client},
    contract::{Reading, RecordLine, Role},
    workload::{Order, Workload},
};

/// Requests in flight, when their latency does not matter.
pub const AT_ONCE: usize = 256;

pub async fn stock_up(client: &Client, workload: &Workload) -> Result<()> {
    let stock = stream::iter(workload.inventory.stocked()).map(Ok);
    stock
        .try_for_each_concurrent(AT_ONCE, async |(_, item)| {
            let body = json!({"capacity": item.capacity, "price": item.price}).to_string();
            let answer = client.insist(Call::put(item.path(), body)).await?;
            ensure!(answer.status.is_success(), "PUT {} was answered with {}", item.path(), answer.status);
            Ok(())
        })
        .await
}

/// Where the books are, and whose to read.
pub struct Books<'a> {
    pub cluster: &'a ClusterInfo,
    pub gateway_log: &'a Path,
    pub workload: &'a Workload,
}

impl Books<'_> {
    /// Shows `take` all that an audit of these orders needs. No checkout may be running.
    pub async fn read(&self, orders: impl Iterator<Item = Order>, take: impl Fn(Evidence) + Sync) -> Result<()> {
        tokio::task::block_in_place(|| self.read_streams(&take))?;
        let client = &Client::new(self.cluster)?;
        let items = stream::iter(self.workload.inventory.stocked()).map(Ok);
        items
            .try_for_each_concurrent(AT_ONCE, async |(item, details)| {
                take(Evidence::Held { item, held: client.fetch::<Reading>(&details.path()).await?.value });
                anyhow::Ok(())
            })
            .await?;
        let spenders: BTreeSet<_> = orders.filter(|order| order.points > 0).map(|order| order.traveler).collect();
        let spenders = stream::iter(spenders).map(Ok);
        // A minute at full rate has a million of them.
        spenders
            .try_for_each_concurrent(4 * AT_ONCE, async |traveler| {
                let path = self.workload.traveler_path(traveler);
                take(Evidence::Balance { traveler, points: client.fetch::<Reading>(&path).await?.value });
                Ok(())
            })
            .await
    }

    /// A thread for each stream, since after a long run each is tens of millions of lines.
    fn read_streams(&self, take: &(impl Fn(Evidence) + Sync)) -> Result<()> {
        std::thread::scope(|scope| {
            let read = |role| {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                runtime.block_on(self.read_records(role, take)).with_context(|| format!("reading {role}'s records"))
            };
            let readers: Vec<_> = Role::services().map(|role| scope.spawn(move || read(role))).collect();
            read_log(self.gateway_log, |call| take(Evidence::Gateway(call)))
                .with_context(|| format!("reading the gateway's log, {}", self.gateway_log.display()))?;
            readers.into_iter().try_for_each(|reader| reader.join().expect("a reader panicked"))
        })
    }

    async fn read_records(&self, role: Role, take: impl Fn(Evidence)) -> Result<()> {
        let mut complete = false;
        let take_line = |line: &[u8]| {
            let line: RecordLine = serde_json::from_slice(line)?;
            complete = line.end;
            if !line.end {
                take(Evidence::Record(role, line));
            }
            Ok(())
        };
        Client::new(self.cluster)?.lines(&format!("/v1/records/{role}"), take_line).await?;
        ensure!(complete, "the stream stopped before its last line");
        Ok(())
    }
}
