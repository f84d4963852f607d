//! Finds the bytes that a JSON string must escape, eight at a time: quotes, backslashes and control characters.

const ONES: u64 = u64::MAX / 0xff;
const SHORT_BYTES: usize = 32;

/// The lowest bit that is set is the top bit of the first such byte. Higher bits mean nothing.
#[inline(always)]
fn marks(word: u64) -> u64 {
    let below = |word: u64, least: u8| word.wrapping_sub(ONES * u64::from(least)) & !word;
    // The flipped bit turns a quote into a space, and keeps control characters among themselves.
    (below(word ^ (ONES * 2), b' ' + 1) | below(word ^ (ONES * u64::from(b'\\')), 1)) & (ONES << 7)
}

#[inline(always)]
fn needs_escape(byte: u8) -> bool {
    (byte < b' ') | (byte == b'"') | (byte == b'\\')
}

/// How many bytes come before the first that needs an escape, or that has any of the bits in `also`: none, or the top one.
#[inline(always)]
fn length_before(text: &[u8], also: u8) -> usize {
    let mut length = 0;
    while let Some(word) = text.get(length..length + 8) {
        let word = u64::from_le_bytes(word.try_into().expect("eight bytes"));
        match marks(word) | (word & (ONES * u64::from(also))) {
            0 => length += 8,
            marks => return length + marks.trailing_zeros() as usize / 8,
        }
    }
    length + text[length..].iter().take_while(|&&byte| !needs_escape(byte) && byte & also == 0).count()
}

/// How many bytes come before the first that needs an escape.
pub(super) fn plain_length(text: &[u8]) -> usize {
    length_before(text, 0)
}

/// Splits off all that comes before the first byte which needs an escape, or is not ASCII.
#[inline(always)]
fn split_plain_ascii(text: &[u8]) -> (&str, &[u8]) {
    let (ascii, rest) = text.split_at(length_before(text, 0x80));
    debug_assert!(ascii.is_ascii());
    // SAFETY: the scan stops at the first byte with its top bit set, and ASCII is UTF-8.
    (unsafe { str::from_utf8_unchecked(ascii) }, rest)
}

/// Takes a JSON string of ASCII that has no escape.
#[inline(always)]
pub(super) fn take_plain_string<'a>(text: &mut &'a [u8]) -> Option<&'a str> {
    let (string, rest) = split_plain_ascii(text.strip_prefix(b"\"")?);
    *text = rest.strip_prefix(b"\"")?;
    Some(string)
}

/// Appends the string in quotes, unless it needs an escape.
#[inline(always)]
pub(super) fn append_plain_string(string: &str, text: &mut Vec<u8>) -> Option<()> {
    let (string, start) = (string.as_bytes(), text.len());
    is_plain(string).then_some(())?;
    if string.len() <= SHORT_BYTES {
        text.extend_from_slice(&[b'"'; SHORT_BYTES + 2]);
        copy_short(string, &mut text[start + 1..][..string.len()]);
        text.truncate(start + string.len() + 2);
    } else {
        text.reserve(string.len() + 2);
        [b"\"", string, b"\""].into_iter().for_each(|part| text.extend_from_slice(part));
    }
    Some(())
}

/// Copies up to [`SHORT_BYTES`] as two pieces that overlap, which is quicker than a call.
#[inline(always)]
fn copy_short(from: &[u8], to: &mut [u8]) {
    #[inline(always)]
    fn copy_ends<const BYTES: usize>(from: &[u8], to: &mut [u8]) -> Option<()> {
        *to.first_chunk_mut::<BYTES>()? = *from.first_chunk()?;
        *to.last_chunk_mut::<BYTES>()? = *from.last_chunk()?;
        Some(())
    }
    _ = match from.len() {
        16.. => copy_ends::<16>(from, to),
        8.. => copy_ends::<8>(from, to),
        4.. => copy_ends::<4>(from, to),
        2.. => copy_ends::<2>(from, to),
        _ => copy_ends::<1>(from, to),
    };
}

/// Whether no byte needs an escape. A short text is looked at in pieces that overlap.
#[inline(always)]
pub(super) fn is_plain(text: &[u8]) -> bool {
    let is_plain_word = |word: &[u8; 8]| marks(u64::from_le_bytes(*word)) == 0;
    if let Some(last) = text.last_chunk() {
        text.as_chunks().0.iter().all(is_plain_word) && is_plain_word(last)
    } else if let Some((first, last)) = text.first_chunk().zip(text.last_chunk()) {
        marks(u64::from(u32::from_le_bytes(*first)) << 32 | u64::from(u32::from_le_bytes(*last))) == 0
    } else {
        !text.iter().any(|&byte| needs_escape(byte))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_is_judged_rightly_at_every_place_and_beside_every_kind_of_byte() {
        for (length, filler) in (1..20).flat_map(|length| [b' ', b'!', b'#', b']', 0xa2, 0xff].map(|it| (length, it))) {
            for (place, byte) in (0..length).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
                let mut text = vec![filler; length];
                text[place] = byte;
                assert_eq!(plain_length(&text), if needs_escape(byte) { place } else { length }, "{text:?}");
                let plain_ascii = text.iter().take_while(|&&byte| byte.is_ascii() && !needs_escape(byte)).count();
                assert_eq!(split_plain_ascii(&text).0.len(), plain_ascii, "{text:?}");
                assert_eq!(is_plain(&text), !needs_escape(byte), "{text:?}");
            }
        }
    }
}
