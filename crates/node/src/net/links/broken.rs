//! Why a link ends.

use std::io::{self, ErrorKind};

use super::handshake::Refusal;

#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error("it was idle")]
    Idle,
    #[error("the peer closed it")]
    Closed,
    #[error("the peer did not answer in time")]
    Silent,
    #[error("the peer sent a frame that cannot be read; run the same build on every machine")]
    Garbled,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Socket(#[from] io::Error),
}

impl Broken {
    pub fn is_closed_port(&self) -> bool {
        matches!(self, Broken::Socket(error) if error.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Whether the peer's process seems to be gone. Silence does not count: the peer may only be slow or paused, and
    /// the protocol has timers of its own for that.
    pub fn suggests_death(&self) -> bool {
        use ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionRefused, ConnectionReset};
        match self {
            Broken::Closed => true,
            Broken::Socket(error) => {
                matches!(error.kind(), BrokenPipe | ConnectionAborted | ConnectionRefused | ConnectionReset)
            }
            Broken::Idle | Broken::Silent | Broken::Garbled | Broken::Refused(_) => false,
        }
    }
}
