//! A generated application on shards that do only a little in each turn.

use tidewater_protocol::{Application, Layout, Request};
use tidewater_simulator::{Cluster, Dice, Endings, Violation, Workload, generated::Generated};

pub struct ShortTurns(Generated);

impl Workload for ShortTurns {
    const HAS_SHORT_TURNS: bool = true;

    fn new(dice: &mut Dice) -> ShortTurns {
        ShortTurns(Generated::new(dice))
    }

    fn application(&self) -> Application {
        self.0.application()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        self.0.next_request(dice, layout)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        self.0.audit(cluster, endings)
    }
}
