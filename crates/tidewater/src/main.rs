//! The server with no application in it. Workers bring its services.

mod simulate;

use std::process::ExitCode;

use mimalloc::MiMalloc;
use tidewater::{Application, Error, Program, ThreadCached};

// SAFETY: it is the global allocator.
#[global_allocator]
static ALLOCATOR: ThreadCached<MiMalloc> = unsafe { ThreadCached::new(MiMalloc) };

fn main() -> ExitCode {
    // Only the SDKs' testing kits use it, and an application's own program has no need to carry the simulator.
    if std::env::args_os().nth(1).is_some_and(|command| command == "simulate") {
        return simulate::run().map_err(Error::System).map_or_else(|error| error.report(), |()| ExitCode::SUCCESS);
    }
    tidewater::keep_freed_memory();
    Program::new(Application::new()).main()
}
