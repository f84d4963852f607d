//! A field of a plain value: proved if its type is plain too, and otherwise checked for each value.

use std::marker::PhantomData;

use serde::Serialize;

use super::PlainValue;
use crate::value::{Value, quick_reader, reads_as, serializer::Writer, writing::Text};

/// Rust prefers an inherent function to a trait's, so `Field::<T>::write` is [`CheckedField`]'s only if `T` is not plain.
pub struct Field<T>(PhantomData<T>);

impl<T: PlainValue> Field<T> {
    #[inline(always)]
    pub fn write(value: &T, text: &mut Vec<u8>, levels: usize) -> Option<()> {
        value.write(text, levels)
    }

    #[inline(always)]
    pub fn read(text: &mut &[u8], levels: usize) -> Option<T> {
        T::read(text, levels)
    }
}

/// Keeps the promises of [`PlainValue`] for any type, by a round trip.
pub trait CheckedField<T> {
    fn write(value: &T, text: &mut Vec<u8>, levels: usize) -> Option<()>;

    fn read(text: &mut &[u8], levels: usize) -> Option<T>;
}

impl<T: Value> CheckedField<T> for Field<T> {
    fn write(value: &T, text: &mut Vec<u8>, levels: usize) -> Option<()> {
        let start = text.len();
        append(value, text, levels)?;
        reads_as(&text[start..], value).ok()?.then_some(())
    }

    fn read(text: &mut &[u8], levels: usize) -> Option<T> {
        read_checked(text, levels)
    }
}

#[inline(never)]
pub(super) fn read_checked<T: Value>(text: &mut &[u8], levels: usize) -> Option<T> {
    let (whole, mut written) = (*text, Text::new());
    let mut value = quick_reader::read_first(text)?;
    value.with(|value| append(value, written.buffer(), levels)).unwrap_or_else(crate::door::pass_on)?;
    (*written == whole[..whole.len() - text.len()]).then(|| value.take())
}

/// Sets that serde has buffered are sorted only on the usual path.
#[inline(never)]
pub(super) fn append(value: &(impl Serialize + ?Sized), text: &mut Vec<u8>, levels: usize) -> Option<()> {
    let mut writer = Writer::new(text, levels);
    (value.serialize(&mut writer).is_ok() && !writer.has_met_buffer).then_some(())
}
