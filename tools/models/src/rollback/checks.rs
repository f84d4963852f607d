//! The promises, judged by who truly read what, and the situations that a search must meet to be worth anything.

use stateright::Property;

use super::{
    Rollback,
    cluster::Cluster,
    fates::{Fate, Fates, SHARDS},
    shard::{Record, Shard},
};

pub const EXPOSED_STAYS: &str = "nothing that a barrier would release can be undone";
pub const NO_MORE: &str = "only dependents of lost work are discarded";
pub const NO_FEWER: &str = "every dependent of lost work is discarded";
pub const IN_ORDER: &str = "each settled step is applied once, to the value that it read";
pub const FINISHES: &str = "nothing stops before every step is settled";

pub fn promises() -> Vec<Property<Rollback>> {
    vec![
        Property::always(EXPOSED_STAYS, |_, cluster| exposed_stays(cluster)),
        Property::always(NO_MORE, |_, cluster: &Cluster| {
            cluster.shards.iter().flat_map(Shard::discarded).all(|record| record.ancestors.meets(cluster.lost))
        }),
        Property::always(NO_FEWER, |_, cluster: &Cluster| {
            let is_marked = |it: &Record| !it.ancestors.meets(cluster.lost) || cluster.truth.of(it.tag) == Fate::Lost;
            cluster.shards.iter().all(|shard| {
                shard.settled().all(|(_, record)| cluster.durable.includes(record.ancestors))
                    && shard.undecided().all(|(_, record)| is_marked(record))
            })
        }),
        Property::always(IN_ORDER, |_, cluster: &Cluster| cluster.shards.iter().all(settles_in_order)),
        Property::always(FINISHES, |model, cluster| is_finished(model, cluster) || can_progress(model, cluster)),
    ]
}

pub fn situations(model: &Rollback) -> Vec<Property<Rollback>> {
    let mut situations = vec![
        Property::sometimes("a new leader inherits an orphan", |_, cluster: &Cluster| {
            let is_inherited =
                |it: &Record| it.point.incarnation < cluster.truth.descriptor[usize::from(it.point.shard)];
            let mut undecided = cluster.shards.iter().flat_map(Shard::undecided);
            undecided.any(|(_, record)| is_inherited(record) && record.ancestors.meets(cluster.lost))
        }),
        Property::sometimes("a late message runs a discarded step again", |_, cluster: &Cluster| {
            cluster.shards.iter().any(|shard| {
                let is_repeat = |record: &Record| shard.discarded().any(|it| it.step == record.step);
                shard.undecided().any(|(_, record)| is_repeat(record) && record.ancestors.meets(cluster.lost))
            })
        }),
        Property::sometimes("all finishes after every crash and a rollback", |model: &Rollback, cluster: &Cluster| {
            let has_rolled_back = cluster.shards.iter().flat_map(Shard::discarded).next().is_some();
            cluster.crashes() == model.crashes && has_rolled_back && is_finished(model, cluster)
        }),
    ];
    if (0..SHARDS).all(|shard| model.chains.concat().iter().any(|&(at, _)| at == shard)) {
        situations.push(Property::sometimes(
            "an action depends on the losses of two crashes",
            |_, cluster: &Cluster| {
                let losses =
                    |it: &Record| it.tag.points().filter(|&it| cluster.truth.of_point(it) == Fate::Lost).count();
                cluster.shards.iter().flat_map(Shard::undecided).any(|(_, record)| losses(record) > 1)
            },
        ));
    }
    situations
}

/// A barrier may stand at any leader, or at a node that has heard everything.
fn exposed_stays(cluster: &Cluster) -> bool {
    let mut barriers = cluster.shards.iter().map(|shard| &shard.fates).chain([&cluster.truth]);
    let unsaved = || cluster.messages.iter().filter(|message| !cluster.durable.includes(message.ancestors));
    barriers.all(|fates: &Fates| unsaved().all(|message| fates.of(message.tag) != Fate::Durable))
}

fn settles_in_order(shard: &Shard) -> bool {
    shard.settled().enumerate().all(|(place, (_, record))| {
        let before = || shard.settled().take(place);
        let stored = before().filter(|(_, it)| it.key == record.key).last().map(|(number, _)| number);
        stored == record.read && before().all(|(_, it)| it.step != record.step)
    })
}

fn is_finished(model: &Rollback, cluster: &Cluster) -> bool {
    cluster.shards.iter().flat_map(Shard::settled).count()
        == model.chains.iter().map(|chain| chain.len()).sum::<usize>()
}

/// Only a crash ever takes anything back, and crashes are bounded, so a run that cannot get stuck must finish.
fn can_progress(model: &Rollback, cluster: &Cluster) -> bool {
    let mut can = false;
    for at in 0..SHARDS {
        model.progress_at(cluster, at, |event| can = can || model.after(cluster, at, event).is_some());
    }
    can
}
