//! Adds to a value's JSON the fields that its type has filled in, and changes nothing else in it.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

/// `filled` is what the type writes for its reading of `stored`.
pub(super) fn fill(stored: &str, filled: &str) -> String {
    if let (Some(stored), Some(mut filled)) = (fields_of(stored), fields_of(filled)) {
        // Their order may be that of an `IndexMap`.
        let mut stored = Vec::from_iter(stored);
        stored.sort_by_key(|(_, field)| field.get().as_ptr());
        let mut fields = vec![];
        for (name, field) in stored {
            let text = filled.remove(&name).map_or_else(|| field.get().into(), |it| fill(field.get(), it.get()));
            fields.push(entry(name, &text));
        }
        fields.extend(filled.into_iter().map(|(name, field)| entry(name, field.get())));
        return format!("{{{}}}", fields.join(","));
    }
    match (items_of(stored), items_of(filled)) {
        (Some(stored), Some(filled)) if stored.len() <= filled.len() => {
            let item = |(place, it): (usize, &&RawValue)| {
                stored.get(place).map_or_else(|| it.get().into(), |own| fill(own.get(), it.get()))
            };
            format!("[{}]", Vec::from_iter(filled.iter().enumerate().map(item)).join(","))
        }
        _ => stored.into(),
    }
}

/// Stands for a part that has gained nothing.
pub(super) const NOTHING: &str = "0";

/// The least of `filled` for which [`fill`] gives the same.
pub(super) fn between(stored: &str, filled: &str) -> String {
    let stored = stored.trim();
    if let (Some(stored), Some(filled)) = (fields_of(stored), fields_of(filled)) {
        let gained = filled.into_iter().filter_map(|(name, field)| match stored.get(&name) {
            Some(own) => Some(between(own.get(), field.get())).filter(|it| it != NOTHING).map(|it| entry(name, &it)),
            None => Some(entry(name, field.get())),
        });
        let gained = Vec::from_iter(gained);
        return if gained.is_empty() { NOTHING.into() } else { format!("{{{}}}", gained.join(",")) };
    }
    let (Some(stored), Some(filled)) = (items_of(stored), items_of(filled)) else { return NOTHING.into() };
    let item = |(place, it): (usize, &&RawValue)| {
        stored.get(place).map_or_else(|| it.get().into(), |own| between(own.get(), it.get()))
    };
    let items = Vec::from_iter(filled.iter().enumerate().map(item));
    let has_gained = items.len() > stored.len() || items.iter().any(|it| it != NOTHING);
    if has_gained { format!("[{}]", items.join(",")) } else { NOTHING.into() }
}

fn fields_of(text: &str) -> Option<BTreeMap<String, &RawValue>> {
    text.starts_with('{').then(|| serde_json::from_str(text).ok())?
}

fn items_of(text: &str) -> Option<Vec<&RawValue>> {
    text.starts_with('[').then(|| serde_json::from_str(text).ok())?
}

fn entry(name: String, field: &str) -> String {
    format!("{}:{field}", serde_json::Value::String(name))
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use crate::value::{decode_filled, decode_filling};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Page {
        text: String,
        #[serde(default = "std::process::id")]
        reader: u32,
    }

    #[test]
    fn only_what_was_filled_in_is_journaled() {
        let sent = format!(r#" [{{"text": "a", "reader": 0}}, {{"text": "{}"}}]"#, "x".repeat(10_000));
        let (read, filled) = decode_filling::<Vec<Page>>(sent.as_bytes()).unwrap();
        assert_eq!(filled, Some(format!(r#"+[0,{{"reader":{}}}]"#, read[1].reader)));
        let replayed = decode_filled::<Vec<Page>>(sent.as_bytes(), r#"+[0,{"reader":1}]"#).unwrap();
        assert_eq!((replayed[0].reader, replayed[1].reader, &replayed[1].text), (0, 1, &read[1].text));
    }
}
