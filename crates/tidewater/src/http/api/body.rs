//! Reading a request's body as a workflow's input or a signal.

use std::fmt::Display;

use axum::{
    body::Bytes,
    extract::{FromRequest, Request},
};
use bytes::Buf;
use serde_json::value::RawValue;
use tidewater_protocol::{
    RunOrder, frames,
    value::{self, BodyDigest, DEEPEST_FROM_A_CLIENT},
};

use super::{
    Json, LARGEST_BODY_BYTES,
    schema::{self, Schema},
};
use crate::{
    ClientError,
    http::{Problem, body_text, request_body::explain, staleness::Judged},
};

/// A body that has arrived whole, and is UTF-8. Or one field of such a body.
#[derive(Clone)]
pub struct Body {
    bytes: Bytes,
    /// What a refusal calls it.
    name: &'static str,
}

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Body, Problem> {
        Body::of_bytes(Bytes::from_request(request, state).await.map_err(|why| explain(why, LARGEST_BODY_BYTES))?)
    }
}

impl Body {
    pub fn of_bytes(mut body: Bytes) -> Result<Body, Problem> {
        let byte_order_mark = body.len() - body_text(&body)?.len();
        body.advance(byte_order_mark);
        Ok(Body { bytes: body, name: "the body" })
    }

    /// For a body of the runtime's own form, around an application's values.
    pub fn parse<T: serde::de::DeserializeOwned>(&self) -> Result<T, Problem> {
        serde_json::from_slice(self.json()).map_err(|why| self.malformed(why))
    }

    /// A blank body stands for `null`, which is the JSON of `()`.
    fn json(&self) -> &[u8] {
        if self.bytes.trim_ascii().is_empty() { b"null" } else { &self.bytes }
    }

    fn malformed(&self, why: impl Display) -> Problem {
        Problem::bad_request(format!("{} is malformed: {why}", self.name))
    }

    /// One of those values. If it was left out, it is null.
    pub fn of_field(name: &'static str, value: Option<Box<RawValue>>) -> Body {
        Body { bytes: value.map(|it| Bytes::copy_from_slice(it.get().as_bytes())).unwrap_or_default(), name }
    }

    /// The workflow's input and the signal's value, in the body of a signal-with-start.
    pub fn split_for_start(&self) -> Result<(Body, Body), Problem> {
        let WithStart::<Option<Box<RawValue>>, _> { input, value } = self.parse()?;
        Ok((Body::of_field("the input", input), Body::of_field("the value", value)))
    }
}

#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(inline)]
pub struct WithStart<Input, V> {
    /// What the workflow is started with, if nothing has its id.
    pub input: Input,
    /// The signal's value.
    pub value: V,
}

/// What a body holds. JSON that this build cannot read is not refused yet, since another build may have taken it.
pub struct Sent {
    pub value: Result<Bytes, Problem>,
    pub digest: Option<BodyDigest>,
    /// What is wrong with the input that came with a signal.
    cannot_start: Option<Problem>,
}

impl Sent {
    pub fn read<T: Json>(body: Body) -> Result<Sent, Problem> {
        Sent::read_with(body, |body| value::decode::<T>(body).and_then(|value| value::encode_from_client(&value)))
    }

    /// For a worker's code, whose types the node knows only by their schemas. The value stays as it was written.
    pub fn check(body: Body, schema: &Schema) -> Result<Sent, Problem> {
        Sent::read_with(body, |body| {
            let tree = serde_json::from_slice(body).map_err(|why| why.to_string())?;
            if depth_of(&tree) > DEEPEST_FROM_A_CLIENT {
                return Err(format!("it nests more than {DEEPEST_FROM_A_CLIENT} deep"));
            }
            let value = frames::Value::new(body).map_err(|why| why.to_string())?;
            schema::check(&tree, schema).map(|()| Bytes::copy_from_slice(value.as_str().as_bytes()))
        })
    }

    pub fn read_with<Why: Display>(
        body: Body,
        read: impl FnOnce(&[u8]) -> Result<Bytes, Why>,
    ) -> Result<Sent, Problem> {
        let value = read(body.json()).map_err(|why| body.malformed(why));
        match (value, BodyDigest::of(body.json())) {
            (Err(malformed), None) => Err(malformed),
            (value, digest) => Ok(Sent { value, digest, cannot_start: None }),
        }
    }

    pub fn as_signal(&self, name: &str, id: String) -> RunOrder {
        match self.value.clone() {
            Ok(value) => RunOrder::Signal { name: name.into(), id, value, body: self.digest },
            Err(_) => RunOrder::UnreadableSignal { name: name.into(), id, body: self.digest },
        }
    }

    /// If the signal or the input cannot be read, it starts nothing. A run that exists needs no input.
    pub fn as_signal_with_start(&mut self, input: Result<Bytes, Problem>, name: &str, id: String) -> RunOrder {
        self.cannot_start = input.clone().err();
        match (self.as_signal(name, id), input) {
            (RunOrder::Signal { name, id, value, body }, Ok(input)) => {
                RunOrder::SignalWithStart { input, name, id, value, body }
            }
            (signal, _) => signal,
        }
    }

    /// If the cluster refuses a body that could not be read, then it is no retry, and its own fault is the reason.
    pub fn explain<T>(self, answer: Result<T, ClientError>) -> Result<T, Problem> {
        answer.map_err(|error| self.fault_behind(&error).unwrap_or_else(|| error.into()))
    }

    /// The same, for a body that was read by a worker's schema.
    pub async fn explain_by_manifest<T>(
        self,
        answer: Result<T, ClientError>,
        judged: Judged<'_>,
    ) -> Result<T, Problem> {
        match answer.as_ref().err().and_then(|error| self.fault_behind(error)) {
            Some(fault) => judged.confirm(Err(fault)).await,
            None => Ok(answer?),
        }
    }

    fn fault_behind(self, error: &ClientError) -> Option<Problem> {
        match error {
            ClientError::Unavailable(_) => None,
            ClientError::NotFound => self.cannot_start.or(self.value.err()),
            _ => self.value.err(),
        }
    }
}

/// In arrays and objects.
fn depth_of(value: &serde_json::Value) -> usize {
    match value {
        serde_json::Value::Array(items) => 1 + items.iter().map(depth_of).max().unwrap_or(0),
        serde_json::Value::Object(fields) => 1 + fields.values().map(depth_of).max().unwrap_or(0),
        _ => 0,
    }
}
