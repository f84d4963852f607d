//! The way from a node to the world outside, and back.

use std::{
    pin::pin,
    task::{Context, Poll, Waker},
};

use tidewater_protocol::{Input, MILLISECOND, Micros, NodeId, OutsideCall, SECOND, Unclear};

use super::{BootId, Cluster, Due};
use crate::Observation;

/// How long a caller waits for an answer that never comes.
const GIVE_UP_AFTER: Micros = 400 * MILLISECOND;

/// The latest that a call arrives after its caller has given up on it.
const LATEST_CALL: Micros = 3 * SECOND;

pub(super) struct CallUnderWay {
    call: OutsideCall,
    pub from: NodeId,
    /// Who waits for the answer, and under which ticket.
    caller: Option<(BootId, u64)>,
    left: Micros,
}

impl CallUnderWay {
    /// No node waits for its answer.
    pub fn unawaited(call: OutsideCall, from: NodeId, left: Micros) -> CallUnderWay {
        CallUnderWay { call, from, caller: None, left }
    }

    /// When it passes its time limit.
    pub fn dropped_at(&self) -> Micros {
        self.left.saturating_add(self.call.time_limit.as_micros().try_into().unwrap_or(Micros::MAX))
    }
}

pub(super) fn answer_at_once<T>(answering: impl Future<Output = T>) -> T {
    let Poll::Ready(answer) = pin!(answering).poll(&mut Context::from_waker(Waker::noop())) else {
        panic!("a simulated outside must answer at once; the simulator adds the delays");
    };
    answer
}

impl Cluster {
    /// Stops the node's outside calls just short of leaving, as if it had been paused there. They leave when they are
    /// released, even if the node has died since.
    pub fn hold_outside_calls(&mut self, node: NodeId) {
        self.host_mut(node).held_calls.get_or_insert_default();
    }

    /// Lets the held calls leave, and holds no more.
    pub fn release_outside_calls(&mut self, node: NodeId) {
        self.release_workers_calls(node);
        for call in self.host_mut(node).held_calls.take().unwrap_or_default() {
            self.agenda.add(self.now, Due::OutsideArrival(call));
        }
    }

    pub(crate) fn await_late_outside_calls(&mut self) {
        self.run_for(self.last_late_call.saturating_sub(self.now));
    }

    pub(super) fn call_outside(&mut self, boot_id: BootId, ticket: u64, call: OutsideCall) {
        let awaited = CallUnderWay { call, from: boot_id.node, caller: Some((boot_id, ticket)), left: self.now };
        if let Some(held) = &mut self.host_mut(boot_id.node).held_calls {
            held.push(awaited);
        } else if self.dice.chance(self.conditions.outside_trouble) {
            let timeout = self.draw_timeout_of_call();
            self.give_after(
                timeout,
                boot_id.node,
                Input::OutsideAnswered { ticket, answer: Ok(Err(Unclear::because("timed out"))) },
            );
            self.lose_or_delay(awaited);
        } else {
            let at = self.now + self.dice.within(1..=self.conditions.outside_time);
            self.agenda.add(at, Due::OutsideArrival(awaited));
        }
    }

    pub(super) fn draw_timeout_of_call(&mut self) -> Micros {
        self.dice.magnitude(100..=GIVE_UP_AFTER)
    }

    /// For a call whose caller gives up on it.
    pub(super) fn lose_or_delay(&mut self, call: CallUnderWay) {
        if self.dice.chance(0.7) {
            let at = self.now + self.dice.magnitude(100..=LATEST_CALL);
            self.last_late_call = self.last_late_call.max(at);
            self.agenda.add(at, Due::OutsideArrival(CallUnderWay { caller: None, ..call }));
        }
    }

    pub(super) fn note_arrival(&mut self, arrived: &CallUnderWay) {
        self.observe(arrived.from, Observation::ReachedOutside(arrived.call.step));
    }

    pub(super) fn arrive_outside(&mut self, arrived: CallUnderWay) {
        self.note_arrival(&arrived);
        let (dropped_at, caller, time_limit) = (arrived.dropped_at(), arrived.caller, arrived.call.time_limit);
        let answer = answer_at_once(self.application.code().call_outside(arrived.call));
        let items = tidewater_protocol::take_emitted();
        if let Some((boot_id, ticket)) = caller {
            let at = self.outside_done_at() + self.dice.within(1..=self.conditions.outside_time);
            let (at, answer) = if at <= dropped_at {
                (at, answer)
            } else {
                (dropped_at.max(self.now), Ok(Err(Unclear::after(time_limit))))
            };
            let (count, now) = (items.len() as Micros, self.now);
            for (place, item) in (0..).zip(items) {
                let emitted = Input::OutsideEmitted { ticket, items: vec![item] };
                self.agenda.add(now + (at - now) * place / count, Due::Input(boot_id, emitted));
            }
            self.agenda.add(at, Due::Input(boot_id, Input::OutsideAnswered { ticket, answer }));
        }
    }
}
