//! Versions of the whole instance, as in libDSE and DPR. A version is one log entry, and everything that the shard does
//! depends on all that it has taken in so far. Saved versions are reported to the coordinator and to nobody else.

use std::collections::VecDeque;

use super::Leader;
use crate::{
    Point, ShardId, Tracking,
    context::Context,
    message::LeaderMessage,
    speculation::{Fate, Tag},
};

#[derive(Default)]
pub struct Instance {
    /// The other shards' undecided versions that this one has used, in order.
    used: Vec<Point>,
    /// Sealed versions that are not saved yet, each with what it depends on.
    sealed: VecDeque<(u64, Tag)>,
    /// The newest saved version, kept in case its report is lost.
    saved: Option<(Point, Tag)>,
}

impl Instance {
    /// Makes the instance depend on the tag, and the tag on the instance.
    pub fn entangle(&mut self, tag: &mut Tag, own: ShardId, context: &Context) {
        if context.settings.tracking != Tracking::Instances {
            return;
        }
        // Whatever used a lost version is discarded as soon as the loss is known.
        self.used.retain(|&point| context.fates.of_point(point) == Fate::Undecided);
        for &point in tag.points().iter().filter(|point| point.shard != own) {
            match self.used.binary_search_by_key(&(point.shard, point.incarnation), |it| (it.shard, it.incarnation)) {
                Ok(at) => self.used[at] = point.max(self.used[at]),
                Err(at) => self.used.insert(at, point),
            }
        }
        let own = tag.points().iter().filter(|point| point.shard == own);
        *tag = Tag::of_distinct(self.used.iter().chain(own).copied());
    }

    pub fn seal(&mut self, index: u64) {
        if !self.used.is_empty() {
            self.sealed.push_back((index, Tag::of_distinct(self.used.iter().copied())));
        }
    }
}

impl Leader {
    pub(super) fn version_saved(&mut self, version: Point, context: &mut Context) {
        let sealed = &mut self.instance.sealed;
        let needs = std::iter::from_fn(|| sealed.pop_front_if(|(index, _)| *index <= version.index)).last();
        self.instance.saved = Some((version, needs.map(|(_, needs)| needs).unwrap_or_default()));
        self.report_version(context);
    }

    pub(super) fn report_version(&mut self, context: &mut Context) {
        if let Some((version, needs)) = &self.instance.saved
            && context.settings.tracking != Tracking::Keys
            && self.shard != ShardId::COORDINATOR
        {
            let is_waiting = self.barrier.waiting() > 0;
            let report = LeaderMessage::Saved { version: *version, needs: Box::new(needs.clone()), is_waiting };
            context.send_to_leader(ShardId::COORDINATOR, report);
        }
    }
}
