//! Stopping without loss: the node hands over what it leads, and answers the clients that it has taken in.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use tidewater_protocol::{Input, MILLISECOND, Micros, NodeId, SECOND};

use super::{Driver, Frame};

/// So long after its last outside call has ended, and some flushes more, the node stops anyway. That is no worse than a
/// crash. Each call has a time limit of its own.
const TIMEOUT: Micros = 4 * SECOND;
const TIMEOUT_FLUSHES: u64 = 12;
/// A wait for a run could outlast that, so the waits that are still open so long after the ingress closes are ended.
const WAITS_END_AFTER: Micros = 2_500 * MILLISECOND;
/// A younger request, and some flushes more, is left alone. It may be a route's question whether the run that it has waited
/// for exists.
const SHORTEST_WAIT: Micros = SECOND;
/// Until word of the new leaders has spread, this node passes on what is sent to the old ones.
const LINGER: Micros = 100 * MILLISECOND;

/// What the process should do, now that its node has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    Stop,
    /// Run its program again, which may be a new build by now.
    Restart,
}

pub struct Leaving {
    notice_ends: Micros,
    has_closed_ingress: bool,
    waits_end: Option<Micros>,
    /// When it last led something.
    led: Micros,
}

impl Driver<'_> {
    /// Does nothing to a process that has started since the order was given, so an order can be repeated.
    pub(super) fn restart(&mut self, now: Micros, node: NodeId, started: u64) {
        if node != self.host.config.id {
            self.send(node, &Frame::Restart { started });
        } else if started == self.host.counters.started_micros {
            self.host.is_restarting = true;
            self.begin_leaving(now);
        }
    }

    fn begin_leaving(&mut self, now: Micros) {
        if self.leaving.is_none() {
            tracing::info!("handing over, in order to stop");
            let stop = &self.host.config.stop;
            let gives_notice = !stop.is_without_notice.load(SeqCst) && !self.host.is_ingress_closed();
            let notice_ends = now + if gives_notice { stop.notice.as_micros() as Micros } else { 0 };
            self.leaving = Some(Leaving { notice_ends, has_closed_ingress: false, waits_end: None, led: now });
            self.host.handle.0.is_leaving.store(true, Relaxed);
            self.give(now, Input::Leave);
        }
    }

    pub(super) fn has_left(&mut self) -> bool {
        if self.leaving.is_none() && !self.host.config.stop.is_asked.load(SeqCst) {
            return false;
        }
        let now = self.host.clock.now();
        self.begin_leaving(now);
        let Some(leaving) = &mut self.leaving else { return false };
        if !self.host.mailboxes().iter().all(|it| it.progress.has_handed_over.load(Relaxed)) {
            leaving.led = now;
        }
        let calling = self.host.mailboxes().iter().map(|it| it.progress.last_calling.load(Relaxed));
        let busy_until = calling.fold(leaving.notice_ends, Micros::max);
        // In a restart, new connections wait for the next process. So they are served for as long as calls hold this one up.
        let closes = if self.host.is_restarting { busy_until + LINGER } else { leaving.notice_ends };
        if now >= closes && !std::mem::replace(&mut leaving.has_closed_ingress, true) {
            self.host.close_ingress();
            leaving.waits_end = Some(now + WAITS_END_AFTER + TIMEOUT_FLUSHES / 2 * self.host.config.settings.flush);
        }
        if let Some(end) = leaving.waits_end.as_mut().filter(|end| now >= **end) {
            *end = now + SHORTEST_WAIT / 10;
            let shortest = SHORTEST_WAIT + TIMEOUT_FLUSHES / 4 * self.host.config.settings.flush;
            self.host.handle.end_waits(std::time::Duration::from_micros(shortest));
        }
        if now >= busy_until + TIMEOUT + TIMEOUT_FLUSHES * self.host.config.settings.flush {
            tracing::warn!(still_leads = leaving.led == now, "stopping, though the handover is not complete");
            return true;
        }
        now - leaving.led >= LINGER && self.host.is_ingress_closed()
    }
}
