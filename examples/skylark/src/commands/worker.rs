//! `skylark worker`: the very code that a node would link, in a process of its own.

use tidewater::{Error, WorkerArgs, run_worker};

use crate::{
    application_with,
    gateway::{GatewayUrl, Gateways},
    workflows::checkout::Steps,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    worker: WorkerArgs,
    /// The payment gateway, or several with commas between them
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    gateway: Vec<GatewayUrl>,
    /// As for `up`
    #[arg(long)]
    await_steps: bool,
}

pub fn run(Arguments { worker, gateway, await_steps }: Arguments) -> Result<(), Error> {
    let steps = if await_steps { Steps::Awaited } else { Steps::Chained };
    run_worker(&worker, &application_with(steps, Gateways::new(gateway, None)))
}
