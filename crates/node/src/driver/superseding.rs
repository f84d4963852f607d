//! Stepping down when another process has spoken for this node, as a copy of its machine does.

use tidewater_protocol::{Micros, SECOND};

use super::{Driver, Fault, Frame};
use crate::{
    Boots,
    net::links::{screening::Screen, stamps::Stamps},
    runtime::clock,
};

/// Two copies would oust each other in turn. So a process that is ousted again waits this long for a peer to dial it.
const WAIT_TO_BE_DIALLED: Micros = 60 * SECOND;

impl Driver<'_> {
    pub(super) fn stamp_links(&mut self, now: Micros) {
        let (config, mut links) = (&self.host.config, self.links.lock());
        // The nodes of a cluster on one host claim nothing, and are copied only together.
        if config.membership.tenancies.is_empty() {
            return;
        }
        links.screen_with(Screen {
            stamps: Stamps::for_new_boot(config.id, &config.membership.boots, clock::wall_time()),
            to_frame: |stamp| Frame::Stamp(Box::new(stamp)),
            stamp_in: |frame| if let Frame::Stamp(stamp) = frame { Some(*stamp.clone()) } else { None },
        });
        if self.host.times_superseded > 1 {
            links.hold_dials_until(now + WAIT_TO_BE_DIALLED);
        }
    }

    pub(super) fn take_boots(&mut self, known: Boots, is_superseded: bool) -> Result<(), Fault> {
        let membership = &mut self.host.config.membership;
        (membership.save_boots)(&known);
        membership.boots = known;
        self.host.times_superseded += u64::from(is_superseded);
        if is_superseded { Err(Fault::Superseded) } else { Ok(()) }
    }
}
