//! Clients that send the workload's requests to any node, and send them again until they are answered.

use tidewater_protocol::{MILLISECOND, Request, Response, SECOND, ShardRequest, Until};

use super::{Plan, Run};
use crate::{Ticket, Workload};

impl<W: Workload> Run<W> {
    pub(super) fn send_new_request(&mut self) {
        let request = self.workload.next_request(&mut self.dice, self.cluster.layout());
        if let Request::Shard(shard, ShardRequest::Start { workflow, id, .. }) = &request {
            // Someone else sends the same request, or asks how it is going.
            let until = self.dice.pick(&[Until::Accepted, Until::Ended]);
            let look = Request::Shard(*shard, ShardRequest::Look { workflow: *workflow, id: id.clone(), until });
            for echo in [request.clone(), look] {
                if self.dice.chance(0.2) {
                    let delay = self.dice.magnitude(10..=2 * SECOND);
                    self.plan(delay, Plan::Send(echo));
                }
            }
        }
        self.send(request);
    }

    pub(super) fn send(&mut self, request: Request) {
        let node = self.dice.pick(&self.cluster.nodes());
        let ticket = self.cluster.submit(node, request.clone());
        self.unanswered.insert(ticket, request);
    }

    /// A few clients give up, so that some workflows are left with nobody waiting for them.
    pub(super) fn take_response(&mut self, ticket: Ticket, response: &Response) {
        let Some(request) = self.unanswered.remove(&ticket) else { return };
        if matches!(response, Response::Unavailable(_)) && self.dice.chance(0.9) {
            let delay = self.dice.magnitude(MILLISECOND..=SECOND);
            return self.plan(delay, Plan::Send(request));
        }
        for next in self.workload.follow_up((&request, response), &mut self.cluster, &mut self.dice) {
            let delay = self.dice.magnitude(10 * MILLISECOND..=SECOND);
            self.plan(delay, Plan::Send(next));
        }
    }
}
