//! Workflows that are serial by a key in their input.
//!
//! A catalog keeps each as a limiter with one permit for a key, named `SERVICE/WORKFLOW#FIELD`. No other name can have a `#`.

use std::{collections::BTreeMap, num::NonZeroU32};

use serde_json::{Map, Value};

use super::{Catalog, ManifestError};
use crate::{
    HandlerId,
    frames::{Limit, ServiceManifest, is_name},
};

/// The field that stands for the whole input.
const WHOLE_INPUT: &str = ".";

pub const ONE_AT_A_TIME: Limit = Limit { concurrency: Some(NonZeroU32::MIN), rate: None };

/// Under which a catalog and a journal keep the order of this workflow.
pub fn order_id(workflow: HandlerId) -> HandlerId {
    HandlerId(!workflow.0)
}

/// The name of the limit, within its service.
pub fn order_name(workflow: &str, field: &str) -> String {
    format!("{workflow}#{field}")
}

/// The workflow and the field in such a name.
pub fn order_parts(name: &str) -> Option<(&str, &str)> {
    name.split_once('#')
}

/// Takes the key of any limit's queue.
pub fn is_order_queue(key: &str) -> bool {
    key.split('/').nth(1).and_then(order_parts).is_some()
}

/// The names that lead to a field such as `customer.id`.
pub fn path_of(field: &str) -> impl Iterator<Item = &str> {
    field.split('.').filter(move |_| field != WHOLE_INPUT)
}

/// The key in an input of this workflow, or why there is none.
pub fn key_in(input: &[u8], (workflow, field): (&str, &str)) -> Result<String, String> {
    let input: Value = serde_json::from_slice(input).unwrap_or_default();
    match path_of(field).fold(&input, |value, name| &value[name]) {
        Value::String(text) => Ok(text.clone()),
        Value::Number(number) if !number.is_f64() => Ok(number.to_string()),
        _ => Err(format!("`{workflow}` is serial by `{field}`, so its input needs a string or an integer there")),
    }
}

/// Says what to write in its place.
pub fn check_field(field: &str) -> Result<(), String> {
    let is_path = field.len() <= 64 && path_of(field).all(is_name);
    is_path
        .then_some(())
        .ok_or("name a field of its input, as in `account` or `customer.id`, or `.` for the input itself".into())
}

/// Says why the field may not be among these.
pub fn check_among<'a>(name: &str, fields: impl Iterator<Item = &'a str> + Clone) -> Result<(), String> {
    let all = || Vec::from_iter(fields.clone()).join("`, `");
    fields
        .clone()
        .any(|it| it == name)
        .then_some(())
        .ok_or_else(|| format!("its input has no `{name}`; choose among `{}`", all()))
}

/// What a schema leaves open is found out at each start.
fn check_schema(field: &str, root: &Map<String, Value>) -> Result<(), String> {
    let referent = |schema: &Map<String, Value>| {
        root.get("$defs")?.get(schema.get("$ref")?.as_str()?.strip_prefix("#/$defs/")?)?.as_object()
    };
    let has_other_type = |schema: &Map<String, Value>, wanted: &[&str]| {
        schema.get("type").and_then(Value::as_str).is_some_and(|it| !wanted.contains(&it))
    };
    let mut schema = referent(root).unwrap_or(root);
    for name in path_of(field) {
        if has_other_type(schema, &["object"]) {
            return Err(format!(
                "its input has no `{name}`, nor any other field there; write `.` for the input itself"
            ));
        }
        let Some(fields) = schema.get("properties").and_then(Value::as_object) else { return Ok(()) };
        check_among(name, fields.keys().map(String::as_str))?;
        let Some(inner) = fields[name].as_object() else { return Ok(()) };
        if inner.contains_key("default") {
            return Err(format!("`{name}` has a default, so a start may leave it out; make it required"));
        }
        schema = referent(inner).unwrap_or(inner);
    }
    match has_other_type(schema, &["string", "integer"]) {
        true => Err("that is no string or integer; name a field that is one".into()),
        false => Ok(()),
    }
}

pub(super) fn check_orders(service: &str, manifest: &ServiceManifest) -> Result<(), ManifestError> {
    manifest.workflows.iter().try_for_each(|(name, workflow)| {
        let Some(field) = &workflow.serial_by else { return Ok(()) };
        check_field(field).and_then(|()| check_schema(field, &workflow.input)).map_err(|why| ManifestError::BadOrder {
            workflow: format!("{service}/{name}"),
            field: field.chars().take(100).collect(),
            why,
        })
    })
}

/// The manifest's limits, and those that stand for its serial workflows.
pub(super) fn limits_with_orders(manifest: &ServiceManifest) -> BTreeMap<String, Limit> {
    let orders = manifest.workflows.iter().filter_map(|(name, it)| Some(order_name(name, it.serial_by.as_ref()?)));
    manifest.limits.clone().into_iter().chain(orders.map(|name| (name, ONE_AT_A_TIME))).collect()
}

impl Catalog {
    /// The field by which this workflow is serial.
    #[inline]
    pub fn serial_by(&self, workflow: HandlerId) -> Option<&str> {
        Some(order_parts(&self.limits()?.get(&order_id(workflow))?.0)?.1)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_field_that_cannot_be_a_key_is_refused_with_advice() {
        let schema = json!({"$ref": "#/$defs/Event", "$defs": {
            "Event": {"type": "object", "properties": {"account": {"type": "string"}, "by": {"$ref": "#/$defs/User"},
                "rate": {"type": "number"}, "zone": {"type": "string", "default": "eu"}, "rest": {}}},
            "User": {"type": "object", "properties": {"id": {"type": "integer"}}}}});
        let check = |field| check_field(field).and_then(|()| check_schema(field, schema.as_object().unwrap()));
        for field in ["account", "by.id", "rest.anything"] {
            assert_eq!(check(field), Ok(()), "{field}");
        }
        let refused = [
            ("acount", "choose among `account`, `by`"),
            ("by.name", "choose among `id`"),
            ("account.id", "nor any other field"),
            ("rate", "no string or integer"),
            (".", "no string or integer"),
            ("zone", "make it required"),
            ("by/id", "name a field"),
            ("", "name a field"),
        ];
        for (field, advice) in refused {
            assert!(check(field).is_err_and(|why| why.contains(advice)), "{field}: {:?}", check(field));
        }
    }
}
