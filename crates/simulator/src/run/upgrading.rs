//! Two builds of the application side by side: every node or worker that starts may come up in either.

use tidewater_protocol::{
    Micros, Request, Response, RunReport, RunState, SECOND, ShardId, ShardRequest, history::Search,
};

use super::{Plan, Run, WorkerFault};
use crate::{Promise, Violation, Workload};

/// A parent that only one build can replay may wait for a child that only the other can, and so on down.
const MOST_LOOKS: usize = 12;

impl<W: Workload> Run<W> {
    /// Nothing happens here for a workload of one build, not even a throw of the dice.
    pub(super) fn plan_upgrades(&mut self, storm: Micros) {
        self.is_mixing_builds = self.workload.next_build().is_some();
        if self.is_mixing_builds {
            for _ in 0..self.dice.within(4..=24) {
                let delay = self.dice.within(0..=storm);
                self.plan(delay, Plan::Redeploy);
            }
        }
    }

    /// Takes a leader down, so that its work passes to whatever build the next one has.
    pub(super) fn redeploy(&mut self) {
        let shard = ShardId(1 + self.dice.below(self.cluster.layout().shards.len() - 1) as u16);
        self.cluster.leader(shard).into_iter().for_each(|leader| self.cluster.kill(leader));
        if self.has_workers {
            self.strike_worker(WorkerFault::Replace);
        }
    }

    /// For the next node or worker that starts.
    pub(super) fn draw_build(&mut self) {
        if self.is_mixing_builds {
            let is_next = self.dice.chance(0.6);
            self.cluster.coverage.add("start in the next build", is_next.into());
            self.deploy(is_next);
        }
    }

    /// Puts every node on the next build. While that leaves runs paused, the operator goes back and forth.
    pub(super) fn finish_upgrade(&mut self) -> Result<(), Violation> {
        if !std::mem::take(&mut self.is_mixing_builds) {
            return Ok(());
        }
        let mut is_next = true;
        self.restart_all_in(is_next);
        for _ in 0..MOST_LOOKS {
            self.cluster.await_calm()?;
            self.follow_plans(5 * SECOND + self.workload.longest_sleep().as_micros() as u64);
            let live = self.live_runs()?;
            if live.is_empty() {
                return Ok(());
            } else if live.iter().any(|run| matches!(run.state, RunState::Paused { .. })) {
                self.cluster.coverage.mark("upgrade taken back");
                is_next = !is_next;
                self.restart_all_in(is_next);
            }
        }
        Err(Promise::FinishesOnce.broken("some workflows end under neither build".into()))
    }

    fn restart_all_in(&mut self, is_next: bool) {
        self.deploy(is_next);
        self.cluster.nodes().into_iter().for_each(|node| self.cluster.crash(node));
        self.cluster.workers().into_iter().for_each(|worker| self.cluster.kill_worker(worker));
        self.cluster.mend_everything();
    }

    fn deploy(&mut self, is_next: bool) {
        let next = self.workload.next_build().filter(|_| is_next);
        self.cluster.deploy(next.unwrap_or_else(|| self.workload.application()));
    }

    fn live_runs(&mut self) -> Result<Vec<RunReport>, Violation> {
        let mut live = vec![];
        for shard in self.cluster.layout().clone().shard_ids().skip(1) {
            let list = Request::Shard(shard, ShardRequest::List(Search::unfinished().into()));
            if let Response::Runs { runs, .. } = self.cluster.insist(&list)? {
                live.extend(runs);
            }
        }
        Ok(live)
    }
}
