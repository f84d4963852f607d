//! Stand-ins for the tools that watch a cluster: a trace collector, an open console and Prometheus.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Error, Result, anyhow};
use futures_util::future::select_all;
use http_body_util::BodyExt;
use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpListener, task::JoinHandle};

use crate::client::{Call, Client};

/// With the seconds between requests: those of the console, and a third of what is usual for Prometheus.
const POLLS: [(&str, u64); 4] = [("/v1/overview", 2), ("/v1/incidents", 4), ("/v1/stages", 10), ("/metrics", 5)];

/// Returns only if the cluster refuses a request for good.
pub async fn poll(client: &Client) -> Error {
    let repeat = async |(path, seconds)| loop {
        match client.insist(Call::get(path)).await {
            Ok(answer) if answer.status.is_success() => tokio::time::sleep(Duration::from_secs(seconds)).await,
            Ok(answer) => return anyhow!("GET {path} gave {}", answer.status),
            Err(error) => return error,
        }
    };
    select_all(POLLS.map(|poll| Box::pin(repeat(poll)))).await.0
}

/// Takes OTLP over HTTP, and keeps nothing.
pub struct Collector {
    pub url: String,
    has_spans: Arc<AtomicBool>,
    listening: JoinHandle<()>,
}

impl Collector {
    pub async fn start() -> Result<Collector> {
        let (listener, has_spans) = (TcpListener::bind("127.0.0.1:0").await?, Arc::<AtomicBool>::default());
        let url = format!("http://{}", listener.local_addr()?);
        Ok(Collector { url, listening: tokio::spawn(listen(listener, has_spans.clone())), has_spans })
    }

    pub fn has_spans(&self) -> bool {
        self.has_spans.load(Relaxed)
    }
}

impl Drop for Collector {
    fn drop(&mut self) {
        self.listening.abort();
    }
}

async fn listen(listener: TcpListener, has_spans: Arc<AtomicBool>) {
    while let Ok((stream, _)) = listener.accept().await {
        let has_spans = has_spans.clone();
        let take = service_fn(move |request: Request<Incoming>| {
            has_spans.store(true, Relaxed);
            async { request.into_body().collect().await.map(|_| Response::new(String::from("{}"))) }
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), take));
    }
}
