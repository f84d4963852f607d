//! Growing a layout. Machines, nodes, services and shards are only ever appended, so every id keeps its meaning.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Layout, LayoutError, NodeLayout, SHARED, ServiceLayout, ServicePlan, ShardLayout, Slot};
use crate::{NodeId, ShardId};

/// One step of growth.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// The failure domain of each machine to add. It may be one that the cluster has.
    pub machines: Vec<String>,
    /// Services to add. Their shards begin empty. They share the machines' nodes, unless they ask for nodes of their own
    /// or the cluster has no shared ones.
    #[serde(default)]
    pub services: Vec<ServicePlan>,
    /// Services by name, each with the number of instances that it is to have. A split of a shared shard halves all the
    /// instances in it, so services that share shards may get more.
    pub shards: Vec<(String, usize)>,
    /// Nodes that are to hold nothing, such as those of a drained machine.
    pub without: BTreeSet<NodeId>,
    /// The zones of the new failure domains, by the domain's name. A cluster without zones may be given them for all.
    #[serde(default)]
    pub zones: BTreeMap<String, String>,
    /// The zone that is to lead from now on, if that changes. An empty name spreads the leaders over all zones.
    #[serde(default)]
    pub leader_zone: Option<String>,
}

/// One of a shard's preferred members. The first is its leader.
type Seat = (usize, usize);

/// Adds the machines and the shards, and places those of the services that have nodes of their own.
struct Grower<'a> {
    layout: Layout,
    without: &'a BTreeSet<NodeId>,
    /// The machines that may be given something.
    open: Vec<usize>,
}

impl Layout {
    /// The next version. New shards go where there is most room, and new machines get their share of the old ones.
    /// The same arguments give the same layout.
    pub fn grown(&self, growth: &Growth) -> Result<Layout, LayoutError> {
        let mut grower = Grower::new(self, growth)?;
        grower.vacate()?;
        growth.services.iter().try_for_each(|service| grower.add_service(service))?;
        growth.shards.iter().try_for_each(|(service, shards)| grower.add_shards(service, *shards))?;
        grower.spread_over_zones()?;
        if !growth.machines.is_empty() || growth.leader_zone.is_some() {
            let leading = Vec::from_iter(grower.open.iter().copied().filter(|&it| grower.may_lead(it)));
            while grower.move_one(0..1, &leading)? {}
            for machines in grower.open_by_zone() {
                while grower.move_one(1..self.replicas.shards, &machines)? {}
            }
        }
        let mut grown = grower.layout;
        let in_use = grown.shared_nodes().filter(|node| !growth.without.contains(node)).count();
        if !growth.machines.is_empty() && in_use > self.copysets.len() {
            // A new machine would otherwise have nothing to lead.
            grown.split_shared_shards(|it| it.shared_shards.shards.len() >= in_use)?;
        }
        if !self.copysets.is_empty() {
            grown.spread_shared_shards(&growth.without)?;
        }
        grown.shards[self.shards.len()..].iter_mut().for_each(|shard| shard.founders = shard.preferred.clone());
        grown.check().map(|()| grown)
    }

    /// A copy to make the next changes in.
    pub(super) fn next_version(&self) -> Layout {
        let ancestors = [&self.ancestors[..], &[self.digest()]].concat();
        Layout { version: self.version + 1, ancestors, ..self.clone() }
    }

    /// The nodes that are to hold nothing, as after a growth that left them out.
    pub fn unused_nodes(&self) -> BTreeSet<NodeId> {
        let used = self.shards.iter().flat_map(|shard| &shard.preferred).chain(&self.copysets);
        &self.node_ids().collect::<BTreeSet<_>>() - &used.copied().collect()
    }

    /// The shared nodes that a growth has named in `without`. An unused node of one service may only be a spare.
    pub fn left_out_nodes(&self) -> BTreeSet<NodeId> {
        let is_shared = |node: &NodeId| self.version > 0 && self.node(*node).service.is_none();
        self.unused_nodes().into_iter().filter(is_shared).collect()
    }

    /// Whether this is a later version of `earlier`.
    pub fn extends(&self, earlier: &Layout) -> bool {
        let is_same_shard =
            |(now, then): (&ShardLayout, &ShardLayout)| (&now.name, &now.founders) == (&then.name, &then.founders);
        // Anyone can work a digest out, so it shows no more than which growths were meant.
        self.ancestors.get(earlier.version as usize) == Some(&earlier.digest())
            && self.machines.starts_with(&earlier.machines)
            && self.zones.starts_with(&earlier.zones)
            && self.replicas == earlier.replicas
            && self.nodes.starts_with(&earlier.nodes)
            && self.shards.len() >= earlier.shards.len()
            && self.shards.iter().zip(&earlier.shards).all(is_same_shard)
    }

    /// Whether both are versions of one layout, so that an id means the same in each.
    pub fn agrees_with(&self, other: &Layout) -> bool {
        self == other || self.extends(other) || other.extends(self)
    }
}

impl<'a> Grower<'a> {
    fn new(layout: &Layout, growth: &'a Growth) -> Result<Grower<'a>, LayoutError> {
        let mut layout = layout.next_version();
        for domain in &growth.machines {
            let machine = layout.machines.iter().take_while(|known| *known != domain).count();
            layout.machines.extend((machine == layout.machines.len()).then(|| domain.clone()));
            if !layout.copysets.is_empty() {
                add_node(&mut layout, None, machine)?;
            }
        }
        layout.add_zones(&growth.zones)?;
        growth.leader_zone.iter().try_for_each(|zone| layout.set_leader_zone(zone))?;
        let is_open = |machine: &usize| {
            let mut nodes = layout.node_ids().filter(|&node| layout.node(node).machine == *machine).peekable();
            nodes.peek().is_none() || nodes.any(|node| !growth.without.contains(&node))
        };
        let open: Vec<usize> = (0..layout.machines.len()).filter(is_open).collect();
        layout.check_room(open.len())?;
        Ok(Grower { layout, without: &growth.without, open })
    }

    fn may_lead(&self, machine: usize) -> bool {
        let rank = |machine| self.layout.leader_rank_of_domain(machine);
        self.open.iter().all(|&other| rank(machine) <= rank(other))
    }

    fn open_by_zone(&self) -> Vec<Vec<usize>> {
        let mut zones: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
        self.open.iter().for_each(|&it| zones.entry(self.layout.zone_of_domain(it)).or_default().push(it));
        zones.into_values().collect()
    }

    /// Moves each replica for which there is now a better zone, and has the replica in the leader zone lead.
    fn spread_over_zones(&mut self) -> Result<(), LayoutError> {
        let seats: Vec<Seat> = self.seats().filter(|_| self.layout.has_zones()).collect();
        // Followers first, so that a leader stays where it is if it can.
        for &seat in seats.iter().rev() {
            let best = self.roomiest_for(seat);
            if self.zone_misfit(seat, best) < self.zone_misfit(seat, self.machine_of(seat)) {
                self.assign(seat, best)?;
            }
        }
        for seat @ (shard, place) in seats {
            if self.layout.leader_rank(self.node_in(seat)) < self.layout.leader_rank(self.node_in((shard, 0))) {
                self.layout.shards[shard].preferred.swap(0, place);
                self.assign((shard, 0), self.machine_of((shard, 0)))?;
            }
        }
        Ok(())
    }

    fn zone_misfit(&self, (shard, place): Seat, machine: usize) -> (usize, usize) {
        let others = (0..self.layout.shards[shard].preferred.len()).filter(|&other| other != place);
        self.layout.zone_misfit(machine, others.map(|other| self.machine_of((shard, other))))
    }

    fn vacate(&mut self) -> Result<(), LayoutError> {
        let seats: Vec<Seat> = self.seats().filter(|&seat| self.without.contains(&self.node_in(seat))).collect();
        seats.into_iter().try_for_each(|seat| self.assign(seat, self.roomiest_for(seat)))
    }

    fn add_service(&mut self, plan: &ServicePlan) -> Result<(), LayoutError> {
        if plan.shards == 0 {
            return Err(LayoutError::NoShards(plan.name.clone()));
        } else if self.layout.service(&plan.name).is_some()
            || (plan.name == SHARED && self.layout.shared_shards.roots > 0)
        {
            return Err(LayoutError::Repeated(plan.name.clone()));
        } else if plan.shards > usize::from(u16::MAX) {
            return Err(LayoutError::TooLarge);
        }
        let beside = self.layout.services.iter().position(|earlier| Some(&earlier.name) == plan.beside.as_ref());
        let (name, is_shared) = (plan.name.clone(), plan.nodes == 0 && !self.layout.copysets.is_empty());
        let (shards, instances) = (vec![], vec![]);
        self.layout.services.push(ServiceLayout { name, shards, roots: plan.shards, beside, is_shared, instances });
        self.add_shards(&plan.name, plan.shards)
    }

    fn add_shards(&mut self, name: &str, wanted: usize) -> Result<(), LayoutError> {
        let found = self.layout.services.iter().position(|service| service.name == name).filter(|&found| found > 0);
        let service = found.ok_or_else(|| LayoutError::NoSuchService(name.into()))?;
        let found = &self.layout.services[service];
        let (shares, first) = (found.shares_shards(), found.first_instance_count());
        let (has, most) = (self.layout.instance_count(found), first << Slot::BITS);
        // Another service's growth may have split this one's instances further than is asked here.
        if !(if shares { first } else { has }..=most).contains(&wanted) {
            return Err(LayoutError::CannotGrowTo { service: name.into(), has, most });
        } else if shares {
            return self.layout.split_shared_shards(|it| it.instance_count(&it.services[service]) >= wanted);
        }
        for number in has..wanted {
            let (shard, name) = (self.layout.shards.len(), format!("{name}/{number}"));
            self.layout.services[service].shards.push(ShardId(id_after(shard)?));
            self.layout.shards.push(ShardLayout { name, service, number, founders: vec![], preferred: vec![] });
            if !self.layout.services[service].is_shared {
                (0..self.layout.replicas.shards)
                    .try_for_each(|place| self.assign((shard, place), self.roomiest_for((shard, place))))?;
            }
        }
        Ok(())
    }

    /// Moves one of the members in these places to the emptiest of the `machines`, if that makes those more even.
    fn move_one(&mut self, places: std::ops::Range<usize>, machines: &[usize]) -> Result<bool, LayoutError> {
        let is_leader = places.start == 0;
        let loads = self.loads(|seat| !is_leader || seat.1 == 0);
        let to = *machines.iter().min_by_key(|&&machine| loads[machine]).expect("there are open machines");
        let mut on_target = vec![0; self.layout.services.len()];
        for (shard, _) in self.seats().filter(|&seat| places.contains(&seat.1) && self.machine_of(seat) == to) {
            on_target[self.layout.shards[shard].service] += 1;
        }
        let is_worth_it =
            |&seat: &Seat| loads[self.machine_of(seat)] > loads[to] + 1 && machines.contains(&self.machine_of(seat));
        let may_move = |&(shard, place): &Seat| {
            shard > 0 && places.contains(&place) && (is_leader || self.seat_on(shard, to).is_none())
        };
        // Services take turns, so that the new machine does not get all of the busiest one.
        let unfitness = |&seat: &Seat| {
            (std::cmp::Reverse(loads[self.machine_of(seat)]), on_target[self.layout.shards[seat.0].service])
        };
        let Some(seat) = self.seats().filter(may_move).filter(is_worth_it).min_by_key(unfitness) else {
            return Ok(false);
        };
        // A leader that moves to a zone with a follower takes that follower's place, which keeps the spread.
        let zone = self.layout.zone_of_domain(to);
        let in_zone = self.seats().find(|&it| it.0 == seat.0 && self.layout.zone_of(self.node_in(it)) == zone);
        let changes_zone = self.layout.zone_of(self.node_in(seat)) != zone;
        if let Some((shard, place)) = self.seat_on(seat.0, to).or(in_zone.filter(|_| changes_zone)) {
            self.layout.shards[shard].preferred.swap(seat.1, place);
        }
        self.assign(seat, to).map(|()| true)
    }

    fn roomiest_for(&self, seat: Seat) -> usize {
        let (leaders, replicas) = (self.loads(|other| seat.1 == 0 && other.1 == 0), self.loads(|_| true));
        let is_free = |machine: &usize| self.seat_on(seat.0, *machine).is_none_or(|taken| taken == seat);
        let free = self.open.iter().copied().filter(is_free);
        free.min_by_key(|&machine| (self.zone_misfit(seat, machine), leaders[machine], replicas[machine]))
            .expect("a machine is open for each replica")
    }

    /// As in a new cluster, a dedicated node leads one shard at most, and holds no more replicas than a shard has.
    fn assign(&mut self, seat @ (shard, place): Seat, machine: usize) -> Result<(), LayoutError> {
        let service = Some(self.layout.shards[shard].service);
        let this = &*self;
        let held = |node: NodeId| this.seats().filter(move |&other| other != seat && this.node_in(other) == node);
        let has_room = |&node: &NodeId| {
            held(node).count() < this.layout.replicas.shards && (place > 0 || held(node).all(|it| it.1 > 0))
        };
        let is_there = |&node: &NodeId| {
            let found = self.layout.node(node);
            (found.service, found.machine) == (service, machine) && !self.without.contains(&node)
        };
        let seated = self.layout.shards[shard].preferred.get(place).copied();
        let found = seated.into_iter().chain(self.layout.node_ids()).filter(is_there).find(has_room);
        let node = found.map_or_else(|| add_node(&mut self.layout, service, machine), Ok)?;
        let preferred = &mut self.layout.shards[shard].preferred;
        preferred.resize(preferred.len().max(place + 1), node);
        preferred[place] = node;
        Ok(())
    }

    fn seats(&self) -> impl Iterator<Item = Seat> {
        let shards =
            self.layout.shards.iter().enumerate().filter(|(_, it)| !self.layout.services[it.service].is_shared);
        shards.flat_map(|(shard, layout)| (0..layout.preferred.len()).map(move |place| (shard, place)))
    }

    fn seat_on(&self, shard: usize, machine: usize) -> Option<Seat> {
        let mut seats = (0..self.layout.shards[shard].preferred.len()).map(|place| (shard, place));
        seats.find(|&seat| self.machine_of(seat) == machine)
    }

    /// For each machine, how many of the seats that count it has.
    fn loads(&self, counts: impl Fn(Seat) -> bool) -> Vec<usize> {
        let mut loads = vec![0; self.layout.machines.len()];
        self.seats().filter(|&seat| counts(seat)).for_each(|seat| loads[self.machine_of(seat)] += 1);
        loads
    }

    fn node_in(&self, (shard, place): Seat) -> NodeId {
        self.layout.shards[shard].preferred[place]
    }

    fn machine_of(&self, seat: Seat) -> usize {
        self.layout.node(self.node_in(seat)).machine
    }
}

fn add_node(layout: &mut Layout, service: Option<usize>, machine: usize) -> Result<NodeId, LayoutError> {
    let Layout { nodes, services, .. } = layout;
    let (id, number) = (id_after(nodes.len())?, nodes.iter().filter(|node| node.service == service).count());
    let kind = service.map_or("node", |service| &services[service].name);
    nodes.push(NodeLayout { name: format!("{kind}-{number}"), service, machine });
    Ok(NodeId(id))
}

pub(super) fn id_after(count: usize) -> Result<u16, LayoutError> {
    u16::try_from(count).ok().filter(|&id| id < u16::MAX).ok_or(LayoutError::TooLarge)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::REPLICAS;

    fn machines(numbers: std::ops::Range<usize>) -> Vec<String> {
        numbers.map(|number| format!("m{number}")).collect()
    }

    fn three_machines() -> Layout {
        let plan = |name: &str| ServicePlan { name: name.into(), shards: 6, nodes: 6, beside: None };
        Layout::plan(&machines(0..3), &[plan("orders"), plan("stock")]).unwrap()
    }

    fn spread(layout: &Layout, places: usize) -> Vec<usize> {
        let members = layout.shards.iter().flat_map(|shard| &shard.preferred[..places]);
        let on = |machine| members.clone().filter(|&&node| layout.node(node).machine == machine).count();
        (0..layout.machines.len()).map(on).collect()
    }

    fn assert_sound(grown: &Layout, before: &Layout) {
        assert!(grown.extends(before));
        for shard in &grown.shards {
            let machines: BTreeSet<_> = shard.preferred.iter().map(|&node| grown.node(node).machine).collect();
            assert_eq!(machines.len(), REPLICAS, "{shard:?}");
        }
        let leaders: BTreeSet<_> = grown.shards.iter().map(|shard| shard.preferred[0]).collect();
        assert_eq!(leaders.len(), grown.shards.len(), "no node leads two shards");
    }

    #[test]
    fn new_machines_get_their_share_of_leaders_and_replicas() {
        let before = three_machines();
        let grown = before.grown(&Growth { machines: machines(3..5), ..Growth::default() }).unwrap();
        assert_sound(&grown, &before);
        for counts in [spread(&grown, 1), spread(&grown, REPLICAS)] {
            assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1, "{counts:?}");
        }
    }

    #[test]
    fn new_shards_move_no_old_one() {
        let before = three_machines();
        let grown = before.grown(&Growth { shards: vec![("stock".into(), 14)], ..Growth::default() }).unwrap();
        assert_sound(&grown, &before);
        assert!(grown.shards.starts_with(&before.shards));
        let stock = &grown.service("stock").unwrap().shards;
        assert_eq!(
            [5, 7, 13].map(|number| grown.parent(stock[number])),
            [None, Some((stock[1], 0)), Some((stock[1], 1))]
        );
    }

    #[test]
    fn a_machine_that_is_left_out_keeps_nothing_and_gets_nothing() {
        let before = three_machines();
        let without = before.node_ids().filter(|&node| before.node(node).machine == 0).collect();
        let mut growth = Growth { shards: vec![("stock".into(), 8)], without, ..Growth::default() };
        assert_eq!(before.grown(&growth), Err(LayoutError::TooFewMachines(2)));

        growth.machines = machines(3..4);
        let grown = before.grown(&growth).unwrap();
        assert_sound(&grown, &before);
        assert_eq!(spread(&grown, REPLICAS), [0, 15, 15, 15]);
    }

    #[test]
    fn a_new_service_begins_with_root_shards_and_leaves_every_other_key_where_it_was() {
        let plan =
            |name: &str, nodes| ServicePlan { name: name.into(), shards: 4, nodes, beside: Some("orders".into()) };
        for (old_nodes, new_nodes, is_shared) in [(0, 0, true), (0, 4, false), (4, 0, false)] {
            let before = Layout::plan(&machines(0..5), &[plan("orders", old_nodes)]).unwrap();
            let adding = |service| Growth { services: vec![service], ..Growth::default() };
            let grown = before.grown(&adding(plan("bills", new_nodes))).unwrap();

            let bills = grown.service("bills").unwrap();
            assert!(grown.extends(&before) && bills.is_shared == is_shared && bills.shards.len() == 4);
            for &shard in &bills.shards {
                let machines =
                    BTreeSet::from_iter(grown.shard(shard).founders.iter().map(|&it| grown.node(it).machine));
                assert_eq!((grown.parent(shard), machines.len()), (None, REPLICAS));
            }
            assert!(["a", "b", "c"].iter().all(|key| grown.shard_of("orders", key) == before.shard_of("orders", key)));
            assert_eq!(grown.grown(&adding(plan("bills", 0))), Err(LayoutError::Repeated("bills".into())));
            assert_eq!(grown.grown(&adding(plan("a/b", 0))), Err(LayoutError::NotAFileName("a/b".into())));
        }
    }

    #[test]
    fn a_service_cannot_shrink() {
        let fewer = Growth { shards: vec![("stock".into(), 5)], ..Growth::default() };
        assert!(matches!(three_machines().grown(&fewer), Err(LayoutError::CannotGrowTo { has: 6, .. })));
    }
}
