//! The operator's routes about one run. They reach every workflow, exposed or not, but can start none.

use std::time::Duration;

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Path, rejection::PathRejection},
    http::StatusCode,
    routing::{get, post, put},
};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    HandlerId, Outcome, Request, Response, RunOrder, RunReport, ShardRequest, Until, repair::RunJournal,
};

use super::{Operator, OperatorWith, run_reports::WorkflowReport};
use crate::{
    Client, ClientError, Delivery, Value, Workflow,
    http::{
        Ingress, Problem,
        api::{Body, LARGEST_BODY_BYTES, Sent, checked, show_view},
        no_body::NoBody,
        staleness::Judged,
    },
};

/// A kill waits this long for its run's end, which is ample unless a shard or an outside is away.
const KILL_WAITS: Duration = Duration::from_secs(2);

/// `POST /v1/runs/{service}/{name}/{id}/{cancel or resume}`, and `PUT …/signals/{signal}/{signal_id}`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderReport {
    /// Whether the order came in time.
    pub delivery: Delivery,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Killing {
    #[serde(default)]
    abandon: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Showing {
    #[serde(default)]
    values: bool,
}

pub(super) fn routes() -> Router<Ingress> {
    let signal = put(signal).layer(DefaultBodyLimit::max(LARGEST_BODY_BYTES));
    Router::new()
        .route("/v1/runs", get(super::search::list))
        .route("/v1/runs/{service}/{name}/{id}", get(show))
        .route("/v1/runs/{service}/{name}/", get(show))
        .route("/v1/runs/{service}/{name}/{id}/kill", post(kill))
        .route("/v1/runs/{service}/{name}/{id}/signals/{signal}/{signal_id}", signal)
        .route("/v1/runs/{service}/{name}/{id}/views/{view}", get(view))
        .route("/v1/runs/{service}/{name}/{id}/{order}", post(give_order))
}

#[derive(Deserialize)]
pub(super) struct RunName {
    pub service: String,
    pub name: String,
    /// A child's id may be empty, which the last segment of a route may not.
    #[serde(default)]
    pub id: String,
}

pub(super) type Segments<T> = Result<Path<T>, PathRejection>;

impl RunName {
    fn workflow(&self) -> HandlerId {
        HandlerId::of(&self.service, &self.name)
    }

    async fn request(&self, client: &Client, request: ShardRequest) -> Result<Request, ClientError> {
        client.learn_of(&self.service).await?;
        let (home, _) = client.layout().address_of(&self.service, &self.id).ok_or(ClientError::NotFound)?;
        Ok(Request::Shard(home, request))
    }

    pub async fn order(&self, client: &Client, order: RunOrder) -> Result<Request, ClientError> {
        self.request(client, ShardRequest::order(self.workflow(), self.id.clone(), order)).await
    }

    async fn describe(&self, client: &Client) -> Result<WorkflowReport, ClientError> {
        WorkflowReport::with_history(self.report(client).await?, client)
    }

    pub async fn report(&self, client: &Client) -> Result<RunReport, ClientError> {
        match client.ask(self.order(client, RunOrder::Describe).await?).await? {
            Response::Runs { mut runs, .. } => runs.pop().ok_or(ClientError::Mismatch),
            _ => Err(ClientError::NotFound),
        }
    }

    /// The bytes of a [`RunJournal`], or why there is none.
    pub async fn journal(&self, client: &Client) -> Result<Outcome, ClientError> {
        match client.ask(self.order(client, RunOrder::Journal).await?).await? {
            Response::Answer(journal) => Ok(journal),
            _ => Err(ClientError::NotFound),
        }
    }

    /// The order is logged before it is sent too, since it may act though its sender hangs up.
    pub async fn logged<T>(
        &self,
        order: &str,
        sending: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let (workflow, id) = (format!("{}/{}", self.service, self.name), &self.id);
        tracing::info!(order, workflow, id, "an operator gives an order");
        sending
            .await
            .inspect(|_| tracing::info!(order, workflow, id, "the order is durable, or its run had ended"))
            .inspect_err(|why| match tidewater_node::lacks_clients_aim() {
                true => tracing::info!(order, workflow, id, "the order is to come again, with its aim"),
                false => tracing::info!(order, workflow, id, why = why.to_string(), "the order was not confirmed"),
            })
    }
}

impl Client {
    /// This node may have been away while a worker added the service, so it asks before it says that there is none.
    pub(super) async fn learn_of(&self, service: &str) -> Result<(), ClientError> {
        if self.layout().service(service).is_none() {
            self.node().catch_up().await?;
        }
        Ok(())
    }

    /// The run with this id and its history, whether or not it has ended. `None` if there is none.
    pub async fn history<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<Option<WorkflowReport>, ClientError> {
        let run = RunName { service: workflow.service().into(), name: workflow.name().into(), id: id.into() };
        match run.describe(self).await {
            Err(ClientError::NotFound) => Ok(None),
            report => report.map(Some),
        }
    }
}

async fn show(
    OperatorWith(client, Showing { values }): OperatorWith<Showing>,
    path: Segments<RunName>,
) -> Result<Json<WorkflowReport>, Problem> {
    let Path(run) = path?;
    let mut report = run.describe(&client).await?;
    if let Some(history) = report.history.as_mut().filter(|_| values) {
        match run.journal(&client).await? {
            Ok(journal) => {
                let journal = RunJournal::decode(&journal).ok_or(ClientError::Mismatch)?;
                history.add_values(client.on_own_build(|build| journal.values(build)));
            }
            Err(why) => history.no_values = Some(why.to_string()),
        }
    }
    Ok(Json(report))
}

async fn view(
    Operator(client): Operator,
    path: Segments<(String, String, String, String)>,
) -> Result<axum::response::Response, Problem> {
    let Path((service, name, id, view)) = path?;
    show_view(&client, RunName { service, name, id }.order(&client, RunOrder::view(&view)).await?).await
}

/// Answers 202 if the kill is durable but the run has not ended yet.
async fn kill(
    OperatorWith(client, Killing { abandon }): OperatorWith<Killing>,
    path: Segments<RunName>,
    _: NoBody,
) -> Result<(StatusCode, Json<WorkflowReport>), Problem> {
    let (Path(run), (word, order)) =
        (path?, if abandon { ("abandon", RunOrder::Abandon) } else { ("kill", RunOrder::Kill) });
    run.logged(word, client.deliver(run.order(&client, order).await?)).await?;
    let look = ShardRequest::Look { workflow: run.workflow(), id: run.id.clone(), until: Until::Ended };
    _ = tokio::time::timeout(KILL_WAITS, client.ask(run.request(&client, look).await?)).await;
    let report = run.describe(&client).await?;
    Ok((if report.state == "killing" { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(report)))
}

async fn give_order(
    Operator(client): Operator,
    path: Segments<(String, String, String, String)>,
    _: NoBody,
) -> Result<Json<OrderReport>, Problem> {
    let Path((service, name, id, word)) = path?;
    let order = match word.as_str() {
        "cancel" => RunOrder::Cancel,
        "resume" => RunOrder::Resume,
        _ => return Err(Problem::not_found("the orders are `cancel`, `resume`, `kill`, `retry`, `settle` and `fork`")),
    };
    let run = RunName { service, name, id };
    Ok(Json(OrderReport { delivery: run.logged(&word, client.deliver(run.order(&client, order).await?)).await? }))
}

/// A signal that its run cannot read would pause that for good. So a linked run is asked first, since only its code has
/// the type. For a worker's run there is the schema in its manifest, and then a worker is asked.
async fn signal(
    Operator(client): Operator,
    path: Segments<(String, String, String, String, String)>,
    body: Body,
) -> Result<Json<OrderReport>, Problem> {
    let Path((service, name, id, signal, signal_id)) = path?;
    let (run, signal_id) = (RunName { service, name, id }, checked(signal_id)?);
    client.learn_of(&run.service).await?;
    let (word, judged) = (format!("signal {signal} {signal_id}"), Judged::now(&client));
    let shape = client.node().shape();
    let delivery = match shape.layout.manifests.get(&run.service) {
        Some(stored) if client.node().catalog().is_remote(run.workflow()) => {
            let mut manifests = [stored.current(), stored.retired()].into_iter();
            let declared = manifests.find_map(|manifest| manifest.workflows.get(&run.name)?.signals.get(&signal));
            let why = || format!("the workers of `{}/{}` declare no signal `{signal}`", run.service, run.name);
            let declared = declared.ok_or_else(|| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why()));
            let (schema, to) = (judged.confirm(declared).await?, (&*run.service, &*run.name, &*run.id, &*signal));
            let sent = Sent::check(body, schema)?.checked_by_worker(&client, to, schema).await;
            let order = run.order(&client, sent.as_signal(&signal, signal_id)).await?;
            sent.explain_by_manifest(run.logged(&word, client.deliver_json_signal(order)).await, judged).await?
        }
        _ => {
            let sent = Sent::check(body, &Default::default())?;
            let check =
                RunOrder::CheckSignal { name: signal.clone(), id: signal_id.clone(), value: sent.value.clone()? };
            let order = run.order(&client, sent.as_signal(&signal, signal_id)).await?;
            let sending = async {
                match client.deliver(run.order(&client, check).await?).await? {
                    Delivery::Durable => client.deliver_json_signal(order).await,
                    Delivery::Ended => Ok(Delivery::Ended),
                }
            };
            run.logged(&word, sending).await?
        }
    };
    Ok(Json(OrderReport { delivery }))
}
