//! What the nodes read from the JSON Schemas in a manifest.

use std::collections::BTreeSet;

use serde_json::{Map, Value};

use crate::frames::ServiceManifest;

type Schema = Map<String, Value>;

/// The names of one object's fields.
pub type FieldSet = BTreeSet<String>;

/// The keywords whose fields are named by the application, and those that hold values.
const NAMING: [&str; 4] = ["properties", "patternProperties", "$defs", "definitions"];
const QUOTING: [&str; 4] = ["default", "const", "enum", "examples"];

/// Also gives the fields of each object that the manifest describes.
pub fn without_defaults(manifest: &ServiceManifest) -> (ServiceManifest, BTreeSet<FieldSet>) {
    let (mut manifest, mut field_sets) = (manifest.clone(), BTreeSet::new());
    let ServiceManifest { handlers, effects, workflows, .. } = &mut manifest;
    let of_handlers = handlers.values_mut().flat_map(|it| [&mut it.input, &mut it.output]);
    let of_effects = effects.values_mut().flat_map(|it| [&mut it.input, &mut it.output]);
    let of_workflows = workflows.values_mut().flat_map(|it| {
        let of_questions = it.questions.values_mut().flat_map(|it| [&mut it.value, &mut it.reply]);
        let named =
            it.signals.values_mut().chain(it.views.values_mut()).chain(it.streams.values_mut()).chain(of_questions);
        [&mut it.input, &mut it.output].into_iter().chain(named)
    });
    let mut unvisited: Vec<&mut Schema> = of_handlers.chain(of_effects).chain(of_workflows).collect();
    while let Some(schema) = unvisited.pop() {
        schema.retain(|keyword, _| keyword != "default");
        field_sets.extend(schema.get("properties").and_then(Value::as_object).map(|it| it.keys().cloned().collect()));
        for (keyword, part) in schema.iter_mut().filter(|(keyword, _)| !QUOTING.contains(&keyword.as_str())) {
            match (part, NAMING.contains(&keyword.as_str())) {
                (Value::Object(named), true) => unvisited.extend(named.values_mut().filter_map(Value::as_object_mut)),
                (Value::Object(inner), false) => unvisited.push(inner),
                (Value::Array(members), _) => unvisited.extend(members.iter_mut().filter_map(Value::as_object_mut)),
                _ => {}
            }
        }
    }
    (manifest, field_sets)
}
