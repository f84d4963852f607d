//! From CBOR to serde's data model.

use serde::{
    Deserialize, Deserializer,
    de::{
        DeserializeSeed, MapAccess, SeqAccess, Visitor,
        value::{BorrowedStrDeserializer, MapAccessDeserializer, SeqDeserializer},
    },
    forward_to_deserialize_any,
};

use super::{
    DEEPEST, Error,
    header::{BIG_NEGATIVE, BIG_POSITIVE, Header, Reader, SET, SOME},
};

pub(super) struct Decoder<'de> {
    reader: Reader<'de>,
    depth: usize,
}

impl<'de> Decoder<'de> {
    pub fn run<T: Deserialize<'de>>(bytes: &'de [u8]) -> Result<T, Error> {
        let mut decoder = Decoder { reader: Reader(bytes), depth: 0 };
        let value = T::deserialize(&mut decoder)?;
        if decoder.reader.0.is_empty() { Ok(value) } else { Err(Error::new("other bytes follow it")) }
    }

    /// The next header and what follows it, without moving on.
    #[inline]
    fn peek(&self) -> Result<(Header, Reader<'de>), Error> {
        let mut rest = self.reader;
        Ok((rest.header()?, rest))
    }

    #[inline]
    fn nested<T>(&mut self, decode: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        // A variant with fields is one level to the encoder, and two to a reader that does not know its type.
        if self.depth > 2 * DEEPEST {
            return Err(Error::too_deep());
        }
        self.depth += 1;
        let value = decode(self);
        self.depth -= 1;
        value
    }

    #[inline]
    fn collection<T>(
        &mut self,
        length: usize,
        visit: impl FnOnce(&mut Items<'_, 'de>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.nested(|decoder| {
            let mut items = Items { decoder, left: length };
            let value = visit(&mut items)?;
            if items.left == 0 { Ok(value) } else { Err(Error::new(format_args!("{length} items are too many"))) }
        })
    }
}

fn visit_negative<'de, V: Visitor<'de>>(complement: u128, visitor: V) -> Result<V::Value, Error> {
    let number = !i128::try_from(complement).map_err(Error::new)?;
    match i64::try_from(number) {
        Ok(small) => visitor.visit_i64(small),
        Err(_) => visitor.visit_i128(number),
    }
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = Error;

    forward_to_deserialize_any! {
        bool u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 char str string identifier bytes byte_buf
        unit unit_struct map struct tuple tuple_struct ignored_any
    }

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.reader.header()? {
            Header::Text(length) => visitor.visit_borrowed_str(self.reader.text(length)?),
            Header::Bytes(length) => visitor.visit_borrowed_bytes(self.reader.take(length)?),
            Header::Positive(number) => visitor.visit_u64(number),
            Header::Negative(complement) => visit_negative(complement.into(), visitor),
            Header::Tag(BIG_POSITIVE) => visitor.visit_u128(self.reader.magnitude()?),
            Header::Tag(BIG_NEGATIVE) => visit_negative(self.reader.magnitude()?, visitor),
            Header::Float(number) => visitor.visit_f64(number),
            Header::Bool(truth) => visitor.visit_bool(truth),
            Header::Null => visitor.visit_unit(),
            Header::Array(length) => self.collection(length, |items| visitor.visit_seq(items)),
            Header::Map(length) => self.collection(length, |items| visitor.visit_map(items)),
            Header::Tag(SOME) => self.nested(|decoder| visitor.visit_some(decoder)),
            Header::Tag(SET) => self.nested(|decoder| decoder.deserialize_any(visitor)),
            Header::Tag(other) => Err(Error::new(format_args!("tag {other} means nothing here"))),
        }
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.peek()? {
            (Header::Null, rest) => {
                self.reader = rest;
                return visitor.visit_none();
            }
            (Header::Tag(SOME), rest) => self.reader = rest,
            _ => {}
        }
        self.nested(|decoder| visitor.visit_some(decoder))
    }

    /// In JSON, bytes are an array of numbers, and may be read as one.
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let (Header::Bytes(length), rest) = self.peek()? else { return self.deserialize_any(visitor) };
        self.reader = rest;
        SeqDeserializer::new(self.reader.take(length)?.iter().copied()).deserialize_any(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value, Error> {
        // `RawValue` asks for a newtype, but writes and wants a map.
        if name.starts_with("$serde_json::") {
            return self.deserialize_any(visitor);
        }
        self.nested(|decoder| visitor.visit_newtype_struct(decoder))
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, Error> {
        let (header, rest) = self.peek()?;
        match header {
            Header::Text(length) => {
                self.reader = rest;
                visitor.visit_enum(BorrowedStrDeserializer::new(self.reader.text(length)?))
            }
            Header::Map(1) => {
                self.reader = rest;
                self.collection(1, |items| visitor.visit_enum(MapAccessDeserializer::new(items)))
            }
            _ => self.deserialize_any(visitor),
        }
    }
}

/// What is left of an array or a map.
struct Items<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    left: usize,
}

impl<'de> SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<Seed: DeserializeSeed<'de>>(&mut self, seed: Seed) -> Result<Option<Seed::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    /// An item takes a byte at least, so a false length cannot make the visitor reserve much.
    fn size_hint(&self) -> Option<usize> {
        Some(self.left.min(self.decoder.reader.0.len()))
    }
}

impl<'de> MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<Seed: DeserializeSeed<'de>>(&mut self, seed: Seed) -> Result<Option<Seed::Value>, Error> {
        self.next_element_seed(seed)
    }

    #[inline]
    fn next_value_seed<Seed: DeserializeSeed<'de>>(&mut self, seed: Seed) -> Result<Seed::Value, Error> {
        seed.deserialize(&mut *self.decoder)
    }

    fn size_hint(&self) -> Option<usize> {
        SeqAccess::size_hint(self)
    }
}
