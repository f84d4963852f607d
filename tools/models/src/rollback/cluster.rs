//! Three shards and the messages between them, and what can happen to them.

use super::{
    Flaw, Rollback,
    fates::{Actions, Fate, Fates, Point, SHARDS, Tag},
    shard::{Record, Shard, StepId},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub shards: [Shard; SHARDS],
    /// All that was ever sent, sorted. Any of it may arrive at any time, and again.
    pub messages: Vec<Message>,
    /// All that there is to know.
    pub truth: Fates,
    /// The same for the checks, action by action.
    pub durable: Actions,
    pub lost: Actions,
}

/// A chain on its way to a step or, after the last, back to its workflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Message {
    pub step: StepId,
    pub tag: Tag,
    pub ancestors: Actions,
}

/// Each happens at one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Receive {
        message: usize,
    },
    /// One more action turns durable.
    Commit,
    Notice(Point),
    /// A leader's descriptor, with the cuts of all before it.
    ShardDescriptor {
        shard: u8,
        incarnation: u8,
    },
    Sweep,
    /// The next leader finds this much of the log, and commits it.
    Crash {
        records: u8,
        verdicts: u8,
    },
}

impl Cluster {
    pub fn crashes(&self) -> u8 {
        self.truth.descriptor.iter().sum()
    }

    fn saved_records(&self, at: usize) -> u8 {
        self.shards[at].records.iter().filter(|record| self.truth.durable.covers(record.point)).count() as u8
    }

    fn point(&self, at: usize, index: u8) -> Point {
        Point { shard: at as u8, incarnation: self.truth.descriptor[at], index }
    }

    fn send(&mut self, message: Message) {
        if let Err(place) = self.messages.binary_search(&message) {
            self.messages.insert(place, message);
        }
    }

    fn commit(&mut self, at: usize, index: u8) {
        let point = self.point(at, index);
        self.truth.durable = self.truth.durable.with(point);
        let shard = &mut self.shards[at];
        shard.fates.durable = shard.fates.durable.with(point);
        self.durable = shard.records[..usize::from(index)].iter().fold(self.durable, |all, it| all.with(it.point));
    }
}

impl Rollback {
    /// The shard and the key of this step, unless the chain is over.
    pub(super) fn hop(&self, step: StepId) -> Option<(usize, u8)> {
        self.chains[usize::from(step.chain)].get(usize::from(step.position)).copied()
    }

    pub(super) fn progress_at(&self, cluster: &Cluster, at: usize, mut offer: impl FnMut(Event)) {
        let shard = &cluster.shards[at];
        let mut seen = shard
            .undecided()
            .fold(Actions::default(), |seen, (_, record)| offer_gossip(cluster, at, record.tag, seen, &mut offer));
        for (number, message) in cluster.messages.iter().enumerate() {
            if self.hop(message.step).is_some_and(|(to, _)| to == at) {
                offer(Event::Receive { message: number });
                seen = offer_gossip(cluster, at, message.tag, seen, &mut offer);
            }
        }
        (usize::from(cluster.saved_records(at)) < shard.records.len()).then(|| offer(Event::Commit));
        shard.undecided().next().is_some().then(|| offer(Event::Sweep));
    }

    /// Any prefix of the log may survive, as long as it holds what was committed.
    pub(super) fn crashes_at(&self, cluster: &Cluster, at: usize, mut offer: impl FnMut(Event)) {
        let shard = &cluster.shards[at];
        if cluster.crashes() == self.crashes || shard.records.is_empty() {
            return;
        }
        for records in cluster.saved_records(at)..=shard.records.len() as u8 {
            let ahead_of = |record| shard.verdicts.iter().filter(|it| it.follows < record).count() as u8;
            (ahead_of(records)..=ahead_of(records + 1)).for_each(|verdicts| offer(Event::Crash { records, verdicts }));
        }
    }

    pub(super) fn apply(&self, cluster: &mut Cluster, at: usize, event: Event) {
        match event {
            Event::Receive { message } => self.run_step(cluster, at, cluster.messages[message]),
            Event::Commit => cluster.commit(at, cluster.saved_records(at) + 1),
            Event::Notice(point) => {
                let oldest = if self.has(Flaw::NoticeSpansIncarnations) { 0 } else { point.incarnation };
                let vouched = (oldest..=point.incarnation).map(|incarnation| Point { incarnation, ..point });
                let fates = &mut cluster.shards[at].fates;
                fates.durable = vouched.fold(fates.durable, Tag::with);
            }
            Event::ShardDescriptor { shard, incarnation } => self.learn_descriptor(cluster, at, shard, incarnation),
            Event::Sweep => cluster.shards[at].sweep(self.flaw),
            Event::Crash { records, verdicts } => {
                let shard = &mut cluster.shards[at];
                cluster.lost =
                    shard.records.drain(usize::from(records)..).fold(cluster.lost, |all, it| all.with(it.point));
                shard.verdicts.truncate(verdicts.into());
                cluster.commit(at, records);
                cluster.truth.descriptor[at] += 1;
                cluster.shards[at].fates = Fates::default();
                cluster.commit(at, records);
                self.learn_descriptor(cluster, at, at as u8, cluster.truth.descriptor[at]);
            }
        }
    }

    /// Drops what can have no more effect, so that states which differ only in that are one.
    pub(super) fn forget_the_irrelevant(&self, cluster: &mut Cluster) {
        let durable = cluster.durable;
        cluster.messages.retain(|message| self.hop(message.step).is_some() || !durable.includes(message.ancestors));
        if cluster.crashes() < self.crashes {
            return;
        }
        // From here on no verdict can be lost.
        for Shard { records, verdicts, .. } in &mut cluster.shards {
            verdicts.sort_by_key(|it| it.is_settled.then_some(records[usize::from(it.number)].key).ok_or(it.number));
            for verdict in verdicts {
                let record = &mut records[usize::from(verdict.number)];
                (verdict.follows, record.tag, record.after) = (0, Tag::default(), None);
            }
        }
    }

    fn learn_descriptor(&self, cluster: &mut Cluster, at: usize, shard: u8, incarnation: u8) {
        let oldest = if self.has(Flaw::OnlyLatestCut) { incarnation - 1 } else { 0 };
        let is_cut = |point: &Point| point.shard == shard && (oldest..incarnation).contains(&point.incarnation);
        let fates = &mut cluster.shards[at].fates;
        fates.durable = cluster.truth.durable.points().filter(is_cut).fold(fates.durable, Tag::with);
        fates.descriptor[usize::from(shard)] = incarnation;
        cluster.shards[at].sweep(self.flaw);
    }

    /// As `Leader::run_step` does. A step that would wait is simply received again later.
    fn run_step(&self, cluster: &mut Cluster, at: usize, message: Message) {
        let shard = &cluster.shards[at];
        let tag = shard.fates.prune(message.tag);
        if shard.fates.of(tag) == Fate::Lost || shard.undecided().any(|(_, it)| it.step == message.step) {
            return;
        }
        if self.has(Flaw::DiscardKeepsStep) && shard.discarded().any(|it| it.step == message.step) {
            return;
        }
        let next = StepId { position: message.step.position + 1, ..message.step };
        let memory = shard.settled().map(|(_, record)| *record).find(|record| record.step == message.step);
        if memory.is_some() && !self.answers_repeats {
            return;
        } else if let Some(memory) = memory {
            return cluster.send(Message { step: next, tag, ancestors: message.ancestors.union(memory.ancestors) });
        }
        let record = self.execute(shard, Message { tag, ..message }, cluster.point(at, shard.records.len() as u8 + 1));
        let passed_on = if self.has(Flaw::TagsNotTransitive) { Tag::default() } else { record.tag };
        cluster.send(Message { step: next, tag: passed_on.with(record.point), ancestors: record.ancestors });
        cluster.shards[at].records.push(record);
    }

    fn execute(&self, shard: &Shard, message: Message, point: Point) -> Record {
        let (_, key) = self.hop(message.step).expect("only a step is executed");
        let newest = shard.undecided().filter(|(_, record)| record.key == key).last();
        let read = newest.or_else(|| shard.settled().filter(|(_, record)| record.key == key).last());
        let inherited = match self.flaw {
            Some(Flaw::ReadsUntracked) => Tag::default(),
            Some(Flaw::TrackByShard) => shard.undecided().fold(Tag::default(), |all, (_, it)| all.merge(it.full_tag())),
            _ => newest.map_or(Tag::default(), |(_, record)| record.full_tag()),
        };
        Record {
            point,
            step: message.step,
            key,
            tag: message.tag.merge(shard.fates.prune(inherited)).without_reign_of(point),
            after: newest.map(|(number, _)| number),
            read: read.map(|(number, _)| number),
            ancestors: read.map_or(message.ancestors, |(_, it)| message.ancestors.union(it.ancestors)).with(point),
        }
    }
}

/// Offers every true notice and descriptor, however old, that bears on an undecided point of this tag.
fn offer_gossip(cluster: &Cluster, at: usize, tag: Tag, mut seen: Actions, offer: &mut impl FnMut(Event)) -> Actions {
    let fates = &cluster.shards[at].fates;
    for point in tag.points().filter(|&point| fates.of_point(point) == Fate::Undecided) {
        if seen == seen.with(point) {
            continue;
        }
        seen = seen.with(point);
        for incarnation in point.incarnation..=cluster.truth.descriptor[usize::from(point.shard)] {
            let notice = Point { incarnation, ..point };
            cluster.truth.durable.covers(notice).then(|| offer(Event::Notice(notice)));
            (incarnation > point.incarnation)
                .then(|| offer(Event::ShardDescriptor { shard: point.shard, incarnation }));
        }
    }
    seen
}
