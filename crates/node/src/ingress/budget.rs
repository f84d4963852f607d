//! What the clients of an ingress may make it hold, all together.
//!
//! Each connection has an account of what it holds, by estimate. Past a quarter of the node's memory, requests are
//! refused. That does not stop a client that reads no refusals, or sends the bodies of requests that are in already. So
//! past a third, the connections that hold most are closed. They let go only once their tasks have run, and thousands of
//! requests and answers may be ahead of those. So meanwhile nothing more is read, and large answers are refused. Strangers
//! do not count, since their room bounds them.
//!
//! Half of what lies between the quarter and the third is a reserve for the tokens that hold little.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;

use super::cork::CORK_BYTES;
use crate::memory::shares::{Share, Shares};

const BYTES_OF_A_CONNECTION: usize = 16 << 10;
/// Its task, its future and its stream.
pub const BYTES_OF_A_REQUEST: usize = 8 << 10;
/// What a node's routers and a route's own future hold for it besides.
pub const BYTES_OF_A_ROUTE: usize = 4 << 10;
/// What a stream leaves behind in HTTP/2's tables, which never shrink.
const BYTES_OF_A_SPARE_SLOT: usize = 1 << 10;
const SPARE_SLOTS_WORTH_A_RECONNECTION: usize = 256;
const BYTES_OF_A_HEADER: usize = 128;
/// A few bytes of gzip can become the largest body that a generated route takes, and a copy of it.
const BYTES_OF_A_COMPRESSED_BODY: usize = 128 << 10;
/// As far as hyper lets the buffer for heads grow.
pub const MOST_BUFFERED: usize = 128 << 10;
/// Of a body that nobody reads. Those that are read have a lower limit.
pub const STREAM_WINDOW: usize = 256 << 10;
/// HTTP/2 answers some frames by itself, and keeps a stream for each until that is written.
const GROWTH_WHEN_CLOGGED: usize = 64;
const MOST_WHEN_CLOGGED: usize = 6 << 20;
/// Connections count even while idle, and a client that is refused keeps its own. If they alone could shut every request
/// out, that would never end. So this many may always be open.
const FEWEST_REQUESTS: usize = 256;
const RESERVE_PART_OF_MEMORY: usize = 24;

pub struct Budget {
    memory: usize,
    request_bytes: usize,
    held: AtomicUsize,
    /// By connections that have been closed, and have yet to let go.
    lingering: AtomicUsize,
    /// The requests of all its accounts.
    open: AtomicUsize,
    accounts: Mutex<Slab<Weak<Account>>>,
    shares: Arc<Shares>,
}

pub struct Account {
    budget: Arc<Budget>,
    key: usize,
    books: Mutex<Books>,
    closed: Notify,
}

#[derive(Default)]
struct Books {
    /// Its parts of the budget's sums.
    held: usize,
    lingering: usize,
    /// That of the token which the connection last showed. Both sums count in it.
    share: Option<Arc<Share>>,
    is_proved: bool,
    is_closed: bool,
    charges: usize,
    /// Bytes from the client: in all, before this turn, before its last request, and before a write that is waiting.
    read: usize,
    read_before_turn: usize,
    read_before_request: usize,
    read_before_clog: Option<usize>,
    /// Buffers do not shrink, so the most that came between two requests counts for good.
    buffered: usize,
    /// How many of the open requests have a body.
    bodies: usize,
    /// How many requests are open, and how many of those began in the turn after so many bytes.
    open: usize,
    open_since: BTreeMap<usize, usize>,
    /// By how many the open requests are below their peak.
    spare_slots: usize,
}

/// Counts for as long as it lives.
pub struct Charge {
    pub account: Arc<Account>,
    bytes: usize,
    /// If it is for a request, its key in `open_since`.
    since: Option<usize>,
    has_body: bool,
}

impl Budget {
    /// For a service that holds nothing of its own for a request.
    #[cfg(all(test, feature = "slow"))]
    pub fn new(memory: usize) -> Arc<Budget> {
        Budget::with_request_bytes(memory, BYTES_OF_A_REQUEST)
    }

    pub fn for_routes(memory: usize) -> Arc<Budget> {
        Budget::with_request_bytes(memory, BYTES_OF_A_REQUEST + BYTES_OF_A_ROUTE)
    }

    fn with_request_bytes(memory: usize, request_bytes: usize) -> Arc<Budget> {
        let (held, lingering, open, accounts, shares) = Default::default();
        Arc::new(Budget { memory, request_bytes, held, lingering, open, accounts, shares })
    }

    pub fn open_account(self: Arc<Self>) -> Arc<Account> {
        Arc::new_cyclic(|account| {
            let key = self.accounts.lock().insert(account.clone());
            Account { budget: self, key, books: Mutex::default(), closed: Notify::new() }
        })
    }

    fn is_spent(&self) -> bool {
        self.held.load(Relaxed) > self.memory / 4
    }

    /// Whether closed connections must let go before more can be taken in.
    fn is_overdrawn(&self) -> bool {
        let lingering = self.lingering.load(Relaxed);
        lingering > 0 && self.held.load(Relaxed) + lingering > self.memory / 3
    }

    #[cfg(all(test, feature = "slow"))]
    pub fn open_requests(&self) -> usize {
        self.open.load(Relaxed)
    }

    fn is_modest(&self, books: &Books, more: usize) -> bool {
        books.share.as_ref().is_some_and(|share| share.fits(more, self.memory / RESERVE_PART_OF_MEMORY))
    }

    fn close_the_greediest(&self) {
        let mut accounts: Vec<_> = self.accounts.lock().iter().filter_map(|(_, it)| it.upgrade()).collect();
        accounts.sort_by_cached_key(|account| {
            let books = account.books.lock();
            (self.is_modest(&books, 0), Reverse(books.held))
        });
        let closed = accounts.iter().take_while(|_| self.is_spent()).map(|account| account.close()).count();
        tracing::warn!(closed, "clients' requests took a third of the memory, so the largest connections were closed");
    }
}

impl Books {
    fn estimate(&self) -> usize {
        // There is no telling which of the bytes that came since the oldest open request are bodies. Each may be copied.
        let oldest = self.open_since.first_key_value().map_or(self.read, |(&since, _)| since);
        let bodies = (self.read - oldest).min(self.bodies * STREAM_WINDOW);
        let clogged = self.read_before_clog.map_or(0, |before| CORK_BYTES + (self.read - before) * GROWTH_WHEN_CLOGGED);
        let idle = BYTES_OF_A_CONNECTION + self.spare_slots * BYTES_OF_A_SPARE_SLOT;
        idle + self.charges + 2 * (self.buffered + bodies) + clogged.min(MOST_WHEN_CLOGGED)
    }
}

impl Account {
    fn update<T>(&self, change: impl FnOnce(&mut Books) -> T) -> T {
        let mut books = self.books.lock();
        let result = change(&mut books);
        let mut now = if books.is_proved { books.estimate() } else { 0 };
        books.share.iter().for_each(|share| share.replace(books.held + books.lingering, now));
        if books.is_closed {
            let lingering = std::mem::take(&mut now);
            self.budget.lingering.fetch_add(lingering, Relaxed);
            self.budget.lingering.fetch_sub(std::mem::replace(&mut books.lingering, lingering), Relaxed);
        }
        let before = std::mem::replace(&mut books.held, now);
        if now < before {
            self.budget.held.fetch_sub(before - now, Relaxed);
        } else if now > before && self.budget.held.fetch_add(now - before, Relaxed) > self.budget.memory / 3 {
            drop(books);
            self.budget.close_the_greediest();
        }
        result
    }

    /// The account counts from now on. Its next turn is on another thread, which may be far behind.
    pub fn note_token(&self, token: u32) {
        let mut books = self.books.lock();
        books.is_proved = true;
        if books.share.as_ref().is_none_or(|share| share.token != Some(token)) {
            let (share, bytes) = (self.budget.shares.of(Some(token)), books.held + books.lingering);
            share.replace(0, bytes);
            books.share.replace(share).inspect(|earlier| earlier.replace(bytes, 0));
        }
    }

    fn close(&self) {
        self.update(|books| books.is_closed = true);
        self.closed.notify_one();
    }

    pub async fn closed(&self) {
        self.closed.notified().await;
    }

    /// A turn of the connection hands on every request whose head it has read.
    pub fn begin_turn(&self, is_proved: bool) {
        self.update(|books| (books.read_before_turn, books.is_proved) = (books.read, is_proved));
    }

    /// Heads count only once they are handed on, and HTTP/2 can make a large one of a few bytes. So turns are short.
    pub fn may_read(&self) -> bool {
        let books = self.books.lock();
        !books.is_closed && books.read - books.read_before_turn < MOST_BUFFERED
    }

    /// Even a request that is refused takes memory, so a connection that must wait leaves its requests in the socket.
    pub fn must_wait(&self) -> bool {
        self.budget.is_overdrawn() && !self.budget.is_modest(&self.books.lock(), 0)
    }

    pub fn note_read(&self, bytes: usize) {
        self.update(|books| {
            books.read += bytes;
            books.buffered = books.buffered.max(books.read - books.read_before_request).min(MOST_BUFFERED);
        });
    }

    pub fn note_write(&self, is_clogged: bool) {
        self.update(|books| books.read_before_clog = is_clogged.then(|| books.read_before_clog.unwrap_or(books.read)));
    }

    /// A lone request with no body is let in whatever others hold, or a health check and the operator would not be.
    pub fn has_room(&self, has_body: bool) -> bool {
        !self.budget.is_spent()
            || self.budget.open.load(Relaxed) < FEWEST_REQUESTS
            || (!has_body && self.books.lock().open == 0)
            || self.budget.is_modest(&self.books.lock(), 0)
    }

    /// Only a connection's end frees its spare slots, which could otherwise keep the budget spent for ever.
    pub fn should_reconnect(&self) -> bool {
        self.budget.is_spent() && {
            let books = self.books.lock();
            books.spare_slots >= SPARE_SLOTS_WORTH_A_RECONNECTION
                && books.spare_slots * BYTES_OF_A_SPARE_SLOT > books.charges
                && !self.budget.is_modest(&books, 0)
        }
    }

    /// Whether a request is open, or its answer is still being written.
    pub fn is_answering(&self) -> bool {
        let books = self.books.lock();
        books.open > 0 || books.read_before_clog.is_some()
    }

    pub fn charge_for<B: hyper::body::Body>(self: &Arc<Self>, request: &hyper::Request<B>) -> Charge {
        let headers = request.headers().iter().map(|(name, value)| {
            let body = if name == hyper::header::CONTENT_ENCODING { BYTES_OF_A_COMPRESSED_BODY } else { 0 };
            name.as_str().len() + value.len() + BYTES_OF_A_HEADER + body
        });
        let target = request.uri().path_and_query().map_or(0, |it| it.as_str().len());
        let bytes = self.budget.request_bytes + 2 * target + headers.sum::<usize>();
        self.budget.open.fetch_add(1, Relaxed);
        let has_body = !request.body().is_end_stream();
        let since = self.update(|books| {
            books.bodies += usize::from(has_body);
            books.spare_slots = books.spare_slots.saturating_sub(1);
            (books.charges, books.open, books.read_before_request) =
                (books.charges + bytes, books.open + 1, books.read);
            *books.open_since.entry(books.read_before_turn).or_default() += 1;
            books.read_before_turn
        });
        Charge { account: self.clone(), bytes, since: Some(since), has_body }
    }

    /// Direct requests keep neither their heads nor large bodies, so they all count alike.
    pub fn note_direct_requests(&self, begun: usize, ended: usize) {
        let bytes = self.budget.request_bytes;
        self.budget.open.fetch_add(begun.wrapping_sub(ended), Relaxed);
        self.update(|books| {
            books.spare_slots = books.spare_slots.saturating_sub(begun) + ended;
            (books.charges, books.open) = (books.charges + begun * bytes - ended * bytes, books.open + begun - ended);
            books.read_before_request = if begun > 0 { books.read } else { books.read_before_request };
        });
    }

    /// A small answer takes the place of its request.
    pub fn has_room_for_answer(&self, bytes: usize) -> bool {
        let Budget { memory, held, lingering, .. } = &*self.budget;
        bytes <= BYTES_OF_A_REQUEST
            || held.load(Relaxed) + lingering.load(Relaxed) <= memory / 3
            || self.budget.is_modest(&self.books.lock(), bytes)
    }

    /// A charge for an answer, or a piece of one.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        self.update(|books| books.charges += bytes);
        Charge { account: self.clone(), bytes, since: None, has_body: false }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.budget.held.fetch_sub(self.books.get_mut().held, Relaxed);
        self.budget.lingering.fetch_sub(self.books.get_mut().lingering, Relaxed);
        let books = self.books.get_mut();
        books.share.iter().for_each(|share| share.replace(books.held + books.lingering, 0));
        self.budget.accounts.lock().remove(self.key);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.update(|books| {
            books.charges -= self.bytes;
            books.bodies -= usize::from(self.has_body);
            if let Some(since) = self.since {
                (books.open, books.spare_slots) = (books.open - 1, books.spare_slots + 1);
                self.account.budget.open.fetch_sub(1, Relaxed);
                match books.open_since.get_mut(&since) {
                    Some(count) if *count > 1 => *count -= 1,
                    _ => _ = books.open_since.remove(&since),
                }
            }
        });
    }
}
