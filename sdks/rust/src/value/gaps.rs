//! Adds to a stored value's JSON the fields that its type has filled in, and changes nothing else in it.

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

fn fields_of(text: &str) -> Option<BTreeMap<String, &RawValue>> {
    text.starts_with('{').then(|| serde_json::from_str(text).ok())?
}

fn items_of(text: &str) -> Option<Vec<&RawValue>> {
    text.starts_with('[').then(|| serde_json::from_str(text).ok())?
}

fn entry(name: String, field: &str) -> String {
    format!("{}:{field}", serde_json::Value::String(name))
}
