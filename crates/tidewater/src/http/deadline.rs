//! A limit on how long a request's body may take to arrive, and on what it holds meanwhile.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use axum::{BoxError, body::Bytes};
use hyper::body::{Body, Frame, SizeHint};
use tokio::time::{Sleep, sleep};

const READ_TIME: Duration = Duration::from_secs(30);
/// A reader keeps each piece, and a piece of one byte can keep a whole buffer of the connection. So they are gathered.
const PIECE_BYTES: usize = 16 << 10;

pub struct Deadline<B> {
    body: B,
    gathered: Vec<u8>,
    /// What came after the gathered bytes: trailers, or the end.
    next: Option<Option<Frame<Bytes>>>,
    /// Set when the body is first waited for, which most never are.
    timer: Option<Pin<Box<Sleep>>>,
}

impl<B> Deadline<B> {
    pub fn new(body: B) -> Deadline<B> {
        Deadline { body, gathered: vec![], next: None, timer: None }
    }
}

impl<B: Body<Data = Bytes, Error: Into<BoxError>> + Unpin> Body for Deadline<B> {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        if let Some(next) = self.next.take() {
            return Poll::Ready(next.map(Ok));
        }
        while let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) {
            let frame = frame.transpose().map_err(Into::into)?;
            match frame.as_ref().and_then(Frame::data_ref) {
                Some(data) => self.gathered.extend_from_slice(data),
                None => self.next = Some(frame),
            }
            if self.next.is_some() || self.gathered.len() >= PIECE_BYTES {
                return Poll::Ready(Some(Ok(Frame::data(std::mem::take(&mut self.gathered).into()))));
            }
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(READ_TIME)));
        timer.as_mut().poll(context).map(|()| Some(Err("it took too long to arrive".into())))
    }

    fn is_end_stream(&self) -> bool {
        self.gathered.is_empty() && self.next.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let (mut hint, gathered) = (self.body.size_hint(), self.gathered.len() as u64);
        hint.upper().into_iter().for_each(|upper| hint.set_upper(upper.saturating_add(gathered)));
        hint.set_lower(hint.lower().saturating_add(gathered));
        hint
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{StreamExt, stream};

    use super::*;

    #[tokio::test]
    async fn a_body_that_comes_byte_by_byte_is_handed_on_in_few_pieces() {
        let bytes = stream::repeat_with(|| Ok::<_, BoxError>("z")).take(PIECE_BYTES + 5);
        let body = axum::body::Body::new(Deadline::new(axum::body::Body::from_stream(bytes)));
        let pieces: Vec<_> = body.into_data_stream().map(|piece| piece.unwrap().len()).collect().await;
        assert_eq!(pieces, [PIECE_BYTES, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_dribbled_body_is_read_only_if_it_ends_in_time() {
        for (seconds, is_read) in [(29, true), (31, false)] {
            let bytes = stream::repeat(()).take(seconds).then(async |()| {
                sleep(Duration::from_secs(1)).await;
                Ok::<_, BoxError>("z")
            });
            let body = axum::body::Body::new(Deadline::new(axum::body::Body::from_stream(bytes)));
            assert_eq!(axum::body::to_bytes(body, usize::MAX).await.is_ok(), is_read);
        }
    }
}
