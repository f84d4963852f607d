//! Mending every fault, and demanding that everything then finishes.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{
    Action, Event, MILLISECOND, Request, Response, RowName, RunOrder, ShardId, ShardRequest, ShardStatus, Trace, Until,
    Use,
};

use super::{Plan, Run};
use crate::{Cluster, Endings, Observation, Promise, Violation, Workload, cluster::TIMEOUT};

impl<W: Workload> Run<W> {
    pub(super) fn mend(&mut self) -> Result<(), Violation> {
        // Of all that is planned, only the clients' retries go on.
        let plans: Vec<_> = std::iter::from_fn(|| self.plans.take_due(u64::MAX)).collect();
        for (at, plan) in plans.into_iter().filter(|(_, plan)| matches!(plan, Plan::Send(_))) {
            self.plans.add(at, plan);
        }
        self.cluster.mend_everything();
        self.finish_upgrade()
    }

    pub(super) fn heal(&mut self) -> Result<(), Violation> {
        self.mend()?;
        self.follow_plans(self.workload.longest_sleep().as_micros() as u64);

        let deadline = self.cluster.now() + TIMEOUT;
        while !self.unanswered.is_empty() || self.plans.next_time().is_some() {
            if self.cluster.now() > deadline {
                let (waiting, unrest) = (self.unanswered.values().next(), self.cluster.unrest().unwrap_or_default());
                return Err(Promise::FinishesOnce.broken(format!("{unrest} no answer after healing to {waiting:?}")));
            }
            self.follow_plans(100 * MILLISECOND);
        }
        self.workload.wind_down(&mut self.cluster)?;
        let endings = self.cluster.come_to_rest()?;
        self.workload.audit(&mut self.cluster, &endings)?;
        // For the checkers to compare with the history.
        self.cluster.insist(&Request::Shard(ShardId::COORDINATOR, ShardRequest::Recoveries))?;
        self.cluster.read_runs_back(&endings)
    }
}

impl Cluster {
    /// Waits until every workflow has ended, every replica has caught up, every action is decided and every carried record
    /// is released. Then reads all tables back, for the checkers to compare with the history.
    pub fn come_to_rest(&mut self) -> Result<Endings, Violation> {
        self.await_stragglers();
        self.await_calm()?;
        let mut endings = Endings::new();
        // A workflow that is still running may start others.
        while self.add_endings(&mut endings)? {}
        self.await_late_outside_calls();
        self.await_calm()?;
        self.scan_all_tables()?;
        Ok(endings)
    }

    pub(super) fn await_calm(&mut self) -> Result<(), Violation> {
        let deadline = self.now() + TIMEOUT;
        while let Some(unrest) = self.unrest() {
            if self.now() > deadline {
                return Err(Promise::OnlyTimeIsLost.broken(format!("long after healing, {unrest}")));
            }
            self.run_for(200 * MILLISECOND);
        }
        Ok(())
    }

    fn unrest(&mut self) -> Option<String> {
        let Ok(Response::Cluster(shards)) = self.insist(&Request::Inspect) else {
            return Some("the cluster cannot be inspected".into());
        };
        if shards.len() < self.layout().shards.len() {
            return Some("a node has not heard that the cluster has grown".into());
        }
        let is_calm = |shard: &ShardStatus| {
            let pending = shard.undecided_actions + shard.unsaved_entries + shard.carried_lines;
            shard.leader.is_some() && shard.caught_up && pending == 0
        };
        match shards.iter().find(|shard| !is_calm(shard)) {
            Some(shard) => Some(format!("a shard is not calm: {shard:?}")),
            None => self.replica_behind().map(|(shard, node)| format!("{node:?} lacks commits of {shard:?}")),
        }
    }

    fn scan_all_tables(&mut self) -> Result<(), Violation> {
        let mut tables = BTreeSet::new();
        for (_, event) in self.history().events(0) {
            if let Event::Trace(Trace::Acted { point, action, .. }) = event
                && let Action::Step { transcript, .. } = &**action
            {
                let written = transcript.uses.iter().filter(|(_, used)| matches!(used, Use::Set(_)));
                let layout = self.layout();
                let family = layout.shard_ids().filter(|&shard| layout.root(shard) == layout.root(point.shard));
                for (table, _) in written.filter_map(|(row, _)| RowName::in_table(row)) {
                    tables.extend(family.clone().map(|shard| (shard, table)));
                }
            }
        }
        let tables: Vec<_> = tables.into_iter().map(|(shard, table)| (shard, table.to_owned())).collect();
        tables.into_iter().try_for_each(|(shard, table)| self.scan(shard, &table).map(drop))
    }

    /// Says whether any child was asked for or started meanwhile.
    pub(super) fn add_endings(&mut self, endings: &mut Endings) -> Result<bool, Violation> {
        let mut looks = BTreeMap::new();
        for sighting in self.history().iter() {
            if let Observation::Asked { request: Request::Shard(shard, request), .. } = &sighting.observation
                && let ShardRequest::Start { workflow, id, .. } | ShardRequest::Order { workflow, id, .. } = request
                && request.run_order().is_none_or(|order| matches!(order, RunOrder::SignalWithStart { .. }))
            {
                let look = ShardRequest::Look { workflow: *workflow, id: id.clone(), until: Until::Ended };
                looks.insert(id.clone(), Request::Shard(*shard, look));
            }
        }
        for (_, event) in self.history().events(0) {
            if let Event::Trace(Trace::Acted { action, .. }) = event
                && let Action::Advance { children, .. } = &**action
            {
                for (_, hop, child) in children {
                    let look = ShardRequest::Look { workflow: hop.handler, id: child.id.clone(), until: Until::Ended };
                    looks.insert(child.id.clone(), Request::Shard(hop.shard, look));
                }
            }
        }
        looks.retain(|id, _| !endings.contains_key(id));
        let seen = self.history().len();
        let responses = self.ask_all(&looks.values().cloned().collect::<Vec<_>>());
        for (id, response) in looks.into_keys().zip(responses) {
            match response {
                Some(Response::Ended { outcome, .. }) => drop(endings.insert(id, outcome)),
                Some(Response::NotFound) => {}
                other => return Err(Promise::FinishesOnce.broken(format!("workflow {id} never ends: {other:?}"))),
            }
        }
        let tells_of_a_child = |(_, event): (_, &Event)| {
            let Event::Trace(Trace::Acted { action, .. }) = event else { return false };
            let Action::Advance { children, cause, .. } = &**action else { return false };
            !children.is_empty() || cause.first_input().is_some()
        };
        Ok(self.history().events(seen).any(tells_of_a_child))
    }
}
