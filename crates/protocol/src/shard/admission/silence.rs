//! A circuit breaker: whether a shard has stopped answering one of its steps, and who goes to find out if it is back.

use crate::{HandlerId, Micros, Settings};

/// Probes stay until their shard is back. So they are at least this part of the silence apart, or they would fill the home.
const PROBES_IN_A_SILENCE: Micros = 256;

#[derive(Default)]
pub struct Silence {
    /// When a chain last came back through it, and when a later one became overdue.
    heard: Micros,
    pub since: Option<Micros>,
    probes: Vec<Probe>,
}

/// The last run of one workflow that went to find out.
struct Probe {
    workflow: HandlerId,
    sent: Micros,
    silent_on_its_route: usize,
}

impl Silence {
    pub fn hear(&mut self, now: Micros) {
        (self.heard, self.since) = (now, None);
    }

    /// A chain that was `sent` this way is overdue. Says whether none has come back since.
    pub fn miss(&mut self, sent: Micros, now: Micros) -> bool {
        self.since = self.since.or((self.heard <= sent).then_some(now));
        self.since.is_some()
    }

    pub fn length(&self, now: Micros) -> Micros {
        self.since.map_or(0, |since| now - since)
    }

    /// Whether one more run should find out. A run may never tell, if others on its route are `silent` too. So it does
    /// not use up the turn of one that needs fewer, or is of another workflow.
    pub fn take_probe(&mut self, workflow: HandlerId, silent: usize, settings: &Settings, now: Micros) -> bool {
        let apart = settings.resend_after().max(self.length(now) / PROBES_IN_A_SILENCE);
        self.probes.retain(|probe| now - probe.sent < apart);
        let is_due = !self.probes.iter().any(|it| it.workflow == workflow && it.silent_on_its_route <= silent);
        self.probes.extend(is_due.then_some(Probe { workflow, sent: now, silent_on_its_route: silent }));
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SECOND, Workflow};

    static BUY: Workflow<(), ()> = Workflow::new("shop", "buy");

    #[test]
    fn a_week_of_probes_does_not_fill_a_home() {
        let (mut silence, settings) = (Silence::default(), Settings::default());
        silence.miss(0, 0);
        let week = (0..7 * 24 * 3_600).map(|second| second * SECOND);
        let probes = week.filter(|&now| silence.take_probe(BUY.id, 1, &settings, now)).count();
        assert!((1_000..settings.live_runs / 10).contains(&probes), "{probes}");
    }
}
