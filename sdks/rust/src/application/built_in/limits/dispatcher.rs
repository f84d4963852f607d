//! The workflow that serves one [`queue`](super::queue) while runs wait in it. A handler has no timer and can send nothing.
//!
//! It never waits for one message before it sends the next, so a run whose shard is away holds up no other. That is also why it
//! hands over to a new run when its journal is long: `continue_as` would wait for all of them.

use std::{collections::BTreeMap, future::poll_fn, task::Poll, time::Duration};

use super::queue::{Address, Answer, Operation, Work};
use crate::{
    Failure, Flow, HandlerId, Hop, StepId, Workflow,
    application::{
        BUILT_IN_SERVICE,
        built_in::message::{DELIVER, Envelope, RunMessage, WAKE},
        failure::decode_result,
        route::{InputType, Target},
    },
    value::Reader,
};

/// Its id is its queue's key, a `#`, and the step that appointed it.
#[doc(hidden)]
pub const DISPATCHER: Workflow<(), ()> = Workflow::new(BUILT_IN_SERVICE, "dispatcher");

/// Of its journal's lines and waits. Each waking from the store replays them all.
const MOST_EVENTS: usize = 1_000;

pub(super) async fn dispatch(flow: Flow, (): ()) -> Result<(), Failure> {
    let (key, _) = flow.id().rsplit_once('#').expect("the queue has made the id");
    let mut messages = Messages { flow: &flow, under_way: BTreeMap::new(), gone: vec![] };
    loop {
        let hands_over = flow.exchange().usage.events() > MOST_EVENTS;
        let position =
            flow.tell_queue(key, &Operation::Dispatch { gone: std::mem::take(&mut messages.gone), hands_over });
        let answer: Answer = decode_result(&flow.result(position).await.outcome?, position, None);
        let Some(Work { grants, probes, pause }) = answer.work else { return Ok(()) };
        grants.into_iter().for_each(|(ticket, to)| messages.send(ticket, &to, RunMessage::Permit(ticket)));
        probes.into_iter().for_each(|(ticket, to)| messages.send(ticket, &to, RunMessage::Probe(Some(ticket.run))));
        if pause > 0 {
            let news = flow.race(messages.until_one_is_gone(), flow.signal(&WAKE));
            flow.race(news, flow.pause_regardless(Duration::from_micros(pause))).await;
        }
    }
}

impl Address {
    /// The step that takes this message there, and its input.
    pub(in crate::application) fn step_for(&self, message: RunMessage) -> (Target, bytes::Bytes) {
        let hop = Hop { handler: DELIVER.id(), shard: self.root, slot: self.slot, service: Default::default() };
        let target = Target::new(hop, &self.id, InputType::Step(Reader::of::<Envelope>()));
        (target, Envelope::encode(HandlerId(self.workflow), &self.id, message))
    }
}

struct Messages<'a> {
    flow: &'a Flow,
    /// The position of the step that is under way for each ticket, and whether it is a probe.
    under_way: BTreeMap<StepId, (u32, bool)>,
    /// The tickets whose runs have turned out to be over, each with whether it had got its permit.
    gone: Vec<(StepId, bool)>,
}

impl Messages<'_> {
    fn send(&mut self, ticket: StepId, to: &Address, message: RunMessage) {
        self.under_way.entry(ticket).or_insert_with(|| {
            let is_probe = matches!(message, RunMessage::Probe(_));
            let (target, input) = to.step_for(message);
            (self.flow.accounted_for().send(&target, input), is_probe)
        });
    }

    async fn until_one_is_gone(&mut self) {
        poll_fn(|context| {
            self.under_way.retain(|&ticket, &mut (position, is_probe)| {
                let Poll::Ready(result) = self.flow.poll_result(position, context) else { return true };
                self.gone
                    .extend(result.outcome.is_ok_and(|is_there| is_there == "false").then_some((ticket, is_probe)));
                false
            });
            if self.gone.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await
    }
}
