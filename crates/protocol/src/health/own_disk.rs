//! Whether this node's disk is slow by itself. To its peers it also seems so when slow code keeps the thread that would
//! see a flush end. So here a flush is timed only while that thread is running.

use std::ops::Range;

use crate::Micros;

#[derive(Default)]
pub struct OwnDisk {
    /// One flush at a time, with how long it has been waited for.
    timed: Option<(u64, Micros)>,
}

impl OwnDisk {
    /// For each round of pings, with the time since the last for which the node ran. Gives the wait so far.
    pub fn waited(&mut self, in_flight: Range<u64>, time: Micros) -> Micros {
        let going_on = self.timed.filter(|(number, _)| in_flight.contains(number));
        self.timed =
            going_on.map(|(number, wait)| (number, wait + time)).or(in_flight.last().map(|newest| (newest, 0)));
        self.timed.map_or(0, |(_, wait)| wait)
    }
}
