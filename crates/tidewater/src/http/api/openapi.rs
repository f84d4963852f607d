//! The OpenAPI 3.1 document of the exposed routes.

use std::borrow::Cow;

use schemars::{JsonSchema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Map, Value, json};
use tidewater_protocol::frames::{HandlerManifest, WorkflowManifest};

use super::{
    answers::{LONGEST_ID, Receipt, Report, ViewReport},
    body::WithStart,
    schedules::{self, DeletionReport, NewSchedule, SchedulesReport, TriggerReport},
    schema::Schema,
};
use crate::ScheduleReport;

const PROBLEMS: [(&str, &str); 9] = [
    ("400", "The request is malformed"),
    ("401", "The token is missing or wrong"),
    ("404", "No workflow or schedule has this id"),
    ("409", "The id belongs to a workflow with another input, or to a signal with another value"),
    ("413", "The body is too large"),
    ("415", "The body is compressed with something other than gzip"),
    ("422", "The request was refused"),
    ("500", "The application's code is at fault"),
    ("503", "The outcome is not known; send the same request again"),
];

#[derive(Clone)]
pub struct Document {
    paths: Map<String, Value>,
    schemas: SchemaGenerator,
}

impl Default for Document {
    fn default() -> Document {
        let settings = SchemaSettings::draft2020_12().with(|it| it.definitions_path = "/components/schemas".into());
        Document { paths: Map::new(), schemas: settings.into_generator() }
    }
}

impl Document {
    pub fn add_workflow<Input: JsonSchema, Output: JsonSchema>(&mut self, path: &str) {
        let mut look = self.operation::<Report<Output>>("Poll a workflow, or attach to it", "It has ended");
        look["responses"]["202"] = json!({"description": "It is running", "content": self.content::<Report<Output>>()});
        let mut start = look.clone();
        start["summary"] = "Start a workflow, or join the one with this id and an equal input".into();
        start["requestBody"] = self.body::<Input>();
        (start["parameters"], look["parameters"]) = (wait_parameter(true), wait_parameter(false));
        self.add(path, json!({"put": start, "get": look}));
        let cancel = self.operation::<Receipt>("Cancel a workflow", "The order is durable, or came too late");
        self.add(&format!("{path}/cancel"), json!({"post": cancel}));
        self.add_schedule::<Input>(&schedule_path(path));
    }

    fn add_schedule<Input: JsonSchema>(&mut self, path: &str) {
        let summaries = ["Make or change a schedule", "Show a schedule", "Pause a schedule", "Resume a schedule"];
        let [mut put, show, pause, resume] =
            summaries.map(|it| self.operation::<ScheduleReport>(it, "How it stands now"));
        let mut schema = NewSchedule::json_schema(&mut self.schemas).to_value();
        schema["properties"]["input"] = self.schemas.subschema_for::<Input>().to_value();
        put["requestBody"] = json!({"required": true, "content": {"application/json": {"schema": schema}}});
        let delete = self.operation::<DeletionReport>("Delete a schedule", "There is none with this id now");
        self.add(path, json!({"put": put, "get": show, "delete": delete}));
        self.add(&format!("{path}/pause"), json!({"post": pause}));
        self.add(&format!("{path}/resume"), json!({"post": resume}));
        let trigger = self.operation::<TriggerReport>("Start one more run, once for each id", "The trigger is durable");
        self.add(&format!("{path}/triggers/{{trigger_id}}"), json!({"put": trigger}));
        let mut list = self.operation::<SchedulesReport>("List the schedules", "One page");
        let description = "The `next` of the page before";
        list["parameters"] =
            json!([{"name": "from", "in": "query", "description": description, "schema": {"type": "string"}}]);
        self.add(schedules::PATH, json!({"get": list}));
    }

    pub fn add_signal_with_start<Input: JsonSchema, V: JsonSchema>(&mut self, path: &str) {
        self.add_signal::<WithStart<Input, V>>(path);
        self.paths[path]["put"]["summary"] = "Send a signal, and first start the workflow if nothing has its id".into();
    }

    pub fn add_view<V: JsonSchema>(&mut self, path: &str) {
        let read = self.operation::<ViewReport<V>>("Read what a running workflow has published", "Its durable state");
        self.add(path, json!({"get": read}));
    }

    pub fn add_signal<V: JsonSchema>(&mut self, path: &str) {
        let mut send = self.operation::<Receipt>("Send a signal, once for each id", "It is durable, or came too late");
        send["requestBody"] = self.body::<V>();
        self.add(path, json!({"put": send}));
    }

    pub fn add_question<V: JsonSchema, Reply: JsonSchema>(&mut self, path: &str) {
        let mut ask =
            self.operation::<crate::Answered<Reply>>("Ask a question, once for each id", "Its durable answer");
        ask["requestBody"] = self.body::<V>();
        self.add(path, json!({"put": ask}));
    }

    /// `run` is the path of the workflow's runs.
    pub fn add_stream<V: JsonSchema>(&mut self, run: &str, name: &str) {
        let text = |name, description| json!({"name": name, "in": "query", "description": description, "schema": {"type": "string"}});
        let (after, token) = (text("after", "The id of the last event that was read"), text("token", "A stream token"));
        let mut page = self.operation::<super::streams::Page<V>>("Read a stream's next events", "They are durable");
        page["parameters"] = json!([after, token]);
        let mut follow = page.clone();
        follow["summary"] = "Follow a stream by Server-Sent Events".into();
        follow["parameters"] =
            json!([after, token, text("tentative", "`true` for items that are not durable yet too")]);
        follow["responses"]["200"]["content"] = json!({"text/event-stream": {"schema": {"type": "string"}}});
        self.add(&format!("{run}/streams/{name}"), json!({"get": follow}));
        self.add(&format!("{run}/streams/{name}/page"), json!({"get": page}));
        let mut sign =
            self.operation::<super::streams::StreamToken>("Get a token for one run's streams", "It is signed");
        sign["parameters"] =
            json!([{"name": "seconds", "in": "query", "schema": {"type": "integer", "default": 3600}}]);
        self.add(&format!("{run}/stream-token"), json!({"get": sign}));
    }

    pub fn add_query<Output: JsonSchema>(&mut self, path: &str) {
        let read = self.operation::<Output>("Read durable state", "The handler's answer");
        self.add(path, json!({"get": read}));
    }

    pub fn add_workers_workflow(&mut self, path: &str, workflow: &WorkflowManifest) {
        if workflow.exposed {
            self.add_workflow::<Blank<'i'>, Blank<'o'>>(path);
            self.fill_in::<'i'>(path, "input", &workflow.input);
            self.fill_in::<'o'>(path, "output", &workflow.output);
            self.fill_in::<'i'>(&schedule_path(path), "schedule.input", &workflow.input);
        }
        for (signal, schema) in &workflow.signals {
            let path = format!("{path}/signals/{signal}/{{signal_id}}");
            self.add_signal::<Blank<'i'>>(&path);
            self.fill_in::<'i'>(&path, "value", schema);
            if workflow.exposed {
                let path = format!("{path}/with-start");
                self.add_signal_with_start::<Blank<'i'>, Blank<'v'>>(&path);
                self.fill_in::<'i'>(&path, "input", &workflow.input);
                self.fill_in::<'v'>(&path, "value", schema);
            }
        }
        for (name, question) in &workflow.questions {
            let path = format!("{path}/questions/{name}/{{question_id}}");
            self.add_question::<Blank<'v'>, Blank<'o'>>(&path);
            self.fill_in::<'v'>(&path, "value", &question.value);
            self.fill_in::<'o'>(&path, "reply", &question.reply);
        }
        for (stream, schema) in &workflow.streams {
            self.add_stream::<Blank<'v'>>(path, stream);
            self.fill_in::<'v'>(&format!("{path}/streams/{stream}/page"), "value", schema);
        }
        for (view, schema) in &workflow.views {
            let path = format!("{path}/views/{view}");
            self.add_view::<Blank<'v'>>(&path);
            self.fill_in::<'v'>(&path, "value", schema);
        }
    }

    pub fn add_workers_query(&mut self, path: &str, handler: &HandlerManifest) {
        self.add_query::<Blank<'o'>>(path);
        self.fill_in::<'o'>(path, "output", &handler.output);
    }

    /// Makes a worker's schema a component, such as `shop.order.input`, and has the path's blanks refer to that.
    fn fill_in<const MARK: char>(&mut self, path: &str, role: &str, schema: &Schema) {
        let words = path.split('/').skip(3).filter(|segment| !segment.starts_with('{'));
        let mut name = Vec::from_iter(words.chain([role])).join(".");
        // Names may have dots of their own.
        while self.schemas.definitions().contains_key(&name) {
            name.push('_');
        }
        let (reference, mut schema) = (format!("#/components/schemas/{name}"), Value::Object(schema.clone()));
        rebase(&mut schema, &reference, &reference);
        self.schemas.definitions_mut().insert(name, schema);
        each_object(&mut self.paths[path], &|fields| {
            if let Some(target) = fields.get_mut("$ref").filter(|target| **target == *Blank::<MARK>::schema_name()) {
                *target = reference.as_str().into();
            }
        });
    }

    pub fn finish(mut self) -> Value {
        let mut document = json!({
            "openapi": "3.1.0",
            "info": {"title": "Workflows", "version": "1"},
            "security": [{"token": []}],
            "paths": self.paths,
            "components": {
                "schemas": self.schemas.take_definitions(true),
                "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            },
        });
        each_object(&mut document, &bound_integer);
        document
    }

    fn add(&mut self, path: &str, mut item: Value) {
        let schema = json!({"type": "string", "minLength": 1, "maxLength": LONGEST_ID});
        let names = path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        item["parameters"] =
            names.map(|name| json!({"name": name, "in": "path", "required": true, "schema": schema})).collect();
        self.paths.insert(path.into(), item);
    }

    fn operation<Reply: JsonSchema>(&mut self, summary: &str, success: &str) -> Value {
        let properties =
            json!({"title": {"type": "string"}, "status": {"type": "integer"}, "detail": {"type": "string"}});
        let problem = json!({"application/problem+json": {"schema": {"type": "object", "properties": properties}}});
        let mut responses: Value = PROBLEMS
            .iter()
            .map(|(code, meaning)| (*code, json!({"description": meaning, "content": problem})))
            .collect();
        responses["200"] = json!({"description": success, "content": self.content::<Reply>()});
        json!({"summary": summary, "responses": responses})
    }

    fn body<T: JsonSchema>(&mut self) -> Value {
        json!({"required": true, "content": self.content::<T>()})
    }

    fn content<T: JsonSchema>(&mut self) -> Value {
        json!({"application/json": {"schema": self.schemas.subschema_for::<T>()}})
    }
}

fn schedule_path(workflow_path: &str) -> String {
    workflow_path.replacen("/v1/workflows", schedules::PATH, 1)
}

/// Stands for a type that the node knows only by a worker's schema, until that is filled in.
struct Blank<const MARK: char>;

impl<const MARK: char> JsonSchema for Blank<MARK> {
    fn schema_name() -> Cow<'static, str> {
        MARK.to_string().into()
    }

    fn inline_schema() -> bool {
        true
    }

    fn json_schema(_: &mut SchemaGenerator) -> schemars::Schema {
        schemars::Schema::new_ref(Self::schema_name().into())
    }
}

/// Makes the references in a part of a worker's schema relative to the whole document. The part is at the pointer `place`.
/// Its references are relative to `base`, or to the nearest schema inside it that has an `$id`.
fn rebase(part: &mut Value, place: &str, base: &str) {
    match part {
        Value::Array(items) => {
            items.iter_mut().enumerate().for_each(|(index, item)| rebase(item, &format!("{place}/{index}"), base));
        }
        Value::Object(fields) => {
            let base = if fields.get("$id").is_some_and(Value::is_string) { place } else { base };
            fields.retain(|keyword, value| !(matches!(keyword.as_str(), "$id" | "$schema") && value.is_string()));
            let is_mapping = place.ends_with("/discriminator/mapping");
            for (name, field) in fields {
                match field {
                    Value::String(target) if (is_mapping || name == "$ref") && target.starts_with('#') => {
                        target.replace_range(..1, base);
                    }
                    _ => rebase(field, &format!("{place}/{}", name.replace('~', "~0").replace('/', "~1")), base),
                }
            }
        }
        _ => {}
    }
}

fn each_object(value: &mut Value, edit: &impl Fn(&mut Map<String, Value>)) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| each_object(item, edit)),
        Value::Object(fields) => {
            fields.values_mut().for_each(|field| each_object(field, edit));
            edit(fields);
        }
        _ => {}
    }
}

/// schemars gives only a `format` for the wider integers, so the document would allow values that are refused.
fn bound_integer(fields: &mut Map<String, Value>) {
    let (least, most): (i64, u64) = match fields.get("format").and_then(Value::as_str) {
        Some("int32") => (i32::MIN.into(), i32::MAX as u64),
        Some("uint32") => (0, u32::MAX.into()),
        Some("int64" | "int") => (i64::MIN, i64::MAX as u64),
        Some("uint64" | "uint") => (0, u64::MAX),
        _ => return,
    };
    fields.entry("minimum").or_insert(least.into());
    fields.entry("maximum").or_insert(most.into());
}

/// A type's schema as a Rust worker's manifest gives it.
pub fn schema_of<T: JsonSchema>() -> Schema {
    let mut schema = SchemaSettings::draft2020_12().into_generator().into_root_schema_for::<T>().to_value();
    each_object(&mut schema, &bound_integer);
    if let Value::Object(schema) = schema { schema } else { Schema::new() }
}

fn wait_parameter(default: bool) -> Value {
    let description = "Whether to wait some seconds for the end";
    json!([{"name": "wait", "in": "query", "description": description, "schema": {"type": "boolean", "default": default}}])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_integer_is_described_with_the_range_that_is_accepted() {
        let mut document = Document::default();
        document.add_signal::<Vec<u32>>("/signal");
        let body = &document.finish()["paths"]["/signal"]["put"]["requestBody"];
        assert_eq!(body["content"]["application/json"]["schema"]["items"]["maximum"], u32::MAX);
    }
}
