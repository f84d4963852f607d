//! HTTP/1.1 connections to one ingress, used as a common client uses them: one for each request under way.

use std::collections::VecDeque;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{NoAnswer, address::Address};

const CONNECTIONS: usize = 4_096;

type Connection = SendRequest<Full<Bytes>>;

pub struct KeepAlive {
    /// The longest idle goes first, which keeps them all in use and is the harder case for the ingress.
    idle: Mutex<VecDeque<Connection>>,
    room: Semaphore,
}

impl Default for KeepAlive {
    fn default() -> KeepAlive {
        KeepAlive { idle: Mutex::default(), room: Semaphore::new(CONNECTIONS) }
    }
}

impl KeepAlive {
    pub async fn send(&self, address: &Address, request: Request<Full<Bytes>>) -> Result<Response<Bytes>, NoAnswer> {
        let _place = self.room.try_acquire().map_err(|_| NoAnswer::TooManyWaiting)?;
        let mut connection = self.take(address).await?;
        let (head, body) = connection.send_request(request).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        self.idle.lock().push_back(connection);
        Ok(Response::from_parts(head, body))
    }

    async fn take(&self, address: &Address) -> Result<Connection, NoAnswer> {
        while let Some(mut connection) = self.take_idle() {
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let (connection, driver) = http1::handshake(TokioIo::new(address.connect("http/1.1").await?)).await?;
        tokio::spawn(driver);
        Ok(connection)
    }

    fn take_idle(&self) -> Option<Connection> {
        self.idle.lock().pop_front()
    }
}
