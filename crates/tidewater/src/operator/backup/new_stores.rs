//! The stores of a new cluster's nodes, while a restore fills them. They work side by side, each on threads of its own.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::Duration,
};

use tidewater_protocol::{Input, NodeId, ShardId, Store, StoreChange};
use tidewater_storage::{Disk, DiskConfig};

use crate::{
    Error,
    cluster::{Plan, private_file, random_hex},
};

/// So many changes wait for each store while the next is read.
const CHANGES_AHEAD: usize = 4;
/// No node has this name.
const SCRATCH: &str = ".scratch";

/// They are in a folder of their own, which is removed unless they are moved out of it.
pub struct NewStores {
    folder: PathBuf,
    nodes: BTreeMap<NodeId, NewStore>,
    /// For a shard that only other machines get.
    scratch: Option<NewStore>,
    founders: BTreeMap<ShardId, Vec<NodeId>>,
    cluster: String,
}

impl NewStores {
    /// Every shard goes to its founders, since nodes expect to find it there.
    pub fn create(draft: &Path, plan: &Plan) -> Result<NewStores, Error> {
        let (folder, cluster) = (draft.join(format!(".{}", random_hex::<8>())), plan.cluster.clone());
        private_file::create_folder(&folder)?;
        let founders = plan.layout.shard_ids().map(|it| (it, plan.layout.shard(it).founders.clone())).collect();
        let mut stores = NewStores { folder, nodes: BTreeMap::new(), scratch: None, founders, cluster };
        for (node, _) in plan.local_nodes() {
            stores.nodes.insert(node, NewStore::open(&stores.folder, &stores.cluster, &plan.layout.node(node).name)?);
        }
        Ok(stores)
    }

    pub fn are_given(&self, shard: ShardId) -> bool {
        self.founders[&shard].iter().any(|node| self.nodes.contains_key(node))
    }

    /// Makes room for one shard that no node here is given, in place of the last.
    pub fn renew_scratch(&mut self) -> Result<(), Error> {
        self.remove_scratch()?;
        self.scratch = Some(NewStore::open(&self.folder, &self.cluster, SCRATCH)?);
        Ok(())
    }

    fn remove_scratch(&mut self) -> Result<(), Error> {
        let folder = self.scratch.take().map(|scratch| scratch.folder);
        folder.map_or(Ok(()), |folder| fs::remove_dir_all(&folder).map_err(Error::file(&folder)))
    }

    fn holding(&mut self, shard: ShardId) -> impl Iterator<Item = &mut NewStore> {
        let (is_given, founders) = (self.are_given(shard), &self.founders[&shard]);
        let nodes = self.nodes.iter_mut().filter(|(node, _)| founders.contains(node)).map(|(_, store)| store);
        nodes.chain(self.scratch.as_mut().filter(|_| !is_given))
    }

    pub fn change(&mut self, shard: ShardId, change: &StoreChange) -> Result<(), Error> {
        self.holding(shard).try_for_each(|store| store.change(shard, change.clone()))
    }

    /// Waits until one store has made all changes so far. `None` if none has the shard.
    pub fn reader(&mut self, shard: ShardId) -> Result<Option<Box<dyn Store + Send>>, Error> {
        self.holding(shard).next().map(|store| store.wait_until(0).map(|()| store.disk.reader())).transpose()
    }

    /// Makes them the draft's only contents.
    pub fn move_to(mut self, draft: &Path) -> Result<(), Error> {
        self.remove_scratch()?;
        self.nodes.values_mut().try_for_each(|store| store.wait_until(0))?;
        self.nodes.clear();
        let move_all = || {
            for entry in fs::read_dir(draft)? {
                Some(entry?.path()).filter(|path| *path != self.folder).map_or(Ok(()), fs::remove_dir_all)?;
            }
            for entry in fs::read_dir(&self.folder)?.collect::<io::Result<Vec<_>>>()? {
                fs::rename(entry.path(), draft.join(entry.file_name()))?;
            }
            fs::remove_dir(&self.folder).and_then(|()| private_file::sync_path(draft))
        };
        move_all().map_err(Error::file(draft))
    }
}

impl Drop for NewStores {
    fn drop(&mut self) {
        (self.nodes, self.scratch) = Default::default();
        fs::remove_dir_all(&self.folder).ok();
    }
}

struct NewStore {
    folder: PathBuf,
    disk: Disk,
    woken: mpsc::Receiver<()>,
    unanswered: usize,
}

impl NewStore {
    fn open(parent: &Path, cluster: &str, node: &str) -> Result<NewStore, Error> {
        let (folder, (wake, woken)) = (parent.join(node), mpsc::sync_channel(1));
        let (cluster, node) = (cluster.into(), node.into());
        let config =
            DiskConfig { folder: folder.clone(), cluster, node, flush_delay: Duration::ZERO, memory: 0, witness: None };
        let opened = Disk::open(config, Arc::new(move || _ = wake.try_send(())));
        Ok(NewStore { folder, disk: opened.map_err(|error| Error::Start(error.into()))?.0, woken, unanswered: 0 })
    }

    fn change(&mut self, shard: ShardId, change: StoreChange) -> Result<(), Error> {
        self.disk.change(shard, change);
        self.unanswered += 1;
        self.wait_until(CHANGES_AHEAD)
    }

    fn wait_until(&mut self, most_unanswered: usize) -> Result<(), Error> {
        let failed = |why: String| Error::file(&self.folder)(io::Error::other(why));
        while self.unanswered > most_unanswered {
            self.woken.recv().expect("the disk keeps the sender");
            let mut done = vec![];
            self.disk.take_done(&mut done).map_err(|error| failed(error.to_string()))?;
            for input in done {
                match input {
                    Input::Stored { .. } => self.unanswered -= 1,
                    Input::Damaged { reason, .. } => return Err(failed(reason)),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}
