//! The header that begins each CBOR item: three bits of kind, and a number in the next five bits or up to eight bytes.

use super::Error;

pub(super) const BIG_POSITIVE: u64 = 2;
pub(super) const BIG_NEGATIVE: u64 = 3;
/// The tag of a `Some` whose content would otherwise be read as `None`.
pub(super) const SOME: u64 = 122;
/// The tag of an array whose order means nothing.
pub(super) const SET: u64 = 258;

#[derive(Clone, Copy, Debug)]
pub(super) enum Header {
    Positive(u64),
    /// The number's complement.
    Negative(u64),
    Bytes(usize),
    Text(usize),
    Array(usize),
    Map(usize),
    Tag(u64),
    Bool(bool),
    Null,
    Float(f64),
}

impl Header {
    #[inline(always)]
    pub fn append(self, bytes: &mut Vec<u8>) {
        let (kind, number) = match self {
            Header::Positive(number) => (0, number),
            Header::Negative(complement) => (1, complement),
            Header::Bytes(length) => (2, length as u64),
            Header::Text(length) => (3, length as u64),
            Header::Array(length) => (4, length as u64),
            Header::Map(length) => (5, length as u64),
            Header::Tag(tag) => (6, tag),
            Header::Bool(truth) => (7, 20 + u64::from(truth)),
            Header::Null => (7, 22),
            Header::Float(number) => return append_long(7, 8, number.to_bits(), bytes),
        };
        match number {
            ..24 => bytes.push(kind << 5 | number as u8),
            _ => append_long(kind, (number.ilog2() / 8 + 1).next_power_of_two(), number, bytes),
        }
    }
}

fn append_long(kind: u8, width: u32, number: u64, bytes: &mut Vec<u8>) {
    bytes.push(kind << 5 | (24 + width.ilog2() as u8));
    bytes.extend_from_slice(&number.to_be_bytes()[8 - width as usize..]);
}

/// The bytes that are left. They may be anything.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn header(&mut self) -> Result<Header, Error> {
        let first = self.take(1)?[0];
        let unknown = || Error::new(format_args!("no item begins with {first:#x}"));
        let number = match first & 31 {
            short @ ..24 => short.into(),
            long @ 24..28 => self.take(1 << (long - 24))?.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)),
            _ => return Err(unknown()),
        };
        let length = usize::try_from(number).unwrap_or(usize::MAX);
        Ok(match first >> 5 {
            0 => Header::Positive(number),
            1 => Header::Negative(number),
            2 => Header::Bytes(length),
            3 => Header::Text(length),
            4 => Header::Array(length),
            5 => Header::Map(length),
            6 => Header::Tag(number),
            _ => match first & 31 {
                20 | 21 => Header::Bool(number == 21),
                22 => Header::Null,
                27 => Header::Float(f64::from_bits(number)),
                _ => return Err(unknown()),
            },
        })
    }

    #[inline(always)]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Error> {
        self.0.split_off(..length).ok_or_else(|| Error::new("it is cut short"))
    }

    #[inline]
    pub fn text(&mut self, length: usize) -> Result<&'a str, Error> {
        str::from_utf8(self.take(length)?).map_err(Error::new)
    }

    /// What follows the tag of a big integer.
    pub fn magnitude(&mut self) -> Result<u128, Error> {
        let Header::Bytes(length @ ..=16) = self.header()? else {
            return Err(Error::new("an integer has more than 128 bits"));
        };
        Ok(self.take(length)?.iter().fold(0, |sum, &byte| sum << 8 | u128::from(byte)))
    }
}
