//! The coordinator's register of members, which keeps the members of long ago from restarting a shard.
//!
//! Nothing on the disks of three former members need show that the shard has moved on, so someone else must know. A
//! voter is removed only once the register holds its successor, and a ballot is called only once the register has been
//! read during the very lives that will vote. Then those lives were all members at one moment, and only one of them
//! can have had a bad disk.
//!
//! The coordinator's own shard has no register, and relies on a [`canvass`](super::canvass).

use serde::{Deserialize, Serialize};

use super::{EntryId, Replica};
use crate::{Micros, ShardId, context::Context, message::LeaderMessage, speculation::Standing};

/// Goes to the coordinator with what the sender knows, and comes back with what the coordinator has saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    pub standing: Standing,
    /// A digest of boot ids. They are random, so an answer that repeats it was given after all those lives began.
    pub lives: u64,
}

#[derive(Default)]
pub struct Register {
    /// The version of the members in the last answer, and the lives that it was for.
    answer: Option<(EntryId, u64)>,
    /// The lives last asked about, and when to ask again.
    asked: Option<(u64, Micros)>,
}

impl Replica {
    /// Says whether the register has been read during these lives, and asks if not.
    pub(super) fn consult_register(&mut self, lives: u64, context: &mut Context) -> bool {
        let is_read = self.register.answer.is_some_and(|(_, answered)| answered == lives);
        if !is_read {
            self.ask_register(lives, context);
        }
        is_read
    }

    /// Says whether the register holds the members in force, and sends them if not.
    pub(super) fn register_members(&mut self, context: &mut Context) -> bool {
        let version = self.consensus.members().version;
        if self.shard == ShardId::COORDINATOR || self.register.answer.is_some_and(|(saved, _)| saved == version) {
            return true;
        }
        self.ask_register(self.boot, context);
        false
    }

    fn ask_register(&mut self, lives: u64, context: &mut Context) {
        match self.register.asked {
            Some((asked, again)) if asked == lives && context.now < again => return,
            Some((asked, _)) if asked == lives => context.locate(ShardId::COORDINATOR),
            _ => {}
        }
        self.register.asked = Some((lives, context.now + context.settings.flush + context.settings.tick()));
        let registration = Registration { standing: context.fates.standing(self.shard).clone(), lives };
        context.send_to_leader(ShardId::COORDINATOR, LeaderMessage::Register(Box::new(registration)));
    }

    pub(super) fn take_registration(&mut self, Registration { standing, lives }: Registration, context: &mut Context) {
        self.register.answer = Some((standing.members.version, lives));
        context.fates.learn_common_standing(standing);
        self.call_ballot_if_due(context);
    }
}
