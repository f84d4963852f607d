//! One outside call, through three leaders of a shard: `shard/effects/` and `replication/recovery/` in the protocol.
//!
//! Node `n` leads term `n`. Any leader may be voted out without knowing it, and any node may restart and forget what it
//! did, with one bad disk at a time. A message, once sent, may arrive at any later time, or never. The log is taken to be sound, which is what
//! [`rejoin`](crate::rejoin) checks. `resolve` is left out, since it never makes a call.
//! Testimony that is logged, or passed from leader to leader, is only a message that arrives late. A follower may
//! hold an acknowledgement back for any time after its append, and a leader put off an intent for any time.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::search;

pub const AT_MOST_ONCE: &str = "the call is made at most once";

const NODES: usize = 3;

/// Also the node that leads it, and the intent that it logs.
type Term = usize;

#[derive(Clone, Copy, Debug)]
pub struct Calls {
    pub restarts: u8,
    pub flaw: Option<Flaw>,
}

/// A safeguard removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A successor that learns that the call was never made makes it at once.
    NoIntentOfItsOwn,
    /// Testimony names the step, and not one intent of it.
    NamesOnlyTheStep,
    /// A leader says that it has not called, and goes on leading without withdrawing its intent.
    SpeaksWhileLeading,
    /// A leader lists the calls that it remembers making, and any other is taken never to have been made.
    ListsCallsMade,
    /// A successor that has waited long enough calls.
    SilenceMeansNever,
    OneFollowerIsEnough,
    /// A follower speaks of terms from before its restart.
    SpeaksForEarlierBoots,
    /// A follower speaks of a term in which it may yet acknowledge.
    SpeaksWithinTheTerm,
    /// A follower sends an acknowledgement that it held back, though it has left that term since.
    ReleasesAfterTheTerm,
    /// It remembers holding one back, and not that it sent it after all.
    ForgetsARelease,
    /// The winner of a recovery election goes by one restarted voter's disk, and not by both.
    OneDiskIsEnough,
    /// The same winner goes by the disks, whatever it has acknowledged itself.
    DisksAreEnough,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Elect {
        voter: usize,
    },
    /// Both other nodes restart, one of them with a disk that has lost the last intent, and all three vote.
    Recover {
        bad_disk: usize,
    },
    LearnOfNewestTerm,
    StopLeading,
    Restart,
    Intend,
    /// To the node's disk, from the leader's memory.
    Append(Term),
    Acknowledge(Term),
    Call,
    SayNeverCalled,
    SayNeverAcknowledged(Term),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    nodes: [Node; NODES],
    newest_term: Term,
    /// Each intent with the nodes that its leader may count as holding it.
    acknowledged: BTreeSet<(Term, usize)>,
    never_called: BTreeSet<Term>,
    /// With the follower that says so.
    never_acknowledged: BTreeSet<(Term, usize)>,
    /// The leaders that have made the call.
    calls: BTreeSet<Term>,
    restarts: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: Term,
    log: BTreeSet<Term>,
    is_leading: bool,
    /// The last intent in the log when it began to lead.
    inherited: Option<Term>,
    memory: Memory,
}

/// What a restart loses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Memory {
    has_intended: bool,
    has_called: bool,
    /// It still leads, and has given up the right to call.
    has_withdrawn: bool,
    acknowledged: BTreeSet<Term>,
    /// The first term of which it knows all that it acknowledged.
    since: Term,
}

impl Calls {
    pub fn verify(self) {
        search::verify(self);
    }

    pub fn refute(self, flaw: Flaw) -> Vec<(usize, Event)> {
        search::refute(Calls { flaw: Some(flaw), ..self }, AT_MOST_ONCE)
    }

    /// The leaders that have made the call after these events, each of which must be one that the search would try.
    pub fn callers_after(self, events: &[(usize, Event)]) -> Vec<usize> {
        let step = |shard: Shard, &(at, event): &(usize, Event)| {
            assert!(self.allows(&shard, at, event), "node {at} cannot {event:?}");
            self.next_state(&shard, (at, event)).unwrap_or(shard)
        };
        events.iter().fold(self.init_states().remove(0), step).calls.into_iter().collect()
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_shown_uncalled(&self, shard: &Shard, intent: Term) -> bool {
        let followers = shard.never_acknowledged.iter().filter(|(term, _)| *term == intent).count();
        shard.never_called.contains(&intent)
            || followers == NODES - 1
            || (self.has(Flaw::OneFollowerIsEnough) && followers > 0)
            || (self.has(Flaw::NamesOnlyTheStep) && !shard.never_called.is_empty())
            || self.has(Flaw::SilenceMeansNever)
    }

    /// Whether the voters' disks show the winner that the last leader's intent was never committed.
    fn recovery_clears(&self, shard: &Shard, winner: usize, bad_disk: usize) -> bool {
        let (intent, memory) = (shard.newest_term, &shard.nodes[winner].memory);
        let lacking = (0..NODES).filter(|&node| node != winner && (node == bad_disk || !shard.is_open(node))).count();
        let never_acknowledged = memory.since <= intent && !memory.acknowledged.contains(&intent);
        (lacking == NODES - 1 || self.has(Flaw::OneDiskIsEnough))
            && (never_acknowledged || self.has(Flaw::DisksAreEnough))
    }

    fn allows(&self, shard: &Shard, at: usize, event: Event) -> bool {
        let Node { term, ref log, is_leading, inherited, ref memory } = shard.nodes[at];
        let is_cleared = |intent| self.is_shown_uncalled(shard, intent);
        // Testimony matters only if some leader can inherit the intent.
        let is_moot = |intent| intent == NODES - 1 || shard.nodes.iter().all(|node| !node.log.contains(&intent));
        match event {
            Event::SayNeverCalled if is_moot(at) => false,
            Event::SayNeverAcknowledged(intent) if is_moot(intent) => false,
            Event::Elect { voter } => {
                let has_fresher_log = log.last() >= shard.nodes[voter].log.last() || !shard.is_open(voter);
                at == shard.newest_term + 1 && voter != at && has_fresher_log
            }
            Event::Recover { bad_disk } => {
                let is_kept = (0..NODES).any(|node| node != bad_disk && shard.is_open(node));
                let has_restarts = shard.restarts + 2 <= self.restarts;
                at == shard.newest_term + 1 && bad_disk != at && has_restarts && (shard.is_open(at) || !is_kept)
            }
            Event::LearnOfNewestTerm => term < shard.newest_term,
            Event::StopLeading => is_leading,
            Event::Restart => shard.restarts < self.restarts,
            Event::Intend if self.has(Flaw::NoIntentOfItsOwn) && inherited.is_some() => false,
            // One that comes after the next election reaches no follower, and would only multiply the states.
            Event::Intend if at < shard.newest_term => false,
            Event::Intend => is_leading && !memory.has_intended && inherited.is_none_or(is_cleared),
            Event::Append(intent) => term == intent && shard.nodes[intent].memory.has_intended,
            Event::Acknowledge(intent) => {
                (term == intent || self.has(Flaw::ReleasesAfterTheTerm)) && log.contains(&intent)
            }
            Event::Call if memory.has_withdrawn && !self.has(Flaw::SpeaksWhileLeading) => false,
            Event::Call if self.has(Flaw::NoIntentOfItsOwn) && inherited.is_some_and(is_cleared) => is_leading,
            Event::Call => is_leading && shard.acknowledged.iter().filter(|(intent, _)| *intent == at).count() > 1,
            Event::SayNeverCalled => {
                let remembers = memory.has_intended || (self.has(Flaw::ListsCallsMade) && log.contains(&at));
                remembers && !memory.has_called
            }
            Event::SayNeverAcknowledged(intent) => {
                let remembers = memory.since <= intent || self.has(Flaw::SpeaksForEarlierBoots);
                let has_moved_on = term > intent || (self.has(Flaw::SpeaksWithinTheTerm) && term == intent);
                at != intent && remembers && has_moved_on && !memory.acknowledged.contains(&intent)
            }
        }
    }
}

impl Shard {
    /// Whether the node's log ends in an intent whose fate the next election decides.
    fn is_open(&self, node: usize) -> bool {
        self.nodes[node].log.contains(&self.newest_term)
    }

    /// It takes the newest leader's log, up to where that began to lead.
    fn follow_newest(&mut self, at: usize) {
        let term = self.newest_term;
        let log = self.nodes[term].log.iter().copied().filter(|&intent| intent < term).collect();
        if self.nodes[at].term < term {
            self.nodes[at] = Node { term, log, is_leading: false, ..self.nodes[at].clone() };
        }
    }

    fn apply(&mut self, at: usize, event: Event) {
        match event {
            Event::Elect { voter } => {
                self.follow_newest(at);
                self.newest_term = at;
                let node = &mut self.nodes[at];
                (node.term, node.is_leading, node.inherited) = (at, true, node.log.last().copied());
                self.follow_newest(voter);
            }
            Event::LearnOfNewestTerm => self.follow_newest(at),
            Event::StopLeading => self.nodes[at].is_leading = false,
            Event::Recover { .. } => {
                let voters = (0..NODES).filter(|&node| node != at);
                self.apply(at, Event::Elect { voter: at });
                voters.for_each(|voter| self.apply(voter, Event::Restart));
            }
            // It is trusted again once it holds the newest log, and takes all of that to be acknowledged.
            Event::Restart => {
                let term = self.newest_term;
                self.restarts += 1;
                self.follow_newest(at);
                let is_logged = self.nodes[term].memory.has_intended || (0..NODES).any(|node| self.is_open(node));
                let node = &mut self.nodes[at];
                let acknowledged = BTreeSet::from_iter(is_logged.then_some(term));
                node.log.extend(&acknowledged);
                (node.is_leading, node.memory) = (false, Memory { acknowledged, since: term, ..Memory::default() });
            }
            Event::Intend => self.nodes[at].memory.has_intended = true,
            Event::Append(intent) => _ = self.nodes[at].log.insert(intent),
            Event::Acknowledge(intent) => {
                self.nodes[at].memory.acknowledged.insert(intent);
                self.acknowledged.insert((intent, at));
            }
            Event::Call => {
                self.nodes[at].memory.has_called = true;
                self.calls.insert(at);
            }
            Event::SayNeverCalled => {
                self.nodes[at].memory.has_withdrawn = true;
                self.never_called.insert(at);
            }
            Event::SayNeverAcknowledged(intent) => _ = self.never_acknowledged.insert((intent, at)),
        }
    }

    fn is_called_after_all_by(&self, leader: Term) -> bool {
        self.calls.contains(&leader) && self.nodes[leader].inherited == Some(leader - 1)
    }
}

impl Model for Calls {
    type State = Shard;
    type Action = (usize, Event);

    fn init_states(&self) -> Vec<Shard> {
        let mut shard = Shard::default();
        shard.nodes[0].is_leading = true;
        vec![shard]
    }

    fn actions(&self, shard: &Shard, actions: &mut Vec<(usize, Event)>) {
        use Event::*;
        let naming =
            |it| [Elect { voter: it }, Recover { bad_disk: it }, Append(it), Acknowledge(it), SayNeverAcknowledged(it)];
        let own = [LearnOfNewestTerm, StopLeading, Restart, Intend, Call, SayNeverCalled];
        for event in own.into_iter().chain((0..NODES).flat_map(naming)) {
            actions.extend((0..NODES).filter(|&at| self.allows(shard, at, event)).map(|at| (at, event)));
        }
    }

    fn next_state(&self, before: &Shard, (at, event): (usize, Event)) -> Option<Shard> {
        let mut shard = before.clone();
        if matches!(event, Event::Recover { bad_disk } if self.recovery_clears(before, at, bad_disk)) {
            shard.never_called.insert(before.newest_term);
        }
        shard.apply(at, event);
        if let (Event::Acknowledge(intent), true) = (event, self.has(Flaw::ForgetsARelease)) {
            shard.nodes[at].memory.acknowledged.remove(&intent);
        }
        shard.nodes.iter_mut().for_each(|node| node.memory.has_withdrawn &= node.is_leading);
        (shard != *before).then_some(shard)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, shard: &Shard| shard.calls.len() <= 1),
            Property::sometimes("a successor calls on the old leader's word", |_, shard: &Shard| {
                shard.is_called_after_all_by(1) && shard.never_acknowledged.is_empty()
            }),
            Property::sometimes("a successor calls on the word of one that still leads", |_, shard: &Shard| {
                shard.is_called_after_all_by(1) && shard.nodes[0].memory.has_withdrawn
            }),
            Property::sometimes("a successor calls on the followers' word", |_, shard: &Shard| {
                shard.is_called_after_all_by(1) && shard.never_called.is_empty()
            }),
            Property::sometimes("a third leader calls, after two intents", |_, shard: &Shard| {
                shard.is_called_after_all_by(2) && shard.nodes[2].log.len() == NODES
            }),
        ]
    }
}
