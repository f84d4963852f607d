//! What each method of [`Flow`] does in a worker.

use std::{cell::RefMut, future::poll_fn, iter::repeat, num::NonZeroU32, task::Poll};

use bytes::Bytes;

use super::{Commands, Open};
use crate::{
    Failure, Flow, MILLISECOND, Outcome, Purpose, Retry, WallTime,
    application::{
        branch::Branch,
        built_in::map::{Batch, MapSettings},
        compensation::Round,
        retry::RetryScope,
        signal::{Source, TakenSignal},
        wakers::KeptWaker,
    },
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
struct Asked<'a> {
    flow: &'a Flow,
    number: u32,
    has_undos: bool,
    polled_on: Branch,
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        if self.flow.commands().open.remove(&self.number).is_none() {
            return;
        }
        // The code keeps the effects of a chain that a race has only borrowed.
        if self.has_undos && self.polled_on.is_outlived(self.flow.round()) && self.flow.follows_v23() {
            self.flow.commands().lose(self.number);
        } else {
            self.flow.commands().give_up(self.number);
        }
    }
}

impl Flow {
    pub(in crate::application) fn commands(&self) -> RefMut<'_, Commands> {
        RefMut::map(self.exchange(), |exchange| exchange.in_worker.as_deref_mut().expect("the run is in a worker"))
    }

    pub(in crate::application) fn flags(&self) -> Flags {
        Flags { is_shielded: self.is_shielded, is_accounted_for: self.is_accounted_for, may_join: self.may_join }
    }

    /// Sends a command, and gives its number and its result.
    async fn ask<'a>(&self, mut command: impl FnMut(u32, Flags) -> Command<'a>) -> (u32, Outcome) {
        loop {
            let mut asked = {
                let number = self.commands().asked + 1;
                let asker = self.exchange().branch.clone();
                let (command, commands) = (command(number, self.flags()), &mut *self.commands());
                commands.asked = number;
                if let Command::Chain { steps, .. } = &command {
                    commands.receipts.before(number, steps, &asker).into_iter().for_each(|it| commands.push_note(it));
                }
                commands.push(&command);
                let is_signal = matches!(command, Command::Signal { .. });
                commands.open.insert(number, Open { is_signal, ..Open::default() });
                let has_undo = |frames::Hop(.., undo): &frames::Hop| undo.is_some();
                let has_undos = matches!(&command, Command::Chain { steps, .. } if steps.iter().any(has_undo));
                Asked { flow: self, number, has_undos, polled_on: Branch::default() }
            };
            let taken = poll_fn(|context| {
                asked.polled_on = self.exchange().branch.clone();
                let mut commands = self.commands();
                match commands.open.get_mut(&asked.number) {
                    Some(Open { outcome: None, waker, .. }) => {
                        *waker = Some(KeptWaker::of(context));
                        Poll::Pending
                    }
                    _ => Poll::Ready(commands.open.remove(&asked.number).and_then(|open| open.outcome)),
                }
            });
            // Otherwise the code had set this wait aside, and its signal was given back.
            if let Some(outcome) = taken.await {
                self.commands().undoable.extend((asked.has_undos && outcome.is_ok()).then_some(asked.number));
                return (asked.number, outcome);
            }
        }
    }

    /// Likewise for work that must be named if the code never receives its result.
    async fn ask_for_work<'a>(&self, command: impl FnMut(u32, Flags) -> Command<'a>) -> (u32, Outcome) {
        self.exchange().branch.forget_signals();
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
        self.refuse_if(self.overtaking(built))?;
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
    /// keep a retry without end out of a long journal.
    async fn ask_with_retries(
        &self,
        input: Value<'_>,
        steps: Vec<frames::Hop<'_>>,
        scope: &RetryScope,
    ) -> (u32, Outcome) {
        let tries = scope.attempt.get();
        let is_long = self.exchange().usage.is_long_with(input.as_str().len().saturating_mul(tries as usize));
        let is_in_place = || scope.retry.is_endless() && (is_long || scope.standing.get() > 0 || !self.follows_v23());
        let retry = (steps.len() > 1 || is_in_place()).then(|| tries_from(tries, scope.retry));
        scope.note_sent();
        let (number, outcome) = match retry {
            Some(_) => {
                self.ask_for_work(|number, flags| Command::Chain { number, flags, input, steps: steps.clone(), retry })
                    .await
            }
            None => {
                // Later tries have the same input, so the node may make those of a retry without end.
                let mut retries = [None]
                    .into_iter()
                    .chain(repeat(scope.retry.is_endless().then(|| tries_from(tries + 1, scope.retry))));
                let chain = |number, flags| Command::Chain {
                    number,
                    flags,
                    input,
                    steps: steps.clone(),
                    retry: retries.next().flatten(),
                };
                self.ask_until_taken(chain, scope, || true).await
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

    /// Asks for one step, and again where it stands if it is refused after other steps of the attempt.
    async fn ask_until_taken<'a>(
        &self,
        mut command: impl FnMut(u32, Flags) -> Command<'a>,
        scope: &RetryScope,
        may_go_on: impl Fn() -> bool,
    ) -> (u32, Outcome) {
        let (round, mut tries) = (self.round(), scope.attempt.get());
        loop {
            let (number, outcome) = self.ask_for_work(&mut command).await;
            if scope.standing.get() <= 1 || !outcome.as_ref().is_err_and(Failure::is_retryable) || !may_go_on() {
                break (number, outcome);
            }
            match self.pause_before_retry(scope.retry, tries).await {
                // After a compensation, what the attempt's earlier steps did may be gone.
                Ok(true) if self.round() == round => tries += 1,
                Ok(_) => break (number, outcome.map_err(Failure::for_good)),
                Err(failure) => break (number, Err(failure)),
            }
        }
    }

    /// As [`run_child`](Self::run_child).
    pub(in crate::application) async fn ask_for_child(
        &self,
        built: Round,
        (name, id): (Text<'_>, Option<&str>),
        input: impl FnOnce() -> Outcome,
        purpose: Purpose,
    ) -> Result<(u32, Bytes), Failure> {
        self.prepare_to_ask(built).await?;
        let input = input()?;
        let (name, input) = (&*name, value(&input));
        let child = |number, flags| match purpose {
            Purpose::Start => Command::Spawn { number, flags, name: name.into(), id: id.map(Into::into), input },
            _ => Command::Child { number, flags, name: name.into(), id: id.map(Into::into), input },
        };
        self.ask_within_attempt(child).await
    }

    /// As [`run_map`](Self::run_map).
    pub(in crate::application) async fn ask_for_map(&self, built: Round, map: (&Batch, MapSettings)) -> Outcome {
        self.prepare_to_ask(built).await?;
        let (batch, MapSettings { concurrency, retry, deadline_ms }) = map;
        let command = |number, flags| Command::Map {
            number,
            flags,
            name: batch.step.as_str().into(),
            items: batch.items.iter().map(|item| value(item)).collect(),
            keys: batch.keys.iter().map(|key| key.as_str().into()).collect(),
            concurrency,
            retry,
            deadline_ms,
        };
        Ok(self.ask_within_attempt(command).await?.1)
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
        let Some(scope) = self.exchange().retry.clone() else { return self.ask_for_work(command).await.1.map(drop) };
        scope.note_sent();
        let (_, outcome) = Box::pin(self.ask_until_taken(command, &scope, || self.follows_v23())).await;
        scope.note_answer(false, &outcome);
        outcome.map(drop)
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

    pub(in crate::application) fn tell_of_item(&self, item: &crate::Emitted) {
        self.commands().push(&Command::Emit { stream: item.stream.as_str().into(), value: value(&item.value) });
    }

    pub(in crate::application) fn tell_of_answer(&self, number: u32, answer: &crate::Answer) {
        self.commands().push(&match answer {
            crate::Answer::Replied(reply) => Command::Reply { number, value: value(reply) },
            crate::Answer::Refused(why) | crate::Answer::Unanswered(why) => {
                Command::Refuse { number, reason: why.as_str().into() }
            }
        });
    }

    pub(in crate::application) async fn ask_for_signal(&self, name: &str) -> Result<(u32, bytes::Bytes), Failure> {
        self.begin_wait().await;
        self.check_cancelled()?;
        let (number, outcome) = self.ask(|number, flags| Command::Signal { number, flags, name: name.into() }).await;
        let mut exchange = self.exchange();
        if let (Ok(value), Some(commands)) = (&outcome, &mut exchange.in_worker) {
            commands.signals.insert(number, TakenSignal::new(Source::Command(number), value));
            exchange.hand_over([number]);
        }
        outcome.map(|value| (number, value))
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
        if !std::mem::take(&mut self.commands().undoable).is_empty() {
            self.exchange().rounds.latest_with_undos = round;
        }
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
