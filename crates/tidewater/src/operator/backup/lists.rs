//! Reading a list of ids that are in doubt.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::value::RawValue;

/// A line that also says what its id has called, and with what.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListedCall {
    pub id: String,
    pub effect: String,
    /// As it is written, since a `Value` would round a long number.
    pub input: Box<RawValue>,
}

fn call_in(line: &str) -> Option<&str> {
    Some(line.trim_start_matches('\u{feff}').trim()).filter(|line| line.starts_with(['{', '[']))
}

/// A line that only looks like a call is refused. Taken for an id, it would leave the real one free to call again.
pub fn calls_in(list: &str) -> impl Iterator<Item = Result<ListedCall, String>> {
    (1..).zip(list.split('\n')).filter_map(|(number, line)| {
        let line = call_in(line)?;
        if line.starts_with('[') {
            return Some(Err(format!(
                "line {number} begins a JSON array; give each id or call a line of its own, as `jq -c '.[]'` does, \
                 and write an id that begins with a bracket as a JSON string"
            )));
        }
        Some(serde_json::from_str(line).map_err(|why| {
            format!(
                "line {number} is not a whole JSON object with `id`, `effect` and `input` ({why}); \
                 write an id that begins with a brace as a JSON string"
            )
        }))
    })
}

/// Every id that the other lines may stand for. One that is missed is called again, and one too many is most likely never sent.
pub fn ids_in(list: &str) -> BTreeSet<String> {
    let readings = |line: &str| {
        let bare = line.trim_start_matches('\u{feff}');
        let plain = [line, bare, bare.strip_suffix('\r').unwrap_or(bare), bare.trim()].map(String::from);
        plain.into_iter().chain(serde_json::from_str(bare).ok())
    };
    list.split('\n').filter(|line| call_in(line).is_none()).flat_map(readings).filter(|id| !id.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_id_is_missed_for_a_byte_order_mark_a_line_end_a_space_or_quotes() {
        let ids = ids_in("\u{feff}first\r\n padded \n\"two\\nlines\"\nreturn\r\n\nlast");
        assert!(["first", "padded", " padded ", "two\nlines", "return\r", "last"].iter().all(|id| ids.contains(*id)));
        assert_eq!(ids_in("plain\n").len(), 1);
    }

    #[test]
    fn a_json_array_is_refused_and_not_taken_for_one_id() {
        for list in
            [r#"["ada","bob"]"#, r#"[{"id": "ada", "effect": "bank/pay", "input": 7}]"#, "[\n\"ada\",\n\"bob\"\n]"]
        {
            assert!(calls_in(list).any(|line| line.is_err()), "{list} was taken for ids");
        }
        assert!(calls_in(r#"["ada","bank/pay",7]"#).all(|line| line.is_err()));
        assert!(ids_in(r#""[odd]""#).contains("[odd]"));
    }

    #[test]
    fn a_listed_number_keeps_every_digit() {
        let line = r#"{"id": "ada", "effect": "bank/pay", "input": 100000000000000000001}"#;
        assert_eq!(calls_in(line).next().unwrap().unwrap().input.to_string(), "100000000000000000001");
    }

    #[test]
    fn a_line_that_begins_with_a_brace_is_a_whole_call_or_an_error() {
        let list = "bare\n{\"id\": \"ada\", \"effect\": \"bank/pay\", \"input\": 7}\r\n\"{odd\"";
        assert_eq!(calls_in(list).map(|call| call.unwrap().id).collect::<Vec<_>>(), ["ada"]);
        assert!(ids_in(list).contains("{odd") && !ids_in(list).iter().any(|id| id.contains("ada")));
        for line in ["{", r#"{"checkout": "ada"}"#, r#"{"id": "ada", "input": 7}"#] {
            assert!(calls_in(line).next().unwrap().unwrap_err().starts_with("line 1 is not"));
        }
    }
}
