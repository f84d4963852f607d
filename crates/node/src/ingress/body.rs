//! A request's body, in either version of HTTP.

use std::{
    error::Error,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
};

use bytes::Bytes;
use h2::RecvStream;
use hyper::{
    Request,
    body::{Body, Frame, SizeHint},
    header::CONTENT_LENGTH,
};

/// A request's body, still to be read.
pub struct Incoming(Source);

enum Source {
    /// With a flag to set once a body of known length has been read to its end.
    Http1(hyper::body::Incoming, Option<Arc<AtomicBool>>),
    Http2 {
        stream: RecvStream,
        /// How many bytes are left, if the request said. `h2` resets a stream that has another length.
        left: Option<u64>,
        /// Taken from the stream already.
        first: Option<Bytes>,
    },
    Whole(Bytes),
    Ended,
}

impl Incoming {
    pub(super) fn of_http1(body: hyper::body::Incoming, is_read: Option<Arc<AtomicBool>>) -> Incoming {
        Incoming(Source::Http1(body, is_read))
    }

    pub(super) fn of_http2(request: Request<RecvStream>) -> Request<Incoming> {
        let left = request.headers().get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
        request.map(|stream| {
            Incoming(if stream.is_end_stream() { Source::Ended } else { Source::Http2 { stream, left, first: None } })
        })
    }

    pub(super) fn of_bytes(body: Bytes) -> Incoming {
        Incoming(if body.is_empty() { Source::Ended } else { Source::Whole(body) })
    }

    /// An unread body of HTTP/2, if it has all arrived, in one frame of at most this size.
    pub(super) fn take_whole(&mut self, most_bytes: usize) -> Option<Bytes> {
        let Source::Http2 { stream, first, .. } = &mut self.0 else { return self.is_end_stream().then(Bytes::new) };
        if let Poll::Ready(Some(Ok(data))) = stream.poll_data(&mut Context::from_waker(Waker::noop())) {
            *first = Some(data);
        }
        let whole = first.take_if(|data| data.len() <= most_bytes && stream.is_end_stream())?;
        _ = stream.flow_control().release_capacity(whole.len());
        Some(whole)
    }
}

impl Body for Incoming {
    type Data = Bytes;
    type Error = Box<dyn Error + Send + Sync>;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let (stream, left, first) = match &mut self.0 {
            Source::Http1(body, is_read) => {
                let frame = ready!(Pin::new(&mut *body).poll_frame(context));
                is_read.iter().for_each(|is_read| is_read.store(body.is_end_stream(), Relaxed));
                return Poll::Ready(frame.map(|frame| Ok(frame?)));
            }
            Source::Http2 { stream, left, first } => (stream, left, first.take()),
            Source::Whole(body) => {
                let frame = Frame::data(std::mem::take(body));
                self.0 = Source::Ended;
                return Poll::Ready(Some(Ok(frame)));
            }
            Source::Ended => return Poll::Ready(None),
        };
        let data = if first.is_some() { first } else { ready!(stream.poll_data(context)).transpose()? };
        let Some(data) = data else {
            let trailers = ready!(stream.poll_trailers(context))?;
            self.0 = Source::Ended;
            return Poll::Ready(trailers.map(|trailers| Ok(Frame::trailers(trailers))));
        };
        *left = left.map(|left| left.saturating_sub(data.len() as u64));
        _ = stream.flow_control().release_capacity(data.len());
        if stream.is_end_stream() {
            self.0 = Source::Ended;
        }
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        match &self.0 {
            Source::Http1(body, _) => body.is_end_stream(),
            Source::Http2 { .. } | Source::Whole(_) => false,
            Source::Ended => true,
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.0 {
            Source::Http1(body, _) => body.size_hint(),
            Source::Http2 { left, .. } => left.map_or_else(SizeHint::new, SizeHint::with_exact),
            Source::Whole(body) => SizeHint::with_exact(body.len() as u64),
            Source::Ended => SizeHint::with_exact(0),
        }
    }
}
