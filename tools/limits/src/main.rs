//! The program behind `tools/limits/shapes`: the usual commands for its [`application`], and [`drive`].

mod application;
mod drive;
mod prose;

use std::process::ExitCode;

use mimalloc::MiMalloc;
use tidewater::ThreadCached;

// SAFETY: it is the global allocator.
#[global_allocator]
static ALLOCATOR: ThreadCached<MiMalloc> = unsafe { ThreadCached::new(MiMalloc) };

fn main() -> anyhow::Result<ExitCode> {
    tidewater::keep_freed_memory();
    match &Vec::from_iter(std::env::args())[..] {
        [_, command, job] if command == "drive" => drive::run(&serde_json::from_str(job)?).map(|()| ExitCode::SUCCESS),
        _ => Ok(application::program().main()),
    }
}
