//! Checking a request's body against a worker's JSON Schema, so that a mistake gets a 400 and not a failed run.
//!
//! It knows the keywords that say what shape a value has. Whatever it cannot judge, such as a `pattern`, it allows, and the
//! worker's own types decide. A schema comes from a worker, so no schema can make the check slow or deep.

use serde_json::{Map, Value};

pub type Schema = Map<String, Value>;

/// Of schemas applied and values compared, for one body. A body of 64 KiB has at most a third as many values.
const MOST_STEPS: usize = 100_000;
const DEEPEST: usize = 200;

/// Fails only if the schema surely does not allow the value, and then says where.
pub fn check(value: &Value, schema: &Schema) -> Result<(), String> {
    let checked = Checker { root: schema, steps_left: MOST_STEPS, depth: 0 }.check_keywords(value, schema);
    checked
        .map_err(|Misfit { path, why }| if path.is_empty() { format!("it {why}") } else { format!("`{path}` {why}") })
}

struct Misfit {
    /// Such as `/guests/0/name`.
    path: String,
    why: String,
}

type Checked = Result<(), Misfit>;

fn require(holds: bool, why: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err(Misfit { path: String::new(), why: why() }) }
}

fn within(part: impl std::fmt::Display) -> impl FnOnce(Misfit) -> Misfit {
    move |Misfit { path, why }| Misfit { path: format!("/{part}{path}"), why }
}

fn list<'a>(schema: &'a Schema, keyword: &str) -> &'a [Value] {
    schema.get(keyword).and_then(Value::as_array).map_or(&[], Vec::as_slice)
}

struct Checker<'a> {
    /// What references are relative to: the nearest schema with an `$id`, or else the outermost.
    root: &'a Schema,
    steps_left: usize,
    depth: usize,
}

impl<'a> Checker<'a> {
    fn check(&mut self, value: &Value, schema: &'a Value) -> Checked {
        match schema {
            _ if !self.can_afford(1) || self.depth == DEEPEST => Ok(()),
            Value::Object(schema) => {
                let outer = (self.root, self.depth);
                let has_id = schema.get("$id").is_some_and(Value::is_string);
                (self.root, self.depth) = (if has_id { schema } else { self.root }, self.depth + 1);
                let checked = self.check_keywords(value, schema);
                (self.root, self.depth) = outer;
                checked
            }
            _ => require(*schema != false, || "is not allowed".into()),
        }
    }

    fn can_afford(&mut self, steps: usize) -> bool {
        self.steps_left = self.steps_left.saturating_sub(steps);
        self.steps_left > 0
    }

    fn check_keywords(&mut self, value: &Value, schema: &'a Schema) -> Checked {
        let lists = ["type", "enum", "required", "allOf", "anyOf", "oneOf"];
        if !self.can_afford(lists.iter().map(|keyword| list(schema, keyword).len()).sum()) {
            return Ok(());
        }
        check_type(value, schema)
            .and_then(|()| check_choices(value, schema))
            .and_then(|()| check_bounds(value, schema))?;
        match value {
            Value::Array(items) => self.check_items(items, schema)?,
            Value::Object(fields) => self.check_fields(fields, schema)?,
            _ => {}
        }
        self.referred_to(schema).into_iter().chain(list(schema, "allOf")).try_for_each(|it| self.check(value, it))?;
        ["anyOf", "oneOf"].iter().try_for_each(|keyword| self.check_alternatives(value, list(schema, keyword)))
    }

    fn referred_to(&self, schema: &Schema) -> Option<&'a Value> {
        let name = schema.get("$ref")?.as_str()?.strip_prefix("#/$defs/")?;
        self.root.get("$defs")?.get(name)
    }

    /// If none fits, it tells of the one that got furthest.
    fn check_alternatives(&mut self, value: &Value, alternatives: &'a [Value]) -> Checked {
        let mut misfits = vec![];
        for alternative in alternatives {
            // Describing a misfit takes time too, if the schema has long texts.
            match self.check(value, alternative) {
                Err(misfit) if self.can_afford((misfit.path.len() + misfit.why.len()) / 64) => misfits.push(misfit),
                _ => return Ok(()),
            }
        }
        misfits.into_iter().rev().max_by_key(|misfit| misfit.path.matches('/').count()).map_or(Ok(()), Err)
    }

    fn check_items(&mut self, items: &[Value], schema: &'a Schema) -> Checked {
        let schemas = list(schema, "prefixItems").iter().chain(schema.get("items").into_iter().cycle());
        let mut pairs = items.iter().zip(schemas).take(self.steps_left).enumerate();
        pairs.try_for_each(|(index, (item, schema))| self.check(item, schema).map_err(within(index)))
    }

    fn check_fields(&mut self, fields: &Map<String, Value>, schema: &'a Schema) -> Checked {
        for name in list(schema, "required").iter().filter_map(Value::as_str) {
            require(fields.contains_key(name), || "is missing".into()).map_err(within(name))?;
        }
        let for_others = schema.get("additionalProperties").filter(|_| !schema.contains_key("patternProperties"));
        for (name, field) in fields {
            let checked = match (schema.get("properties").and_then(|known| known.get(name)), for_others) {
                _ if !self.can_afford(1) => break,
                (Some(schema), _) => self.check(field, schema),
                (None, Some(schema)) if *schema == false || schema["type"] == "null" => {
                    require(self.check(field, schema).is_ok(), || "is an unknown field".into())
                }
                (None, Some(schema)) => self.check(field, schema),
                (None, None) => Ok(()),
            };
            checked.map_err(within(name))?;
        }
        Ok(())
    }
}

fn check_type(value: &Value, schema: &Schema) -> Checked {
    let Some(wanted) = schema.get("type") else { return Ok(()) };
    let fits = |name: &Value| match name.as_str() {
        Some("null") => value.is_null(),
        Some("boolean") => value.is_boolean(),
        Some("integer") => value.as_f64().is_some_and(|number| number.fract() == 0.0),
        Some("number") => value.is_number(),
        Some("string") => value.is_string(),
        Some("array") => value.is_array(),
        Some("object") => value.is_object(),
        _ => true,
    };
    let names = wanted.as_array().map_or(std::slice::from_ref(wanted), Vec::as_slice);
    require(names.iter().any(fits), || format!("must be of type {wanted}"))
}

fn check_choices(value: &Value, schema: &Schema) -> Checked {
    let choices = schema.get("const").map_or(list(schema, "enum"), std::slice::from_ref);
    let may_equal = |choice: &Value| match (value, choice) {
        (Value::Number(value), Value::Number(choice)) => value.as_f64() == choice.as_f64(),
        (Value::Array(_), Value::Array(_)) | (Value::Object(_), Value::Object(_)) => true,
        _ => value == choice,
    };
    require(choices.is_empty() || choices.iter().any(may_equal), || match choices {
        [only] => format!("must be {only}"),
        few if few.len() <= 20 => format!("must be one of {}", Value::from(few)),
        _ => "is none of the values that are allowed".into(),
    })
}

/// Large integers are rounded here, so a value that equals an exclusive bound is refused only if it is small.
fn check_bounds(value: &Value, schema: &Schema) -> Checked {
    let (size, [least, most], unit) = match value {
        Value::Number(number) => (number.as_f64().unwrap_or_default(), ["minimum", "maximum"], ""),
        Value::Array(items) => (items.len() as f64, ["minItems", "maxItems"], " items long"),
        _ => return Ok(()),
    };
    let bound = |keyword: &str, words: &str, holds: fn(&f64, &f64) -> bool| {
        let Some((bound, Some(number))) = schema.get(keyword).map(|it| (it, it.as_f64())) else { return Ok(()) };
        require(holds(&size, &number), || format!("must be {words} {bound}{unit}"))
    };
    bound(least, "at least", f64::ge).and(bound(most, "at most", f64::le))?;
    if value.is_number() && size.abs() < 2f64.powi(53) {
        bound("exclusiveMinimum", "more than", f64::gt).and(bound("exclusiveMaximum", "less than", f64::lt))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_body_that_its_schema_rules_out_is_told_where_and_why() {
        let schema = json!({"type": "object", "required": ["guests"], "additionalProperties": {"type": "null"},
            "properties": {
                "guests": {"type": "array", "minItems": 1, "items": {"anyOf": [{"type": "null"}, {"$ref": "#/$defs/Guest"}]}},
                "room": {"enum": ["single", 2]}, "code": {"type": "string", "pattern": "^x$"},
                "stay": {"prefixItems": [{"type": "string"}, {"type": "integer", "exclusiveMinimum": 0}]}},
            "$defs": {"Guest": {"type": "object", "properties": {"age": {"type": ["integer", "null"], "maximum": 150}}}}});
        for (body, verdict) in [
            (r#"{"guests": [null, {"age": 3, "pet": 1}], "room": 2.0, "code": "y", "unfilled": null}"#, ""),
            (r#"{"guests": [null], "stay": ["May", 340282366920938463463374607431768211455]}"#, ""),
            ("7", r#"it must be of type "object""#),
            ("{}", "`/guests` is missing"),
            (r#"{"guests": []}"#, "`/guests` must be at least 1 items long"),
            (r#"{"guests": [null, {"age": 1.5}]}"#, r#"`/guests/1/age` must be of type ["integer","null"]"#),
            (r#"{"guests": [{"age": 151}]}"#, "`/guests/0/age` must be at most 150"),
            (r#"{"guests": [null], "room": "suite"}"#, r#"`/room` must be one of ["single",2]"#),
            (r#"{"guests": [null], "stay": ["May", 0]}"#, "`/stay/1` must be more than 0"),
            (r#"{"guests": [null], "rooom": 2}"#, "`/rooom` is an unknown field"),
        ] {
            let checked = check(&serde_json::from_str(body).unwrap(), schema.as_object().unwrap());
            assert_eq!(checked.err().unwrap_or_default(), verdict, "{body}");
        }
    }

    #[test]
    fn a_schema_that_refers_to_itself_without_end_allows_the_body() {
        let again = json!({"$ref": "#/$defs/Loop"});
        let schema = json!({"$ref": "#/$defs/Loop", "$defs": {"Loop": {"allOf": [again, again]}}});
        assert_eq!(check(&json!(1), schema.as_object().unwrap()), Ok(()));
    }
}
