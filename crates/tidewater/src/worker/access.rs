//! What a worker needs to know of a cluster.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{ClusterInfo, Error};

/// Some of the fields of `cluster.json`, without the operator's token. Every SDK reads either file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Access {
    pub ingress: Vec<String>,
    #[serde(default)]
    pub client_token: String,
    pub worker_addresses: Vec<String>,
    pub worker_token: String,
    pub authority: Option<PathBuf>,
}

/// `path` is the file, or the folder that has `cluster.json`.
pub(crate) fn read_cluster_json<Fields: DeserializeOwned>(path: &Path) -> Result<Fields, Error> {
    let file = if path.is_dir() { path.join(ClusterInfo::FILE_NAME) } else { path.into() };
    let read = || Ok(serde_json::from_str(fs::read_to_string(&file)?.trim_start_matches('\u{feff}'))?);
    read().map_err(Error::file(&file))
}

impl Access {
    /// In the cluster's folder. `up` writes it with `cluster.json`, and also before it starts any workers of its own.
    pub const FILE_NAME: &str = "worker-access.json";

    pub fn of(info: &ClusterInfo) -> Access {
        Access {
            ingress: info.ingress.clone(),
            client_token: info.client_token.clone(),
            worker_addresses: info.worker_addresses.clone(),
            worker_token: info.worker_token.clone(),
            authority: info.authority.clone(),
        }
    }

    pub fn read(path: &Path) -> Result<Access, Error> {
        let access: Access = read_cluster_json(path)?;
        let is_valid = |address: &String| address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        if access.worker_addresses.is_empty() || !access.worker_addresses.iter().all(is_valid) {
            let file = path.display();
            return Err(Error::Refused(format!(
                "{file} must list one or more `worker_addresses`, each as `host:port`"
            )));
        }
        Ok(access)
    }

    pub fn has_no_tls(&self) -> bool {
        !self.ingress.is_empty() && self.ingress.iter().all(|url| url.starts_with("http://"))
    }
}
