//! Raft's clock, and the ways into and out of leadership that the library does not offer by itself.

use raft::{INVALID_ID, StateRole};

use super::{Consensus, library::raft_id, suspicion::Suspicion};
use crate::{Incarnation, MILLISECOND, Micros, NodeId, Settings, context::Context};

/// How often a follower tries for an early election after its link to the leader breaks.
const HASTY_CAMPAIGNS: u8 = 4;

#[derive(Default)]
pub struct Timers {
    next_tick: Micros,
    /// The library would draw this itself, and then no run would repeat.
    election_ticks: Option<usize>,
    haste: Option<Haste>,
    pub suspicion: Suspicion,
}

struct Haste {
    term: Incarnation,
    at: Micros,
    tries_left: u8,
}

impl Consensus {
    /// Time that this node spent paused is not counted against its leader, whose heartbeats may be waiting to be read.
    pub fn tick(&mut self, context: &mut Context) {
        let is_waiting = self.other_leader().is_some();
        let tick = if is_waiting { self.timers.suspicion.tick(&context.settings) } else { context.settings.tick() };
        if context.now + tick / 8 < self.timers.next_tick {
            return;
        }
        self.timers.next_tick = self.timers.next_tick.max(context.now.saturating_sub(tick / 2)) + tick;
        self.timers.suspicion.pass(tick);
        let least = Settings::ELECTION_TICKS;
        let ticks = self.timers.election_ticks.filter(|_| self.raw.raft.election_elapsed > 0);
        let ticks =
            *self.timers.election_ticks.insert(ticks.unwrap_or_else(|| context.random.usize(least..least * 3 / 2)));
        self.raw.raft.set_randomized_election_timeout(ticks);

        // A leader that is cut off takes no new work anyway, so there is no hurry for it to give up.
        let lately = context.now.saturating_sub(4 * context.settings.election_span());
        for (&follower, _) in self.answered.iter().filter(|(_, answered)| **answered > lately) {
            self.raw.raft.mut_prs().get_mut(raft_id(follower)).into_iter().for_each(|it| it.recent_active = true);
        }
        self.raw.tick();
    }

    /// A killed process closes its sockets, so there is no need to wait out a timeout. If only the link is at fault,
    /// the other follower still hears the leader and refuses, and a pre-vote disturbs nobody.
    pub fn link_lost(&mut self, peer: NodeId, context: &Context) {
        if self.other_leader() == Some(peer) {
            self.raw.raft.leader_id = INVALID_ID;
            let survivors = self.members.voters.iter().filter(|&&voter| voter != peer);
            let turn = survivors.take_while(|&&voter| voter != context.id).count() as u64;
            let at = context.now + MILLISECOND + turn * Self::haste_interval(context) / 2;
            self.timers.haste = Some(Haste { term: self.term(), at, tries_left: HASTY_CAMPAIGNS });
        }
    }

    /// Long enough for a rival's vote request, which waits for a flush, to arrive first.
    fn haste_interval(context: &Context) -> Micros {
        2 * (context.settings.flush + context.settings.election_timeout / 30)
    }

    pub fn campaign_deadline(&self) -> Micros {
        self.timers.haste.as_ref().map_or(Micros::MAX, |haste| haste.at)
    }

    pub fn campaign_if_due(&mut self, context: &Context) {
        let Some(haste) = self.timers.haste.take_if(|haste| haste.at <= context.now) else { return };
        if haste.term == self.term() && self.raw.raft.leader_id == INVALID_ID && self.raw.raft.promotable() {
            self.raw.campaign().expect("a voter may campaign");
            let next =
                Haste { at: context.now + Self::haste_interval(context), tries_left: haste.tries_left - 1, ..haste };
            self.timers.haste = Some(next).filter(|next| next.tries_left > 0);
        }
    }

    pub fn step_down(&mut self) {
        self.raw.raft.become_follower(self.raw.raft.term, INVALID_ID);
    }

    /// Enters a later term, having given this replica's vote in it.
    pub fn vote_in(&mut self, term: Incarnation, candidate: NodeId) {
        self.raw.raft.become_follower(term, INVALID_ID);
        self.raw.raft.vote = raft_id(candidate);
    }

    /// An earlier boot may have voted in this term, so this boot must not.
    pub fn forgo_vote(&mut self) {
        if self.raw.raft.vote == INVALID_ID {
            self.raw.raft.vote = self.raw.raft.id;
        }
    }

    /// For the winner of a recovery election, which the library knows nothing of.
    pub fn take_lead(&mut self) {
        self.raw.raft.state = StateRole::Candidate;
        self.raw.raft.become_leader();
        self.raw.raft.bcast_append();
    }
}
