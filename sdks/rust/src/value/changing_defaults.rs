//! Notices that a row lacks a field whose default is not constant.
//!
//! A second reading shows a counter or a random value. The time in seconds stays the same for longer than a step, so each
//! thread also keeps one earlier row of each type, and reads that again when another row is filled in differently.

use std::{any::TypeId, cell::RefCell, collections::BTreeMap, rc::Rc};

use super::{DEEPEST, Value, gaps, is_same_value, reads_as, write};

struct Sample {
    stored: Vec<u8>,
    filled: String,
}

thread_local! {
    static SAMPLES: RefCell<BTreeMap<TypeId, Rc<Sample>>> = const { RefCell::new(BTreeMap::new()) };
}

/// The filled-in fields, as JSON, if one of them changes. `value` is a reading of `stored`.
pub(super) fn in_row<T: Value>(stored: &[u8], value: &T) -> Option<String> {
    let filled = filled_in(stored, value)?;
    if !reads_as(stored, value).ok()? {
        return Some(filled);
    }
    let sample = SAMPLES.with_borrow(|samples| samples.get(&TypeId::of::<T>()).cloned());
    match sample {
        _ if filled == gaps::NOTHING => None,
        Some(sample) if sample.filled == filled => None,
        Some(sample) if sample.has_changed::<T>() => Some(sample.filled.clone()),
        _ => {
            let sample = Rc::new(Sample { stored: stored.into(), filled });
            SAMPLES.with_borrow_mut(|samples| samples.insert(TypeId::of::<T>(), sample));
            None
        }
    }
}

impl Sample {
    fn has_changed<T: Value>(&self) -> bool {
        let filled = serde_json::from_slice::<T>(&self.stored).ok().and_then(|value| filled_in(&self.stored, &value));
        filled.is_some_and(|filled| !is_same_value(filled.as_bytes(), self.filled.as_bytes()))
    }
}

fn filled_in<T: Value>(stored: &[u8], value: &T) -> Option<String> {
    let written = write(value, DEEPEST).ok()?;
    Some(gaps::between(str::from_utf8(stored).ok()?, str::from_utf8(&written).ok()?))
}
