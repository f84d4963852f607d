//! The signals that stop a node.

use std::{io, thread, time::Duration};

use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};
use tidewater_node::{Stop, text_log};

/// A stop may rightly take minutes, so whoever waits for it cannot tell that the node is stuck. The node can.
const LONGEST_TURN: Duration = Duration::from_secs(5);
const PATIENCE_WITH_THE_LOG: Duration = Duration::from_secs(2);

/// SIGINT stops a node too, and gives no notice, since whoever presses Ctrl-C is waiting. The `signs_of_life` are those of the thread that reads `stop`.
pub fn on_signal(stop: &Stop, signs_of_life: impl Fn() -> u64 + Send + 'static) -> io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    signal_hook::flag::register(SIGINT, stop.is_without_notice.clone())?;
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, stop.is_asked.clone())?;
    }
    let watch = move || {
        signals.forever().next();
        let mut seen = None;
        while seen.replace(signs_of_life()) != seen {
            thread::sleep(LONGEST_TURN);
        }
        tracing::warn!("stopping without a handover, since the main thread is stuck");
        flush_log();
        end()
    };
    thread::Builder::new().name("stopping".into()).spawn(watch).map(drop)
}

/// Call it before the process ends or starts anew.
pub fn flush_log() {
    text_log::flush(PATIENCE_WITH_THE_LOG);
}

/// Returns only if the process could not be ended.
pub fn end() -> io::Error {
    signal_hook::low_level::emulate_default_handler(SIGTERM).expect_err("SIGTERM ends it")
}
