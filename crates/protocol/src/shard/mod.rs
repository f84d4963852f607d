//! One incarnation of a shard: it runs actions against memory and passes their results on before they are saved.
//!
//! Each part keeps its state to itself, and is lent the others that it needs, so a signature says what a call may
//! touch.
//!
//! | part | owns | changes | reads |
//! |---|---|---|---|
//! | [`leader`] | the parts below, and the work that is held back | all of them, by dispatching | |
//! | [`split`] | the open slots, and a copy under way | executor, workflows, effects | |
//! | [`watermarks`] | those heard and not logged yet | executor | effects |
//! | [`kills`] | who has yet to hear of abandoned runs | executor | workflows |
//! | [`recall`] | nothing | executor, effects | split, workflows |
//! | [`backup`] | a hold, and a capture | executor | |
//! | [`workflows`] | the live runs, their alarms, the shard's age, their [`admission`] | executor | |
//! | [`effects`] | the open outside calls, and their backlog | executor | |
//! | [`executor`] | the state machine, the open log entry, the barrier | | |
//!
//! All of it but the state machine and the [`PastCalls`] is dropped when the incarnation ends.

mod admission;
mod backup;
mod batch;
mod chain;
mod effects;
mod executor;
mod kills;
mod leader;
mod lifetimes;
mod queue;
mod recall;
mod refusals;
mod split;
mod watermarks;
mod workflows;

pub use self::{
    effects::PastCalls, executor::ResultBytes, kills::Round, leader::Leader, refusals::Unsupported,
    split::SplitMessage, workflows::Subscription,
};
pub use workflows::LargeEndings;
pub use workflows::{AskedChain, Build, Reread, digest_of};
