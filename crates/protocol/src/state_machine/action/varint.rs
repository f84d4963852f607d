//! Variable-length integers and length-prefixed bytes, as an action's layout uses them. The encoding is postcard's (LEB128).

#[inline]
pub fn put(bytes: &mut Vec<u8>, number: impl Into<u64>) {
    let number = number.into();
    let more = |shift: u32| (number >> shift) as u8 | 0x80;
    match number {
        ..0x80 => bytes.push(number as u8),
        0x80..0x4000 => bytes.extend_from_slice(&[more(0), (number >> 7) as u8]),
        0x4000..0x20_0000 => bytes.extend_from_slice(&[more(0), more(7), (number >> 14) as u8]),
        _ => put_long(bytes, number),
    }
}

fn put_long(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// In zigzag form: the sign is the lowest bit.
#[inline]
pub fn put_signed(bytes: &mut Vec<u8>, number: i64) {
    put(bytes, (number << 1 ^ number >> 63).cast_unsigned());
}

#[inline]
pub fn take_signed(bytes: &mut &[u8]) -> Option<i64> {
    take(bytes).map(|zigzag: u64| (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
}

/// The greatest number of five bytes, which says that a varint follows.
const TOO_WIDE: u64 = (1 << 40) - 1;

/// For a number that usually needs five bytes, as an incarnation does.
#[inline]
pub fn put_wide(bytes: &mut Vec<u8>, number: u64) {
    bytes.extend_from_slice(&number.min(TOO_WIDE).to_le_bytes()[..5]);
    if number >= TOO_WIDE {
        put_long(bytes, number);
    }
}

#[inline]
pub fn put_bytes(bytes: &mut Vec<u8>, value: &[u8]) {
    put(bytes, value.len() as u64);
    bytes.extend_from_slice(value);
}

/// Appends what `fill` appends, after its length. Gives where that begins. The bytes move only if the length needs more than the
/// one or two that are `RESERVED` for it.
#[inline]
pub fn put_with_length<const RESERVED: usize>(bytes: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> usize {
    let at = bytes.len();
    bytes.extend_from_slice(&[0; RESERVED]);
    fill(bytes);
    let length = bytes.len() - at - RESERVED;
    match &mut bytes[at..at + RESERVED] {
        [only] if length < 0x80 => *only = length as u8,
        [low, high] if length < 0x4000 => (*low, *high) = (length as u8 | 0x80, (length >> 7) as u8),
        _ => widen(bytes, at..at + RESERVED, length),
    }
    bytes.len() - length
}

#[cold]
fn widen(bytes: &mut Vec<u8>, reserved: std::ops::Range<usize>, length: usize) {
    crate::codec::with_small(&length, |prefix| drop(bytes.splice(reserved, prefix.iter().copied())));
}

#[inline(always)]
pub fn take<Number: TryFrom<u64>>(bytes: &mut &[u8]) -> Option<Number> {
    let bits = |byte: u8, shift: u32| u64::from(byte & 0x7f) << shift;
    let number;
    (number, *bytes) = match **bytes {
        [last @ ..0x80, ref rest @ ..] => (last.into(), rest),
        [first, last @ ..0x80, ref rest @ ..] => (bits(first, 0) | bits(last, 7), rest),
        [first, second, last @ ..0x80, ref rest @ ..] => (bits(first, 0) | bits(second, 7) | bits(last, 14), rest),
        _ => split_long(bytes)?,
    };
    number.try_into().ok()
}

fn split_long(mut bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = take_byte(&mut bytes)?;
        number |= u64::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some((number, bytes));
        }
        shift += 7;
    }
}

#[inline(always)]
pub fn take_wide(bytes: &mut &[u8]) -> Option<u64> {
    let (&[low @ .., high], rest) = bytes.split_first_chunk::<5>()?;
    *bytes = rest;
    match u64::from(u32::from_le_bytes(low)) | u64::from(high) << 32 {
        TOO_WIDE => take(bytes),
        number => Some(number),
    }
}

#[inline]
pub fn take_byte(bytes: &mut &[u8]) -> Option<u8> {
    bytes.split_off_first().copied()
}

#[inline(always)]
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
        for (length, is_short) in
            [0, 1, 127, 128, 16_383, 16_384, 3 << 20].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let (mut bytes, value) = (vec![9], vec![7; length]);
            let fill = |bytes: &mut Vec<u8>| bytes.extend_from_slice(&value);
            let start =
                if is_short { put_with_length::<1>(&mut bytes, fill) } else { put_with_length::<2>(&mut bytes, fill) };
            assert_eq!(bytes[start..], value);
            assert_eq!(take_bytes(&mut &bytes[1..]), Some(&value[..]));
            assert_eq!(codec::take(&mut &bytes[1..]), Ok(&value[..]));
        }
    }

    #[test]
    fn numbers_of_every_width_read_back() {
        for number in (0..64).flat_map(|bits| [(1_u64 << bits) - 1, 1 << bits]).chain([u64::MAX]) {
            let mut bytes = vec![];
            put(&mut bytes, number);
            assert_eq!(bytes, codec::encode(&number));
            put_wide(&mut bytes, number);
            let rest = &mut &bytes[..];
            assert_eq!((take(rest), take_wide(rest), rest.len()), (Some(number), Some(number), 0));
        }
    }
}
