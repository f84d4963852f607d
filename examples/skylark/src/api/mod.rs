//! Skylark's HTTP API. `examples/skylark/README.md` describes it from the outside.
//!
//! Requests are routed by hand: there are few routes, and one of them is the hot path.

mod body;
mod checkouts;
mod inventory;
mod records;
mod validate;

use axum::response::IntoResponse;
use hyper::{
    Method,
    header::{ALLOW, HeaderValue},
    http::request::Parts,
};
use tidewater::{
    Client,
    http::{Ingress, Problem, Request, RequestBody, Response, Routes, Start, StatusCode, WholeRequest},
};

use crate::{
    wire::Id,
    workflows::{checkout::CHECKOUT, inventory::Kind},
};

type Reply = Result<Response, Problem>;

pub struct Api(pub Ingress);

#[derive(Clone, Copy)]
enum Collection {
    Checkouts,
    Stock(Kind),
    Travelers,
    Records,
}

impl Routes for Api {
    async fn answer(&self, request: Request) -> Response {
        let (head, mut body) = request.into_parts();
        let client = &self.0.client;
        let reply = match self.find(&head) {
            Ok((collection, id)) => answer_found(client, (collection, id), head, &mut body).await,
            Err(refusal) => Err(refusal),
        };
        let response = reply.unwrap_or_else(Problem::into_response);
        if response.status().is_client_error() {
            Box::pin(body::discard(body)).await;
        }
        response
    }

    fn start(&self, request: &WholeRequest) -> Option<Start> {
        let id = request.uri().path().strip_prefix("/v1/checkouts/").filter(|_| request.method() == Method::PUT)?;
        let (id, until) = (validate::path_id(id).ok()?, checkouts::wait_asked_for(request.headers()));
        checkouts::start(&self.0.client, id, until, body::parse(request.body()).ok()?).ok()
    }
}

impl Api {
    /// What the request is about, if its token allows that.
    fn find(&self, head: &Parts) -> Result<(Collection, Id), Problem> {
        let token = &self.0.token;
        let no_route = || Problem::not_found("there is no such route; examples/skylark/README.md lists them");
        let path = head.uri.path().strip_prefix("/v1/").ok_or_else(no_route)?;
        let found = Collection::split(path);
        let caller = match found {
            Some((Collection::Checkouts, _)) => token.caller_of(&head.headers, CHECKOUT.service(), CHECKOUT.name())?,
            _ => token.caller(&head.headers)?,
        };
        let (collection, id) = found.ok_or_else(no_route)?;
        if collection.is_operators(&head.method) {
            caller.demand_operator()?;
        }
        Ok((collection, validate::path_id(id)?))
    }
}

async fn answer_found(
    client: &Client,
    (collection, id): (Collection, Id),
    head: Parts,
    body: &mut RequestBody,
) -> Reply {
    match (head.method, collection) {
        (Method::PUT, Collection::Checkouts) => {
            let until = checkouts::wait_asked_for(&head.headers);
            // The headers keep a buffer of the connection.
            drop((head.headers, head.uri));
            Ok(checkouts::start(client, id, until, body::read(body).await?)?.answer(client).await)
        }
        (Method::GET, Collection::Checkouts) => checkouts::get(client, id).await,
        (Method::PUT, Collection::Stock(kind)) => Box::pin(inventory::put(client, kind, id, &head.headers, body)).await,
        (Method::GET, Collection::Stock(kind)) => inventory::get(client, kind, id).await,
        (Method::GET, Collection::Travelers) => inventory::get_traveler(client, id).await,
        (Method::GET, Collection::Records) => Box::pin(records::get(client, &id)).await,
        (_, Collection::Checkouts | Collection::Stock(_)) => Ok(only("GET, PUT")),
        (_, Collection::Travelers | Collection::Records) => Ok(only("GET")),
    }
}

impl Collection {
    /// Clients check out, and look at what is on sale and at a traveler's points.
    fn is_operators(self, method: &Method) -> bool {
        match self {
            Collection::Checkouts | Collection::Travelers => false,
            Collection::Stock(_) => method != Method::GET,
            Collection::Records => true,
        }
    }

    /// Takes `checkouts/k1` apart.
    fn split(path: &str) -> Option<(Collection, &str)> {
        let (name, id) = path.split_once('/').filter(|(_, id)| !id.contains('/'))?;
        let collection = match name {
            "checkouts" => Collection::Checkouts,
            "flights" => Collection::Stock(Kind::Flight),
            "hotels" => Collection::Stock(Kind::Hotel),
            "cars" => Collection::Stock(Kind::Car),
            "travelers" => Collection::Travelers,
            "records" => Collection::Records,
            _ => return None,
        };
        Some((collection, id))
    }
}

fn only(methods: &'static str) -> Response {
    let problem = Problem::new(StatusCode::METHOD_NOT_ALLOWED, format!("this route takes only {methods}"));
    ([(ALLOW, HeaderValue::from_static(methods))], problem).into_response()
}
