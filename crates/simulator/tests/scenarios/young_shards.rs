//! A new or restored cluster has a stormy youth, with overrides while the coordinator is down, and then an operator slips.
//! A shard may wait, but must not answer without its rows.

use std::env;

use tidewater_protocol::{Event, Growth, MILLISECOND, NodeId, Request, Restoration, SECOND, Settings, ShardId};
use tidewater_simulator::{
    Conditions, Dice, DiskCopy, Link, Response,
    generated::{Operation::*, Task, VALUES},
};

use crate::{stage::*, stalls::never_replacing};

fn youth(seed: u64) {
    let mut dice = Dice::new(seed);
    let settings = Settings {
        checkpoint_interval: dice.pick(&[SECOND / 10, 5 * SECOND]),
        replace_after: dice.pick(&[SECOND, never_replacing().replace_after]),
        ..Settings::default()
    };
    let (machines, dedicated) = dice.pick(&[(6, 6), (6, 6), (3, 3), (3, 0), (5, 0), (7, 0)]);
    let mut stage = Stage::just_started(machines, dedicated, Conditions::default(), settings.clone());
    let (mut tickets, mut confirmed, mut source) = (vec![], 0, None);
    let row = |route| Task { route, ..step(ALPHA, [Put(1)]) };
    let mut next = 0;
    for life in 0..dice.below(3) {
        stage.run_for(2 * SECOND);
        let saved = stage.start(&format!("row-{next}"), [row(next)]);
        assert!(stage.await_end(saved).0.is_ok());
        (next, confirmed) = (next + 1, confirmed + 1);
        let backup = stage.back_up(|_| ()).unwrap();
        let captures = backup.iter().map(|(capture, _)| capture.clone());
        let restoration = Restoration::new(stage.layout(), captures, &format!("{seed}-{life}"));
        stage.restore_from(&backup, &restoration, settings.clone());
        source = Some((backup, restoration));
    }
    let (nodes, ingress) = (stage.nodes(), stage.ingress);
    let [coordinators, founders] = [ShardId::COORDINATOR, ALPHA].map(|it| stage.layout().shard(it).founders.to_vec());
    let mut has_split = false;
    for _ in 0..dice.within(2..=22) {
        let founder = dice.pick(&founders);
        match dice.below(13) {
            0 => coordinators.iter().filter(|&&it| it != ingress).for_each(|&it| stage.crash(it)),
            1 => coordinators.iter().for_each(|&it| stage.restart(it)),
            2 => stage.crash(founder),
            3 => stage.restart(founder),
            4 => founders.iter().for_each(|&it| {
                stage.crash(it);
                stage.restart(it)
            }),
            5 => stage.set_links_between(&[founder], &founders, Link::Cut),
            6 => stage.set_links_between(&nodes, &nodes, Link::Open),
            7..=9 => {
                stage.restart(ingress);
                stage.submit(ingress, Request::Override(dice.pick(&[ALPHA, ALPHA, ALPHA, HOME, ShardId::COORDINATOR])));
                let mut seen = stage.history().len();
                let has_won = stage.run_until(2 * SECOND, |cluster| {
                    let first = std::mem::replace(&mut seen, cluster.history().len());
                    cluster.history().events(first).any(|(_, event)| *event == Event::Trusted { shard: ALPHA })
                });
                if has_won && dice.chance(0.6) {
                    let wait = dice.magnitude(1..=40 * MILLISECOND);
                    stage.run_for(wait);
                    let up: Vec<NodeId> = founders.iter().copied().filter(|&it| stage.is_up(it)).collect();
                    up.iter().for_each(|&it| stage.crash(it));
                    up.iter().for_each(|&it| stage.restart(it));
                }
            }
            10 if !has_split && source.is_none() && stage.is_up(ingress) && dice.chance(0.3) => {
                has_split = true;
                stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, ingress).unwrap();
            }
            _ => {
                stage.restart(ingress);
                tickets.push(stage.start(&format!("row-{next}"), [row(next)]));
                next += 1;
            }
        }
        let wait = dice.magnitude(5 * MILLISECOND..=2 * SECOND);
        stage.run_for(wait);
    }
    let is_confirmed = |it: &&_| matches!(stage.response(**it), Some(Response::Ended { outcome: Ok(_), .. }));
    confirmed += tickets.iter().filter(is_confirmed).count();

    // An override may have gone on without a founder, whose disk is then as bad as an emptied one.
    let has_joined = |node| stage.history().events(0).any(|it| it == (node, &Event::Trusted { shard: ALPHA }));
    let left_out: Vec<NodeId> = founders.iter().copied().filter(|&node| !has_joined(node)).collect();

    let (kind, share) = (dice.below(4), dice.pick(&[0.0, 0.4, 0.7, 1.0]));
    let spared = Some(dice.pick(&coordinators)).filter(|_| dedicated == 0);
    let victims: Vec<NodeId> =
        founders.iter().copied().filter(|&it| Some(it) != spared && dice.chance(share)).collect();
    nodes.iter().for_each(|&node| stage.crash(node));
    stage.set_links_between(&nodes, &nodes, Link::Open);
    for &node in &victims {
        match (kind, &source) {
            (0, Some((backup, restoration))) => stage.restore_node(node, backup, restoration),
            (1, _) => stage.lose_log(node),
            (2, _) => stage.lose_tables(node, ALPHA),
            _ => stage.replace_disk(node, DiskCopy::default()),
        }
    }
    nodes.iter().for_each(|&node| stage.restart(node));
    stage.run_for(5 * SECOND);
    let story =
        format!("seed {seed}, slip {kind} of {victims:?} on {machines}/{dedicated}, restored {}", source.is_some());
    let bad = founders.iter().filter(|it| victims.contains(it) || left_out.contains(it)).count();
    match stage.rows("alpha", &VALUES) {
        Ok(rows) => assert!(rows.len() >= confirmed, "{story}: it answers with {} of {confirmed} rows", rows.len()),
        Err(_) => assert!(!victims.is_empty() && bad > 1, "{story}: it waits for one bad disk"),
    }
}

/// `TIDEWATER_YOUTHS` gives another number of seeds.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_young_shard_answers_without_its_rows_or_waits_for_one_bad_disk() {
    (0..env::var("TIDEWATER_YOUTHS").map_or(8, |count| count.parse().unwrap())).for_each(youth);
}
