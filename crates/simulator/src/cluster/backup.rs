//! Backing a cluster up, and starting another from the backup.

use bytes::Bytes;
use tidewater_protocol::{
    BackupStep, Capture, NodeId, Part, Request, Response, Restoration, ShardId, ShardRequest, StoreChange, Survey,
    codec,
};

use super::{Blueprint, Cluster, DiskCopy};

/// Each shard's capture, with its encoded parts.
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
        let mut parts = vec![];
        while parts.last() != Some(&codec::encode(&Part::End)) {
            parts.push(self.take_backup_step(capture.shard, BackupStep::Read { ticket, number: parts.len() as u64 })?);
        }
        Some((capture, parts))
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
            let mut shard = survey.shard(capture.shard);
            parts.iter().for_each(|part| shard.take(part).expect("this build made it"));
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
            let mut restoring = restoration.shard(capture.shard);
            let changes = parts.iter().flat_map(|part| restoring.take(part).expect("this build made it"));
            for change in [StoreChange::BeginInstall].into_iter().chain(changes) {
                store.enqueue(capture.shard, change);
                store.apply(capture.shard);
            }
            store.sync(capture.shard);
        }
        self.restart(node);
    }
}
