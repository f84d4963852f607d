//! How a handler or a workflow says no.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{FailureClass, child_twins::Undone};
use crate::{
    CallKey, Value,
    door::{self, Guarded},
    frames::{self, FailureKind},
    value,
};

/// A reason goes into journals, endings and listings, and often quotes a value of any size.
const REASON_BYTES: usize = 4 << 10;

/// Begins the reason of work that the runtime has refused to send.
pub(super) const NOT_SENT: &str = "not sent: ";
/// Likewise, in the SDKs for Python and TypeScript.
pub(super) const NOT_SENT_BY_SDK: &str = "not sent, since an undo";

/// A refusal. It is remembered like any result, and stops a chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
#[serde(from = "Stored", into = "Stored")]
pub struct Failure {
    reason: Box<str>,
    keeps_writes: bool,
    kind: Kind,
    pub(super) class: Option<Box<FailureClass>>,
}

/// Earlier releases stored these fields and no other, so a class travels inside the kind.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Failure")]
struct Stored {
    reason: Box<str>,
    keeps_writes: bool,
    kind: Kind,
}

impl From<Failure> for Stored {
    fn from(Failure { reason, keeps_writes, kind, class }: Failure) -> Stored {
        let kind = if let Some(class) = class { Kind::Classed(Box::new((kind, class))) } else { kind };
        Stored { reason, keeps_writes, kind }
    }
}

impl From<Stored> for Failure {
    fn from(Stored { reason, keeps_writes, kind }: Stored) -> Failure {
        let (kind, class) = if let Kind::Classed(inner) = kind { (inner.0, Some(inner.1)) } else { (kind, None) };
        Failure { reason, keeps_writes, kind, class }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Terminal,
    Defect,
    Retryable,
    Cancelled,
    OverLimit,
    InDoubt,
    Killed,
    DefectAfterCall,
    OverLimitAfterCall,
    /// A retryable refusal of a step that was not its chain's first, with that step's input. Code sees it as terminal.
    HalfDone(Box<Bytes>),
    /// A child has succeeded with this output, and has left something behind. The parent's code sees only the output.
    DoneInDoubt(Box<Bytes>),
    /// A retryable refusal of a step that may yet be run again under the same id. No code sees it.
    Provisional,
    /// A run was cancelled after work that has no undo.
    CancelledInDoubt,
    /// How a cancelled run ends if it has sent undos, of which its parent must know. No code and no client sees it.
    AfterUndos(Box<(Kind, Undone)>),
    /// An idempotent call's refusal, with the key for the next try. `None` asks for a new key. No workflow's code sees it.
    WithNextKey(Box<(Kind, Option<CallKey>)>),
    /// Only in a [`Stored`] failure.
    Classed(Box<(Kind, Box<FailureClass>)>),
}

impl Failure {
    /// A final refusal, which drops whatever the handler wrote. A reason is cut short at 4 KiB.
    pub fn new(reason: impl Into<String>) -> Failure {
        let reason = shorten(reason.into(), REASON_BYTES).into();
        Failure { reason, keeps_writes: false, kind: Kind::Terminal, class: None }
    }

    /// A refusal that may pass, so that [`Flow::retry`](super::Flow::retry) tries again.
    pub fn retryable(reason: impl Into<String>) -> Failure {
        Failure { kind: Kind::Retryable, ..Failure::new(reason) }
    }

    /// Gives the next try of an [idempotent](super::Idempotent) call a new key. Without this, it has the refused call's.
    ///
    /// Use it only if the external system has said that it did nothing, and would give that key the same refusal again.
    pub fn with_new_key(self) -> Failure {
        if self.is_retryable() { self.with_next_key(None) } else { self }
    }

    /// Keeps the handler's writes, for a refusal that must itself be recorded, such as a declined card.
    pub fn keeping_writes(self) -> Failure {
        Failure { keeps_writes: true, ..self }
    }

    /// The words that it was made with.
    pub fn reason(&self) -> &str {
        &self.reason
    }

    /// Whether the code is at fault: it panicked, was given a value of another type, or made one that cannot be
    /// encoded.
    pub fn is_defect(&self) -> bool {
        matches!(self.kind(), Kind::Defect | Kind::DefectAfterCall)
    }

    /// Whether the same step may succeed if it is tried again. It is false for a chain of which some steps have succeeded,
    /// since sending that again would repeat them.
    pub fn is_retryable(&self) -> bool {
        *self.kind() == Kind::Retryable
    }

    /// Whether the workflow, or a child of it, was cancelled.
    pub fn is_cancelled(&self) -> bool {
        matches!(self.kind(), Kind::Cancelled | Kind::CancelledInDoubt)
    }

    /// Whether a value was too large, or a run did more than one run may.
    pub fn is_over_limit(&self) -> bool {
        matches!(self.kind(), Kind::OverLimit | Kind::OverLimitAfterCall)
    }

    /// Whether something may have been done all the same: an effect gave up, its answer could not be recorded, or a
    /// workflow could not undo its steps.
    pub fn is_in_doubt(&self) -> bool {
        matches!(
            self.kind(),
            Kind::InDoubt
                | Kind::DefectAfterCall
                | Kind::OverLimitAfterCall
                | Kind::DoneInDoubt(_)
                | Kind::CancelledInDoubt
        )
    }

    /// Whether an operator killed the workflow, or a child of it. The reason says what was left behind.
    pub fn is_killed(&self) -> bool {
        *self.kind() == Kind::Killed
    }

    #[doc(hidden)]
    pub fn in_doubt(reason: impl Into<String>) -> Failure {
        Failure { kind: Kind::InDoubt, ..Failure::new(reason) }
    }

    /// Its reason is not cut short, since it lists what an operator must mend.
    #[doc(hidden)]
    pub fn killed(reason: String) -> Failure {
        Failure { reason: reason.into(), keeps_writes: false, kind: Kind::Killed, class: None }
    }

    /// The outcome of a step that was closed before it ran. No workflow's code sees it.
    #[doc(hidden)]
    pub fn recalled() -> Failure {
        Failure::killed("its run was killed before it ran".into())
    }

    #[doc(hidden)]
    pub fn over_limit(reason: impl Into<String>) -> Failure {
        Failure { kind: Kind::OverLimit, ..Failure::new(reason) }
    }

    #[doc(hidden)]
    pub fn cancelled() -> Failure {
        Failure { kind: Kind::Cancelled, ..Failure::new("cancelled") }
    }

    #[doc(hidden)]
    pub fn defect(reason: impl Into<String>) -> Failure {
        Failure { kind: Kind::Defect, ..Failure::new(reason) }
    }

    pub(super) fn not_sent(why: &str) -> Failure {
        Failure::new([NOT_SENT, why].concat())
    }

    /// For the failure of a step that was given this `input` by the step before it.
    #[doc(hidden)]
    pub fn part_way(self, input: &Bytes) -> Failure {
        if self.is_retryable() { self.with_kind(Kind::HalfDone(Box::new(input.clone()))) } else { self }
    }

    /// The input from which a chain that was refused [part of the way](Self::part_way) may go on.
    pub(crate) fn input_to_resume(&self) -> Option<&Bytes> {
        if let Kind::HalfDone(input) = self.kind() { Some(input) } else { None }
    }

    /// How a parent is told of a child's success, if that child's ending lists work that may still stand.
    #[doc(hidden)]
    pub fn done_in_doubt(output: Bytes) -> Failure {
        Failure { kind: Kind::DoneInDoubt(Box::new(output)), ..Failure::new("it has succeeded, with leftovers") }
    }

    /// Takes a [`done_in_doubt`](Self::done_in_doubt) for the success that it is.
    #[doc(hidden)]
    pub fn into_output(self) -> Result<Bytes, Failure> {
        if let Kind::DoneInDoubt(output) = self.kind { Ok(*output) } else { Err(self) }
    }

    fn kind(&self) -> &Kind {
        let kind = if let Kind::AfterUndos(inner) = &self.kind { &inner.0 } else { &self.kind };
        if let Kind::WithNextKey(inner) = kind { &inner.0 } else { kind }
    }

    pub(super) fn with_reason(self, reason: String) -> Failure {
        Failure { reason: reason.into(), ..self }
    }

    /// Keeps the key for the next try.
    fn with_kind(mut self, kind: Kind) -> Failure {
        match &mut self.kind {
            Kind::WithNextKey(inner) => inner.0 = kind,
            plain => *plain = kind,
        }
        self
    }

    fn with_next_key(mut self, key: Option<CallKey>) -> Failure {
        self.take_next_key();
        Failure { kind: Kind::WithNextKey(Box::new((self.kind, key))), ..self }
    }

    fn asks_for_new_key(&self) -> bool {
        matches!(&self.kind, Kind::WithNextKey(inner) if inner.1.is_none())
    }

    /// For the failure of an idempotent call that had this key.
    #[doc(hidden)]
    pub fn passing_on(self, key: CallKey) -> Failure {
        if self.is_retryable() && !self.asks_for_new_key() { self.with_next_key(Some(key)) } else { self }
    }

    /// Removes the idempotency key that the next try should have, if it is not to have a new one.
    #[doc(hidden)]
    pub fn take_next_key(&mut self) -> Option<CallKey> {
        let Kind::WithNextKey(inner) = &mut self.kind else { return None };
        let key = inner.1.take();
        self.kind = inner.0.clone();
        key
    }

    /// For a run's own failure. Runtime version 22 cannot read it.
    pub(super) fn after_undos(self, undone: Undone) -> Failure {
        if undone.keys.is_empty() {
            self
        } else {
            Failure { kind: Kind::AfterUndos(Box::new((self.kind, undone))), ..self }
        }
    }

    pub(super) fn take_undone(&mut self) -> Option<Undone> {
        let Kind::AfterUndos(inner) = &mut self.kind else { return None };
        let undone = std::mem::take(&mut inner.1);
        self.kind = inner.0.clone();
        Some(undone)
    }

    /// A run's failure, without what only its parent's books need.
    #[doc(hidden)]
    pub fn for_client(mut self) -> Failure {
        self.take_undone();
        self
    }

    /// For a journal that has no room for values.
    pub(crate) fn without_value(self) -> Failure {
        match self.kind() {
            Kind::HalfDone(_) => self.for_good(),
            Kind::DoneInDoubt(_) => Failure::done_in_doubt(Bytes::new()),
            _ => self,
        }
    }

    /// As the step itself gave it.
    #[doc(hidden)]
    pub fn of_step(self) -> Failure {
        if self.input_to_resume().is_some() || self.is_provisional() { self.with_kind(Kind::Retryable) } else { self }
    }

    /// For the failure of a step that is being tried again in place.
    #[doc(hidden)]
    pub fn provisionally(self) -> Failure {
        if self.is_retryable() { self.with_kind(Kind::Provisional) } else { self }
    }

    #[doc(hidden)]
    pub fn is_provisional(&self) -> bool {
        *self.kind() == Kind::Provisional
    }

    /// The same refusal, but one that nobody should try again.
    pub(crate) fn for_good(self) -> Failure {
        let may_pass = matches!(self.kind(), Kind::Retryable | Kind::HalfDone(_));
        if may_pass && !matches!(self.kind, Kind::AfterUndos(_)) {
            Failure { kind: Kind::Terminal, ..self }
        } else {
            self
        }
    }

    /// Whether this passes on a failure that had this reason, as it is or with more words around it.
    pub(crate) fn quotes(&self, reason: &str) -> bool {
        if reason.is_empty() { self.reason.is_empty() } else { self.reason.contains(reason) }
    }

    pub(crate) fn size(&self) -> usize {
        let value = if let Kind::HalfDone(value) | Kind::DoneInDoubt(value) = self.kind() { value.len() } else { 0 };
        self.reason.len() + value + self.class().map_or(0, FailureClass::size)
    }

    /// Too late to say that the step did not happen.
    #[doc(hidden)]
    pub fn after_call(self) -> Failure {
        let kind = match self.kind {
            Kind::Defect => Kind::DefectAfterCall,
            Kind::OverLimit => Kind::OverLimitAfterCall,
            _ => return self,
        };
        let reason = format!("the outside has answered, and may have acted, but that cannot be recorded: {self}");
        Failure { kind, ..Failure::new(reason) }
    }

    /// Adds the lists of what a run has left behind, if there are any. It then must not pass for a clean refusal or
    /// cancellation, after which a parent or a client would do the work again.
    #[doc(hidden)]
    pub fn leaving(mut self, lists: &str, has_defect: bool) -> Failure {
        let kind = match self.kind() {
            _ if lists.is_empty() => return self,
            Kind::Defect | Kind::DefectAfterCall => Kind::DefectAfterCall,
            Kind::OverLimit | Kind::OverLimitAfterCall => Kind::OverLimitAfterCall,
            Kind::Killed => Kind::Killed,
            _ if has_defect => Kind::DefectAfterCall,
            _ => Kind::InDoubt,
        };
        let undone = self.take_undone().unwrap_or_default();
        let own = shorten(self.reason.into(), REASON_BYTES);
        let reason = format!("{}.{lists}", own.trim_end_matches('.')).into();
        Failure { reason, keeps_writes: false, kind, class: self.class }.after_undos(undone)
    }

    /// For a cancellation that [`leaving`](Self::leaving) has put in doubt. Runtime version 22 cannot read it.
    pub(super) fn still_cancelled(self) -> Failure {
        if self.is_in_doubt() { Failure { kind: Kind::CancelledInDoubt, ..self } } else { self }
    }

    #[doc(hidden)]
    pub fn keeps_writes(&self) -> bool {
        self.keeps_writes
    }

    /// As a worker is told of it, or tells of it.
    pub(crate) fn to_frame(&self) -> frames::Failure<'_> {
        let kind = match self.kind() {
            Kind::Terminal | Kind::InDoubt | Kind::HalfDone(_) | Kind::DoneInDoubt(_) => FailureKind::Terminal,
            Kind::AfterUndos(_) | Kind::WithNextKey(_) | Kind::Classed(_) => FailureKind::Terminal,
            Kind::Retryable | Kind::Provisional => FailureKind::Retryable,
            Kind::Defect | Kind::DefectAfterCall => FailureKind::Defect,
            Kind::Cancelled | Kind::CancelledInDoubt => FailureKind::Cancelled,
            Kind::OverLimit | Kind::OverLimitAfterCall => FailureKind::OverLimit,
            Kind::Killed => FailureKind::Killed,
        };
        let (in_doubt, keep_writes) = (self.is_in_doubt(), self.keeps_writes);
        let (new_key, class) = (self.asks_for_new_key(), self.class().and_then(FailureClass::to_frame));
        frames::Failure { kind, reason: self.reason().into(), in_doubt, keep_writes, new_key, class }
    }
}

#[doc(hidden)]
impl From<frames::Failure<'_>> for Failure {
    fn from(frames::Failure { kind, reason, in_doubt, keep_writes, new_key, class }: frames::Failure) -> Failure {
        let kind = match (kind, in_doubt) {
            (FailureKind::Killed, _) => Kind::Killed,
            (FailureKind::Defect, true) => Kind::DefectAfterCall,
            (FailureKind::OverLimit, true) => Kind::OverLimitAfterCall,
            (_, true) => Kind::InDoubt,
            (FailureKind::Terminal, false) => Kind::Terminal,
            (FailureKind::Retryable, false) => Kind::Retryable,
            (FailureKind::Defect, false) => Kind::Defect,
            (FailureKind::Cancelled, false) => Kind::Cancelled,
            (FailureKind::OverLimit, false) => Kind::OverLimit,
        };
        let failure = Failure { kind, keeps_writes: keep_writes, ..Failure::new(reason.0) };
        let failure = if failure.is_still_open() { failure.still_cancelled() } else { failure };
        let failure = match class {
            Some(class) => failure.with_class_as_written(class.names.iter().map(|it| &**it), class.data.as_str()),
            None => failure,
        };
        if new_key { failure.with_new_key() } else { failure }
    }
}

#[doc(hidden)]
pub fn shorten(text: String, most_bytes: usize) -> String {
    if text.len() <= most_bytes {
        return text;
    }
    format!("{}…", &text[..text.floor_char_boundary(most_bytes - '…'.len_utf8())])
}

pub(crate) fn encode<T: Value>(value: &T) -> Result<Bytes, Failure> {
    value::encode(value).map_err(|error| Failure::defect(error.to_string()))
}

pub(crate) fn encode_from_client<T: Value>(value: &T) -> Result<Bytes, Failure> {
    value::encode_from_client(value).map_err(|error| Failure::defect(error.to_string()))
}

/// For what the application's code returns, which may panic both in being encoded and in being dropped.
#[inline]
pub(crate) fn encode_and_drop<T: Value>(value: T) -> Result<Bytes, Failure> {
    Guarded::new(value).with(value::encode_output)?.map_err(|error| Failure::defect(error.to_string()))
}

/// For the result of a step or child that has succeeded. A failure would tell the code that nothing was done, so one
/// that cannot be read pauses the run, until a build that can read it takes over.
pub(crate) fn decode_result<T: Value>(bytes: &[u8], position: u32, reader: Option<&super::Flow>) -> T {
    reader.map_or_else(|| value::decode_stored(bytes), |flow| flow.decode_sent(bytes)).unwrap_or_else(|error| {
        door::pass_on(Failure::defect(format!("step {position} has succeeded, but its result is {error}")))
    })
}

pub(crate) fn decode<T: Value>(bytes: &[u8]) -> Result<T, Failure> {
    value::decode(bytes).map_err(|error| Failure::defect(error.to_string()))
}
