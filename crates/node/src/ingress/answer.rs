//! An answer on its way out. It counts against the budget until it has been written, since a client may never read it.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use hyper::{
    Response, StatusCode,
    body::{Body, Frame, SizeHint},
    header::{CONTENT_TYPE, HeaderValue, RETRY_AFTER},
};

use super::{
    Incoming,
    budget::{Account, BYTES_OF_A_REQUEST, Charge},
    direct::Counted,
};

const REFUSAL: &[u8] =
    br#"{"title":"Service Unavailable","status":503,"detail":"this node has no memory for more open requests"}"#;
const DISCARD_TIME: Duration = Duration::from_secs(1);
/// What HTTP/2 keeps beside a piece that it cannot send yet.
const BYTES_OF_A_STREAM: usize = 1 << 10;

pub struct Answer<B> {
    content: Content<B>,
    /// The last piece takes it over, if that is small.
    request: Option<Charge>,
    _unsent: Option<Charge>,
}

enum Content<B> {
    Given(B),
    Refusal(&'static [u8]),
}

#[derive(Default)]
pub struct Piece {
    bytes: Bytes,
    _charge: Option<Charge>,
    _direct_request: Option<Counted>,
}

impl Piece {
    /// A direct route's answer, or a refusal if that is large and there is no room for it.
    pub fn of_whole(answer: Response<Bytes>, request: Counted, account: &Arc<Account>) -> Response<Piece> {
        let bytes = answer.body().len();
        let (answer, _charge) = match (is_small(bytes), account.has_room_for_answer(bytes)) {
            (true, _) => (answer, None),
            (false, true) => (answer, Some(account.charge(bytes + BYTES_OF_A_STREAM))),
            (false, false) => (refusal_with(Bytes::from_static(REFUSAL)), None),
        };
        answer.map(|bytes| Piece { bytes: without_spare_room(bytes), _charge, _direct_request: Some(request) })
    }
}

impl<B: Body> Answer<B> {
    pub fn given(response: Response<B>, request: Charge) -> Response<Answer<B>> {
        let bytes = response.body().size_hint().lower() as usize;
        if !request.account.has_room_for_answer(bytes) {
            return Answer::no_room(request);
        }
        let _unsent = (!is_small(bytes)).then(|| request.account.charge(bytes));
        response.map(|body| Answer { content: Content::Given(body), request: Some(request), _unsent })
    }

    /// The body is read first. Left unread it resets the connection, and the client might never learn why.
    pub async fn refusal(mut body: Incoming, request: Charge) -> Response<Answer<B>> {
        let discard = async { while let Some(Ok(_)) = poll_fn(|it| Pin::new(&mut body).poll_frame(it)).await {} };
        _ = tokio::time::timeout(DISCARD_TIME, discard).await;
        Answer::no_room(request)
    }

    fn no_room(request: Charge) -> Response<Answer<B>> {
        refusal_with(Answer { content: Content::Refusal(REFUSAL), request: Some(request), _unsent: None })
    }
}

/// The budget counts an answer's length, but a buffer that grew by doubling can be twice as large.
fn without_spare_room(bytes: Bytes) -> Bytes {
    if is_small(bytes.len()) {
        return bytes;
    }
    match bytes.try_into_mut() {
        Ok(buffer) if buffer.capacity() > buffer.len() + buffer.len() / 8 => Bytes::copy_from_slice(&buffer),
        Ok(buffer) => buffer.freeze(),
        Err(shared) => shared,
    }
}

fn refusal_with<B>(body: B) -> Response<B> {
    let mut response = Response::new(body);
    *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
    response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("2"));
    response
}

impl<B: Body<Data = Bytes> + Unpin> Body for Answer<B> {
    type Data = Piece;
    type Error = B::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Piece>, B::Error>>> {
        let frame = match &mut self.content {
            Content::Given(body) => ready!(Pin::new(body).poll_frame(context)),
            Content::Refusal([]) => None,
            Content::Refusal(text) => Some(Ok(Frame::data(Bytes::from_static(std::mem::take(text))))),
        };
        let piece = |bytes: Bytes| {
            let _charge = match is_small(bytes.len()) && self.is_end_stream() {
                true => self.request.take(),
                false => self.request.as_ref().map(|request| request.account.charge(bytes.len() + BYTES_OF_A_STREAM)),
            };
            Piece { bytes: without_spare_room(bytes), _charge, _direct_request: None }
        };
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        match &self.content {
            Content::Given(body) => body.is_end_stream(),
            Content::Refusal(text) => text.is_empty(),
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.content {
            Content::Given(body) => body.size_hint(),
            Content::Refusal(text) => SizeHint::with_exact(text.len() as u64),
        }
    }
}

/// Whether the charge for a request covers an answer of this size in its place.
fn is_small(bytes: usize) -> bool {
    bytes <= BYTES_OF_A_REQUEST - BYTES_OF_A_STREAM
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_answer_holds_little_more_than_its_length() {
        let mut grown = Vec::with_capacity(1_800_000);
        grown.resize(900_000, b'x');
        let kept = without_spare_room(grown.into()).try_into_mut().unwrap();
        assert_eq!((kept.len(), kept.capacity()), (900_000, 900_000));

        let tight = Bytes::from(vec![b'x'; 900_000]);
        let address = tight.as_ptr();
        assert_eq!(without_spare_room(tight).as_ptr(), address, "it was copied for nothing");
    }
}
