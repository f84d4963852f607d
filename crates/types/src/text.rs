//! Reading short bytes as text. Ids, keys and labels are nearly always ASCII, and the general check costs them more than their use.

/// `None` if the bytes are not UTF-8.
#[inline]
pub fn text_of(bytes: &[u8]) -> Option<&str> {
    if is_ascii(bytes) {
        // SAFETY: ASCII is UTF-8.
        Some(unsafe { str::from_utf8_unchecked(bytes) })
    } else {
        str::from_utf8(bytes).ok()
    }
}

/// The last word may overlap the one before, which spares a loop over single bytes.
#[inline]
fn is_ascii(bytes: &[u8]) -> bool {
    match bytes.last_chunk() {
        Some(last) => {
            let words = bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word));
            words.fold(u64::from_ne_bytes(*last), |all, word| all | word) & u64::from_ne_bytes([0x80; 8]) == 0
        }
        None => bytes.iter().all(u8::is_ascii),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_are_text_exactly_if_they_are_utf8_wherever_the_odd_one_lies() {
        for length in 0..30 {
            for (place, odd) in (0..=length).flat_map(|place| [&b""[..], b"\xff", "é".as_bytes()].map(|it| (place, it)))
            {
                let bytes = [&vec![b'a'; place], odd, &vec![b'z'; length - place]].concat();
                assert_eq!(text_of(&bytes), str::from_utf8(&bytes).ok());
            }
        }
    }
}
