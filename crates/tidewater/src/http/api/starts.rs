//! `PUT /v1/workflows/SERVICE/NAME/{id}` as a [`Start`], for linked workflows.

use std::sync::Arc;

use axum::{Router, extract::Query, http::Method};
use tidewater_protocol::StartInput;

use super::{
    Json,
    answers::{self, WaitOptions},
    body::{Body, Sent},
};
use crate::{
    Client, Until, Workflow,
    client::report,
    http::{Request, Response, Routes, Start, WholeRequest},
};

/// A request for that route, in which nothing is wrong or escaped.
pub struct PlainStart<'a> {
    pub service: &'a str,
    pub name: &'a str,
    pub id: &'a str,
    pub until: Until,
    pub body: Body,
}

/// Makes the start of one workflow, unless the request names another or its body is no input.
pub type Starter = Arc<dyn Fn(&Client, &PlainStart) -> Option<Start> + Send + Sync>;

/// A router that has an [`Api`](super::Api)'s routes with no layer around them, which a start would pass by.
pub struct WithStarts {
    pub router: Router,
    pub starters: Vec<Starter>,
    pub client: Client,
}

impl PlainStart<'_> {
    pub fn of(request: &WholeRequest) -> Option<PlainStart<'_>> {
        let path = request.uri().path().strip_prefix("/v1/workflows/").filter(|_| request.method() == Method::PUT)?;
        let (service, rest) = path.split_once('/').filter(|_| path.is_ascii() && !path.contains('%'))?;
        let (name, id) = rest.split_once('/')?;
        (!id.contains('/') && (1..=answers::LONGEST_ID).contains(&id.len())).then_some(())?;
        let until = Query::<WaitOptions>::try_from_uri(request.uri()).ok()?.until(true);
        Some(PlainStart { service, name, id, until, body: Body::of_bytes(request.body().clone()).ok()? })
    }
}

pub fn starter<Input: Json, Output: Json>(workflow: Workflow<Input, Output>) -> Starter {
    Arc::new(move |client, PlainStart { service, name, id, until, body }| {
        ((*service, *name) == (workflow.service(), workflow.name())).then_some(())?;
        let sent = Sent::read::<Input>(body.clone()).ok()?;
        Some(start(workflow, client, id, *until, sent))
    })
}

pub fn start<Input: Json, Output: Json>(
    workflow: Workflow<Input, Output>,
    client: &Client,
    id: &str,
    until: Until,
    sent: Sent,
) -> Start {
    let input = StartInput { value: sent.value.clone().ok(), body: sent.digest };
    let (names, request) = (
        (workflow.service().into(), workflow.name().into()),
        workflow.start_encoded(client.layout(), id, input, until),
    );
    Start::of_request(names, request, |_, outcome| answers::json_of(sent.explain(outcome.and_then(report::<Output>))?))
        .or_running()
}

impl Routes for WithStarts {
    fn answer(&self, request: Request) -> impl Future<Output = Response> + Send {
        self.router.answer(request)
    }

    fn start(&self, request: &WholeRequest) -> Option<Start> {
        let plain = PlainStart::of(request)?;
        self.starters.iter().find_map(|starter| starter(&self.client, &plain))
    }
}
