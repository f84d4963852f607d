//! What each method of [`Flow`] does in a worker.

use std::{cell::RefMut, future::poll_fn, num::NonZeroU32, task::Poll};

use bytes::Bytes;

use super::{Commands, Open};
use crate::{
    Failure, Flow, MILLISECOND, Outcome, Purpose, Retry, WallTime,
    application::{compensation::Round, flow::KeptWaker, retry::RetryScope},
    door,
    frames::{self, Command, Flags, Text, Value},
};

/// Such as `seat-hold/hold`.
pub(in crate::application) fn full_name(service: &str, name: &str) -> Text<'static> {
    Text([service, "/", name].concat().into())
}

/// A value that no node would take pauses the run, as a panic does.
pub(super) fn value(bytes: &[u8]) -> Value<'_> {
    Value::new(bytes).unwrap_or_else(|why| door::pass_on(Failure::defect(format!("a value cannot be sent: {why}"))))
}

/// Drops the command, unless its result has been taken.
struct Asked<'a>(&'a Flow, u32);

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        let mut commands = self.0.commands();
        if commands.open.remove(&self.1).is_some() {
            commands.give_up(self.1);
        }
    }
}

impl Flow {
    pub(in crate::application) fn commands(&self) -> RefMut<'_, Commands> {
        RefMut::map(self.exchange(), |exchange| exchange.in_worker.as_deref_mut().expect("the run is in a worker"))
    }

    pub(in crate::application) fn flags(&self) -> Flags {
        Flags { is_shielded: self.is_shielded, is_accounted_for: self.is_accounted_for }
    }

    /// Sends a command, and gives its number and its result.
    async fn ask<'a>(&self, mut command: impl FnMut(u32, Flags) -> Command<'a>) -> (u32, Outcome) {
        loop {
            let asked = {
                let number = self.commands().asked + 1;
                let (command, commands) = (command(number, self.flags()), &mut *self.commands());
                commands.asked = number;
                commands.push(&command);
                let is_signal = matches!(command, Command::Signal { .. });
                commands.open.insert(number, Open { is_signal, ..Open::default() });
                Asked(self, number)
            };
            let taken = poll_fn(|context| {
                let mut commands = self.commands();
                match commands.open.get_mut(&asked.1) {
                    Some(Open { outcome: None, waker, .. }) => {
                        *waker = Some(KeptWaker::of(context));
                        Poll::Pending
                    }
                    _ => Poll::Ready(commands.open.remove(&asked.1).and_then(|open| open.outcome)),
                }
            });
            // Otherwise the code had set this wait aside, and its signal was given back.
            if let Some(outcome) = taken.await {
                return (asked.1, outcome);
            }
        }
    }

    /// Likewise for work that must be named if the code never receives its result.
    async fn ask_for_work<'a>(&self, command: impl FnMut(u32, Flags) -> Command<'a>) -> (u32, Outcome) {
        let (number, outcome) = self.ask(command).await;
        self.exchange().hand_over([number]);
        (number, outcome)
    }

    /// As [`run_chain`](Self::run_chain), but with the command's number for a position.
    pub(in crate::application) async fn ask_for_chain(
        self,
        built: Round,
        input: Outcome,
        mut steps: Vec<frames::Hop<'static>>,
    ) -> Result<(Option<u32>, Bytes), Failure> {
        self.begin_wait().await;
        let input = input?;
        if steps.is_empty() {
            return Ok((None, input));
        }
        self.check_cancelled()?;
        self.refuse_if(self.is_overtaken(built))?;
        let (input, scope) = (value(&input), self.exchange().retry.clone());
        let (number, outcome) = match scope {
            Some(scope) => Box::pin(self.ask_with_retries(input, steps, &scope)).await,
            None => {
                let chain = |number, flags| Command::Chain {
                    number,
                    flags,
                    input,
                    steps: std::mem::take(&mut steps),
                    retry: None,
                };
                self.ask_for_work(chain).await
            }
        };
        Ok((Some(number), outcome?))
    }

    /// Only the node has the input of a later step, so it makes all the tries of a chain that has several. And only the node can
    /// keep a retry without end out of the journal.
    async fn ask_with_retries(
        &self,
        input: Value<'_>,
        steps: Vec<frames::Hop<'_>>,
        scope: &RetryScope,
    ) -> (u32, Outcome) {
        scope.note_sent();
        let (round, mut tries) = (self.round(), scope.attempt.get());
        let retry = (steps.len() > 1 || scope.retry.is_endless()).then(|| tries_from(tries, scope.retry));
        let (number, outcome) = loop {
            let chain = |number, flags| Command::Chain { number, flags, input, steps: steps.clone(), retry };
            let (number, outcome) = self.ask_for_work(chain).await;
            if retry.is_some() || scope.standing.get() <= 1 || !outcome.as_ref().is_err_and(Failure::is_retryable) {
                break (number, outcome);
            }
            match self.pause_before_retry(scope.retry, tries).await {
                // After a compensation, what the attempt's earlier steps did may be gone.
                Ok(true) if self.round() == round => tries += 1,
                Ok(_) => break (number, outcome.map_err(Failure::for_good)),
                Err(failure) => break (number, Err(failure)),
            }
        };
        let is_retryable = outcome.as_ref().is_err_and(Failure::is_retryable);
        if retry.is_some() && is_retryable {
            scope.attempt.set(scope.retry.attempts);
        }
        // The node does not say how far a chain got before a final refusal.
        scope.note_answer(steps.len() > 1 && !is_retryable, &outcome);
        (number, outcome)
    }

    /// As [`run_child`](Self::run_child).
    pub(in crate::application) async fn ask_for_child(
        &self,
        built: Round,
        (name, id): (Text<'_>, &str),
        input: impl FnOnce() -> Outcome,
        purpose: Purpose,
    ) -> Result<(u32, Bytes), Failure> {
        self.prepare_to_ask(built).await?;
        let input = input()?;
        let (name, input) = (&*name, value(&input));
        let child = |number, flags| match purpose {
            Purpose::Start => Command::Spawn { number, flags, name: name.into(), id: id.into(), input },
            _ => Command::Child { number, flags, name: name.into(), id: id.into(), input },
        };
        self.ask_within_attempt(child).await
    }

    pub(in crate::application) async fn ask_to_signal(
        &self,
        built: Round,
        (name, id): (Text<'_>, &str),
        signal: &str,
        sent: Outcome,
    ) -> Result<(), Failure> {
        self.prepare_to_ask(built).await?;
        let sent = sent?;
        let (name, value) = (&*name, value(&sent));
        let command = |number, flags| Command::SendSignal {
            number,
            flags,
            name: name.into(),
            id: id.into(),
            signal: signal.into(),
            value,
        };
        self.ask_within_attempt(command).await.map(drop)
    }

    async fn prepare_to_ask(&self, built: Round) -> Result<(), Failure> {
        self.begin_wait().await;
        self.check_cancelled()?;
        self.refuse_if(self.is_overtaken(built))
    }

    /// For work that a retry around it must know of, and cannot try again by itself.
    async fn ask_within_attempt<'a>(
        &self,
        command: impl FnMut(u32, Flags) -> Command<'a>,
    ) -> Result<(u32, Bytes), Failure> {
        let scope = self.exchange().retry.clone();
        scope.iter().for_each(|scope| scope.note_sent());
        let (number, outcome) = self.ask_for_work(command).await;
        scope.iter().for_each(|scope| scope.note_answer(false, &outcome));
        Ok((number, outcome?))
    }

    /// Gives the number of the command, which is dropped to give the permit back.
    pub(in crate::application) async fn ask_for_permit(&self, name: &str, key: &str) -> Result<u32, Failure> {
        self.begin_wait().await;
        self.check_cancelled()?;
        let (number, outcome) =
            self.ask(|number, flags| Command::Acquire { number, flags, name: name.into(), key: key.into() }).await;
        outcome.map(|_| number)
    }

    pub(in crate::application) fn tell_of_view(&self, name: &str, shown: &[u8]) {
        let publish = Command::Publish { name: name.into(), value: value(shown) };
        self.commands().push(&publish);
    }

    pub(in crate::application) async fn ask_for_signal(&self, name: &str) -> Outcome {
        self.begin_wait().await;
        self.check_cancelled()?;
        let (number, outcome) = self.ask(|number, flags| Command::Signal { number, flags, name: name.into() }).await;
        let mut exchange = self.exchange();
        if exchange.branch.join_of_bare_side().is_some() {
            exchange.hand_over([number]);
        }
        outcome
    }

    pub(in crate::application) async fn ask_for_alarm(&self, time: WallTime) -> Result<(), Failure> {
        const LATEST_MS: u64 = (1 << 53) - 1;
        self.begin_wait().await;
        self.check_cancelled()?;
        let until_ms = time.div_ceil(MILLISECOND).min(LATEST_MS);
        self.ask(|number, flags| Command::Sleep { number, flags, until_ms }).await.1.map(drop)
    }

    pub(in crate::application) async fn ask_for_compensation(&self) -> Result<(), Failure> {
        let round = self.exchange().begin_round();
        let (named, covered) = self.commands().named_undos;
        if named > covered {
            self.exchange().rounds.latest_with_named_undos = round;
        }
        let (_, outcome) = self.ask(|number, _| Command::Compensate { number }).await;
        self.commands().named_undos.1 = named;
        let mut exchange = self.exchange();
        exchange.begin_round();
        outcome.map(drop).inspect_err(|failure| exchange.retry.iter().for_each(|retry| retry.note_failure(failure)))
    }

    pub(in crate::application) fn tell_of_undo(&self, name: Text, key: &str, input: &[u8]) {
        let undo = Command::Undo { name, key: key.into(), input: value(input) };
        self.exchange().renew_retries();
        let mut commands = self.commands();
        commands.push(&undo);
        commands.named_undos.0 += 1;
    }
}

/// What is left of a retry at this attempt.
fn tries_from(attempt: u32, retry: Retry) -> frames::Retry {
    let milliseconds = |span: std::time::Duration| span.as_micros().div_ceil(1_000).try_into().unwrap_or(u64::MAX);
    frames::Retry {
        attempts: NonZeroU32::MIN.saturating_add(retry.attempts.saturating_sub(if retry.is_endless() {
            0
        } else {
            attempt
        })),
        first_pause_ms: milliseconds(retry.pause_after(attempt)),
        longest_pause_ms: milliseconds(retry.longest_pause),
    }
}
