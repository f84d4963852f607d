//! Calls to the world outside, which cannot be rolled back.

use std::time::Duration;

use super::{Failure, State, Value, shorten};
use crate::{HandlerId, labels::TEXT_BYTES};

/// A step that calls outside, only when everything it depends on is durable: at most once with an [`Outside`], or
/// until it is answered with an [`Idempotent`] one.
///
/// `record` then runs like a handler, with the step's input and the outside's answer.
pub struct Effect<Input, Answer, Output> {
    pub(crate) id: HandlerId,
    pub(crate) service: &'static str,
    pub(crate) name: &'static str,
    pub(crate) record: fn(&mut State, Input, Answer) -> Result<Output, Failure>,
    pub(crate) has_small_results: bool,
}

impl<Input: Value, Answer: Value, Output: Value> Effect<Input, Answer, Output> {
    /// Declares an effect. Its function records the outside's answer, and gives the step's result.
    pub const fn new(
        service: &'static str,
        name: &'static str,
        record: fn(&mut State, Input, Answer) -> Result<Output, Failure>,
    ) -> Self {
        // A type that owns nothing elsewhere is no larger than it looks.
        let has_small_results = !std::mem::needs_drop::<Output>() && size_of::<Output>() <= 256;
        Effect { id: HandlerId::of(service, name), service, name, record, has_small_results }
    }

    /// Says that its results have a few KiB at most. Otherwise, if their type could hold more, a new leader makes only
    /// as many calls as it has memory for the largest results, until the first answer has come.
    pub const fn with_small_results(self) -> Self {
        Effect { has_small_results: true, ..self }
    }

    /// What messages and logs call it. It follows from the service and the name.
    pub const fn id(&self) -> HandlerId {
        self.id
    }
}

/// It is not known whether the outside acted. Make one with [`Unclear::because`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", cause.as_deref().unwrap_or("the external system gave no clear answer"))]
pub struct Unclear {
    cause: Option<String>,
}

/// An [`Unclear`](struct@Unclear) that gives no cause.
#[expect(non_upper_case_globals, reason = "it is written as `Err(Unclear)`")]
pub const Unclear: Unclear = Unclear { cause: None };

impl Unclear {
    /// Operators see the first 200 bytes of the cause in the log, in `status` and in the run's history, so it must hold no
    /// secret.
    pub fn because(cause: impl ToString) -> Unclear {
        Unclear { cause: Some(shorten(cause.to_string(), TEXT_BYTES)) }
    }

    /// For a host that has dropped a call.
    #[doc(hidden)]
    pub fn after(time_limit: Duration) -> Unclear {
        Unclear::because(format_args!("the call passed its time limit of {time_limit:?}"))
    }
}

/// The outside half of an [`Effect`]. It must not block its thread, which all of a node's calls share.
pub trait Outside<Input, Answer>: Send + Sync + 'static {
    /// Runs at most once for a step. It must not retry by itself. If it may have to wait before it can send, it
    /// should do so in [`queued`](crate::queued).
    fn call(&self, input: Input) -> impl Future<Output = Result<Answer, Unclear>> + Send;

    /// Runs, as often as it takes, when `call` may or may not have happened. If the call has not arrived, this must
    /// make the outside refuse it from now on, because a paused node may still send it.
    fn resolve(&self, input: Input) -> impl Future<Output = Result<Answer, Unclear>> + Send;

    /// Runs in place of `resolve` if the cluster was restored from a backup, and the run may have got further in the one
    /// that was lost. Any call that arrived may then have had **another input**: from another request with the same id,
    /// or at another price. The runtime has ruled that out only as far as the operator's list says what was called.
    /// If the outside can compare, give its answer only if it is known to be to this input.
    ///
    /// An `Outside` that wraps another must pass this on too.
    fn resolve_after_restore(&self, input: Input) -> impl Future<Output = Result<Answer, Unclear>> + Send {
        self.resolve(input)
    }

    /// What to record if the operator's list shows that the lost cluster called with another input. The outside is then
    /// not asked. By default nothing is recorded, and the step fails [in doubt](Failure::is_in_doubt).
    fn answer_to_other_terms(&self) -> Option<Answer> {
        None
    }

    /// A `call` or a `resolve` that takes longer is dropped, and is unclear. By default the limit is a minute, and
    /// doubles each time that it is reached, so that any outside that answers is heard in the end.
    fn time_limit(&self) -> Option<Duration> {
        None
    }
}

/// The outside half of an [`Effect`] whose other side drops repeated calls by a key.
pub trait Idempotent<Input, Answer>: Send + Sync + 'static {
    /// Runs, with the same key and input, until it gives an answer. After a retryable failure, the run's next call with the
    /// same step key and input has this key too, unless that failure was [`with_new_key`](Failure::with_new_key). No other
    /// step in the cluster's life has it.
    fn call(&self, key: String, input: Input) -> impl Future<Output = Result<Answer, Unclear>> + Send;

    /// An attempt that takes longer is dropped, and is unclear. The default is as in [`Outside::time_limit`].
    fn time_limit(&self) -> Option<Duration> {
        None
    }

    /// After this many unclear answers, the step fails [in doubt](Failure::is_in_doubt). A new leader counts afresh.
    fn attempts(&self) -> Option<u32> {
        None
    }

    /// No attempt begins later than this after the step reached its shard, and the step fails instead. One that is
    /// under way is waited for. A new leader starts the time again, unless attempts are failing already.
    fn deadline(&self) -> Option<Duration> {
        None
    }

    /// A run that begins after a restore may be doing again what the lost cluster did, under keys that were lost with it.
    /// If the operator has listed it, this step fails [in doubt](Failure::is_in_doubt) without a call. Say `true` to have
    /// it called, if a repeat under a new key does no harm, or if the outside drops repeats by something in the input.
    fn may_repeat_after_restore(&self) -> bool {
        false
    }

    /// Say `true` to have the call dropped once its run no longer waits for it, as a [`PlainStep`](super::PlainStep)'s is. The
    /// run then ends without it, and names it as still open. The call can also use [`Call::current`](super::Call::current).
    fn is_interruptible(&self) -> bool {
        false
    }
}
