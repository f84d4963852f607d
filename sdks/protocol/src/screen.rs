//! A quick proof that a value is one which the protocol allows. Every step's input, rows and output are checked on both
//! sides, and parsing them in full took a tenth of a node's time.
//!
//! The proof covers compact JSON with no escapes or fractions, and small, shallow objects. Anything else is left to the parser.

const DEEPEST: usize = 8;
const MOST_KEYS: usize = 16;
const MOST_DIGITS: usize = 40;

/// `false` says nothing about the text.
pub fn is_plainly_allowed(json: &str) -> bool {
    after_value(json.as_bytes(), 0).is_some_and(<[u8]>::is_empty)
}

fn after_value(bytes: &[u8], depth: usize) -> Option<&[u8]> {
    match bytes {
        [b'"', ..] => split_string(bytes).map(|(_, rest)| rest),
        [b'0', rest @ ..] | [b'[', b']', rest @ ..] | [b'{', b'}', rest @ ..] => Some(rest),
        [b'1'..=b'9', rest @ ..] | [b'-', b'1'..=b'9', rest @ ..] => {
            let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
            (digits < MOST_DIGITS).then_some(&rest[digits..])
        }
        [b'[', rest @ ..] if depth < DEEPEST => after_items(rest, b']', |item| after_value(item, depth + 1)),
        [b'{', rest @ ..] if depth < DEEPEST => after_fields(rest, depth + 1),
        _ => ["null", "true", "false"].into_iter().find_map(|word| bytes.strip_prefix(word.as_bytes())),
    }
}

fn after_fields(bytes: &[u8], depth: usize) -> Option<&[u8]> {
    let (mut keys, mut count) = ([&bytes[..0]; MOST_KEYS], 0);
    after_items(bytes, b'}', |field| {
        let (key, rest) = split_string(field).filter(|(key, _)| !keys[..count].contains(key))?;
        *keys.get_mut(count)? = key;
        count += 1;
        after_value(rest.strip_prefix(b":")?, depth)
    })
}

fn after_items<'a>(
    mut bytes: &'a [u8],
    closing: u8,
    mut after_item: impl FnMut(&'a [u8]) -> Option<&'a [u8]>,
) -> Option<&'a [u8]> {
    loop {
        match after_item(bytes)?.split_first()? {
            (b',', rest) => bytes = rest,
            (&byte, rest) => return (byte == closing).then_some(rest),
        }
    }
}

fn split_string(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let bytes = bytes.strip_prefix(b"\"")?;
    let (text, rest) = bytes.split_at(bytes.iter().position(|byte| matches!(byte, b'"' | b'\\' | ..b' '))?);
    Some((text, rest.strip_prefix(b"\"")?))
}
