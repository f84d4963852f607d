//! The limits on rate and concurrency that a catalog has. One with the name of a step or a workflow is on that code, and any
//! other is a limiter.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    Catalog,
    serial::{ONE_AT_A_TIME, is_order_queue, order_id, order_parts},
};
use crate::{HandlerId, MILLISECOND, Micros, SECOND, frames::Limit};

/// Each with its full name, by the hash of that.
pub type Limits = BTreeMap<HandlerId, (String, Limit)>;

/// A daily quota must not make a step wait a day after one lost answer.
const LONGEST_PAUSE_FOR_A_RATE: Micros = 60 * SECOND;

impl Catalog {
    /// `None` if there are none.
    pub fn limits(&self) -> Option<&Arc<Limits>> {
        self.limits.as_ref()
    }

    /// Each with its full name, in no order.
    pub fn all_limits(&self) -> impl Iterator<Item = (&str, Limit)> {
        self.limits.iter().flat_map(|limits| limits.values()).map(|(name, limit)| (name.as_str(), *limit))
    }

    pub fn limits_in(&self, service: &str) -> BTreeMap<String, Limit> {
        let own = |(name, limit): (&str, _)| Some((name.strip_prefix(service)?.strip_prefix('/')?.into(), limit));
        self.all_limits().filter_map(own).collect()
    }

    /// In place of those that the service had.
    pub fn set_limits_in(&mut self, service: &str, new: &BTreeMap<String, Limit>) {
        let mut all = self.limits.take().map(Arc::unwrap_or_clone).unwrap_or_default();
        all.retain(|_, (name, _)| name.split('/').next() != Some(service));
        let id = |name| match order_parts(name) {
            Some((workflow, _)) => order_id(HandlerId::of(service, workflow)),
            None => HandlerId::of(service, name),
        };
        all.extend(new.iter().map(|(name, &limit)| (id(name), (format!("{service}/{name}"), limit))));
        self.limits = (!all.is_empty()).then(|| Arc::new(all));
    }

    /// Takes `SERVICE/NAME` or `SERVICE/NAME/KEY`. The runs that have queued in order keep to it, whatever a deploy says.
    pub fn limit_of_queue(&self, key: &str) -> Option<Limit> {
        if is_order_queue(key) {
            return Some(ONE_AT_A_TIME);
        }
        let mut parts = key.split('/');
        self.limit_on(HandlerId::of(parts.next()?, parts.next()?))
    }

    pub fn limit_on(&self, code: HandlerId) -> Option<Limit> {
        Some(self.limits.as_ref()?.get(&code)?.1)
    }

    /// How many uses a step may have in which period.
    pub fn rate_of(&self, step: HandlerId) -> Option<(u32, Micros)> {
        let rate = self.limit_on(step)?.rate?;
        Some((rate.count.get(), rate.period_ms.get().min(1 << 50) * MILLISECOND))
    }

    /// A step has one permit for all its attempts. They keep to its rate if they are this far apart.
    pub fn least_pause_between_attempts(&self, step: HandlerId) -> Micros {
        let period_ms = self.limit_on(step).and_then(|limit| limit.rate).map_or(0, |rate| rate.period_ms.get());
        period_ms.saturating_mul(MILLISECOND).min(LONGEST_PAUSE_FOR_A_RATE)
    }

    /// Tries in place share one permit too. They are further apart than attempts where they alone would pass the rate.
    pub fn least_pause_between_tries(&self, step: HandlerId) -> Micros {
        let Some((count, period)) = self.rate_of(step) else { return 0 };
        period.div_ceil(count.into()).max(self.least_pause_between_attempts(step))
    }

    /// Whether runs may have their homes in this service: the application's, or the dispatchers of its limits.
    pub fn has_homes_in(&self, service: &str) -> bool {
        self.runs_workflows(service) || !self.limits_in(service).is_empty()
    }
}
