//! Gives the leader what workers send, unless it is handing over, when it may log nothing.

use super::Replica;
use crate::{
    context::Context,
    workers::{Kind, Origin, Reply, Ticket},
};

/// What a leader was not told during a handover. It needs to know only if the handover is given up.
#[derive(Default)]
pub struct Unheard {
    dropped: Vec<(Ticket, Origin)>,
    have_workers_changed: bool,
}

impl Replica {
    pub fn worker_replied(&mut self, ticket: Ticket, origin: Origin, reply: Reply, context: &mut Context) {
        self.past_calls.worker_replied(&origin, &reply);
        if self.leader().is_some() {
            self.with_leader(context, |leader, context| leader.worker_replied(ticket, origin, reply, context));
        } else if self.is_leading() && !matches!(reply, Reply::Restarted) {
            context.workers.release(ticket);
            self.unheard.dropped.push((ticket, origin));
        }
    }

    pub fn workers_changed(&mut self, is_new_worker: bool, context: &mut Context) {
        let told = self.with_leader(context, |leader, context| leader.workers_changed(is_new_worker, context));
        self.unheard.have_workers_changed |= told.is_none() && self.is_leading();
    }

    pub(super) fn tell_unheard(&mut self, context: &mut Context) {
        if self.leader().is_none() {
            return;
        }
        let Unheard { dropped, have_workers_changed } = std::mem::take(&mut self.unheard);
        for (ticket, origin) in dropped {
            let reply = match origin.kind {
                Kind::Call { .. } => Reply::Unknown("the answer came during a handover".into()),
                Kind::Step | Kind::Run => Reply::Returned,
            };
            self.worker_replied(ticket, origin, reply, context);
        }
        if have_workers_changed {
            self.workers_changed(true, context);
        }
    }
}
