//! The ways in for `tidewater-fuzzing`, to decoders that are otherwise behind a socket.

use std::{convert::Infallible, error::Error, sync::Arc};

use bytes::Bytes;
use hyper::{Request, Response, body::Body, service::Service};
use tidewater_protocol::{Message, NodeId};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{
    ClusterKey, Handle, Topology,
    ingress::{DirectRoutes, Incoming, budget::Budget, connection},
    net::frames::Frame,
    net::links::{
        frame,
        handshake::{Handshake, Identity},
    },
};

/// Takes the bytes for a stranger's half of the handshake, which must never succeed.
pub fn greet(mut bytes: &[u8]) {
    let key = ClusterKey { cluster: "fuzzed".into(), secret: [1; 32], tls: None };
    let addresses = [([127, 0, 0, 1], 0).into(); 3].into();
    let identity = Identity {
        node: NodeId(0),
        key,
        addresses,
        names: vec![],
        layout_version: Default::default(),
        tenancies: Default::default(),
        confirmed: Default::default(),
    };
    assert!(!matches!(Handshake::new(&identity, None).advance(&identity, &mut bytes, |_| {}), Ok(Some(_))));
}

pub fn frame(message: Message) -> Vec<u8> {
    let mut bytes = vec![];
    assert!(frame::append(&Frame::of(message), &mut bytes));
    bytes
}

/// Decodes frames of every kind, up to the first bad one.
pub fn messages(mut bytes: &[u8]) -> Vec<Message> {
    let frames = std::iter::from_fn(|| frame::take(&mut bytes).ok().flatten());
    frames
        .filter_map(
            |frame| if let Frame::Message(message) | Frame::Work(_, message) = frame { Some(message) } else { None },
        )
        .collect()
}

pub fn node_that_is_down(shape: Topology) -> Handle {
    let handle = Handle::new(NodeId(0), shape, 1, 1 << 30, |_| true);
    handle.0.announcer.own.get_or_init(|| (NodeId(0), Default::default()));
    handle
}

pub async fn serve<S, B>(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    service: S,
    direct: Arc<dyn DirectRoutes>,
) where
    S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send> + Send + 'static,
    B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin + Send + 'static,
{
    connection::serve(stream, service, Some(direct), None, Budget::for_routes(1 << 30), std::future::pending()).await;
}
