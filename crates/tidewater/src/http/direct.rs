//! The short way of a request that [`Routes::start`] takes: from its connection to the shard, and back.
//!
//! It keeps the promises of the long way, in `server.rs`, about tokens, faulty code, metrics and traces. A request that needs any
//! other of its layers is declined.

use std::{future::ready, sync::Arc, time::Instant};

use axum::body::to_bytes;
use bytes::Bytes;
use futures_util::FutureExt;
use hyper::header::{CONTENT_ENCODING, HeaderValue, ORIGIN};
use tidewater_node::{Answers, DirectRoutes, WholeAnswer, on_behalf_of};
use tidewater_protocol::door::{self, Guarded};

use super::{
    Body, Routes, Start, WholeRequest, clients_aim, compression, guarded, operator,
    server::{Finish, Server},
    start::whole,
    token::OPERATORS_ID,
};
use crate::telemetry::{self, TraceHeaders};

impl<R: Routes> DirectRoutes for Server<R> {
    fn begin(self: Arc<Self>, request: &WholeRequest) -> Option<(u32, WholeAnswer)> {
        let (headers, began, mut must_mark) = (request.headers(), Instant::now(), false);
        for name in headers.keys() {
            (name != CONTENT_ENCODING && (name != ORIGIN || self.cors.is_none())).then_some(())?;
            must_mark |= name.as_str() == clients_aim::HEADER;
        }
        let token = self.token.id_of(headers).filter(|_| !operator::owns(request.uri().path()))?;
        let errand = guarded::admit(&self.node, request, Some(token)).ok()?;
        let (finish, visit) = (Finish::of(request), self.node.visit(errand));
        let (unsent, write) = match door::enter(|| self.application.start(request)).transpose()? {
            Ok(Start { unsent, write }) => (unsent, Guarded::new(write)),
            Err(panic) => {
                let answer = record(guarded::problem_of(&panic).into_whole(), began, must_mark);
                return Some((token, ready(answer).boxed()));
            }
        };
        drop(visit);
        self.token.surely_allows(token, &unsent.service, &unsent.name).then_some(())?;
        let caller = if self.is_traced { TraceHeaders::of(headers) } else { None };
        let answering = async move {
            let sending = telemetry::on_call_from(caller, async { unsent.send(&self.client).await });
            let outcome = on_behalf_of(Some(token).filter(|&id| id != OPERATORS_ID), sending).await;
            let written = {
                let _visit = self.node.visit(errand);
                write.consume(|write| write(&self.client, outcome))
            };
            let answer = whole(written.unwrap_or_else(|panic| Err(guarded::problem_of(&panic))));
            let mut answer = record(answer, began, must_mark);
            finish.mark_if_last(answer.headers_mut(), &self.node);
            match finish.accepted.filter(|_| compression::WORTHWHILE_BYTES.contains(&(answer.body().len() as u64))) {
                Some(accepted) => Box::pin(compress(answer, accepted)).await,
                None => answer,
            }
        };
        Some((token, Box::pin(answering)))
    }
}

fn record(mut answer: hyper::Response<Bytes>, began: Instant, must_mark: bool) -> hyper::Response<Bytes> {
    Answers::record(answer.status().as_u16(), began.elapsed());
    if must_mark {
        clients_aim::mark(answer.headers_mut());
    }
    answer
}

async fn compress(answer: hyper::Response<Bytes>, accepted: HeaderValue) -> hyper::Response<Bytes> {
    let (head, body) = compression::compress(answer.map(Body::from), accepted).await.into_parts();
    hyper::Response::from_parts(head, to_bytes(body, usize::MAX).await.expect("it is in memory"))
}
