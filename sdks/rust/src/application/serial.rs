//! Workflows whose runs for one key go one at a time, in the order of their starts.
//!
//! A run's first step takes its place in the key's [queue](super::built_in::limits), and its last gives it up. Both are
//! speculative, so the next run begins before the last is saved, and is rolled back with it. A home acknowledges a start only
//! with its place, which is what makes the queue's order that of the starts.

use serde::{
    Deserializer,
    de::{Error as _, Visitor, value::Error},
    forward_to_deserialize_any,
};
use xxhash_rust::xxh3::xxh3_128;

use super::{Application, Failure, Flow, Permit, Value, Workflow};
use crate::catalog::serial::{
    ONE_AT_A_TIME, check_among, check_field, key_in, order_id, order_name, order_parts, path_of,
};

/// A longer key is cut short, and ends with its hash.
const LONGEST_KEY: usize = 400;

impl Application {
    /// Makes a workflow serial by a field of its input, which must be a string or an integer. Its runs for one key then go one at a
    /// time, in the order in which their starts were acknowledged.
    ///
    /// `field` is the name in the input's JSON, such as `account` or `customer.id`. With `.` the input itself is the key. It panics
    /// if the input is a struct that lacks the field.
    pub fn serial_by<Input: Value, Output: Value>(self, workflow: &Workflow<Input, Output>, field: &str) -> Self {
        let (Workflow { service, name, id, .. }, mut fields) = (*workflow, None);
        _ = Input::deserialize(FieldNames(&mut fields));
        let checked = check_field(field).and_then(|()| match (fields, path_of(field).next()) {
            (Some(fields), Some(first)) => check_among(first, fields.iter().copied()),
            (Some(_), None) => Err("its input is a struct; name one of its fields".into()),
            (None, _) => Ok(()),
        });
        checked.unwrap_or_else(|why| panic!("`{service}/{name}` cannot be serial by `{field}`: {why}"));
        assert!(self.catalog().serial_by(id).is_none(), "`{service}/{name}` can be serial by only one field");
        self.declare_limit(service, &order_name(name, field), ONE_AT_A_TIME)
    }
}

/// Notes the fields of the type that asks it for a struct, and gives no value.
struct FieldNames<'a>(&'a mut Option<&'static [&'static str]>);

impl<'de> Deserializer<'de> for FieldNames<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("there is no value"))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        *self.0 = Some(fields);
        self.deserialize_any(visitor)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

/// The key of the queue for this input, under the limit with this name.
fn queue_of(order: &str, input: &[u8]) -> Result<String, Failure> {
    let (workflow, field) = order_parts(order).expect("it is the name of an order");
    let key = key_in(input, (workflow, field)).map_err(Failure::new)?;
    if key.len() <= LONGEST_KEY {
        return Ok(format!("{order}/{key}"));
    }
    Ok(format!("{order}/{}{:032x}", &key[..key.floor_char_boundary(LONGEST_KEY)], xxh3_128(key.as_bytes())))
}

impl Flow {
    /// Before a run's first step. A replay follows its journal, so a deploy that adds or removes an order affects only later runs.
    pub(super) fn serial_queue(&self, input: &[u8]) -> Result<Option<String>, Failure> {
        self.exchange().limit_named(order_id(self.shared.workflow), |order| queue_of(order, input))
    }

    /// A successor has work in hand, so its code must get to hear of a cancellation. It waits for its turn all the same.
    pub(super) async fn wait_in_order(&self, queue: Option<String>) -> Result<Option<Permit>, Failure> {
        let Some(queue) = queue.filter(|_| !crate::mutant("serial-runs-do-not-wait")) else { return Ok(None) };
        let flow = Flow { is_shielded: self.exchange().is_successor, ..self.clone() };
        flow.take_permit(queue, 1).await.map(Some)
    }
}
