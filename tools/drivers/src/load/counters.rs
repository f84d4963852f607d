//! What the nodes counted during a run, from `GET /v1/counters`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::Deserialize;

use crate::client::{Call, Client};

const REPORTED: [&str; 8] = [
    "messages_sent",
    "bytes_sent",
    "tag_bytes_sent",
    "writes",
    "flushes",
    "bytes_flushed",
    "context_switches",
    "elections",
];

pub const COORDINATOR: &str = "coordinator";

/// Empty if the cluster did not answer: these figures are not worth failing a run for.
#[derive(Clone, Default, Deserialize)]
struct Reading {
    nodes: BTreeMap<String, Option<BTreeMap<String, serde_json::Value>>>,
}

pub struct Counted {
    before: Reading,
    after: Reading,
}

impl Reading {
    async fn at(client: &Client, time: Instant) -> Reading {
        tokio::time::sleep_until(time.into()).await;
        // Whichever is asked opens a link to every node, so the others are spared if the first answers.
        for ingress in [0, client.ingresses() - 1] {
            let answer = client.send(ingress, Call::get("/v1/counters").within(Duration::from_secs(3))).await;
            if let Some(reading) = answer.ok().and_then(|answer| answer.json().ok()) {
                return reading;
            }
        }
        Reading::default()
    }

    fn get(&self, node: &str, counter: &str) -> Option<u64> {
        self.nodes.get(node)?.as_ref()?.get(counter)?.as_u64()
    }
}

impl Counted {
    pub async fn between(client: &Client, from: Instant, until: Instant) -> Counted {
        Counted { before: Reading::at(client, from).await, after: Reading::at(client, until).await }
    }

    /// From where this one ends.
    pub async fn until_now(&self, client: &Client) -> Counted {
        Counted { before: self.after.clone(), after: Reading::at(client, Instant::now()).await }
    }

    pub fn nodes(&self) -> usize {
        self.after.nodes.len()
    }

    /// Leaves out what no node reported both times, which is unknown and not zero.
    pub fn totals(&self) -> BTreeMap<String, u64> {
        let known = REPORTED.into_iter().filter(|counter| self.growth(counter).next().is_some());
        known.map(|counter| (counter.into(), self.total(counter))).collect()
    }

    pub fn total(&self, counter: &str) -> u64 {
        self.growth(counter).map(|(_, growth)| growth).sum()
    }

    /// Over the nodes that answered both times.
    pub fn mean(&self, counter: &str) -> f64 {
        self.total(counter) as f64 / self.growth(counter).count() as f64
    }

    /// Each node's value at the end, by its name.
    pub fn last(&self, counter: &str) -> impl Iterator<Item = (&str, u64)> {
        self.after.nodes.keys().filter_map(move |node| Some((node.as_str(), self.after.get(node, counter)?)))
    }

    /// Sent and received.
    pub fn coordinator_messages(&self) -> u64 {
        let messages = self.growth("messages_sent").chain(self.growth("messages_received"));
        messages.filter(|(node, _)| role_of(node) == COORDINATOR).map(|(_, count)| count).sum()
    }

    /// Of each role's median node.
    pub fn links_by_role(&self) -> BTreeMap<String, u64> {
        let mut roles = BTreeMap::<_, Vec<_>>::new();
        self.last("open_links").for_each(|(node, links)| roles.entry(role_of(node)).or_default().push(links));
        roles.values_mut().for_each(|links| links.sort_unstable());
        roles.into_iter().map(|(role, links)| (role.into(), links[links.len() / 2])).collect()
    }

    pub fn cpu_seconds_by_role(&self) -> BTreeMap<String, f64> {
        let mut roles = BTreeMap::new();
        for (node, micros) in self.growth("cpu_micros") {
            *roles.entry(role_of(node).into()).or_default() += micros as f64 / 1e6;
        }
        roles
    }

    pub fn peak_megabytes(&self) -> u64 {
        self.last("peak_memory_bytes").map(|(_, bytes)| bytes).max().unwrap_or(0) >> 20
    }

    /// The sum of each node's peak.
    pub fn total_megabytes(&self) -> u64 {
        self.last("peak_memory_bytes").map(|(_, bytes)| bytes).sum::<u64>() >> 20
    }

    fn growth(&self, counter: &str) -> impl Iterator<Item = (&str, u64)> {
        self.after.nodes.keys().filter_map(move |node| {
            let (before, after) = (self.before.get(node, counter)?, self.after.get(node, counter)?);
            // A counter that fell belongs to a node that was restarted.
            Some((node.as_str(), after.checked_sub(before).unwrap_or(after)))
        })
    }
}

/// A node's name less its number: a role if the node is dedicated to one, and otherwise a name that all such share.
fn role_of(node: &str) -> &str {
    node.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '-')
}
