//! What the coordinator remembers of each incident: which node, what was rolled back, and when all was whole.

use tidewater_protocol::{
    AbsenceCause::{self, Crash, Pause, Stop},
    Incident, MILLISECOND, Micros, NodeId, Request, SECOND, Settings, ShardId, ShardRequest,
};
use tidewater_simulator::Response;

use crate::stage::*;

const OUTAGE: Micros = 39 * SECOND;

fn three_nodes() -> Stage {
    Stage::on_shared_nodes(3, 2, Settings::default())
}

/// The oldest first, once every leader has been handed back.
fn incidents(stage: &mut Stage) -> Vec<Incident> {
    stage.run_for(10 * SECOND);
    let asked = stage.insist(&Request::Shard(ShardId::COORDINATOR, ShardRequest::Incidents));
    let Ok(Response::Incidents(all)) = asked else { panic!("there are no reports: {asked:?}") };
    all.into_iter().rev().collect()
}

#[track_caller]
fn only_incident(stage: &mut Stage) -> Incident {
    let [incident] = incidents(stage).try_into().expect("there is one incident");
    incident
}

fn causes(incident: &Incident) -> Vec<(NodeId, AbsenceCause)> {
    let mut causes = Vec::from_iter(incident.absences.iter().map(|it| (it.node, it.cause)));
    causes.sort();
    causes
}

#[track_caller]
fn assert_lasted_for_the_outage(incident: &Incident) {
    let is_near = |span: Micros| (OUTAGE - 100 * MILLISECOND..OUTAGE + 3 * SECOND).contains(&span);
    assert!(is_near(incident.whole.unwrap() - incident.began), "{incident:?}");
    assert!(incident.absences.iter().all(|it| it.is_dated && is_near(it.back.unwrap() - it.since)), "{incident:?}");
}

#[test]
fn each_quick_restart_is_one_incident_though_the_coordinator_is_among_them() {
    let mut stage = three_nodes();
    assert_eq!(incidents(&mut stage), []);
    for node in stage.nodes() {
        stage.kill(node);
        stage.run_for(50 * MILLISECOND);
        stage.restart(node);
        stage.run_for(3 * SECOND);
    }
    let incidents = incidents(&mut stage);
    assert_eq!(
        Vec::from_iter(incidents.iter().map(causes)),
        Vec::from_iter(stage.nodes().iter().map(|&it| [(it, Crash)]))
    );
    for Incident { began, whole, stalls, .. } in incidents {
        assert!(whole.unwrap() - began < 2 * SECOND);
        assert!(stalls.iter().all(|it| !it.has_lost_work() && !it.is_outage()));
    }
}

#[test]
fn a_quick_restart_is_not_dated_by_the_messages_of_the_next_boot() {
    let mut stage = three_nodes();
    let (node, mut deaths) = (stage.followers(ShardId::COORDINATOR)[0], vec![]);
    for down_for in (60..400).step_by(17) {
        deaths.push(down_for * MILLISECOND);
        stage.kill(node);
        stage.run_for(down_for * MILLISECOND);
        stage.restart(node);
        stage.run_for(3 * SECOND);
    }
    let absences = Vec::from_iter(incidents(&mut stage).into_iter().flat_map(|incident| incident.absences));
    assert_eq!(absences.len(), deaths.len());
    for (absence, down_for) in absences.iter().zip(deaths) {
        assert!((absence.back.unwrap() - absence.since).abs_diff(down_for) < 10 * MILLISECOND, "{absence:?}");
    }
}

#[test]
fn an_incident_has_what_was_rolled_back_and_the_node_that_lost_it() {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    stage.stall_disks(ALPHA);
    stage.start("one", [step(ALPHA, []), step(BETA, [])]);
    stage.run_for(20 * MILLISECOND);
    stage.cut_power(ALPHA);

    let [stall] = only_incident(&mut stage).stalls.try_into().unwrap();
    assert_eq!((stall.shard, stall.leader), (ALPHA, Some(leader)));
    assert_eq!((stall.actions_lost, stall.workflows_rewound), (1, 1));
}

#[test]
fn a_pause_of_two_nodes_in_three_is_timed_though_it_left_no_coordinator() {
    let mut stage = three_nodes();
    let paused = [NodeId(0), NodeId(1)];
    paused.into_iter().for_each(|node| stage.pause(node));
    stage.run_for(OUTAGE);
    paused.into_iter().for_each(|node| stage.resume(node));

    let incident = only_incident(&mut stage);
    assert_eq!(causes(&incident), paused.map(|node| (node, Pause)));
    assert_lasted_for_the_outage(&incident);
}

#[test]
fn a_pause_of_every_node_is_an_outage_of_every_shard_though_none_need_change_its_leader() {
    let mut stage = three_nodes();
    stage.nodes().into_iter().for_each(|node| stage.pause(node));
    stage.run_for(OUTAGE);
    stage.mend_everything();

    let incident = only_incident(&mut stage);
    let was_out = |shard| incident.stalls.iter().any(|it| it.shard == shard && it.took > Some(OUTAGE - SECOND));
    assert!(stage.layout().shard_ids().all(was_out), "{incident:?}");
}

#[test]
fn a_crash_of_every_node_is_timed_by_their_disks() {
    let mut stage = three_nodes();
    stage.nodes().into_iter().for_each(|node| stage.crash(node));
    stage.run_for(OUTAGE);
    stage.mend_everything();

    let incident = only_incident(&mut stage);
    assert_eq!(causes(&incident), Vec::from_iter(stage.nodes().into_iter().map(|node| (node, Crash))));
    assert_lasted_for_the_outage(&incident);
}

#[test]
fn the_incident_of_a_dead_node_is_open_until_the_node_has_caught_up() {
    let mut stage = three_nodes();
    let node = stage.leader_of(ShardId::COORDINATOR);
    let died = stage.now();
    stage.crash(node);
    assert_eq!(only_incident(&mut stage).whole, None);

    let rest = died + OUTAGE - stage.now();
    stage.run_for(rest);
    stage.restart(node);
    let incident = only_incident(&mut stage);
    assert_eq!(causes(&incident), [(node, Crash)]);
    assert_lasted_for_the_outage(&incident);
}

#[test]
fn the_incident_of_a_node_that_never_returns_ends_once_its_replicas_are_rebuilt() {
    let mut stage = Stage::quick_to_replace();
    let node = stage.leader_of(ALPHA);
    stage.crash(node);
    let incident = only_incident(&mut stage);
    assert!(!stage.members(ALPHA).contains(&node));
    assert!(incident.whole.is_some() && incident.absences[0].back.is_none(), "{incident:?}");
}

#[test]
fn a_planned_restart_is_told_from_a_crash() {
    let mut stage = three_nodes();
    let node = stage.leader_of(ShardId::COORDINATOR);
    stage.leave(node);
    stage.run_for(300 * MILLISECOND);
    stage.kill(node);
    stage.restart(node);
    assert_eq!(causes(&only_incident(&mut stage)), [(node, Stop)]);
}

#[test]
#[should_panic(expected = "misdated")] // Known issue: journal/bugs/incident-spans-two-clocks.md
fn an_absence_has_its_true_length_though_the_coordinators_clock_changes_meanwhile() {
    let mut stage = three_nodes();
    let (coordinator, away) = (stage.leader_of(ShardId::COORDINATOR), stage.followers(ShardId::COORDINATOR)[0]);
    stage.kill(away);
    stage.run_for(5 * SECOND);
    stage.shift_wall_clock(coordinator, 600 * SECOND as i64);
    stage.restart(away);
    let absences = incidents(&mut stage).into_iter().flat_map(|it| it.absences);
    let longest = absences.filter(|it| it.node == away).map(|it| it.back.unwrap() - it.since).max().unwrap();
    assert!(longest < 10 * SECOND, "misdated");
}
