//! The generated routes for what workers' manifests expose. They follow the layout, and pass values on as they were written.
//!
//! A name that the nodes' own build declares, linked or remote, is not served here. That build says what it exposes.

use std::sync::{Arc, RwLock};

use axum::{
    Router,
    extract::{Path, Query, State, rejection::QueryRejection},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post, put},
};
use futures_util::FutureExt;
use percent_encoding::percent_decode_str;
use serde_json::value::RawValue;
use tidewater_protocol::{
    Catalog, HandlerId, RunOrder, ShardRequest, StartInput, StoredManifests,
    application::{proxy::Names, signal_of_question},
    frames::{HandlerManifest, WorkflowManifest},
};

use super::{
    answers::{self, Answer, Receipt, Segments, WaitOptions, checked},
    body::{Body, Sent},
    many_starts,
    openapi::Document,
    schedules,
    schema::Schema,
    starts::PlainStart,
    waits,
};
use crate::{
    Client, ClientError,
    client::report_with,
    cluster::Topology,
    http::{
        Ingress, Problem, Request, Routes, Start, WholeRequest, no_body::NoBody, parameters::NoParameters,
        staleness::Judged,
    },
};

const WORKFLOWS: &str = "/v1/workflows/";
const QUERIES: &str = "/v1/queries/";

/// What workers expose, as this node knows it.
pub struct Exposed {
    pub client: Client,
    /// With the version of the layout that it is at least as new as.
    catalog: RwLock<(u32, Arc<Catalog>)>,
}

/// The manifests of one version of the layout.
struct Manifests<'a> {
    exposed: &'a Exposed,
    shape: Arc<Topology>,
}

impl Exposed {
    pub fn new(client: Client) -> Exposed {
        Exposed { catalog: RwLock::new((0, client.node().catalog())), client }
    }

    pub fn add_to(&self, document: &mut Document) {
        let manifests = self.manifests();
        for (service, stored) in &manifests.shape.layout.manifests {
            let is_served = |name: &str| manifests.declaring(service, name).is_some();
            for (name, workflow) in stored.current().workflows.iter().filter(|it| is_served(it.0)) {
                document.add_workers_workflow(&format!("{WORKFLOWS}{service}/{name}/{{id}}"), workflow);
            }
            for (name, handler) in stored.current().handlers.iter().filter(|it| it.1.query && is_served(it.0)) {
                document.add_workers_query(&format!("{QUERIES}{service}/{name}/{{key}}"), handler);
            }
        }
    }

    /// Linked or in workers, and exposed or not.
    pub fn is_workflow(&self, service: &str, name: &str) -> bool {
        let catalog = self.catalog();
        self.client.layout().service(service).is_some()
            && catalog.has(service, name)
            && catalog.is_workflow(HandlerId::of(service, name))
    }

    /// Linked or in workers.
    pub fn is_exposed_workflow(&self, service: &str, name: &str) -> bool {
        self.client.exposed_workflows.lock().expect("no holder panics").contains(&HandlerId::of(service, name))
            || self.manifests().workflow(service, name).is_some()
    }

    /// Linked or in workers. With no `stream`, any of the workflow's will do.
    fn has_stream(&self, service: &str, name: &str, stream: Option<&str>) -> bool {
        let (workflow, is_it) = (HandlerId::of(service, name), |other: &str| stream.is_none_or(|it| it == other));
        let is_linked = |&(of, other): &(HandlerId, &str)| of == workflow && is_it(other);
        self.client.exposed_streams.lock().expect("no holder panics").iter().any(is_linked)
            || self.manifests().any_workflow(service, name).is_some_and(|(it, _)| it.streams.keys().any(|it| is_it(it)))
    }

    /// Checks an input of any workflow by what the node knows of it: its type, or else its workers' schema.
    pub fn read_input(&self, service: &str, name: &str, input: Body) -> Result<axum::body::Bytes, Problem> {
        let (workflow, code) = (HandlerId::of(service, name), self.client.node().linked_code());
        if !self.catalog().is_remote(workflow) {
            let read =
                |sent: &[u8]| code.and_then(|it| it.rewrite_input(workflow, sent)).ok_or("no type here can read it")?;
            return Sent::read_with::<String>(input, read)?.value;
        }
        let shape = self.client.node().shape();
        let manifest = shape.layout.manifests.get(service).and_then(|it| it.current().workflows.get(name));
        let lacking =
            || Problem::not_found(format!("the newest workers of `{service}` lack `{name}`, so it takes no new run"));
        Sent::check(input, &manifest.ok_or_else(lacking)?.input)?.value
    }

    fn manifests(&self) -> Manifests<'_> {
        Manifests { exposed: self, shape: self.client.node().shape() }
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        let (version, (known, catalog)) =
            (self.client.node().shape().layout.version, self.catalog.read().expect("no holder panics").clone());
        if known >= version {
            return catalog;
        }
        let catalog = self.client.node().catalog();
        *self.catalog.write().expect("no holder panics") = (version, catalog.clone());
        catalog
    }
}

impl Manifests<'_> {
    /// Also says whether the manifest in force has it. If not, only the runs that exist can be reached.
    fn workflow(&self, service: &str, name: &str) -> Option<(&WorkflowManifest, bool)> {
        self.any_workflow(service, name).filter(|(workflow, _)| workflow.exposed)
    }

    /// A signal may be exposed though its workflow is not.
    fn signal(&self, service: &str, name: &str, signal: &str) -> Option<&Schema> {
        self.any_workflow(service, name)?.0.signals.get(signal)
    }

    fn question(&self, service: &str, name: &str, question: &str) -> Option<&Schema> {
        Some(&self.any_workflow(service, name)?.0.questions.get(question)?.value)
    }

    fn has_view(&self, service: &str, name: &str, view: &str) -> bool {
        self.any_workflow(service, name).is_some_and(|(workflow, _)| workflow.views.contains_key(view))
    }

    fn any_workflow(&self, service: &str, name: &str) -> Option<(&WorkflowManifest, bool)> {
        let stored = self.declaring(service, name)?;
        let current = stored.current().workflows.get(name);
        Some((current.or_else(|| stored.retired().workflows.get(name))?, current.is_some()))
    }

    fn query(&self, service: &str, name: &str) -> Option<&HandlerManifest> {
        self.declaring(service, name)?.current().handlers.get(name).filter(|handler| handler.query)
    }

    fn declaring(&self, service: &str, name: &str) -> Option<&StoredManifests> {
        let stored = self.shape.layout.manifests.get(service)?;
        (!self.exposed.client.node().built_in_catalog().has(service, name) && self.exposed.catalog().has(service, name))
            .then_some(stored)
    }
}

/// An application's routes, behind those of workers and of schedules.
pub struct WithWorkers<R> {
    application: R,
    ingress: Ingress,
    exposed: Arc<Exposed>,
    router: Router,
}

/// Who answers a request.
enum Owner {
    Application,
    Workers,
    /// The application, unless a manifest that this node has not heard of exposes the name.
    Unknown,
}

impl<R: Routes> WithWorkers<R> {
    pub fn new(application: R, ingress: Ingress) -> WithWorkers<R> {
        let run = format!("{WORKFLOWS}{{service}}/{{name}}/{{id}}");
        let router = Router::new()
            .route(&format!("{run}/cancel"), post(cancel))
            .route(&format!("{run}/signals/{{signal}}/{{signal_id}}"), put(signal))
            .route(&format!("{run}/signals/{{signal}}/{{signal_id}}/with-start"), put(signal_with_start))
            .route(&format!("{run}/questions/{{question}}/{{question_id}}"), put(ask))
            .route(&format!("{run}/views/{{view}}"), get(view))
            .route(&format!("{QUERIES}{{service}}/{{name}}/{{key}}"), get(query))
            .route_layer(NoParameters::layer())
            .route(&run, put(start).get(look))
            .merge(many_starts::routes());
        let exposed = Arc::new(Exposed::new(ingress.client.clone()));
        let router = router
            .merge(schedules::routes().merge(waits::routes()).with_state((ingress.token.clone(), exposed.clone())));
        let streams = super::streams::routes(&run).with_state((ingress.token.clone(), exposed.clone()));
        let router = super::guard(router, &ingress).with_state(exposed.clone()).merge(streams);
        WithWorkers { application, ingress, exposed, router }
    }

    fn owner_of(&self, path: &str) -> Owner {
        let is_of_schedules =
            path.strip_prefix(schedules::PATH).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'));
        if is_of_schedules || path.starts_with(waits::PATH) || path.starts_with(many_starts::PATH) {
            return Owner::Workers;
        }
        let rest = path.strip_prefix(WORKFLOWS).or_else(|| path.strip_prefix(QUERIES));
        let mut segments =
            rest.into_iter().flat_map(|it| it.split('/')).map(|it| percent_decode_str(it).decode_utf8_lossy());
        let Some((service, name)) = segments.next().zip(segments.next()) else { return Owner::Application };
        let is_exposed = match (segments.nth(1).as_deref(), segments.next()) {
            _ if path.starts_with(QUERIES) => self.exposed.manifests().query(&service, &name).is_some(),
            (Some("signals"), Some(signal)) => self.exposed.manifests().signal(&service, &name, &signal).is_some(),
            (Some("questions"), Some(it)) => self.exposed.manifests().question(&service, &name, &it).is_some(),
            (Some("streams"), Some(stream)) => self.exposed.has_stream(&service, &name, Some(&stream)),
            (Some("stream-token"), None) => self.exposed.has_stream(&service, &name, None),
            (Some("views"), Some(view)) => self.exposed.manifests().has_view(&service, &name, &view),
            _ => self.exposed.manifests().workflow(&service, &name).is_some(),
        };
        let built_in = self.ingress.client.node().built_in_catalog();
        if is_exposed {
            Owner::Workers
        } else if built_in.has(&service, &name) || built_in.is_linked_service(&service) {
            Owner::Application
        } else {
            Owner::Unknown
        }
    }

    /// A client takes a 404 to mean that no run has its id. But this node may have been cut off while the workflow was
    /// deployed, so it asks the coordinator before it says that.
    async fn answer_unknown(&self, request: Request) -> Response {
        let (uri, caller) = (request.uri().clone(), self.ingress.token.any_caller(request.headers()));
        let response = self.application.answer(request).await;
        if response.status() != StatusCode::NOT_FOUND {
            return response;
        } else if let Err(problem) = caller {
            return problem.into_response();
        }
        let why = match (self.ingress.client.node().catch_up().await, self.owner_of(uri.path())) {
            (_, Owner::Workers) => "this node has only just heard of this route; send the same request again",
            (Err(_), _) => {
                "this node knows no such route, and cannot ask the coordinator whether a worker has added it; try again"
            }
            (Ok(()), _) => return response,
        };
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).into_response()
    }
}

impl<R: Routes> Routes for WithWorkers<R> {
    fn answer(&self, request: Request) -> impl Future<Output = Response> + Send {
        // Boxed, so that they make no future of the application's larger.
        match self.owner_of(request.uri().path()) {
            Owner::Application => self.application.answer(request).left_future(),
            Owner::Workers => self.router.answer(request).boxed().right_future(),
            Owner::Unknown => self.answer_unknown(request).boxed().right_future(),
        }
    }

    fn start(&self, request: &WholeRequest) -> Option<Start> {
        match self.owner_of(request.uri().path()) {
            Owner::Application => self.application.start(request),
            Owner::Workers => plain_start(&self.exposed, PlainStart::of(request)?),
            Owner::Unknown => None,
        }
    }
}

/// The run that a path names.
struct Run<'a> {
    client: &'a Client,
    service: &'a str,
    workflow: HandlerId,
    id: String,
}

impl<'a> Run<'a> {
    fn new(exposed: &'a Exposed, service: &'a str, name: &str, id: String) -> Result<Run<'a>, Problem> {
        Ok(Run { client: &exposed.client, service, workflow: HandlerId::of(service, name), id: checked(id)? })
    }

    fn request(&self, request: ShardRequest) -> tidewater_protocol::Request {
        let address = self.client.layout().address_of(self.service, &self.id);
        tidewater_protocol::Request::Shard(address.expect("a service with a manifest has shards").0, request)
    }

    fn order(&self, order: RunOrder) -> tidewater_protocol::Request {
        self.request(ShardRequest::order(self.workflow, self.id.clone(), order))
    }
}

/// A service, a name, and an id or a key.
type Named = Segments<(String, String, String)>;
type Options = Result<Query<WaitOptions>, QueryRejection>;

async fn start(State(exposed): State<Arc<Exposed>>, path: Named, options: Options, body: Body) -> Answer {
    let Path((service, name, id)) = path?;
    let (judged, manifests) = (Judged::now(&exposed.client), exposed.manifests());
    let (workflow, is_current) = manifests.workflow(&service, &name).ok_or_else(super::no_route)?;
    let run = Run::new(&exposed, &service, &name, id)?;
    let mut sent = Sent::check(body, &workflow.input)?;
    if !is_current {
        sent.value =
            Err(Problem::not_found(format!("the newest workers of `{service}` lack `{name}`, so it takes no new run")));
    }
    let input = StartInput { value: sent.value.clone().ok(), body: sent.digest };
    let start = |until| {
        let request = ShardRequest::Start { workflow: run.workflow, id: run.id.clone(), input: input.clone(), until };
        let sending = run.client.send_start((&service, &name), run.request(request));
        async { report_with(sending.await?, raw) }
    };
    let progress = answers::start_and_report(start, options?.until(true)).await;
    sent.explain_by_manifest(progress, judged).await.map(answers::reply)
}

/// [`start`] for a request that this node's manifest finds nothing wrong with.
fn plain_start(exposed: &Exposed, PlainStart { service, name, id, until, body }: PlainStart) -> Option<Start> {
    let manifests = exposed.manifests();
    let (workflow, _) = manifests.workflow(service, name).filter(|&(_, is_current)| is_current)?;
    let (run, sent) = (Run::new(exposed, service, name, id.into()).ok()?, Sent::check(body, &workflow.input).ok()?);
    let input = StartInput { value: Some(sent.value.ok()?), body: sent.digest };
    let request = run.request(ShardRequest::Start { workflow: run.workflow, id: id.into(), input, until });
    let names = (service.to_owned().into(), name.to_owned().into());
    Some(Start::of_request(names, request, |_, outcome| answers::json_of(report_with(outcome?, raw)?)).or_running())
}

async fn look(State(exposed): State<Arc<Exposed>>, path: Named, options: Options) -> Answer {
    let Path((service, name, id)) = path?;
    exposed.manifests().workflow(&service, &name).ok_or_else(super::no_route)?;
    let run = Run::new(&exposed, &service, &name, id)?;
    let look = |until| run.request(ShardRequest::Look { workflow: run.workflow, id: run.id.clone(), until });
    let answer = answers::look_and_report(run.client, look, options?.until(false)).await?;
    Ok(answers::reply(report_with(answer, raw)?))
}

async fn cancel(State(exposed): State<Arc<Exposed>>, path: Named, _: NoBody) -> Answer {
    let Path((service, name, id)) = path?;
    exposed.manifests().workflow(&service, &name).ok_or_else(super::no_route)?;
    let run = Run::new(&exposed, &service, &name, id)?;
    Ok(axum::Json(Receipt { delivery: run.client.deliver(run.order(RunOrder::Cancel)).await? }).into_response())
}

async fn signal(
    State(exposed): State<Arc<Exposed>>,
    path: Segments<(String, String, String, String, String)>,
    body: Body,
) -> Answer {
    let Path((service, name, id, signal, signal_id)) = path?;
    let (judged, manifests) = (Judged::now(&exposed.client), exposed.manifests());
    let schema = manifests.signal(&service, &name, &signal).ok_or_else(super::no_route)?;
    let (run, sent) = (Run::new(&exposed, &service, &name, id)?, Sent::check(body, schema)?);
    let sent = sent.checked_by_worker(run.client, (&service, &name, &run.id, &signal), schema).await;
    let delivery = run.client.deliver_json_signal(run.order(sent.as_signal(&signal, checked(signal_id)?))).await;
    Ok(axum::Json(Receipt { delivery: sent.explain_by_manifest(delivery, judged).await? }).into_response())
}

async fn signal_with_start(
    State(exposed): State<Arc<Exposed>>,
    path: Segments<(String, String, String, String, String)>,
    body: Body,
) -> Answer {
    let (Path((service, name, id, signal, signal_id)), (input, value)) = (path?, body.split_for_start()?);
    let (judged, manifests) = (Judged::now(&exposed.client), exposed.manifests());
    let schema = manifests
        .workflow(&service, &name)
        .and(manifests.signal(&service, &name, &signal))
        .ok_or_else(super::no_route)?;
    let (run, sent) = (Run::new(&exposed, &service, &name, id)?, Sent::check(value, schema)?);
    let mut sent = sent.checked_by_worker(run.client, (&service, &name, &run.id, &signal), schema).await;
    let order = sent.as_signal_with_start(exposed.read_input(&service, &name, input), &signal, checked(signal_id)?);
    let delivery = run.client.deliver_json_signal(run.order(order)).await;
    Ok(axum::Json(Receipt { delivery: sent.explain_by_manifest(delivery, judged).await? }).into_response())
}

/// No worker checks the value first, as one does a signal's, since that would take a flush. The run refuses what it cannot read.
async fn ask(
    State(exposed): State<Arc<Exposed>>,
    path: Segments<(String, String, String, String, String)>,
    body: Body,
) -> Answer {
    let Path((service, name, id, question, question_id)) = path?;
    let (judged, manifests) = (Judged::now(&exposed.client), exposed.manifests());
    let schema = manifests.question(&service, &name, &question).ok_or_else(super::no_route)?;
    let (run, sent) = (Run::new(&exposed, &service, &name, id)?, Sent::check(body, schema)?);
    let signal = signal_of_question(&question);
    let is_same = |first: &[u8], sent: &[u8]| {
        let names = Names { catalog: &exposed.catalog(), layout: &manifests.shape.layout };
        Ok(names.is_same_signal(run.workflow, &signal, first, sent))
    };
    let answered = run.client.send_question(run.order(sent.as_signal(&signal, checked(question_id)?)), is_same).await;
    super::questions::report(sent.explain_by_manifest(answered, judged).await?)
}

async fn view(State(exposed): State<Arc<Exposed>>, path: Segments<(String, String, String, String)>) -> Answer {
    let Path((service, name, id, view)) = path?;
    exposed.manifests().has_view(&service, &name, &view).then_some(()).ok_or_else(super::no_route)?;
    answers::show_view(&exposed.client, Run::new(&exposed, &service, &name, id)?.order(RunOrder::view(&view))).await
}

async fn query(State(exposed): State<Arc<Exposed>>, path: Named) -> Answer {
    let Path((service, name, key)) = path?;
    exposed.manifests().query(&service, &name).ok_or_else(super::no_route)?;
    let (client, key) = (&exposed.client, checked(key)?);
    let input = serde_json::to_vec(&key).expect("it is a string").into();
    let request =
        tidewater_protocol::Request::query(client.layout(), &service, HandlerId::of(&service, &name), &key, input);
    Ok(axum::Json(raw(&client.send_query(request).await?)?).into_response())
}

/// A worker's JSON, as it was written.
#[derive(serde::Serialize)]
#[serde(untagged)]
pub enum Raw {
    Json(Box<RawValue>),
    Undefined(tidewater_protocol::frames::Value<'static>),
}

pub fn raw(output: &[u8]) -> Result<Raw, ClientError> {
    let undefined = tidewater_protocol::frames::Value::undefined();
    if output == undefined.as_str().as_bytes() {
        return Ok(Raw::Undefined(undefined));
    }
    serde_json::from_slice(output).map(Raw::Json).map_err(|_| ClientError::Mismatch)
}
