//! The fake gateway's routes.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use http::StatusCode;
use percent_encoding::percent_decode_str;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    runtime,
};

use super::{
    Call, CallKind, FakeGateway, Fault,
    connection::{Connection, Request},
};
use crate::{
    gateway::{Charge, ChargeStatus},
    wire::Id,
};

/// A status and its JSON. `None` leaves the caller waiting, and an error drops the connection.
type Reply = io::Result<Option<(StatusCode, &'static str)>>;

/// Binds with a long backlog, because a burst of checkouts opens many connections at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

impl FakeGateway {
    /// Answers calls until this future is dropped.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        self.serve_on(listener, &[runtime::Handle::current()]).await;
    }

    /// Like [`serve`](Self::serve), and deals the connections out to these runtimes.
    pub async fn serve_on(self: Arc<Self>, listener: TcpListener, runtimes: &[runtime::Handle]) {
        for runtime in runtimes.iter().cycle() {
            match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
                Ok(stream) => drop(runtime.spawn(self.clone().serve_connection(stream))),
                // Most likely out of file descriptors, which passes as connections close.
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    }

    /// Answers calls until the caller closes the connection, or a fault drops it.
    async fn serve_connection(self: Arc<Self>, stream: std::net::TcpStream) -> io::Result<()> {
        let mut connection = Connection::new(TcpStream::from_std(stream)?)?;
        while let Some(request) = connection.next_request().await? {
            match self.route(request).await? {
                Some((status, json)) => connection.reply(status, json).await?,
                None => return connection.wait_for_end().await,
            }
        }
        Ok(())
    }

    async fn route(&self, Request { method, path, body }: Request<'_>) -> Reply {
        let resolved = path.strip_prefix("/charges/").and_then(|rest| rest.strip_suffix("/resolve"));
        let resolved = resolved.map(|id| percent_decode_str(id).decode_utf8_lossy());
        match (method, path, resolved.as_deref()) {
            ("POST", "/charges", _) => {
                let charge = serde_json::from_slice::<Charge>(body).ok();
                let (kind, checkout) = match &charge {
                    Some(charge) => (CallKind::Charge, charge.checkout.clone()),
                    None => (CallKind::Malformed, Id::default()),
                };
                answer(self.receive(kind, checkout, charge).await?, None).await
            }
            ("POST", _, Some(checkout)) => {
                let call = self.receive(CallKind::Resolve, checkout.into(), None).await?;
                let is_same =
                    serde_json::from_slice(body).ok().map(|meant| self.book(checkout).lock().has_taken(&meant));
                answer(call, is_same).await
            }
            ("PUT", "/faults", _) => match serde_json::from_slice(body) {
                Ok(rules) => {
                    self.set_faults(rules);
                    reply(StatusCode::OK, "{}")
                }
                Err(_) => reply(StatusCode::BAD_REQUEST, r#"{"error":"send a list of {fault, probability}"}"#),
            },
            _ => reply(StatusCode::NOT_FOUND, r#"{"error":"no such route"}"#),
        }
    }
}

async fn answer(call: Call, is_same: Option<bool>) -> Reply {
    match call.fault {
        None => {}
        Some(Fault::SlowMs(delay)) => tokio::time::sleep(Duration::from_millis(delay)).await,
        Some(Fault::FailBefore | Fault::FailAfter) => {
            return reply(StatusCode::INTERNAL_SERVER_ERROR, r#"{"error":"told to fail"}"#);
        }
        Some(Fault::DropBefore | Fault::DropAfter) => return Err(io::ErrorKind::ConnectionAborted.into()),
        Some(Fault::Silent) => return Ok(None),
    }
    match (call.answer, call.kind) {
        (Some(ChargeStatus::Approved), _) if is_same == Some(true) => {
            reply(StatusCode::OK, r#"{"status":"approved","same":true}"#)
        }
        (Some(ChargeStatus::Approved), _) if is_same == Some(false) => {
            reply(StatusCode::OK, r#"{"status":"approved","same":false}"#)
        }
        (Some(ChargeStatus::Declined), _) if is_same == Some(true) => {
            reply(StatusCode::OK, r#"{"status":"declined","same":true}"#)
        }
        (Some(ChargeStatus::Declined), _) if is_same == Some(false) => {
            reply(StatusCode::OK, r#"{"status":"declined","same":false}"#)
        }
        (Some(ChargeStatus::Approved), _) => reply(StatusCode::OK, r#"{"status":"approved"}"#),
        (Some(ChargeStatus::Declined), _) => reply(StatusCode::OK, r#"{"status":"declined"}"#),
        (Some(ChargeStatus::Closed), CallKind::Resolve) => reply(StatusCode::OK, r#"{"status":"closed"}"#),
        (Some(ChargeStatus::Closed), _) => reply(StatusCode::CONFLICT, r#"{"status":"closed"}"#),
        (None, _) => reply(StatusCode::BAD_REQUEST, r#"{"error":"the body is not a charge"}"#),
    }
}

fn reply(status: StatusCode, json: &'static str) -> Reply {
    Ok(Some((status, json)))
}
