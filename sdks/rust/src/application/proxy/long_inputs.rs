//! The large inputs of a worker's chains. A decision keeps them as [deltas](EarlierInputs), and a long replay sends only digests.

use bytes::Bytes;
use sha2::{Digest, Sha256};

use super::decision::{Command, Steps, Wait};
use crate::{Envelope, application::EarlierInputs};

/// Begins an input that is kept as a delta. The input's SHA-256 follows, and then the delta. No JSON begins with this byte.
const DELTA: u8 = 0xfe;

/// What a replay sends for this input, in JSON, once it has sent too many whole.
pub(in crate::application) fn digest_in_replay(input: &[u8]) -> String {
    in_json(&Sha256::digest(input))
}

fn in_json(digest: &[u8]) -> String {
    format!("\"sha256:{}\"", String::from_iter(digest.iter().map(|byte| format!("{byte:02x}"))))
}

impl Steps {
    /// A signal to another run is no JSON.
    fn takes_json(&self) -> bool {
        self.hops[0].handler != Envelope::STEP
    }

    fn digest_and_delta(&self) -> Option<(&[u8], &[u8])> {
        self.input.strip_prefix(&[DELTA]).filter(|_| self.takes_json())?.split_at_checked(32)
    }

    /// Whether the `replayed` input is the digest of this journaled one.
    pub fn has_digest(&self, replayed: &[u8]) -> bool {
        let digest =
            || self.digest_and_delta().map_or_else(|| digest_in_replay(&self.input), |(digest, _)| in_json(digest));
        replayed.starts_with(b"\"sha256:") && replayed == digest().as_bytes()
    }
}

/// Goes through the chains of a run's decisions, in order.
#[derive(Clone)]
pub(super) struct LongInputs {
    runs_input: Bytes,
    earlier: EarlierInputs,
}

impl LongInputs {
    pub fn new(runs_input: Bytes) -> LongInputs {
        LongInputs { runs_input, earlier: EarlierInputs::default() }
    }

    /// For the commands of the decision that would come next.
    pub fn shorten(&self, commands: &mut [Command]) {
        let mut earlier = self.earlier.clone();
        for command in commands {
            if let Command::Ask(_, Wait::Chain(steps)) = command
                && steps.takes_json()
            {
                let delta = earlier.delta(steps.hops[0].handler, &steps.input, &self.runs_input);
                earlier.note(steps.hops[0].handler, &steps.input);
                if let Some(delta) = delta {
                    steps.input = [&[DELTA][..], &Sha256::digest(&steps.input), &delta].concat().into();
                }
            }
        }
    }

    /// Takes the next journaled wait. If that has a delta, gives it with its whole input.
    pub fn restore(&mut self, wait: &Wait) -> Option<Wait> {
        let Wait::Chain(steps) = wait else { return None };
        let step = steps.hops[0].handler;
        let Some((_, delta)) = steps.digest_and_delta() else {
            steps.takes_json().then(|| self.earlier.note(step, &steps.input));
            return None;
        };
        let mut whole = steps.clone();
        whole.input = self.earlier.restore(step, delta, &self.runs_input).expect("the journal has its earlier input");
        self.earlier.note(step, &whole.input);
        Some(Wait::Chain(whole))
    }
}

/// Restores journaled inputs for comparing with a replay's, but only as far as that has sent whole ones.
pub(super) struct ReplayedInputs<'a> {
    inputs: LongInputs,
    passed: Vec<&'a Wait>,
}

impl<'a> ReplayedInputs<'a> {
    pub fn new(runs_input: Bytes) -> ReplayedInputs<'a> {
        ReplayedInputs { inputs: LongInputs::new(runs_input), passed: vec![] }
    }

    /// Takes the next `journaled` command. Gives it with its whole input, if that is needed to judge the `replayed` one.
    pub fn restore(&mut self, journaled: &'a Command, replayed: &Command) -> Option<Command> {
        let Command::Ask(flags, wait @ Wait::Chain(steps)) = journaled else { return None };
        let is_digest = matches!(replayed, Command::Ask(_, Wait::Chain(again)) if steps.has_digest(&again.input));
        if is_digest || steps.digest_and_delta().is_none() {
            self.passed.push(wait);
            return None;
        }
        self.passed.drain(..).for_each(|passed| _ = self.inputs.restore(passed));
        self.inputs.restore(wait).map(|whole| Command::Ask(*flags, whole))
    }
}
