//! One outside call, through three leaders of a shard: `shard/effects/` and `replication/witness.rs` in the protocol.
//!
//! Node `n` leads term `n`. Any leader may be voted out without knowing it, and any node may restart and forget what it
//! did. A message, once sent, may arrive at any later time, or never. The log is taken to be sound, which is what
//! [`rejoin`](crate::rejoin) checks. `resolve` is left out, since it never makes a call.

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
    /// A leader says that it has not called, and goes on leading.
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Elect { voter: usize },
    LearnOfNewestTerm,
    StopLeading,
    Restart,
    Intend,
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
    /// The intents that some follower has acknowledged.
    acknowledged: BTreeSet<Term>,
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

    fn allows(&self, shard: &Shard, at: usize, event: Event) -> bool {
        let Node { term, ref log, is_leading, inherited, ref memory } = shard.nodes[at];
        let is_cleared = |intent| self.is_shown_uncalled(shard, intent);
        match event {
            Event::Elect { voter } => {
                let has_fresher_log = log.last() >= shard.nodes[voter].log.last() || !shard.is_open(voter);
                at == shard.newest_term + 1 && voter != at && has_fresher_log
            }
            Event::LearnOfNewestTerm => term < shard.newest_term,
            Event::StopLeading => is_leading,
            Event::Restart => shard.restarts < self.restarts,
            Event::Intend if self.has(Flaw::NoIntentOfItsOwn) && inherited.is_some() => false,
            Event::Intend => is_leading && !memory.has_intended && inherited.is_none_or(is_cleared),
            Event::Append(intent) => term == intent && shard.nodes[intent].log.contains(&intent),
            Event::Acknowledge(intent) => term == intent && at != intent && log.contains(&intent),
            Event::Call if self.has(Flaw::NoIntentOfItsOwn) && inherited.is_some_and(is_cleared) => is_leading,
            Event::Call => is_leading && memory.has_intended && shard.acknowledged.contains(&at),
            Event::SayNeverCalled => {
                let has_stopped = !is_leading || self.has(Flaw::SpeaksWhileLeading);
                let remembers = memory.has_intended || (self.has(Flaw::ListsCallsMade) && log.contains(&at));
                has_stopped && remembers && !memory.has_called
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
            // It is trusted again once it holds the leader's log, and takes all of that to be acknowledged.
            Event::Restart => {
                self.restarts += 1;
                self.follow_newest(at);
                let log = self.nodes[self.newest_term].log.clone();
                let acknowledged = log.iter().copied().filter(|&intent| intent == self.newest_term).collect();
                let memory = Memory { acknowledged, since: self.newest_term, ..Memory::default() };
                self.nodes[at] = Node { term: self.newest_term, log, memory, ..Node::default() };
            }
            Event::Intend => {
                self.nodes[at].memory.has_intended = true;
                self.nodes[at].log.insert(at);
            }
            Event::Append(intent) => _ = self.nodes[at].log.insert(intent),
            Event::Acknowledge(intent) => {
                self.nodes[at].memory.acknowledged.insert(intent);
                self.acknowledged.insert(intent);
            }
            Event::Call => {
                self.nodes[at].memory.has_called = true;
                self.calls.insert(at);
            }
            Event::SayNeverCalled => _ = self.never_called.insert(at),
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
        let naming = |it| [Elect { voter: it }, Append(it), Acknowledge(it), SayNeverAcknowledged(it)];
        let own = [LearnOfNewestTerm, StopLeading, Restart, Intend, Call, SayNeverCalled];
        for event in own.into_iter().chain((0..NODES).flat_map(naming)) {
            actions.extend((0..NODES).filter(|&at| self.allows(shard, at, event)).map(|at| (at, event)));
        }
    }

    fn next_state(&self, before: &Shard, (at, event): (usize, Event)) -> Option<Shard> {
        let mut shard = before.clone();
        shard.apply(at, event);
        (shard != *before).then_some(shard)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, shard: &Shard| shard.calls.len() <= 1),
            Property::sometimes("a successor calls on the old leader's word", |_, shard: &Shard| {
                shard.is_called_after_all_by(1) && shard.never_acknowledged.is_empty()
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
