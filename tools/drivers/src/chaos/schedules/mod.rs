//! The fault schedules. Each harms a cluster under load, says what it expects meanwhile, and mends what it broke.

mod cuts;
mod disks;
mod gateway;
mod processes;

pub use self::disks::empty as empty_disk;
use std::fmt;

use anyhow::{Context, Result};
use clap::ValueEnum;

use super::{
    sandbox::{Sandbox, SmallDisk},
    stage::Stage,
};
use crate::workload::Workload;

const HOT: &str = Workload::HOT_SHARD;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Schedule {
    /// Kill the leader of the hot seat-hold shard, then of a checkout shard, then of the payment shard
    KillLeader,
    /// Kill all three replicas of the hot shard at once, so that its unsaved work is lost
    KillShard,
    /// Kill one machine of twelve, again and again, so that the work that it has not sent to its followers is lost
    KillMachine,
    /// Kill three machines of twelve that replicate one another, so that all their shards' unsaved work is lost
    KillCopyset,
    /// Lose the hot shard's work, and kill more nodes while that is being rolled back
    KillDuringRecovery,
    /// With `--log-once`: kill the hot shard and the payment shard that carries its steps, in each order and in mid-rescue
    KillCarrier,
    /// Kill all the coordinators, and then a leader while they are down
    KillCoordinators,
    /// Kill every node at once
    KillEverything,
    /// Stop the payment leader until it has been replaced, and wake it
    PausePayment,
    /// Stop a checkout leader until it has been replaced, and wake it
    PauseCheckout,
    /// Cut one machine off from the others, but not from clients or the gateway
    CutMachine,
    /// Cut the hot leader off from its followers alone, so that it passes on work that it cannot save
    CutLeader,
    /// Cut single links between machines, both ways and one way, and make one lose packets. Clients must hardly notice
    CutLink,
    /// Restart a machine with empty data folders: by itself, and as half of a majority that is behind
    EmptyDisk,
    /// The same, with older copies of its data folders
    OldDisk,
    /// The same, with the end of each of its logs garbled
    CorruptTail,
    /// The same, with the middle of each of its logs garbled
    CorruptMiddle,
    /// Fill the hot leader's disk
    FullDisk,
    /// Make the gateway slow, sometimes past the caller's patience
    SlowGateway,
    /// Make the gateway answer 500 and drop connections, before and after it takes a charge
    FailingGateway,
    /// Make the gateway take calls and never answer
    SilentGateway,
    /// Leave a machine dead until its replicas are rebuilt elsewhere, then kill another
    ReplaceMachine,
    /// Leave one machine of three dead for ten seconds, then restart a second, and then both the others at once
    SecondRestart,
    /// The same with six machines in three zones, of which the leader zone is dead
    LoseZone,
    /// With five replicas: the same with two machines dead at once. Then a power cut, after which one stays away
    FiveReplicas,
}

impl Schedule {
    pub fn loses_work(self) -> bool {
        use Schedule::*;
        matches!(self, KillShard | KillMachine | KillCopyset | KillDuringRecovery | CutLeader)
    }

    pub fn harms_gateway(self) -> bool {
        matches!(self, Schedule::SlowGateway | Schedule::FailingGateway | Schedule::SilentGateway)
    }

    pub fn needs_sandbox(self) -> bool {
        matches!(self, Schedule::CutMachine | Schedule::CutLeader | Schedule::CutLink | Schedule::FullDisk)
    }

    /// Arguments for `up`. Most schedules run on the default of one node for each of three machines.
    pub fn layout(self) -> &'static str {
        match self {
            // Each seat-hold replica has its own process, so that the hot shard can fail alone.
            Schedule::KillShard | Schedule::KillDuringRecovery => {
                "--shards 1,checkout=2,seat-hold=2 --nodes seat-hold=6 --threads 2"
            }
            Schedule::KillCarrier => {
                "--shards 1,checkout=2,seat-hold=2 --nodes seat-hold=6,payment=3 --threads 2 --log-once"
            }
            // Many checkouts never touch the victims. With one flush at a time, a leader holds work back for long.
            Schedule::KillMachine => "--shards 4 --machines 12 --threads 2 --flush-depth 1",
            Schedule::KillCopyset => "--shards 4 --machines 12 --threads 2",
            // The coordinator has nodes of its own only if every service has.
            Schedule::KillCoordinators => "--shards 1,checkout=2,seat-hold=2 --nodes 3,seat-hold=6",
            Schedule::ReplaceMachine => "--shards 1,checkout=2,seat-hold=2 --machines 4 --replace-after-s 3",
            // A filter sees machines, not processes, so there are enough of them to leave the victims nearly alone.
            Schedule::CutLeader => "--shards 1,checkout=2,seat-hold=2 --nodes 3,seat-hold=6 --machines 36",
            // Two copysets, so that there are links which carry no pings.
            Schedule::CutLink => "--shards 2 --machines 6 --threads 2",
            Schedule::LoseZone => "--shards 1,checkout=2,seat-hold=2 --machines 6 --zones 3 --leader-zone z0",
            Schedule::FiveReplicas => "--shards 1,checkout=2,seat-hold=2 --replicas 5",
            _ => "--shards 1,checkout=2,seat-hold=2 --threads 2",
        }
    }

    /// Any disk that it mounted must stay until the books have been read.
    pub async fn play(self, stage: &mut Stage, sandbox: Option<&Sandbox>) -> Result<Vec<SmallDisk>> {
        gateway::keep_calls_in_flight(stage).await?;
        let sandbox = || sandbox.context("this schedule needs a sandbox");
        let played = match self {
            Schedule::KillLeader => processes::kill_leaders(stage).await,
            Schedule::KillShard => processes::kill_shard(stage).await,
            Schedule::KillMachine => processes::kill_machine(stage).await,
            Schedule::KillCopyset => processes::kill_copyset(stage).await,
            Schedule::KillDuringRecovery => processes::kill_during_recovery(stage).await,
            Schedule::KillCarrier => processes::kill_shard_and_carrier(stage).await,
            Schedule::KillCoordinators => processes::kill_coordinators(stage).await,
            Schedule::KillEverything => processes::kill_everything(stage).await,
            Schedule::PausePayment => processes::pause_leader(stage, "payment/0").await,
            Schedule::PauseCheckout => processes::pause_leader(stage, "checkout/0").await,
            Schedule::ReplaceMachine => processes::replace_machine(stage).await,
            Schedule::SecondRestart => processes::restart_beside_a_dead_machine(stage).await,
            Schedule::LoseZone => processes::restart_beside_a_dead_zone(stage).await,
            Schedule::FiveReplicas => processes::lose_two_of_five(stage).await,
            Schedule::CutMachine => cuts::cut_machine(stage, sandbox()?).await,
            Schedule::CutLeader => cuts::cut_leader(stage, sandbox()?).await,
            Schedule::CutLink => cuts::cut_link(stage, sandbox()?).await,
            Schedule::EmptyDisk => disks::restart_with(stage, "emptied", disks::empty).await,
            Schedule::OldDisk => disks::restart_with_old_copies(stage).await,
            Schedule::CorruptTail => disks::restart_with(stage, "garbled the log's tail in", disks::garble_tail).await,
            Schedule::CorruptMiddle => disks::restart_with(stage, "garbled the log in", disks::garble_middle).await,
            Schedule::FullDisk => return disks::fill(stage, sandbox()?).await,
            Schedule::SlowGateway => gateway::slow(stage).await,
            Schedule::FailingGateway => gateway::failing(stage).await,
            Schedule::SilentGateway => gateway::silent(stage).await,
        };
        played.map(|()| vec![])
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.to_possible_value().expect("none is skipped").get_name())
    }
}
