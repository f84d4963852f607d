//! The runs that wait for a worker, and the requests that workers have of them.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, sync::Arc};

use crate::{Catalog, RunId, application::proxy::Terms, workers::Ticket};

#[derive(Default)]
pub struct Activations {
    /// The tickets of executions that have been dropped, whose workers have yet to be told.
    pub(super) ended: Rc<RefCell<Vec<Ticket>>>,
    /// The runs whose activations wait for a place in the thread's queue, and for any worker to connect.
    pub(super) without_room: BTreeSet<RunId>,
    pub(super) without_worker: BTreeSet<RunId>,
    /// The runs that are paused until a worker connects or the catalog changes.
    pub(super) paused: BTreeSet<RunId>,
    /// The catalog that those were last tried with, unless a worker has connected since.
    pub(super) tried_with: Option<Arc<Catalog>>,
}

impl Activations {
    pub fn lacks_worker(&self, id: RunId) -> bool {
        self.without_worker.contains(&id)
    }

    pub fn forget(&mut self, id: RunId) {
        self.without_worker.remove(&id);
    }

    /// The runs that wait for a worker, and are in no queue of the thread's.
    pub fn waiting(&self) -> usize {
        self.without_worker.len() + self.without_room.len()
    }
}

/// An execution's request to a worker, and then that worker's copy of the run. Dropping it has the worker forget the run.
pub struct AtWorker {
    pub(super) ticket: Ticket,
    /// Those of the request, until it is answered.
    pub(super) terms: Option<Terms>,
    pub(super) ended: Rc<RefCell<Vec<Ticket>>>,
}

impl Drop for AtWorker {
    fn drop(&mut self) {
        self.ended.borrow_mut().push(self.ticket);
    }
}
