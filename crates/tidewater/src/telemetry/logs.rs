//! A node's log, as text or as one JSON object a line.

use std::{
    env,
    io::{self, Write},
    panic,
};

use tidewater_node::text_log;
use tracing_subscriber::filter::LevelFilter;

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
    let level = env::var("TIDEWATER_LOG").ok().and_then(|level| level.parse().ok()).unwrap_or(LevelFilter::INFO);
    let logger = tracing_subscriber::fmt().with_writer(|| PrintableStderr).with_max_level(level).with_target(false);
    // Complaining about a log that cannot be written would panic, and a full disk must not do that.
    let logger = logger.log_internal_errors(false);
    if env::var("TIDEWATER_LOG_FORMAT").is_ok_and(|format| format == "json") {
        logger.json().flatten_event(true).try_init().ok();
    } else {
        logger.try_init().ok();
    }
}
