//! The serializer for values. It writes what `serde_json` does, but limits the depth and [sorts sets](super::sorted_sets).
//!
//! It writes only brackets and text that needs no escape, so that a field's name compiles to a few stores. Numbers, escapes
//! and the keys of maps are left to `serde_json`.

use std::fmt::Display;

use serde::ser::{self, Error as _, Serialize, Serializer};
use serde_json::{Error, Result};

use super::{
    plain_text::is_plain,
    sorted_sets::{is_buffer, is_hash_set, sort_and_join},
};

type Name = &'static str;

/// `serde_json` writes a struct whose name begins so as the raw text of its one field.
pub(super) const RAW_STRUCTS: &str = "$serde_json::private::";

const SHORT_NAME_BYTES: usize = 28;

pub(super) struct Writer<'a> {
    text: &'a mut Vec<u8>,
    depth: usize,
    /// `serde_json` limits only what it reads, and a stack overflow would end the process.
    deepest: usize,
    pub has_met_buffer: bool,
}

/// An array or an object that is being written.
pub(super) struct Compound<'a, 'text> {
    writer: &'a mut Writer<'text>,
    /// The brackets that close it, and the object of its variant if it has one.
    ending: &'static [u8],
    is_empty: bool,
}

impl<'text> Writer<'text> {
    pub fn new(text: &'text mut Vec<u8>, deepest: usize) -> Self {
        Writer { text, depth: 0, deepest, has_met_buffer: false }
    }

    #[inline]
    fn library(&mut self) -> serde_json::Serializer<&mut Vec<u8>> {
        serde_json::Serializer::new(self.text)
    }

    #[inline]
    fn open(&mut self, bracket: u8, ending: &'static [u8]) -> Result<Compound<'_, 'text>> {
        self.depth += 1;
        if self.depth > self.deepest {
            return Err(self.refusal());
        }
        self.text.push(bracket);
        Ok(Compound { writer: self, ending, is_empty: true })
    }

    #[cold]
    fn refusal(&self) -> Error {
        Error::custom(format!("it is nested more than {} levels deep", self.deepest))
    }

    #[inline]
    fn open_variant(&mut self, variant: Name) -> Result<Compound<'_, 'text>> {
        let mut object = self.open(b'{', b"}")?;
        object.name(variant)?;
        Ok(object)
    }

    #[inline(always)]
    fn string(&mut self, string: &str) -> Result<()> {
        if !is_plain(string.as_bytes()) {
            return self.escaped(string);
        }
        self.text.reserve(string.len() + 3);
        self.text.push(b'"');
        self.text.extend_from_slice(string.as_bytes());
        self.text.push(b'"');
        Ok(())
    }

    #[inline(never)]
    fn escaped(&mut self, string: &str) -> Result<()> {
        self.library().serialize_str(string)
    }
}

impl Compound<'_, '_> {
    #[inline]
    fn comma(&mut self) {
        if !std::mem::take(&mut self.is_empty) {
            self.writer.text.push(b',');
        }
    }

    #[cfg_attr(not(debug_assertions), inline(always))]
    fn name(&mut self, name: Name) -> Result<()> {
        // For a constant name, this compiles to one check of the capacity and a store or two.
        if name.len() <= SHORT_NAME_BYTES && is_plain(name.as_bytes()) {
            let (mut whole, end) = ([b'"'; SHORT_NAME_BYTES + 4], name.len() + 4);
            whole[2..end - 2].copy_from_slice(name.as_bytes());
            (whole[0], whole[end - 1]) = (b',', b':');
            self.writer.text.extend_from_slice(&whole[usize::from(std::mem::take(&mut self.is_empty))..end]);
            return Ok(());
        }
        self.comma();
        self.writer.string(name)?;
        self.writer.text.push(b':');
        Ok(())
    }

    #[inline]
    fn close(self) -> Result<()> {
        self.writer.depth -= self.ending.len();
        self.ending.iter().for_each(|&bracket| self.writer.text.push(bracket));
        Ok(())
    }
}

macro_rules! left_to_the_library {
    ($($method:ident($($name:ident: $kind:ty)?))*) => {$(
        #[inline]
        fn $method(self, $($name: $kind)?) -> Result<()> {
            self.library().$method($($name)?)
        }
    )*};
}

impl<'a, 'text> Serializer for &'a mut Writer<'text> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Compound<'a, 'text>;
    type SerializeTuple = Compound<'a, 'text>;
    type SerializeTupleStruct = Compound<'a, 'text>;
    type SerializeTupleVariant = Compound<'a, 'text>;
    type SerializeMap = Compound<'a, 'text>;
    type SerializeStruct = Compound<'a, 'text>;
    type SerializeStructVariant = Compound<'a, 'text>;

    left_to_the_library! {
        serialize_bool(it: bool) serialize_char(it: char) serialize_f32(it: f32) serialize_f64(it: f64)
        serialize_i8(it: i8) serialize_i16(it: i16) serialize_i32(it: i32) serialize_i64(it: i64) serialize_i128(it: i128)
        serialize_u8(it: u8) serialize_u16(it: u16) serialize_u32(it: u32) serialize_u64(it: u64) serialize_u128(it: u128)
        serialize_none() serialize_unit() serialize_unit_struct(name: Name)
    }

    fn serialize_str(self, string: &str) -> Result<()> {
        self.string(string)
    }

    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<()> {
        self.library().collect_str(value)
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result<()> {
        self.collect_seq(bytes)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit_variant(self, _: Name, _: u32, variant: Name) -> Result<()> {
        self.serialize_str(variant)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: Name, _: u32, variant: Name, value: &T) -> Result<()> {
        let object = self.open_variant(variant)?;
        value.serialize(&mut *object.writer)?;
        object.close()
    }

    #[inline]
    fn serialize_seq(self, _: Option<usize>) -> Result<Self::SerializeSeq> {
        self.open(b'[', b"]")
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Self::SerializeSeq> {
        self.open(b'[', b"]")
    }

    #[inline]
    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Self::SerializeSeq> {
        self.open(b'[', b"]")
    }

    fn serialize_tuple_variant(self, _: Name, _: u32, variant: Name, _: usize) -> Result<Self::SerializeSeq> {
        self.open_variant(variant)?.writer.open(b'[', b"]}")
    }

    #[inline]
    fn serialize_map(self, _: Option<usize>) -> Result<Self::SerializeMap> {
        self.open(b'{', b"}")
    }

    #[inline]
    fn serialize_struct(self, name: Name, _: usize) -> Result<Self::SerializeMap> {
        match name.starts_with(RAW_STRUCTS) {
            true => Ok(Compound { writer: self, ending: b"", is_empty: true }),
            false => self.open(b'{', b"}"),
        }
    }

    fn serialize_struct_variant(self, _: Name, _: u32, variant: Name, _: usize) -> Result<Self::SerializeMap> {
        self.open_variant(variant)?.writer.open(b'{', b"}}")
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<()> {
        let (mut array, mut of_a_set) = (self.open(b'[', b"]")?, is_hash_set::<I>().then(Vec::new));
        for item in items {
            if of_a_set.is_none() {
                array.comma();
            }
            let start = array.writer.text.len();
            item.serialize(&mut *array.writer)?;
            of_a_set.iter_mut().for_each(|written| written.push(array.writer.text.split_off(start)));
        }
        of_a_set.into_iter().for_each(|written| array.writer.text.extend(sort_and_join(written)));
        array.close()
    }
}

macro_rules! arrays {
    ($($compound:ident $method:ident)*) => {$(
        impl ser::$compound for Compound<'_, '_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<()> {
                self.comma();
                item.serialize(&mut *self.writer)
            }

            #[inline]
            fn end(self) -> Result<()> {
                self.close()
            }
        }
    )*};
}

arrays! {
    SerializeSeq serialize_element
    SerializeTuple serialize_element
    SerializeTupleStruct serialize_field
    SerializeTupleVariant serialize_field
}

impl ser::SerializeMap for Compound<'_, '_> {
    type Ok = ();
    type Error = Error;

    /// The library takes a key only inside an object. The brace that it opens that with is replaced.
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.comma();
        let (place, separator) = (self.writer.text.len() - 1, self.writer.text.pop());
        let written = self.writer.library().serialize_map(None)?.serialize_key(key);
        self.writer.text[place] = separator.expect("the object is open");
        written
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.writer.text.push(b':');
        self.writer.has_met_buffer |= is_buffer::<T>();
        value.serialize(&mut *self.writer)
    }

    fn end(self) -> Result<()> {
        self.close()
    }
}

impl ser::SerializeStruct for Compound<'_, '_> {
    type Ok = ();
    type Error = Error;

    #[cfg_attr(not(debug_assertions), inline(always))]
    fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Result<()> {
        if name.starts_with(RAW_STRUCTS) && self.ending.is_empty() {
            return self.writer.library().serialize_struct(name, 1)?.serialize_field(name, value);
        }
        self.name(name)?;
        value.serialize(&mut *self.writer)
    }

    #[inline]
    fn end(self) -> Result<()> {
        self.close()
    }
}

impl ser::SerializeStructVariant for Compound<'_, '_> {
    type Ok = ();
    type Error = Error;

    #[inline]
    fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Result<()> {
        ser::SerializeStruct::serialize_field(self, name, value)
    }

    fn end(self) -> Result<()> {
        self.close()
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, net::Ipv4Addr};

    use serde::Serialize;
    use serde_json::{json, value::RawValue};

    use crate::value::{DEEPEST, writing::with_json};

    #[derive(Serialize, PartialEq, Eq, PartialOrd, Ord)]
    enum Shape {
        Unit,
        #[serde(rename = "a \"quoted\"\nname")]
        Newtype(Option<u8>),
        Tuple(i8, u128),
        Bare(),
        Struct {
            #[serde(rename = "back\\slash")]
            one: (),
            two: Vec<Shape>,
        },
        Empty {},
    }

    #[derive(Serialize)]
    struct Flattened {
        own: char,
        #[serde(flatten)]
        rest: BTreeMap<i64, f32>,
    }

    #[track_caller]
    fn check(value: impl Serialize) {
        let own = with_json(&value, DEEPEST, |text| String::from_utf8(text.into()).unwrap());
        assert_eq!(own.map_err(|it| it.to_string()), serde_json::to_string(&value).map_err(|it| it.to_string()));
    }

    #[test]
    fn every_kind_of_value_is_written_or_refused_as_serde_json_does() {
        use Shape::*;
        check([Unit, Newtype(None), Tuple(-1, u128::MAX), Bare(), Struct { one: (), two: vec![Empty {}, Unit] }]);
        check(Flattened { own: '"', rest: [(-1, 0.1), (2, f32::NAN)].into() });
        check((Ipv4Addr::LOCALHOST, format_args!("{}\t", 1), serde_bytes::Bytes::new(b"ab"), [0u8; 0]));
        check(json!({"": {}, "a\u{1}": [[], 1e300, -0.0, true, null], "é": {"b": "\u{7f}\u{2028}"}}));
        check([1, 2].map(|_| RawValue::from_string("{ \"a\" : 1.50 }".into()).unwrap()));
        check((BTreeMap::from([(true, 1), (false, 2)]), BTreeMap::from([(Unit, 1)])));
        check(BTreeMap::from([((1, 2), 3)]));
        (0..=u8::MAX).for_each(|byte| check(format!("a{}b", char::from(byte))));
    }
}
