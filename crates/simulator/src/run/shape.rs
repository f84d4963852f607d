//! The cluster that a seed runs on. Limits are often tiny, so that what is rare in production is common here.

use std::{num::NonZeroUsize, sync::Arc};

use tidewater_protocol::{
    Application, Layout, MILLISECOND, Micros, Redundancy, ReplicaCounts, SECOND, ServicePlan, Settings,
};

use crate::{Blueprint, Conditions, Dice, DiskKind, Narration};

pub(super) fn draw_blueprint(dice: &mut Dice, application: Application, narration: Narration) -> Blueprint {
    Blueprint {
        seed: dice.seed(),
        layout: Arc::new(draw_layout(dice, &application, ReplicaCounts::default())),
        application: Arc::new(application),
        settings: draw_settings(dice),
        conditions: draw_speeds(dice),
        narration,
    }
}

fn draw_machines(dice: &mut Dice, least: usize, most: usize) -> Vec<String> {
    (0..dice.within(least as u64..=most as u64)).map(|number| format!("m{number}")).collect()
}

pub(super) fn draw_layout(dice: &mut Dice, application: &Application, replicas: ReplicaCounts) -> Layout {
    let machines = draw_machines(dice, replicas.most(), replicas.most() + 2);
    let redundancy = Redundancy { replicas, ..Redundancy::default() };
    Layout::plan_with(&machines, &draw_services(dice, application), &redundancy).expect("the plan is within the limits")
}

pub(super) fn draw_zoned_layout(dice: &mut Dice, application: &Application, replicas: ReplicaCounts) -> Layout {
    let machines = draw_machines(dice, replicas.most() + 1, replicas.most() + 4);
    let redundancy = Redundancy {
        zones: Redundancy::deal_zones(&machines, dice.pick(&[2, 3, 3, 3, 4])).expect("each zone has a machine"),
        leader_zone: dice.pick(&[None, Some("z0"), Some("z1")]).map(Into::into),
        replicas,
    };
    Layout::plan_with(&machines, &draw_services(dice, application), &redundancy).expect("the plan is within the limits")
}

/// In two seeds of three, services without nodes of their own share shards. The draw takes nothing from the run's dice.
pub(super) fn with_sharing_of(seed: u64, plan: Layout) -> Layout {
    let mut dice = Dice::new(!seed);
    let Some(per_node) = NonZeroUsize::new(dice.pick(&[0, 0, 1, 1, 1, 2])) else { return plan };
    let own = Vec::from_iter(plan.services.iter().filter(|_| dice.chance(0.15)).map(|service| service.name.clone()));
    plan.with_shared_shards(per_node, |service| own.iter().any(|name| name == service))
}

fn draw_services(dice: &mut Dice, application: &Application) -> Vec<ServicePlan> {
    // Half of all clusters have one node a machine. In the others, most or all services have processes of their own.
    let nodes = dice.pick(&[&[0][..], &[0], &[0, 3, 4, 6], &[3, 3, 4, 5, 6]]);
    let plan = |name: &&str| ServicePlan {
        name: name.to_string(),
        shards: dice.pick(&[1, 1, 1, 2, 2, 3]),
        nodes: dice.pick(nodes),
        beside: None,
    };
    application.services().iter().map(plan).collect()
}

fn draw_settings(dice: &mut Dice) -> Settings {
    Settings {
        flush: dice.pick(&[0, 1, 2, 8, 8, 8, 20, 50]) * MILLISECOND,
        flush_depth: dice.pick(&[1, 2, 4, 16, 16]),
        speculate: dice.chance(0.9),
        election_timeout: dice.pick(&[150, 300]) * MILLISECOND,
        replace_after: dice.pick(&[SECOND / 2, SECOND, 2 * SECOND, 30 * SECOND]),
        checkpoint_interval: dice.magnitude(20 * MILLISECOND..=5 * SECOND),
        checkpoint_rows: dice.magnitude(2..=1000) as usize,
        node_checkpoint_rows: 0,
        retained_log_bytes: dice.magnitude(256..=1 << 20) as usize,
        chunk_bytes: dice.magnitude(512..=64 << 10) as usize,
        suspend_after: dice.pick(&[50, 200, 500, 5_000]) * MILLISECOND,
        ..Settings::default()
    }
}

/// In half of all seeds, a run is evicted as soon as it may be.
pub(super) fn evict_after(seed: u64) -> Micros {
    [0, Settings::default().evict_after, 0, 100 * MILLISECOND][(seed % 4) as usize]
}

fn draw_speeds(dice: &mut Dice) -> Conditions {
    Conditions {
        latency: dice.magnitude(20..=2 * MILLISECOND),
        jitter: dice.magnitude(1..=2 * MILLISECOND),
        busy: dice.magnitude(1..=MILLISECOND),
        threads: (1, dice.pick(&[1, 2, 4])),
        store_time: dice.magnitude(100..=30 * MILLISECOND),
        outside_time: dice.magnitude(100..=50 * MILLISECOND),
        disks: dice.pick(&[DiskKind::Steady, DiskKind::Steady, DiskKind::Reordering, DiskKind::OneAtATime]),
        ..Conditions::default()
    }
}

/// The same speeds, with each kind of trouble either absent or at a rate of its own.
pub(super) fn draw_weather(dice: &mut Dice, speeds: &Conditions) -> Conditions {
    let mut rate = |most_in_a_thousand| {
        if dice.chance(0.5) { 0.0 } else { dice.magnitude(1..=most_in_a_thousand) as f64 / 1000.0 }
    };
    Conditions {
        loss: rate(200),
        repeats: rate(200),
        stragglers: rate(300),
        disk_hiccups: rate(100),
        outside_trouble: rate(600),
        ..*speeds
    }
}
