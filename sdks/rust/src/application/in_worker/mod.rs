//! A Rust workflow in a worker. Its [`Flow`] sends no step and keeps no undo: each wait becomes a command, which the node's
//! [`proxy`](super::proxy) carries out.
//!
//! This file keeps the books of one run's commands. [`waits`] has the worker's side of each method of `Flow`, and [`runs`]
//! answers a node's requests.

mod runs;
mod waits;

use std::collections::{BTreeMap, BTreeSet};

use serde_json::value::{RawValue, to_raw_value};
use sha2::{Digest, Sha256};

pub use self::runs::{Deciding, WorkerRuns};
pub(super) use self::waits::full_name;
use super::{
    branch::Branch, earlier_inputs::LARGE_BYTES, limits::JOURNAL_BYTES, proxy::digest_in_replay, receipts::Receipts,
    signal::TakenSignal, wakers::KeptWaker,
};
#[cfg(doc)]
use crate::Flow;
use crate::{
    Outcome,
    frames::{Command, Flags, Value},
};

#[derive(Default)]
pub(super) struct Commands {
    /// Those of the current activation.
    fresh: Vec<Box<RawValue>>,
    asked: u32,
    /// By number, until the code takes the result or stops waiting.
    open: BTreeMap<u32, Open>,
    /// The results that the code has received on one side of a race or a join, each with how many races and joins had begun.
    in_forks: Vec<(u64, Branch, u32)>,
    /// The signals that joins hold, by the numbers of their commands.
    signals: BTreeMap<u32, TakenSignal>,
    /// The numbers of the chains whose undos the next `compensate` is sure to run.
    undoable: BTreeSet<u32>,
    /// How many undos the code has named, and how many of them a finished `compensate` has covered.
    named_undos: (u32, u32),
    receipts: Receipts,
    seed: String,
    draws: u64,
    /// How many there had been at the code's latest own draw, until the activation ends.
    untold_draws: Option<u64>,
    /// How many inputs, results and signals the code has read.
    readings: u64,
    is_replaying: bool,
    /// Of the large inputs of replayed chains. Past a limit their digests are sent, or the reply would outgrow a frame.
    replayed_bytes: usize,
    journaled_patches: Vec<String>,
    patches: Vec<(&'static str, bool)>,
    /// Of the handle that called `continue_as`.
    pub continuation: Flags,
}

#[derive(Default)]
struct Open {
    outcome: Option<Outcome>,
    waker: Option<KeptWaker>,
    is_signal: bool,
}

impl Commands {
    pub fn push(&mut self, command: &Command) {
        if self.is_replaying
            && let Command::Chain { number, flags, input, steps, retry } = command
            && input.as_str().len() >= LARGE_BYTES
        {
            self.replayed_bytes += input.as_str().len();
            if self.replayed_bytes > JOURNAL_BYTES {
                let digest = digest_in_replay(input.as_str().as_bytes());
                let input = Value::new(digest.as_bytes()).expect("a digest is JSON");
                let steps = steps.clone();
                return self.push(&Command::Chain { number: *number, flags: *flags, input, steps, retry: *retry });
            }
        }
        self.fresh.push(to_raw_value(command).expect("any command can be written"));
    }

    /// The code will never receive this command's result.
    pub fn give_up(&mut self, number: u32) {
        self.signals.remove(&number);
        self.undoable.remove(&number);
        self.receipts.forget(number);
        self.push(&Command::Drop { number });
    }

    /// The run's ending must name what this command did or took, which is neither undone nor given back.
    pub fn lose(&mut self, number: u32) {
        self.signals.remove(&number);
        self.push(&Command::Lost { number });
    }

    /// Leaves the signals' numbers in the list.
    pub fn lose_all_but_signals(&mut self, numbers: &mut Vec<u32>) {
        let work: Vec<_> = numbers.extract_if(.., |number| !self.signals.contains_key(number)).collect();
        work.into_iter().for_each(|number| self.lose(number));
    }

    /// The workflow's own code, on this `branch`, has received the result.
    pub fn hear(&mut self, number: u32, branch: &Branch, forks: u64) {
        self.receipts.hear(number, branch);
        match self.signals.remove(&number) {
            Some(signal) => branch.add_signals(branch.is_in_join().then_some(signal)),
            None => self.in_forks.extend(branch.is_in_fork().then(|| (forks, branch.clone(), number))),
        }
    }

    /// Tells the node what the lost sides of the race or join with this number had received.
    pub fn tell_of_losses(&mut self, fork: u64) {
        let since = self.in_forks.partition_point(|(forks, ..)| *forks < fork);
        let lost: Vec<_> = self.in_forks.extract_if(since.., |(_, branch, _)| branch.has_lost()).collect();
        lost.into_iter().for_each(|(.., number)| self.lose(number));
    }

    pub fn draw(&mut self) -> u64 {
        let draw = Sha256::digest(format!("{}:{}", self.seed, self.draws));
        self.draws += 1;
        u64::from_be_bytes(*draw.first_chunk().expect("it has 32 bytes"))
    }

    /// The code has used the latest draw.
    pub fn tell_of_draws(&mut self) {
        self.untold_draws = Some(self.draws);
    }

    /// Ends an activation. Code that has ended is never replayed, so its draws need no count.
    fn take_fresh(&mut self, has_ended: bool) -> Vec<Box<RawValue>> {
        if let Some(from_flow) = self.untold_draws.take().filter(|_| !has_ended) {
            self.push(&Command::Drew { from_flow, by_other_means: 0 });
            self.fresh.rotate_right(1);
        }
        std::mem::take(&mut self.fresh)
    }

    /// Gives the reading's number, and whether it is being replayed.
    pub fn count_reading(&mut self) -> (u64, bool) {
        self.readings += 1;
        (self.readings, self.is_replaying)
    }

    /// Journals any text, as a patch that no build need know.
    pub fn push_note(&mut self, text: String) {
        self.push(&Command::Patch { name: text.as_str().into(), is_required: false });
    }

    pub fn rest_of_patch(&self, heading: &str) -> Option<String> {
        self.journaled_patches.iter().find_map(|name| name.strip_prefix(heading)).map(String::from)
    }

    /// Whether the run's `start` had this among its patches.
    pub fn is_listed(&self, name: &str) -> bool {
        self.journaled_patches.iter().any(|it| it == name)
    }

    /// Whether the run takes the new side. `is_required` is `None` if only a run that has taken it already may.
    pub fn patch(&mut self, name: &'static str, is_required: Option<bool>) -> bool {
        if let Some(&(_, answer)) = self.patches.iter().find(|(known, _)| *known == name) {
            return answer;
        }
        let answer = self.is_listed(name) || (is_required.is_some() && !self.is_replaying);
        self.patches.push((name, answer));
        if answer {
            self.push(&Command::Patch { name: name.into(), is_required: is_required == Some(true) });
        }
        answer
    }
}
