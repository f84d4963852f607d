//! Comparing a replayed or repeated input with the first, when its type has gained fields since.
//!
//! A new build writes such a field's default. The node has no types for a worker's code, but the schemas in its manifest give the defaults.

use serde_json::{Map, Value};

use super::Names;
use crate::{HandlerId, value::is_same_value};

type Schema = Map<String, Value>;

/// References may form a cycle, and unions multiply.
const MOST_SCHEMAS: usize = 256;

impl Names<'_> {
    pub(super) fn is_same_input(&self, code: HandlerId, journaled: &[u8], replayed: &[u8]) -> bool {
        is_same_value(journaled, replayed)
            || self.input_schema(code).is_some_and(|schema| has_gained_only_defaults(schema, journaled, replayed))
    }

    /// Whether a start repeats another. Either may come from the build that has more fields.
    pub fn is_same_start(&self, workflow: HandlerId, first: &[u8], sent: &[u8]) -> bool {
        is_same_but_for_defaults(self.input_schema(workflow), first, sent)
    }

    /// The same, for a signal.
    pub fn is_same_signal(&self, workflow: HandlerId, signal: &str, first: &[u8], sent: &[u8]) -> bool {
        let full_name = self.catalog.name_of(workflow);
        let schema = full_name.split_once('/').and_then(|(service, name)| {
            let workflow = self.layout.manifests.get(service)?.current().workflows.get(name)?;
            match crate::application::question_in_signal(signal) {
                Some(question) => workflow.questions.get(question).map(|it| &it.value),
                None => workflow.signals.get(signal),
            }
        });
        is_same_but_for_defaults(schema, first, sent)
    }

    fn input_schema(&self, code: HandlerId) -> Option<&Schema> {
        let full_name = self.catalog.name_of(code);
        let (service, name) = full_name.split_once('/')?;
        let manifest = self.layout.manifests.get(service)?.current();
        let of_step =
            manifest.handlers.get(name).map(|it| &it.input).or(manifest.effects.get(name).map(|it| &it.input));
        of_step.or(manifest.workflows.get(name).map(|it| &it.input))
    }
}

fn is_same_but_for_defaults(schema: Option<&Schema>, one: &[u8], other: &[u8]) -> bool {
    is_same_value(one, other)
        || schema.is_some_and(|it| has_gained_only_defaults(it, one, other) || has_gained_only_defaults(it, other, one))
}

fn has_gained_only_defaults(schema: &Schema, journaled: &[u8], replayed: &[u8]) -> bool {
    let (Ok(before), Ok(mut after)) = (serde_json::from_slice(journaled), serde_json::from_slice(replayed)) else {
        return false;
    };
    remove_gained_defaults(&mut after, &before, vec![Scoped { schema, root: schema }]);
    is_same_value(journaled, after.to_string().as_bytes())
}

/// A schema, and the one in which its references begin.
#[derive(Clone, Copy)]
struct Scoped<'a> {
    schema: &'a Schema,
    root: &'a Schema,
}

impl<'a> Scoped<'a> {
    fn enter(self, inner: &'a Value) -> Option<Scoped<'a>> {
        let schema = inner.as_object()?;
        Some(Scoped { schema, root: if schema.contains_key("$id") { schema } else { self.root } })
    }

    fn of_field(self, name: &str) -> Option<Scoped<'a>> {
        let declared = self.schema.get("properties").and_then(|fields| fields.get(name));
        self.enter(declared.or(self.schema.get("additionalProperties"))?)
    }

    fn of_item(self, index: usize) -> Option<Scoped<'a>> {
        self.enter(self.schema.get("prefixItems").and_then(|items| items.get(index)).or(self.schema.get("items"))?)
    }

    fn referent(self) -> Option<Scoped<'a>> {
        match self.schema.get("$ref")?.as_str()? {
            "#" => Some(Scoped { schema: self.root, ..self }),
            path => self.enter(self.root.get("$defs")?.get(path.strip_prefix("#/$defs/")?)?),
        }
    }

    fn members(self) -> impl Iterator<Item = Scoped<'a>> {
        let lists = ["anyOf", "oneOf", "allOf"].into_iter().filter_map(move |key| self.schema.get(key)?.as_array());
        lists.flatten().filter_map(move |member| self.enter(member)).chain(self.referent())
    }
}

fn remove_gained_defaults(value: &mut Value, before: &Value, mut schemas: Vec<Scoped>) {
    let mut next = 0;
    while let Some(&schema) = schemas.get(next).filter(|_| schemas.len() < MOST_SCHEMAS) {
        schemas.extend(schema.members());
        next += 1;
    }
    match (value, before) {
        (Value::Object(fields), Value::Object(before)) => fields.retain(|name, field| {
            let schemas: Vec<_> = schemas.iter().filter_map(|it| it.of_field(name)).collect();
            let Some(before) = before.get(name) else {
                return !schemas.iter().any(|it| it.schema.get("default") == Some(field));
            };
            remove_gained_defaults(field, before, schemas);
            true
        }),
        (Value::Array(items), Value::Array(before)) => {
            for (index, (item, before)) in items.iter_mut().zip(before).enumerate() {
                remove_gained_defaults(item, before, schemas.iter().filter_map(|it| it.of_item(index)).collect());
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_replay_may_gain_a_field_only_at_its_default() {
        let schema = json!({"items": {"$id": "order", "anyOf": [{"$ref": "#/$defs/Order"}, {"$ref": "#"}],
            "$defs": {"Order": {"properties": {"count": {"default": 1}, "is_gift": {"default": false}}}}}});
        let fits = |replayed: &str| {
            has_gained_only_defaults(schema.as_object().unwrap(), br#"[{"count": 2}]"#, replayed.as_bytes())
        };
        assert!(fits(r#"[{"count": 2, "is_gift": false}]"#));
        assert!(!fits(r#"[{"count": 2, "is_gift": true}]"#));
        assert!(!fits(r#"[{"count": 2, "note": ""}]"#));
        assert!(!fits(r#"[{"count": 1}]"#));
    }
}
