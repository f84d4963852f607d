//! Shards that do only a little in each turn.

use std::time::Duration;

use tidewater_protocol::{Application, Layout, Request};

use crate::{Cluster, Dice, Endings, Violation, Workload};

/// The workload, with so little room in a turn that its runs queue to be replayed.
pub struct ShortTurns<W>(W);

impl<W: Workload> Workload for ShortTurns<W> {
    const IS_RESHAPED: bool = W::IS_RESHAPED;
    const HAS_SHORT_TURNS: bool = true;

    fn new(dice: &mut Dice) -> Self {
        ShortTurns(W::new(dice))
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

    fn longest_sleep(&self) -> Duration {
        self.0.longest_sleep()
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        self.0.audit(cluster, endings)
    }
}
