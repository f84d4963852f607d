//! `skylark node`: the library's node, with Skylark's code and routes.

use tidewater::{Error, NodeArgs, run_node};

use crate::{
    api::Api,
    application_with,
    gateway::{GatewayUrl, Gateways},
    workflows::checkout::Steps,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArgs,
    /// The payment gateway, or several with commas between them
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    gateway: Vec<GatewayUrl>,
    /// As for `up`
    #[arg(long)]
    await_steps: bool,
    /// Run none of the services' code, and leave it to workers
    #[arg(long)]
    remote: bool,
}

pub fn run(Arguments { node, gateway, await_steps, remote }: Arguments) -> Result<(), Error> {
    let gateways = Gateways::new(gateway, Some(node.machine_address()?));
    let steps = if await_steps { Steps::Awaited } else { Steps::Chained };
    let application = application_with(steps, gateways);
    run_node(&node, if remote { application.all_remote() } else { application }, Api)
}
