//! A request's body, in either version of HTTP.

use std::{
    error::Error,
    pin::Pin,
    task::{Context, Poll, ready},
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
    Http1(hyper::body::Incoming),
    /// With how many bytes are left, if the request said. `h2` resets a stream that has another length.
    Http2(RecvStream, Option<u64>),
    Ended,
}

impl Incoming {
    pub(super) fn of_http2(request: Request<RecvStream>) -> Request<Incoming> {
        let length = request.headers().get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
        request
            .map(|stream| Incoming(if stream.is_end_stream() { Source::Ended } else { Source::Http2(stream, length) }))
    }
}

impl From<hyper::body::Incoming> for Incoming {
    fn from(body: hyper::body::Incoming) -> Incoming {
        Incoming(Source::Http1(body))
    }
}

impl Body for Incoming {
    type Data = Bytes;
    type Error = Box<dyn Error + Send + Sync>;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let (stream, left) = match &mut self.0 {
            Source::Http1(body) => return Pin::new(body).poll_frame(context).map_err(Into::into),
            Source::Http2(stream, left) => (stream, left),
            Source::Ended => return Poll::Ready(None),
        };
        let Some(data) = ready!(stream.poll_data(context)).transpose()? else {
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
            Source::Http1(body) => body.is_end_stream(),
            Source::Http2(..) => false,
            Source::Ended => true,
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.0 {
            Source::Http1(body) => body.size_hint(),
            Source::Http2(_, left) => left.map_or_else(SizeHint::new, SizeHint::with_exact),
            Source::Ended => SizeHint::with_exact(0),
        }
    }
}
