//! One connection's buffers and TLS, with no socket, so that it can pass from an async thread to a shard thread.

use bytes::{Bytes, BytesMut};
use tidewater_protocol::frames::{Frame, ToWorker, write_frame};

use crate::net::links::session::Session;

const KEPT_BUFFER_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Pipe {
    pub session: Option<Box<Session>>,
    /// Decrypted, and not yet taken.
    pub received: Vec<u8>,
    /// Encrypted.
    pub unsent: BytesMut,
}

impl Pipe {
    pub fn take_in(&mut self, bytes: &[u8]) -> Result<(), String> {
        let Some(session) = &mut self.session else {
            self.received.extend_from_slice(bytes);
            return Ok(());
        };
        session.decrypt(bytes, &mut self.received, &mut self.unsent).map_err(|_| "TLS has ended or failed".into())
    }

    /// Takes as many whole frames as have come, up to `most`.
    pub fn take_frames(&mut self, most: usize, longest: usize) -> Result<Option<Bytes>, String> {
        let mut rest = &self.received[..];
        for _ in 0..most {
            let Some((_, after)) = Frame::split(rest, longest).map_err(|error| error.to_string())? else { break };
            rest = after;
        }
        let length @ 1.. = self.received.len() - rest.len() else { return Ok(None) };
        let frames = Bytes::copy_from_slice(&self.received[..length]);
        self.received.drain(..length);
        self.received.shrink_to(KEPT_BUFFER_BYTES);
        Ok(Some(frames))
    }

    pub fn queue(&mut self, frames: Vec<u8>) {
        match &mut self.session {
            Some(session) => session.encrypt(&frames, &mut self.unsent),
            None => self.unsent.unsplit(Bytes::from(frames).into()),
        }
    }

    pub fn say(&mut self, message: &ToWorker) {
        let mut frame = vec![];
        write_frame(&mut frame, 0, message).expect("a message about the connection fits a frame");
        self.queue(frame);
    }
}
