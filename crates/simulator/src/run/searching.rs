//! Reading every run back as an operator would: by its id, in a list, and by its labels.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{
    HandlerId, Request, Response, RunOrder, RunReport, ShardRequest,
    history::{Search, Standing},
};

use crate::{Cluster, Endings, Promise, Violation};

/// Each takes a search of every home.
const LABELS_SOUGHT: usize = 3;

impl Cluster {
    /// All that a search finds, newest first, from every page of every shard that runs workflows.
    pub fn search(&mut self, search: &Search) -> Result<Vec<RunReport>, Violation> {
        let roots = self.layout().roots_of(|service| self.application().catalog().has_homes_in(service));
        let (mut pages, mut found): (Vec<_>, Vec<RunReport>) =
            (roots.into_iter().map(|root| (root, search.clone())).collect(), vec![]);
        let mut named = BTreeSet::new();
        while let Some((shard, search)) = pages.pop() {
            let answer = self.insist(&Request::Shard(shard, ShardRequest::List(search.clone().into())))?;
            let (Response::Runs { runs, next, children } | Response::RunsOfSlowHome { runs, next, children }) = answer
            else {
                return Err(Promise::OnlyTimeIsLost.broken(format!("a search is answered with {answer:?}")));
            };
            found.extend(runs);
            pages
                .extend(children.into_iter().filter(|&child| named.insert(child)).map(|child| (child, search.clone())));
            pages.extend(next.map(|next| (shard, Search { after: Some(*next), ..search })));
        }
        found.sort_by(|one, other| one.position.cmp(&other.position));
        Ok(found)
    }

    /// For a cluster at rest. The checkers compare the histories that this reads with what happened.
    pub(super) fn read_runs_back(&mut self, endings: &Endings) -> Result<(), Violation> {
        let wrong = |what: String| Err(Promise::NeverUndone.broken(what));
        let listed = self.search(&Search { limit: 40, ..Search::default() })?;
        let ids: BTreeSet<_> = listed.iter().map(|run| &run.id).collect();
        if let Some(id) = endings.keys().find(|id| !ids.contains(id)) {
            return wrong(format!("a list of all runs lacks {id}"));
        } else if ids.len() < listed.len() {
            return wrong("a list has a run twice".into());
        }
        let mut by_label = BTreeMap::<_, Vec<_>>::new();
        listed
            .iter()
            .for_each(|run| run.labels.iter().for_each(|label| by_label.entry(label).or_default().push(&run.id)));
        let stride = by_label.len().div_ceil(LABELS_SOUGHT).max(1);
        for ((name, value), labelled) in by_label.into_iter().step_by(stride) {
            let found = self.search(&Search { labels: vec![(name.into(), value.into())], ..Search::default() })?;
            if !found.iter().map(|run| &run.id).eq(labelled.iter().copied()) {
                return wrong(format!("a search for {name}:{value} finds {found:?}, and not {labelled:?}"));
            }
        }

        let describe = |run: &RunReport| {
            let (service, name) = run.workflow.split_once('/')?;
            let (workflow, id, order) = (HandlerId::of(service, name), run.id.clone(), RunOrder::Describe);
            Some(Request::Shard(self.layout().address_of(service, &id)?.0, ShardRequest::order(workflow, id, order)))
        };
        let counts = self.layout().shard_ids().skip(1).map(|shard| Request::Shard(shard, ShardRequest::Activity));
        let requests: Vec<_> = listed.iter().filter_map(describe).chain(counts).collect();
        let sleepers = |answer| match answer {
            Response::Activity(it) => {
                it.runs.iter().filter(|((_, state), _)| *state == Standing::Sleeping).map(|it| it.1).sum()
            }
            _ => 0,
        };
        let counted: u64 = self.ask_all(&requests).into_iter().flatten().map(sleepers).sum();
        if counted > listed.iter().filter(|run| !run.standing().has_ended()).count() as u64 {
            return wrong(format!("{counted} runs are counted as sleeping, and are not listed"));
        }
        Ok(())
    }
}
