//! Each key has nested rows of its own, whichever keys share its shard or its slot.

use tidewater_protocol::{Part, Retry, codec};

use super::*;

/// What thirteen guests are told, as they use the same names. The first and the last share a slot.
fn answers(mut cluster: Cluster, meanwhile: fn(&mut Cluster)) -> Vec<Option<i64>> {
    let layout = blueprint(lodge::<true>(), 1).layout;
    let sought = layout.address_of("lodge", "guest-0");
    let twin = guests(5_000).skip(12).find(|guest| layout.address_of("lodge", guest) == sought).unwrap();
    let (keys, mut answers): (Vec<_>, _) = (guests(12).chain([twin]).collect(), vec![]);
    for (number, key) in keys.iter().enumerate() {
        for how in ["get", &format!("put {number}"), "take", "take any"] {
            answers.push(visit(&mut cluster, key, how, "friday"));
        }
    }
    meanwhile(&mut cluster);
    visit(&mut cluster, &keys[0], "delete", "friday");
    for key in &keys {
        answers.extend(["get", "used", "taken"].map(|how| visit(&mut cluster, key, how, "friday")));
    }

    let rows = cluster.rows("lodge", &NESTED_RATES).unwrap();
    let mut found: Vec<_> = rows.iter().map(|(row, value)| (*value, row.name(), row.key())).collect();
    found.sort();
    let written = keys.iter().enumerate().skip(1).map(|(number, key)| (number as i64, "friday", Some(key.as_str())));
    assert_eq!(found, Vec::from_iter(written));
    answers
}

#[test]
fn keys_that_use_one_nested_name_get_the_same_answers_on_one_shard_on_four_and_across_a_split() {
    let first_round = (0..13).flat_map(|_| [None, None, Some(1), Some(1)]);
    let second_round = (0..13).flat_map(|number| [Some(number).filter(|&it| it > 0), Some(1), Some(1)]);
    let expected: Vec<_> = first_round.chain(second_round).collect();
    assert_eq!(answers(start(lodge::<true>(), 1), |_| {}), expected);
    assert_eq!(answers(start(lodge::<true>(), 4), |_| {}), expected);
    assert_eq!(answers(start(lodge::<true>(), 1), split), expected);
}

#[test]
fn a_write_of_a_new_row_reads_nothing_from_the_store() {
    for (application, name) in [(lodge::<true>(), Some("friday")), (lodge::<true>(), None), (lodge::<false>(), None)] {
        let mut cluster = start(application, 1);
        let shard = cluster.layout().shard_of("lodge", "").unwrap();
        guests(20).for_each(|guest| _ = visit(&mut cluster, &guest, "put 1", name.unwrap_or(&guest)));
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.store_lookups(shard), 0);

        visit(&mut cluster, "stranger", "get", name.unwrap_or("stranger"));
        assert!(cluster.store_lookups(shard) > 0, "the control's read was not counted");
    }
}

#[test]
fn a_split_leaves_nothing_on_either_side_of_the_rows_that_the_other_got() {
    let mut cluster = start(lodge::<true>(), 1);
    guests(40).for_each(|guest| _ = visit(&mut cluster, &guest, "put 1", "friday"));
    split(&mut cluster);
    let backup = cluster.back_up(|_| {}).unwrap();
    let is_rate = |key: &[u8]| key.starts_with(b"rates");
    let rows_in = |part: &bytes::Bytes| match codec::decode(part).unwrap() {
        Part::Stored(rows) => rows.iter().filter(|(key, _)| is_rate(key)).count(),
        Part::Unsaved(rows) => rows.iter().filter(|(key, _)| is_rate(key)).count(),
        Part::Head(_) | Part::End | Part::Files(_) | Part::Pieces(_) => 0,
    };
    assert_eq!(backup.iter().flat_map(|(_, parts)| parts).map(rows_in).sum::<usize>(), 40);
}

#[test]
fn each_step_of_a_chain_is_told_its_own_key_also_when_a_retry_goes_on_from_the_middle() {
    static TOUR: Workflow<(), String> = Workflow::new("home", "tour");
    static STOP: Handler<String, String> = Handler::new("lodge", "stop", |state, so_far| {
        let tries = state.get(&NESTED_RATES, "tries").unwrap_or(0);
        state.put(&NESTED_RATES, "tries", &(tries + 1));
        if tries == 0 { Err(Failure::retryable("busy").keeping_writes()) } else { Ok(so_far + state.key()) }
    });
    let application = Application::new().workflow(&TOUR, |flow, ()| async move {
        let tour = || flow.chain(&String::new()).then(&STOP, "a").then(&STOP, "bb").then(&STOP, "ccc");
        flow.retry(Retry::default(), tour).await
    });
    let (mut cluster, run) = (start(application.handler(&STOP), 4), Role(TOUR, "one"));
    run.start(&mut cluster, &());
    assert_eq!(run.result(&mut cluster).as_deref(), Ok("abbccc"));
}
