//! Reading a list of the calls that a lost cluster has made: a JSON object on each line, and nothing else.
//!
//! A line that is misread leaves its call free to be made again. So whatever cannot be compared is refused, while the
//! operator can still mend the list.

use serde::{Deserialize, Serialize};
use serde_json::{Value, value::RawValue};
use tidewater_protocol::ListedCall;

const FORMAT: &str = r#"{"id": "ada", "effect": "SERVICE/NAME", "input": {"amount": 100}}"#;
const CONVERSION: &str = r#"jq -Rc '{id: ltrimstr("\ufeff") | rtrimstr("\r")}'"#;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line {
    pub id: String,
    #[serde(default, deserialize_with = "given")]
    effect: Option<String>,
    /// These two are kept as they are written, since a `Value` would round a long number.
    #[serde(default, deserialize_with = "given")]
    input: Option<Box<RawValue>>,
    #[serde(default, deserialize_with = "given")]
    identity: Option<Box<RawValue>>,
    /// An export of calls of both kinds may well have a null here, and a call without its key is never repeated.
    key: Option<String>,
}

/// Does not take a null for a field that was left out.
fn given<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl Line {
    /// `None` for a bare id.
    pub fn call(&self) -> Option<ListedCall<'_>> {
        let (identity, key) = (self.identity.as_deref().map(RawValue::get), self.key.as_deref());
        Some(ListedCall { effect: self.effect.as_ref()?, input: self.input.as_ref()?.get(), identity, key })
    }

    /// Such a line cannot be told from the next call of its run that looks the same.
    pub fn lacks_identity(&self) -> bool {
        self.effect.is_some() && self.identity.is_none()
    }

    fn read(text: &str, trusts_bare_ids: bool) -> Result<Line, String> {
        if text.starts_with('[') {
            return Err("begins a JSON array; give each call a line of its own, as `jq -c '.[]'` does".into());
        } else if !text.starts_with('{') {
            return Err(format!(
                "is not a JSON object; write each call as {FORMAT}, or convert a list of bare ids with `{CONVERSION}`"
            ));
        }
        let line: Line = serde_json::from_str(text).map_err(|why| format!("is not like {FORMAT} ({why})"))?;
        check_text("id", &line.id).map_err(|why| format!("{why}, as `{CONVERSION}` does for plain ids"))?;
        line.effect.iter().try_for_each(|effect| check_text("effect", effect))?;
        line.key.iter().try_for_each(|key| check_text("key", key))?;
        match line {
            Line { effect: None, input: None, identity: None, key: None, .. } if trusts_bare_ids => Ok(line),
            Line { effect: None, input: None, identity: None, key: None, .. } => Err("has only an id, so another order \
                under that id could be confirmed on its call; add `effect` and `input`, or accept that with --trust-bare-ids"
                .into()),
            Line { effect: None, .. } | Line { input: None, .. } => Err("needs both `effect` and `input`".into()),
            Line { key: Some(key), .. } if key.is_empty() => Err("has an empty `key`".into()),
            // A plain step with no arguments. Such an identity fits no other input, and rules none out.
            Line { input: Some(ref input), identity: Some(ref identity), key: Some(_), .. }
                if input.get() == "null" && identity.get() == "null" =>
            {
                Ok(line)
            }
            _ => {
                let fields = [("input", &line.input), ("identity", &line.identity)];
                for (name, json) in fields.into_iter().filter_map(|(name, json)| Some((name, json.as_ref()?))) {
                    check_comparable(name, &serde_json::from_str(json.get()).map_err(|why| why.to_string())?)?;
                }
                Ok(line)
            }
        }
    }
}

/// `jq` gives a null for a field whose name is mistyped, and that would agree with every input.
fn check_comparable(path: &str, value: &Value) -> Result<(), String> {
    match value {
        Value::Null => Err(format!(
            "has a null for `{path}`, which compares nothing; check that name, and leave out a field that really is null"
        )),
        Value::Object(fields) if fields.is_empty() => {
            Err(format!("has no fields in `{path}`, so it compares nothing; give those that must be the same"))
        }
        Value::Object(fields) => {
            fields.iter().try_for_each(|(name, field)| check_comparable(&format!("{path}.{name}"), field))
        }
        Value::String(text) => check_text(path, text),
        Value::Array(items) => items.iter().filter_map(Value::as_str).try_for_each(|text| check_text(path, text)),
        _ => Ok(()),
    }
}

/// A tool that converts a file from Windows puts these characters inside its first and last fields, which then match no run.
fn check_text(path: &str, text: &str) -> Result<(), String> {
    let stray = match text {
        _ if text.starts_with('\u{feff}') => "begins with a byte order mark",
        _ if text.ends_with('\r') => "ends with a carriage return",
        _ if text.starts_with('\u{fffd}') && text.contains('\0') => "was read from UTF-16",
        _ => return Ok(()),
    };
    Err(format!(
        "has a text in `{path}` that {stray}; convert the list's source to UTF-8 with Unix line ends and no mark"
    ))
}

/// An error goes on from the name of the list.
pub fn read(list: &str, trusts_bare_ids: bool) -> Result<Vec<Line>, String> {
    // Files that were joined have a byte order mark each.
    let texts = (1..).zip(list.lines().map(|text| text.trim_start_matches('\u{feff}').trim()));
    let read = |(number, text)| Line::read(text, trusts_bare_ids).map_err(|why| format!("line {number} {why}"));
    let lines: Vec<_> = texts.filter(|(_, text)| !text.is_empty()).map(read).collect::<Result<_, _>>()?;
    if lines.is_empty() {
        return Err("it is empty; if no call has been made since the backup began, leave it out and say so \
                    with --nothing-in-doubt, or with --uncalled beside other lists"
            .into());
    }
    Ok(lines)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL: &str = r#"{"id": "ada", "effect": "bank/pay", "input": {"amount": 100}}"#;

    #[track_caller]
    fn assert_refused(list: &str, words: &str) {
        let why = read(list, true).expect_err(list);
        assert!(why.contains(words), "{list}: {why}");
    }

    #[test]
    fn no_id_is_missed_for_a_byte_order_mark_a_line_end_or_a_space() {
        let list = "\u{feff}{\"id\": \"first\"}\r\n\r\n {\"id\": \" padded \"} \n\n\u{feff}{\"id\": \"two\\nlines\"}";
        let ids: Vec<_> = read(list, true).unwrap().into_iter().map(|line| line.id).collect();
        assert_eq!(ids, ["first", " padded ", "two\nlines"]);
    }

    #[test]
    fn a_field_that_holds_the_line_end_or_the_mark_of_a_converted_file_is_refused() {
        assert_refused(r#"{"id": "ada\r"}"#, "line 1 has a text in `id` that ends with a carriage return");
        assert_refused(r#"{"id": "\ufeffada"}"#, "`id` that begins with a byte order mark");
        assert_refused(r#"{"id": "\ufffd\ufffda\u0000"}"#, "`id` that was read from UTF-16");
        assert_refused(&CALL.replace("}}", r#"}, "key": "k\r"}"#), "`key` that ends");
        assert_refused(&CALL.replace("}}", r#"}, "identity": {"invoice": "7\r"}}"#), "`identity.invoice` that ends");
    }

    #[test]
    fn a_json_array_is_refused_and_not_taken_for_one_id() {
        for list in [r#"["ada","bob"]"#, &format!("[{CALL}]"), "[\n\"ada\",\n\"bob\"\n]", r#"["ada","bank/pay",7]"#] {
            assert_refused(list, "line 1 begins a JSON array");
        }
    }

    #[test]
    fn a_csv_export_and_a_list_of_plain_ids_are_refused() {
        for list in ["id,amount\nada,100\n", "ada\nbob\n", "\"ada\"", "null"] {
            assert_refused(list, "line 1 is not a JSON object");
        }
        assert_refused(&format!("{CALL}\n\nbob"), "line 3 is not a JSON object");
    }

    #[test]
    fn an_empty_list_is_refused() {
        for list in ["", "\n", "\u{feff}\r\n  \r\n"] {
            assert_refused(list, "--nothing-in-doubt");
        }
    }

    #[test]
    fn a_bare_id_is_taken_only_on_trust() {
        assert!(read(r#"{"id": "ada"}"#, false).unwrap_err().contains("--trust-bare-ids"));
        assert!(read(r#"{"id": "ada"}"#, true).unwrap()[0].call().is_none());
    }

    #[test]
    fn terms_that_compare_nothing_are_refused() {
        let with = |input: &str| CALL.replace(r#"{"amount": 100}"#, input);
        assert_refused(&with("{}"), "no fields in `input`");
        assert_refused(&with("null"), "a null for `input`");
        assert_refused(&with(r#"{"card": "c", "price": null}"#), "a null for `input.price`");
        assert_refused(&with(r#"{"to": {}}"#), "no fields in `input.to`");
        assert_refused(&with(r#"7, "identity": {"invoice": null}"#), "a null for `identity.invoice`");
        assert_refused(&with(r#"7, "key": """#), "an empty `key`");
        assert!(read(&with(r#"[1, null], "key": null"#), false).is_ok());
    }

    #[test]
    fn a_listed_number_keeps_every_digit() {
        let line = r#"{"id": "ada", "effect": "bank/pay", "input": 100000000000000000001}"#;
        assert_eq!(read(line, false).unwrap()[0].call().unwrap().input, "100000000000000000001");
    }

    #[test]
    fn a_line_that_begins_with_a_brace_is_a_whole_call_or_an_error() {
        for line in [
            "{",
            r#"{"checkout": "ada"}"#,
            r#"{"id": null}"#,
            r#"{"id": "a"} {"id": "b"}"#,
            &CALL.replace("input", "body"),
        ] {
            assert_refused(line, "line 1 is not like");
        }
        for line in
            [r#"{"id": "ada", "input": 7}"#, r#"{"id": "ada", "effect": "bank/pay"}"#, r#"{"id": "a", "key": "k"}"#]
        {
            assert_refused(line, "needs both");
        }
    }
}
