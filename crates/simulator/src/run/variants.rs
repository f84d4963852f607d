//! A workload under harder conditions than its own.

use std::time::Duration;

use tidewater_protocol::{Application, Layout, Request, Response};

use crate::{Cluster, Dice, Endings, Violation, Workload};

/// The workload, on a cluster that changes its shape.
pub type Reshaped<W> = Variant<W, true, false>;

/// The workload, with so little room in a turn that its runs queue to be replayed.
pub type ShortTurns<W> = Variant<W, false, true>;

/// The workload, with an operator who overrides shards whether they need it or not.
pub type Overridden<W> = Variant<W, false, false, true>;

/// The workload, with faults that are left in place wherever each shard has a quorum.
pub type NeverMended<W> = Variant<W, false, false, false, true>;

/// The workload, with one shard that is always on the move, mostly within a machine, and with faults at every step.
pub type Moving<W> = Variant<W, false, false, false, false, true>;

/// The workload, on machines in zones that are some way apart and fail as a whole.
pub type Zoned<W> = Variant<W, false, false, false, false, false, true>;

/// The workload, with five replicas of the coordinator and mostly of every shard.
pub type FiveReplicas<W> = Variant<W, false, false, false, false, false, false, true>;

/// The workload, on a cluster that logs its chains once, and with faults that aim at that.
pub type LoggedOnce<W> = Variant<W, false, false, false, false, false, false, false, true>;

/// The workload, with followers that take their leaders' checkpoints in place of applying entries.
pub type LogOnlyFollowers<W> = Variant<W, false, false, false, false, false, false, false, false, true>;

/// Adds to the conditions that `W` asks for.
pub struct Variant<
    W,
    const RESHAPES: bool,
    const SHORTENS: bool,
    const OVERRIDES: bool = false,
    const LASTS: bool = false,
    const MOVES: bool = false,
    const ZONES: bool = false,
    const FIVE: bool = false,
    const ONCE: bool = false,
    const LOG_ONLY: bool = false,
>(W);

impl<
    W: Workload,
    const RESHAPES: bool,
    const SHORTENS: bool,
    const OVERRIDES: bool,
    const LASTS: bool,
    const MOVES: bool,
    const ZONES: bool,
    const FIVE: bool,
    const ONCE: bool,
    const LOG_ONLY: bool,
> Workload for Variant<W, RESHAPES, SHORTENS, OVERRIDES, LASTS, MOVES, ZONES, FIVE, ONCE, LOG_ONLY>
{
    const IS_OVERRIDDEN: bool = OVERRIDES || W::IS_OVERRIDDEN;
    const HAS_LASTING_FAULTS: bool = LASTS || W::HAS_LASTING_FAULTS;
    const RUNS_IN_WORKERS: bool = W::RUNS_IN_WORKERS;
    const FAILS_ON_DEFECTS: bool = W::FAILS_ON_DEFECTS;
    const HAS_ZONES: bool = ZONES || W::HAS_ZONES;
    const HAS_FIVE_REPLICAS: bool = FIVE || W::HAS_FIVE_REPLICAS;
    const LOGS_ONCE: bool = ONCE || W::LOGS_ONCE;
    const HAS_LOG_ONLY_FOLLOWERS: bool = LOG_ONLY || W::HAS_LOG_ONLY_FOLLOWERS;
    const IS_MOVING: bool = MOVES || W::IS_MOVING;
    const IS_RESHAPED: bool = RESHAPES || W::IS_RESHAPED;
    const HAS_SHORT_TURNS: bool = SHORTENS || W::HAS_SHORT_TURNS;

    fn new(dice: &mut Dice) -> Self {
        Variant(if RESHAPES { W::splittable(dice) } else { W::new(dice) })
    }

    fn application(&self) -> Application {
        self.0.application()
    }

    fn next_build(&self) -> Option<Application> {
        self.0.next_build()
    }

    fn preparations(&mut self, dice: &mut Dice, layout: &Layout) -> Vec<Request> {
        self.0.preparations(dice, layout)
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        self.0.next_request(dice, layout)
    }

    fn follow_up(&mut self, exchange: (&Request, &Response), cluster: &mut Cluster, dice: &mut Dice) -> Vec<Request> {
        self.0.follow_up(exchange, cluster, dice)
    }

    fn longest_sleep(&self) -> Duration {
        self.0.longest_sleep()
    }

    fn wind_down(&self, cluster: &mut Cluster) -> Result<(), Violation> {
        self.0.wind_down(cluster)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        self.0.audit(cluster, endings)
    }
}
