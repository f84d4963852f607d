//! A node's log, as text or as one JSON object a line.

use std::{
    env,
    io::{self, Write},
    panic,
};

use tidewater_node::text_log;
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    prelude::*,
};

use crate::printable::printable;

/// Logs are read on terminals too, and a reason for a pause may quote a client. It is given a whole line at a time.
struct PrintableStderr;

impl Write for PrintableStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        text_log::write(printable(&String::from_utf8_lossy(line)));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A panic's message may quote a client too. One that is plain goes to the earlier hook, which may add a backtrace.
fn write_out_panics() {
    let earlier = panic::take_hook();
    panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(message) if printable(message) != message => {
            io::stderr().write_all(printable(&format!("{panic}\n")).as_bytes()).ok();
        }
        _ => earlier(panic),
    }));
}

/// An application that has set up its own logging keeps it.
pub fn start_logging() {
    write_out_panics();
    let asked = env::var("TIDEWATER_LOG").unwrap_or_default();
    let level = level_named(&asked).unwrap_or(LevelFilter::INFO);
    let logger = tracing_subscriber::fmt().with_writer(|| PrintableStderr).with_max_level(level).with_target(false);
    // Complaining about a log that cannot be written would panic, and a full disk must not do that.
    let logger = logger.log_internal_errors(false);
    if env::var("TIDEWATER_LOG_FORMAT").is_ok_and(|format| format.trim().eq_ignore_ascii_case("json")) {
        logger.json().flatten_event(true).finish().with(without_noise(level)).try_init().ok();
    } else {
        logger.finish().with(without_noise(level)).try_init().ok();
    }
    if level_named(&asked).is_none() {
        tracing::warn!("TIDEWATER_LOG is {asked:?}, which is none of error, warn, info, debug and trace; using info");
    }
}

/// `h2` warns of each answer to a PING that it did not send itself. The ingress sends its own, and any client can make up such answers.
fn without_noise(level: LevelFilter) -> Targets {
    Targets::new().with_default(level).with_target("h2::proto::ping_pong", LevelFilter::OFF)
}

/// An empty variable counts as one that is not set.
fn level_named(text: &str) -> Option<LevelFilter> {
    if text.trim().is_empty() { Some(LevelFilter::INFO) } else { text.trim().parse().ok() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_level_is_the_default_and_an_unknown_one_is_noticed() {
        let levels = ["", "warn\r", "warning"].map(level_named);
        assert_eq!(levels, [Some(LevelFilter::INFO), Some(LevelFilter::WARN), None]);
    }
}
