//! Promise 3: nothing that used rolled-back work survives, and the state is just what the survivors made.
//!
//! Each service is replayed as if it had one shard. So this also checks that no answer depends on the number of shards.

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tidewater_protocol::{Action, BUILT_IN_SERVICE, Request, Response, RowName, Scan, ShardRequest};

use super::{
    demand,
    evidence::{Act, Evidence, Exchange, Verdict, Work},
    replay::{Replay, Version},
};
use crate::Moment;

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    for act in evidence.settled() {
        demand!(!act.lineage.sources.iter().any(Vec::is_empty), "{act} used a message that nobody sent");
        if let Some(source) = act.lineage.doomed_source(&evidence.acts) {
            return Err(format!("{act} was settled, though it used {source}, which did not last"));
        }
    }
    // A replay needs to know all the survivors.
    if evidence
        .acts
        .iter()
        .any(|act| act.action().is_some() && act.rulings.is_empty() && !act.lineage.is_doomed && act.run().is_some())
    {
        return Ok(());
    }
    let services = replay_survivors(evidence)?;
    evidence.exchanges.iter().try_for_each(|exchange| check_page(exchange, &services, evidence))
}

/// Run one after another with nothing else between them, the survivors and the answered queries see all the same.
fn replay_survivors<'a>(evidence: &'a Evidence) -> Result<BTreeMap<&'a str, Replay<'a>>, String> {
    let sure = evidence.exposures.iter().filter(|exposure| exposure.source.len() == 1);
    let shown: FxHashSet<_> = sure.map(|exposure| exposure.source[0]).collect();
    let mut services = BTreeMap::<&str, Replay>::new();
    for (id, act) in evidence.acts.iter().enumerate() {
        if act.was(Verdict::Settled) || (matches!(act.work, Work::Query(..)) && shown.contains(&id)) {
            let replayed = services.entry(owner_of_rows(act, evidence)).or_default().run(act);
            replayed.map_err(|difference| {
                format!("replayed among the survivors alone and on one shard, {act} differs: {difference}")
            })?;
        }
    }
    Ok(services)
}

/// In a shared shard the handler tells, and not the rows' keys. So one that reaches another service's rows differs in its replay.
fn owner_of_rows<'a>(act: &Act, Evidence { layout, catalog, .. }: &'a Evidence) -> &'a str {
    match act.work {
        Work::Action(&Action::Step { handler, .. }) | Work::Query(handler, _) if layout.is_shared_shard(act.root) => {
            catalog.service_of(handler).unwrap_or(BUILT_IN_SERVICE)
        }
        _ => layout.services_in(act.root).next().map_or(BUILT_IN_SERVICE, |service| &service.name),
    }
}

/// The run ends with a scan of every table, so this also compares the final state with the replay's.
fn check_page(exchange: &Exchange, services: &BTreeMap<&str, Replay>, evidence: &Evidence) -> Result<(), String> {
    let Request::Shard(shard, ShardRequest::Scan(Scan { table, is_nested, after })) = exchange.request else {
        return Ok(());
    };
    let Some((answered, Response::Page { rows, next, children })) = exchange.answered else { return Ok(()) };
    let mut page: BTreeMap<&RowName, &Bytes> = rows.iter().map(|(row, value)| (row, value)).collect();
    let layout = evidence.layout;
    let slots = layout.slots(*shard, layout.parent(*shard).map_or(0, |(_, depth)| depth + 1) + children.len() as u8);
    let listed = |row: RowName, writer: &Act| {
        let Some(Action::Step { slot, .. }) = writer.action() else { return None };
        let is_own = writer.root == layout.root(*shard) && slots.contains(*slot);
        (is_own && (*is_nested || !row.is_nested())).then(|| if *is_nested { row.among_nested(*slot) } else { row })
    };
    let owners = layout.services_in(*shard).map(|service| service.name.as_str()).chain([BUILT_IN_SERVICE]);
    for (row, versions) in owners.filter_map(|owner| services.get(owner)).flat_map(|replay| replay.table(table)) {
        if let Some(row) = listed(row, versions[0].writer)
            && after.as_ref().is_none_or(|after| *after < row)
            && next.as_ref().is_none_or(|last| row <= *last)
        {
            let (shown, when) = (page.remove(&row), || evidence.when(answered));
            let is_right = may_show(versions, shown, exchange.asked, answered);
            demand!(is_right, "at {}, a scan of {shard:?} gave {shown:?} for {row:?} of `{table}`", when());
        }
    }
    demand!(page.is_empty(), "at {}, a scan of {shard:?} gave rows of no survivor: {page:?}", evidence.when(answered));
    Ok(())
}

/// A scan may show any saved version that is no older than the newest that was settled when it was asked for.
fn may_show(versions: &[Version], shown: Option<&Bytes>, asked: Moment, answered: Moment) -> bool {
    let was_settled = |writer: &Act| writer.ruled(Verdict::Settled).is_some_and(|moment| moment < asked);
    let is_saved = |writer: &Act| writer.lineage.saved_at.is_some_and(|moment| moment < answered);
    let oldest = versions.iter().rposition(|version| was_settled(version.writer));
    (oldest.is_none() && shown.is_none())
        || versions[oldest.unwrap_or(0)..].iter().any(|version| version.value == shown && is_saved(version.writer))
}
