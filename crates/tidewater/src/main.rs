//! The server with no application in it. Workers bring its services.

use std::process::ExitCode;

use mimalloc::MiMalloc;
use tidewater::{Application, Program, ThreadCached};

// SAFETY: it is the global allocator.
#[global_allocator]
static ALLOCATOR: ThreadCached<MiMalloc> = unsafe { ThreadCached::new(MiMalloc) };

fn main() -> ExitCode {
    tidewater::keep_freed_memory();
    Program::new(Application::new()).main()
}
