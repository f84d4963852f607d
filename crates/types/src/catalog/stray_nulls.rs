//! Finds the null fields in steps' inputs that no build has, such as a client's.
//!
//! A worker keeps an input's unknown nulls for the build that has them, and only the manifests tell whether there is one.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::{
    Layout,
    frames::{self, Found, Hints},
};

/// No table can have this name, so a worker that does not know the hint ignores it.
const HINT: &str = ".stray-nulls";
/// That of a client's body. Past either limit no null is called stray, which may cost a wait and loses nothing.
const LARGEST_INPUT: usize = 64 << 10;
const MOST_KINDS_OF_OBJECT: usize = 32;

/// The names of an object's filled fields, and of its null ones.
type Kind<'a> = (Vec<&'a String>, Vec<&'a String>);

/// Their names as a JSON list, if there are any.
pub struct StrayNulls(Option<String>);

impl StrayNulls {
    /// A name counts only if it is stray wherever it is null.
    pub fn in_inputs<'a>(inputs: impl Iterator<Item = &'a [u8]>, layout: &Layout) -> StrayNulls {
        let with_nulls = inputs.filter(|it| str::from_utf8(it).is_ok_and(|it| it.contains("null") && it.contains('{')));
        let parse = |input: &[u8]| (input.len() <= LARGEST_INPUT).then(|| serde_json::from_slice(input).ok())?;
        let values: Option<Vec<Value>> = with_nulls.map(parse).collect();
        let names = values.as_deref().and_then(kinds_in).map(|kinds| stray_names(&kinds, layout));
        StrayNulls(names.filter(|it| !it.is_empty()).map(|it| serde_json::to_string(&it).expect("they are strings")))
    }

    pub fn added_to<'a>(&'a self, mut hints: Hints<'a>) -> Hints<'a> {
        let names = self.0.as_ref().and_then(|it| frames::Value::new(it.as_bytes()).ok());
        hints.rows.extend(names.map(|names| (HINT.into(), Found(Some(names)))));
        hints
    }
}

/// Of the objects that have a null field.
fn kinds_in(values: &[Value]) -> Option<BTreeSet<Kind<'_>>> {
    let (mut kinds, mut unvisited) = (BTreeSet::new(), Vec::from_iter(values));
    while let Some(value) = unvisited.pop() {
        unvisited.extend(value.as_array().into_iter().flatten());
        let Some(fields) = value.as_object() else { continue };
        unvisited.extend(fields.values());
        if fields.values().any(Value::is_null) {
            kinds.insert(fields.keys().partition(|&name| !fields[name].is_null()));
        }
    }
    (kinds.len() <= MOST_KINDS_OF_OBJECT).then_some(kinds)
}

/// If no schema has an object's filled fields, its type cannot describe itself, and may have any field in another build.
fn stray_names<'a>(kinds: &BTreeSet<Kind<'a>>, layout: &Layout) -> Vec<&'a String> {
    let (mut stray, mut needed) = (BTreeSet::new(), BTreeSet::new());
    for (filled, nulls) in kinds {
        let described = layout.manifests.values().flat_map(|stored| stored.field_sets());
        let fitting = Vec::from_iter(described.filter(|fields| filled.iter().all(|&name| fields.contains(name))));
        for &name in nulls {
            let is_stray = !filled.is_empty() && !fitting.is_empty() && !fitting.iter().any(|it| it.contains(name));
            if is_stray { &mut stray } else { &mut needed }.insert(name);
        }
    }
    stray.difference(&needed).copied().collect()
}
