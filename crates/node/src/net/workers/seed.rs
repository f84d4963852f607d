//! A worker's connection to its seed, which carries no work, and keeps it told of the endpoints to dial.

use std::time::{Duration, Instant};

use tidewater_protocol::{
    WorkerInfo,
    frames::{LARGEST_HELLO, ToNode, ToWorker},
};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::handshake::{Conversation, Refusal, decode};
use crate::Handle;

const PING_EVERY: Duration = Duration::from_millis(500);
const SILENT_AFTER: Duration = Duration::from_secs(10);
/// A node that hears from no other machine cannot know their endpoints, so its workers should try another seed.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);

pub async fn serve(conversation: &mut Conversation, handle: &Handle, worker: &WorkerInfo) -> Result<(), Refusal> {
    let (directory, began) = (&handle.0.workers, Instant::now());
    let (mut changes, mut pings, mut told, mut last_heard) = (directory.watch(), interval(PING_EVERY), None, began);
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    changes.mark_changed();
    loop {
        let message = tokio::select! {
            biased;
            _ = changes.changed() => {
                let endpoints = directory.endpoints_for(&worker.services, &handle.shape());
                if told.replace(endpoints.clone()).is_some_and(|told| told == endpoints) {
                    continue;
                }
                ToWorker::Endpoints { endpoints }
            }
            frame = conversation.next_frame(LARGEST_HELLO) => {
                last_heard = Instant::now();
                match decode(&frame?)? {
                    ToNode::Pong { .. } => continue,
                    ToNode::Drain => break,
                    _ => return Err("a seed takes only `pong` and `drain`".into()),
                }
            }
            _ = pings.tick() => ToWorker::Ping { number: began.elapsed().as_secs() },
        };
        let has_other_machines = handle.shape().machines().min() != handle.shape().machines().max();
        if has_other_machines && directory.last_news().max(began).elapsed() > CUT_OFF_AFTER {
            return Err("this node hears from no other machine".into());
        } else if last_heard.elapsed() > SILENT_AFTER {
            return Err("the worker has been silent for 10 s".into());
        }
        timeout(SILENT_AFTER, conversation.say(&message)).await??;
    }
    conversation.end_with(&ToWorker::Bye).await;
    Ok(())
}
