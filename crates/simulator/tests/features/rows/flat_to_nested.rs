//! Rows as format 13 stored them: under any name, and with only the slot of their last writer to say whose they are.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_protocol::{Itinerary, Part, Request, Restoration, RowName, RunState, ShardRequest, codec, value};
use tidewater_simulator::{Dice, WorkerPlan};

use super::*;
use crate::stage;

/// A row's key and value in format 13, and the key of the step that last wrote it.
type OldRow = (Vec<u8>, Vec<u8>, String);

fn rate(name: &str, value: i64, writer: &str) -> OldRow {
    (format!("rates\0{name}").into(), value.to_string().into(), writer.into())
}

/// Seven are taken.
fn beds(name: &str, writer: &str) -> OldRow {
    (format!("beds\x01{name}").into(), vec![14], writer.into())
}

/// The first three are taken.
fn rooms(name: &str, writer: &str) -> OldRow {
    (format!("rooms\x02{name}").into(), vec![1, 1, 4], writer.into())
}

/// A lodge of one shard, whose store has these rows. One with no value is what a split left of a row that it gave away.
fn open(application: fn() -> Application, rows: impl IntoIterator<Item = OldRow>) -> Cluster {
    let mut empty = start(application(), 1);
    let (layout, mut backup) = (empty.layout().clone(), empty.back_up(|_| {}).unwrap());
    let stored = |(key, mut value, writer): OldRow| {
        value.extend((!value.is_empty()).then(|| layout.address_of("lodge", &writer).unwrap().1));
        (Bytes::from(key), Bytes::from(value))
    };
    let rows: BTreeMap<_, _> = rows.into_iter().map(stored).collect();
    let (_, parts) = backup.iter_mut().find(|(it, _)| Some(it.shard) == layout.shard_of("lodge", "")).unwrap();
    parts.insert(parts.len() - 1, codec::encode(&Part::Stored(rows.into_iter().collect())));
    let restoration = Restoration::new(&layout, backup.iter().map(|(capture, _)| capture.clone()), "reopened");
    Cluster::restore(blueprint(application(), 1), &backup, &restoration)
}

fn listing(cluster: &mut Cluster) -> Vec<(String, Option<String>, i64)> {
    let rows = cluster.rows("lodge", &NESTED_RATES).unwrap().into_iter();
    rows.map(|(row, value)| (row.name().into(), row.key().map(String::from), value)).collect()
}

#[test]
fn a_nested_table_reads_replaces_and_deletes_its_keys_old_row_and_no_other_keys() {
    for has_settled in [false, true] {
        let mut cluster =
            open(lodge::<true>, [rate("kept", 1, "ada"), rate("replaced", 2, "ada"), rate("deleted", 3, "ada")]);
        assert_eq!(visit(&mut cluster, "bob", "get", "kept"), None);
        visit(&mut cluster, "bob", "delete", "kept");
        visit(&mut cluster, "ada", "put 20", "replaced");
        visit(&mut cluster, "ada", "put 30", "deleted");
        visit(&mut cluster, "ada", "delete", "deleted");
        if has_settled {
            cluster.run_for(10 * SECOND);
            stage::cut_power(&mut cluster);
        }
        let read = ["kept", "replaced", "deleted"].map(|name| visit(&mut cluster, "ada", "get", name));
        assert_eq!(read, [Some(1), Some(20), None]);
        assert_eq!(listing(&mut cluster), [("kept".into(), None, 1), ("replaced".into(), Some("ada".into()), 20)]);
    }
}

#[test]
fn a_nested_counter_and_pool_go_on_from_their_old_rows_through_a_split() {
    let old = guests(8).flat_map(|guest| [beds(&format!("of {guest}"), &guest), rooms(&format!("of {guest}"), &guest)]);
    let mut cluster = open(lodge::<true>, old);
    for round in 0..4 {
        for guest in guests(8) {
            let name = format!("of {guest}");
            assert_eq!(visit(&mut cluster, &guest, "take", &name).is_some(), round < 3);
            assert_eq!(visit(&mut cluster, &guest, "take any", &name), Some(4 + round));
            assert_eq!(["used", "taken"].map(|how| ask(&mut cluster, "bob", how, &name)), [Ok(Some(0)), Ok(Some(0))]);
        }
        match round {
            0 => split(&mut cluster),
            _ => stage::cut_power(&mut cluster),
        }
    }
}

#[test]
fn a_key_of_the_same_slot_as_a_name_keeps_its_old_rows_of_that_name() {
    let twin = twin_of(&start(lodge::<true>(), 1), "ada");
    let mut cluster = open(lodge::<true>, [rate("ada", 1, &twin), beds("ada", &twin), rooms("ada", &twin)]);
    for round in 0..3 {
        let found = ["get", "used", "taken"].map(|how| visit(&mut cluster, &twin, how, "ada"));
        assert_eq!(found, [Some(1), Some(7 + round), Some(3 + round)]);
        _ = ["take", "take any"].map(|how| visit(&mut cluster, &twin, how, "ada"));
        split(&mut cluster);
    }
}

#[test]
fn rows_that_keys_shared_pause_their_steps_and_are_whole_for_steps_sent_to_their_names_even_after_splits() {
    let nights = || (0..16).map(|night| format!("night-{night}"));
    let old =
        nights().zip(guests(16)).flat_map(|(it, guest)| [rate(&it, 5, &guest), beds(&it, &guest), rooms(&it, &guest)]);
    let mut cluster = open(lodge::<false>, old);
    let run = begin(&mut cluster, "guest-0", "take", "night-0");
    cluster.run_for(SECOND);
    assert!(matches!(run.describe(&mut cluster).state, RunState::Paused { why } if why.contains("`beds`")));

    for value in 5..8 {
        assert_eq!(cluster.table("lodge", &FLAT_RATES).unwrap(), nights().map(|night| (night, value)).collect());
        // The first splits come before any row has been written under its own key.
        split(&mut cluster);
        assert_eq!(cluster.table("lodge", &FLAT_RATES).unwrap(), nights().map(|night| (night, value)).collect());
        for night in nights() {
            let found = ["get", "used", "taken"].map(|how| visit(&mut cluster, &night, how, &night));
            assert_eq!(found, [Some(value), Some(7), Some(3)], "{night}");
            visit(&mut cluster, &night, &format!("put {}", value + 1), &night);
        }
    }
}

#[test]
fn the_name_that_an_old_split_left_of_a_row_is_no_row() {
    let left = |(key, _, writer): OldRow| (key, vec![], writer);
    for application in [lodge::<false>, lodge::<true>] {
        let mut cluster = open(application, [rate("ada", 1, ""), beds("ada", ""), rooms("ada", "")].map(left));
        assert_eq!(
            ["get", "used", "taken"].map(|how| visit(&mut cluster, "ada", how, "ada")),
            [None, Some(0), Some(0)]
        );
        assert_eq!((listing(&mut cluster), cluster.rows("lodge", &FLAT_RATES).unwrap()), (vec![], vec![]));
    }
}

/// Many names begin with others, and many keys use the old rows' names, so that a row's old and new places are pages apart.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_scan_meets_each_row_once_while_old_rows_are_replaced_and_their_shard_splits() {
    for seed in 0..6 {
        let mut dice = Dice::new(seed);
        let name = |number: usize| format!("{number:b}").replace('0', "\0");
        let owners: BTreeMap<String, String> = guests(100).enumerate().map(|(number, it)| (name(number), it)).collect();
        let names: Vec<&str> = owners.keys().map(String::as_str).collect();
        let mut cluster = open(lodge::<true>, owners.iter().map(|(name, owner)| rate(name, 1, owner)));
        let slot = |cluster: &Cluster, key: &str| cluster.layout().address_of("lodge", key);
        let mut expected: Vec<_> = owners.clone().into_iter().collect();
        for (stranger, name) in (0..60).map(|number| (format!("stranger-{number}"), dice.pick(&names[..5]))) {
            if slot(&cluster, &stranger) != slot(&cluster, &owners[name]) {
                visit(&mut cluster, &stranger, "put 1", name);
                expected.push((name.into(), stranger));
            }
        }
        cluster.run_for(10 * SECOND);

        let mut itinerary = Itinerary::from_roots(&[cluster.layout().shard_of("lodge", "").unwrap()]);
        let (mut met, mut pages): (Vec<RowName>, u64) = (vec![], 0);
        while let Some((shard, after)) = itinerary.current().cloned() {
            let scan = Request::Shard(shard, ShardRequest::Scan(NESTED_RATES.scan_after(after)));
            let Ok(Response::Page { rows, next, children }) = cluster.insist(&scan) else { panic!("no page") };
            assert!(rows.iter().all(|(_, bytes)| value::decode::<i64>(bytes).is_ok()));
            itinerary.pass(next, &children);
            // The rows that were just met are the likeliest to be met again.
            for name in rows.last().map(|(row, _)| row.name()).into_iter().chain((0..5).map(|_| dice.pick(&names))) {
                visit(&mut cluster, &owners[name], "put 2", name);
            }
            met.extend(rows.into_iter().map(|(row, _)| row));
            pages += 1;
            if pages == 1 + seed {
                split(&mut cluster);
            }
        }
        assert!(pages > 10, "there are many pages");
        let with_key = |row: &RowName| (row.name().to_owned(), row.key().unwrap_or(&owners[row.name()]).to_owned());
        let mut met: Vec<_> = met.iter().map(with_key).collect();
        met.sort();
        expected.sort();
        assert_eq!(met, expected, "seed {seed}");
    }
}

fn move_lodge(cluster: &mut Cluster, to_workers: bool) {
    cluster.plan_workers(WorkerPlan::of(if to_workers { &["lodge"] } else { &[] }));
    stage::cut_power(cluster);
}

#[test]
fn linked_code_and_workers_take_turns_on_the_same_old_own_and_nested_rows() {
    let mut cluster = open(lodge::<true>, [rate("old", 0, "ada"), beds("old", "ada"), rooms("old", "ada")]);
    for round in 0..3 {
        move_lodge(&mut cluster, round != 1);
        for (name, beds, rooms) in [("old", 7, 3), ("ada", 0, 0), ("new", 0, 0)] {
            let found = ["get", "used", "taken"].map(|how| visit(&mut cluster, "ada", how, name).unwrap_or(0));
            assert_eq!(found, [round, beds + round, rooms + round], "{name}");
            _ = [&format!("put {}", round + 1), "take", "take any"].map(|how| visit(&mut cluster, "ada", how, name));
        }
        assert_eq!(
            listing(&mut cluster),
            ["ada", "new", "old"].map(|name| (name.into(), Some("ada".into()), round + 1))
        );
    }
    assert!(cluster.coverage.count("step sent to a worker") >= 36);
}

#[test]
fn an_old_row_is_back_if_its_deletion_by_a_worker_is_rolled_back_after_its_successor_was_written() {
    let mut cluster = open(lodge::<true>, [rate("old", 1, "ada")]);
    move_lodge(&mut cluster, true);
    assert_eq!(visit(&mut cluster, "ada", "get", "old"), Some(1));
    cluster.nodes().into_iter().for_each(|node| cluster.hold_flushes(node));
    for how in ["delete", "put 2"] {
        let errand = ("ada".into(), how.into(), "old".into());
        cluster.submit(NodeId(0), VISIT.start(cluster.layout(), &how[..3], &errand, tidewater_protocol::Until::Ended));
        cluster.run_for(3_000);
    }
    assert_eq!(stage::points_of(&cluster, USE.id()).len(), 3);
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    cluster.mend_everything();
    assert_eq!(visit(&mut cluster, "ada", "get", "old"), Some(1));
    assert_eq!(listing(&mut cluster), [("old".into(), None, 1)]);
}
