//! A page of a scan costs about the same, however many deleted rows lie in its way.

use tidewater_protocol::{Request, ShardRequest};

use super::*;

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_scan_crosses_a_long_stretch_of_deleted_rows_in_empty_pages_and_finds_the_rows_beyond() {
    for (application, table, name) in
        [(lodge::<false>(), FLAT_RATES, None), (lodge::<true>(), NESTED_RATES, Some("friday"))]
    {
        let mut cluster = start(application, 1);
        guests(150).for_each(|guest| _ = visit(&mut cluster, &guest, "put 1", name.unwrap_or(&guest)));
        cluster.run_for(6 * SECOND);
        let mut kept: Vec<_> = cluster.rows("lodge", &table).unwrap().into_iter().map(|(row, _)| row).collect();
        kept.drain(20..120).for_each(|row| _ = visit(&mut cluster, row.key().unwrap(), "delete", row.name()));
        cluster.run_for(6 * SECOND);

        let shard = cluster.layout().shard_of("lodge", "").unwrap();
        let (mut met, mut empty_pages, mut wanted) = (vec![], 0, Some(table.scan_after(None)));
        while let Some(scan) = wanted {
            let request = Request::Shard(shard, ShardRequest::Scan(scan));
            let Ok(Response::Page { rows, next, .. }) = cluster.insist(&request) else { panic!("no page") };
            empty_pages += usize::from(rows.is_empty() && next.is_some());
            met.extend(rows.into_iter().map(|(row, _)| row));
            wanted = next.map(|after| table.scan_after(Some(after)));
        }
        assert_eq!(met, kept);
        assert!(empty_pages >= 2, "only {empty_pages} pages ended among the deleted rows");
    }
}
