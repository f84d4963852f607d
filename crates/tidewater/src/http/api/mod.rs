//! Workflows, signals and queries as JSON over HTTP, for those that an application chooses to expose.

mod answers;
mod body;
mod event_source;
mod many_starts;
mod of_workers;
mod openapi;
mod questions;
pub(super) mod schedules;
mod schema;
mod signal_check;
mod signal_readers;
mod starts;
pub(crate) mod streams;
pub(super) mod waits;

use std::sync::{Arc, Mutex};

use axum::{
    Router,
    extract::{DefaultBodyLimit, Request, State},
    http::StatusCode,
    middleware::{self, Next},
    response::Response,
    routing::{get, post, put},
};
use percent_encoding::percent_decode_str;
use schemars::JsonSchema;
use tidewater_protocol::{
    HandlerId, RunOrder,
    frames::{Manifest, WorkflowManifest},
};

pub use self::answers::ViewReport;
pub(crate) use self::{answers::show_view, body::WithStart, of_workers::WithWorkers};
pub(super) use self::{
    answers::{checked, start_and_report},
    body::{Body, Sent},
};
use self::{
    of_workers::Exposed,
    openapi::{Document, schema_of},
    signal_readers::SignalReader,
    starts::{Starter, WithStarts},
};
use super::{Ingress, Problem, parameters::NoParameters};
use crate::{Application, Client, Handler, Signal, Value, View, Workflow};

pub(super) const LARGEST_BODY_BYTES: usize = tidewater_protocol::application::VALUE_BYTES;

/// A [`Value`] that can describe itself in the OpenAPI document. Derive `schemars::JsonSchema` beside serde's traits.
pub trait Json: Value + JsonSchema + Send + Sync {}

impl<T: Value + JsonSchema + Send + Sync> Json for T {}

/// The routes of what is exposed, and `GET /v1/openapi.json`, which describes them and those of workers.
///
/// Whoever has the client token can send any value of the input's type. So expose only what checks its own input.
#[derive(Default)]
pub struct Api {
    router: Router<Client>,
    document: Document,
    descriptions: Vec<Description>,
    workflows: Vec<HandlerId>,
    streams: Vec<(HandlerId, &'static str)>,
    starters: Vec<Starter>,
    signal_readers: Vec<SignalReader>,
    /// The routes of signal-with-start, each of which is added if its workflow turns out to be exposed too.
    starting_routes: Vec<(HandlerId, AddRoute)>,
}

/// Marks one thing as exposed, if the manifest has its service.
type Description = Box<dyn Fn(&mut Manifest) -> Option<()> + Send>;

type AddRoute = Box<dyn FnOnce(Api) -> Api + Send>;

impl Api {
    /// Serves `/v1/workflows/SERVICE/NAME/{id}`: `PUT` starts and waits, or with `?wait=false` detaches; `GET` polls,
    /// or with `?wait=true` attaches; and `POST …/cancel` cancels.
    pub fn workflow<Input: Json, Output: Json>(mut self, &workflow: &Workflow<Input, Output>) -> Api {
        let path = path_of(&workflow);
        let start = move |client, id, wait, body| answers::start(workflow, client, id, wait, body);
        let look = move |client, id, wait| answers::look(workflow, client, id, wait);
        let cancel = move |client, id, body| answers::cancel(workflow, client, id, body);
        let cancel = post(cancel).route_layer(NoParameters::layer());
        self.starters.push(starts::starter(workflow));
        self.document.add_workflow::<Input, Output>(&path);
        self.workflows.push(HandlerId::of(workflow.service(), workflow.name()));
        self.descriptions.push(Box::new(move |manifest| {
            let found = find_in(manifest, &workflow)?;
            (found.exposed, found.input, found.output) = (true, schema_of::<Input>(), schema_of::<Output>());
            Some(())
        }));
        self.router = self.router.route(&path, put(start).get(look)).route(&format!("{path}/cancel"), cancel);
        self
    }

    /// Serves `PUT /v1/workflows/SERVICE/NAME/{id}/signals/SIGNAL/{signal_id}`. If the workflow is exposed too, also
    /// `PUT …/with-start`, which first starts it if need be.
    pub fn signal<Input: Json, Output: Json, V: Json>(
        mut self,
        &workflow: &Workflow<Input, Output>,
        signal: &'static Signal<V>,
    ) -> Api {
        let path = format!("{}/signals/{}/{{signal_id}}", path_of(&workflow), signal.name());
        let send = move |client, ids, body| answers::signal(workflow, signal, client, ids, body);
        self.document.add_signal::<V>(&path);
        self.signal_readers.extend(SignalReader::new(&workflow, signal));
        self.descriptions.push(Box::new(move |manifest| {
            find_in(manifest, &workflow)?.signals.insert(signal.name().into(), schema_of::<V>());
            Some(())
        }));
        self.router = self.router.route(&path, put(send).route_layer(NoParameters::layer()));
        let with_start = move |mut api: Api| {
            let path = format!("{path}/with-start");
            let send = move |client, ids, body| answers::signal_with_start(workflow, signal, client, ids, body);
            api.document.add_signal_with_start::<Input, V>(&path);
            Api { router: api.router.route(&path, put(send).route_layer(NoParameters::layer())), ..api }
        };
        self.starting_routes.push((HandlerId::of(workflow.service(), workflow.name()), Box::new(with_start)));
        self
    }

    /// Serves `GET /v1/workflows/SERVICE/NAME/{id}/views/VIEW`, which reads what the running workflow has published.
    pub fn view<Input: Json, Output: Json, V: Json>(
        mut self,
        &workflow: &Workflow<Input, Output>,
        view: &View<V>,
    ) -> Api {
        let name = view.name();
        let path = format!("{}/views/{name}", path_of(&workflow));
        let read = async move |_: NoParameters, State(client): State<Client>, id: answers::Segments<String>| {
            show_view(&client, workflow.order(client.layout(), &answers::checked(id?.0)?, RunOrder::view(name))).await
        };
        self.document.add_view::<V>(&path);
        self.descriptions.push(Box::new(move |manifest| {
            find_in(manifest, &workflow)?.views.insert(name.into(), schema_of::<V>());
            Some(())
        }));
        self.router = self.router.route(&path, get(read));
        self
    }

    /// Serves `GET /v1/queries/SERVICE/NAME/{key}`, which runs the handler on that key and drops its writes.
    pub fn query<Output: Json>(mut self, handler: &'static Handler<String, Output>) -> Api {
        let path = format!("/v1/queries/{}/{}/{{key}}", handler.service(), handler.name());
        self.document.add_query::<Output>(&path);
        self.descriptions.push(Box::new(move |manifest| {
            let found = manifest.services.get_mut(handler.service())?.handlers.get_mut(handler.name())?;
            (found.query, found.output) = (true, schema_of::<Output>());
            Some(())
        }));
        self.router =
            self.router.route(&path, get(move |_: NoParameters, client, key| answers::query(handler, client, key)));
        self
    }

    /// Has a worker's manifest say what is exposed here, with the schemas.
    #[doc(hidden)]
    pub fn describe(&self, manifest: &mut Manifest) {
        self.descriptions.iter().for_each(|describe| _ = describe(manifest));
    }

    /// For a worker, which an ingress asks whether it can read a signal.
    pub(crate) fn with_signal_checks(&self, application: Application) -> Application {
        signal_readers::add_checks(&self.signal_readers, application)
    }

    /// [`routes`](Self::routes) and the application's own, with the short cut for starts.
    pub(crate) fn routes_beside(mut self, own: Router, public: Router, ingress: Ingress) -> WithStarts {
        let (starters, client) = (std::mem::take(&mut self.starters), ingress.client.clone());
        WithStarts { router: self.routes(ingress).merge(own).merge(public), starters, client }
    }

    /// The routes for all that has been exposed, on one node.
    pub fn routes(mut self, ingress: Ingress) -> Router {
        for (workflow, add_route) in std::mem::take(&mut self.starting_routes) {
            if self.workflows.contains(&workflow) {
                self = add_route(self);
            }
        }
        ingress.client.exposed_workflows.lock().expect("no holder panics").append(&mut self.workflows);
        ingress.client.exposed_streams.lock().expect("no holder panics").append(&mut self.streams);
        let parts = Arc::new((Mutex::new(self.document), Exposed::new(ingress.client.clone())));
        let document = async move |_: NoParameters| {
            let mut document = parts.0.lock().expect("no holder panics").clone();
            parts.1.add_to(&mut document);
            axum::Json(document.finish())
        };
        guard(self.router.route("/v1/openapi.json", get(document)), &ingress).with_state(ingress.client)
    }
}

/// Has the routes demand a token and limit their bodies, and answers all other requests with problems.
fn guard<S: Clone + Send + Sync + 'static>(router: Router<S>, ingress: &Ingress) -> Router<S> {
    router
        .method_not_allowed_fallback(async || {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "this route takes another method")
        })
        .route_layer(middleware::from_fn_with_state(ingress.clone(), demand_token))
        .fallback(async || no_route())
        .layer(DefaultBodyLimit::max(LARGEST_BODY_BYTES))
}

fn no_route() -> Problem {
    Problem::not_found(
        "there is no such route; `GET /v1/openapi.json` lists them. Code has one only if it is exposed, and a worker's \
         only once that worker has connected",
    )
}

fn find_in<'a, Input: Json, Output: Json>(
    manifest: &'a mut Manifest,
    workflow: &Workflow<Input, Output>,
) -> Option<&'a mut WorkflowManifest> {
    manifest.services.get_mut(workflow.service())?.workflows.get_mut(workflow.name())
}

fn path_of<Input: Json, Output: Json>(workflow: &Workflow<Input, Output>) -> String {
    format!("/v1/workflows/{}/{}/{{id}}", workflow.service(), workflow.name())
}

async fn demand_token(State(ingress): State<Ingress>, request: Request, next: Next) -> Result<Response, Problem> {
    // The paths are `/v1/KIND/SERVICE/NAME/…`, and that of the OpenAPI document.
    let mut names = request.uri().path().split('/').skip(3).map(|name| percent_decode_str(name).decode_utf8_lossy());
    match names.next().zip(names.next()) {
        Some((service, name)) => ingress.token.caller_of(request.headers(), &service, &name)?,
        None => ingress.token.any_caller(request.headers())?,
    };
    Ok(next.run(request).await)
}
