//! What wakes a workflow, and what it decides.

use std::num::NonZeroU32;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use serde_json::value::RawValue;

use crate::{Failure, Text, Value, tagged::tagged};

/// The time in milliseconds, whether the run is cancelled, and the results that have come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activation<'a>(pub u64, pub bool, #[serde(borrow)] pub Vec<CommandResult<'a>>);

/// The result of the command with this number.
#[derive(Clone, Debug)]
pub struct CommandResult<'a> {
    pub number: u32,
    pub outcome: Result<Value<'a>, Failure<'a>>,
}

impl Serialize for CommandResult<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.outcome {
            Ok(value) => (self.number, true, value).serialize(serializer),
            Err(failure) => (self.number, false, failure).serialize(serializer),
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for CommandResult<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (number, has_succeeded, raw) = <(u32, bool, &RawValue)>::deserialize(deserializer)?;
        let outcome = if has_succeeded { Value::deserialize(raw).map(Ok) } else { Failure::deserialize(raw).map(Err) };
        Ok(CommandResult { number, outcome: outcome.map_err(Error::custom)? })
    }
}

tagged! {
    /// One part of a decision.
    pub enum Command<'a> {
        "chain" => Chain { number: u32, flags: Flags, input: Value<'a>, steps: Vec<Hop<'a>>, retry: Option<Retry> },
        "sleep" => Sleep { number: u32, flags: Flags, until_ms: u64 },
        "signal" => Signal { number: u32, flags: Flags, name: Text<'a> },
        "child" => Child { number: u32, flags: Flags, name: Text<'a>, id: Option<Text<'a>>, input: Value<'a> },
        "spawn" => Spawn { number: u32, flags: Flags, name: Text<'a>, id: Option<Text<'a>>, input: Value<'a> },
        "map" => Map { number: u32, flags: Flags, name: Text<'a>, items: Vec<Value<'a>>, keys: Vec<Text<'a>>, concurrency: u32, retry: Option<Retry>, deadline_ms: Option<u64> },
        "send-signal" => SendSignal { number: u32, flags: Flags, name: Text<'a>, id: Text<'a>, signal: Text<'a>, value: Value<'a> },
        "acquire" => Acquire { number: u32, flags: Flags, name: Text<'a>, key: Text<'a> },
        "compensate" => Compensate { number: u32 },
        "undo" => Undo { name: Text<'a>, key: Text<'a>, input: Value<'a> },
        "publish" => Publish { name: Text<'a>, value: Value<'a> },
        "emit" => Emit { stream: Text<'a>, value: Value<'a> },
        "reply" => Reply { number: u32, value: Value<'a> },
        "refuse" => Refuse { number: u32, reason: Text<'a> },
        "drop" => Drop { number: u32 },
        "lost" => Lost { number: u32 },
        "patch" => Patch { name: Text<'a>, is_required: bool },
        "label" => Label { name: Text<'a>, value: Text<'a> },
        "drew" => Drew { from_flow: u64, by_other_means: u64 },
        "return" => Return { output: Value<'a> },
        "fail" => Fail { failure: Failure<'a> },
        "continue-as" => ContinueAs { flags: Flags, input: Value<'a> },
    }
}

/// A step of a chain: its name, its key, and the name of its undo.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop<'a>(#[serde(borrow)] pub Text<'a>, #[serde(borrow)] pub Text<'a>, #[serde(borrow)] pub Option<Text<'a>>);

/// How a chain goes on from a step whose failure is retryable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retry {
    pub attempts: NonZeroU32,
    pub first_pause_ms: u64,
    pub longest_pause_ms: u64,
}

/// Which handle of its flow a command was made through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Flags {
    pub is_shielded: bool,
    pub is_accounted_for: bool,
    pub may_join: bool,
}

impl TryFrom<u8> for Flags {
    type Error = &'static str;

    fn try_from(sum: u8) -> Result<Self, Self::Error> {
        if sum > 7 {
            return Err("a command has a flag that this version lacks");
        }
        Ok(Flags { is_shielded: sum & 1 != 0, is_accounted_for: sum & 2 != 0, may_join: sum & 4 != 0 })
    }
}

impl From<Flags> for u8 {
    fn from(flags: Flags) -> u8 {
        u8::from(flags.is_shielded) + 2 * u8::from(flags.is_accounted_for) + 4 * u8::from(flags.may_join)
    }
}
