//! Replicas that share a process, a log and a disk, and must not share more of their troubles than that.

use tidewater_protocol::{Event, MILLISECOND, Message, NodeId, SECOND, Settings, ShardId, message::LONGEST_WAIT};
use tidewater_simulator::generated::Operation::*;

use crate::stage::*;

impl Stage {
    /// Runs a workflow that writes on the shard, and gives the time that it took.
    #[track_caller]
    fn write_on(&mut self, shard: ShardId) -> u64 {
        let began = self.now();
        let ticket = self.start(&format!("at-{began}"), [step(shard, [Put(1)])]);
        assert!(self.await_end(ticket).0.is_ok());
        self.now() - began
    }

    /// Leaves rows of the shard on every replica's disk, and none in any memory.
    fn save_rows_of(&mut self, shard: ShardId) {
        self.write_on(shard);
        self.run_for(20 * SECOND);
        self.cut_power(shard);
        self.run_for(10 * SECOND);
    }

    /// The replicas that have had to earn their vote again.
    fn rejoined_since(&self, moment: usize) -> Vec<(NodeId, ShardId)> {
        let events = self.history().events(moment);
        events
            .filter_map(|(node, it)| if let Event::Trusted { shard } = it { Some((node, *shard)) } else { None })
            .collect()
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_idle_shard_does_not_pin_the_log_and_keeps_its_place_in_it() {
    let mut stage = Stage::on_shared_nodes(3, 2, Settings { flush: MILLISECOND, ..Settings::default() });
    stage.write_on(GAMMA);
    let log_after_work = |stage: &mut Stage| {
        let writes = (0..6_000).map(|_| (stage.write_on(ALPHA), stage.log_bytes(NodeId(0))).1);
        writes.max().unwrap()
    };
    let [early, _, late] = [(); 3].map(|()| log_after_work(&mut stage));
    assert!(late < early * 3 / 2, "the log grew from {early} to {late} bytes");

    stage.cut_power(GAMMA);
    stage.write_on(GAMMA);
    assert_eq!(stage.steps_on(GAMMA).len(), 2);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_damaged_table_costs_one_replica_its_state_and_no_other_its_vote() {
    let sequels = |threads| [effect(BETA), step(BETA, [Put(1)])].map(|sequel| (threads, sequel));
    for (threads, sequel) in [1, 4].into_iter().flat_map(sequels) {
        let mut stage = Stage::on_shared_nodes(3, threads, Settings::default());
        stage.save_rows_of(ALPHA);
        let (victim, before) = (stage.leader_of(ALPHA), stage.history().len());

        stage.damage_table(victim, ALPHA);
        let reader = stage.start("reader", [step(ALPHA, [Get(1)]), sequel]);
        assert!(stage.await_end(reader).0.is_ok());
        stage.run_for(2 * SECOND);

        assert_eq!(stage.rejoined_since(before), [(victim, ALPHA)]);
        assert!(!stage.has_damaged_table(victim, ALPHA));
        assert_eq!(stage.steps_on(BETA).len(), 1, "nothing was made of the failed read");
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn with_a_machine_down_a_damaged_table_stops_its_own_shard_alone() {
    let mut stage = Stage::on_shared_nodes(3, 1, Settings::default());
    stage.save_rows_of(ALPHA);
    stage.kill(NodeId(0));
    stage.run_for(2 * SECOND);

    stage.damage_table(NodeId(1), ALPHA);
    stage.merge_tables(NodeId(1), ALPHA);
    stage.run_for(2 * SECOND);
    let stopped = stage.start("stopped", [step(ALPHA, [Get(1)])]);
    assert!(stage.write_on(BETA) < 30 * MILLISECOND);
    assert_eq!(stage.response(stopped), None);

    stage.heal_and_check_every_promise();
}

#[test]
fn a_leader_whose_own_disk_stalls_goes_on_with_its_followers() {
    let mut stage = Stage::on_shared_nodes(3, 2, Settings::default());
    let (leader, usual) = (stage.leader_of(ALPHA), stage.write_on(ALPHA));

    stage.hold_flushes(leader);
    // The first write waits out a lazy follower's delay. That follower is then made the prompt one.
    assert!(stage.write_on(ALPHA) < usual + LONGEST_WAIT + MILLISECOND / 2);
    for _ in 1..100 {
        assert!(stage.write_on(ALPHA) < usual + 2 * MILLISECOND);
    }

    // What the followers alone saved outlives it.
    stage.crash(leader);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.steps_on(ALPHA).len(), 101);
}

#[test]
fn a_stuck_thread_loses_its_leaders_and_then_its_replicas_though_its_node_is_heard() {
    let mut stage = Stage::on_shared_nodes(4, 4, Settings { replace_after: 3 * SECOND, ..Settings::default() });
    let is_off_main = |&shard: &ShardId| stage.thread_of(stage.leader_of(shard), shard).unwrap().0 > 0;
    let shard = [HOME, ALPHA, BETA, GAMMA].into_iter().find(is_off_main).unwrap();
    let node = stage.leader_of(shard);
    stage.ingress = stage.followers(shard)[0];

    stage.pause_thread(node, shard);
    assert!(stage.write_on(shard) < SECOND);
    assert_ne!(stage.leader_of(shard), node);
    assert!(!stage.status(shard).caught_up);

    stage.until(|cluster| !cluster.members(shard).contains(&node));
    stage.heal_and_check_every_promise();
}

#[test]
fn a_hop_inside_a_node_carries_its_tag() {
    for threads in [1, 8] {
        let mut stage = Stage::on_shared_nodes(3, threads, Settings::default());
        let node = stage.leader_of(GAMMA);
        assert_eq!(stage.leader_of(HOME), node);
        assert_eq!(stage.thread_of(node, GAMMA) == stage.thread_of(node, HOME), threads == 1);

        // The second step is saved, and the first, on the same node, never is.
        stage.lose_messages(|message| matches!(message, Message::ForReplica { shard: GAMMA, .. }));
        let chain = stage.start("chain", [step(GAMMA, [Put(1)]), step(HOME, [Put(1)])]);
        stage.run_for(30 * MILLISECOND);
        let orphan = stage.steps_on(HOME)[0];
        assert!(stage.commits_of(orphan) > 0 && stage.response(chain).is_none());
        stage.kill(node);
        stage.lose_messages(|_| false);

        assert!(stage.await_end(chain).0.is_ok());
        stage.heal_and_check_every_promise();
        assert!(stage.discarded_on(HOME).contains(&orphan));
    }
}

#[test]
fn leaders_whose_own_machines_are_gone_for_good_are_spread_over_the_rest() {
    let mut stage = Stage::on_shared_nodes(6, 1, Settings { replace_after: SECOND, ..Settings::default() });
    let (shards, gone) = ([ShardId::COORDINATOR, HOME, ALPHA, BETA, GAMMA], stage.members(HOME));
    for &node in &gone {
        stage.crash(node);
        stage.until(|cluster| shards.iter().all(|&shard| !cluster.members(shard).contains(&node)));
    }

    // One of the rest restarts, and so loses every shard that it led.
    let rest = stage.members(HOME);
    let guest = rest.iter().find(|&&node| shards.iter().all(|&it| stage.layout().shard(it).preferred[0] != node));
    let guest = *guest.expect("five shards leave one of six nodes without a leader of its own");
    stage.kill(guest);
    stage.run_for(SECOND / 2);
    stage.restart(guest);

    stage.run_for(15 * SECOND);
    let mut led =
        Vec::from_iter(rest.iter().map(|&node| shards.iter().filter(|&&it| stage.leader_of(it) == node).count()));
    led.sort_unstable();
    assert_eq!(led, [1, 2, 2]);
    stage.heal_and_check_every_promise();
}
