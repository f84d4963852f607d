//! What a leader says of its runs and its outside calls. It answers from memory at once, so none of this need be durable.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{RunDurations, Standing};
use crate::{Catalog, HandlerId, WallTime};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Each run counts once, as sleeping or stuck if it is either. Ends count from when this leader began.
    pub runs: BTreeMap<(HandlerId, Standing), u64>,
    /// Of the same ends, by workflow.
    pub durations: BTreeMap<HandlerId, RunDurations>,
    /// The oldest few of the runs that are paused or stuck.
    pub troubled: Vec<TroubledRun>,
    pub effects: BTreeMap<HandlerId, EffectActivity>,
}

impl Activity {
    /// Adds a zero for all that the service has and that has not been counted. Prometheus sees a rise only from one.
    pub(crate) fn add_zeros(&mut self, service: &str, catalog: &Catalog) {
        for id in catalog.ids_in(service) {
            if catalog.is_effect(id) {
                self.effects.entry(id).or_default();
            } else if catalog.is_workflow(id) {
                self.durations.entry(id).or_default();
                Standing::ALL.into_iter().for_each(|standing| _ = self.runs.entry((id, standing)).or_default());
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TroubledRun {
    pub workflow: HandlerId,
    pub id: String,
    pub standing: Standing,
    pub reason: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectActivity {
    /// Calls that have an intent and no result.
    pub open: u64,
    /// Those among them whose last attempt was unclear.
    pub failing: u64,
    /// Attempts, since this leader began.
    pub answered: u64,
    pub unclear: u64,
    /// The cause of the last unclear attempt, while any call is failing, or else for a minute or until one is answered.
    pub last_error: Option<(WallTime, String)>,
}
