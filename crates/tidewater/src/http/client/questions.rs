//! Asking a running workflow a question over HTTP.

use axum::http::Method;
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewater_protocol::value;

use super::{HttpClient, HttpError, Purpose, encode, mismatch, path_of, segment};
use crate::{Answered, Question, Value, Workflow};

impl HttpClient {
    /// Asks a running workflow a question, and waits for its answer. A run takes one of each kind for each `question_id`,
    /// and gives a repeat the same answer.
    pub async fn ask<Input: Value, Output: Value, V: Value, Reply: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        question: &Question<V, Reply>,
        question_id: &str,
        value: &V,
    ) -> Result<Answered<Reply>, HttpError> {
        /// An enum with a tag inside cannot hold a raw value, and any other would round large integers.
        #[derive(Deserialize)]
        struct Exact<'a> {
            #[serde(borrow)]
            reply: Option<&'a RawValue>,
        }
        let path = format!("{}/questions/{}/{}", path_of(workflow, id)?, question.name(), segment(question_id)?);
        let body = self.send_and_wait((Method::PUT, Purpose::Change), path, encode(value)?).await?;
        let answered: Answered<serde::de::IgnoredAny> = serde_json::from_slice(&body).map_err(mismatch)?;
        let Exact { reply } = serde_json::from_slice(&body).map_err(mismatch)?;
        answered.try_map(|_| value::decode(reply.map_or("null", RawValue::get).as_bytes()).map_err(mismatch))
    }
}
