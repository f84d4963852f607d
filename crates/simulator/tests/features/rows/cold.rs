//! A row that is not in the page cache delays only the work that reads it.

use super::*;

fn with_cold_rows(application: Application) -> Cluster {
    let conditions = Conditions { has_cold_rows: true, ..Conditions::default() };
    Cluster::start(Blueprint { conditions, ..blueprint(application, 1) })
}

#[test]
fn starts_steps_and_queries_that_read_cold_rows_have_them_fetched_and_get_the_right_answers() {
    let mut cluster = with_cold_rows(lodge::<false>());
    let answers = ["get", "put 7", "take", "take any"].map(|how| visit(&mut cluster, "ada", how, "ada"));
    assert_eq!(answers, [None, None, Some(1), Some(1)]);
    assert_eq!(["ada", "bob"].map(|key| ask(&mut cluster, key, "get", key)), [Ok(Some(7)), Ok(None)]);
    for service in ["home", "lodge"] {
        let shard = cluster.layout().shard_of(service, "").unwrap();
        assert!(cluster.store_fetches(shard) >= 4, "{service} met too few cold rows");
    }
}

#[test]
fn a_handler_that_reads_more_cold_rows_than_the_page_cache_holds_is_put_off_only_a_few_times() {
    let count_absent = |state: &mut State, _: Errand| -> Result<Option<i64>, Failure> {
        Ok(Some(guests(100).filter(|name| state.get(&NESTED_RATES, name).is_none()).count() as i64))
    };
    let application = Application::new()
        .workflow(&VISIT, |flow, errand| flow.call(&USE, &errand.0, &errand).into_future())
        .handler(&Handler::new("lodge", "use", count_absent));
    let mut cluster = with_cold_rows(application);
    assert_eq!(visit(&mut cluster, "ada", "", ""), Some(100));
    assert_eq!(cluster.store_fetches(cluster.layout().shard_of("lodge", "").unwrap()), 4);
}
