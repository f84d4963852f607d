//! `skylark up`: the library's `up`, with a payment gateway.

use std::{fs, path::Path};

use tidewater::{Error, Outside, Unclear, Up, UpArgs};

use super::{worker_cores, worker_programs::WorkerFlags};
use crate::{
    application,
    gateway::{Charge, ChargeStatus, GatewayUrl},
    layout,
};

/// On one host Skylark shows what speculation gains on slow disks, so it asks for a delay that the library never adds.
const FLUSH_MS_ON_ONE_HOST: u64 = 8;

#[derive(clap::Args)]
#[command(mut_arg("flush_ms", |flag| flag.help(
    "Make every disk flush take this long; 0 is the real disk alone [default: 8 on one host, and 0 with --config]"
)))]
pub struct Arguments {
    #[command(flatten)]
    up: UpArgs,
    /// The payment gateway. Without this, a fake one is started, which logs to DIR/gateway.jsonl
    ///
    /// Several, with commas between them, share the checkouts by a hash of the id. Keep the list the same for as long
    /// as a charge may be in doubt.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    gateway: Vec<GatewayUrl>,
    /// Await each of a checkout's steps in the workflow, in place of one chain. The answers are the same
    #[arg(long)]
    await_steps: bool,
    #[command(flatten)]
    workers: WorkerFlags,
}

pub fn run(mut arguments: Arguments) -> Result<(), Error> {
    if arguments.up.config.is_none() {
        arguments.up.flush_ms.get_or_insert(FLUSH_MS_ON_ONE_HOST);
    }
    let polling = arguments.workers.left_to_up().filter(|_| worker_cores::can_divide(&arguments.up));
    let workers = arguments.workers.find_programs(arguments.gateway.len(), arguments.await_steps, polling)?;
    arguments.up.threads = arguments.up.threads.or(polling.map(|it| worker_cores::threads_of_a_node(it).into()));
    let runs_linked_chains = workers.is_none() && !arguments.await_steps;
    let plan = match polling {
        Some(languages) => layout::plan_with_homes(worker_cores::homes(languages)),
        None if runs_linked_chains && worker_cores::has_default_nodes(&arguments.up) => {
            layout::plan_for_three_nodes_here()
        }
        None => layout::plan_for_this_host(),
    };
    let application = application(NoGateway);
    let mut up = Up::prepare(&arguments.up, &application, &plan)?;
    let gateway = match arguments.gateway.as_slice() {
        [] => add_fake_gateway(&mut up)?,
        urls => urls.iter().map(GatewayUrl::to_string).collect::<Vec<_>>().join(","),
    };
    note_gateway(up.dir(), &gateway)?;
    up.add_node_arguments(["--gateway", &gateway]);
    up.add_node_arguments(arguments.await_steps.then_some("--await-steps"));
    if let Some(workers) = workers {
        up.add_node_arguments(["--remote"]);
        workers.add_to(&mut up, application.services(), &gateway, arguments.await_steps);
    }
    up.publish("gateway", gateway);
    up.run()
}

/// Warns if it is not the one that the cluster last ran with.
fn note_gateway(dir: &Path, gateway: &str) -> Result<(), Error> {
    let path = dir.join("gateway.url");
    let before = fs::read_to_string(&path).unwrap_or_default();
    if before == gateway {
        return Ok(());
    } else if !before.is_empty() {
        eprintln!(
            "warning: this cluster last ran with the gateway {before}, and now runs with {gateway}.\n\
             A charge that was left in doubt will be resolved with the new one. Unless that has the old one's \
             records, the checkout fails as `payment_unresolved` even though its card may have been charged."
        );
    }
    fs::write(&path, gateway)
        .and_then(|()| fs::File::open(&path)?.sync_all())
        .map_err(|reason| Error::File { path, reason })
}

/// Gives its URL.
fn add_fake_gateway(up: &mut Up) -> Result<String, Error> {
    let address = up.reserve_address("gateway")?.to_string();
    let log = up.dir().join("gateway.jsonl").display().to_string();
    up.add_companion("gateway", ["gateway", "--listen", &address, "--log", &log]);
    up.publish("gateway_log", log);
    Ok(format!("http://{address}"))
}

/// `up` only looks at the application's shape. The nodes or the workers make the calls.
struct NoGateway;

impl Outside<Charge, ChargeStatus> for NoGateway {
    async fn call(&self, _: Charge) -> Result<ChargeStatus, Unclear> {
        Err(Unclear)
    }

    async fn resolve(&self, _: Charge) -> Result<ChargeStatus, Unclear> {
        Err(Unclear)
    }
}
