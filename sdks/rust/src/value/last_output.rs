//! Hands a step's output to the next step on the same thread without reading it again.
//!
//! Writing a value is checked by reading its JSON back. That copy is what the same type would read from the same text, and it
//! has lost nothing, since it equals the value that was written. So the thread keeps the copy of its last output, and gives
//! it to the first reader of that text and type. Any other reader parses and checks the text as usual.

use std::{any::Any, cell::RefCell};

use super::Value;
use crate::door::Guarded;

/// A larger copy would hold its memory for no purpose if the next step is on another node.
pub(super) const MOST_BYTES: usize = 4 << 10;

thread_local! {
    static LAST: RefCell<LastOutput> = const { RefCell::new(LastOutput { text: vec![], copy: None }) };
}

struct LastOutput {
    /// Empty once the copy has been taken. No JSON is.
    text: Vec<u8>,
    /// A [`Guarded`] value.
    copy: Option<Box<dyn Any>>,
}

/// The `copy` must have been read from `text`, and be equal to the value that was written as that.
pub(super) fn keep(text: &[u8], copy: Box<dyn Any>) {
    let earlier = LAST.with_borrow_mut(|last| {
        text.clone_into(&mut last.text);
        last.copy.replace(copy)
    });
    // Its `Drop` is the application's, and may use values.
    drop(earlier);
}

/// Says whether it has filled the empty `place` with the value that `text` holds.
#[inline]
pub(super) fn take<T: Value>(text: &[u8], place: &mut Guarded<T>) -> bool {
    LAST.with_borrow_mut(|last| {
        let copy = last.copy.as_mut().filter(|_| last.text == text && !text.is_empty());
        let Some(copy) = copy.and_then(|copy| copy.downcast_mut::<Guarded<T>>()) else { return false };
        place.fill(copy.take());
        last.text.clear();
        true
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use serde::{Deserialize, Deserializer, Serialize};

    use crate::value::{decode, encode_output};

    thread_local!(static READINGS: Cell<u32> = const { Cell::new(0) });

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Wide {
        #[serde(deserialize_with = "counted")]
        kept: u8,
        added: u8,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Narrow {
        kept: u8,
    }

    fn counted<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
        READINGS.set(READINGS.get() + 1);
        u8::deserialize(deserializer)
    }

    #[test]
    fn output_is_read_once_for_its_check_and_its_first_reader() {
        let text = encode_output(&Wide { kept: 1, added: 2 }).unwrap();
        for readings in [1, 2] {
            assert_eq!((decode(&text), READINGS.get()), (Ok(Wide { kept: 1, added: 2 }), readings));
        }
        assert!(decode::<Wide>(b"").is_err());
    }

    #[test]
    fn output_is_not_handed_to_a_reader_of_another_type_or_text() {
        let text = encode_output(&Wide { kept: 1, added: 2 }).unwrap();
        assert!(decode::<Narrow>(&text).unwrap_err().is_loss());
        assert_eq!(decode(br#"{"kept":1,"added":3}"#), Ok(Wide { kept: 1, added: 3 }));
    }

    #[test]
    fn output_that_reads_back_changed_is_refused_and_not_handed_on() {
        assert!(encode_output(&Some(f64::NAN)).is_err() && encode_output(&Some(None::<u8>)).is_err());
        assert_eq!(decode::<Option<Option<u8>>>(b"null"), Ok(None));
    }
}
