//! The highest low watermark that a shard has logged for each home. Every step asks it whether its run is over.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};

use crate::{RunId, ShardId, message::LowWatermark};

#[derive(Debug, Default, Deserialize)]
pub struct LowWatermarks(FxHashMap<ShardId, LowWatermark>);

impl LowWatermarks {
    pub fn get(&self, home: &ShardId) -> Option<&LowWatermark> {
        self.0.get(home)
    }

    pub fn homes(&self) -> usize {
        self.0.len()
    }

    /// In the order of their homes.
    pub fn values(&self) -> impl Iterator<Item = &LowWatermark> {
        BTreeMap::from_iter(&self.0).into_values()
    }

    #[inline]
    pub fn pass(&self, run: RunId) -> bool {
        self.0.get(&run.home).is_some_and(|watermark| watermark.passes(run))
    }

    /// Gives what its home's has become.
    pub(super) fn raise(&mut self, raised: LowWatermark) -> &LowWatermark {
        let home = raised.below.home;
        let watermark = self.0.entry(home).or_insert_with(|| LowWatermark::at(RunId::first(home)));
        watermark.raise(raised);
        watermark
    }
}

/// In order, so that all replicas save the same bytes.
impl Serialize for LowWatermarks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeMap::from_iter(&self.0).serialize(serializer)
    }
}
