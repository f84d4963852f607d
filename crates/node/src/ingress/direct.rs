//! Direct routes, which a connection runs itself, with no task for the request.
//!
//! A small `PUT` or `POST` that has arrived whole, on an authenticated connection, is offered to them first. If they decline,
//! it goes to the service like any other request. The memory budget learns of direct requests once a turn, by their count.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use hyper::{Method, Request, Response};

use super::{
    answer::Piece,
    budget::{Account, BYTES_OF_A_ROUTE},
    guest::Guest,
    watchdog::{Unanswered, Watchdog},
};

/// The charge for a request covers a body of this size.
pub const MOST_BODY_BYTES: usize = BYTES_OF_A_ROUTE;

/// Routes that need a whole request, and give a whole answer.
pub trait DirectRoutes: Send + Sync {
    /// Takes the request only if it has a valid token, and gives that token's id. Declining must change nothing.
    fn begin(self: Arc<Self>, request: &Request<Bytes>) -> Option<(u32, WholeAnswer)>;
}

/// It is polled by the connection's task, and dropped if the client resets its stream.
pub type WholeAnswer = BoxFuture<'static, Response<Bytes>>;

/// A direct request counts against the budget for as long as this lives.
#[derive(Clone, Default)]
pub struct Counted(Arc<()>);

/// One connection's way to the direct routes.
pub struct Direct {
    routes: Arc<dyn DirectRoutes>,
    guest: Option<Arc<Guest>>,
    account: Arc<Account>,
    watchdog: Arc<Watchdog>,
    /// Each open request has a clone.
    counter: Counted,
    /// How many open requests the account knows of, and how many have begun since it was told.
    reported: usize,
    begun: usize,
    last_token: u32,
    unanswered: Option<Unanswered>,
}

/// Whether a request with this method is ever offered.
pub fn is_offered(method: &Method) -> bool {
    matches!(*method, Method::PUT | Method::POST)
}

impl Direct {
    pub fn new(
        routes: Arc<dyn DirectRoutes>,
        guest: Option<Arc<Guest>>,
        account: Arc<Account>,
        watchdog: Arc<Watchdog>,
    ) -> Direct {
        let (counter, reported, begun, last_token, unanswered) = Default::default();
        Direct { routes, guest, account, watchdog, counter, reported, begun, last_token, unanswered }
    }

    /// Ask before a turn's first request. A connection that is authenticated later in a turn is still on the pre-auth pool's thread.
    pub fn is_authenticated(&self) -> bool {
        self.guest.as_deref().is_none_or(Guest::is_proved)
    }

    /// Whether the connection has no open request of any kind, and nothing left to write.
    pub fn is_idle(&self) -> bool {
        !self.account.is_answering()
    }

    /// `None` leaves the request to the service, which is also what refuses it for lack of memory.
    pub fn begin(&mut self, request: &Request<Bytes>) -> Option<(WholeAnswer, Counted)> {
        self.account.has_room(true).then_some(())?;
        let (token, answer) = self.routes.clone().begin(request)?;
        (self.last_token, self.begun) = (token, self.begun + 1);
        Some((answer, self.counter.clone()))
    }

    /// The answer counts until its piece has been written.
    pub fn charge(&self, answer: Response<Bytes>, request: Counted) -> Response<Piece> {
        Piece::of_whole(answer, request, &self.account)
    }

    /// Brings the budget up to date. `is_waiting` says whether any request has yet to get its answer.
    pub fn report(&mut self, is_waiting: bool) {
        let (open, begun) = (Arc::strong_count(&self.counter.0) - 1, std::mem::take(&mut self.begun));
        if begun > 0 {
            self.account.note_token(self.last_token);
        }
        if begun > 0 || open != self.reported {
            self.account.note_direct_requests(begun, self.reported + begun - open);
            self.reported = open;
        }
        if is_waiting != self.unanswered.is_some() {
            self.unanswered = is_waiting.then(|| self.watchdog.begin_request());
        }
    }
}

impl Drop for Direct {
    fn drop(&mut self) {
        self.account.note_direct_requests(0, self.reported);
    }
}
