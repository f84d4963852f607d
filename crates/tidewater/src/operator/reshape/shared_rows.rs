//! Splits that `grow` must not ask for, because a shard has rows that several keys share.
//!
//! The shard refuses by itself. Asking first keeps a shard that would stay empty out of the layout, which only grows.

use std::iter::successors;

use tidewater_protocol::{Layout, ShardId};

use super::Session;
use crate::{
    Error,
    http::{operator::reshaping::FORGET_SHARED_ROWS, reports::ShardReport},
};

impl Session {
    pub(super) fn demand_splittable(&self, wanted: &Layout) -> Result<(), Error> {
        let (shards, known) = (self.shards()?, self.shape.layout.shards.len());
        let ancestors = |shard| successors(Some(shard), |&shard| Some(wanted.parent(shard)?.0));
        for new in wanted.shard_ids().skip(known) {
            // Its keys are with the nearest that serves.
            let mut existing = ancestors(new).filter_map(|shard| shards[..known].get(usize::from(shard.0)));
            if let Some(owner) = existing.find(|it| it.refused_by.is_none() && it.filling_rows.is_none()) {
                demand_unshared(owner)?;
            }
        }
        Ok(())
    }

    /// Rows may first be shared while they are being copied.
    pub(super) fn demand_no_refused_split(&self) -> Result<(), Error> {
        let shards = self.shards()?;
        let has_refused = |shard: &&ShardReport| shards.iter().any(|it| it.refused_by.as_ref() == Some(&shard.name));
        shards.iter().filter(has_refused).try_for_each(demand_unshared)
    }

    pub(super) fn forget_shared_rows(&self, service: &str) -> Result<(), Error> {
        let (layout, shards) = (&self.shape.layout, self.shards()?);
        let unknown = || Error::unknown("service", service, layout.services[1..].iter().map(|it| &it.name));
        let has_any = |shard: &&ShardId| !shards[usize::from(shard.0)].shared_tables.is_empty();
        let mut noted = layout.service(service).ok_or_else(unknown)?.shards.iter().filter(has_any);
        noted.try_for_each(|shard| self.remote.post_json(FORGET_SHARED_ROWS, shard))
    }
}

fn demand_unshared(shard: &ShardReport) -> Result<(), Error> {
    if shard.shared_tables.is_empty() {
        return Ok(());
    }
    let service = shard.name.rsplit_once('/').map_or("", |(service, _)| service).into();
    Err(Error::SharedRows { shard: shard.name.clone(), service, tables: shard.shared_tables.join("`, `") })
}
