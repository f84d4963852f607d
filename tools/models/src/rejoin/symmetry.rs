//! Symmetry reduction for groups of five. Every configuration of theirs treats the first four replicas alike, so states
//! that differ only in the order of those four have the same futures.

use super::{
    group::{Group, Role},
    log::{Id, Set},
};

const ALIKE: usize = 4;

impl Group {
    /// Any renumbering is sound. Replicas that tie are left as they are, which only costs some repeated states.
    pub fn sort_alike_replicas(&mut self) {
        for sorted in 1..ALIKE {
            for id in (1..=sorted).rev() {
                if self.sort_key(id - 1) < self.sort_key(id) {
                    self.swap(id - 1, id);
                }
            }
        }
    }

    fn sort_key(&self, id: Id) -> impl Ord + use<> {
        let replica = &self.replicas[id];
        let is_skipped = |role: Role| matches!(role, Role::Recovering { skipped, .. } if skipped.has(id));
        (
            (replica.role == Role::Leader, replica.role != Role::Follower, replica.term, replica.log),
            (replica.is_trusted, replica.has_voted, self.bad_disks.has(id)),
            self.replicas.iter().any(|it| is_skipped(it.role)),
            self.campaigns.iter().any(|it| it.votes.has(id)),
            self.reigns.map(|reign| reign.map(|it| (it.acknowledged[id], it.stale[id]))),
        )
    }

    fn swap(&mut self, one: Id, other: Id) {
        let swap_in = |set: &mut Set| *set = set.swapping(one, other);
        let rename = |id: &mut u8| {
            if [one, other].contains(&usize::from(*id)) {
                *id ^= (one ^ other) as u8;
            }
        };
        self.replicas.swap(one, other);
        for replica in &mut self.replicas {
            replica.pledge.swap(one, other);
            if let Role::Recovering { granted, same_boot, skipped, .. } = &mut replica.role {
                [granted, same_boot, skipped].into_iter().for_each(swap_in);
            }
        }
        for reign in self.reigns.iter_mut().flatten() {
            reign.acknowledged.swap(one, other);
            reign.stale.swap(one, other);
            reign.forced_quorum.iter_mut().chain([&mut reign.recovery_voters]).for_each(swap_in);
        }
        for campaign in &mut self.campaigns {
            rename(&mut campaign.candidate);
            swap_in(&mut campaign.votes);
        }
        self.restarted_since_witnessed.iter_mut().chain([&mut self.bad_disks]).for_each(swap_in);
        if let Some((id, disk)) = &mut self.left_behind {
            rename(id);
            disk.pledge.swap(one, other);
        }
    }
}
