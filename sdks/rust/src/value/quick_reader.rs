//! A quick deserializer for JSON with no white space, which is how every value is written.
//!
//! It calls a type's visitors exactly as `serde_json` would, or else gives up, and the library then reads the whole text. So it has
//! no errors of its own to explain, and it leaves floats, wide integers and strings beyond plain ASCII to the library, one token at a time.

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};
use serde_json::{Error, Result};

use super::{
    DEEPEST,
    bounded::Bounded,
    plain_text::{plain_length, take_plain_string},
    serializer::RAW_STRUCTS,
};
use crate::door::Guarded;

/// Says whether it has filled the empty `place`. If not, the library must judge the text.
#[inline]
pub(super) fn read<T: DeserializeOwned>(text: &[u8], place: &mut Guarded<T>) -> bool {
    let mut cursor = Cursor { rest: text, depth: 0, has_failed: false };
    match T::deserialize(&mut cursor) {
        Ok(value) if cursor.rest.is_empty() && !cursor.has_failed => place.fill(value),
        _ => return false,
    }
    true
}

/// Takes one value off the front. `None` if the library must judge the text.
pub(super) fn read_first<T: DeserializeOwned>(text: &mut &[u8]) -> Option<Guarded<T>> {
    let mut cursor = Cursor { rest: text, depth: 0, has_failed: false };
    let value = Guarded::new(T::deserialize(&mut cursor).ok()?);
    *text = cursor.rest;
    (!cursor.has_failed).then_some(value)
}

/// Takes a whole number of at most 18 digits, with no sign.
#[inline]
pub(super) fn take_small_number(text: &mut &[u8]) -> Option<u64> {
    let (mut rest, mut number) = (*text, 0u64);
    while let [digit @ b'0'..=b'9', later @ ..] = rest {
        (number, rest) = (number.wrapping_mul(10).wrapping_add(u64::from(digit - b'0')), later);
    }
    let digits = text.len() - rest.len();
    let is_number = digits == 1 || ((2..=18).contains(&digits) && text[0] != b'0');
    if !is_number || matches!(rest.first(), Some(b'.' | b'e' | b'E')) {
        return None;
    }
    *text = rest;
    Some(number)
}

struct Cursor<'de> {
    /// It is checked as UTF-8 a token at a time.
    rest: &'de [u8],
    /// Options and newtypes count too, so that a type which wraps itself without end is stopped.
    depth: usize,
    /// A type may swallow an error and go on. What it would then have read from the library is not known.
    has_failed: bool,
}

impl<'de> Cursor<'de> {
    #[inline(always)]
    fn peek(&self) -> u8 {
        self.rest.first().copied().unwrap_or(0)
    }

    #[inline(always)]
    fn take<const N: usize>(&mut self, word: &[u8; N]) -> bool {
        self.rest.strip_prefix(word).map(|rest| self.rest = rest).is_some()
    }

    #[inline(always)]
    fn expect<const N: usize>(&mut self, word: &[u8; N]) -> Result<()> {
        if self.take(word) { Ok(()) } else { Err(self.give_up()) }
    }

    #[cold]
    fn give_up(&mut self) -> Error {
        self.has_failed = true;
        Error::custom("not compact JSON of this type")
    }

    /// Every result of a visitor passes through this.
    #[inline(always)]
    fn note<T>(&mut self, result: Result<T>) -> Result<T> {
        self.has_failed |= result.is_err();
        result
    }

    /// Reads what lies between two brackets, which are empty for an option or a newtype.
    #[inline(always)]
    fn nested<T, const N: usize>(
        &mut self,
        [opening, closing]: [&[u8; N]; 2],
        visit: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.depth == DEEPEST || !self.take(opening) {
            return Err(self.give_up());
        }
        self.depth += 1;
        let result = visit(self);
        self.depth -= 1;
        // The value is passed on in either case, which spares a copy of it.
        self.has_failed |= result.is_err() | !self.take(closing);
        result
    }

    #[inline(always)]
    fn plain_string(&mut self) -> Option<&'de str> {
        take_plain_string(&mut self.rest)
    }

    #[inline]
    fn small_number(&mut self) -> Option<u64> {
        take_small_number(&mut self.rest)
    }

    /// Takes the text of one string, number or word, and checks only that it is UTF-8.
    fn token(&mut self) -> Result<&'de str> {
        let rest = self.rest;
        let length = match rest.first() {
            Some(b'"') => {
                let mut end = 1 + plain_length(&rest[1..]);
                while rest.get(end) == Some(&b'\\') {
                    end += 2 + plain_length(rest.get(end + 2..).unwrap_or_default());
                }
                end + 1
            }
            Some(b'-' | b'0'..=b'9' | b't' | b'f' | b'n') => {
                rest.iter().position(|byte| matches!(byte, b',' | b']' | b'}')).unwrap_or(rest.len())
            }
            _ => return Err(self.give_up()),
        };
        let token = self.rest.split_off(..length).and_then(|token| str::from_utf8(token).ok());
        token.ok_or_else(|| self.give_up())
    }

    /// Has the library read the next token.
    #[cold]
    #[inline(never)]
    fn by_library<T>(&mut self, read: impl FnOnce(Bounded<&mut Library<'de>>) -> Result<T>) -> Result<T> {
        let mut library = Library::from_str(self.token()?);
        let result = read(Bounded::new(&mut library));
        self.has_failed |= library.end().is_err();
        self.note(result)
    }
}

type Library<'de> = serde_json::Deserializer<serde_json::de::StrRead<'de>>;

/// Each method takes its usual token itself, and leaves any other to the library.
macro_rules! scalars {
    ($take:ident => $visit:ident: $($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            match self.$take() {
                Some(scalar) => self.note(visitor.$visit(scalar)),
                None => self.by_library(|library| library.$method(visitor)),
            }
        }
    )*};
}

macro_rules! left_to_the_library {
    ($($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            self.by_library(|library| library.$method(visitor))
        }
    )*};
}

macro_rules! same_as {
    ($other:ident: $($method:ident($($unused:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $(_: $unused,)* visitor: V) -> Result<V::Value> {
            self.$other(visitor)
        }
    )*};
}

type Name = &'static str;

impl<'de> Deserializer<'de> for &mut Cursor<'de> {
    type Error = Error;

    scalars! { plain_string => visit_borrowed_str: deserialize_str deserialize_string deserialize_identifier deserialize_char }
    scalars! {
        small_number => visit_u64: deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64
    }
    left_to_the_library! {
        deserialize_f32 deserialize_f64 deserialize_u128 deserialize_i128 deserialize_bytes deserialize_byte_buf
        deserialize_ignored_any
    }
    same_as! { deserialize_unit: deserialize_unit_struct(Name) }
    same_as! { deserialize_seq: deserialize_tuple(usize) deserialize_tuple_struct(Name, usize) }
    same_as! { deserialize_map: deserialize_struct(Name, &'static [Name]) }

    /// What a visitor is told of a number here depends on the library's features.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.peek() {
            b'[' => self.deserialize_seq(visitor),
            b'{' => self.deserialize_map(visitor),
            b'"' => self.deserialize_str(visitor),
            _ => self.by_library(|library| library.deserialize_any(visitor)),
        }
    }

    #[inline]
    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let is_true = self.take(b"true");
        if !is_true {
            self.expect(b"false")?;
        }
        self.note(visitor.visit_bool(is_true))
    }

    #[inline]
    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.expect(b"null")?;
        self.note(visitor.visit_unit())
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.peek() {
            b'n' => self.expect(b"null").and_then(|()| self.note(visitor.visit_none())),
            // White space may hide a null.
            0..=b' ' => Err(self.give_up()),
            _ => self.nested([b"", b""], |cursor| visitor.visit_some(cursor)),
        }
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: Name, visitor: V) -> Result<V::Value> {
        if name.starts_with(RAW_STRUCTS) {
            return Err(self.give_up());
        }
        self.nested([b"", b""], |cursor| visitor.visit_newtype_struct(cursor))
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.nested([b"[", b"]"], |cursor| visitor.visit_seq(Entries { cursor, is_first: true }))
    }

    #[inline]
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.nested([b"{", b"}"], |cursor| visitor.visit_map(Entries { cursor, is_first: true }))
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(self, _: Name, _: &'static [Name], visitor: V) -> Result<V::Value> {
        if self.peek() == b'"' {
            self.nested([b"", b""], |cursor| visitor.visit_enum(Variant { cursor, has_content: false }))
        } else {
            self.nested([b"{", b"}"], |cursor| visitor.visit_enum(Variant { cursor, has_content: true }))
        }
    }
}

/// The items of an array, or the fields of an object.
struct Entries<'a, 'de> {
    cursor: &'a mut Cursor<'de>,
    is_first: bool,
}

impl Entries<'_, '_> {
    #[inline(always)]
    fn has_more(&mut self, closing: u8) -> Result<bool> {
        if self.cursor.peek() == closing {
            return Ok(false);
        } else if !std::mem::take(&mut self.is_first) {
            self.cursor.expect(b",")?;
        }
        Ok(true)
    }
}

impl<'de> SeqAccess<'de> for Entries<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if !self.has_more(b']')? {
            return Ok(None);
        }
        // A type may read nothing, as if the item were there.
        self.cursor.has_failed |= matches!(self.cursor.peek(), 0..=b' ' | b']');
        seed.deserialize(&mut *self.cursor).map(Some)
    }
}

impl<'de> MapAccess<'de> for Entries<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.has_more(b'}')? { seed.deserialize(Key(self.cursor)).map(Some) } else { Ok(None) }
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.cursor.expect(b":")?;
        seed.deserialize(&mut *self.cursor)
    }
}

/// A field's name, or a map's key. Only one that is read as a string is taken.
struct Key<'a, 'de>(&'a mut Cursor<'de>);

impl Key<'_, '_> {
    fn give_up<V, T>(self, _: V) -> Result<T> {
        Err(self.0.give_up())
    }
}

impl<'de> Deserializer<'de> for Key<'_, 'de> {
    type Error = Error;

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.0.plain_string() {
            Some(name) => self.0.note(visitor.visit_borrowed_str(name)),
            None if self.0.peek() == b'"' => self.0.by_library(|library| library.deserialize_str(visitor)),
            None => Err(self.0.give_up()),
        }
    }

    same_as! { deserialize_any: deserialize_str() deserialize_string() deserialize_identifier() }
    same_as! {
        give_up: deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit() deserialize_ignored_any()
        deserialize_seq() deserialize_map() deserialize_unit_struct(Name) deserialize_newtype_struct(Name)
        deserialize_tuple(usize) deserialize_tuple_struct(Name, usize)
        deserialize_struct(Name, &'static [Name]) deserialize_enum(Name, &'static [Name])
    }
}

/// A variant's name alone, or with its content in an object.
struct Variant<'a, 'de> {
    cursor: &'a mut Cursor<'de>,
    has_content: bool,
}

impl<'a, 'de> Variant<'a, 'de> {
    #[inline]
    fn content(self) -> Result<&'a mut Cursor<'de>> {
        if self.has_content { Ok(self.cursor) } else { Err(self.cursor.give_up()) }
    }
}

impl<'de> EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let name = seed.deserialize(Key(self.cursor))?;
        if self.has_content {
            self.cursor.expect(b":")?;
        }
        Ok((name, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    #[inline]
    fn unit_variant(self) -> Result<()> {
        if self.has_content { self.cursor.expect(b"null") } else { Ok(()) }
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.content()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.content()?.deserialize_seq(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &'static [Name], visitor: V) -> Result<V::Value> {
        self.content()?.deserialize_map(visitor)
    }
}
