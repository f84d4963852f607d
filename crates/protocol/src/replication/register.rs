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
//! The coordinator's own shard has no register, and relies on a [`commit_probe`](super::commit_probe).

use super::{EntryId, Registration, Replica};
use crate::{Micros, ShardId, context::Context, message::LeaderMessage, speculation::ShardDescriptor};

#[derive(Default)]
pub struct Register {
    /// The version of the members in the last answer, and the boots that it was for.
    answer: Option<(EntryId, u64)>,
    /// The boots last asked about, and when to ask again.
    asked: Option<(u64, Micros)>,
    /// Some answer has shown that the shard has had a leader.
    knows_of_leader: bool,
}

impl Replica {
    /// Says whether the register has been read during these boots, and asks if not.
    pub(super) fn consult_register(&mut self, boot_ids: u64, context: &mut Context) -> bool {
        let is_read = self.register.answer.is_some_and(|(_, answered)| answered == boot_ids);
        if !is_read {
            self.ask_register(boot_ids, None, context);
        }
        is_read
    }

    /// Says whether the register holds the members in force, and sends them if not.
    pub(super) fn register_members(&mut self, context: &mut Context) -> bool {
        let version = self.consensus.members().version;
        if self.shard == ShardId::COORDINATOR || self.register.answer.is_some_and(|(saved, _)| saved == version) {
            return true;
        }
        self.ask_register(self.boot, None, context);
        false
    }

    pub(super) fn is_registered(&self, context: &Context) -> bool {
        self.register.knows_of_leader || self.does_log_show_registration(context)
    }

    pub(super) fn does_log_show_registration(&self, context: &Context) -> bool {
        let ends = self.consensus.lineage().0;
        // What came before a restore was known to another cluster's register.
        let restore = ends.windows(2).rposition(|pair| pair[1].is_a_restore_after(pair[0]));
        let (begun, led) = match restore.filter(|_| context.settings.is_restored(self.shard)) {
            Some(before) => (ends[before + 1].index, &ends[before + 2..]),
            None => (0, &ends[..]),
        };
        self.shard == ShardId::COORDINATOR || led.last().is_some_and(|last| last.index > begun + led.len() as u64)
    }

    /// For a winner whose first entry has committed. Nobody else is told yet, since what they sent would be dropped.
    pub(super) fn register_first_leader(&mut self, context: &mut Context) {
        let cuts = self.state_machine(context).head.cuts.clone();
        self.ask_register(self.boot, Some(self.own_descriptor(cuts, context)), context);
    }

    /// It is sent the `news`, or else what this node knows of the shard.
    fn ask_register(&mut self, boot_ids: u64, news: Option<ShardDescriptor>, context: &mut Context) {
        match self.register.asked {
            Some((asked, again)) if asked == boot_ids && context.now < again => return,
            Some((asked, _)) if asked == boot_ids => context.locate(ShardId::COORDINATOR),
            _ => {}
        }
        self.register.asked = Some((boot_ids, context.now + context.settings.flush + context.settings.tick()));
        let descriptor = news.unwrap_or_else(|| context.fates.descriptor(self.shard).clone());
        let registration = Registration { descriptor, boot_ids };
        context.send_to_leader(ShardId::COORDINATOR, LeaderMessage::Register(Box::new(registration)));
    }

    pub(super) fn take_registration(
        &mut self,
        Registration { descriptor, boot_ids }: Registration,
        context: &mut Context,
    ) {
        self.register.answer = Some((descriptor.members.version, boot_ids));
        self.register.knows_of_leader |= descriptor.incarnation > 0;
        // A winner spreads the news of itself when it leads.
        if !self.consensus.is_leader() || self.is_leading() || descriptor.incarnation != self.consensus.term() {
            context.fates.learn_common_descriptor(descriptor);
        }
        self.call_recovery_election_if_due(context);
    }
}
