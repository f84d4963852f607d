//! Asking a running workflow a question, through the node that this process runs.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Answer, Question, Request, Response, RunOrder, ShardRequest, Unavailable, Value, Workflow, value,
};

use crate::{Client, ClientError, client::decode};

/// What became of a question. It is durable, and the same question id always gets the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "status", rename_all = "lowercase")]
#[schemars(inline)]
pub enum Answered<Reply> {
    /// The workflow has replied.
    Replied {
        /// What it gave.
        reply: Reply,
    },
    /// The workflow has said no.
    Refused {
        /// In its own words.
        reason: String,
    },
    /// The workflow has ended without taking the question.
    Ended,
    /// The workflow may have acted on the question, and will never reply.
    Unanswered {
        /// Why not.
        reason: String,
    },
}

impl<Reply> Answered<Reply> {
    pub(crate) fn try_map<T, E>(self, read: impl FnOnce(Reply) -> Result<T, E>) -> Result<Answered<T>, E> {
        Ok(match self {
            Answered::Replied { reply } => Answered::Replied { reply: read(reply)? },
            Answered::Refused { reason } => Answered::Refused { reason },
            Answered::Ended => Answered::Ended,
            Answered::Unanswered { reason } => Answered::Unanswered { reason },
        })
    }
}

impl Client {
    /// Asks the workflow with this id a question, and waits for its answer. It takes one of this kind for each `question_id`.
    /// If that one had another value, the error is [`ClientError::Conflict`].
    pub fn ask_run<Input: Value, Output: Value, V: Value, Reply: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        question: &Question<V, Reply>,
        question_id: &str,
        value: &V,
    ) -> impl Future<Output = Result<Answered<Reply>, ClientError>> + Send + use<'_, Input, Output, V, Reply> {
        let request = workflow.try_ask(self.layout(), id, question, question_id, value);
        async move {
            let answered = self.send_question(request.map_err(ClientError::Refused)?, are_equal::<V>).await?;
            answered.try_map(|reply| decode(&reply))
        }
    }

    /// If the question's id is taken, `is_same` compares that question's value with this one's.
    pub(crate) async fn send_question(
        &self,
        mut request: Request,
        is_same: impl FnOnce(&[u8], &[u8]) -> Result<bool, Unavailable>,
    ) -> Result<Answered<bytes::Bytes>, ClientError> {
        let mut response = self.ask(request.clone()).await?;
        if let Response::SignalIdTaken(first) = &response
            && let Request::Shard(_, ShardRequest::Order { order, .. }) = &mut request
            && let RunOrder::Signal { value, .. } = &mut **order
            && is_same(first, value)?
        {
            // The run's home compares only bytes.
            *value = first.clone();
            response = self.ask(request).await?;
        }
        match response {
            Response::Answered(Answer::Replied(reply)) => Ok(Answered::Replied { reply }),
            Response::Answered(Answer::Refused(reason)) => Ok(Answered::Refused { reason }),
            Response::Answered(Answer::Unanswered(reason)) => Ok(Answered::Unanswered { reason }),
            Response::Ended { outcome: Err(failure), .. } if failure.is_killed() => {
                Ok(Answered::Unanswered { reason: "the workflow was killed".into() })
            }
            Response::Ended { .. } => Ok(Answered::Ended),
            Response::SignalIdTaken(_) => Err(ClientError::Conflict),
            Response::NotFound => Err(ClientError::NotFound),
            Response::Answer(Err(failure)) => Err(ClientError::Refused(failure)),
            _ => Err(ClientError::Mismatch),
        }
    }
}

/// Equal values have different bytes if they hold a set.
pub(crate) fn are_equal<V: Value>(first: &[u8], sent: &[u8]) -> Result<bool, Unavailable> {
    let first: V = value::decode(first).map_err(|_| Unavailable::UnreadableInput)?;
    Ok(value::decode::<V>(sent).is_ok_and(|sent| sent == first))
}
