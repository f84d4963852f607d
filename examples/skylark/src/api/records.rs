//! `/v1/records/{service}`: one service's own account of every checkout.

use std::time::Duration;

use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use hyper::header::CONTENT_TYPE;
use tidewater::{
    Client, ClientError, RowName, Scan, Value,
    http::{Body, Problem},
};
use tokio::time::{Instant, sleep};

use super::Reply;
use crate::{
    services::{car, cart, checkout_of, confirmation, fraud, hotel, loyalty, payment, pricing, seat_hold},
    wire::{END_LINE, RecordLine},
};

/// How long a page is asked for again. It outlasts a failover, so that one does not spoil a long listing.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub async fn get(client: &Client, service: &str) -> Reply {
    match service {
        cart::SERVICE => list(client.scan(service, &cart::RECORDS)).await,
        seat_hold::SERVICE => list(client.scan(service, &seat_hold::RECORDS)).await,
        pricing::SERVICE => list(client.scan(service, &pricing::RECORDS)).await,
        fraud::SERVICE => list(client.scan(service, &fraud::RECORDS)).await,
        loyalty::SERVICE => list(client.scan(service, &loyalty::RECORDS)).await,
        hotel::SERVICE => list(client.scan(service, &hotel::RECORDS)).await,
        car::SERVICE => list(client.scan(service, &car::RECORDS)).await,
        payment::SERVICE => list(client.scan(service, &payment::RECORDS)).await,
        confirmation::SERVICE => list(client.scan(service, &confirmation::RECORDS)).await,
        _ => Err(Problem::not_found("name one of the nine services, such as `seat-hold`")),
    }
}

/// Reads a page only when the client has taken the one before. If the first fails, the reply is a 503. If a later one
/// does, the status has gone out already, so the stream stops short of its end line.
async fn list<Record: Value + Send>(mut scan: Scan<Record>) -> Reply {
    let first = lines(scan.next_rows().await?.unwrap_or_default());
    let rest = stream::unfold(Some(scan), async |scan| {
        let mut scan = scan?;
        match insist(&mut scan).await.ok()? {
            Some(page) => Some((lines(page), Some(scan))),
            None => Some((format!("{END_LINE}\n").into_bytes(), None)),
        }
    });
    let chunks = stream::iter([first]).chain(rest).map(Ok::<_, std::convert::Infallible>);
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(chunks)).into_response())
}

async fn insist<Record: Value>(scan: &mut Scan<Record>) -> Result<Option<Vec<(RowName, Record)>>, ClientError> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match scan.next_rows().await {
            Err(ClientError::Unavailable(_)) if Instant::now() < deadline => {}
            page => return page,
        }
        sleep(RETRY_AFTER).await;
    }
}

fn lines<Record: Value>(page: Vec<(RowName, Record)>) -> Vec<u8> {
    let mut lines = vec![];
    for (row, record) in page {
        let line = RecordLine { checkout: checkout_of(&row).into(), record };
        serde_json::to_writer(&mut lines, &line).expect("a record is valid JSON");
        lines.push(b'\n');
    }
    lines
}
