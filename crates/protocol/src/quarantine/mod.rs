//! The [errands](Errand) that have cost a node its process, and are not run again.
//!
//! The node tells its peers before it restarts, so that the next leader is spared, and keeps its own through that restart.
//! Nothing is saved: a ping carries a digest of the sender's verdicts, and a peer that has others sends them all. So they
//! last as long as any node does.
//!
//! A verdict pauses a run or fails a step, just as a panic would. It cannot say what the code had read, so a crash
//! [on unsaved rows](Errand::on_unsaved_rows) fails nothing: that step is tried again on saved ones. Code that keeps crashing
//! is held back for ever longer, by its [`strikes`].

mod strikes;

use std::{
    collections::BTreeMap,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};

use self::strikes::Strikes;
use crate::{Micros, SECOND, code_host::Consequence, codec, visit::Errand};

/// For how long the application's code may keep a thread at a stretch. It is half of the time after which a node is
/// taken for dead.
pub const LONGEST_VISIT: Micros = 15 * SECOND;

/// Code that may be innocent gets a second try once the node that it cost is back, and has its vote again.
pub(crate) const SECOND_TRY_AFTER: Micros = 4 * SECOND;
const SUSPECTED_FOR: Micros = 600 * SECOND;

/// Long enough for a step to come again and have its failure logged. The fault may lie with rows, which can change.
const REFUSED_FOR: Micros = 60 * SECOND;

/// Past this the oldest go. Each has cost a restart.
const MOST_VERDICTS: usize = 1_024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Offence {
    Endless,
    StackOverflow,
    DoublePanic,
    /// It sleeps, and what it waits for may be wrong on this machine alone.
    Hang,
    /// As for want of memory, which may be another's fault.
    Abort,
    /// It may have found something wrong on this machine alone.
    Exit,
    /// Other code may have spoilt the memory that it used.
    Fault,
    /// Its node may have been killed from outside all the same.
    Greed,
    /// The thread that crashed may be another's.
    Stray,
}

/// Why an errand must not be run now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ruling {
    pub offence: Offence,
    pub age: Micros,
    /// Otherwise it only waits for its second try.
    pub is_final: bool,
    /// The offences are those of similar errands.
    pub is_for_class: bool,
}

impl Ruling {
    /// Nobody can tell a kill for want of memory from any other, so greed fails no step.
    pub(crate) fn consequence(self) -> Consequence {
        match self {
            Ruling { is_for_class: true, .. } | Ruling { is_final: true, offence: Offence::Greed, .. } => {
                Consequence::Pauses
            }
            Ruling { is_final: true, .. } => Consequence::Fails,
            _ => Consequence::Waits,
        }
    }

    /// Completes a sentence that begins with the code's name.
    pub(crate) fn explain(self) -> String {
        let offence = self.offence;
        if self.is_for_class {
            format!(
                "{offence} on several inputs of about this size, so all such wait up to a minute after each crash; mend the code"
            )
        } else if self.consequence() == Consequence::Pauses {
            format!(
                "{offence}, more than once on this input; it is tried again after ever longer waits, unless its run is killed"
            )
        } else {
            format!("{offence} on this input, so a node had to restart")
        }
    }
}

impl std::fmt::Display for Offence {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Offence::Endless | Offence::Hang => write!(formatter, "kept its thread for {} s", LONGEST_VISIT / SECOND),
            Offence::StackOverflow => formatter.write_str("overflowed its stack"),
            Offence::DoublePanic => formatter.write_str("panicked during a panic"),
            Offence::Abort => formatter.write_str("aborted the process, or ran out of memory"),
            Offence::Exit => formatter.write_str("called `exit`"),
            Offence::Fault => formatter.write_str("caused a fault, such as a bad access to memory"),
            Offence::Greed => formatter.write_str("was taking ever more memory when its process was killed"),
            Offence::Stray => formatter.write_str("was waiting for a thread or task that crashed"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Standing {
    Released,
    Suspected(Offence),
    Guilty(Offence),
}

/// Of two about one subject the greater holds, on every node alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Verdict {
    version: u64,
    standing: Standing,
}

/// Each subject with its verdict, and how long ago that was reached. No two clocks need agree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdicts(Vec<(u64, Verdict, Micros)>);

/// A node's threads share one.
#[derive(Default)]
pub struct Quarantine {
    entries: Mutex<BTreeMap<u64, Entry>>,
    /// Zero while there are none, and then no lock is taken.
    digest: AtomicU64,
}

struct Entry {
    verdict: Verdict,
    learnt: Micros,
    age_then: Micros,
}

impl Entry {
    fn age(&self, now: Micros) -> Micros {
        self.age_then.saturating_add(now.saturating_sub(self.learnt))
    }
}

impl Quarantine {
    pub(crate) fn ruling_on(&self, errand: Errand, now: Micros) -> Option<Ruling> {
        self.own_ruling(errand, now).or_else(|| self.class_ruling(errand, now))
    }

    pub(crate) fn class_ruling(&self, errand: Errand, now: Micros) -> Option<Ruling> {
        let entries = (self.digest() != 0).then(|| self.entries())?;
        let (offence, age) = Strikes::of_class(errand).in_force(&entries, now)?;
        Some(Ruling { offence, age, is_final: false, is_for_class: true })
    }

    pub(crate) fn own_ruling(&self, errand: Errand, now: Micros) -> Option<Ruling> {
        let entries = (self.digest() != 0).then(|| self.entries())?;
        let entry = entries.get(&errand.subject)?;
        // Those that were accused together get their second tries one by one.
        let ahead =
            || entries.range(..errand.subject).filter(|(_, other)| other.verdict == entry.verdict).count() as Micros;
        match (entry.verdict.standing, entry.age(now)) {
            (Standing::Guilty(offence), age) => Some(Ruling { offence, age, is_final: true, is_for_class: false }),
            (Standing::Suspected(offence), age) if age < SECOND_TRY_AFTER + ahead() * LONGEST_VISIT => {
                Some(Ruling { offence, age, is_final: false, is_for_class: false })
            }
            _ => None,
        }
    }

    /// For an errand that no operator releases: it is refused for a while, and may then cost another restart.
    pub fn refusal_of(&self, errand: Errand, now: Micros) -> Option<Ruling> {
        self.own_refusal_of(errand, now).or_else(|| self.class_ruling(errand, now))
    }

    /// For an errand that cannot wait, and must not fail for the offences of others.
    pub(crate) fn own_refusal_of(&self, errand: Errand, now: Micros) -> Option<Ruling> {
        let holds = |ruling: &Ruling| ruling.age < REFUSED_FOR && ruling.consequence() != Consequence::Pauses;
        let own = self.own_ruling(errand, now).filter(holds);
        own.or_else(|| self.greed_ruling(errand, now))
    }

    fn greed_ruling(&self, errand: Errand, now: Micros) -> Option<Ruling> {
        let entries = (self.digest() != 0).then(|| self.entries())?;
        let (offence, age) = Strikes::of_greed(errand).in_force(&entries, now)?;
        Some(Ruling { offence, age, is_final: true, is_for_class: false })
    }

    /// The age of the errand's verdict, final or not, unless it has been released or is too old to count.
    pub(crate) fn age_of(&self, errand: impl FnOnce() -> Errand, now: Micros) -> Option<Micros> {
        let subject = (self.digest() != 0).then(errand)?.subject;
        let age = self.entries().get(&subject).filter(|it| it.verdict.standing != Standing::Released)?.age(now);
        (age < SUSPECTED_FOR).then_some(age)
    }

    pub fn convict(&self, errand: Errand, offence: Offence, now: Micros) {
        self.learn(self.verdicts_if_convicted(&[(errand, offence)], now), now);
    }

    /// It changes nothing here. However many peers learn these, they count as one offence each.
    pub fn verdicts_if_convicted(&self, accused: &[(Errand, Offence)], now: Micros) -> Verdicts {
        let version = self.next_version();
        let is_guilty = |errand, offence| self.standing_after(errand, offence, now) == Standing::Guilty(offence);
        // One death proves only that one of several is guilty.
        let is_clear = accused.iter().filter(|&&(errand, offence)| is_guilty(errand, offence)).count() == 1;
        let verdict = |errand, offence| {
            let is_final = is_clear && is_guilty(errand, offence);
            Verdict {
                version,
                standing: if is_final { Standing::Guilty(offence) } else { Standing::Suspected(offence) },
            }
        };
        let mut verdicts = Vec::from_iter(accused.iter().map(|&(it, offence)| (it.subject, verdict(it, offence), 0)));
        let entries = self.entries();
        for &(errand, offence) in accused {
            let strike = Verdict { version, standing: Standing::Guilty(offence) };
            let counts = Strikes::earned_by(errand, offence, &entries, now);
            verdicts.extend(counts.map(|strikes| (strikes.next_subject(&entries, now), strike, 0)));
        }
        Verdicts(verdicts)
    }

    /// For a node that has outlived such verdicts: releases those that have come to hold, and counts them.
    pub fn take_back(&self, verdicts: &Verdicts, now: Micros) -> usize {
        let holds = |(subject, verdict, _): &&(u64, Verdict, Micros)| {
            self.digest() != 0 && self.entries().get(subject).is_some_and(|entry| entry.verdict == *verdict)
        };
        let holding: Vec<_> = verdicts.0.iter().filter(holds).collect();
        holding.iter().for_each(|(subject, ..)| self.decide(*subject, Standing::Released, now));
        holding.len()
    }

    fn standing_after(&self, errand: Errand, offence: Offence, now: Micros) -> Standing {
        // What was released may have been taken back, and then it was no offence.
        let counts = |earlier: &Entry| offence != Offence::Greed || earlier.verdict.standing != Standing::Released;
        let is_repeated = self
            .entries()
            .get(&errand.subject)
            .is_some_and(|earlier| earlier.age(now) < SUSPECTED_FOR && counts(earlier));
        let is_certain =
            is_repeated || matches!(offence, Offence::Endless | Offence::StackOverflow | Offence::DoublePanic);
        if is_certain { Standing::Guilty(offence) } else { Standing::Suspected(offence) }
    }

    pub(crate) fn release(&self, errand: Errand, now: Micros) {
        self.decide(errand.subject, Standing::Released, now);
    }

    /// Spreads a fact that concerns no errand, as a verdict on a made-up subject.
    pub(crate) fn note(&self, subject: u64, now: Micros) {
        self.decide(subject, Standing::Released, now);
    }

    /// Notes are cheap to cause, and must not push out a verdict that has cost a restart.
    pub(crate) fn has_room_for_notes(&self) -> bool {
        let entries = self.entries();
        let verdicts = || entries.values().map(|entry| entry.verdict);
        let oldest = verdicts().filter(|it| it.standing != Standing::Released).min();
        oldest.is_none_or(|oldest| verdicts().filter(|&it| it >= oldest).count() < MOST_VERDICTS / 2)
    }

    pub(crate) fn age_of_note(&self, subject: impl FnOnce() -> u64, now: Micros) -> Option<Micros> {
        let subject = (self.digest() != 0).then(subject)?;
        self.entries().get(&subject).map(|entry| entry.age(now))
    }

    fn decide(&self, subject: u64, standing: Standing, now: Micros) {
        self.learn(Verdicts(vec![(subject, Verdict { version: self.next_version(), standing }, 0)]), now);
    }

    fn next_version(&self) -> u64 {
        self.entries().values().map(|entry| entry.verdict.version).max().unwrap_or(0).saturating_add(1)
    }

    pub(crate) fn digest(&self) -> u64 {
        self.digest.load(Relaxed)
    }

    pub fn verdicts(&self, now: Micros) -> Verdicts {
        Verdicts(self.entries().iter().map(|(&subject, entry)| (subject, entry.verdict, entry.age(now))).collect())
    }

    pub fn learn(&self, verdicts: Verdicts, now: Micros) {
        let mut entries = self.entries();
        for (subject, verdict, age_then) in verdicts.0.into_iter().take(MOST_VERDICTS) {
            if entries.get(&subject).is_none_or(|known| known.verdict < verdict) {
                entries.insert(subject, Entry { verdict, learnt: now, age_then });
            }
        }
        let mut all: Vec<_> = entries.iter().map(|(&subject, entry)| (entry.verdict, subject)).collect();
        all.sort_unstable();
        all.drain(..all.len().saturating_sub(MOST_VERDICTS)).for_each(|(_, oldest)| _ = entries.remove(&oldest));
        if !all.is_empty() {
            self.digest.store(xxhash_rust::xxh3::xxh3_64(&codec::encode(&all)).max(1), Relaxed);
        }
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<u64, Entry>> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{HandlerId, ShardId};

    fn errand(number: usize) -> Errand {
        Errand::new(ShardId(1), HandlerId(7), &[&number.to_le_bytes()])
    }

    #[test]
    fn a_verdict_keeps_its_age_on_a_node_with_another_clock_and_an_old_copy_does_not_undo_its_release() {
        let (first, second) = (Quarantine::default(), Quarantine::default());
        first.convict(errand(0), Offence::Endless, 1_000);
        second.learn(first.verdicts(1_500), 20);
        assert_eq!(
            second.ruling_on(errand(0), 30),
            Some(Ruling { offence: Offence::Endless, age: 510, is_final: true, is_for_class: false })
        );
        assert_eq!((second.ruling_on(errand(1), 30), second.digest()), (None, first.digest()));

        second.release(errand(0), 40);
        second.learn(first.verdicts(1_600), 50);
        first.learn(second.verdicts(50), 1_600);
        assert_eq!([&first, &second].map(|node| node.ruling_on(errand(0), 2_000)), [None, None]);
    }

    #[test]
    fn code_that_was_running_when_memory_ran_out_is_blamed_only_if_that_happens_again() {
        let quarantine = Quarantine::default();
        quarantine.convict(errand(0), Offence::Abort, 0);
        let is_final_at = |now| quarantine.ruling_on(errand(0), now).map(|ruling| ruling.is_final);
        assert_eq!([0, SECOND_TRY_AFTER].map(is_final_at), [Some(false), None]);
        quarantine.convict(errand(0), Offence::Abort, SECOND_TRY_AFTER);
        assert_eq!(is_final_at(SECOND_TRY_AFTER), Some(true));
    }

    fn die_accusing(quarantine: &Quarantine, accused: &[usize], now: Micros) {
        let accused: Vec<_> = accused.iter().map(|&number| (errand(number), Offence::Greed)).collect();
        quarantine.learn(quarantine.verdicts_if_convicted(&accused, now), now);
    }

    fn is_convicted(quarantine: &Quarantine, number: usize, now: Micros) -> bool {
        quarantine.ruling_on(errand(number), now).is_some_and(|ruling| ruling.is_final)
    }

    #[test]
    fn two_steps_that_were_both_running_at_two_deaths_are_tried_one_by_one_before_either_is_convicted() {
        let quarantine = Quarantine::default();
        die_accusing(&quarantine, &[0, 1], 0);
        die_accusing(&quarantine, &[0, 1], 0);
        assert_eq!([0, 1].map(|number| is_convicted(&quarantine, number, 0)), [false, false]);

        let may_run = |&number: &usize| quarantine.ruling_on(errand(number), SECOND_TRY_AFTER).is_none();
        let [first] = (0..2).filter(may_run).collect::<Vec<_>>()[..] else { panic!("they are tried together") };
        die_accusing(&quarantine, &[first, 2], SECOND_TRY_AFTER);
        assert_eq!(
            [first, 1 - first, 2].map(|it| is_convicted(&quarantine, it, SECOND_TRY_AFTER)),
            [true, false, false]
        );
    }

    /// The peers learn just the same if the step's memory has had its node killed twice.
    #[test]
    fn a_step_that_takes_much_memory_is_not_convicted_of_two_kills_from_outside() {
        let quarantine = Quarantine::default();
        [0, SECOND_TRY_AFTER].into_iter().for_each(|now| die_accusing(&quarantine, &[0], now));
        assert_eq!(
            consequence(&quarantine, errand(0), SECOND_TRY_AFTER),
            Some(Consequence::Pauses),
            "an innocent step has failed"
        );
        assert_eq!(consequence(&quarantine, errand(0), 20 * SECOND), None);
    }

    fn consequence(quarantine: &Quarantine, errand: Errand, now: Micros) -> Option<Consequence> {
        quarantine.refusal_of(errand, now).map(Ruling::consequence)
    }

    /// For an hour, the next errand crashes as soon as it may run. Gives the seconds between the crashes.
    fn gaps_between_crashes(next: impl Fn(usize) -> Errand, offence: Offence) -> Vec<u64> {
        let (quarantine, mut crashes) = (Quarantine::default(), vec![]);
        for second in 0..3_600 {
            if consequence(&quarantine, next(crashes.len()), second * SECOND).is_none() {
                quarantine.convict(next(crashes.len()), offence, second * SECOND);
                crashes.push(second);
            }
        }
        crashes.windows(2).map(|pair| pair[1] - pair[0]).collect()
    }

    #[test]
    fn a_step_that_has_its_node_killed_at_every_try_is_tried_ever_less_often() {
        assert_eq!(gaps_between_crashes(|_| errand(0), Offence::Greed), [4, 16, 64, 256, 600, 600, 600, 600, 600]);
    }

    #[test]
    fn code_that_crashes_on_input_after_input_soon_costs_one_restart_a_minute() {
        for offence in [Offence::StackOverflow, Offence::Abort, Offence::Greed] {
            let gaps = gaps_between_crashes(errand, offence);
            assert_eq!(gaps[..4], [1, 1, 4, 16]);
            assert!(gaps[4..].iter().all(|&gap| gap == 60), "{gaps:?}");
        }
    }

    #[test]
    fn crashes_on_several_inputs_pause_only_that_code_on_inputs_of_their_size_and_on_every_node() {
        let (crashed, peer) = (Quarantine::default(), Quarantine::default());
        (0..3).for_each(|number| crashed.convict(errand(number), Offence::StackOverflow, 0));
        peer.learn(crashed.verdicts(0), 0);
        let others = [(7, 8), (7, 100), (8, 8)]
            .map(|(code, bytes)| Errand::new(ShardId(2), HandlerId(code), &[&vec![9; bytes]]));
        assert_eq!(others.map(|it| consequence(&peer, it, 0)), [Some(Consequence::Pauses), None, None]);
        assert_eq!(consequence(&peer, errand(0), 0), Some(Consequence::Fails));
    }

    /// Until it has run, a sound input looks like one more poisonous one.
    #[test]
    #[should_panic(expected = "a sound input is held back")] // Known issue: journal/bugs/varied-poison.md
    fn crashes_on_several_inputs_hold_back_no_sound_input_of_their_size() {
        let quarantine = Quarantine::default();
        (0..3).for_each(|number| quarantine.convict(errand(number), Offence::StackOverflow, 0));
        assert_eq!(consequence(&quarantine, errand(3), 0), None, "a sound input is held back");
    }

    #[test]
    fn crashes_on_one_input_pause_no_other() {
        let quarantine = Quarantine::default();
        quarantine.convict(errand(0).on_unsaved_rows(), Offence::Abort, 0);
        (0..9).for_each(|_| quarantine.convict(errand(0), Offence::Abort, 0));
        quarantine.convict(errand(1), Offence::Abort, 0);
        assert_eq!(consequence(&quarantine, errand(2), 0), None);
    }

    #[test]
    fn only_the_newest_verdicts_are_kept() {
        let quarantine = Quarantine::default();
        let guilty = Standing::Guilty(Offence::StackOverflow);
        (0..=MOST_VERDICTS).for_each(|number| quarantine.decide(errand(number).subject, guilty, 0));
        assert_eq!([0, 1].map(|number| quarantine.ruling_on(errand(number), 0).is_some()), [false, true]);
    }
}
