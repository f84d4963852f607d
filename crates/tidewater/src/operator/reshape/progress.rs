//! Watching a change to its end, with a line for each step forward.

use std::{
    thread,
    time::{Duration, Instant},
};

use serde::Serialize;

use super::Session;
use crate::{Error, operator::print};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const OBSTACLES_SHOWN: usize = 3;

/// How many shards or nodes are as they should be, and what is wrong with the others.
#[derive(Default, PartialEq, Serialize)]
pub struct Survey {
    done: usize,
    total: usize,
    waiting: Vec<String>,
}

#[derive(Serialize)]
struct Line<'a> {
    stage: &'a str,
    #[serde(flatten)]
    survey: &'a Survey,
}

impl Survey {
    pub fn count(&mut self, name: &str, obstacle: Option<String>) {
        self.total += 1;
        self.done += usize::from(obstacle.is_none());
        self.waiting.extend(obstacle.map(|obstacle| format!("{name} {obstacle}")));
    }

    fn describe(&self, stage: &str) -> String {
        let shown = self.waiting.iter().take(OBSTACLES_SHOWN).map(|obstacle| format!("; {obstacle}"));
        let more = if self.waiting.len() > OBSTACLES_SHOWN { "; …" } else { "" };
        format!("{stage}: {} of {}{}{more}", self.done, self.total, shown.collect::<String>())
    }
}

impl<'a> FromIterator<(&'a String, Option<String>)> for Survey {
    fn from_iter<All: IntoIterator<Item = (&'a String, Option<String>)>>(all: All) -> Survey {
        let mut survey = Survey::default();
        all.into_iter().for_each(|(name, obstacle)| survey.count(name, obstacle));
        survey
    }
}

impl Session {
    /// Ingresses come and go during a change, so failing to reach one only counts as no progress.
    pub(super) fn wait_until(&self, stage: &str, mut look: impl FnMut() -> Result<Survey, Error>) -> Result<(), Error> {
        let (mut last, mut changed) = (None, Instant::now());
        loop {
            let state = match look() {
                Ok(survey) if last.as_ref() == Some(&survey) => Error::Stalled(survey.describe(stage)),
                Ok(survey) => {
                    let as_json = || serde_json::to_string(&Line { stage, survey: &survey }).expect("it is plain data");
                    print(&if self.json { as_json() } else { survey.describe(stage) });
                    if survey.waiting.is_empty() {
                        return Ok(());
                    }
                    changed = Instant::now();
                    Error::Stalled(last.insert(survey).describe(stage))
                }
                Err(error) => error,
            };
            if changed.elapsed() > self.timeout {
                return Err(match (state, self.advice()) {
                    (Error::Stalled(state), Some(advice)) => Error::Stalled(format!("{state}; {advice}")),
                    (state, _) => state,
                });
            }
            thread::sleep(LOOK_EVERY);
        }
    }
}
