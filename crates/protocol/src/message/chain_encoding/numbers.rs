//! Prefix varints: a number's length is in the low bits of its first byte, so it is written by one store and read by one load.
//!
//! They are as long as LEB128, which takes a branch for each byte. In return, the writer needs eight bytes of room past its
//! end, and the reader needs eight bytes from the start of each number.

/// Of one number: a zero, and then all of its 64 bits.
pub const LONGEST: usize = 9;

/// Fills a buffer that has room for all that is written, and eight bytes more.
pub struct Writer<'a> {
    buffer: &'a mut [u8],
    length: usize,
}

impl<'a> Writer<'a> {
    #[inline(always)]
    pub fn new(buffer: &'a mut [u8]) -> Writer<'a> {
        Writer { buffer, length: 0 }
    }

    #[inline(always)]
    pub fn number(&mut self, number: impl Into<u64>) {
        let number = number.into();
        let bytes = (number | 1).ilog2() as usize / 7 + 1;
        if bytes < LONGEST {
            self.buffer[self.length..][..8].copy_from_slice(&((number << 1 | 1) << (bytes - 1)).to_le_bytes());
            self.length += bytes;
        } else {
            self.fixed([0]);
            self.fixed(number.to_le_bytes());
        }
    }

    #[inline(always)]
    pub fn fixed<const N: usize>(&mut self, bytes: [u8; N]) {
        self.buffer[self.length..][..N].copy_from_slice(&bytes);
        self.length += N;
    }

    #[inline(always)]
    pub fn finish(self) -> &'a [u8] {
        &self.buffer[..self.length]
    }
}

pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    #[inline(always)]
    pub fn number<Number: TryFrom<u64>>(&mut self) -> Option<Number> {
        let word = u64::from_le_bytes(*self.0.first_chunk()?);
        let bytes = word.trailing_zeros() as usize + 1;
        let number = if bytes < LONGEST {
            self.0 = &self.0[bytes..];
            word << (64 - 8 * bytes) >> (64 - 7 * bytes)
        } else {
            self.0 = &self.0[1..];
            u64::from_le_bytes(self.fixed()?)
        };
        number.try_into().ok()
    }

    #[inline(always)]
    pub fn fixed<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_of_any_width_reads_back_and_is_no_longer_than_in_leb128() {
        for number in (0..64).flat_map(|bits| [1 << bits, (1 << bits) - 1, u64::MAX >> bits]) {
            let mut buffer = [0xff; LONGEST + 8];
            let mut writer = Writer::new(&mut buffer);
            writer.number(number);
            let length = writer.finish().len();
            let mut reader = Reader(&buffer);
            assert_eq!((reader.number(), reader.0.len()), (Some(number), buffer.len() - length));
            assert!(length <= crate::codec::size(&number));
        }
    }
}
