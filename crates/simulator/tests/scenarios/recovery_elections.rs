//! Recovery elections that once went wrong. The model found the first three.

use tidewater_protocol::{
    Event, MILLISECOND, Message, NodeId, Request, SECOND, Settings, ShardId, ShardRequest, message::ReplicaMessage,
};
use tidewater_simulator::{Conditions, DiskCopy, Flaw, Link, Observation, Sighting, generated::Operation::*};

use crate::stage::*;

#[test]
fn a_recovery_election_that_was_meant_for_an_earlier_boot_is_not_granted() {
    let mut stage = Stage::new();
    let (a, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    let b = followers[0];

    // A hears both reports and calls a recovery election, which is held up on its way.
    stage.set_links(&[a], &followers, Link::Held);
    stage.cut_power(ALPHA);
    stage.run_for(200 * MILLISECOND);
    let grants = stage.coverage.count("vote in a recovery election");

    // It reaches a later boot of B, which has lost its disk, and then the boot of C that it was meant for.
    stage.set_links(&[b], &[a], Link::Cut);
    stage.crash(b);
    stage.replace_disk(b, DiskCopy::default());
    stage.restart(b);
    for (voter, granted) in [(b, 0), (followers[1], 1)] {
        stage.set_links(&[a], &[voter], Link::Open);
        stage.run_for(30 * MILLISECOND);
        assert_eq!(stage.coverage.count("vote in a recovery election") - grants, granted);
    }
    stage.heal_and_check_every_promise();
}

#[test]
fn a_recovery_election_that_is_won_late_spoils_nothing_that_its_voters_have_done_since() {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    let (a, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));

    // A restarts. B and C are trusted, but their elections come to nothing, so A calls a recovery election, and they
    // grant it.
    stage.lose_messages(|message| {
        matches!(message, Message::ForReplica { shard: ALPHA, message: ReplicaMessage::Raft(_), .. })
    });
    stage.kill(a);
    stage.restart(a);
    stage.await_mark("vote in a recovery election");

    // The grants are held up, and B and C go on alone.
    stage.set_links_between(&[a], &followers, Link::Held);
    stage.lose_messages(|_| false);
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());

    // A wins with those two votes, and can do nothing with them.
    stage.set_links(&followers, &[a], Link::Open);
    stage.await_event(|event| *event == Event::Trusted { shard: ALPHA });
    stage.set_links(&[a], &followers, Link::Open);
    assert_eq!(stage.scan(ALPHA, "values").unwrap().len(), 1);
    stage.heal_and_check_every_promise();
}

/// C has acknowledged its own removal, and does not know that it has committed. So it may still stand.
#[test]
fn a_voter_that_has_granted_a_recovery_election_refuses_a_candidate_whom_that_election_left_out() {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    let (a, [b, c]) = (stage.leader_of(ALPHA), <[NodeId; 2]>::try_from(stage.followers(ALPHA)).unwrap());
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![c], drained: true }));
    stage.until(|cluster| cluster.members(ALPHA).len() == 4);
    let d = stage.members(ALPHA)[3];
    stage.until(|cluster| cluster.members(ALPHA).len() == 3);
    stage.set_links_between(&[c], &[a, b, d], Link::Cut);
    stage.pause(c);

    // A restarts. B and D cannot elect, and grant its recovery election. It hears neither.
    stage.set_links_between(&[b], &[d], Link::Cut);
    stage.kill(a);
    stage.restart(a);
    stage.await_mark("vote in a recovery election");
    stage.set_links(&[b, d], &[a], Link::Held);
    stage.run_for(20 * MILLISECOND);
    stage.pause(a);

    let votes = stage.coverage.count("vote in an election");
    stage.set_links_between(&[c], &[b, d], Link::Open);
    stage.resume(c);
    stage.run_for(5 * SECOND);
    assert_eq!(stage.coverage.count("vote in an election"), votes, "A may yet admit one who had voted for C");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_voter_that_missed_the_winner_and_a_move_votes_for_the_newcomer() {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    let (a, [b, c]) = (stage.leader_of(ALPHA), <[NodeId; 2]>::try_from(stage.followers(ALPHA)).unwrap());

    // B grants A's recovery election by a relay, and hears no more. C is replaced.
    let others: Vec<NodeId> = (0..6).map(|spare| NodeId(a.0 + spare)).filter(|&node| node != b).collect();
    others.iter().for_each(|&node| stage.set_flaw_between(b, node, Some(Flaw::Cut)));
    stage.kill(a);
    stage.restart(a);
    stage.await_new_leader(ALPHA);
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![c], drained: true }));
    stage.until(|cluster| !cluster.members(ALPHA).contains(&c));
    stage.run_for(2 * SECOND);

    stage.kill(a);
    others.iter().for_each(|&node| stage.set_flaw_between(b, node, None));
    stage.await_new_leader(ALPHA);
    stage.heal_and_check_every_promise();
}

#[test]
fn a_voter_is_not_removed_while_it_could_still_elect_a_leader_among_the_old_three() {
    let mut stage = Stage::quick_to_replace();
    let (a, followers, everyone) = (stage.leader_of(ALPHA), stage.followers(ALPHA), stage.nodes());
    let (b, c) = (followers[0], followers[1]);

    // C sleeps, and D is promoted in its place. B acknowledges that, and never hears that it has committed.
    stage.set_links_between(&[c], &everyone, Link::Cut);
    stage.pause(c);
    stage.until(|cluster| cluster.members(ALPHA).len() == 4);
    stage.set_links_between(&[a], &[b], Link::Cut);
    stage.run_for(250 * MILLISECOND);
    let d = stage.members(ALPHA)[3];
    [a, d].into_iter().for_each(|node| stage.crash(node));

    // So B and C are a majority of the only members that they know to be in force.
    stage.set_links_between(&[b], &[c], Link::Open);
    stage.resume(c);
    stage.await_new_leader(ALPHA);

    // B forgets its term of office, of which C is now the only witness. A recovery election must not go ahead without
    // C.
    stage.crash(b);
    stage.crash(c);
    stage.replace_disk(b, DiskCopy::default());
    stage.set_links_between(&[a], &[b], Link::Open);
    [a, b, d].into_iter().for_each(|node| stage.restart(node));
    stage.run_for(10 * SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 2, "A, B and D wait for C");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_learner_with_the_best_log_restarts_a_shard_in_which_one_voter_takes_it_for_promoted() {
    let mut stage = Stage::new();
    let (a, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));

    // D catches up to replace a follower. Its promotion reaches neither B nor C.
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![followers[1]], drained: true }));
    stage.await_event(|event| matches!(event, Event::Trusted { shard: ALPHA }));
    stage.set_links(&[a], &followers, Link::Cut);
    let (seen, d) = (stage.history().len(), stage.history().last().unwrap().node);
    let is_saved_by = |node| move |it: &Sighting| it.node == node && matches!(it.observation, Observation::OnDisk(_));
    stage.until(|cluster| [a, d].iter().all(|&node| cluster.history()[seen..].iter().any(is_saved_by(node))));
    stage.crash(a);

    // One of those two wins an election, and its first entry is saved by D alone.
    stage.await_mark("vote in an election");
    followers.iter().for_each(|&node| stage.hold_flushes(node));
    stage.run_for(30 * MILLISECOND);

    // B and C now wait for A, whose log is better than theirs, and A waits for D, whose log is better still.
    stage.set_links(&[a], &followers, Link::Open);
    stage.cut_power(ALPHA);
    stage.await_new_leader(ALPHA);
    assert!(stage.leader_of(ALPHA) != a && !followers.contains(&stage.leader_of(ALPHA)));
    stage.until(|cluster| !cluster.members(ALPHA).contains(&followers[1]));
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_recovery_election_passes_on_a_network_so_crowded_that_grants_take_longer_than_an_election_timeout() {
    let mut stage = Stage::new();
    stage.conditions = Conditions { latency: 250 * MILLISECOND, ..Conditions::default() };
    stage.run_for(5 * SECOND);
    stage.cut_power(ALPHA);
    stage.await_new_leader(ALPHA);

    stage.conditions = Conditions::default();
    stage.heal_and_check_every_promise();
}

/// A bad disk counts until its replica says that it has caught up. Only then may the next be replaced.
#[test]
fn a_winner_whose_disk_was_bad_says_that_it_has_caught_up_only_once_that_disk_does() {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    let [a, b, c] = <[NodeId; 3]>::try_from(stage.members(ALPHA)).unwrap();

    // A gets an empty disk, and fills it from a leader that cannot admit it.
    stage.crash(a);
    stage.await_new_leader(ALPHA);
    stage.replace_disk(a, DiskCopy::default());
    stage.run_for(SECOND);
    [b, c].into_iter().for_each(|node| stage.hold_flushes(node));
    stage.restart(a);
    stage.run_for(SECOND);

    stage.cut_power(ALPHA);
    stage.await_event(|event| *event == Event::Trusted { shard: ALPHA });
    assert_eq!(stage.history().last().unwrap().node, a, "the story cannot go on");
    [a, b].into_iter().for_each(|node| stage.crash(node));
    stage.replace_disk(b, DiskCopy::default());
    [a, b].into_iter().for_each(|node| stage.restart(node));
    stage.run_for(5 * SECOND);
    assert_eq!(stage.status(ALPHA).halted, None);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_that_cannot_restart_names_the_voter_whose_disk_hangs_whether_or_not_it_is_the_caller() {
    for place in 0..3 {
        let mut stage = Stage::new();
        let hung = stage.members(ALPHA)[place];
        stage.cut_power(ALPHA);
        stage.hold_flushes(hung);
        stage.run_for(10 * SECOND);
        let status = stage.status(ALPHA);
        assert_eq!((status.leader, status.waiting_for), (None, vec![hung]));
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn a_winner_whose_clock_jumped_during_its_recovery_election_soon_calls_another() {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    let (a, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    stage.cut_power(ALPHA);
    stage.await_mark("vote in a recovery election");

    // A wins a day later by its own clock, and its voters hear nothing of that.
    stage.lose_messages(|message| match message {
        Message::ForReplica { shard: ALPHA, message } => !matches!(message, ReplicaMessage::Granted(_)),
        _ => false,
    });
    stage.jump_clock(a, 24 * 3_600 * SECOND);
    stage.await_event(|event| *event == Event::Trusted { shard: ALPHA });
    for voter in followers {
        stage.crash(voter);
        stage.restart(voter);
    }
    stage.run_for(3 * SECOND);

    let reigns = stage.reigns_of(ALPHA);
    stage.lose_messages(|_| false);
    stage.run_for(5 * SECOND);
    assert!(stage.reigns_of(ALPHA) > reigns);
    stage.heal_and_check_every_promise();
}
