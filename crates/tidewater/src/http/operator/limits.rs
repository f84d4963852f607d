//! The operator's route about limits on rate and concurrency.

use std::cmp::Reverse;

use axum::Json;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{LIMIT_QUEUES, LimitQueue};

use super::Operator;
use crate::http::Problem;

const BUSIEST_KEYS: usize = 10;

/// `GET /v1/limits`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitsReport {
    /// By name.
    pub limits: Vec<LimitReport>,
}

/// One limit, and how much it is in use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitReport {
    /// The service and name of its workflow, step or limiter.
    pub name: String,
    /// The most at once.
    pub concurrency: Option<u32>,
    /// The most in a period.
    pub rate: Option<u32>,
    /// That period.
    pub period_ms: Option<u64>,
    /// How many permits are held, under all keys.
    pub holding: u64,
    /// How many are waited for.
    pub waiting: u64,
    /// Of a limiter: up to ten keys, those with the longest queues first.
    pub busiest_keys: Vec<KeyReport>,
}

/// One key of a limiter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReport {
    /// As the workflows gave it.
    pub key: String,
    /// How many permits are held.
    pub holding: u64,
    /// How many are waited for.
    pub waiting: u64,
}

pub(super) async fn list(Operator(client): Operator) -> Result<Json<LimitsReport>, Problem> {
    let is_in_use = |_: &str, queue: &LimitQueue| queue.holders > 0 || queue.waiters > 0;
    let (queues, catalog) =
        (client.built_in_rows(&LIMIT_QUEUES, usize::MAX, is_in_use).await?, client.node().catalog());
    let report =
        |key: &str, it: &LimitQueue| KeyReport { key: key.into(), holding: it.holders.into(), waiting: it.waiters };
    let mut limits = Vec::from_iter(catalog.all_limits().map(|(name, limit)| {
        let of_keys =
            queues.iter().filter_map(|(key, it)| Some(report(key.strip_prefix(name)?.strip_prefix('/')?, it)));
        let (mut keys, whole) = (Vec::from_iter(of_keys), queues.get(name).map(|it| report("", it)));
        let [holding, waiting] = [|it: &KeyReport| it.holding, |it: &KeyReport| it.waiting]
            .map(|count| keys.iter().chain(&whole).map(count).sum());
        keys.sort_by_key(|it| Reverse((it.waiting, it.holding)));
        keys.truncate(BUSIEST_KEYS);
        let (rate, period_ms) = limit.rate.map(|rate| (rate.count.get(), rate.period_ms.get())).unzip();
        LimitReport {
            name: name.into(),
            concurrency: limit.concurrency.map(u32::from),
            rate,
            period_ms,
            holding,
            waiting,
            busiest_keys: keys,
        }
    }));
    limits.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(Json(LimitsReport { limits }))
}
