//! Services that share a shard keep their rows, and their troubles, apart.

use std::{num::NonZeroUsize, time::Duration};

use tidewater_protocol::{
    Application, Failure, Flow, Growth, Handler, Layout, MILLISECOND, NodeId, Response, SECOND, ServicePlan, Settings,
    State, Table, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Conduct, Ticket, WorkerPlan, narration};

use crate::stage::Role;

const VISITS: Table<u32> = Table::new("visits");
static DINE: Handler<u32, u32> = Handler::new("inn", "visit", visit);
static BATHE: Handler<u32, u32> = Handler::new("spa", "visit", visit).slow(Duration::from_secs(20));
static BOTH: Workflow<String, (u32, u32)> = Workflow::new("home", "both");
static INN: Workflow<String, u32> = Workflow::new("home", "inn");
static SPA: Workflow<String, u32> = Workflow::new("home", "spa");

fn visit(state: &mut State, more: u32) -> Result<u32, Failure> {
    let key = state.key();
    let total = state.get(&VISITS, key).unwrap_or(0) + more;
    state.put(&VISITS, key, &total);
    Ok(total)
}

async fn both(flow: Flow, guest: String) -> Result<(u32, u32), Failure> {
    Ok((flow.call(&DINE, &guest, &1).await?, flow.call(&BATHE, &guest, &100).await?))
}

/// Three shards, each with an instance of every service.
fn start(workers: WorkerPlan) -> Cluster {
    let application = Application::new().workflow(&BOTH, both).handler(&DINE).handler(&BATHE);
    let application = application.workflow(&INN, |flow, guest| async move { flow.call(&DINE, &guest, &1).await });
    let application = application.workflow(&SPA, |flow, guest| async move { flow.call(&BATHE, &guest, &100).await });
    let plan = |name: &str| ServicePlan { name: name.into(), shards: 3, nodes: 0, beside: None };
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &["home", "inn", "spa"].map(plan)).unwrap();
    let layout = layout.with_shared_shards(NonZeroUsize::MIN, |_| false);
    assert!(layout.shared_shards.shards.iter().all(|&shard| layout.services_in(shard).count() == 3));
    let blueprint = Blueprint {
        seed: 1,
        layout: layout.into(),
        application: application.into(),
        settings: Settings::default(),
        conditions: Conditions { cores: 0.7, ..Conditions::default() },
        narration: narration(),
    };
    let mut cluster = Cluster::start_with_workers(blueprint, workers);
    cluster.run_for(7 * SECOND);
    cluster
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn tables_of_one_name_stay_apart_in_linked_code_in_workers_and_through_a_split() {
    for remote in [&[][..], &["inn"], &["inn", "spa"]] {
        let mut cluster = start(WorkerPlan::of(remote));
        let guests = Vec::from_iter((0..20).map(|number| format!("guest {number}")));
        for round in 1..=2 {
            for guest in &guests {
                let run = Role(BOTH, format!("{guest}, round {round}").leak());
                run.start(&mut cluster, guest);
                assert_eq!(run.result(&mut cluster), Ok((round, 100 * round)));
            }
            let shards = vec![("inn".into(), 3 << round)];
            cluster.grow(&Growth { shards, ..Growth::default() }, NodeId(0)).unwrap();
            cluster.run_for(10 * SECOND);
            for (service, each) in [("inn", round), ("spa", 100 * round)] {
                let expected = guests.iter().map(|guest| (guest.clone(), each)).collect();
                assert_eq!(cluster.table(service, &VISITS).unwrap(), expected);
            }
        }
    }
}

/// Sends a run for the inn and five for the spa every 10 ms, for 20 s. Gives how many of each did not end within 200 ms.
fn late_runs(cluster: &mut Cluster) -> [usize; 2] {
    let (mut late, mut open) = ([0; 2], Vec::<(usize, Ticket)>::new());
    for turn in 0..2_000 {
        for (number, workflow) in [&INN, &SPA, &SPA, &SPA, &SPA, &SPA].into_iter().enumerate() {
            let id = format!("{turn}/{number}");
            let request = workflow.start(cluster.layout(), &id, &id, Until::Ended);
            open.push((number.min(1), cluster.submit(NodeId(turn % 3), request)));
        }
        cluster.run_for(10 * MILLISECOND);
        for (kind, ticket) in open.drain(..open.len().saturating_sub(20 * 6)) {
            late[kind] += usize::from(!matches!(cluster.response(ticket), Some(Response::Ended { .. })));
        }
        cluster.take_history();
    }
    late
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_service_whose_workers_are_dead_soon_holds_up_no_run_of_another_in_its_shards() {
    let mut cluster = start(WorkerPlan::of(&["spa"]));
    cluster.workers().into_iter().for_each(|worker| cluster.kill_worker(worker));
    let [inn, spa] = late_runs(&mut cluster);
    assert!(inn < 300 && spa > 9_000, "{inn} and {spa} were late");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_service_whose_workers_are_slow_soon_holds_up_no_run_of_another_in_its_shards() {
    let conduct = |_: &[u8]| Conduct::Takes(2 * SECOND);
    let [inn, spa] = late_runs(&mut start(WorkerPlan { conduct, ..WorkerPlan::of(&["spa"]) }));
    assert!(inn < 300 && spa > 9_000, "{inn} and {spa} were late");
}
