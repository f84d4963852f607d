//! Part of promise 5: a read that writes nothing is let go only if no later leader had begun to serve when it was made.

use rustc_hash::FxHashMap;
use tidewater_protocol::{Event, Trace};

use super::{demand, evidence::Evidence};
use crate::Observation;

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    let (mut newest_leaders, mut stale_reads) = (FxHashMap::default(), FxHashMap::default());
    for (moment, sighting) in evidence.history.iter().enumerate() {
        match sighting.observation {
            Observation::Reported(Event::Leading { shard, incarnation }) => {
                _ = newest_leaders.insert(shard, incarnation)
            }
            Observation::Reported(Event::Trace(Trace::Read { open, round }))
                if newest_leaders.get(&open.shard) > Some(&open.incarnation) =>
            {
                stale_reads.entry((open, round)).or_insert(moment);
            }
            Observation::Reported(Event::Trace(Trace::ReadConfirmed { open, round })) => {
                let made = stale_reads.get(&(open, round)).map(|&made| evidence.when(made));
                demand!(made.is_none(), "the leader of {open:?} had been replaced when it read, at {made:?}");
            }
            _ => {}
        }
    }
    Ok(())
}
