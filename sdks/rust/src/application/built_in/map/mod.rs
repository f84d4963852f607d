//! Running one step or workflow for each of many items, with a bound on how many run at once.
//!
//! One journal cannot hold a line for each item. So the items are divided into consecutive [`part`]s, each of which is a child
//! that runs its items in turn, and the bound is on those children. Rollback, failover, splits and cancellation then need no
//! rule of their own. [`calls`] has what Rust code writes.

mod calls;
mod part;

use std::{cell::Cell, future::ready, ops::Range, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use self::part::{Failures, Part};
pub use self::{
    calls::{FailedItem, Keyed, MapOptions, Mappable, Mapped},
    part::MAP_PART,
};
use super::{BUILT_IN_SERVICE, to_json};
use crate::{
    Application, Failure, Flow, Outcome, Purpose,
    application::{compensation::Round, route::InputType},
    frames,
    value::Reader,
};

/// Each is one child of the run, which may have 10,000. It is also the highest concurrency.
const MOST_PARTS: usize = 1_000;
const MOST_ITEMS: usize = 1_000_000;
/// Of the items and their keys. A worker's journal has them all, and has 16 MiB.
const MOST_BYTES: usize = 12 << 20;
/// A part ends early once it has so many bytes. With its last item it still fits in a child's input.
const BYTES_OF_AN_ITEM: usize = 128 << 10;
/// What all the parts together may report of their failures' reasons and data.
const BYTES_OF_FAILURES: usize = 2 << 20;

/// The first parts are asked for a few at a time. A thousand in one action would stall the shard for half a second.
const BYTES_AT_ONCE: usize = 48 << 10;
const PAUSE: Duration = Duration::from_millis(25);

/// What to run, and for which items.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::application) struct Batch {
    /// As `service/name`.
    pub step: String,
    pub is_child: bool,
    pub items: Vec<Bytes>,
    /// One for each item, or none.
    pub keys: Vec<String>,
}

/// What a deploy may change without a patch. A map that has begun keeps its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::application) struct MapSettings {
    pub concurrency: u32,
    pub retry: Option<frames::Retry>,
    pub deadline_ms: Option<u64>,
}

pub(super) fn add_to(application: Application) -> Application {
    application.built_in_workflow(&MAP_PART, part::run)
}

impl Batch {
    fn bytes_of(&self, index: usize) -> usize {
        self.items[index].len() + self.keys.get(index).map_or(0, String::len)
    }

    fn check(&self, MapSettings { concurrency, .. }: MapSettings) -> Result<(), Failure> {
        let (count, sizes) = (self.items.len(), (0..self.items.len()).map(|index| self.bytes_of(index)));
        let over = |limit: String| Err(Failure::over_limit(format!("the map of `{}` {limit}", self.step)));
        if !(1..=MOST_PARTS).contains(&(concurrency as usize)) {
            over(format!("has a concurrency of {concurrency}, and needs one from 1 to {MOST_PARTS}"))
        } else if count > MOST_ITEMS || sizes.clone().sum::<usize>() > MOST_BYTES {
            let most = format!("{MOST_ITEMS} items and {} MiB", MOST_BYTES >> 20);
            over(format!("may have {most}, with their keys; map ids, or give each of several children a share"))
        } else if let Some(index) = sizes.clone().position(|bytes| bytes > BYTES_OF_AN_ITEM) {
            over(format!("may have {} KiB in an item, and item {index} has more; map ids", BYTES_OF_AN_ITEM >> 10))
        } else {
            Ok(())
        }
    }

    /// They depend only on the number of items, unless those are large. So a new field does not move them in a replay.
    fn parts(&self) -> Vec<Range<usize>> {
        let (count, mut parts) = (self.items.len(), vec![]);
        let shares = count.min(MOST_PARTS);
        for share in 0..shares {
            let (start, end) = (share * count / shares, (share + 1) * count / shares);
            let (mut first, mut bytes) = (start, 0);
            for index in start..end {
                bytes += self.bytes_of(index);
                if bytes > BYTES_OF_AN_ITEM || index + 1 == end {
                    parts.push(first..index + 1);
                    (first, bytes) = (index + 1, 0);
                }
            }
        }
        parts
    }
}

impl Flow {
    /// The number of a map that begins now.
    pub(in crate::application) fn next_map(&self) -> u32 {
        let maps = &mut self.exchange().rare.maps;
        *maps += 1;
        *maps
    }

    /// In a node. Gives each distinct failure with the indexes of its items, as JSON. The parts have their homes in the run's own
    /// `service`, and a replay compares them by `reader`.
    pub(in crate::application) async fn run_map(
        &self,
        (built, number, service): (Round, u32, &str),
        (batch, settings): (&Batch, MapSettings),
        reader: Reader,
    ) -> Outcome {
        self.prepare_to_ask(built).await?;
        batch.check(settings)?;
        let (parts, ids) = (batch.parts(), self.child_ids().of_map(number));
        let (room, has_failed) = (BYTES_OF_FAILURES / parts.len().max(1), Cell::new(false));
        let run_part = async |items: Range<usize>| {
            let id = format!("{service}/{ids}{}", items.start);
            let target = || self.target(BUILT_IN_SERVICE, MAP_PART.id, &id, InputType::Child(reader));
            let input = || Ok(to_json(&Part::of((batch, settings), items, &ids, room)));
            let ending = self.run_child(built, target, &id, input, Purpose::AwaitEnd).await;
            has_failed.set(has_failed.get() || ending.is_err());
            ending
        };
        // After a part has failed no other begins, and those under way are waited for.
        let wanted = stream::iter(parts).enumerate().take_while(|_| ready(!has_failed.get()));
        let bytes_since_pause = Cell::new(0);
        let wanted = wanted.then(async |(place, items)| {
            if place < settings.concurrency as usize && bytes_since_pause.get() > BYTES_AT_ONCE {
                bytes_since_pause.set(0);
                // A cancellation ends the pause, and then fails the part.
                _ = self.sleep(PAUSE).await;
            }
            bytes_since_pause.update(|bytes| bytes + items.clone().map(|index| batch.bytes_of(index)).sum::<usize>());
            items
        });
        let endings: Vec<_> = wanted.map(run_part).buffer_unordered(settings.concurrency as usize).collect().await;
        let mut failures = Failures::default();
        for ending in endings {
            failures.merge(serde_json::from_slice(&ending?.1).expect("a part gives its failures"));
        }
        Ok(failures.into_result())
    }
}
