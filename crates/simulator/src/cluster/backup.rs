//! Backing a cluster up, and starting another from the backup.

use bytes::Bytes;
use tidewater_protocol::{
    BackupStep, Capture, FilePart, NodeId, Part, Request, Response, Restoration, RestoreError, ShardId, ShardInstall,
    ShardRequest, StoreChange, Survey, codec,
};

use super::{Blueprint, Cluster, DiskCopy, shard_copy::row_in, store::MemoryStore};

/// Each shard's capture, with its encoded parts. Its files are there as their rows, so that a test can look at them.
pub type Backup = Vec<(Capture, Vec<Bytes>)>;

impl Cluster {
    /// Asks the shards one at a time, with `meanwhile` in between, which spreads the cut far wider than a real backup
    /// does. `None` if the backup failed.
    pub fn back_up(&mut self, mut meanwhile: impl FnMut(&mut Cluster)) -> Option<Backup> {
        let (layout, backup) = (self.layout.clone(), self.dice.seed());
        let (mut held, mut captures) = (vec![], vec![]);
        for shard in layout.shard_ids().filter(|&shard| shard != ShardId::COORDINATOR) {
            let ticket = codec::decode(&self.take_backup_step(shard, BackupStep::Hold { backup })?).ok()?;
            held.insert(self.dice.below(held.len() + 1), (shard, ticket));
            meanwhile(self);
        }
        for (shard, ticket) in held {
            let capture: Capture =
                codec::decode(&self.take_backup_step(shard, BackupStep::Capture { ticket })?).ok()?;
            captures.push((Some(capture).filter(|capture| capture.layout_version == layout.version)?, ticket));
            meanwhile(self);
        }
        captures.into_iter().map(|(capture, ticket)| self.read_capture(capture, ticket)).collect()
    }

    fn read_capture(&mut self, capture: Capture, ticket: u64) -> Option<(Capture, Vec<Bytes>)> {
        let (shard, mut parts) = (capture.shard, vec![]);
        for number in 0.. {
            let part = self.take_backup_step(shard, BackupStep::Read { ticket, number })?;
            match codec::decode(&part).ok()? {
                Part::Files(names) => {
                    for file in 0..names.len() as u32 {
                        parts.push(codec::encode(&self.read_file(shard, ticket, file)?));
                    }
                }
                Part::End => break,
                _ => parts.push(part),
            }
        }
        parts.push(codec::encode(&Part::End));
        Some((capture, parts))
    }

    fn read_file(&mut self, shard: ShardId, ticket: u64, file: u32) -> Option<Part> {
        let mut rows = vec![];
        for number in 0.. {
            let part = self.take_backup_step(shard, BackupStep::ReadFile { ticket, file, number })?;
            let FilePart { pieces, is_last } = codec::decode(&part).ok()?;
            rows.extend(pieces.iter().map(|piece| row_in(piece)).filter_map(|(key, value)| Some((key, value?))));
            if is_last {
                break;
            }
        }
        Some(Part::Stored(rows))
    }

    fn take_backup_step(&mut self, shard: ShardId, step: BackupStep) -> Option<Bytes> {
        match self.insist(&Request::Shard(shard, ShardRequest::Backup(step))) {
            Ok(Response::Answer(outcome)) => outcome.ok(),
            _ => None,
        }
    }

    /// For a backup of this cluster, and a list with these idempotency keys.
    pub fn restoration<'a>(&self, backup: &Backup, keys: impl IntoIterator<Item = &'a str>) -> Restoration {
        let mut survey = Survey::new(&self.layout, keys);
        for (capture, parts) in backup {
            let store = MemoryStore::default();
            install(capture.shard, parts, &store);
            survey.read_shard(capture.shard, &store).expect("this build made it");
        }
        let mut restoration = Restoration::new(&self.layout, backup.iter().map(|(capture, _)| capture.clone()), "new");
        restoration.learn_from(&survey);
        restoration
    }

    /// The new cluster's history lacks all that came before, so [`check`](crate::check) cannot judge it.
    pub fn restore(mut blueprint: Blueprint, backup: &Backup, restoration: &Restoration) -> Cluster {
        blueprint.settings.restored_shards = backup.len();
        let mut cluster = Cluster::start(blueprint);
        cluster.nodes().into_iter().for_each(|node| cluster.restore_node(node, backup, restoration));
        cluster
    }

    /// Restarts the node on a new disk that holds its share of the backup.
    pub fn restore_node(&mut self, node: NodeId, backup: &Backup, restoration: &Restoration) {
        self.crash(node);
        self.replace_disk(node, DiskCopy::default());
        let (layout, store) = (&self.layout, &self.host(node).disk.store);
        for (capture, parts) in backup.iter().filter(|(it, _)| layout.shard(it.shard).founders.contains(&node)) {
            install(capture.shard, parts, store);
            let make = |change| {
                store.make(capture.shard, change);
                Ok::<_, RestoreError>(())
            };
            restoration.amend(capture.shard, store, make).expect("this build made it");
        }
        self.restart(node);
    }
}

fn install(shard: ShardId, parts: &[Bytes], store: &MemoryStore) {
    let mut install = ShardInstall::default();
    store.make(shard, StoreChange::BeginInstall);
    for part in parts {
        let changes = install.take(codec::decode(part).expect("this build made it")).expect("this build made it");
        changes.into_iter().for_each(|change| store.make(shard, change));
    }
}
