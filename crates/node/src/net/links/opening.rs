//! Turns a connection into a link, by the handshakes of TLS and of the cluster. It runs in the lobby, whichever end dialled.

use bytes::BytesMut;
use serde::de::DeserializeOwned;
use tidewater_protocol::NodeId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{
    Broken, frame,
    handshake::{Handshake, Identity},
    link::Link,
    session::Session,
};
use crate::net::{preauth::SLICE_BYTES, socket};

/// An open link, and the frames that came with the end of its handshake.
pub type Opened<T> = (Link, Vec<T>);

pub struct Opening {
    handshake: Handshake,
    session: Option<Box<Session>>,
    was_dialled: bool,
    /// The peer, once it has proved itself.
    proved: Option<NodeId>,
    /// Decrypted, and not yet understood.
    received: Vec<u8>,
    unsent: BytesMut,
}

impl Opening {
    pub fn new(identity: &Identity, dialled: Option<NodeId>) -> Opening {
        let (handshake, mut unsent) = (Handshake::new(identity, dialled), BytesMut::new());
        let host = dialled.map(|node| identity.host_of(node));
        let mut session = identity.key.tls.as_ref().map(|tls| Box::new(Session::new(tls, host)));
        queue(&mut session, handshake.greeting(), &mut unsent);
        Opening { handshake, session, was_dialled: dialled.is_some(), proved: None, received: vec![], unsent }
    }

    /// `slice` is what has been read already.
    pub async fn complete<T: DeserializeOwned>(
        mut self,
        mut stream: TcpStream,
        mut slice: Vec<u8>,
        identity: &Identity,
        bytes_received: &mut usize,
    ) -> Result<Opened<T>, Broken> {
        socket::tune_link((&stream).into())?;
        stream.write_all_buf(&mut self.unsent).await?;
        slice.reserve_exact(SLICE_BYTES - slice.len());
        let peer = loop {
            if slice.is_empty() && stream.read_buf(&mut slice).await? == 0 {
                return Err(Broken::Closed);
            }
            *bytes_received += slice.len();
            let proved = self.take_in(identity, &slice);
            slice.clear();
            // Even a peer that is being refused gets this end's half, so that its log tells the reason too.
            let written = stream.write_all_buf(&mut self.unsent).await;
            match proved? {
                // One that this node has never heard of is given the time to say why, and no more.
                Some(peer) if identity.knows(peer) || frame::is_whole(&self.received) => break peer,
                _ => written?,
            }
            tokio::task::yield_now().await;
        };
        let mut rest = &self.received[..];
        let frames = std::iter::from_fn(|| frame::take(&mut rest).transpose()).collect::<Result<_, _>>()?;
        let mut link = Link::new(stream.into_std()?, self.session, peer, rest.to_vec());
        (link.was_dialled, link.layout_version) = (self.was_dialled, self.handshake.peers_layout_version);
        (link.claim, link.is_herald) = (self.handshake.peers_claim, !identity.knows(peer));
        link.own_claim = identity.own_claim();
        Ok((link, frames))
    }

    /// Names the peer once it has proved itself.
    fn take_in(&mut self, identity: &Identity, bytes: &[u8]) -> Result<Option<NodeId>, Broken> {
        match &mut self.session {
            Some(session) => session.decrypt(bytes, &mut self.received, &mut self.unsent)?,
            None => self.received.extend_from_slice(bytes),
        }
        if self.proved.is_some() {
            return Ok(self.proved);
        }
        if let Some(session) = &self.session {
            let Some(binding) = session.binding() else { return Ok(None) };
            self.handshake.binding = binding;
        }
        let mut rest = &self.received[..];
        let send = |reply: &[u8]| queue(&mut self.session, reply, &mut self.unsent);
        let proved = self.handshake.advance(identity, &mut rest, send)?;
        self.received.drain(..self.received.len() - rest.len());
        if let Some((peer, session)) = proved.filter(|&peer| identity.knows(peer)).zip(self.session.as_ref()) {
            session.check_peer_is(peer, identity)?;
        }
        self.proved = proved;
        Ok(proved)
    }
}

fn queue(session: &mut Option<Box<Session>>, plain: &[u8], unsent: &mut BytesMut) {
    match session {
        Some(session) => session.encrypt(plain, unsent),
        None => unsent.extend_from_slice(plain),
    }
}
