//! The route by which a client asks a running workflow a question.

use axum::{
    extract::{Path, State},
    response::IntoResponse,
    routing::put,
};
use bytes::Bytes;
use tidewater_protocol::{application::signal_of_question, frames::QuestionManifest};

use super::{
    Api, Json,
    answers::{Answer, Segments, checked},
    body::{Body, Sent},
    find_in,
    of_workers::raw,
    openapi::schema_of,
    path_of,
};
use crate::{Answered, Client, Question, Workflow, http::parameters::NoParameters, questions::are_equal};

impl Api {
    /// Serves `PUT /v1/workflows/SERVICE/NAME/{id}/questions/QUESTION/{question_id}`, which waits for the workflow's answer.
    pub fn question<Input: Json, Output: Json, V: Json, Reply: Json>(
        mut self,
        &workflow: &Workflow<Input, Output>,
        question: &Question<V, Reply>,
    ) -> Api {
        let name = question.name();
        let path = format!("{}/questions/{name}/{{question_id}}", path_of(&workflow));
        let ask = async move |State(client): State<Client>, ids: Segments<(String, String)>, body: Body| {
            let (Path((id, question_id)), sent) = (ids?, Sent::read::<V>(body)?);
            let order = sent.as_signal(&signal_of_question(name), checked(question_id)?);
            let request = workflow.order(client.layout(), &checked(id)?, order);
            report(sent.explain(client.send_question(request, are_equal::<V>).await)?)
        };
        self.document.add_question::<V, Reply>(&path);
        self.descriptions.push(Box::new(move |manifest| {
            let described = QuestionManifest { value: schema_of::<V>(), reply: schema_of::<Reply>() };
            find_in(manifest, &workflow)?.questions.insert(name.into(), described);
            Some(())
        }));
        self.router = self.router.route(&path, put(ask).route_layer(NoParameters::layer()));
        self
    }
}

pub(super) fn report(answered: Answered<Bytes>) -> Answer {
    Ok(axum::Json(answered.try_map(|reply| raw(&reply))?).into_response())
}
