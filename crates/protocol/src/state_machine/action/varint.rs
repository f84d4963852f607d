//! Variable-length integers and length-prefixed bytes, as an action's layout uses them. The encoding is postcard's (LEB128).

/// Room for a length that is not known yet. Two bytes are enough for nearly all, so the bytes after it seldom move.
const RESERVED_BYTES: usize = 2;

#[inline]
pub fn put(bytes: &mut Vec<u8>, number: impl Into<u64>) {
    let mut number = number.into();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline]
pub fn put_bytes(bytes: &mut Vec<u8>, value: &[u8]) {
    put(bytes, value.len() as u64);
    bytes.extend_from_slice(value);
}

/// Appends what `fill` appends, after its length. Gives where that begins.
#[inline]
pub fn put_with_length(bytes: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> usize {
    let at = bytes.len();
    bytes.extend_from_slice(&[0; RESERVED_BYTES]);
    fill(bytes);
    let length = bytes.len() - at - RESERVED_BYTES;
    if length < 1 << (7 * RESERVED_BYTES) {
        bytes[at..at + RESERVED_BYTES].copy_from_slice(&[length as u8 | 0x80, (length >> 7) as u8]);
    } else {
        let mut prefix = vec![];
        put(&mut prefix, length as u64);
        bytes.splice(at..at + RESERVED_BYTES, prefix);
    }
    bytes.len() - length
}

#[inline]
pub fn take<Number: TryFrom<u64>>(bytes: &mut &[u8]) -> Option<Number> {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = take_byte(bytes)?;
        number |= u64::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return number.try_into().ok();
        }
        shift += 7;
    }
}

#[inline]
pub fn take_byte(bytes: &mut &[u8]) -> Option<u8> {
    bytes.split_off_first().copied()
}

#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length: usize = take(bytes)?;
    bytes.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_length_that_is_filled_in_later_is_read_here_and_by_postcard() {
        for length in [0, 1, 127, 128, 16_383, 16_384, 3 << 20] {
            let (mut bytes, value) = (vec![9], vec![7; length]);
            let start = put_with_length(&mut bytes, |bytes| bytes.extend_from_slice(&value));
            assert_eq!(bytes[start..], value);
            assert_eq!(take_bytes(&mut &bytes[1..]), Some(&value[..]));
            assert_eq!(codec::take(&mut &bytes[1..]), Ok(&value[..]));
        }
    }
}
