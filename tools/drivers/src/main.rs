//! The `skylark` program.

use std::process::ExitCode;

use clap::Parser;
use mimalloc::MiMalloc;
use skylark::{commands, layout};
use skylark_drivers::DriverCommand;
use tidewater::{OperatorCommand, ThreadCached};

// SAFETY: it is the global allocator.
#[global_allocator]
static ALLOCATOR: ThreadCached<MiMalloc> = unsafe { ThreadCached::new(MiMalloc) };

/// A travel checkout across nine services, on Tidewater.
#[derive(Parser)]
#[command(name = "skylark", version)]
enum Command {
    /// Start a cluster, or resume one, and look after it until it is stopped
    Up(commands::up::Arguments),
    /// Run one node of a cluster that `up` prepared
    Node(commands::node::Arguments),
    /// Serve some of the services to a cluster, as `up --workers rust` does
    Worker(commands::worker::Arguments),
    /// Run the fake payment gateway
    Gateway(commands::gateway::Arguments),
    #[command(flatten)]
    Driver(DriverCommand),
    #[command(flatten)]
    Operator(OperatorCommand),
}

fn main() -> ExitCode {
    tidewater::keep_freed_memory();
    // The gateway and the drivers hold thousands of connections. If this fails, there is only less room for them.
    tidewater::make_room_for_files().ok();
    match run(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => match error.downcast_ref::<tidewater::Error>() {
            Some(error) => error.report(),
            None => {
                eprintln!("error: {error:#}");
                ExitCode::FAILURE
            }
        },
    }
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up(arguments) => Ok(commands::up::run(arguments)?),
        Command::Node(arguments) => Ok(commands::node::run(arguments)?),
        Command::Worker(arguments) => Ok(commands::worker::run(arguments)?),
        Command::Gateway(arguments) => commands::gateway::run(arguments),
        Command::Driver(command) => command.run(),
        Command::Operator(command) => Ok(command.run(&layout::plan_for_this_host())?),
    }
}
