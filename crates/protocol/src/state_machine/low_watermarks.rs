//! The highest low watermark that a shard has logged for each home. Every step asks it whether its run is over.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{RunId, ShardId, message::LowWatermark};

#[derive(Debug, Default)]
pub struct LowWatermarks {
    /// For each shard's number, one more than the place of its watermark, or zero. Few shards are homes.
    places: Vec<u32>,
    watermarks: Vec<LowWatermark>,
}

impl LowWatermarks {
    #[inline]
    fn place_of(&self, home: ShardId) -> Option<usize> {
        (*self.places.get(usize::from(home.0))? as usize).checked_sub(1)
    }

    #[inline]
    pub fn get(&self, home: &ShardId) -> Option<&LowWatermark> {
        self.watermarks.get(self.place_of(*home)?)
    }

    pub fn homes(&self) -> usize {
        self.watermarks.len()
    }

    /// In the order of their homes.
    pub fn values(&self) -> impl Iterator<Item = &LowWatermark> {
        self.places.iter().filter_map(|&place| self.watermarks.get((place as usize).checked_sub(1)?))
    }

    #[inline]
    pub fn pass(&self, run: RunId) -> bool {
        self.get(&run.home).is_some_and(|watermark| watermark.passes(run))
    }

    /// Gives what its home's has become.
    pub(super) fn raise(&mut self, raised: LowWatermark) -> &LowWatermark {
        let home = raised.below.home;
        let place = self.place_of(home).unwrap_or_else(|| self.add(LowWatermark::at(RunId::first(home))));
        self.watermarks[place].raise(raised);
        &self.watermarks[place]
    }

    /// For a home that has none yet. Gives its place.
    fn add(&mut self, watermark: LowWatermark) -> usize {
        let home = usize::from(watermark.below.home.0);
        self.places.resize(self.places.len().max(home + 1), 0);
        self.watermarks.push(watermark);
        self.places[home] = self.watermarks.len() as u32;
        self.watermarks.len() - 1
    }
}

/// As a map from homes, in order, so that all replicas save the same bytes.
impl Serialize for LowWatermarks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeMap::from_iter(self.values().map(|watermark| (watermark.below.home, watermark))).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for LowWatermarks {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<LowWatermarks, D::Error> {
        let mut all = LowWatermarks::default();
        BTreeMap::<ShardId, LowWatermark>::deserialize(deserializer)?.into_values().for_each(|it| _ = all.add(it));
        Ok(all)
    }
}
