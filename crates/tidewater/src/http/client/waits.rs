//! Lets any number of waits for runs share a few streams, since a proxy allows few, and dials the ingress anew for each.
//!
//! A few waits are held open by the ingress, each on its own stream, since that is quickest. The others are sent in batches
//! to `/v1/waits`, whose answer has a line for each run as soon as there is news of it.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use axum::http::Method;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{HttpClient, HttpError, INGRESS_WAITS, verdicts::Purpose, wrap};
use crate::http::api::waits::{Line, MOST_IDS, News, PATH};

/// A wait is held open while fewer requests than this are. So long waits leave places to starts.
pub const MOST_HELD_WAITS: usize = 16;
const MOST_BYTES: usize = 60_000;
/// A batch gathers for longer the more are open. One lasts five seconds, so about fourteen are open at most.
const FIRST_LINGER: Duration = Duration::from_millis(1);
const LINGER_GROWTH: f64 = 1.5;
const LONGEST_LINGER: Duration = Duration::from_millis(500);
const PAUSE_WITHOUT_NEWS: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Waits {
    /// Each held request has a clone.
    held: Arc<()>,
    /// Each batch's task has a clone.
    batches: Arc<()>,
    /// By `SERVICE/NAME`. A batch belongs to its task, and so ends with that task's runtime.
    gathering: Mutex<HashMap<String, Weak<Mutex<Batch>>>>,
}

#[derive(Default)]
struct Batch {
    waits: HashMap<String, Vec<oneshot::Sender<Result<News, HttpError>>>>,
    bytes: usize,
    is_sent: bool,
}

impl Waits {
    /// A request may be held open by the ingress for as long as it keeps this.
    pub fn place(&self, most_held: usize) -> Option<impl Send + use<>> {
        (Arc::strong_count(&self.held) <= most_held).then(|| self.held.clone())
    }
}

impl HttpClient {
    /// Returns once the run's own route has a final answer.
    pub(super) async fn await_end(&self, workflow: &str, id: &str) -> Result<(), HttpError> {
        let mut without_news_since = None;
        loop {
            match self.ask_in_batch(workflow, id).await.unwrap_or(Ok(News::Unknown))? {
                News::Ready => return Ok(()),
                News::Running => without_news_since = None,
                News::Unknown if without_news_since.get_or_insert_with(Instant::now).elapsed() > self.patience => {
                    return Err(HttpError::Unavailable("no answer from the run's shard".into()));
                }
                News::Unknown => sleep(PAUSE_WITHOUT_NEWS).await,
            }
        }
    }

    fn ask_in_batch(&self, workflow: &str, id: &str) -> oneshot::Receiver<Result<News, HttpError>> {
        let (mut gathering, (sender, news), bytes) =
            (lock(&self.waits.gathering), oneshot::channel(), wrap(&id).len() + 1);
        loop {
            if let Some(batch) = gathering.get(workflow).and_then(Weak::upgrade)
                && let mut batch = lock(&batch)
                && !batch.is_sent
                && (batch.waits.is_empty() || (batch.waits.len() < MOST_IDS && batch.bytes + bytes <= MOST_BYTES))
            {
                batch.waits.entry(id.into()).or_default().push(sender);
                batch.bytes += bytes;
                return news;
            }
            let batch = Arc::default();
            gathering.insert(workflow.into(), Arc::downgrade(&batch));
            tokio::spawn(self.clone().send_batch(format!("{PATH}{workflow}"), batch));
        }
    }

    async fn send_batch(self, path: String, batch: Arc<Mutex<Batch>>) {
        let others = Arc::strong_count(&self.waits.batches) - 1;
        let _open = self.waits.batches.clone();
        sleep(FIRST_LINGER.mul_f64(LINGER_GROWTH.powi(others.min(32) as i32)).min(LONGEST_LINGER)).await;
        let ids = {
            let mut batch = lock(&batch);
            batch.is_sent = true;
            wrap(&Vec::from_iter(batch.waits.keys()))
        };
        let heard = batch.clone();
        let hear_line = Arc::new(move |line: &[u8]| {
            let Ok(Line { id, status }) = serde_json::from_slice(line) else { return };
            lock(&heard).waits.remove(&id).into_iter().flatten().for_each(|wait| _ = wait.send(Ok(status)));
        });
        let patience = self.patience.saturating_add(INGRESS_WAITS);
        let rest =
            match self.ingresses.stream((Method::POST, Purpose::Read), &path, ids, patience, Some(hear_line)).await {
                Ok(_) => Ok(News::Unknown),
                Err(error @ HttpError::Unavailable(_)) => Err(error),
                // Each run's own route says what a refusal means for it.
                Err(_) => Ok(News::Ready),
            };
        lock(&batch).waits.drain().flat_map(|(_, waits)| waits).for_each(|wait| _ = wait.send(rest.clone()));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
