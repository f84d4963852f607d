//! Serves a connection of HTTP/1.
//!
//! hyper serves it at first. After a request that direct routes might have taken, the connection passes to [`plain`], which
//! serves only those. At the first other request it passes back, with the bytes that have been read.

mod plain;

use std::{
    convert::Infallible,
    error::Error,
    future::poll_fn,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    task::Poll,
};

use hyper::{Request, Response, body::Body, server::conn::http1::Builder, service::Service};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};

use super::{
    Incoming,
    budget::MOST_BUFFERED,
    direct::{self, Direct},
    preface::Rewound,
};

/// Passing a connection on costs a few allocations. Each time that it was in vain, hyper keeps it twice as long, up to so many requests.
const LONGEST_STAY: u32 = 256;

type Failure = Box<dyn Error + Send + Sync>;

/// hyper's service.
struct Answerer<Answer> {
    answer: Answer,
    handover: Arc<Handover>,
}

/// When hyper is to give the connection up.
#[derive(Default)]
struct Handover {
    /// How many more requests hyper serves first, of the kind that is offered to direct routes.
    requests_left: AtomicU32,
    /// Once there are none: whether the latest request's body has been read to its end. Only then does a head come next.
    is_body_read: Mutex<Option<Arc<AtomicBool>>>,
}

/// After `closing`, it only finishes the request in hand.
pub async fn serve<Answering, B>(
    mut stream: Rewound<impl AsyncRead + AsyncWrite + Unpin>,
    mut direct: Option<Direct>,
    answer: impl Fn(Request<Incoming>) -> Answering,
    closing: impl Future<Output = ()>,
) -> Result<(), Failure>
where
    Answering: Future<Output = Result<Response<B>, Infallible>>,
    B: Body<Error: Into<Failure>> + 'static,
{
    let (handover, mut closing, mut stay) = (Arc::<Handover>::default(), pin!(closing), 0);
    let mut service = Answerer { answer, handover: handover.clone() };
    loop {
        let mut connection = Builder::new().max_buf_size(MOST_BUFFERED).serve_connection(TokioIo::new(stream), service);
        let mut is_closing = false;
        let until_idle = poll_fn(|context| {
            let direct = direct.as_ref().filter(|direct| direct.is_authenticated());
            if Pin::new(&mut connection).poll(context)?.is_ready() {
                return Poll::Ready(hyper::Result::Ok(false));
            } else if !is_closing && closing.as_mut().poll(context).is_ready() {
                is_closing = true;
                Pin::new(&mut connection).graceful_shutdown();
                return Pin::new(&mut connection).poll(context).map_ok(|()| false);
            }
            let is_due = !is_closing && direct.is_some_and(|direct| handover.is_due() && direct.is_idle());
            if is_due { Poll::Ready(Ok(true)) } else { Poll::Pending }
        });
        let (true, Some(direct)) = (until_idle.await?, &mut direct) else { return Ok(()) };
        let parts = connection.into_parts();
        (stream, service) = (parts.io.into_inner(), parts.service);
        stream.rewind(parts.read_buf);
        let Some(served) = plain::serve(&mut stream, direct, closing.as_mut()).await? else { return Ok(()) };
        stay = if served > 0 { 0 } else { (2 * stay + 1).min(LONGEST_STAY) };
        handover.requests_left.store(stay, Relaxed);
        *handover.is_body_read.lock() = None;
    }
}

impl Handover {
    fn is_due(&self) -> bool {
        self.is_body_read.lock().as_ref().is_some_and(|is_read| is_read.load(Relaxed))
    }
}

impl<Answer, Answering, B> Service<Request<hyper::body::Incoming>> for Answerer<Answer>
where
    Answer: Fn(Request<Incoming>) -> Answering,
    Answering: Future<Output = Result<Response<B>, Infallible>>,
{
    type Response = Response<B>;
    type Error = Infallible;
    type Future = Answering;

    fn call(&self, request: Request<hyper::body::Incoming>) -> Answering {
        let Handover { requests_left, is_body_read } = &*self.handover;
        let is_last = direct::is_offered(request.method())
            && request.version() == hyper::Version::HTTP_11
            && requests_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err();
        let is_read = is_last.then(|| Arc::new(AtomicBool::new(request.body().is_end_stream())));
        is_body_read.lock().clone_from(&is_read);
        (self.answer)(request.map(|body| Incoming::of_http1(body, is_read)))
    }
}
