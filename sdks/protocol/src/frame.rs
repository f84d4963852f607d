//! A frame: its body's length, an id, and the body.

use serde::{Deserialize, Serialize};

/// The limit on a body until the worker has shown its token.
pub const LARGEST_HELLO: usize = 16 << 10;
/// The limit on a manifest.
pub const LARGEST_MANIFEST: usize = 4 << 20;
/// The limit on any later body.
pub const LARGEST_FRAME: usize = 64 << 20;

/// The bytes of a frame before its body.
pub const HEAD: usize = 8;

const ALONE: [&[u8]; 2] = [br#"["alone","#, b"]"];

/// A frame that is received with either fault closes its connection.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a frame has {length} bytes, and the limit is {limit}")]
    TooLong { length: usize, limit: usize },
    #[error("a frame is malformed: {0}")]
    Malformed(#[from] serde_json::Error),
}

/// One frame, whose body has not been looked at.
#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    pub id: u32,
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Gives the first frame and the bytes after it, or `None` until all of it has come. A length over the limit is
    /// refused at once, so that nothing is buffered for it.
    pub fn split(bytes: &'a [u8], limit: usize) -> Result<Option<(Frame<'a>, &'a [u8])>, Error> {
        let Some((head, rest)) = bytes.split_first_chunk::<HEAD>() else { return Ok(None) };
        let head = u64::from_le_bytes(*head);
        let (length, id) = (head as u32 as usize, (head >> 32) as u32);
        if length > limit {
            return Err(Error::TooLong { length, limit });
        }
        Ok(rest.split_at_checked(length).map(|(body, rest)| (Frame { id, body }, rest)))
    }

    /// Appends a frame whose body is from [`write_body`].
    pub fn write(self, out: &mut Vec<u8>) {
        out.extend(head(self.id, self.body.len()));
        out.extend(self.body);
    }

    /// Reads the body as a [`ToNode`](crate::ToNode) or a [`ToWorker`](crate::ToWorker).
    pub fn decode<Message: Deserialize<'a>>(self) -> Result<Message, Error> {
        Ok(crate::undefined::watching(self.body, serde_json::from_slice)?)
    }
}

/// Appends a frame, so that one write can take a whole turn's. After an error, `out` is as it was.
pub fn write_frame(out: &mut Vec<u8>, id: u32, message: &impl Serialize) -> Result<(), Error> {
    let start = out.len();
    out.extend([0; HEAD]);
    let written = serde_json::to_writer(&mut *out, message);
    let length = out.len() - start - HEAD;
    if written.is_err() || length > LARGEST_FRAME {
        out.truncate(start);
        written?;
        return Err(Error::TooLong { length, limit: LARGEST_FRAME });
    }
    out[start..start + HEAD].copy_from_slice(&head(id, length));
    Ok(())
}

/// Encodes a message that may be sent under several ids. It fits a frame even [`alone`].
pub fn write_body(message: &impl Serialize) -> Result<Vec<u8>, Error> {
    let mut body = Vec::with_capacity(512);
    serde_json::to_writer(&mut body, message)?;
    let (length, limit) = (body.len(), LARGEST_FRAME - ALONE[0].len() - ALONE[1].len());
    if length > limit { Err(Error::TooLong { length, limit }) } else { Ok(body) }
}

/// Wraps the body of a request in `alone`.
pub fn alone(body: &[u8]) -> Vec<u8> {
    [ALONE[0], body, ALONE[1]].concat()
}

fn head(id: u32, length: usize) -> [u8; HEAD] {
    (u64::from(id) << 32 | length as u64).to_le_bytes()
}
