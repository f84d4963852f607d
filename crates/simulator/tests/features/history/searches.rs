//! Finding runs, wherever they are kept.

use tidewater_protocol::{
    Growth, HandlerId, NodeId, Part, codec,
    history::{Position, Standing},
};

use super::*;

const RUNS: usize = 36;

/// By its remainder of three, each run succeeds, fails or sleeps. They are started in the order of their ids.
fn fill(cluster: &mut Cluster, runs: std::ops::Range<usize>) {
    for number in runs {
        let last = [Sleep(0), Fail, Listen][number % 3].clone();
        begin(cluster, &number.to_string(), vec![label("half", number % 2), label("fifth", number % 5), last]);
    }
}

#[track_caller]
fn finds(cluster: &mut Cluster, search: Search, is_wanted: impl Fn(&usize) -> bool) {
    let wanted: Vec<_> = (0..RUNS).rev().filter(is_wanted).map(|number| number.to_string()).collect();
    assert_eq!(found(cluster, Search { limit: 4, ..search }), wanted);
}

fn in_state(standing: Standing) -> Search {
    Search { standing: Some(standing), ..Search::default() }
}

#[test]
fn every_filter_finds_its_runs_newest_first_whether_they_are_stored_unsaved_or_in_memory() {
    let (mut cluster, _) = start(Settings::default());
    fill(&mut cluster, 0..RUNS / 2);
    cluster.run_for(12 * SECOND);
    fill(&mut cluster, RUNS / 2..RUNS);
    let cluster = &mut cluster;

    finds(cluster, in_state(Standing::Sleeping), |number| number % 3 == 2);
    finds(cluster, Search::default(), |_| true);
    finds(cluster, in_state(Standing::Failed), |number| number % 3 == 1);
    finds(cluster, in_state(Standing::Paused), |_| false);
    finds(cluster, labelled("half", "1"), |number| number % 2 == 1);
    finds(cluster, Search { has_ended: Some(true), ..labelled("fifth", "0") }, |number| {
        number % 5 == 0 && number % 3 < 2
    });
    let both = vec![("half".into(), "0".into()), ("fifth".into(), "2".into())];
    finds(cluster, Search { labels: both, ..Search::default() }, |number| number % 10 == 2);
    let [since, until] = ["7", "25"].map(|id| read(cluster, id).0.position.time.0);
    finds(cluster, Search { since, after: Some(Position::end_of(until)), ..Search::default() }, |number| {
        (7..25).contains(number)
    });
    for id in [0, 2, RUNS - 2, RUNS - 1, RUNS] {
        finds(cluster, Search { id: Some(id.to_string()), ..Search::default() }, |number| *number == id);
    }

    Role(OTHER, "3").start(cluster, &vec![]);
    assert_eq!(found(cluster, Search { id: Some("3".into()), ..Search::default() }), ["3", "3"]);
    finds(cluster, Search { workflow: Some(HandlerId::of("home", "other")), ..Search::default() }, |number| {
        *number == 3
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn pages_have_each_of_thousands_of_runs_once_and_a_rare_one_is_found_with_few_reads() {
    let (mut cluster, _) = start(Settings::default());
    begin(&mut cluster, "rare", vec![label("who", "ada"), Fail]);
    for batch in 0..2 {
        cluster.run_for(12 * SECOND);
        let start = |number: usize| {
            [PLAN, OTHER][number % 2].start(cluster.layout(), &format!("{batch}-{number}"), &vec![], Until::Ended)
        };
        cluster.ask_all(&(0..1_500).map(start).collect::<Vec<_>>());
    }
    let mut all = found(&mut cluster, Search { limit: 70, ..in_state(Standing::Succeeded) });
    all.sort();
    assert!(all.len() == 3_000 && all.is_sorted_by(|one, next| one < next), "{} runs", all.len());

    let before = cluster.store_lookups(HOME);
    for search in
        [labelled("who", "ada"), in_state(Standing::Failed), Search { id: Some("rare".into()), ..Search::default() }]
    {
        assert_eq!(found(&mut cluster, search), ["rare"]);
    }
    assert!(cluster.store_lookups(HOME) - before < 10);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn sleepers_are_found_and_counted_once_through_a_split_and_a_power_cut() {
    let (mut cluster, _) = start(Settings::default());
    fill(&mut cluster, 0..RUNS);
    cluster.run_for(2 * SECOND);
    cluster.grow(&Growth { shards: [("home".into(), 4)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    let began = cluster.now();
    while cluster.now() < began + 6 * SECOND {
        finds(&mut cluster, Search::default(), |_| true);
    }
    stage::cut_power(&mut cluster);
    cluster.insist(&PLAN.signal(cluster.layout(), "2", &WORD, "first", &"go".into())).unwrap();
    cluster.run_for(SECOND);

    let homes = cluster.layout().service("home").unwrap().shards.clone();
    let sleeping = (HandlerId::of("home", "plan"), Standing::Sleeping);
    let counts: Vec<_> = homes.into_iter().map(|home| activity(&mut cluster, home).runs[&sleeping]).collect();
    assert!(counts.iter().sum::<u64>() == RUNS as u64 / 3 - 1 && counts[1..] != [0; 3], "{counts:?}");
    finds(&mut cluster, in_state(Standing::Sleeping), |number| number % 3 == 2 && *number > 2);
}

#[test]
fn a_node_that_has_not_heard_of_a_split_does_not_deny_the_new_shard() {
    let (mut cluster, _) = start(Settings::default());
    cluster.grow(&Growth { shards: [("home".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    let (child, uninformed) = (cluster.layout().service("home").unwrap().shards[1], cluster.members(BANK)[0]);
    let page = cluster.submit(uninformed, Request::Shard(child, ShardRequest::List(Search::default().into())));
    cluster.run_for(SECOND);
    assert!(matches!(cluster.response(page), Some(Response::Unavailable(_))), "{:?}", cluster.response(page));
}

#[test]
fn a_search_leaves_no_run_out_for_an_end_or_a_label_that_is_not_durable() {
    for (last, search) in
        [(vec![], Search::unfinished()), (vec![label("status", "paid"), Listen], labelled("status", "open"))]
    {
        let (mut cluster, _) = start(Settings::default());
        begin(&mut cluster, "one", [vec![label("status", "open"), Listen, Note], last].concat());
        let desk = cluster.members(DESK);
        desk.iter().for_each(|&node| cluster.hold_flushes(node));
        cluster.insist(&PLAN.signal(cluster.layout(), "one", &WORD, "first", &"go".into())).unwrap();
        cluster.run_for(SECOND / 20);
        let request = Request::Shard(HOME, ShardRequest::List(search.clone().into()));
        let page = cluster.submit(cluster.leader(HOME).unwrap(), request);
        cluster.run_for(SECOND / 5);
        assert_eq!(cluster.response(page), None, "{search:?}");
        desk.iter().for_each(|&node| cluster.release_flushes(node));
        assert_eq!(found(&mut cluster, search), [""; 0]);
    }
}

#[test]
fn a_history_and_its_rows_of_the_index_expire_with_the_outcome() {
    let (mut cluster, _) = start(Settings { retention: 10 * SECOND, ..Settings::default() });
    begin(&mut cluster, "one", vec![label("who", "ada"), Sleep(3), Buy(true)]);
    let rows = |cluster: &mut Cluster| -> usize {
        let (_, parts) =
            cluster.back_up(|_| ()).unwrap().into_iter().find(|(capture, _)| capture.shard == HOME).unwrap();
        parts.iter().map(|part| if let Ok(Part::Stored(rows)) = codec::decode(part) { rows.len() } else { 0 }).sum()
    };
    cluster.run_for(12 * SECOND);
    assert_eq!((found(&mut cluster, labelled("who", "ada")).len(), rows(&mut cluster)), (1, 3));
    cluster.run_for(15 * SECOND);
    assert_eq!((found(&mut cluster, Search::default()).len(), rows(&mut cluster)), (0, 0));
}

#[test]
fn a_run_ends_ahead_of_a_listings_fence_though_that_came_from_a_faster_clock() {
    for (ahead, is_believed) in [(5 * SECOND, true), (70 * SECOND, false), (3_600 * SECOND, false)] {
        let (mut cluster, _) = start(Settings::default());
        begin(&mut cluster, "late", vec![Listen]);
        let front = read(&mut cluster, "late").0.position.time.0 + ahead;
        assert_eq!(found(&mut cluster, Search { after: Some(Position::fence(front)), ..Search::default() }), ["late"]);

        cluster.run_for(ahead.min(100 * SECOND) / 5);
        cluster.insist(&PLAN.signal(cluster.layout(), "late", &WORD, "1", &"go".into())).unwrap();
        cluster.run_for(SECOND);
        let since = found(&mut cluster, Search { has_ended: Some(true), since: front + 1, ..Search::default() });
        assert_eq!(since == ["late"], is_believed);
    }
}

#[test]
fn a_listings_fence_outlasts_its_leader() {
    let (mut cluster, _) = start(Settings::default());
    begin(&mut cluster, "late", vec![Listen]);
    let front = read(&mut cluster, "late").0.position.time.0 + 30 * SECOND;
    found(&mut cluster, Search { after: Some(Position::fence(front)), ..Search::default() });

    crate::stage::cut_power(&mut cluster);
    cluster.insist(&PLAN.signal(cluster.layout(), "late", &WORD, "1", &"go".into())).unwrap();
    cluster.run_for(SECOND);
    let since = found(&mut cluster, Search { has_ended: Some(true), since: front + 1, ..Search::default() });
    assert_eq!(since, ["late"], "it ended behind the fence");
}

#[test]
fn a_listings_fence_holds_in_a_home_that_is_split_off_before_the_next_page() {
    for homes in [1, 4] {
        let (mut cluster, _) = start(Settings { evict_after: SECOND, ..Settings::default() });
        let ids: Vec<_> = (0..12).map(|number| number.to_string()).collect();
        ids.iter().for_each(|id| begin(&mut cluster, id, vec![Listen]));
        cluster.run_for(3 * SECOND);
        let front = read(&mut cluster, "0").0.position.time.0 + 50 * SECOND;
        found(&mut cluster, Search { after: Some(Position::fence(front)), ..Search::default() });

        if homes > 1 {
            cluster.grow(&Growth { shards: [("home".into(), homes)].into(), ..Growth::default() }, NodeId(0)).unwrap();
        }
        cluster.run_for(10 * SECOND);
        for id in &ids {
            cluster.insist(&PLAN.signal(cluster.layout(), id, &WORD, "1", &"go".into())).unwrap();
        }
        cluster.run_for(SECOND);
        let ended = Search { has_ended: Some(true), ..Search::default() };
        assert_eq!(found(&mut cluster, ended.clone()).len(), ids.len());
        let missed = ids.len() - found(&mut cluster, Search { since: front + 1, ..ended }).len();
        assert!(missed == 0, "{missed} ended behind the fence, on {homes} homes");
    }
}

#[test]
fn a_home_says_so_if_its_clock_is_too_far_behind_to_keep_to_a_fence() {
    let (mut cluster, _) = start(Settings::default());
    begin(&mut cluster, "late", vec![Listen]);
    let started = read(&mut cluster, "late").0.position.time.0;
    for (ahead, is_slow) in [(5 * SECOND, false), (70 * SECOND, true)] {
        let from_fence = Search { after: Some(Position::fence(started + ahead)), ..Search::default() };
        for search in [from_fence, Search { since: started + ahead, ..Search::ended() }] {
            let page = cluster.insist(&Request::Shard(HOME, ShardRequest::List(search.into())));
            assert_eq!(matches!(page, Ok(Response::RunsOfSlowHome { .. })), is_slow, "{page:?}");
        }
    }
}

/// The home sees just what it does if the fence comes of a clock that is ahead, and must then not be believed.
#[test]
#[should_panic(expected = "ended behind the fence")] // Known issue: journal/bugs/listing-misses-runs.md
fn a_listings_fence_holds_in_a_home_whose_clock_is_over_a_minute_behind() {
    let (mut cluster, _) = start(Settings::default());
    begin(&mut cluster, "late", vec![Listen]);
    let front = read(&mut cluster, "late").0.position.time.0 + 70 * SECOND;
    found(&mut cluster, Search { after: Some(Position::fence(front)), ..Search::default() });

    cluster.insist(&PLAN.signal(cluster.layout(), "late", &WORD, "1", &"go".into())).unwrap();
    cluster.run_for(SECOND);
    let since = found(&mut cluster, Search { since: front + 1, ..Search::ended() });
    assert_eq!(since, ["late"], "it ended behind the fence");
}
