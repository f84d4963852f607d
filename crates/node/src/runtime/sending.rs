//! How a shard thread sends its messages to other nodes: it steers, encodes and writes them itself.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::{Class, Detours, Message, Micros, NodeId, Output, codec, message::LONGEST_WAIT};

use crate::{
    Counters, Handle,
    injected_faults::DelayLine,
    net::{frames::Frame, links::outlet::Outlet},
    runtime::mailbox::Progress,
};

pub struct Sending {
    outlet: Outlet,
    /// All threads share the node's routes.
    detours: Arc<Mutex<Detours>>,
    /// Zero if the detours may have outputs.
    detours_due: Micros,
    delayed: DelayLine<Message>,
    handle: Handle,
    /// Since the last write.
    counters: Counters,
    /// How long this thread's turns have lasted lately.
    pub usual_turn: Micros,
}

impl Sending {
    pub fn new(outlet: Outlet, detours: Arc<Mutex<Detours>>, handle: Handle) -> Sending {
        let (delayed, counters) = (DelayLine::new(), Counters::default());
        Sending { outlet, detours, detours_due: Micros::MAX, delayed, handle, counters, usual_turn: 0 }
    }

    /// Queues the message until the next [`write`](Self::write).
    pub fn send(&mut self, now: Micros, to: NodeId, message: Message) {
        if !Detours::may_steer(&message) {
            return self.send_directly(now, to, message);
        }
        self.counters.tag_bytes_sent += message.tag().map_or(0, codec::size) as u64;
        self.detours_due = 0;
        let steered = self.detours.lock().steer(to, message, self.handle.placement(), now);
        steered.into_iter().for_each(|(to, message)| self.send_directly(now, to, message));
    }

    /// The detours have received something.
    pub fn stir_detours(&mut self) {
        self.detours_due = 0;
    }

    /// Ends a turn, and says when to call it again at the latest. What the detours report goes to `for_main`.
    pub fn write(&mut self, now: Micros, progress: &Progress, mut for_main: impl FnMut(Output)) -> Micros {
        if now >= self.detours_due {
            let outputs: Vec<_> = {
                let mut detours = self.detours.lock();
                self.detours_due = detours.poll(self.handle.placement(), now);
                std::iter::from_fn(|| detours.next_output()).collect()
            };
            for output in outputs {
                match output {
                    Output::Send { to, message } => self.send_directly(now, to, message),
                    output => for_main(output),
                }
            }
        }
        while let Some((to, message)) = self.delayed.take_due(now) {
            self.outlet.add(now, to, |_| 0, (message.class(), &Frame::of(message)), &mut self.counters);
        }
        let due = self.outlet.write(now, &mut self.counters);
        progress.sent.take_from(&mut self.counters);
        due.min(self.detours_due).min(self.delayed.next_due())
    }

    fn send_directly(&mut self, now: Micros, to: NodeId, message: Message) {
        if self.delayed.is_in_use() {
            return self.delayed.hold(now, to, message);
        }
        let (class, may_wait, has_slack) = (message.class(), message.may_wait(), message.has_slack());
        // How long after its link's last write it goes at the latest. Probes ignore the gap, or they would measure it.
        let lull = |gap: Micros| match class {
            _ if may_wait => LONGEST_WAIT,
            _ if has_slack => slack_for(self.usual_turn).max(gap),
            Class::Work => gap,
            _ => 0,
        };
        self.outlet.add(now, to, lull, (class, &Frame::of(message)), &mut self.counters);
    }
}

/// How long a message with slack may wait for a write. Writes are much of a busy turn, so the longer the turns are, the
/// more the chains gain from fewer of them. While turns are short, waiting gains nothing.
fn slack_for(usual_turn: Micros) -> Micros {
    const SHORT_TURN: Micros = 150;
    (4 * usual_turn.saturating_sub(SHORT_TURN)).min(LONGEST_WAIT)
}
