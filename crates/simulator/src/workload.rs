//! What an application supplies in order to be simulated.

use std::{collections::BTreeMap, time::Duration};

use tidewater_protocol::{Application, Layout, Outcome, Request, Response};

use crate::{Cluster, Dice, Violation};

/// The outcome of every workflow that ran, by its id.
pub type Endings = BTreeMap<String, Outcome>;

/// An application and its clients. It must take all its chances from the dice that it is given.
pub trait Workload {
    /// Set by [`Reshaped`](crate::Reshaped).
    const IS_RESHAPED: bool = false;

    /// Whether a turn has room for so little that runs queue to be replayed, as otherwise only thousands would.
    const HAS_SHORT_TURNS: bool = false;
    /// Whether an operator overrides shards at random, and after an outage. No member then gets a bad disk.
    const IS_OVERRIDDEN: bool = false;

    /// Set by [`NeverMended`](crate::NeverMended).
    const HAS_LASTING_FAULTS: bool = false;

    /// Set by [`Zoned`](crate::Zoned).
    const HAS_ZONES: bool = false;

    /// Set by [`FiveReplicas`](crate::FiveReplicas).
    const HAS_FIVE_REPLICAS: bool = false;

    /// Set by [`LogOnlyFollowers`](crate::LogOnlyFollowers).
    const HAS_LOG_ONLY_FOLLOWERS: bool = false;

    /// Set by [`Moving`](crate::Moving).
    const IS_MOVING: bool = false;

    /// Set by [`LoggedOnce`](crate::LoggedOnce).
    const LOGS_ONCE: bool = false;

    /// Whether a [sweep](crate::sweep()) also runs a share of its seeds with the services in workers.
    const RUNS_IN_WORKERS: bool = false;

    /// Whether a defect fails its step, as under `up --fail-on-defect`. Otherwise it pauses its run.
    const FAILS_ON_DEFECTS: bool = false;

    /// Called once for each seed.
    fn new(dice: &mut Dice) -> Self;

    /// One with enough keys that a split moves some of them.
    fn splittable(dice: &mut Dice) -> Self
    where
        Self: Sized,
    {
        Self::new(dice)
    }

    /// Its outsides must answer without waiting. The simulator delays and loses their calls and answers.
    fn application(&self) -> Application;

    /// A later build with the same services. Nodes then restart into either, and workflows may pause meanwhile.
    fn next_build(&self) -> Option<Application> {
        None
    }

    /// Requests that are answered, one after another, before any other is sent.
    fn preparations(&mut self, _dice: &mut Dice, _layout: &Layout) -> Vec<Request> {
        vec![]
    }

    /// Workflows need ids of their own, even if they are of different kinds.
    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request;

    /// What to send within a second of a request's last response, as a client or an operator would. It must come to an end.
    fn follow_up(
        &mut self,
        _exchange: (&Request, &Response),
        _cluster: &mut Cluster,
        _dice: &mut Dice,
    ) -> Vec<Request> {
        vec![]
    }

    /// How long a workflow may sleep in all, if that is more than a few seconds. It is waited out after the faults.
    fn longest_sleep(&self) -> Duration {
        Duration::ZERO
    }

    /// Stops whatever would go on for ever, such as a schedule, once every fault is mended.
    fn wind_down(&self, _cluster: &mut Cluster) -> Result<(), Violation> {
        Ok(())
    }

    /// Checks the application's own rules, once every fault is mended and every workflow has ended.
    /// The answers to whatever it asks the cluster are checked like any others.
    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation>;
}
