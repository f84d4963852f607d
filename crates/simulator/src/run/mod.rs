//! One seed's run: load and faults, then healing, then the checks.

mod bad_disks;
mod carrying;
mod clients;
mod faults;
mod healing;
mod lasting;
mod moving;
mod overriding;
mod quorums;
mod reshaping;
mod searching;
mod shape;
mod upgrading;
mod variants;
mod worker_faults;

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    panic::{AssertUnwindSafe, catch_unwind},
};

use tidewater_protocol::{Event, MILLISECOND, Micros, NodeId, ReplicaCounts, Request, SECOND, ShardId, Trace};

pub use self::variants::{
    FiveReplicas, LogOnlyFollowers, LoggedOnce, Moving, NeverMended, Overridden, Reshaped, ShortTurns, Zoned,
};
use self::{
    bad_disks::BadDisks,
    carrying::Ambushes,
    faults::{Fault, Sequel},
    lasting::Lasting,
    moving::Meddling,
    reshaping::Change,
    worker_faults::{WorkerFault, draw_worker_plan},
};
use crate::{
    Cluster, Coverage, Dice, Moment, Narration, Observation, Promise, Ticket, Violation, WorkerPlan, Workload,
    checks::check_history, cluster::Agenda,
};

/// What came of one seed.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// At most one for each promise.
    pub violations: Vec<Violation>,
    /// The rare things that this seed reached.
    pub coverage: Coverage,
    /// A hash of what happened where and when. The same seed gives the same one.
    pub fingerprint: u64,
}

/// Runs the workload through the faults that `seed` picks, on the cluster that it picks.
pub fn simulate<W: Workload>(seed: u64, narration: Narration) -> Report {
    simulate_in::<W>(Mode::default(), seed, narration)
}

/// Likewise, with some or all of its services in workers, which have faults of their own.
pub fn simulate_with_workers<W: Workload>(seed: u64, narration: Narration) -> Report {
    simulate_in::<W>(Mode { has_workers: true, ..Mode::default() }, seed, narration)
}

/// How a seed is run, beyond what it picks itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mode {
    pub has_workers: bool,
    pub logs_once: bool,
}

pub(crate) fn simulate_in<W: Workload>(mode: Mode, seed: u64, narration: Narration) -> Report {
    let mut run = Run::<W>::new(seed, narration, mode);
    let ending = catch_unwind(AssertUnwindSafe(|| {
        run.prepare()?;
        match W::IS_MOVING {
            true => run.storm_of_moves(),
            false => run.storm(),
        }
        if W::IS_OVERRIDDEN {
            run.override_after_an_outage()?;
        }
        // A stall must not hide what only healing can show, such as a loss.
        let outlasted = if W::HAS_LASTING_FAULTS { run.outlast_faults() } else { Ok(()) };
        run.heal().and(outlasted)
    }));
    let mut violations = check_history(&mut run.cluster, run.workload.next_build().is_some());
    let last_straw = ending.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Promise::OnlyTimeIsLost.broken(format!("a panic: {}", text.unwrap_or("no message"))))
    });
    violations.extend(last_straw.err());
    violations.sort_by_key(|violation| violation.promise);
    violations.dedup_by_key(|violation| violation.promise);

    let mut hasher = rustc_hash::FxHasher::default();
    for sighting in run.cluster.history().iter() {
        (sighting.time, sighting.node, std::mem::discriminant(&sighting.observation)).hash(&mut hasher);
    }
    Report { violations, coverage: run.cluster.coverage, fingerprint: hasher.finish() }
}

struct Run<W> {
    cluster: Cluster,
    workload: W,
    dice: Dice,
    plans: Agenda<Plan>,
    /// How much of the history has been reacted to.
    seen: Moment,
    unanswered: BTreeMap<Ticket, Request>,
    bad_disks: BadDisks,
    lasting: Lasting,
    /// The chance that a node comes back with a bad disk, if it may.
    bad_disk_chance: f64,
    unlucky_shard: ShardId,
    /// Many faults in quick succession, all at the unlucky shard, under little load.
    is_siege: bool,
    /// How many more stages of splits are to be met with work and faults.
    ambushes: u64,
    record_ambushes: Ambushes,
    is_mixing_builds: bool,
    has_workers: bool,
    /// The chance of a fault just after a step of the unlucky shard's move, or of its recovery.
    meddling_chance: f64,
}

enum Plan {
    SendNew,
    Send(Request),
    Strike(Fault),
    /// Makes the shard the unlucky one first.
    StrikeAt(ShardId, Fault),
    FollowUp(Sequel),
    Restart(NodeId),
    Change(Change),
    Meddle(Meddling),
    Redeploy,
    StrikeWorker(WorkerFault),
}

impl<W: Workload> Run<W> {
    fn new(seed: u64, narration: Narration, Mode { has_workers, logs_once }: Mode) -> Run<W> {
        let mut dice = Dice::new(seed);
        let workload = W::new(&mut dice);
        let mut blueprint = shape::draw_blueprint(&mut dice, workload.application(), narration);
        blueprint.conditions.has_cold_rows = blueprint.seed.is_multiple_of(5);
        blueprint.settings.evict_after = shape::evict_after(seed);
        blueprint.settings.log_once = logs_once || W::LOGS_ONCE;
        blueprint.settings.fails_on_defects = W::FAILS_ON_DEFECTS;
        blueprint.settings.log_only_followers = W::HAS_LOG_ONLY_FOLLOWERS;
        if W::HAS_SHORT_TURNS {
            blueprint.settings.slice_units = dice.magnitude(1..=100) as usize;
        }
        if W::IS_OVERRIDDEN {
            blueprint.settings.replace_after = blueprint.settings.replace_after.min(2 * SECOND);
        }
        let mut replicas = ReplicaCounts::default();
        if W::HAS_FIVE_REPLICAS {
            replicas = ReplicaCounts { shards: dice.pick(&[3, 5, 5, 5]), coordinator: 5 };
            blueprint.layout = shape::draw_layout(&mut dice, &blueprint.application, replicas).into();
        }
        if W::IS_MOVING {
            blueprint.layout = moving::draw_crowded_layout(&mut dice, &blueprint.application, replicas).into();
        }
        if W::HAS_ZONES {
            blueprint.layout = shape::draw_zoned_layout(&mut dice, &blueprint.application, replicas).into();
            blueprint.conditions.zone_latency = dice.magnitude(100..=15 * MILLISECOND);
        }
        blueprint.layout = shape::with_sharing_of(seed, (*blueprint.layout).clone()).into();
        let workers =
            if has_workers { draw_worker_plan(&mut dice, &blueprint.application) } else { WorkerPlan::of(&[]) };
        let cluster = Cluster::start_with_workers(blueprint, workers.clone());
        cluster.note(|_| format!("{workers:?}"));
        cluster.note(|cluster| format!("{:?}", cluster.settings()));
        for (id, shard) in cluster.layout().shards.iter().enumerate() {
            cluster.note(|cluster| format!("shard {id} is {}, on {}", shard.name, cluster.names(&shard.founders)));
        }
        Run {
            bad_disk_chance: if W::IS_OVERRIDDEN { 0.0 } else { dice.pick(&[0.0, 0.2, 0.7]) },
            unlucky_shard: cluster.layout().services[1].shards[0],
            is_siege: dice.chance(0.25),
            plans: Agenda::new(),
            unanswered: BTreeMap::new(),
            bad_disks: BadDisks::default(),
            lasting: Lasting::default(),
            ambushes: 0,
            record_ambushes: Ambushes::default(),
            is_mixing_builds: false,
            has_workers,
            meddling_chance: 0.0,
            seen: 0,
            cluster,
            workload,
            dice,
        }
    }

    fn prepare(&mut self) -> Result<(), Violation> {
        for request in self.workload.preparations(&mut self.dice, self.cluster.layout()) {
            self.cluster.insist(&request)?;
        }
        Ok(())
    }

    /// Each fault strikes in the middle of a burst of requests, when there is unsaved work to lose.
    fn storm(&mut self) {
        // Leaving kinds of fault out lets the others reach states that they would otherwise be knocked out of.
        let mut menu: Vec<Fault> = Fault::MENU.into_iter().filter(|_| self.dice.chance(0.6)).collect();
        menu.push(self.dice.pick(&Fault::MENU));
        if W::IS_OVERRIDDEN {
            menu.iter_mut().filter(|it| **it == Fault::DamageTable).for_each(|it| *it = Fault::Crash);
        }
        if self.dice.chance(0.6) {
            self.change_weather();
        }
        let burst_span = 3 * self.cluster.settings().flush + 10 * MILLISECOND;
        let mut burst = if self.dice.chance(0.9) { 300 * MILLISECOND } else { 0 };
        let (faults, most_requests) =
            if self.is_siege { (self.dice.within(20..=60), 3) } else { (self.dice.within(3..=14), 24) };
        for _ in 0..faults {
            for _ in 0..self.dice.within(2..=most_requests) {
                let span = if self.dice.chance(0.8) { burst_span } else { SECOND };
                let delay = burst + self.dice.within(0..=span);
                self.plan(delay, Plan::SendNew);
            }
            let (delay, fault) = (burst + self.dice.within(0..=burst_span), self.dice.pick(&menu));
            self.plan(delay, Plan::Strike(fault));
            self.plan_worker_fault(burst, burst_span);
            burst += self.fault_span().min(if self.is_siege { SECOND / 3 } else { 3 * SECOND / 2 });
        }
        if W::IS_RESHAPED {
            self.plan_changes(burst + SECOND);
        }
        if W::IS_OVERRIDDEN {
            self.plan_overrides(burst + SECOND);
        }
        self.plan_upgrades(burst + SECOND);
        if self.cluster.settings().log_once {
            self.plan_ambushes_of_records(burst + SECOND);
        }
        self.follow_plans(burst + SECOND);
        self.ambushes = 0;
        self.end_ambushes_of_records();
    }

    fn plan(&mut self, delay: Micros, plan: Plan) {
        self.plans.add(self.cluster.now() + delay, plan);
    }

    fn follow_plans(&mut self, span: Micros) {
        let end = self.cluster.now() + span;
        while self.cluster.now() < end {
            let (next, seen) = (self.plans.next_time().unwrap_or(end).min(end), self.seen);
            self.cluster.run_until(next.saturating_sub(self.cluster.now()), |cluster| cluster.history().len() > seen);
            self.react();
            if let Some((_, plan)) = self.plans.take_due(self.cluster.now()) {
                self.carry_out(plan);
            }
        }
    }

    fn carry_out(&mut self, plan: Plan) {
        match plan {
            Plan::SendNew => self.send_new_request(),
            Plan::Send(request) => self.send(request),
            Plan::Strike(fault) => {
                self.bad_disks.back_up(&self.cluster, &mut self.dice);
                self.strike(fault);
            }
            Plan::StrikeAt(_, Fault::DamageTable) if W::IS_OVERRIDDEN => {}
            Plan::StrikeAt(shard, fault) => {
                self.unlucky_shard = shard;
                self.strike(fault);
            }
            Plan::FollowUp(sequel) => self.follow_up(sequel),
            Plan::Restart(node) => self.restart(node),
            Plan::Change(change) => self.change(change),
            Plan::Meddle(meddling) => self.meddle(meddling),
            Plan::Redeploy => self.redeploy(),
            Plan::StrikeWorker(fault) => self.strike_worker(fault),
        }
    }

    fn restart(&mut self, node: NodeId) {
        if self.lasting.is_dead(node) {
            return;
        } else if !self.cluster.is_up(node) && self.dice.chance(self.bad_disk_chance) {
            self.bad_disks.spoil(&mut self.cluster, &mut self.dice, node);
        } else if !self.cluster.is_up(node) && self.dice.chance(self.bad_disk_chance) {
            self.bad_disks.leave_behind(&self.cluster, node);
        }
        self.draw_build();
        self.draw_log_once();
        self.cluster.restart(node);
        if !self.cluster.is_up(node) {
            self.plan(300 * MILLISECOND, Plan::Restart(node));
        }
    }

    fn react(&mut self) {
        while let Some(sighting) = self.cluster.history().get(self.seen) {
            self.seen += 1;
            let node = sighting.node;
            self.lasting.notice(node, &sighting.observation);
            match &sighting.observation {
                Observation::Reported(Event::Split { child, .. }) => self.ambush_split(*child),
                &Observation::Reported(Event::Trace(Trace::Stamped { record, carrier })) => {
                    self.ambush_record(record.shard, carrier);
                }
                Observation::Reported(Event::Trace(Trace::Closed { point, .. })) => self.ambush_rescue(point.shard),
                Observation::Reported(event) => {
                    self.bad_disks.notice(&self.cluster, node, event);
                    if moving::is_step_of(self.unlucky_shard, event) {
                        self.ambush_move();
                    }
                }
                Observation::Answered { ticket, response } => self.take_response(*ticket, &response.clone()),
                Observation::Crashed => {
                    let down_for = self.fault_span();
                    self.plan(down_for, Plan::Restart(node));
                }
                _ => {}
            }
        }
    }
}
