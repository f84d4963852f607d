//! The messages of each direction.

use std::ops::Not;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{
    Activation, Command, Endpoint, Hello, Hints, LineStep, Manifest, Question, Text, Use, Value, Welcome,
    tagged::tagged,
};

tagged! {
    /// What a node sends. The form of a `value` depends on the [`Question`] that it answers.
    pub enum ToWorker<'a> {
        "welcome" => Welcome { welcome: Welcome },
        "refused" => Refused { why: Text<'a>, is_final: bool },
        "endpoints" => Endpoints { endpoints: Vec<Endpoint> },
        "ping" => Ping { number: u64 },
        "bye" => Bye,
        "step" => Step {
            name: Text<'a>, key: Text<'a>, step: Option<Text<'a>>, hints: Hints<'a>, input: Value<'a>;
            answer: Option<Value<'a>>
        },
        "line" => Line { key: Text<'a>, hints: Hints<'a>, steps: Vec<LineStep<'a>> },
        "value" => Value { answer: &'a RawValue },
        "cancel" => Cancel,
        "call" => Call {
            name: Text<'a>, key: Text<'a>, input: Value<'a>, time_limit_ms: u64, idempotency_key: Option<Text<'a>>
        },
        "resolve" => Resolve {
            name: Text<'a>, key: Option<Text<'a>>, input: Value<'a>, time_limit_ms: u64, after_restore: bool
        },
        "start" => Start {
            name: Text<'a>, workflow_id: Text<'a>, seed: Text<'a>, input: Value<'a>, patches: Vec<Text<'a>>,
            activations: Vec<Activation<'a>>
        },
        "activate" => Activate { activation: Activation<'a> },
        "forget" => Forget,
        "alone" => Alone { request: Box<ToWorker<'a>> },
        "pause" => Pause,
        "resume" => Resume,
    }
}

tagged! {
    /// What a worker sends.
    pub enum ToNode<'a> {
        "hello" => Hello { hello: Box<Hello> },
        "manifest" => Manifest { manifest: Manifest },
        "pong" => Pong { number: u64 },
        "drain" => Drain,
        "read" => Read { uses: Vec<Use<'a>>, question: Question<'a> },
        "done" => Done { uses: Vec<Use<'a>>, output: Value<'a> },
        "failed" => Failed { uses: Vec<Use<'a>>, failure: Failure<'a> },
        "again" => Again { why: Text<'a> },
        "cancelled" => Cancelled,
        "answer" => Answer { value: Value<'a> },
        "unclear" => Unclear { why: Text<'a> },
        "not-called" => NotCalled { why: Text<'a> },
        "decision" => Decision { commands: Vec<Vec<Command<'a>>> },
        "miss" => Miss,
        "begun" => Begun,
        "unfit" => Unfit { why: Text<'a> },
        "busy" => Busy,
        "paused" => Paused,
        "emit" => Emit { stream: Text<'a>, value: Value<'a> },
        "overdue" => Overdue { why: Text<'a>, is_awaited: bool },
        "heartbeat" => Heartbeat,
    }
}

/// How a step or a run failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Failure<'a> {
    pub kind: FailureKind,
    #[serde(borrow)]
    pub reason: Text<'a>,
    #[serde(default, skip_serializing_if = "Not::not")]
    pub in_doubt: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    pub keep_writes: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    pub new_key: bool,
    #[serde(borrow, default, skip_serializing_if = "Option::is_none")]
    pub class: Option<Box<FailureClass<'a>>>,
}

/// What the application's code knows a failure by, in any language.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FailureClass<'a> {
    /// The class's name, and then those of the classes that it extends.
    #[serde(borrow)]
    pub names: Vec<Text<'a>>,
    #[serde(borrow)]
    pub data: Value<'a>,
}

impl PartialEq for FailureClass<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.names == other.names && self.data.as_str() == other.data.as_str()
    }
}

impl Eq for FailureClass<'_> {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FailureKind {
    Terminal,
    Retryable,
    Defect,
    Cancelled,
    OverLimit,
    Killed,
}
