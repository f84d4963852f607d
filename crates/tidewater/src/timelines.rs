//! Gathering workflows' timelines from the leaders of all shards, for operators and for traces.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use futures_util::future::join_all;
use tidewater_protocol::{Beat, BeatKind, Request, Response, RunId, SentStep, ShardId, ShardRequest, TimelineOf};

use crate::{Client, ClientError, cluster::Topology};

pub struct Action {
    pub what: String,
    pub shard: ShardId,
    pub beat: Beat,
}

/// A step that its home has sent, and that no leader remembers.
#[derive(Debug, PartialEq)]
pub struct Gap {
    pub what: String,
    pub position: u32,
    pub shard: ShardId,
    /// Otherwise its chain is not back, and may not have reached it.
    pub has_run: bool,
}

#[derive(Default)]
pub struct Gathered {
    /// Each run's actions, in the order in which they ran.
    pub runs: BTreeMap<RunId, Vec<Action>>,
    pub gaps: BTreeMap<RunId, Vec<Gap>>,
    pub silent: Vec<ShardId>,
}

impl Gathered {
    /// The steps of the run that are known to have run, and are not among its actions.
    pub fn missing(&self, run: RunId) -> impl Iterator<Item = &Gap> {
        self.gaps.get(&run).into_iter().flatten().filter(|gap| gap.has_run)
    }
}

/// Asks each shard once, however many runs there are. Their homes are asked first what they have sent, so a step that
/// had run by then is either found or known to be missing.
pub async fn gather(client: &Client, mut runs: Vec<RunId>) -> Gathered {
    runs.sort_unstable();
    let homes: BTreeSet<ShardId> = runs.iter().map(|run| run.home).collect();
    let sent = join_all(homes.iter().map(|&home| sent_steps(client, home, runs.clone()))).await;
    let shards = client.layout().shard_ids().filter(|&shard| shard != ShardId::COORDINATOR);
    let answers = join_all(shards.clone().map(|shard| beats(client, shard, TimelineOf::Runs(runs.clone())))).await;
    let mut gathered = Gathered::default();
    for (shard, answer) in shards.zip(answers) {
        gathered.silent.extend(answer.is_err().then_some(shard));
        for (what, beat) in answer.unwrap_or_default() {
            gathered.runs.entry(beat.run).or_default().push(Action { what, shard, beat });
        }
    }
    gathered.runs.values_mut().for_each(|actions| actions.sort_by_key(|it| (it.beat.ran, place_in_run(it.beat.kind))));
    for (home, steps) in homes.into_iter().zip(sent) {
        gathered.silent.extend((steps.is_err() && !gathered.silent.contains(&home)).then_some(home));
        let mut by_run = BTreeMap::<_, Vec<_>>::new();
        steps.into_iter().flatten().for_each(|step| by_run.entry(step.1.run).or_default().push(step));
        for (run, steps) in by_run {
            gathered.gaps.insert(run, find_gaps(&steps, gathered.runs.get(&run).map_or(&[], Vec::as_slice)));
        }
    }
    gathered
}

fn find_gaps(sent: &[(String, SentStep)], actions: &[Action]) -> Vec<Gap> {
    let (mut steps, mut intents, mut recalled) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for action in actions.iter().filter(|action| action.beat.discarded.is_none()) {
        match action.beat.kind {
            BeatKind::Step { position, .. } => _ = steps.insert(position),
            BeatKind::Intent { position, .. } => _ = intents.insert(position),
            BeatKind::Recalled { position, .. } => _ = recalled.insert(position),
            BeatKind::Start | BeatKind::Advance | BeatKind::End => {}
        }
    }
    let reached = sent.iter().filter(|(_, step)| steps.contains(&step.position) || intents.contains(&step.position));
    let furthest: BTreeMap<u32, u32> = reached.map(|(_, step)| (step.chain, step.position)).collect();
    let gap = |(name, step): &(String, SentStep)| {
        let SentStep { position, shard, .. } = *step;
        let is_passed = furthest.get(&step.chain).is_some_and(|&furthest| furthest > position);
        if !steps.contains(&position) && !recalled.contains(&position) {
            return Some(Gap {
                what: name.clone(),
                position,
                shard,
                has_run: is_passed || step.has_succeeded.is_some(),
            });
        }
        // One leader may have logged an effect's intent, and the next its outcome. A refused effect has no intent.
        let had_intent = step.is_effect && (is_passed || step.has_succeeded == Some(true));
        let what = format!("{name} (intent)");
        (had_intent && !intents.contains(&position)).then_some(Gap { what, position, shard, has_run: true })
    };
    sent.iter().filter_map(gap).collect()
}

async fn sent_steps(client: &Client, home: ShardId, runs: Vec<RunId>) -> Result<Vec<(String, SentStep)>, ClientError> {
    match client.ask(Request::Shard(home, ShardRequest::Timeline(TimelineOf::StepsOf(runs)))).await? {
        Response::SentSteps(steps) => Ok(steps),
        _ => Err(ClientError::Mismatch),
    }
}

/// Shards on one thread may run several actions of a workflow in one turn, and so at one time.
fn place_in_run(kind: BeatKind) -> (u8, u32, bool) {
    match kind {
        BeatKind::Start => (0, 0, false),
        BeatKind::Intent { position, .. } => (1, position, false),
        BeatKind::Step { position, .. } | BeatKind::Recalled { position, .. } => (1, position, true),
        BeatKind::Advance => (2, 0, false),
        BeatKind::End => (3, 0, false),
    }
}

pub async fn beats(client: &Client, shard: ShardId, of: TimelineOf) -> Result<Vec<(String, Beat)>, ClientError> {
    match client.ask(Request::Shard(shard, ShardRequest::Timeline(of))).await? {
        Response::Timeline(beats) => Ok(beats),
        _ => Err(ClientError::Mismatch),
    }
}

/// The shards that run workflows. They are those whose nodes serve HTTP.
pub fn homes(client: &Client) -> Vec<ShardId> {
    let Topology { layout, places } = &*client.node().shape();
    layout
        .shard_ids()
        .filter(|&shard| places[usize::from(layout.shard(shard).founders[0].0)].ingress.is_some())
        .collect()
}

/// The starts of about this many of the latest timed workflows, newest first, each named `SERVICE/NAME/ID`.
pub async fn latest_starts(client: &Client, about: usize) -> Vec<(String, Beat)> {
    let homes = homes(client);
    let latest = TimelineOf::Latest { most: about.div_ceil(homes.len()) as u16 };
    let answers = join_all(homes.into_iter().map(|home| beats(client, home, latest.clone()))).await;
    let mut starts: Vec<_> = answers.into_iter().flatten().flatten().collect();
    starts.sort_by_key(|(_, start)| Reverse(start.ran));
    starts
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::HandlerId;

    use super::*;

    const RUN: RunId = RunId { home: ShardId(1), incarnation: 1, serial: 0 };
    const HANDLER: HandlerId = HandlerId(0);

    /// Of the chain `hold > pay > mail`, in which `pay` is an effect. A gap that may not have run ends in `?`.
    fn gaps(has_succeeded: Option<bool>, remembered: &[(BeatKind, Option<u64>)]) -> Vec<String> {
        let step = |(position, name): (u32, &str)| {
            let (handler, is_effect, shard) = (HANDLER, name == "pay", ShardId(2));
            (name.into(), SentStep { run: RUN, position, chain: 0, handler, is_effect, shard, has_succeeded })
        };
        let action = |&(kind, discarded)| {
            let beat = Beat { run: RUN, kind, ran: 0, flushed: None, durable: None, passed: None, discarded };
            Action { what: String::new(), shard: ShardId(2), beat }
        };
        let sent: Vec<_> = (0..).zip(["hold", "pay", "mail"]).map(step).collect();
        let gaps = find_gaps(&sent, &remembered.iter().map(action).collect::<Vec<_>>());
        gaps.into_iter().map(|gap| if gap.has_run { gap.what } else { gap.what + "?" }).collect()
    }

    const fn step(position: u32) -> (BeatKind, Option<u64>) {
        (BeatKind::Step { position, handler: HANDLER }, None)
    }

    const INTENT: (BeatKind, Option<u64>) = (BeatKind::Intent { position: 1, handler: HANDLER }, None);

    #[test]
    fn a_chain_that_is_back_lacks_each_step_and_intent_that_no_leader_remembers() {
        assert_eq!(gaps(Some(true), &[step(0), INTENT, step(1), step(2)]), [""; 0]);
        assert_eq!(gaps(Some(true), &[step(1)]), ["hold", "pay (intent)", "mail"]);
    }

    #[test]
    fn a_discarded_run_of_a_step_does_not_stand_for_the_one_that_lasted() {
        assert_eq!(gaps(Some(true), &[(step(0).0, Some(1)), INTENT, step(1), step(2)]), ["hold"]);
    }

    #[test]
    fn a_step_of_a_chain_that_is_not_back_is_known_to_have_run_only_by_a_later_one() {
        assert_eq!(gaps(None, &[INTENT]), ["hold", "pay?", "mail?"]);
    }
}
