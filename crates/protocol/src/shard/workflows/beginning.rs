//! Begins a run's code, unless this build lacks it or it is quarantined.

use bytes::Bytes;

use crate::{
    ShardId, application::Execution, context::Environment, quarantine::Ruling, state_machine::Start, visit::Errand,
};

pub(super) fn errand(home: ShardId, start: &Start) -> Errand {
    Errand::new(home, start.workflow(), &[&start.key, &start.input])
}

#[derive(Clone, Copy)]
pub enum Hindrance {
    Unknown,
    Quarantined(Ruling),
}

/// None of the code has run yet.
pub fn begin_code(home: ShardId, start: &Start, input: &Bytes, env: &Environment) -> Result<Execution, Hindrance> {
    let errand = errand(home, start);
    if env.catalog.is_remote(errand.code) {
        return Ok(Execution::of_proxy(errand, start.id(), input.clone(), &env.layout));
    } else if let Some(ruling) = env.quarantine.ruling_on(errand, env.now) {
        return Err(Hindrance::Quarantined(ruling));
    }
    env.code.begin_run(errand, start.id(), input.clone(), &env.layout).ok_or(Hindrance::Unknown)
}

impl Hindrance {
    pub fn why(self) -> String {
        match self {
            Hindrance::Unknown => "this build has no such workflow".into(),
            Hindrance::Quarantined(Ruling { offence, is_final: true, .. }) => {
                format!("its code {offence}, so a node had to restart; kill it, or mend the code and resume it")
            }
            Hindrance::Quarantined(ruling) if ruling.is_for_class => format!("its code {}", ruling.explain()),
            Hindrance::Quarantined(Ruling { offence, .. }) => {
                format!("its code {offence}, so a node had to restart; it will be tried once more")
            }
        }
    }
}
