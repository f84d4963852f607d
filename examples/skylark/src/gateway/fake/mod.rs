//! A stand-in for a payment gateway. It logs every call and removes no duplicates, so a second charge shows.

mod book;
mod connection;
mod faults;
mod log;
mod server;

use std::{
    io,
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

pub use book::Book;
pub use faults::{Fault, FaultRule};
use log::Log;
pub use log::{Call, CallKind, read_log};
use parking_lot::{Mutex, RwLock};
pub use server::listen;

use super::Charge;
use crate::wire::Id;

/// Many small books, so that threads seldom meet and no table takes long to grow.
const BOOKS: u64 = 1024;

pub struct FakeGateway {
    books: Vec<Mutex<Book>>,
    faults: RwLock<Vec<FaultRule>>,
    log: Option<Log>,
}

impl FakeGateway {
    /// A gateway that keeps no log, and so forgets everything when it stops.
    pub fn in_memory() -> FakeGateway {
        let books = (0..BOOKS).map(|_| Mutex::default()).collect();
        FakeGateway { books, faults: RwLock::default(), log: None }
    }

    /// A gateway that stands by every answer in this log, and writes each new call there before it answers.
    pub fn with_log(path: &Path) -> io::Result<FakeGateway> {
        let gateway = FakeGateway::in_memory();
        let log = Log::open(path, |call| {
            if let Some(status) = call.answer {
                gateway.book(&call.checkout).lock().enter(&call.checkout, status, call.body.as_ref());
            }
        })?;
        Ok(FakeGateway { log: Some(log), ..gateway })
    }

    /// Replaces the faults. An empty list mends the gateway.
    pub fn set_faults(&self, rules: Vec<FaultRule>) {
        *self.faults.write() = rules;
    }

    fn book(&self, checkout: &str) -> &Mutex<Book> {
        &self.books[(xxhash_rust::xxh3::xxh3_64(checkout.as_bytes()) % BOOKS) as usize]
    }

    /// Decides a call and logs it.
    async fn receive(&self, kind: CallKind, checkout: Id, body: Option<Charge>) -> io::Result<Call> {
        let call = self.decide(kind, checkout, body);
        if let Some(log) = &self.log {
            // The calls that came in together then share one write.
            tokio::task::yield_now().await;
            log.flush()?;
        }
        Ok(call)
    }

    fn decide(&self, kind: CallKind, checkout: Id, body: Option<Charge>) -> Call {
        let arrived_micros = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64);
        let fault = faults::draw(&self.faults.read(), fastrand::f64());
        // Held until the line is added, so that the log has a checkout's calls in the order of their decisions.
        let mut book = self.book(&checkout).lock();
        let answer = match &body {
            _ if kind == CallKind::Malformed || fault.is_some_and(Fault::prevents_acting) => None,
            Some(charge) => Some(book.charge(charge)),
            None => Some(book.resolve(&checkout)),
        };
        let call = Call { arrived_micros, kind, checkout, body, answer, fault };
        self.log.iter().for_each(|log| log.add(&call));
        call
    }
}
