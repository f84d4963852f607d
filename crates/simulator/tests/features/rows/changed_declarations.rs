//! The row that a key names is one row, whether a build declares its table with `new` or with `nested`.

use super::*;
use crate::stage;

type Build = fn() -> Application;

const FLAT: Build = lodge::<false>;
const NESTED: Build = lodge::<true>;

fn read(cluster: &mut Cluster, key: &str, name: &str) -> [Option<i64>; 3] {
    ["get", "used", "taken"].map(|how| visit(cluster, key, how, name))
}

fn write(cluster: &mut Cluster, key: &str, name: &str, value: i64) {
    for how in [&format!("put {value}"), "take", "take any"] {
        visit(cluster, key, how, name);
    }
}

fn change_to(cluster: &mut Cluster, build: Build) {
    cluster.deploy(build());
    stage::cut_power(cluster);
}

/// As when the lead passes to and fro in a rolling restart.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_row_keeps_every_write_while_builds_that_declare_it_flat_and_nested_take_turns() {
    for builds in [[FLAT, NESTED, FLAT, NESTED], [NESTED, FLAT, NESTED, FLAT], [FLAT, NESTED, NESTED, NESTED]] {
        for split_after in [None, Some(1), Some(2)] {
            let mut cluster = start(builds[0](), 1);
            for (round, &build) in (1..).zip(&builds[1..]) {
                guests(6).for_each(|guest| write(&mut cluster, &guest, &guest, round));
                if split_after == Some(round) {
                    split(&mut cluster);
                }
                change_to(&mut cluster, build);
                for guest in guests(6) {
                    assert_eq!(read(&mut cluster, &guest, &guest), [Some(round); 3], "a write was lost");
                }
                for table in [FLAT_RATES, NESTED_RATES] {
                    assert_eq!(cluster.table("lodge", &table).unwrap(), guests(6).map(|it| (it, round)).collect());
                }
            }
        }
    }
}

#[test]
fn what_one_declaration_deletes_or_gives_back_is_gone_for_the_other() {
    for (one, other) in [(FLAT, NESTED), (NESTED, FLAT)] {
        let mut cluster = start(one(), 1);
        write(&mut cluster, "ada", "ada", 1);
        change_to(&mut cluster, other);
        for how in ["delete", "give back", "put back"] {
            visit(&mut cluster, "ada", how, "ada");
        }
        change_to(&mut cluster, one);
        assert_eq!(read(&mut cluster, "ada", "ada"), [None, Some(0), Some(0)]);
    }
}

#[test]
fn a_key_of_the_same_slot_neither_reads_changes_nor_hides_the_row_that_another_key_names() {
    for (first, has_split) in [(FLAT, false), (FLAT, true), (NESTED, false), (NESTED, true)] {
        let mut cluster = start(first(), 1);
        let twin = twin_of(&cluster, "ada");
        write(&mut cluster, "ada", "ada", 7);
        if has_split {
            split(&mut cluster);
        }
        change_to(&mut cluster, NESTED);
        assert_eq!(read(&mut cluster, &twin, "ada"), [None, Some(0), Some(0)]);
        visit(&mut cluster, &twin, "delete", "ada");
        (0..2).for_each(|_| write(&mut cluster, &twin, "ada", 2));

        assert_eq!(read(&mut cluster, "ada", "ada"), [Some(7), Some(1), Some(1)]);
        assert_eq!(read(&mut cluster, &twin, "ada"), [Some(2); 3]);
        let rows = cluster.rows("lodge", &NESTED_RATES).unwrap();
        let rows: Vec<_> = rows.iter().map(|(row, value)| (row.name(), row.key(), *value)).collect();
        assert_eq!(rows, [("ada", Some("ada"), 7), ("ada", Some(twin.as_str()), 2)]);
    }
}

/// A run's steps do not wait for one another to be saved.
#[test]
fn a_key_of_the_same_slot_does_not_read_an_undecided_write_to_the_row_that_another_key_names() {
    static BOTH: Workflow<String, Vec<Option<i64>>> = Workflow::new("home", "both");
    let application = NESTED().workflow(&BOTH, |flow, twin| async move {
        let mut answers = vec![];
        for (write, read) in [("put 1", "get"), ("take", "used"), ("take any", "taken")] {
            flow.call(&USE, "ada", &("ada".into(), write.into(), "ada".into())).await?;
            answers.push(flow.call(&USE, &twin, &(twin.clone(), read.into(), "ada".into())).await?);
        }
        Ok(answers)
    });
    let (mut cluster, run) = (start(application, 1), Role(BOTH, "one"));
    let twin = twin_of(&cluster, "ada");
    run.start(&mut cluster, &twin);
    assert_eq!(run.result(&mut cluster), Ok(vec![None, Some(0), Some(0)]));
}

#[test]
fn a_nested_scan_meets_each_row_once_whether_or_not_its_key_names_it() {
    let mut cluster = start(NESTED(), 1);
    let mut expected = vec![];
    for guest in guests(60) {
        for key in [guest.clone(), twin_of(&cluster, &guest), "ada".into()] {
            visit(&mut cluster, &key, "put 1", &guest);
            expected.push((guest.clone(), key));
        }
    }
    expected.sort();
    for _ in 0..2 {
        cluster.run_for(10 * SECOND);
        let rows = cluster.rows("lodge", &NESTED_RATES).unwrap();
        let mut met: Vec<_> =
            rows.iter().map(|(row, _)| (row.name().to_owned(), row.key().unwrap().to_owned())).collect();
        met.sort();
        assert_eq!(met, expected);
        split(&mut cluster);
    }
}
