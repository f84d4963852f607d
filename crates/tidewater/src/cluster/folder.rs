//! The folder that `up` is given.
//!
//! ```text
//! plan.json       layout, addresses and settings: what a node needs in order to start
//! plan.lock       held by whoever rewrites the plan or the certificates while the cluster runs
//! hosts/NAME      with a cluster file: which host speaks for each node, as far as this one has heard
//! secret          readable by its owner alone
//! certificates/   with TLS: the authority's, and this machine's with its key
//! cluster.json    for clients, and there only while the cluster takes requests
//! worker-access.json    for workers: no operator's token
//! up.pid          locked by the running `up`
//! run/NAME.pid    locked by each running node or companion
//! logs/NAME.log
//! nodes/NAME/     all that a node saves
//! had-data/NAME   says that this node is not new, from outside its data, which may be moved or unmounted
//! witness/        the last flush of each WAL, which shows a WAL that is old or has lost its end
//! .nodes.draft/   there from the start of a restore until it becomes `nodes`
//! ```

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use serde::Serialize;

use super::{Certificates, ClusterInfo, Plan, Secret, Stage, Topology, private_file, random_hex};
use crate::{Error, worker::Access};

const HAD_DATA: &str = "had-data";

#[derive(Clone)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn at(path: &Path) -> Result<Folder, Error> {
        std::path::absolute(path).map(Folder).map_err(Error::file(path))
    }

    pub fn create(&self) -> Result<(), Error> {
        fs::create_dir_all(&self.0).map_err(Error::file(&self.0))?;
        // The application's data, and what its logs say about them, are no business of other users.
        ["run", "logs", "nodes"].into_iter().try_for_each(|name| private_file::create_folder(&self.0.join(name)))
    }

    /// Makes `run`, `logs` or `hosts` if it is missing. They hold nothing that cannot be made again, so someone may
    /// have cleared them away. Without the plan it is the whole folder that is away, and nothing is made in its place.
    pub fn keep_up(&self, name: &str) -> Result<PathBuf, Error> {
        let path = self.0.join(name);
        if !path.exists() && self.plan_file().exists() {
            private_file::create_folder(&path)?;
            private_file::sync_path(&self.0).map_err(Error::file(&self.0))?;
        }
        Ok(path)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn data(&self, node: &str) -> PathBuf {
        self.0.join("nodes").join(node)
    }

    pub fn witness(&self) -> PathBuf {
        self.0.join("witness")
    }

    /// If so and it finds none, it may well have some elsewhere, and so may all the others.
    pub fn has_had_data(&self, node: &str) -> Result<bool, Error> {
        is_there(&self.0.join(HAD_DATA).join(node))
    }

    pub fn has_any_node_had_data(&self) -> Result<bool, Error> {
        is_there(&self.0.join(HAD_DATA))
    }

    pub fn note_data(&self, node: &str) -> Result<(), Error> {
        let marks = self.0.join(HAD_DATA);
        private_file::create_folder(&marks)?;
        private_file::replace(&marks, node, b"")?;
        private_file::sync_path(&self.0).map_err(Error::file(&self.0))
    }

    /// Clears the way for another plan's nodes. The draft's have served nothing, but are only moved, in case they have.
    pub fn set_draft_aside(&self, draft: &Plan) -> Result<(), Error> {
        for (node, _) in draft.local_nodes() {
            let name = &draft.layout.node(node).name;
            let data = self.data(name);
            if tidewater_storage::belongs_to(&data, &draft.cluster) {
                self.remove(&format!("{HAD_DATA}/{name}"))?;
                let aside = self.data(&format!("{name}.draft-{}", random_hex::<4>()));
                fs::rename(&data, aside).map_err(Error::file(&data))?;
            }
        }
        private_file::sync_path(&self.data("")).map_err(Error::file(&self.0))
    }

    pub fn restore_draft(&self) -> PathBuf {
        self.0.join(".nodes.draft")
    }

    pub fn has_restore_draft(&self) -> Result<bool, Error> {
        is_there(&self.restore_draft())
    }

    pub fn log(&self, process: &str) -> PathBuf {
        self.0.join(format!("logs/{process}.log"))
    }

    pub fn pid_files(&self) -> PathBuf {
        self.0.join("run")
    }

    pub fn pid_file(&self, process: &str) -> PathBuf {
        self.pid_files().join(format!("{process}.pid"))
    }

    pub fn up_pid_file(&self) -> PathBuf {
        self.0.join("up.pid")
    }

    pub fn plan_file(&self) -> PathBuf {
        self.0.join("plan.json")
    }

    pub fn saved_plan(&self) -> Result<Option<Plan>, Error> {
        let path = self.plan_file();
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.and_then(|bytes| Plan::parse(&bytes)).map(Some).map_err(Error::file(&path)),
        }
    }

    pub fn plan(&self) -> Result<Plan, Error> {
        self.saved_plan()?.ok_or_else(|| Error::NoCluster(self.0.clone()))
    }

    pub fn secret(&self) -> Result<Secret, Error> {
        Secret::read(&self.0.join("secret"))
    }

    pub fn certificates(&self) -> Certificates {
        Certificates(self.0.join("certificates"))
    }

    /// The plan goes last, because it is what says that a cluster exists.
    pub fn save(&self, plan: &Plan, secret: &Secret) -> Result<(), Error> {
        private_file::replace(&self.0, "secret", secret.text().as_bytes())?;
        self.save_plan(plan)
    }

    pub fn save_plan(&self, plan: &Plan) -> Result<(), Error> {
        self.replace_json("plan.json", plan)
    }

    /// It changes whenever the plan is saved.
    pub fn plan_version(&self) -> Option<(u64, std::time::SystemTime)> {
        fs::metadata(self.plan_file()).and_then(|file| Ok((file.len(), file.modified()?))).ok()
    }

    /// All of the folder's nodes do this at about the same time, and most find it done.
    pub fn save_founded(&self, shape: &Topology) -> Result<(), Error> {
        let is_behind =
            |plan: &Plan| (plan.layout.version, plan.stage == Stage::Founded) < (shape.layout.version, true);
        let outdated = || self.plan().map(|plan| Some(plan).filter(is_behind));
        if outdated()?.is_none() {
            return Ok(());
        }
        let _held = self.lock()?;
        let Some(mut plan) = outdated()? else { return Ok(()) };
        plan.reshape(shape.clone());
        plan.stage = Stage::Founded;
        self.save_plan(&plan)
    }

    /// Keeps the folder's other processes from rewriting its files, until the result is dropped.
    pub fn lock(&self) -> Result<fs::File, Error> {
        let path = self.0.join("plan.lock");
        let held = private_file::open_lock(&path)?;
        held.lock().map(|()| held).map_err(Error::file(&path))
    }

    /// A file that lasts as long as this folder's contents. While it is open, no file in a later folder has its inode.
    pub fn anchor(&self) -> Result<(fs::File, (u64, u64)), Error> {
        let path = self.0.join("plan.lock");
        let file = private_file::open_lock(&path)?;
        let metadata = file.metadata().map_err(Error::file(&path))?;
        Ok((file, (metadata.dev(), metadata.ino())))
    }

    pub fn publish(&self, info: &ClusterInfo) -> Result<(), Error> {
        self.replace_json(ClusterInfo::FILE_NAME, info)
    }

    pub fn save_worker_access(&self, access: &Access) -> Result<(), Error> {
        self.replace_json(Access::FILE_NAME, access)
    }

    /// Removes `cluster.json`, so that nobody takes an old one for a sign of life, or signals the pids in it.
    pub fn unpublish(&self) -> Result<(), Error> {
        self.remove(ClusterInfo::FILE_NAME)
    }

    fn remove(&self, name: &str) -> Result<(), Error> {
        let path = self.0.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(Error::file(&path)),
        }
    }

    fn replace_json(&self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        let json = serde_json::to_vec_pretty(value).map_err(|error| Error::file(&self.0)(error.into()))?;
        private_file::replace(&self.0, name, &json)
    }
}

/// For a file whose absence lets something begin from nothing. A look that fails does not show that.
fn is_there(path: &Path) -> Result<bool, Error> {
    path.try_exists().map_err(Error::file(path))
}
