//! What a scenario's runs do, as a numbered list of actions.

use std::fmt;

use super::sets::{Id, Set, bit, each};

pub const GROUPS: usize = 4;
pub const MOST_ACTIONS: usize = Set::BITS as usize;
/// A run is sent once, and the first may be sent twice.
pub const MOST_SENDINGS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// Reads and overwrites the shard's one row. An item of a pool is like that too, since each mark builds on the last.
    Write,
    Take,
    Return,
    /// Uses nothing that another run uses.
    Private,
    /// Logs a line, which may be shown outside once it and its tag are durable.
    Line,
    /// A line that the steps before it expect, and that the chain never reaches because one of them fails.
    MissedLine,
}

/// The group and the operation of each action. The last is a line.
pub type Run = &'static [(usize, Op)];

#[derive(Clone, Copy, Debug)]
pub struct LogOnce {
    pub runs: &'static [Run],
    /// Of each shard, at first.
    pub stock: u32,
    /// Of any group's leader, at any moments.
    pub crashes: u8,
    pub lease_changes: u8,
    /// Whether the first run may be sent again after a crash, while its first copy is still about.
    pub resends: bool,
    /// A carrier that may stop for good.
    pub halts: Option<usize>,
    pub flaw: Option<Flaw>,
}

/// A rule removed or weakened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    LeaseUsedUncommitted,
    LeaseUsedWhileRetiring,
    CarriesUnstamped,
    /// A line carries a record that was stamped for a line that its chain has missed.
    CarriesForAnother,
    StampsDependent,
    StampsPastDiscard,
    /// A rescued record names only the steps that were undecided when it ran.
    RescueIgnoresLostVerdicts,
    /// A tag keeps only the highest point of an incarnation, whatever its kind.
    OneMaximumPerShard,
    BarrierSkipsInherited,
    CallsBeforeCommit,
    /// A line takes every exact point out of its tag, carried or not.
    StandsForUncarried,
    /// What follows a line inherits neither the carried points nor the line's own.
    LineLeavesNoPoint,
    IgnoresFence,
    AnswersBeforeCommit,
    AnswersOnlyWhenServing,
    TakesOldAnswer,
    SkipsACarrier,
    LastIncarnationOnly,
    /// A record is rescued even from an incarnation that has been closed.
    RescuesTwice,
    RescuesWithoutTag,
    RescuesWithoutDedup,
    /// A record below its home's low watermark is turned away, as a late step would be.
    SkipsEndedRuns,
    ServesBeforeClose,
    JudgesBeforeClose,
    CutAtFirstCommit,
    CutBeforeCloseCommits,
    DropsAfterCall,
    DropsAfterAnswer,
    DropsByIndexAlone,
}

#[derive(Clone, Copy)]
pub struct Action {
    pub group: usize,
    pub op: Op,
    /// The group of the next line that this action expects.
    pub carrier: usize,
    pub sending: usize,
    /// This action, in every sending of its run.
    pub copies: Set,
    pub is_last: bool,
}

pub struct Plan {
    pub scenario: LogOnce,
    pub actions: Vec<Action>,
    /// The actions of each sending.
    pub sendings: Vec<Set>,
    pub writes: Set,
    pub returns: Set,
    pub lines: Set,
    /// The actions of each group.
    pub places: [Set; GROUPS],
    /// The carriers that each shard's steps expect.
    pub carriers: [Set; GROUPS],
    /// The groups whose points can be in a tag.
    pub tagged_groups: Set,
}

impl Plan {
    pub fn of(scenario: LogOnce) -> Plan {
        let resent = scenario.resends.then_some(&scenario.runs[0]);
        let mut actions = vec![];
        for (sending, run) in scenario.runs.iter().chain(resent).enumerate() {
            for (position, &(group, op)) in run.iter().enumerate().filter(|(_, it)| it.1 != Op::MissedLine) {
                let line = run[position..].iter().find(|it| matches!(it.1, Op::Line | Op::MissedLine));
                let (carrier, is_last) = (line.expect("a run ends with a line").0, position + 1 == run.len());
                actions.push(Action { group, op, carrier, sending, copies: bit(actions.len()), is_last });
            }
        }
        let those = |test: &dyn Fn(&Action) -> bool| -> Set {
            actions.iter().enumerate().filter(|(_, it)| test(it)).map(|(id, _)| bit(id)).sum()
        };
        let sendings: Vec<Set> =
            (0..scenario.runs.len() + resent.iter().len()).map(|sending| those(&|it| it.sending == sending)).collect();
        let [writes, returns, lines] = [Op::Write, Op::Return, Op::Line].map(|op| those(&|it| it.op == op));
        let places = std::array::from_fn(|group| those(&|it| it.group == group));
        let carriers = places.map(|here| each(here & !lines).fold(0, |set, id| set | bit(actions[id].carrier)));
        let tagged_groups = actions.iter().filter(|it| !it.is_last).fold(0, |set, it| set | bit(it.group));
        for (first, second) in each(sendings[0]).zip(each(sendings.get(scenario.runs.len()).copied().unwrap_or(0))) {
            actions[first].copies |= bit(second);
            actions[second].copies |= bit(first);
        }
        Plan { scenario, actions, sendings, writes, returns, lines, places, carriers, tagged_groups }
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.scenario.flaw == Some(flaw)
    }

    /// The actions of the same sending.
    pub fn siblings(&self, id: Id) -> Set {
        self.sendings[self.actions[id].sending]
    }
}

impl fmt::Debug for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.scenario.fmt(formatter)
    }
}
