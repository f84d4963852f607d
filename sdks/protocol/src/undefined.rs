//! JavaScript's `undefined`, which is sent as a null with certain white space after it.
//!
//! Every other reader takes it for null. The parser trims a value, so this module finds the white space beforehand.

use std::cell::RefCell;

pub const UNDEFINED: &str = "null\t \t";

thread_local! {
    /// The address of each one in the frame that is being decoded, in order.
    static ADDRESSES: RefCell<Vec<usize>> = const { RefCell::new(vec![]) };
}

/// Lets `decode` ask [`is_undefined`] about parts of the body.
pub fn watching<'a, T>(body: &'a [u8], decode: impl FnOnce(&'a [u8]) -> T) -> T {
    if !body.contains(&b'\t') {
        return decode(body);
    }
    let found = body.windows(UNDEFINED.len()).filter(|it| *it == UNDEFINED.as_bytes());
    ADDRESSES.set(found.map(|it| it.as_ptr().addr()).collect());
    let decoded = decode(body);
    ADDRESSES.take();
    decoded
}

pub fn is_undefined(trimmed: &str) -> bool {
    trimmed == "null" && ADDRESSES.with_borrow(|all| all.binary_search(&trimmed.as_ptr().addr()).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Frame, Value};

    #[test]
    fn undefined_and_null_are_each_passed_on_as_they_were_written() {
        let body = format!("[null,{UNDEFINED},[{UNDEFINED}],null]");
        let received: Vec<Value> = Frame { id: 1, body: body.as_bytes() }.decode().unwrap();
        let sent: Vec<_> = received.iter().map(|it| Value::new(it.as_str().as_bytes()).unwrap()).collect();
        assert_eq!(serde_json::to_string(&sent).unwrap(), body);
    }
}
