//! The faults of the table, as they are played.

use std::{
    ops::Range,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::time::{sleep, sleep_until, timeout};

use super::harm::{Harm, Patient};
use crate::{contract::ClusterView, process::run_tool, workload::Workload};

const SECOND: Duration = Duration::from_secs(1);
/// An emptied node must be whole again in this time.
pub const REBUILD: Duration = Duration::from_secs(60);
const RANDOM_FAULTS: u32 = 20;
const RANDOM_GAP: Duration = Duration::from_secs(5);

/// All but the last three are to the machine that leads the hot seat-hold shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Killed, and restarted 2 s later
    Killed,
    /// Stopped for 3 s
    Frozen,
    /// Cut off from the other machines for 3 s
    CutOff,
    /// For 3 s it is heard, and hears nothing
    OneWayCut,
    /// For 8 s it runs a fifth of the time
    Starved,
    /// For 8 s its syncs take 500 ms
    SlowDisk,
    /// For 8 s all that it sends to other nodes takes 100 ms more
    Delayed,
    /// For 8 s, 5% of its packets to and from other nodes are lost
    Lossy,
    /// It stays down, and the next leader's process is killed and started again
    SecondRestart,
    /// In three zones: its zone is killed, and 10 s later the next leader is restarted
    ZoneLost,
    /// With five replicas: it is killed with one follower, and 10 s later the next leader is restarted
    TwoKilled,
    /// With five replicas: every machine is killed, and all others are started at once
    PowerCut,
    /// Once it holds --fill-seconds of the load, it is killed, and restarted at once with an empty disk
    Emptied,
    /// Every machine is restarted in turn
    RollingRestart,
    /// Twenty of the first eight kinds in 100 s, for 1 to 3 s each, to any one machine
    Random,
    /// The same with kills, pauses, cuts and emptied disks alone
    Outages,
}

/// What was done. Times are from the end of the warm-up.
#[derive(Default)]
pub struct Record {
    /// From the first harm to the last mending.
    pub span: Range<Duration>,
    /// The nodes that were unwell, and when.
    pub victims: Vec<(String, Range<Duration>)>,
    /// When the hot shard lost its quorum.
    pub second_death: Option<Duration>,
    /// The deaths after each of which every shard must soon serve.
    pub deaths: Vec<Duration>,
    /// The instances that a machine led when it was killed, if nothing else was done.
    pub led_by_the_dead: Option<Vec<String>>,
    /// How long an emptied node took to catch up.
    pub rebuilt_in: Option<Duration>,
    /// How many disks were emptied.
    pub emptied: usize,
}

impl Fault {
    pub fn harm(self) -> Option<(Harm, Duration)> {
        Some(match self {
            Fault::Killed => (Harm::Kill, 2 * SECOND),
            Fault::Frozen => (Harm::Freeze, 3 * SECOND),
            Fault::CutOff => (Harm::CutOff, 3 * SECOND),
            Fault::OneWayCut => (Harm::Deafen, 3 * SECOND),
            Fault::Starved => (Harm::Starve, 8 * SECOND),
            Fault::SlowDisk => (Harm::SlowSyncs, 8 * SECOND),
            Fault::Delayed => (Harm::Delay, 8 * SECOND),
            Fault::Lossy => (Harm::Loss, 8 * SECOND),
            _ => return None,
        })
    }

    /// What its cluster needs, as an argument for `up`.
    pub fn layout(self) -> Option<&'static str> {
        match self {
            Fault::ZoneLost => Some("--zones=3"),
            Fault::TwoKilled | Fault::PowerCut => Some("--replicas=5"),
            _ => None,
        }
    }

    pub fn needs_sandbox(self) -> bool {
        matches!(self, Fault::Random | Fault::Outages) || self.harm().is_some_and(|(harm, _)| harm.needs_sandbox())
    }

    /// The longest that it should take to play.
    pub fn length(self, machines: usize) -> Duration {
        match self {
            Fault::SecondRestart => 5 * SECOND,
            Fault::ZoneLost | Fault::TwoKilled => 13 * SECOND,
            Fault::PowerCut => 10 * SECOND,
            Fault::RollingRestart => 4 * SECOND * machines as u32 + 3 * SECOND,
            Fault::Emptied => REBUILD + 4 * SECOND,
            Fault::Random | Fault::Outages => RANDOM_FAULTS * RANDOM_GAP,
            _ => self.harm().map_or(Duration::ZERO, |(_, span)| span),
        }
    }

    pub async fn play(self, patient: &mut Patient<'_>, origin: Instant) -> Result<Record> {
        let hot_machine = hot_machine(patient).await?;
        let view = patient.cluster.client.view().await?;
        let led = view.shards.into_iter().filter(|it| it.leader.as_ref().is_some_and(|it| hot_machine.contains(it)));
        let led_by_the_dead = (self == Fault::Killed).then(|| led.map(|it| it.name).collect());
        let (mut record, began) = (Record { led_by_the_dead, ..Record::default() }, origin.elapsed());
        match self {
            Fault::SecondRestart => second_restart(patient, (&hot_machine, 2 * SECOND), origin, &mut record).await?,
            Fault::ZoneLost => {
                let zone = patient.zone_of(&hot_machine[0]);
                second_restart(patient, (&zone, 10 * SECOND), origin, &mut record).await?;
            }
            Fault::TwoKilled => {
                let follower = &patient.cluster.replicas(Workload::HOT_SHARD).await?[1];
                let both = [hot_machine, patient.machine_of(follower)].concat();
                second_restart(patient, (&both, 10 * SECOND), origin, &mut record).await?;
            }
            Fault::PowerCut => power_cut(patient, &hot_machine, origin, &mut record).await?,
            Fault::RollingRestart => {
                let mut command = Command::new(std::env::current_exe()?);
                command.args(["restart", "--rolling", "--dir"]).arg(&patient.cluster.target.dir);
                tokio::task::spawn_blocking(move || run_tool(&mut command)).await??;
            }
            Fault::Emptied => {
                patient.suffer(Harm::Empty, &hot_machine, Duration::ZERO).await?;
                record.note(&hot_machine, began..origin.elapsed());
                // For its first second, a view may not know of a restart.
                sleep(SECOND).await;
                let whole = timeout(REBUILD, patient.cluster.client.await_view(ClusterView::is_healthy)).await;
                record.rebuilt_in = (whole == Ok(true)).then(|| origin.elapsed() - began);
            }
            Fault::Random => random(patient, &Harm::KEEPING_DATA, origin, &mut record).await?,
            Fault::Outages => random(patient, &Harm::OUTAGES, origin, &mut record).await?,
            _ => {
                let (harm, span) = self.harm().expect("the others are single faults");
                patient.suffer(harm, &hot_machine, span).await?;
                record.note(&hot_machine, began..origin.elapsed());
            }
        }
        Ok(Record { span: began..origin.elapsed(), ..record })
    }
}

impl Record {
    fn note(&mut self, nodes: &[String], span: Range<Duration>) {
        self.victims.extend(nodes.iter().map(|node| (node.clone(), span.clone())));
    }
}

async fn hot_machine(patient: &Patient<'_>) -> Result<Vec<String>> {
    Ok(patient.machine_of(&patient.cluster.replicas(Workload::HOT_SHARD).await?[0]))
}

async fn second_restart(
    patient: &mut Patient<'_>,
    (first, gap): (&[String], Duration),
    origin: Instant,
    record: &mut Record,
) -> Result<()> {
    let began = origin.elapsed();
    patient.cluster.kill(first).await;
    sleep(gap).await;
    let second = hot_machine(patient).await?;
    record.deaths = vec![began, origin.elapsed()];
    patient.cluster.kill(&second).await;
    let dead = *record.second_death.insert(origin.elapsed());
    patient.cluster.restart(&second)?;
    record.note(&second, dead..dead);
    sleep(3 * SECOND).await;
    patient.cluster.restart(first)?;
    record.note(first, began..origin.elapsed());
    Ok(())
}

async fn power_cut(patient: &mut Patient<'_>, lost: &[String], origin: Instant, record: &mut Record) -> Result<()> {
    let mut nodes = Vec::from_iter(patient.cluster.nodes().iter().map(|node| node.name.clone()));
    let began = *record.second_death.insert(origin.elapsed());
    patient.cluster.kill(&nodes).await;
    nodes.retain(|node| !lost.contains(node));
    patient.cluster.restart(&nodes)?;
    sleep(10 * SECOND).await;
    patient.cluster.restart(lost)?;
    record.note(lost, began..origin.elapsed());
    Ok(())
}

/// Every run has the same faults, so that runs can be compared. But two empty disks could stop a shard for good, so a
/// node is only killed while some replica is still catching up.
async fn random(patient: &mut Patient<'_>, harms: &[Harm], origin: Instant, record: &mut Record) -> Result<()> {
    let (mut dice, start) = (fastrand::Rng::with_seed(1), Instant::now());
    for number in 1..=RANDOM_FAULTS {
        let (mut harm, span) = (harms[dice.usize(..harms.len())], SECOND + 2 * SECOND.mul_f64(dice.f64()));
        if harm == Harm::Empty && !patient.cluster.client.glance().await.is_some_and(|view| view.is_healthy()) {
            harm = Harm::Kill;
        }
        record.emptied += usize::from(harm == Harm::Empty);
        let nodes = patient.cluster.nodes();
        let (machine, began) = (patient.machine_of(&nodes[dice.usize(..nodes.len())].name), origin.elapsed());
        patient.suffer(harm, &machine, span).await?;
        record.note(&machine, began..origin.elapsed());
        sleep_until((start + number * RANDOM_GAP).into()).await;
    }
    Ok(())
}
