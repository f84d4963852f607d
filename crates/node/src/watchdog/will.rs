//! Verdicts that hold only if this process ends, for the deaths after which nothing runs.
//!
//! Nobody can tell a kill for want of memory from a `kill -9`, nor whose thread it is that has crashed. So the watchdog
//! looks for signs beforehand, and tells the peers whom to blame. They do so when they lose their link with it. Without
//! such a sign there is no will, and a kill blames nobody. A link may also be lost while the process lives. Then that hears
//! of its own will as a verdict, and takes it back.

use std::{collections::VecDeque, fs::File, os::unix::fs::FileExt};

use nix::libc::{_SC_PAGESIZE, sysconf};
use tidewater_protocol::{
    Micros, NodeId, Offence, Quarantine, SECOND,
    message::Verdicts,
    visit::{Errand, Glimpse},
};

use super::{SLOW, aborts::Stray, post::Activity, stopwatch::Stopwatch};

/// Slow code is greedy once the process has grown by so much in one visit, or by an eighth of the node's memory.
const GREEDY_BYTES: usize = 128 << 20;
/// Code that has got no further in so many looks since a thread crashed seems to wait for that thread.
const LOOKS_AFTER_A_CRASH: u32 = 10;
/// A link may be too busy to take the news that a will is void.
const LOOKS_TO_REVOKE: u32 = 25;
/// A machine may thrash for long before it kills a process.
const WILL_HOLDS_FOR: Micros = 60 * SECOND;
const REMEMBERED_WILLS: usize = 64;

/// The watchdog's side.
pub struct Testator {
    /// It is opened beforehand, since there may be no file to spare later.
    statm: Option<File>,
    greedy_bytes: usize,
    visits: Vec<Visit>,
    crash: Option<Crash>,
    accused: Vec<(Errand, Offence)>,
    will: Option<Verdicts>,
    /// All its latest, newest first.
    made: VecDeque<Verdicts>,
    looks_to_revoke: u32,
}

struct Visit {
    glimpse: Glimpse,
    stopwatch: Stopwatch,
    resident_at_first: usize,
}

/// On a thread that was in no visit, with what was under way then and still is.
struct Crash {
    stray: Stray,
    looks: u32,
    visits: Vec<Glimpse>,
    calls: Vec<Errand>,
}

fn is_same(one: &Glimpse, other: &Glimpse) -> bool {
    (one.errand, one.number) == (other.errand, other.number)
}

impl Testator {
    pub fn new(memory: usize) -> Testator {
        let (statm, greedy_bytes) = (File::open("/proc/self/statm").ok(), GREEDY_BYTES.min(memory / 8));
        Testator {
            statm,
            greedy_bytes,
            visits: vec![],
            crash: None,
            accused: vec![],
            will: None,
            made: VecDeque::new(),
            looks_to_revoke: 0,
        }
    }

    /// Takes every visit that is under way. Gives those whom this look has added to the will.
    pub fn look(
        &mut self,
        seen: Vec<(Glimpse, Activity)>,
        open_calls: impl Fn() -> Vec<Errand>,
        (quarantine, now): (&Quarantine, Micros),
    ) -> Vec<(Errand, Offence)> {
        let resident = if seen.is_empty() { 0 } else { self.resident_bytes().unwrap_or(0) };
        self.follow(seen, resident);
        let accused = self.accuse_of_crash(open_calls).unwrap_or_else(|| self.accuse_of_greed(resident));
        let added = accused.iter().copied().filter(|it| !self.accused.contains(it)).collect();
        // A release outranks the will that it undoes, so whoever is still accused needs a new one.
        let released: usize = self.made.iter().map(|will| quarantine.take_back(will, now)).sum();
        if accused != self.accused || released > 0 {
            self.will = (!accused.is_empty()).then(|| quarantine.verdicts_if_convicted(&accused, now));
            self.will.iter().for_each(|will| self.made.push_front(will.clone()));
            self.made.truncate(REMEMBERED_WILLS);
            (self.accused, self.looks_to_revoke) = (accused, LOOKS_TO_REVOKE);
        }
        added
    }

    /// What to tell the peers at this look, if anything.
    pub fn news(&mut self) -> Option<Option<Verdicts>> {
        if self.will.is_none() {
            self.looks_to_revoke = self.looks_to_revoke.checked_sub(1)?;
        }
        Some(self.will.clone())
    }

    fn follow(&mut self, seen: Vec<(Glimpse, Activity)>, resident: usize) {
        let mut earlier = std::mem::take(&mut self.visits);
        self.visits.extend(seen.into_iter().map(|seen| {
            match earlier.iter().position(|it| is_same(&it.glimpse, &seen.0)).map(|place| earlier.swap_remove(place)) {
                Some(visit) => Visit { stopwatch: visit.stopwatch.after(seen, false), ..visit },
                None => Visit { glimpse: seen.0, stopwatch: Stopwatch::start(seen), resident_at_first: resident },
            }
        }));
    }

    /// A visit that only waits for a core or for its rows is not slow, however much others allocate meanwhile.
    fn accuse_of_greed(&self, resident: usize) -> Vec<(Errand, Offence)> {
        let is_greedy =
            |it: &&Visit| it.stopwatch.counted >= SLOW && resident > it.resident_at_first + self.greedy_bytes;
        self.visits.iter().filter(is_greedy).map(|visit| (visit.glimpse.errand, Offence::Greed)).collect()
    }

    fn accuse_of_crash(&mut self, open_calls: impl Fn() -> Vec<Errand>) -> Option<Vec<(Errand, Offence)>> {
        let under_way = || self.visits.iter().map(|visit| visit.glimpse).collect();
        let noticed = || Some(Crash { stray: Stray::held()?, looks: 0, visits: under_way(), calls: open_calls() });
        self.crash = self.crash.take().or_else(noticed);
        let crash = self.crash.as_mut()?;
        crash.looks += 1;
        if crash.looks <= LOOKS_AFTER_A_CRASH {
            let is_stuck = |it: &Visit, then: &Glimpse| is_same(&it.glimpse, then) && it.stopwatch.is_running();
            crash.visits.retain(|then| self.visits.iter().any(|it| is_stuck(it, then)));
            let open: rustc_hash::FxHashSet<_> = open_calls().into_iter().map(|call| call.subject).collect();
            crash.calls.retain(|call| open.contains(&call.subject));
        }
        let accused = match (&crash.visits[..], &crash.calls[..]) {
            // A call waits between its visits. But so do all that have a slow outside, so one counts only if it is alone.
            ([], [call]) if crash.stray.is_from_calls() => vec![*call],
            (visits, _) => visits.iter().map(|visit| visit.errand).collect(),
        };
        // The will goes out twice before the process ends.
        if crash.looks > LOOKS_AFTER_A_CRASH + 1 {
            crash.stray.let_go();
        }
        let is_settled = crash.looks >= LOOKS_AFTER_A_CRASH;
        is_settled.then(|| accused.into_iter().map(|errand| (errand, Offence::Stray)).collect())
    }

    fn resident_bytes(&self) -> Option<usize> {
        let mut text = [0; 128];
        let length = self.statm.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
        // Those of files can be given back at any time.
        let (all, of_files) = (pages.next()?.ok()?, pages.next()?.ok()?);
        // SAFETY: it only reads a figure.
        Some(all.saturating_sub(of_files) * unsafe { sysconf(_SC_PAGESIZE) } as usize)
    }
}

/// The peers' side, with when each was last heard.
#[derive(Default)]
pub struct Wills(Vec<(NodeId, Verdicts, Micros)>);

impl Wills {
    pub fn keep(&mut self, from: NodeId, will: Option<Verdicts>, now: Micros) {
        self.0.retain(|(node, ..)| *node != from);
        self.0.extend(will.map(|will| (from, will, now)));
    }

    /// Call it before the node's threads hear that the peer is lost, and so before any can lead in its place.
    pub fn carry_out(&mut self, lost: NodeId, quarantine: &Quarantine, now: Micros) {
        let wills = self.0.extract_if(.., |(node, ..)| *node == lost);
        wills.filter(|(.., heard)| now < heard + WILL_HOLDS_FOR).for_each(|(_, will, _)| quarantine.learn(will, now));
    }
}
