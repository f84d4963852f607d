//! The designs that Skylark was measured against. Each is chosen by an environment variable that every node inherits.

use std::{env, sync::LazyLock};

/// The workflow calls each step and waits for it, instead of sending one chain.
pub static CALLS: LazyLock<bool> = LazyLock::new(|| env::var_os("SKYLARK_CALLS").is_some());

/// Seats, rooms and cars are counted in ordinary rows, instead of in escrow.
pub static PLAIN_ROWS: LazyLock<bool> = LazyLock::new(|| env::var_os("SKYLARK_PLAIN_ROWS").is_some());
