//! The frames of the worker protocol, with no I/O. `sdks/protocol/PROTOCOL.md` says what each message and field means.
//!
//! A decoded message borrows from its frame, and an application's values stay the bytes that they were sent as. Decoding
//! checks a message's form. Whether it fits the conversation is for the node or the worker to say.
//!
//! ```
//! use tidewater_worker_protocol::{Frame, LARGEST_FRAME, ToNode, Value, write_frame};
//!
//! let mut bytes = vec![];
//! write_frame(&mut bytes, 7, &ToNode::Answer { value: Value::new(b"18446744073709551617")? })?;
//!
//! let (frame, rest) = Frame::split(&bytes, LARGEST_FRAME)?.expect("it has all come");
//! let ToNode::Answer { value } = frame.decode()? else { panic!() };
//! assert_eq!((frame.id, value.as_str(), rest.len()), (7, "18446744073709551617", 0));
//! # Ok::<(), tidewater_worker_protocol::Error>(())
//! ```

mod frame;
mod handshake;
mod messages;
mod screen;
mod steps;
mod tagged;
mod undefined;
mod value;
mod workflows;

pub use frame::{Error, Frame, HEAD, LARGEST_FRAME, LARGEST_HELLO, LARGEST_MANIFEST, alone, write_body, write_frame};
pub use handshake::{
    EffectKind, EffectManifest, Endpoint, HandlerManifest, Hello, Limit, Manifest, QuestionManifest, Rate,
    SIGNAL_CHECK, ServiceManifest, Welcome, Window, WorkflowManifest, is_name, local_socket_name,
};
pub use messages::{Failure, FailureClass, FailureKind, ToNode, ToWorker};
pub use steps::{Amount, Found, Hints, LineStep, Question, Use};
pub use value::{Text, Value};
pub use workflows::{Activation, Command, CommandResult, Flags, Hop, Retry};

/// The first version of the protocol.
pub const VERSION: u32 = 1;
/// It adds `pause`, `paused` and `resume`.
pub const VERSION_WITH_PAUSES: u32 = 2;
/// It adds questions, streams, and calls that are overdue or interrupted. A node takes no worker that lacks it.
pub const REQUIRED_VERSION: u32 = 3;
/// All that this crate speaks, oldest first.
pub const VERSIONS: [u32; 3] = [VERSION, VERSION_WITH_PAUSES, REQUIRED_VERSION];

/// What a worker offers in its TLS handshake, so that a node can tell it from another node.
pub const ALPN: &[u8] = b"tidewater-worker";
