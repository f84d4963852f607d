//! The fake gateway's HTTP.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Request, Response, StatusCode,
    body::Incoming,
    header::{CONTENT_TYPE, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use percent_encoding::percent_decode_str;
use tokio::net::{TcpListener, TcpSocket};

use super::{Call, CallKind, FakeGateway, Fault};
use crate::{
    gateway::{Charge, ChargeStatus},
    wire::Id,
};

const BODY_BYTES: usize = 64 << 10;

/// An error makes hyper drop the connection.
type Reply = io::Result<Response<Full<Bytes>>>;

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
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                // Most likely out of file descriptors, which passes as connections close.
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            let gateway = self.clone();
            tokio::spawn(async move {
                stream.set_nodelay(true).ok();
                let service = service_fn(|request| gateway.route(request));
                http1::Builder::new()
                    .auto_date_header(false)
                    .writev(false)
                    .serve_connection(TokioIo::new(stream), service)
                    .await
                    .ok()
            });
        }
    }

    async fn route(&self, request: Request<Incoming>) -> Reply {
        let (head, body) = request.into_parts();
        let body = Limited::new(body, BODY_BYTES).collect().await.map_err(io::Error::other)?.to_bytes();
        let path = head.uri.path();
        let resolved = path.strip_prefix("/charges/").and_then(|rest| rest.strip_suffix("/resolve"));
        let resolved = resolved.map(|id| percent_decode_str(id).decode_utf8_lossy());
        match (head.method, path, resolved.as_deref()) {
            (Method::POST, "/charges", _) => match serde_json::from_slice::<Charge>(&body) {
                Ok(charge) => {
                    answer(self.receive(CallKind::Charge, charge.checkout.clone(), Some(charge)).await?, None).await
                }
                Err(_) => answer(self.receive(CallKind::Malformed, Id::default(), None).await?, None).await,
            },
            (Method::POST, _, Some(checkout)) => {
                let call = self.receive(CallKind::Resolve, checkout.into(), None).await?;
                let is_same =
                    serde_json::from_slice(&body).ok().map(|meant| self.book(checkout).lock().has_taken(&meant));
                answer(call, is_same).await
            }
            (Method::PUT, "/faults", _) => match serde_json::from_slice(&body) {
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
        Some(Fault::Silent) => std::future::pending().await,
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
    let mut response = Response::new(Full::from(json));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    Ok(response)
}
