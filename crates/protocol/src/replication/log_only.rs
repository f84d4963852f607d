//! Followers that only log. Each takes its leader's checkpoints as files, and neither applies entries nor sorts rows.
//!
//! An *increment* is what one checkpoint adds to the store: its rows and its head. It fits on top of the checkpoint before it, and
//! on no other. So a follower first *aligns*: it applies its log up to the leader's last checkpoint, and saves one of its own there.
//!
//! The follower still has every entry after its last checkpoint. So whenever anything is amiss it applies them as usual, and an
//! increment that never comes costs only time. The price is that a failover first applies up to two checkpoints' worth of log.

use bytes::Bytes;

use super::{Follower, Replica};
use crate::{
    Event, Micros, NodeId, SECOND, codec,
    context::Context,
    message::{Increment, ReplicaMessage},
    state_machine::{Head, Rows, StateMachine},
};

/// For so long, a follower that could not keep up with its leader's checkpoints applies its entries itself.
const PAUSE: Micros = 30 * SECOND;

#[derive(Default)]
pub struct LogOnly {
    /// The leader's newest. The follower only logs while there is one.
    offer: Option<Offer>,
    paused_until: Micros,
}

#[derive(Clone, Copy)]
struct Offer {
    from: NodeId,
    increment: Increment,
    since: Micros,
    is_pulled: bool,
}

impl Replica {
    /// For a leader that has just saved a checkpoint. A quiet shard's followers have little to gain, and stay ready to lead.
    pub(super) fn offer_increment(&mut self, context: &mut Context) {
        let is_offered =
            context.settings.has_log_only_followers() && self.is_leading() && self.checkpoints.was_last_large();
        let Some(increment) = self.checkpoints.last_increment().filter(|_| is_offered) else { return };
        for follower in self.consensus.members().all().filter(|&member| member != context.id).collect::<Vec<_>>() {
            context.send_to_replica(follower, self.shard, ReplicaMessage::OfferIncrement(increment));
        }
    }

    pub(super) fn take_increment_offer(&mut self, from: NodeId, increment: Increment, context: &mut Context) {
        let LogOnly { offer, paused_until } = &mut self.log_only;
        let last = offer.filter(|last| last.from == from).map(|last| last.increment);
        let is_news = last.is_none_or(|last| last.index < increment.index);
        if !context.settings.has_log_only_followers() || self.consensus.other_leader() != Some(from) || !is_news {
            return;
        }
        // One that is two checkpoints behind would take ever longer to lead.
        if last.zip(self.following.as_ref()).is_some_and(|(last, follower)| follower.given() < last.base) {
            *paused_until = context.now + PAUSE;
        }
        *offer =
            (context.now >= *paused_until).then_some(Offer { from, increment, since: context.now, is_pulled: false });
        self.snapshot_receiver.drop_unanswered_increment();
        self.apply_as_follower(context);
    }

    /// Says how far a follower should apply its log now, and pulls an increment if one fits.
    pub(super) fn tend_log_only(&mut self, context: &mut Context) -> u64 {
        let is_log_long = self.log_bytes() > context.most_log_bytes;
        let is_current = |offer: &Offer| {
            self.consensus.other_leader() == Some(offer.from)
                && context.health.ailment(offer.from).is_none()
                && context.now - offer.since <= context.settings.checkpoint_interval * 3 / 2
        };
        self.log_only.offer.take_if(|offer| is_log_long || !self.recovery.may_vote() || !is_current(offer));
        let (Some(offer), Some(follower)) = (&mut self.log_only.offer, &self.following) else {
            self.snapshot_receiver.drop_increment();
            return self.consensus.applicable();
        };
        let (Increment { base, index }, saved) = (offer.increment, self.checkpoints.given_index());
        if saved >= index || self.snapshot_receiver.is_pulling() {
            return 0;
        } else if saved == base && !offer.is_pulled {
            // It takes only what its own log shows to be committed.
            offer.is_pulled = self.consensus.applicable() >= index
                && self.snapshot_receiver.pull_increment(offer.from, base, &mut self.checkpoints, context);
            return 0;
        } else if follower.given() == index {
            self.checkpoints.hurry();
        }
        index.min(self.consensus.applicable())
    }

    /// For an increment whose rows have all been staged, and that fits on the checkpoint at `base`.
    pub(super) fn add_increment(&mut self, base: u64, encoded: Bytes, context: &mut Context) {
        let Some(head) = codec::decode(&encoded).ok().filter(|it: &Head| it.fits(&context.layout)) else { return };
        // A batch that is under way must not read the new rows.
        let own = self.state_machine(context);
        let is_alike = own.head.presence == head.presence && !own.rows.is_frozen();
        let is_in_log =
            self.consensus.holds(head.last) && (base + 1..=self.consensus.applicable()).contains(&head.last.index);
        let is_aligned = self.checkpoints.given_index() == base;
        let may_save =
            !self.consensus.is_leader() && !self.consensus.is_only_in_put_back() && !context.store.has_failed();
        if !(is_alike && is_in_log && is_aligned && may_save) {
            return;
        }
        context.report(Event::IncrementTaken { shard: self.shard, index: head.last.index });
        self.snapshot_receiver.keep_staged_rows();
        self.checkpoints.add_increment(encoded, head.last.index, &self.consensus, context);
        let state_machine = StateMachine { shard: self.shard, head, rows: Rows::new(self.shard) };
        context.dispose(self.following.replace(Follower::new(state_machine)));
    }
}
