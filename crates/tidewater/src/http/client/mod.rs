//! A client of the generated routes, for programs outside the cluster.

mod balancer;
mod ingresses;
mod questions;
mod repairs;
mod schedules;
mod status;
mod streams;
mod verdicts;
mod waits;

use std::{path::Path, sync::Arc, time::Duration};

use axum::{body::Bytes, http::Method};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_protocol::value;

pub use self::{
    balancer::Balancer,
    schedules::HttpSchedule,
    status::{RunState, Status},
    streams::{Followed, StreamReader},
};
use self::{
    ingresses::Ingresses,
    verdicts::Purpose,
    waits::{MOST_HELD_WAITS, Waits},
};
use super::{
    WithStart,
    reports::{ViewReport, WorkflowReport, WorkflowsReport},
};
use crate::{Delivery, Error, RunFilter, Signal, Step, Value, View, Workflow};

const PATIENCE: Duration = Duration::from_secs(30);
/// An ingress that is well answers a wait only after its own wait for the run's end.
const INGRESS_WAITS: Duration = Duration::from_secs(5);

/// Starts, signals and reads [exposed](super::Api) workflows. It needs a tokio runtime, and clones share their connections.
///
/// Requests go to the ingresses in turn. Each is safe to repeat, so it goes on to the next if one fails or answers 503, or
/// if a proxy answers by itself. A start or a read leaves a silent ingress after about 100 ms, and any other after 2 s.
#[derive(Clone)]
pub struct HttpClient {
    ingresses: Arc<Ingresses>,
    waits: Arc<Waits>,
    patience: Duration,
}

/// Why an [`HttpClient`] has no answer to give.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum HttpError {
    /// The run has failed or was cancelled. If it is in doubt, do not just run it again under another id.
    #[error("{}", .0.state.describe())]
    RunFailed(Status<()>),
    /// No ingress answered in time, or one refused after an earlier try may have acted. The text is what the last try met.
    #[error("the outcome is not known, and the same request may be sent again. The last try met {0}")]
    Unavailable(String),
    /// The id has another input, or the signal's id another value.
    #[error("409: {0}")]
    Conflict(String),
    /// No run has this id, or the name is not exposed.
    #[error("404: {0}")]
    NotFound(String),
    /// The cluster refused the request with this other status. After a 4xx nothing has changed.
    #[error("{0}: {1}")]
    Rejected(u16, String),
    /// Nothing was sent, since an id is empty or a value cannot be encoded.
    #[error("{0}")]
    NotSent(String),
    /// The request was carried out, but the declared type cannot hold all of the answer.
    #[error("the answer is not of the declared type: {0}")]
    Mismatch(String),
}

impl HttpClient {
    /// Reads `ingress`, `client_token` and `authority` from a cluster's `cluster.json`, given that file or its folder.
    pub fn new(cluster: impl AsRef<Path>) -> Result<HttpClient, Error> {
        Ingresses::listed_in(cluster.as_ref(), false).map(HttpClient::of)
    }

    /// Like [`new`](Self::new), but with the operator's `token`, which [`runs`](Self::runs) and [`history`](Self::history) need.
    pub fn as_operator(cluster: impl AsRef<Path>) -> Result<HttpClient, Error> {
        Ingresses::listed_in(cluster.as_ref(), true).map(HttpClient::of)
    }

    fn of(ingresses: Ingresses) -> HttpClient {
        HttpClient { ingresses: Arc::new(ingresses), waits: Arc::default(), patience: PATIENCE }
    }

    /// How long a request is tried before it is [`Unavailable`](HttpError::Unavailable). The default is 30 s.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> HttpClient {
        HttpClient { patience, ..self }
    }

    /// Starts a run, or joins the one with this id and input, and gives its output, however long that takes.
    pub async fn run<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        input: &Input,
    ) -> Result<Output, HttpError> {
        // A quarter of a connection's streams are kept for other requests.
        let status = match self.waits.place(self.ingresses.most_streams() * 3 / 4) {
            Some(_held) => {
                let (path, body) = (path_of(workflow, id)?, encode(input)?);
                Status::parse(&self.send_and_wait((Method::PUT, Purpose::Start), path, body).await?)?
            }
            None => self.start(workflow, id, input).await?,
        };
        self.output(workflow, id, status, Purpose::AwaitStarted).await
    }

    /// Like [`run`](Self::run), but returns once the start is durable.
    pub async fn start<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        input: &Input,
    ) -> Result<Status<Output>, HttpError> {
        let path = path_of(workflow, id)? + "?wait=false";
        Status::parse(&self.ingresses.send((Method::PUT, Purpose::Start), &path, encode(input)?, self.patience).await?)
    }

    /// Where a run stands now.
    pub async fn status<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<Status<Output>, HttpError> {
        Status::parse(&self.send(Method::GET, path_of(workflow, id)?, Bytes::new()).await?)
    }

    /// Waits for a run that has been started, however long it takes, and gives its output.
    pub async fn result<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<Output, HttpError> {
        self.output(workflow, id, self.wait(workflow, id, Purpose::Read).await?, Purpose::Read).await
    }

    /// Sends a signal. A run takes one of each kind for each `signal_id`.
    pub async fn signal<Input: Value, Output: Value, V: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        signal: &Signal<V>,
        signal_id: &str,
        value: &V,
    ) -> Result<Delivery, HttpError> {
        let path = format!("{}/signals/{}/{}", path_of(workflow, id)?, signal.name(), segment(signal_id)?);
        delivery(&self.send(Method::PUT, path, encode(value)?).await?)
    }

    /// Like [`signal`](Self::signal), but if nothing has this id, it first starts the workflow with `input`, in one durable step.
    pub async fn signal_with_start<Input: Value, Output: Value, V: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        input: &Input,
        signal: &Signal<V>,
        signal_id: &str,
        value: &V,
    ) -> Result<Delivery, HttpError> {
        let path = format!("{}/signals/{}/{}/with-start", path_of(workflow, id)?, signal.name(), segment(signal_id)?);
        let body = wrap(&WithStart { input: as_field(input)?, value: as_field(value)? });
        delivery(&self.ingresses.send((Method::PUT, Purpose::SignalWithStart), &path, body, self.patience).await?)
    }

    /// What a running workflow has last published as this view, if anything. One that has ended is rejected.
    pub async fn view<Input: Value, Output: Value, V: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        view: &View<V>,
    ) -> Result<Option<V>, HttpError> {
        let answer =
            self.send(Method::GET, format!("{}/views/{}", path_of(workflow, id)?, view.name()), Bytes::new()).await?;
        let report: ViewReport<&RawValue> = serde_json::from_slice(&answer).map_err(mismatch)?;
        let read = || value::decode(report.value.map_or("null", RawValue::get).as_bytes()).map_err(mismatch);
        report.published.then(read).transpose()
    }

    /// Asks a run to stop and undo its steps.
    pub async fn cancel<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<Delivery, HttpError> {
        delivery(&self.send(Method::POST, path_of(workflow, id)? + "/cancel", Bytes::new()).await?)
    }

    /// Runs a handler as a durable, fresh read. The key is its input too.
    pub async fn query<Query: Step>(&self, handler: &Query, key: &str) -> Result<Query::Output, HttpError> {
        let path = format!("/v1/queries/{}/{}/{}", handler.address().0, handler.name_in_service(), segment(key)?);
        value::decode(&self.send(Method::GET, path, Bytes::new()).await?).map_err(mismatch)
    }

    /// What a run has done, whether or not it has ended.
    pub async fn history<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<WorkflowReport, HttpError> {
        let path = repairs::run_path(workflow, id)?;
        serde_json::from_slice(&self.send(Method::GET, path, Bytes::new()).await?).map_err(mismatch)
    }

    /// One page of the runs that pass the filter, as from [`Client::runs`](crate::Client::runs).
    pub async fn runs(&self, filter: &RunFilter) -> Result<WorkflowsReport, HttpError> {
        let path = format!("/v1/runs?{}", filter.to_query());
        serde_json::from_slice(&self.send(Method::GET, path, Bytes::new()).await?).map_err(mismatch)
    }

    async fn wait<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        purpose: Purpose,
    ) -> Result<Status<Output>, HttpError> {
        let (path, held) = (path_of(workflow, id)? + "?wait=true", self.waits.place(MOST_HELD_WAITS));
        if held.is_none() {
            self.await_end(&format!("{}/{}", workflow.service(), workflow.name()), id).await?;
        }
        Status::parse(&self.send_and_wait((Method::GET, purpose), path, Bytes::new()).await?)
    }

    async fn output<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        mut status: Status<Output>,
        purpose: Purpose,
    ) -> Result<Output, HttpError> {
        loop {
            let Status { state, rollbacks, leftovers, class } = status;
            let state = match state {
                RunState::Running => {
                    status = self.wait(workflow, id, purpose).await?;
                    continue;
                }
                RunState::Succeeded(output) => {
                    if leftovers != Default::default() {
                        tracing::warn!("`{}` {id:?} has succeeded, and left behind: {leftovers:?}", workflow.name());
                    }
                    return Ok(output);
                }
                RunState::Failed { reason, in_doubt } => RunState::Failed { reason, in_doubt },
                RunState::Cancelled => RunState::Cancelled,
            };
            return Err(HttpError::RunFailed(Status { state, rollbacks, leftovers, class }));
        }
    }

    async fn send_and_wait(&self, kind: (Method, Purpose), path: String, body: Bytes) -> Result<Bytes, HttpError> {
        self.ingresses.send(kind, &path, body, self.patience.saturating_add(INGRESS_WAITS)).await
    }

    async fn send(&self, method: Method, path: String, body: Bytes) -> Result<Bytes, HttpError> {
        let purpose = Purpose::of(&method);
        self.ingresses.send((method, purpose), &path, body, self.patience).await
    }
}

fn path_of<Input: Value, Output: Value>(workflow: &Workflow<Input, Output>, id: &str) -> Result<String, HttpError> {
    Ok(format!("/v1/workflows/{}/{}/{}", workflow.service(), workflow.name(), segment(id)?))
}

fn segment(name: &str) -> Result<String, HttpError> {
    if name.is_empty() {
        return Err(HttpError::NotSent("an id or a key cannot be empty".into()));
    }
    Ok(utf8_percent_encode(name, NON_ALPHANUMERIC).to_string())
}

fn encode(value: &impl Value) -> Result<Bytes, HttpError> {
    value::encode_from_client(value).map_err(|why| HttpError::NotSent(why.to_string()))
}

/// For a value inside a body of the runtime's own form.
fn as_field(value: &impl Value) -> Result<Box<RawValue>, HttpError> {
    Ok(serde_json::from_slice(&encode(value)?).expect("an encoded value is JSON"))
}

fn wrap(fields: &impl Serialize) -> Bytes {
    serde_json::to_vec(fields).expect("it is plain data").into()
}

fn delivery(answer: &[u8]) -> Result<Delivery, HttpError> {
    #[derive(Deserialize)]
    struct Receipt {
        delivery: Delivery,
    }
    serde_json::from_slice(answer).map(|Receipt { delivery }| delivery).map_err(mismatch)
}

fn mismatch(why: impl ToString) -> HttpError {
    HttpError::Mismatch(why.to_string())
}
