//! Raft's clock, and the ways into and out of leadership that the library does not offer by itself.

use raft::{INVALID_ID, StateRole};

use super::{Consensus, library::raft_id};
use crate::{Incarnation, MILLISECOND, Micros, NodeId, SECOND, Settings, context::Context};

/// For how many turns a follower that has abandoned its leader keeps asking, before it leaves that to Raft's timeout.
const HASTY_TURNS: u64 = 8;
/// About ten seconds, which is how long a shard may wait once the fault is gone.
const MOST_DOUBLINGS: u32 = 5;
/// Time for three syncs of a disk that almost counts as hung.
const MOST_DOUBLINGS_FOR_A_SLOW_DISK: u32 = 8;
/// How many times longer a winner that has committed nothing waits for its followers. Its rivals wait as long.
const MOST_STRETCH_FOR_A_WINNER: u64 = 4;
/// Time for the other voters to back off until a vote on a slow disk can be saved.
const STANDING_ASIDE: Micros = 10 * SECOND;

#[derive(Default)]
pub struct Timers {
    next_tick: Micros,
    /// The library would draw this itself, and then no run would repeat.
    election_ticks: Option<usize>,
    haste: Option<Haste>,
    back_off: BackOff,
    stands_aside_until: Micros,
}

/// A vote waits for a disk, however slow that is. So each term of a series that commits nothing gets twice the time of
/// the last, from voters as from candidates. A pre-vote begins no term, so being cut off does not count.
#[derive(Default)]
struct BackOff {
    term: Incarnation,
    fruitless_terms: u32,
}

impl BackOff {
    /// Gives how many ticks now count as one.
    fn tick(&mut self, term: Incarnation, has_committed: bool, most_doublings: u32) -> u64 {
        let is_new = std::mem::replace(&mut self.term, term) != term;
        self.fruitless_terms = if has_committed { 0 } else { self.fruitless_terms.saturating_add(is_new.into()) };
        1 << self.fruitless_terms.saturating_sub(1).min(most_doublings)
    }
}

struct Haste {
    term: Incarnation,
    at: Micros,
    ends: Micros,
}

impl Consensus {
    /// Time that this node spent paused is not counted against its leader, whose heartbeats may be waiting to be read.
    pub fn tick(&mut self, context: &mut Context) {
        let tick = context.settings.tick();
        if context.now + tick / 8 < self.timers.next_tick {
            return;
        }
        let missed = context.now.saturating_sub(self.timers.next_tick) / tick;
        self.timers.next_tick = self.timers.next_tick.max(context.now.saturating_sub(tick / 2)) + tick;
        self.step_down_if_disk_hangs(context);
        let most = if self.has_very_slow_voter(context) { MOST_DOUBLINGS_FOR_A_SLOW_DISK } else { MOST_DOUBLINGS };
        let stretch = self.timers.back_off.tick(self.term(), self.last_committed().term == self.term(), most);
        // By lot, or replicas that back off together would keep splitting the vote.
        let is_put_off = self.raw.raft.leader_id == INVALID_ID && stretch > 1 && context.random.u64(..stretch) > 0;
        if self.skips_tick(missed, context) || is_put_off || self.stands_aside(context) {
            return;
        }
        let least = Settings::ELECTION_TICKS;
        let ticks = self.timers.election_ticks.filter(|_| self.raw.raft.election_elapsed > 0);
        let ticks =
            *self.timers.election_ticks.insert(ticks.unwrap_or_else(|| context.random.usize(least..least * 3 / 2)));
        self.raw.raft.set_randomized_election_timeout(ticks);

        // A leader that is cut off takes no new work anyway, so there is no hurry for it to give up.
        // Backing off lets a vote cross a slow link. In a move, a winner may need that same link for its first commit.
        let patience = if self.members().extra_voter().is_some() { stretch.min(MOST_STRETCH_FOR_A_WINNER) } else { 1 };
        let lately = context.now.saturating_sub(4 * patience * context.settings.election_span());
        for (&follower, _) in self.answered.iter().filter(|(_, answered)| **answered > lately) {
            self.raw.raft.mut_prs().get_mut(raft_id(follower)).into_iter().for_each(|it| it.recent_active = true);
        }
        self.raw.tick();
    }

    /// For a leader that must leave, and keeps winning its place back. Every other voter may need the vote of a slow disk.
    pub fn stand_aside(&mut self, now: Micros) {
        self.timers.stands_aside_until =
            if crate::mutant("leaver-outruns-its-successor") { 0 } else { now + STANDING_ASIDE };
    }

    /// With no such disk, waiting would only keep the shard stopped.
    fn stands_aside(&self, context: &Context) -> bool {
        context.now < self.timers.stands_aside_until
            && self.raw.raft.leader_id == INVALID_ID
            && self.members().voters.iter().any(|&voter| context.health.has_lagging_disk(voter))
    }

    /// Forgets the leader, and stands once this many others have had their turns.
    pub fn campaign_in_turn(&mut self, turn: usize, context: &Context) {
        self.raw.raft.leader_id = INVALID_ID;
        let at = context.now + MILLISECOND + turn as u64 * Self::turn_length(context);
        self.timers.haste = Some(Haste { term: self.term(), at, ends: at + HASTY_TURNS * Self::turn_length(context) });
    }

    /// A rival with a worse log has asked for a vote. It cannot win, so there is no point in waiting for it.
    ///
    /// Not while backing off: a rival that cannot hear never does, and would have each vote spoilt before it was saved.
    pub(super) fn campaign_at_once(&mut self, now: Micros) {
        let is_idle = self.raw.raft.leader_id == INVALID_ID && self.raw.raft.state != StateRole::Candidate;
        if is_idle && self.timers.back_off.fruitless_terms <= 1 {
            let (term, ends) = (self.term(), self.timers.haste.as_ref().map_or(now, |haste| haste.ends));
            self.timers.haste = Some(Haste { term, at: now, ends });
        }
    }

    /// Long enough for a rival's vote request, which may wait for a flush, to arrive first.
    fn turn_length(context: &Context) -> Micros {
        context.settings.flush + context.settings.election_timeout / 30
    }

    pub fn campaign_deadline(&self) -> Micros {
        self.timers.haste.as_ref().map_or(Micros::MAX, |haste| haste.at)
    }

    pub fn campaign_if_due(&mut self, context: &Context) {
        let Some(haste) = self.timers.haste.take_if(|haste| haste.at <= context.now) else { return };
        // A leader that is heard but cannot hear may have made itself known again.
        let has_leader = self.is_leader() || self.other_leader().is_some_and(|it| !context.health.is_unreachable(it));
        if haste.term == self.term() && !has_leader && self.raw.raft.promotable() {
            self.raw.campaign().expect("a voter may campaign");
            // The other follower refuses until it too has noticed, which is within a ping or so. A turn is no whole number
            // of these pauses, or the next follower would ask at the same moment, and they would split the vote.
            let next = Haste { at: context.now + Self::turn_length(context) * 3 / 10, ..haste };
            self.timers.haste = Some(next).filter(|next| next.at < next.ends);
        }
    }

    pub fn restart_election_timer(&mut self) {
        self.raw.raft.election_elapsed = 0;
    }

    pub fn step_down(&mut self) {
        self.raw.raft.become_follower(self.raw.raft.term, INVALID_ID);
    }

    /// Enters a later term, having given this replica's vote in it.
    pub fn vote_in(&mut self, term: Incarnation, candidate: NodeId) {
        self.raw.raft.become_follower(term, INVALID_ID);
        self.raw.raft.vote = raft_id(candidate);
        // This begins a new series. Recovery elections would otherwise put an ordinary one off for ever.
        self.timers.back_off.fruitless_terms = 0;
    }

    /// An earlier boot may have voted in this term, so this boot must not.
    pub fn forgo_vote(&mut self) {
        if self.raw.raft.vote == INVALID_ID {
            self.raw.raft.vote = self.raw.raft.id;
        }
    }

    /// For the winner of a recovery election, which the library knows nothing of.
    pub fn take_lead(&mut self, context: &Context) {
        self.join_as_learner_if_absent(context.id, &context.layout);
        self.raw.raft.state = StateRole::Candidate;
        self.raw.raft.become_leader();
        self.raw.raft.bcast_append();
    }
}
