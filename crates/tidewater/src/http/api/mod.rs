//! Workflows, signals and queries as JSON over HTTP, for those that an application chooses to expose.

mod answers;
mod body;
mod openapi;

use axum::{
    Router,
    extract::{DefaultBodyLimit, Request, State},
    http::StatusCode,
    middleware::{self, Next},
    response::Response,
    routing::{get, post, put},
};
use schemars::JsonSchema;

use self::openapi::Document;
use super::{Ingress, Problem, parameters::NoParameters};
use crate::{Client, Handler, Signal, Value, Workflow};

const LARGEST_BODY_BYTES: usize = 64 << 10;

/// A [`Value`] that can describe itself in the OpenAPI document. Derive `schemars::JsonSchema` beside serde's traits.
pub trait Json: Value + JsonSchema + Send + Sync {}

impl<T: Value + JsonSchema + Send + Sync> Json for T {}

/// The routes of what is exposed, and `GET /v1/openapi.json`, which describes them.
///
/// Whoever has the client token can send any value of the input's type. So expose only what checks its own input.
#[derive(Default)]
pub struct Api {
    router: Router<Client>,
    document: Document,
}

impl Api {
    /// Serves `/v1/workflows/SERVICE/NAME/{id}`: `PUT` starts and waits, or with `?wait=false` detaches; `GET` polls,
    /// or with `?wait=true` attaches; and `POST …/cancel` cancels.
    pub fn workflow<Input: Json, Output: Json>(mut self, &workflow: &Workflow<Input, Output>) -> Api {
        let path = path_of(&workflow);
        let start = move |client, id, wait, body| answers::start(workflow, client, id, wait, body);
        let look = move |client, id, wait| answers::look(workflow, client, id, wait);
        let cancel = move |client, id, body| answers::cancel(workflow, client, id, body);
        let cancel = post(cancel).route_layer(NoParameters::layer());
        self.document.add_workflow::<Input, Output>(&path);
        self.router = self.router.route(&path, put(start).get(look)).route(&format!("{path}/cancel"), cancel);
        self
    }

    /// Serves `PUT /v1/workflows/SERVICE/NAME/{id}/signals/SIGNAL/{signal_id}`.
    pub fn signal<Input: Json, Output: Json, V: Json>(
        mut self,
        &workflow: &Workflow<Input, Output>,
        signal: &'static Signal<V>,
    ) -> Api {
        let path = format!("{}/signals/{}/{{signal_id}}", path_of(&workflow), signal.name());
        let send = move |client, ids, body| answers::signal(workflow, signal, client, ids, body);
        self.document.add_signal::<V>(&path);
        self.router = self.router.route(&path, put(send).route_layer(NoParameters::layer()));
        self
    }

    /// Serves `GET /v1/queries/SERVICE/NAME/{key}`, which runs the handler on that key and drops its writes.
    pub fn query<Output: Json>(mut self, handler: &'static Handler<String, Output>) -> Api {
        let path = format!("/v1/queries/{}/{}/{{key}}", handler.service(), handler.name());
        self.document.add_query::<Output>(&path);
        self.router =
            self.router.route(&path, get(move |_: NoParameters, client, key| answers::query(handler, client, key)));
        self
    }

    /// The routes for all that has been exposed, on one node.
    pub fn routes(self, ingress: Ingress) -> Router {
        let document = self.document.finish();
        self.router
            .route("/v1/openapi.json", get(async |_: NoParameters| axum::Json(document)))
            .method_not_allowed_fallback(async || {
                Problem::new(StatusCode::METHOD_NOT_ALLOWED, "this route takes another method")
            })
            .route_layer(middleware::from_fn_with_state(ingress.clone(), demand_token))
            .fallback(async || Problem::not_found("there is no such route; `GET /v1/openapi.json` lists them"))
            .layer(DefaultBodyLimit::max(LARGEST_BODY_BYTES))
            .with_state(ingress.client)
    }
}

fn path_of<Input: Json, Output: Json>(workflow: &Workflow<Input, Output>) -> String {
    format!("/v1/workflows/{}/{}/{{id}}", workflow.service(), workflow.name())
}

async fn demand_token(State(ingress): State<Ingress>, request: Request, next: Next) -> Result<Response, Problem> {
    ingress.token.caller(request.headers())?;
    Ok(next.run(request).await)
}
