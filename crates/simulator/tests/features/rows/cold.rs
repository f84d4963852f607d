//! Rows that are not in the page cache are fetched ahead of a handler, which is never interrupted for one.

use std::sync::Mutex;

use super::*;

fn with_cold_rows(application: Application) -> Cluster {
    let conditions = Conditions { has_cold_rows: true, ..Conditions::default() };
    Cluster::start(Blueprint { conditions, ..blueprint(application, 1) })
}

#[test]
fn starts_steps_and_queries_that_read_cold_rows_have_them_fetched_and_get_the_right_answers() {
    let mut cluster = with_cold_rows(lodge::<false>());
    let shards = ["home", "lodge"].map(|service| cluster.layout().shard_of(service, "").unwrap());
    let fetches = |cluster: &Cluster| shards.map(|shard| cluster.store_fetches(shard));
    let visit_in_every_way = |cluster: &mut Cluster, key| {
        let answers = ["get", "put 7", "take", "take any"].map(|how| visit(cluster, key, how, key));
        assert_eq!(answers, [None, None, Some(1), Some(1)]);
    };
    let query = |cluster: &mut Cluster, keys: [&str; 2]| {
        assert_eq!(keys.map(|key| ask(cluster, key, "get", key)), [Ok(Some(7)), Ok(None)]);
    };
    // A table is fetched ahead only once its handler has waited for it.
    visit_in_every_way(&mut cluster, "ada");
    query(&mut cluster, ["ada", "bob"]);

    let [at_home, at_lodge] = fetches(&cluster);
    visit_in_every_way(&mut cluster, "eve");
    let [_, before_queries] = fetches(&cluster);
    query(&mut cluster, ["eve", "zoe"]);
    let [home, lodge] = fetches(&cluster);
    assert!(
        home - at_home >= 4 && lodge - at_lodge >= 4,
        "too few fetches: {at_home} to {home}, {at_lodge} to {lodge}"
    );
    assert!(lodge > before_queries, "no query had its row fetched");
}

fn with_handler(code: fn(&mut State, Errand) -> Result<Option<i64>, Failure>) -> Cluster {
    let application = Application::new()
        .workflow(&VISIT, |flow, errand| flow.call(&USE, &errand.0, &errand).into_future())
        .handler(&Handler::new("lodge", "use", code));
    with_cold_rows(application)
}

#[test]
fn a_handler_that_reads_more_cold_rows_than_the_page_cache_holds_is_put_off_only_a_few_times() {
    let mut cluster = with_handler(|state, (key, ..)| {
        let own = ["a", "b", "c", "d", "e", "f"].map(|table| state.get(&Table::<i64>::new(table), &key));
        assert_eq!(own, [None; 6]);
        Ok(Some(guests(100).filter(|name| state.get(&NESTED_RATES, name).is_none()).count() as i64))
    });
    assert_eq!(["ada", "bob"].map(|key| visit(&mut cluster, key, "", "")), [Some(100); 2]);
    assert_eq!(cluster.store_fetches(cluster.layout().shard_of("lodge", "").unwrap()), 4);
}

#[test]
fn a_handler_that_holds_a_lock_while_it_reads_a_cold_row_does_not_poison_it() {
    static MEMO: Mutex<Option<i64>> = Mutex::new(None);
    let mut cluster = with_handler(|state, (key, ..)| {
        let mut memo = MEMO.lock().unwrap();
        *memo = state.get(&FLAT_RATES, &key).or(Some(4));
        Ok(*memo)
    });
    assert_eq!(["ada", "bob"].map(|key| visit(&mut cluster, key, "", "")), [Some(4); 2]);
}
