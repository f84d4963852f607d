//! A running cluster, and the log of the gateway that it calls.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use tidewater::ClusterInfo;

use skylark::gateway::fake::{self, FakeGateway};

#[derive(Clone)]
pub struct Target {
    pub dir: PathBuf,
    pub cluster: ClusterInfo,
    pub gateway_log: PathBuf,
}

impl Target {
    /// With `gateway_listen`, this process serves as the gateway from now on.
    pub fn attach(dir: &Path, gateway_listen: Option<SocketAddr>) -> Result<Target> {
        let cluster = read_cluster(dir)?;
        let gateway_log = match gateway_listen {
            Some(address) => embed_gateway(dir, address)?,
            None => {
                let log = cluster.extra.get("gateway_log").and_then(|log| log.as_str());
                log.context("this cluster calls a gateway of yours; give its address as --gateway-listen")?.into()
            }
        };
        Ok(Target { dir: dir.into(), cluster, gateway_log })
    }

    /// For when another process on this host is the gateway.
    pub fn sharing_gateway(dir: &Path, gateway_log: &Path) -> Result<Target> {
        Ok(Target { dir: dir.into(), cluster: read_cluster(dir)?, gateway_log: gateway_log.into() })
    }
}

fn read_cluster(dir: &Path) -> Result<ClusterInfo> {
    ClusterInfo::read(dir).context("no cluster is ready there; start one with `skylark up`")
}

fn embed_gateway(dir: &Path, address: SocketAddr) -> Result<PathBuf> {
    let log = dir.join(format!("gateway-{}.jsonl", address.port()));
    let listener = fake::listen(address).with_context(|| format!("the gateway cannot listen on {address}"))?;
    let gateway = FakeGateway::with_log(&log).with_context(|| format!("the gateway cannot use {}", log.display()))?;
    tokio::spawn(Arc::new(gateway).serve(listener));
    Ok(log)
}
