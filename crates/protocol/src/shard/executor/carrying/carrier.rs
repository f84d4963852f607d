//! Logging other shards' records with a line, and keeping them until their own shards have decided their fates.

use crate::{
    Incarnation, Micros, ShardId, Trace,
    context::Context,
    message::{StampedRecord, Trail},
    shard::executor::Executor,
    speculation::{Fate, Tag},
    state_machine::{ActionView, CarryingChange, Item},
};

impl Executor {
    /// For a chain whose intent, or whose line in its home's journal, is logged next. Its tag must have been pruned.
    ///
    /// The open entry stands for the records that it carries, so its point takes the place of theirs. The chain's other exact points
    /// turn ordinary, and their shards must be asked to flush.
    #[inline]
    pub fn carry(&mut self, trail: &mut Trail, context: &mut Context) {
        if !trail.stamped.is_empty() {
            self.log_records_of(trail, context);
        }
        if crate::mutant("once-5-stand-for-what-is-not-carried") {
            trail.tag.retain(|point| !point.is_exact());
        }
        trail.announced &= !trail.tag.has_exact_points();
        trail.tag.make_ordinary();
    }

    fn log_records_of(&mut self, trail: &mut Trail, context: &mut Context) {
        let may_carry = |&StampedRecord { point, carrier, .. }: &StampedRecord| {
            let is_fenced = point.incarnation < self.head().carrying.fence_of(point.shard);
            (carrier == self.shard || crate::mutant("once-2-carry-for-another"))
                && (!is_fenced || crate::mutant("once-6-ignore-the-fence"))
                && trail.tag.points().contains(&point)
        };
        let mut records = std::mem::take(&mut trail.stamped);
        if !StampedRecord::all_in(&records).all(|record| may_carry(&record)) {
            records = Vec::from_iter(StampedRecord::all_in(&records).filter(may_carry).map(|it| it.encoded)).concat();
        }
        if records.is_empty() {
            return;
        }
        let carried = || StampedRecord::all_in(&records).map(|record| record.point);
        carried().for_each(|point| trail.tag.retain(|other| *other != point));
        trail.tag.add(self.point());
        context.trace(|| Trace::Carried { point: self.point(), records: carried().collect() });
        self.log(Item::Carrying(CarryingChange::Carry(records.into())), context);
    }

    /// Gives the index of the entry that has the fence.
    pub fn log_fence(&mut self, shard: ShardId, below: Incarnation, context: &mut Context) -> u64 {
        self.log(Item::Carrying(CarryingChange::Fence { shard, below }), context);
        self.fresh_point(context).index
    }

    /// Releases the oldest lines whose records are all decided. It steps over those that have been held since `overdue`.
    pub(in crate::shard::executor) fn release_lines(&mut self, overdue: Micros, context: &mut Context) {
        let (mut below, mut kept) = (0, vec![]);
        for line in &self.head().carrying.lines {
            let is_decided = line.records().all(|record| context.fates.of_point(record.point) != Fate::Undecided);
            let is_fenced = |it: StampedRecord| it.point.incarnation < self.head().carrying.fence_of(it.point.shard);
            let is_over = |it: StampedRecord| {
                let origin = ActionView::of(it.action).ok().and_then(|action| action.origin);
                origin.is_some_and(|origin| self.head().is_over(origin.run))
            };
            let is_released_early = crate::mutant("once-10-release-at-once")
                || (crate::mutant("once-10-release-at-the-fence") && line.records().all(is_fenced))
                || (crate::mutant("once-11-release-when-the-run-is-over") && line.records().all(is_over));
            if is_decided || is_released_early {
                below = line.number + 1;
            } else if line.since <= overdue {
                kept.push(line.number);
            } else {
                break;
            }
        }
        if below > 0 {
            kept.retain(|&number| number < below);
            self.log(Item::Carrying(CarryingChange::Release { below, kept }), context);
        }
    }

    /// The entries of the records that have been held since `time`.
    pub(in crate::shard::executor) fn carried_since(&self, time: Micros) -> Tag {
        let lines = self.head().carrying.lines.iter().take_while(|line| line.since <= time);
        lines.flat_map(|line| line.records()).map(|record| record.point.entry()).collect()
    }
}
