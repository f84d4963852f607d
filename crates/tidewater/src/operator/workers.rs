//! The commands about workers: listing them, and making their tokens.

use std::{collections::BTreeMap, path::PathBuf};

use tidewater_protocol::frames::is_name;

use super::{print, tables::table};
use crate::{Error, cluster::Folder, http::reports::WorkersReport};

#[derive(Clone, Debug, clap::Args)]
pub struct TokenArgs {
    /// The folder that `up` was given, on any of the cluster's machines
    #[arg(long)]
    dir: PathBuf,
    /// The services that its holder may serve. The cluster need not have them yet
    #[arg(required = true, value_delimiter = ',', value_parser = service_name)]
    services: Vec<String>,
}

fn service_name(name: &str) -> Result<String, &'static str> {
    let rule = "a service is named by 1 to 64 characters of `A-Za-z0-9._-`, of which the first is not a dot";
    Some(name.trim()).filter(|name| is_name(name)).map(String::from).ok_or(rule)
}

impl TokenArgs {
    pub fn run(self) -> Result<(), Error> {
        print(&Folder::at(&self.dir)?.secret()?.worker_key().token_for(&self.services));
        Ok(())
    }
}

pub fn describe(report: &WorkersReport) -> String {
    let rows = report.workers.iter().map(|it| {
        [it.id.clone(), it.sdk.clone(), it.build.clone(), it.endpoints.len().to_string(), it.services.join(" ")]
    });
    let mut lines = vec![match report.workers.is_empty() {
        true => "No worker is connected.".into(),
        false => table(["worker", "sdk", "build", "connections", "services"], rows),
    }];
    let mut unserved = BTreeMap::<_, Vec<&str>>::new();
    report.unserved.iter().for_each(|it| unserved.entry(&it.service).or_default().push(&it.endpoint));
    lines.extend(unserved.into_iter().map(|(service, endpoints)| {
        match report.workers.iter().any(|worker| worker.services.contains(service)) {
            true => format!("No worker of {service} has reached {}.", endpoints.join(", ")),
            false => format!("{service} has NO WORKER, so its steps wait."),
        }
    }));
    lines.extend(report.silent.iter().map(|node| format!("{node} did not answer.")));
    lines.join("\n")
}
