//! TLS for one link. It works on buffers alone, so a link reads and writes its socket just as it does without.

use std::io::{BufRead, Write};

use bytes::{BufMut, BytesMut};
use rustls::{ClientConnection, Connection, ServerConnection};
use tidewater_protocol::NodeId;

use super::{
    Broken,
    handshake::{Binding, Identity, Refusal},
};
use crate::{HostName, Tls, net::tls::is_for};

pub struct Session(Connection);

impl Session {
    /// The end that dialled checks that the peer's certificate is for that host.
    pub fn new(tls: &Tls, dialled: Option<HostName>) -> Session {
        Session::of(match dialled {
            Some(host) => ClientConnection::new(tls.current().dialling, host).map(Connection::from),
            None => ServerConnection::new(tls.current().accepting).map(Connection::from),
        })
    }

    pub fn with_worker(tls: &Tls) -> Session {
        Session::of(ServerConnection::new(tls.current().workers).map(Connection::from))
    }

    fn of(connection: Result<Connection, rustls::Error>) -> Session {
        let mut connection = connection.expect("the system supplies randomness");
        // The backlog of each peer is bounded already.
        connection.set_buffer_limit(None);
        Session(connection)
    }

    /// Every machine has the secret, so only its certificate shows that a peer is the node that it says it is.
    pub fn check_peer_is(&self, node: NodeId, identity: &Identity) -> Result<(), Refusal> {
        let (host, shown) = (identity.host_of(node), self.0.peer_certificates().and_then(<[_]>::first));
        let mut names = identity.certified_names.get(usize::from(node.0)).into_iter().flatten();
        if shown.is_some_and(|it| is_for(it, &host) || names.any(|name| is_for(it, name))) {
            Ok(())
        } else {
            Err(Refusal::WrongCertificate(node, host))
        }
    }

    /// `None` until the TLS handshake is over.
    pub fn binding(&self) -> Option<Binding> {
        self.0.export_keying_material(Binding::default(), b"EXPORTER-Tidewater-link", None).ok()
    }

    /// Until the TLS handshake is over, `plain` is held back.
    pub fn encrypt(&mut self, plain: &[u8], to_send: &mut BytesMut) {
        self.0.writer().write_all(plain).expect("the buffer has no limit");
        self.drain(to_send);
    }

    /// Adds to `to_send` whatever TLS itself has to say, such as why it refuses the peer.
    pub fn decrypt(&mut self, received: &[u8], plain: &mut Vec<u8>, to_send: &mut BytesMut) -> Result<(), Broken> {
        let decrypted = self.take_in(received, plain);
        self.drain(to_send);
        decrypted
    }

    fn take_in(&mut self, mut received: &[u8], plain: &mut Vec<u8>) -> Result<(), Broken> {
        while !received.is_empty() {
            if self.0.read_tls(&mut received).map_err(|_| Broken::Garbled)? == 0 {
                return Err(Broken::Closed);
            }
            self.0.process_new_packets().map_err(Refusal::Tls)?;
            let mut reader = self.0.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let length = chunk.len();
                plain.extend_from_slice(chunk);
                reader.consume(length);
            }
        }
        Ok(())
    }

    fn drain(&mut self, to_send: &mut BytesMut) {
        while self.0.wants_write() {
            self.0.write_tls(&mut to_send.writer()).expect("memory takes any write");
        }
    }
}
