//! The time by the median of the machines' wall clocks, which one wrong clock does not move.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_node::wall_time;
use tidewater_protocol::WallTime;

use crate::{Client, ClientError};

/// A reading asks every node, so requests share one for this long.
const READING_LASTS: Duration = Duration::from_secs(5);
/// An answer that was delayed makes its sender's clock seem behind, so a smaller difference is not believed.
const LONGEST_DELAY: Duration = Duration::from_secs(10);

/// The last reading of [`middle_clocks`], carried on by the monotonic clock.
#[derive(Default)]
pub struct ClusterClock {
    reading: Mutex<Option<(Instant, Option<[WallTime; 2]>)>>,
    asking: tokio::sync::Mutex<()>,
}

impl ClusterClock {
    /// Whether that time has come, or nearly. `None` if the middle clocks disagree on that, or no other machine has told its time.
    pub fn has_reached(&self, time: WallTime) -> Option<bool> {
        let (taken, clocks) = (*self.reading.lock())?;
        let [earlier, later] =
            clocks?.map(|clock| time <= clock + (taken.elapsed() + LONGEST_DELAY).as_micros() as u64);
        (earlier == later).then_some(earlier)
    }

    pub async fn refresh(&self, client: &Client) {
        let _asking = self.asking.lock().await;
        if self.reading.lock().is_none_or(|(taken, _)| taken.elapsed() > READING_LASTS) {
            let asked = Instant::now();
            let clocks = middle_clocks(client).await.ok().flatten();
            *self.reading.lock() = Some((asked, clocks));
        }
    }
}

/// This node's time if that lies between the middle two clocks, and otherwise the nearer of them.
pub async fn cluster_time(client: &Client) -> Result<WallTime, ClientError> {
    Ok(middle_clocks(client).await?.map_or_else(wall_time, |[earlier, later]| wall_time().clamp(earlier, later)))
}

/// The middle two of the machines' wall clocks, which may be the same one. `None` if no other machine tells its time.
pub async fn middle_clocks(client: &Client) -> Result<Option<[WallTime; 2]>, ClientError> {
    let nodes = client.layout().nodes.iter().zip(client.counters().await?);
    let machines =
        BTreeMap::from_iter(nodes.filter_map(|(node, counters)| Some((node.machine, counters?.clock_ahead?))));
    let mut ahead = Vec::from_iter(machines.into_values());
    ahead.sort_unstable();
    let (now, count) = (wall_time(), ahead.len());
    Ok((count > 1).then(|| [(count - 1) / 2, count / 2].map(|middle| now.saturating_add_signed(ahead[middle]))))
}
