//! The types of the standard library, and the two small-buffer types, that are plain values.

use compact_str::CompactString;
use smallvec::SmallVec;

use super::{
    PlainValue,
    field::{append, read_checked},
    skip,
};
use crate::value::{
    plain_text::{append_plain_string, take_plain_string},
    quick_reader::take_small_number,
};

macro_rules! integers {
    ($($integer:ty)*) => {$(
        impl PlainValue for $integer {
            #[inline]
            fn write(&self, text: &mut Vec<u8>, _: usize) -> Option<()> {
                match u8::try_from(*self) {
                    Ok(digit @ 0..10) => text.push(b'0' + digit),
                    Ok(number @ 10..100) => text.extend_from_slice(&[b'0' + number / 10, b'0' + number % 10]),
                    _ => text.extend_from_slice(itoa::Buffer::new().format(*self).as_bytes()),
                }
                Some(())
            }

            #[inline]
            fn read(text: &mut &[u8], levels: usize) -> Option<Self> {
                take_small_number(text).map_or_else(|| read_checked(text, levels), |number| number.try_into().ok())
            }
        }
    )*};
}

integers! { u8 u16 u32 u64 usize i8 i16 i32 i64 isize }

#[inline(never)]
fn write_string(string: &str, text: &mut Vec<u8>) -> Option<()> {
    append_plain_string(string, text).or_else(|| append(string, text, 0))
}

macro_rules! strings {
    ($($string:ty)*) => {$(
        impl PlainValue for $string {
            #[inline]
            fn write(&self, text: &mut Vec<u8>, _: usize) -> Option<()> {
                write_string(self, text)
            }

            #[inline(never)]
            fn read(text: &mut &[u8], levels: usize) -> Option<Self> {
                take_plain_string(text).map_or_else(|| read_checked(text, levels), |string| Some(string.into()))
            }
        }
    )*};
}

strings! { String CompactString }

impl PlainValue for bool {
    #[inline]
    fn write(&self, text: &mut Vec<u8>, _: usize) -> Option<()> {
        text.extend_from_slice(if *self { b"true" } else { b"false" });
        Some(())
    }

    #[inline]
    fn read(text: &mut &[u8], _: usize) -> Option<bool> {
        skip(text, b"true").map(|()| true).or_else(|| skip(text, b"false").map(|()| false))
    }
}

impl PlainValue for () {
    #[inline]
    fn write(&self, text: &mut Vec<u8>, _: usize) -> Option<()> {
        text.extend_from_slice(b"null");
        Some(())
    }

    #[inline]
    fn read(text: &mut &[u8], _: usize) -> Option<()> {
        skip(text, b"null")
    }
}

impl<T: PlainValue> PlainValue for Option<T> {
    /// `Some` of a null would read back as `None`. No other JSON begins with an `n`.
    #[inline]
    fn write(&self, text: &mut Vec<u8>, levels: usize) -> Option<()> {
        let (Some(value), start) = (self, text.len()) else { return ().write(text, levels) };
        value.write(text, levels).filter(|()| text.get(start) != Some(&b'n'))
    }

    #[inline]
    fn read(text: &mut &[u8], levels: usize) -> Option<Self> {
        if skip(text, b"null").is_some() { Some(None) } else { T::read(text, levels).map(Some) }
    }
}

impl<T: PlainValue> PlainValue for Box<T> {
    fn write(&self, text: &mut Vec<u8>, levels: usize) -> Option<()> {
        T::write(self, text, levels)
    }

    fn read(text: &mut &[u8], levels: usize) -> Option<Self> {
        T::read(text, levels).map(Box::new)
    }
}

impl<T: PlainValue, E: PlainValue> PlainValue for Result<T, E> {
    #[inline]
    fn write(&self, text: &mut Vec<u8>, levels: usize) -> Option<()> {
        let levels = levels.checked_sub(1)?;
        text.extend_from_slice(if self.is_ok() { br#"{"Ok":"# } else { br#"{"Err":"# });
        match self {
            Ok(value) => value.write(text, levels)?,
            Err(error) => error.write(text, levels)?,
        }
        text.push(b'}');
        Some(())
    }

    #[inline]
    fn read(text: &mut &[u8], levels: usize) -> Option<Self> {
        let levels = levels.checked_sub(1)?;
        let result = match skip(text, br#"{"Ok":"#) {
            Some(()) => Ok(T::read(text, levels)?),
            None => Err(skip(text, br#"{"Err":"#).and_then(|()| E::read(text, levels))?),
        };
        skip(text, b"}").map(|()| result)
    }
}

#[inline]
fn write_items<T: PlainValue>(items: &[T], text: &mut Vec<u8>, levels: usize) -> Option<()> {
    let levels = levels.checked_sub(1)?;
    text.push(b'[');
    for (number, item) in items.iter().enumerate() {
        if number > 0 {
            text.push(b',');
        }
        item.write(text, levels)?;
    }
    text.push(b']');
    Some(())
}

#[inline]
fn read_items<T: PlainValue>(text: &mut &[u8], levels: usize, mut push: impl FnMut(T)) -> Option<()> {
    let levels = levels.checked_sub(1)?;
    skip(text, b"[")?;
    let mut has_more = text.first() != Some(&b']');
    while has_more {
        push(T::read(text, levels)?);
        has_more = skip(text, b",").is_some();
    }
    skip(text, b"]")
}

impl<T: PlainValue> PlainValue for Vec<T> {
    fn write(&self, text: &mut Vec<u8>, levels: usize) -> Option<()> {
        write_items(self, text, levels)
    }

    fn read(text: &mut &[u8], levels: usize) -> Option<Self> {
        let mut items = Vec::new();
        read_items(text, levels, |item| items.push(item)).map(|()| items)
    }
}

impl<T: PlainValue, const N: usize> PlainValue for SmallVec<[T; N]> {
    fn write(&self, text: &mut Vec<u8>, levels: usize) -> Option<()> {
        write_items(self, text, levels)
    }

    fn read(text: &mut &[u8], levels: usize) -> Option<Self> {
        let mut items = SmallVec::new();
        read_items(text, levels, |item| items.push(item)).map(|()| items)
    }
}
