//! The coordinator's register of members, which keeps the members of long ago from restarting a shard.
//!
//! Nothing on the disks of three former members need show that the shard has moved on, so someone else must know. A
//! voter is removed only once the register holds its successor, and a recovery election is called only once the
//! register has been read during the very boots that will vote. Then those boots were all members at one moment, and
//! only one of them can have had a bad disk.
//!
//! The register also tells a new or restored shard from one whose disks have been emptied, or restored again. So a shard
//! does no work until it is in the register: before that, its log gets no entry but each leader's first. Any other entry
//! is then proof to later leaders, which need no coordinator.
//!
//! The coordinator's own shard has no register, and relies on a [`CommitProbe`](crate::replication::CommitProbe).

use crate::{
    Micros, ShardId,
    context::Context,
    log::EntryId,
    message::{LeaderMessage, Registration},
    replication::consensus::Consensus,
    speculation::ShardDescriptor,
};

/// One replica's dealings with the register.
pub struct Register {
    shard: ShardId,
    /// The version of the members in the last answer, and the boots that it was for.
    answer: Option<(EntryId, u64)>,
    /// The boots last asked about, and when to ask again.
    asked: Option<(u64, Micros)>,
    /// Some answer has shown that the shard has had a leader.
    knows_of_leader: bool,
}

impl Register {
    pub(super) fn new(shard: ShardId) -> Register {
        Register { shard, answer: None, asked: None, knows_of_leader: false }
    }

    /// Says whether the register has been read during these boots, and asks if not.
    pub fn has_been_read(&mut self, boot_ids: u64, context: &mut Context) -> bool {
        let is_read = self.answer.is_some_and(|(_, answered)| answered == boot_ids);
        if !is_read {
            self.ask(boot_ids, None, context);
        }
        is_read
    }

    /// Says whether the register holds the members of this version, which are in force, and sends them if not.
    pub(super) fn holds(&mut self, version: EntryId, boot: u64, context: &mut Context) -> bool {
        if self.shard == ShardId::COORDINATOR || self.answer.is_some_and(|(saved, _)| saved == version) {
            return true;
        }
        self.ask(boot, None, context);
        false
    }

    /// Whether the register is known to show that the shard has had a leader.
    pub fn knows_of_shard(&self, consensus: &Consensus, context: &Context) -> bool {
        self.knows_of_leader || self.is_shown_by_log(consensus, context)
    }

    /// The same, going only by what a later leader would see.
    pub fn is_shown_by_log(&self, consensus: &Consensus, context: &Context) -> bool {
        let ends = consensus.lineage().0;
        // What came before a restore was known to another cluster's register.
        let restore = ends.windows(2).rposition(|pair| pair[1].is_a_restore_after(pair[0]));
        let (begun, led) = match restore.filter(|_| context.settings.is_restored(self.shard)) {
            Some(before) => (ends[before + 1].index, &ends[before + 2..]),
            None => (0, &ends[..]),
        };
        self.shard == ShardId::COORDINATOR || led.last().is_some_and(|last| last.index > begun + led.len() as u64)
    }

    /// The register is sent the `news`, or else what this node knows of the shard.
    pub fn ask(&mut self, boot_ids: u64, news: Option<ShardDescriptor>, context: &mut Context) {
        match self.asked {
            Some((asked, again)) if asked == boot_ids && context.now < again => return,
            Some((asked, _)) if asked == boot_ids => context.locate(ShardId::COORDINATOR),
            _ => {}
        }
        self.asked = Some((boot_ids, context.now + context.settings.flush + context.settings.tick()));
        let descriptor = news.unwrap_or_else(|| context.fates.descriptor(self.shard).clone());
        let registration = Registration { descriptor, boot_ids };
        context.send_to_leader(ShardId::COORDINATOR, LeaderMessage::Register(Box::new(registration)));
    }

    pub fn take_answer(&mut self, Registration { descriptor, boot_ids }: &Registration) {
        self.answer = Some((descriptor.members.version, *boot_ids));
        self.knows_of_leader |= descriptor.incarnation > 0;
    }
}
