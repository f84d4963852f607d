//! The `node` command: one node of a cluster that `up` has prepared.

use std::{
    net::IpAddr,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use tidewater_node::{ClusterKey, Departure, Host, NodeConfig, Stop, text_log};

use crate::{
    Application, Error, Layout, NodeId, ShardId,
    cluster::{Folder, PidFile, Place, Plan, Renewal, Stage, check_services, membership, new_hosts, peers},
    http::{Ingress, Routes, Token, server::answerer},
    own_path::own_path,
    remote::Remote,
    rerun::{Rerun, note_from_last_life},
    stopping, telemetry,
};

/// A node that was killed a moment ago may hold its pid file for this long.
const PREDECESSOR_GONE: Duration = Duration::from_secs(2);
const LOOK_FOR_DATA_EVERY: Duration = Duration::from_millis(50);

/// Flatten this into the application's `node` subcommand.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeArgs {
    /// The cluster's folder, as `up` prepared it
    #[arg(long)]
    pub dir: PathBuf,
    /// The node to run, such as `node-0`
    #[arg(long)]
    pub name: String,
}

impl NodeArgs {
    /// The address of the node's machine, for an application that connects from it as the node itself does.
    pub fn machine_address(&self) -> Result<IpAddr, Error> {
        let plan = Folder::at(&self.dir)?.plan()?;
        Ok(plan.as_bound(self.find_in(&plan)?.1.listen).ip())
    }

    fn find_in<'a>(&self, plan: &'a Plan) -> Result<(NodeId, &'a Place), Error> {
        let name = |node| &plan.layout.node(node).name;
        let found = plan.local_nodes().find(|&(node, _)| *name(node) == self.name);
        found.ok_or_else(|| Error::unknown("node", &self.name, plan.local_nodes().map(|(node, _)| name(node))))
    }
}

/// Runs one node until the process is ended; it returns only if the node cannot start. Call it outside any async
/// runtime. `routes` is called if the node is an ingress, inside a runtime that serves HTTP.
///
/// On SIGTERM or SIGINT the node first hands over what it leads, finishes its outside calls, and answers the requests
/// that it has taken in.
///
/// It logs to standard error. `docs/reference/commands.md` lists the environment variables that shape its logs and traces.
pub fn run_node<R: Routes>(
    args: &NodeArgs,
    application: Application,
    routes: impl FnOnce(Ingress) -> R + 'static,
) -> Result<(), Error> {
    let folder = Folder::at(&args.dir)?;
    let (plan, secret) = (plan_with_services(&folder, &args.name, &application)?, folder.secret()?);
    let (id, place) = args.find_in(&plan)?;
    let tls = plan.tls.then(|| Renewal::new(&folder, &plan, place).load_and_watch()).transpose()?;
    folder.keep_up("run")?;
    let running = PidFile::claim(&folder.pid_file(&args.name), &args.name, PREDECESSOR_GONE)?;
    running.sign(std::process::id());
    telemetry::start_logging();

    let (data, has_had_data) = (folder.data(&args.name), folder.has_had_data(&args.name)?);
    // The mark may have gone with the data. But the plan tells too, and nothing begins without the coordinator.
    let has_founded = plan.stage == Stage::Founded && plan.layout.shard(ShardId::COORDINATOR).founders.contains(&id);
    if has_had_data || has_founded {
        tidewater_storage::take_for_lost_if_empty(&data).map_err(Error::file(&data))?;
    }

    let (stop, shape) = (Stop { notice: plan.stop_notice(), ..Stop::default() }, plan.shape());
    let has_missed_restore = plan.stage == Stage::Draft && plan.settings().restored_shards > 0;
    let local_plan = crate::http::operator::reshaping::LocalPlan {
        has_missed_restore,
        retention_hours: plan.tuning.retention_hours,
    };
    // Asked now, because the answer is another once a new build has taken the path.
    let program = own_path()?;
    let config = NodeConfig {
        id,
        settings: plan.settings(),
        membership: membership::take_up(&folder, &plan, id, place.listen)?,
        key: ClusterKey { cluster: plan.cluster, secret: secret.link_key(), tls },
        data: data.clone(),
        witness: Some(folder.witness()),
        threads: plan.tuning.threads.map(|count| count as usize),
        application: Arc::new(application),
        stop: stop.clone(),
        listen_on: plan.tuning.listen,
    };
    let mut host = Host::start(config, shape)?;
    if plan.tls && plan.machine.is_some() {
        new_hosts::keep_node_current(folder.clone(), host.handle())?;
    }
    if !has_had_data {
        note_first_data(&folder, &args.name)?;
    }
    // The process keeps its id, so whatever looks after it need not know.
    let rerun = Arc::new(Rerun::prepare(program));
    let (in_an_emergency, is_stopping) = (rerun.clone(), stop.is_asked.clone());
    host.restart_with(&note_from_last_life(), move |note| {
        _ = if is_stopping.load(Relaxed) { stopping::end() } else { in_an_emergency.with_note(note) };
        std::process::abort()
    });
    stopping::on_signal(&stop, host.signs_of_life()).map_err(Error::System)?;
    let token = Token::new(&secret.operator_token(), &secret.client_token());
    let checker = token.clone();
    host.serve_http(
        move |headers| checker.id_of(headers),
        |handle| {
            let (service, direct) = answerer(handle, token, &plan.tuning.cors_origins, local_plan, routes);
            (service, Some(direct))
        },
    )?;
    text_log::start_writer().map_err(Error::System)?;
    host.divide_cores();
    let departure = host.run();
    stopping::flush_log();
    Err(Error::System(match departure {
        Departure::Restart => rerun.with_note(&[]),
        Departure::Stop => stopping::end(),
    }))
}

/// A machine that was down while a service was added may come back on the build that needs it. It cannot hear of that
/// growth over its links without starting, so it asks.
fn plan_with_services(folder: &Folder, node: &str, application: &Application) -> Result<Plan, Error> {
    let check = |layout: &Layout| check_services(layout, application.services().iter().copied());
    let plan = membership::plan_for(folder, node)?;
    let Err(lacking) = check(&plan.layout) else { return Ok(plan) };
    let is_enough = |it: &peers::Founded| it.extends(&plan) && check(&it.shape.layout).is_ok();
    let found = peers::ask(&Remote::new(&plan, folder)?, is_enough).ok_or(lacking)?;
    folder.save_founded(&found.shape.keeping(&plan.places))?;
    folder.plan()
}

/// A disk that fails at the first start is tried again while the process runs, so its data may come later.
fn note_first_data(folder: &Folder, node: &str) -> Result<(), Error> {
    let (folder, node, data) = (folder.clone(), node.to_owned(), folder.data(node));
    let has_data = move || tidewater_storage::has_data(&data).unwrap_or(false);
    if has_data() {
        return folder.note_data(&node);
    }
    let watch = move || {
        while !has_data() || folder.note_data(&node).is_err() {
            thread::sleep(LOOK_FOR_DATA_EVERY);
        }
    };
    thread::Builder::new().name("first-data".into()).spawn(watch).map(drop).map_err(Error::System)
}
