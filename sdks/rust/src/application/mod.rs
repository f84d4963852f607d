//! What an application is written with: handlers, effects, workflows and state. None of it shows a tag.

mod answers;
mod branch;
mod built_in;
mod call_queue;
mod chain;
mod child;
mod child_ids;
mod child_twins;
mod compensation;
mod continuation;
mod current_call;
mod debts;
mod earlier_inputs;
mod effect;
mod execution;
mod failure;
mod failure_class;
mod flow;
mod forks;
mod gate;
mod giving_up;
mod handler;
mod in_worker;
mod inbox;
mod label;
mod lazy_list;
mod ledger;
mod leftovers;
mod limits;
mod linked;
mod losers;
mod overhead;
mod parallel;
mod patch;
mod permits;
mod plain_step;
#[doc(hidden)]
pub mod proxy;
mod question;
mod receipts;
mod refused_calls;
mod registry;
mod retry;
mod reversals;
mod route;
mod sent_values;
mod serial;
mod signal;
mod standing;
mod standing_marks;
mod state;
mod stream;
#[cfg(test)]
mod tests;
mod time;
#[allow(missing_docs, reason = "only the simulator reads it")]
mod transcript;
mod turns;
mod undo_inputs;
mod view;
mod wakers;
mod workflow;

pub use answers::{Answer, NewAnswer};
pub(crate) use branch::Relation;
pub use built_in::map::{FailedItem, Keyed, MAP_PART, MapOptions, Mappable, Mapped};
pub use built_in::starts::{START_IN_ORDER, Starts};
pub use built_in::{
    limits::{Conditions, DISPATCHER, FORFEIT, PERMIT_DEADLOCK, QUEUE_STEP},
    longest_sleep,
    message::WAKE,
};
pub use built_in::{
    limits::{LIMIT_QUEUES, Limit, LimitQueue, Limiter},
    message::{Envelope, RunMessage},
    schedules,
};
pub use call_queue::{CallQueue, queued};
pub use chain::{Chain, Step};
pub use child::{ChildStep, Purpose};
pub use child_ids::ChildId;
pub use continuation::Handover;
pub use current_call::{Call, OpenCalls};
pub use earlier_inputs::EarlierInputs;
pub use effect::{Effect, Idempotent, Outside, Unclear};
pub use execution::{Execution, UndosLeft};
pub use failure::Failure;
pub use failure::shorten;
pub use failure_class::FailureClass;
pub use flow::Command;
pub use flow::Flow;
pub use handler::Handler;
pub(crate) use handler::Pace;
pub use in_worker::{Deciding, WorkerRuns};
pub use inbox::{Awaitable, Occurrence};
pub use leftovers::list;
pub use leftovers::{Leftovers, SignalId};
pub use limits::{VALUE_BYTES, check_size};
pub use linked::LinkedCode;
pub use parallel::Either;
pub use permits::Permit;
pub use plain_step::{PlainFunction, PlainStep};
pub use question::{Asked, Question, question_in_signal, signal_of_question};
pub use registry::Application;
pub(crate) use registry::written_answer;
pub use retry::Retry;
pub use signal::Signal;
pub use standing_marks::StandingMarks;
pub use state::{Counter, Pool, State, Table};
pub use stream::{Emitted, Stream, emit, take_emitted};
pub use transcript::{Transcript, Use};
pub use view::View;
pub use workflow::Workflow;

pub use crate::row_key::KEY_BYTES;
use crate::{BUILT_IN_SERVICE, Value};
