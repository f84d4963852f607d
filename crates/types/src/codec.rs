//! The compact encoding of the runtime's own messages and log records. An application's values are JSON.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Bytes that are not a value of the expected type.
pub type DecodeError = postcard::Error;

const LARGE_VALUE_BYTES: usize = 4 << 10;
const LARGE_ENCODING_BYTES: usize = 2 << 20;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // One allocation of the exact size is the cheapest kind of `Bytes`.
    with_small(value, Bytes::copy_from_slice).unwrap_or_else(|| {
        let mut bytes = Vec::with_capacity(1 << 10);
        postcard::serialize_with_flavor(value, Measuring(Appending(&mut bytes), value))
            .expect("values have a known length");
        // A head is kept for seconds, and up to half of its room would be unused.
        if bytes.capacity() > 64 << 10 {
            bytes.shrink_to_fit();
        }
        bytes.into()
    })
}

/// Lends the encoding, without allocating, if that has 256 bytes at most.
pub fn with_small<T: Serialize + ?Sized, R>(value: &T, borrower: impl FnOnce(&[u8]) -> R) -> Option<R> {
    postcard::to_slice(value, &mut [0; 256]).ok().map(|bytes| borrower(bytes))
}

pub fn append<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(bytes)).expect("values have a known length");
}

struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most numbers take a byte or two, which are not worth a call to copy.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [one] => self.0.push(one),
            [one, two] => self.0.extend_from_slice(&[one, two]),
            [one, two, three] => self.0.extend_from_slice(&[one, two, three]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Gives an encoding of large values its exact room, once it is large itself. By doubling it would need up to three times that
/// for a moment, and mimalloc never takes back the unused half. One of small values would take long to measure.
struct Measuring<'a, T: ?Sized>(Appending<'a>, &'a T);

impl<T: Serialize + ?Sized> postcard::ser_flavors::Flavor for Measuring<'_, T> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.try_push(byte)
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let Measuring(Appending(all), value) = self;
        if bytes.len() > LARGE_VALUE_BYTES && all.len() + bytes.len() > all.capacity().max(LARGE_ENCODING_BYTES) {
            all.reserve_exact(size(*value).saturating_sub(all.len()));
        }
        self.0.try_extend(bytes)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// How many bytes the value encodes to.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("values have a known length")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes)
}

/// Decodes the first value, and leaves what follows it. After an error it leaves nothing.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(std::mem::take(bytes))?;
    *bytes = rest;
    Ok(value)
}

/// [`take`] for a string or a slice of bytes, with no check of UTF-8.
#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    match bytes.split_first()? {
        (&length @ ..0x80, rest) if let Some((taken, rest)) = rest.split_at_checked(length.into()) => {
            *bytes = rest;
            Some(taken)
        }
        _ => take(bytes).ok(),
    }
}

/// [`append`] for a string or a slice of bytes.
#[inline]
pub fn append_bytes(value: &[u8], bytes: &mut Vec<u8>) {
    match value.len() {
        length @ ..0x80 => bytes.push(length as u8),
        length => append(&length, bytes),
    }
    bytes.extend_from_slice(value);
}

/// Decodes values that were appended one after another, stopping after the first error.
pub fn decode_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<T, DecodeError>> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| take(&mut bytes)))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_large_encoding_keeps_no_unused_room() {
        let encoded = Vec::from(super::encode(&vec![vec![0u8; 1_000]; 1_100]));
        assert_eq!(encoded.capacity(), encoded.len());
    }
}
