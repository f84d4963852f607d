//! Watching a change to its end, with a line for each step forward.

use std::{
    collections::HashSet,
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

/// What has been seen of a stage. Shards that go to and fro, as beside a slow machine, are getting nowhere.
#[derive(Default)]
struct History {
    most_done: usize,
    obstacles: HashSet<String>,
}

impl History {
    fn is_news(&mut self, survey: &Survey) -> bool {
        let before = (self.most_done, self.obstacles.len());
        self.most_done = self.most_done.max(survey.done);
        self.obstacles.extend(survey.waiting.iter().cloned());
        (self.most_done, self.obstacles.len()) != before
    }
}

impl Session {
    /// Ingresses come and go during a change, so failing to reach one only counts as no progress.
    pub(super) fn wait_until(&self, stage: &str, mut look: impl FnMut() -> Result<Survey, Error>) -> Result<(), Error> {
        let (mut last, mut history, mut changed) = (None, History::default(), Instant::now());
        loop {
            let state = match look() {
                Ok(survey) if last.as_ref() == Some(&survey) => Error::Stalled(survey.describe(stage)),
                Ok(survey) => {
                    let as_json = || serde_json::to_string(&Line { stage, survey: &survey }).expect("it is plain data");
                    print(&if self.json { as_json() } else { survey.describe(stage) });
                    if survey.waiting.is_empty() {
                        return Ok(());
                    }
                    if history.is_news(&survey) {
                        changed = Instant::now();
                    }
                    Error::Stalled(last.insert(survey).describe(stage))
                }
                Err(error) => error,
            };
            if changed.elapsed() > self.timeout {
                return Err(match state {
                    Error::Stalled(state) => Error::Stalled([vec![state], self.advice()].concat().join("; ")),
                    other => other,
                });
            }
            thread::sleep(LOOK_EVERY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn news_among(surveys: &[[&str; 2]]) -> Vec<bool> {
        let (names, mut history) = (["stock/0", "stock/1"].map(String::from), History::default());
        let obstacle = |text: &str| (text != "done").then(|| text.to_owned());
        surveys.iter().map(|it| history.is_news(&names.iter().zip(it.map(obstacle)).collect())).collect()
    }

    #[test]
    fn shards_that_go_to_and_fro_make_no_progress() {
        let (lags, waits) = ("is catching up", "is handing over to node-1");
        let surveys = [[lags, lags], [waits, waits], [waits, lags], [lags, "done"], [lags, lags], ["done", waits]];
        assert_eq!(news_among(&surveys), [true, true, false, true, false, false]);
    }

    #[test]
    fn a_shard_that_is_being_filled_does() {
        let surveys = [["has got 10 rows", "done"], ["has got 20 rows", "done"], ["has got 5 rows", "done"]];
        assert_eq!(news_among(&surveys), [true; 3]);
    }
}
