//! Spreading the shared shards again after a growth: leaders even, replicas in copysets, and little moved.

use std::{cmp::Reverse, collections::BTreeSet};

use super::{Layout, LayoutError};
use crate::{NodeId, ShardId};

impl Layout {
    /// Places the shards that have no nodes yet, and moves others only to fill new nodes or to empty those left out.
    pub(super) fn spread_shared_shards(&mut self, without: &BTreeSet<NodeId>) -> Result<(), LayoutError> {
        let heirs = self.line_up_again(without);
        let domains: BTreeSet<usize> = self.copysets.iter().map(|&node| self.node(node).machine).collect();
        self.check_room(domains.len())?;
        let line = self.copysets.clone();
        let places = self.leading_places(&line);
        let mut leaders = Leaders::new(self, &Vec::from_iter(places.iter().map(|&place| line[place])), &heirs);
        leaders.even_out();
        let led = leaders.led;
        self.seat_shards(&line, places.into_iter().zip(led));
        Ok(())
    }

    /// A gap is filled from its own zone, by a new node or else by the last, so that the copysets between stay as they are.
    /// Gives each node that left with the new one that took its place.
    fn line_up_again(&mut self, without: &BTreeSet<NodeId>) -> Vec<(NodeId, NodeId)> {
        let mut line = std::mem::take(&mut self.copysets);
        let mut new: Vec<_> = self.shared_nodes().filter(|it| !line.contains(it) && !without.contains(it)).collect();
        let domain = |node: NodeId| self.node(node).machine;
        let mut heirs = vec![];
        while let Some(gap) = line.iter().position(|node| without.contains(node)) {
            let is_in_zone = |node: NodeId| self.zone_of(node) == self.zone_of(line[gap]);
            let last = line.iter().rposition(|&node| is_in_zone(node)).unwrap_or(gap);
            match (0..new.len())
                .filter(|&it| is_in_zone(new[it]))
                .min_by_key(|&it| domain(new[it]) != domain(line[gap]))
            {
                Some(heir) => heirs.push((std::mem::replace(&mut line[gap], new.remove(heir)), line[gap])),
                None => {
                    line.swap(gap, last);
                    line.remove(last);
                }
            }
        }
        while !new.is_empty() {
            let fellows = &line[line.len() / self.replicas.shards * self.replicas.shards..];
            let apart = new.iter().position(|&node| fellows.iter().all(|&fellow| domain(fellow) != domain(node)));
            line.push(new.remove(apart.unwrap_or(0)));
        }
        self.copysets = self.with_zones_in_turn(line);
        heirs
    }
}

/// Which shards each node is to lead, by its place among those that may lead.
struct Leaders<'a> {
    layout: &'a Layout,
    led: Vec<Vec<ShardId>>,
    /// How many instances lie in each shard.
    weights: Vec<usize>,
    /// Those that are new or must move anyway, so that placing them elsewhere costs nothing.
    loose: BTreeSet<ShardId>,
}

impl<'a> Leaders<'a> {
    fn new(layout: &'a Layout, nodes: &[NodeId], heirs: &[(NodeId, NodeId)]) -> Leaders<'a> {
        let weights = layout.shard_ids().map(|shard| layout.weight_of(shard)).collect();
        let mut leaders = Leaders { layout, led: vec![vec![]; nodes.len()], weights, loose: BTreeSet::new() };
        for shard in layout.shard_ids().filter(|&shard| layout.service_of(shard).is_shared) {
            let or_heir = |node: &NodeId| heirs.iter().find(|(left, _)| left == node).map_or(*node, |(_, heir)| *heir);
            let leader = layout.shard(shard).preferred.first().map(or_heir);
            match nodes.iter().position(|&node| Some(node) == leader) {
                Some(place) => leaders.led[place].push(shard),
                None => _ = leaders.loose.insert(shard),
            }
        }
        let mut loose = Vec::from_iter(leaders.loose.clone());
        loose.sort_by_key(|&shard| Reverse(leaders.weight(&[shard])));
        for shard in loose {
            let partner = layout.partner(shard);
            let beside_partner = leaders.places().find(|&place| leaders.led[place].contains(&partner));
            let roomiest = leaders.places().min_by_key(|&it| (leaders.load(it), leaders.of_service(it, shard)));
            leaders.led[beside_partner.or(roomiest).expect("there are nodes")].push(shard);
        }
        leaders
    }

    fn even_out(&mut self) {
        while let Some(to) = self.places().min_by_key(|&place| self.load(place))
            && let Some(from) =
                self.places().filter(|&it| self.movable(it, to).next().is_some()).max_by_key(|&it| self.load(it))
        {
            let gap = self.load(from) - self.load(to);
            // Partners part only if they must. Services take turns, so that a new node does not get all of the busiest.
            let fitness = |&shard: &ShardId| {
                let surplus = self.of_service(from, shard) as isize - self.of_service(to, shard) as isize;
                (self.loose.contains(&shard), self.with_partners(from, shard).len() < gap, surplus)
            };
            let chosen = self.movable(from, to).max_by_key(fitness).expect("the place was chosen for having one");
            let moved = Some(self.with_partners(from, chosen)).filter(|all| all.len() < gap).unwrap_or(vec![chosen]);
            self.led[from].retain(|shard| !moved.contains(shard));
            self.loose.extend(&moved);
            self.led[to].extend(moved);
        }
    }

    /// The shards whose move would make the two places more even. None is moved to make room for the idle coordinator.
    fn movable(&self, from: usize, to: usize) -> impl Iterator<Item = ShardId> {
        let gap = self.load(from) - self.load(to);
        let leads_coordinator = self.led[from].contains(&ShardId::COORDINATOR);
        self.led[from].iter().copied().filter(move |&shard| {
            let slack = usize::from(leads_coordinator && self.layout.is_shared_shard(shard));
            shard != ShardId::COORDINATOR && self.weight(&[shard]) + slack < gap
        })
    }

    fn load(&self, place: usize) -> usize {
        self.weight(&self.led[place])
    }

    fn weight(&self, shards: &[ShardId]) -> usize {
        shards.iter().map(|shard| self.weights[usize::from(shard.0)]).sum()
    }

    fn places(&self) -> std::ops::Range<usize> {
        0..self.led.len()
    }

    fn of_service(&self, place: usize, like: ShardId) -> usize {
        let service = |shard: ShardId| self.layout.shard(shard).service;
        self.led[place].iter().filter(|&&shard| service(shard) == service(like)).count()
    }

    /// A loose shard takes no settled partner along.
    fn with_partners(&self, place: usize, shard: ShardId) -> Vec<ShardId> {
        let kind = |shard: ShardId| (self.layout.partner(shard), self.loose.contains(&shard));
        self.led[place].iter().copied().filter(|&other| kind(other) == kind(shard)).collect()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::{Growth, REPLICAS, ServicePlan};

    fn machines(numbers: impl IntoIterator<Item = usize>) -> Vec<String> {
        numbers.into_iter().map(|number| format!("m{number}")).collect()
    }

    pub fn plan(domains: impl IntoIterator<Item = usize>, shards: usize) -> Layout {
        let service = |(name, beside): (&str, Option<&str>)| ServicePlan {
            name: name.into(),
            shards,
            nodes: 0,
            beside: beside.map(Into::into),
        };
        let services = [("orders", None), ("stock", None), ("mail", None), ("bills", Some("orders"))].map(service);
        Layout::plan(&machines(domains), &services).unwrap()
    }

    fn with_machines(layout: &Layout, numbers: impl IntoIterator<Item = usize>) -> Layout {
        layout.grown(&Growth { machines: machines(numbers), ..Growth::default() }).unwrap()
    }

    #[track_caller]
    fn assert_even_and_in_copysets(layout: &Layout) {
        let led_by = |node| layout.shards.iter().filter(move |shard| shard.preferred[0] == node);
        let counts: Vec<usize> = layout.copysets.iter().map(|&node| led_by(node).count()).collect();
        assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1, "{counts:?}");
        for &node in &layout.copysets {
            assert!(led_by(node).flat_map(|shard| &shard.preferred).collect::<BTreeSet<_>>().len() <= REPLICAS);
        }
        for shard in &layout.shards {
            let domains: BTreeSet<_> = shard.preferred.iter().map(|&node| layout.node(node).machine).collect();
            assert!(domains.len() == REPLICAS && shard.preferred.iter().all(|it| layout.copysets.contains(it)));
        }
    }

    fn copysets(layout: &Layout) -> BTreeSet<BTreeSet<NodeId>> {
        layout.shards.iter().map(|shard| shard.preferred.iter().copied().collect()).collect()
    }

    #[test]
    fn a_cluster_that_grew_one_machine_at_a_time_has_the_copysets_of_one_that_began_at_that_size() {
        let mut layout = plan(0..3, 12);
        for count in 4..=14 {
            layout = with_machines(&layout, [count - 1]);
            assert_even_and_in_copysets(&layout);
            assert_eq!(copysets(&layout), copysets(&plan(0..count, 12)));
        }
    }

    #[test]
    fn new_machines_get_some_of_every_service_with_its_partners_and_nothing_else_moves() {
        let before = plan(0..6, 36);
        let grown = with_machines(&before, 6..9);
        assert_even_and_in_copysets(&grown);
        for (now, then) in grown.shards.iter().zip(&before.shards) {
            assert!(now == then || now.preferred.iter().all(|&node| !before.has_node(node)), "{now:?}");
        }
        let leaders = |name| grown.service(name).unwrap().shards.iter().map(|&it| grown.shard(it).preferred[0]);
        assert!(leaders("orders").eq(leaders("bills")));
        for (name, node) in ["orders", "stock", "mail"].into_iter().flat_map(|it| [6, 7, 8].map(|node| (it, node))) {
            assert!((3..=5).contains(&leaders(name).filter(|it| it.0 == node).count()), "{name} on node-{node}");
        }
    }

    #[test]
    fn new_shards_join_the_copysets_and_move_no_old_one() {
        for (machines, shards) in (3..=8).flat_map(|machines| (4..=14).map(move |shards| (machines, shards))) {
            let before = plan(0..machines, 3);
            let shards = ["orders", "stock", "bills"].map(|name| (name.into(), shards)).into();
            let grown = before.grown(&Growth { shards, ..Growth::default() }).unwrap();
            assert_even_and_in_copysets(&grown);
            assert!(grown.extends(&before) && grown.shards.starts_with(&before.shards));
        }
    }

    #[test]
    fn machines_that_join_old_domains_make_copysets_across_them() {
        let grown = with_machines(&plan(0..3, 12), [0, 0, 1, 1, 2, 2]);
        assert_even_and_in_copysets(&grown);
        assert_eq!((grown.machines.len(), grown.nodes.len(), copysets(&grown).len()), (3, 9, 3));
    }

    #[test]
    fn a_machine_that_replaces_another_takes_its_place_and_nothing_else_moves() {
        let before = plan(0..9, 12);
        let growth = Growth { machines: machines([9]), without: [NodeId(1)].into(), ..Growth::default() };
        for (now, then) in before.grown(&growth).unwrap().shards.iter().zip(&before.shards) {
            let replaced = then.preferred.iter().map(|&node| if node == NodeId(1) { NodeId(9) } else { node });
            assert!(replaced.eq(now.preferred.iter().copied()), "{now:?}");
        }
    }

    #[test]
    fn a_machine_that_is_left_out_disturbs_only_its_own_copyset_and_the_last() {
        let before = plan(0..13, 12);
        let grown = before.grown(&Growth { without: [NodeId(1)].into(), ..Growth::default() }).unwrap();
        assert_even_and_in_copysets(&grown);
        let sets = [[0, 12, 2], [3, 4, 5], [6, 7, 8], [9, 10, 11]].map(|set| set.map(NodeId).into());
        assert_eq!(copysets(&grown), sets.into());
    }
}
