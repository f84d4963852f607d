//! Serves HTTP/1.1 and HTTP/2 on one port: over TLS if the node has certificates, and otherwise in plain.

pub mod connection;
#[cfg(test)]
mod tests;
mod watchdog;

use std::{convert::Infallible, error::Error, sync::Arc, time::Duration};

use hyper::{
    Request, Response,
    body::{Body, Incoming},
    service::Service,
};
use hyper_util::server::graceful::GracefulShutdown;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime,
    sync::{Semaphore, oneshot},
    task::JoinHandle,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{Tls, socket};

const MOST_CONNECTIONS: usize = 65_536;
const TLS_HANDSHAKE_TIME: Duration = Duration::from_secs(10);

/// A server that is running.
pub struct Ingress {
    close: Option<oneshot::Sender<()>>,
    serving: JoinHandle<()>,
}

impl Ingress {
    /// Call it inside a runtime. Connections are dealt out to the `runtimes`, and those past `most_connections` wait in
    /// the kernel's queue.
    pub fn open<S, B>(
        listener: TcpListener,
        runtimes: Vec<runtime::Handle>,
        most_connections: usize,
        tls: Option<&Tls>,
        service: S,
    ) -> Ingress
    where
        S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send>,
        S: Clone + Send + 'static,
        B: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send + 'static,
    {
        let ((close, closed), connections) = (oneshot::channel(), Arc::new(GracefulShutdown::new()));
        let tls = tls.map(|tls| TlsAcceptor::from(tls.ingress.clone()));
        let accepting = tokio::spawn(serve(listener, runtimes, most_connections, tls, service, connections.clone()));
        let serving = tokio::spawn(async move {
            closed.await.ok();
            accepting.abort();
            accepting.await.ok();
            Arc::into_inner(connections).expect("the task that shared it has ended").shutdown().await;
        });
        Ingress { close: Some(close), serving }
    }

    /// Takes no more connections or requests. Those under way are still answered.
    pub fn close(&mut self) {
        self.close = None;
    }

    pub fn is_closed(&self) -> bool {
        self.serving.is_finished()
    }
}

async fn serve<S, B>(
    listener: TcpListener,
    runtimes: Vec<runtime::Handle>,
    most_connections: usize,
    tls: Option<TlsAcceptor>,
    service: S,
    connections: Arc<GracefulShutdown>,
) where
    S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send> + Clone + Send + 'static,
    B: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send + 'static,
{
    let room = Arc::new(Semaphore::new(most_connections.min(MOST_CONNECTIONS)));
    let mut runtimes = runtimes.iter().cycle();
    while let Ok(place) = room.clone().acquire_owned().await {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!("cannot accept a client: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let Ok(stream) = socket::tune_client((&stream).into()).and_then(|()| stream.into_std()) else { continue };
        let (tls, service, watcher) = (tls.clone(), service.clone(), connections.watcher());
        runtimes.next().expect("there is a runtime").spawn(async move {
            // Only now is it registered, with the runtime that serves it.
            let Ok(stream) = TcpStream::from_std(stream) else { return };
            match tls {
                None => connection::serve(stream, service, watcher).await,
                // Boxed, so that a plain connection does not carry the room for it.
                Some(tls) => {
                    Box::pin(async move {
                        match timeout(TLS_HANDSHAKE_TIME, tls.accept(stream)).await {
                            Ok(Ok(stream)) => connection::serve(stream, service, watcher).await,
                            _ => tracing::debug!("a client did not complete its TLS handshake"),
                        }
                    })
                    .await
                }
            }
            drop(place);
        });
    }
}
