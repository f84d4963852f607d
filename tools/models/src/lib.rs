//! Small models of the parts of the protocol that no library gives us, searched exhaustively.
//!
//! - [`boots`]: how one node has one vote, though two processes run copies of its folder.
//! - [`calls`]: how an outside call passes from one leader to the next.
//! - [`founding`]: how empty disks found a new shard, and no other.
//! - [`hosts`]: how one node has one vote, though two hosts run it.
//! - [`init`]: how a cluster begins on an operator's order, and not again.
//! - [`log_once`]: how a shard recovers the steps that only another group has logged.
//! - [`rejoin`]: how a replica with a disk that may be old or empty earns back its vote.
//! - [`rollback`]: how shards decide speculative actions while leaders crash.
//!
//! Each can be run with one safeguard removed, and must then fail. The models share no code with the protocol, so a
//! change there needs a change here. `journal/model-checks.md` has the bounds, the findings and the omissions.

pub mod boots;
pub mod calls;
pub mod founding;
pub mod hosts;
pub mod init;
pub mod log_once;
pub mod rejoin;
pub mod rollback;
mod search;
