//! The crash that a test has asked for, and the steps after which there could be one.

use serde::Deserialize;

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Victim {
    /// Every node loses power, once the step's result has been passed on and before it is saved.
    Nodes,
    /// The worker's connections close, so the step's result never reaches a node.
    Worker,
}

/// It comes when the code of the step with this name has ended so many more times.
#[derive(Deserialize)]
pub struct Crash {
    step: String,
    times: u32,
    of: Victim,
}

#[derive(Default)]
pub struct Crashes {
    /// The name of each step whose code has ended, in order.
    pub steps: Vec<String>,
    planned: Vec<Crash>,
}

impl Crashes {
    pub fn plan(&mut self, crash: Crash) {
        self.planned.push(crash);
    }

    /// Says whether a crash after this step was still to come.
    pub fn call_off(&mut self, step: &str) -> bool {
        self.planned.extract_if(.., |crash| crash.step == step).count() > 0
    }

    /// Says what must crash now, if anything.
    pub fn note_end(&mut self, step: String) -> Option<Victim> {
        let is_due = |crash: &mut Crash| {
            crash.times = crash.times.saturating_sub((crash.step == step).into());
            crash.times == 0
        };
        let victim = self.planned.extract_if(.., is_due).last().map(|crash| crash.of);
        self.steps.push(step);
        victim
    }
}
