//! One shard: a log that Raft is trusted to keep, and the verdicts that its leader writes there.

use super::{
    Flaw,
    fates::{Actions, Fate, Fates, Point, Tag},
};

/// An action's place among those in its shard's log.
pub type Number = u8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    pub records: Vec<Record>,
    /// In log order.
    pub verdicts: Vec<Verdict>,
    /// The leader's knowledge, which its successor does not inherit.
    pub fates: Fates,
}

/// Every action reads and writes one key, and remembers its step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub point: Point,
    pub step: StepId,
    pub key: u8,
    pub tag: Tag,
    /// The undecided action whose version it read.
    pub after: Option<Number>,
    /// For the checks: the action whose version it read, and all that it truly depends on, itself included.
    pub read: Option<Number>,
    pub ancestors: Actions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StepId {
    pub chain: u8,
    pub position: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Verdict {
    pub number: Number,
    pub is_settled: bool,
    /// How many actions are ahead of it in the log.
    pub follows: u8,
}

impl Record {
    pub fn full_tag(&self) -> Tag {
        self.tag.with(self.point)
    }
}

impl Shard {
    pub fn record(&self, number: Number) -> &Record {
        &self.records[usize::from(number)]
    }

    fn is_undecided(&self, number: Number) -> bool {
        self.verdicts.iter().all(|verdict| verdict.number != number)
    }

    pub fn undecided(&self) -> impl Iterator<Item = (Number, &Record)> {
        (0..).zip(&self.records).filter(|(number, _)| self.is_undecided(*number))
    }

    /// In the order in which their writes reach the store.
    pub fn settled(&self) -> impl Iterator<Item = (Number, &Record)> {
        self.verdicts.iter().filter(|it| it.is_settled).map(|it| (it.number, self.record(it.number)))
    }

    pub fn discarded(&self) -> impl Iterator<Item = &Record> {
        self.verdicts.iter().filter(|it| !it.is_settled).map(|it| self.record(it.number))
    }

    /// As `Leader::sweep` does.
    pub fn sweep(&mut self, flaw: Option<Flaw>) {
        let (mut settled, mut orphans) = (vec![], vec![]);
        for (number, record) in self.undecided() {
            let is_saved = self.fates.of_point(record.point) == Fate::Durable || flaw == Some(Flaw::SettleUnsaved);
            match self.fates.of(record.tag) {
                Fate::Durable if is_saved => settled.push(number),
                Fate::Lost => orphans.push(number),
                _ => {}
            }
        }
        let mut next = 0;
        while let Some(&number) = settled.get(next) {
            let built_on = self.record(number).after.filter(|&it| self.is_undecided(it) && !settled.contains(&it));
            settled.extend(built_on.filter(|_| flaw != Some(Flaw::NoAfter)));
            next += 1;
        }
        settled.sort_unstable();
        let follows = self.records.len() as u8;
        self.verdicts.extend(settled.into_iter().map(|number| Verdict { number, is_settled: true, follows }));
        self.verdicts.extend(orphans.into_iter().map(|number| Verdict { number, is_settled: false, follows }));
    }
}
