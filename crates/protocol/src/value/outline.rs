//! A typed value as the tree of its JSON, with what the text leaves out: which arrays are tuples, which objects are
//! structs, and which [`Place`] in the type each comes from.
//!
//! The names of types only tell places apart within one process. Nothing is concluded from what a type is called.

use std::{any::type_name, collections::BTreeMap};

use serde::{
    Serialize, Serializer,
    ser::{self, Error as _},
};
use serde_json::{Error, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

use super::json::{Json, Place, mix};

pub(super) fn outline(value: &impl Serialize) -> Result<Json> {
    Outliner { place: 0, within: None }.part(0, value)
}

#[derive(Clone, Copy)]
struct Outliner<'a> {
    place: Place,
    within: Option<&'a Enclosing<'a>>,
}

/// A value that is being written, and those around it.
struct Enclosing<'a> {
    type_name: &'static str,
    place: Place,
    within: Option<&'a Enclosing<'a>>,
}

/// Serde copies a flattened variant into a type of its own, which stands for any other.
fn is_buffer(type_name: &str) -> bool {
    type_name.contains("::content::Content")
}

impl<'a> Outliner<'a> {
    /// A type within itself has its outer place again, so that the type sets the number of places, and no client does.
    fn part<T: Serialize + ?Sized>(self, step: u64, part: &T) -> Result<Json> {
        let type_name = type_name::<T>();
        let outer = std::iter::successors(self.within, |it| it.within).find(|it| it.type_name == type_name);
        let place = match outer.filter(|_| !is_buffer(type_name)) {
            Some(outer) => outer.place,
            None => mix(self.at(type_name).place, step),
        };
        part.serialize(Outliner { place, within: Some(&Enclosing { type_name, place, within: self.within }) })
    }

    fn at(self, name: &str) -> Outliner<'a> {
        Outliner { place: hash(name.as_bytes(), self.place), ..self }
    }

    fn open(self, shape: Shape, variant: Option<&'static str>) -> Result<Collection<'a>> {
        let outliner = self.at(variant.unwrap_or_default());
        Ok(Collection { outliner, shape, variant, items: vec![], entries: BTreeMap::new(), key: String::new() })
    }
}

fn plain(value: &(impl Serialize + ?Sized)) -> Result<Json> {
    Json::parse(&serde_json::to_vec(value)?).ok_or_else(|| Error::custom("it is no JSON"))
}

fn named(variant: &str, content: Json) -> Json {
    Json::Object([(variant.into(), content)].into(), None)
}

macro_rules! scalars {
    ($($method:ident($type:ty)),*) => {$(
        fn $method(self, value: $type) -> Result<Json> {
            serde_json::to_string(&value).map(Json::Scalar)
        }
    )*};
}

impl<'a> Serializer for Outliner<'a> {
    type Ok = Json;
    type Error = Error;
    type SerializeSeq = Collection<'a>;
    type SerializeTuple = Collection<'a>;
    type SerializeTupleStruct = Collection<'a>;
    type SerializeTupleVariant = Collection<'a>;
    type SerializeMap = Collection<'a>;
    type SerializeStruct = Collection<'a>;
    type SerializeStructVariant = Collection<'a>;

    scalars! {
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64), serialize_u128(u128),
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64), serialize_i128(i128),
        serialize_bool(bool), serialize_char(char), serialize_str(&str)
    }

    fn serialize_f32(self, number: f32) -> Result<Json> {
        plain(&number)
    }

    fn serialize_f64(self, number: f64) -> Result<Json> {
        plain(&number)
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result<Json> {
        plain(bytes)
    }

    fn serialize_unit(self) -> Result<Json> {
        Ok(Json::Scalar("null".into()))
    }

    fn serialize_none(self) -> Result<Json> {
        self.serialize_unit()
    }

    fn serialize_unit_struct(self, _: &str) -> Result<Json> {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Result<Json> {
        self.serialize_str(variant)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, inner: &T) -> Result<Json> {
        self.part(0, inner)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, inner: &T) -> Result<Json> {
        self.at(name).part(0, inner)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: &str, _: u32, name: &str, inner: &T) -> Result<Json> {
        Ok(named(name, self.at(name).part(0, inner)?))
    }

    /// The variants of an untagged enum differ in nothing else that a serializer sees.
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<Json> {
        let mut array = self.at(type_name::<I>()).open(Shape::Sequence, None)?;
        items.into_iter().try_for_each(|item| array.item(&item))?;
        array.close()
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Collection<'a>> {
        self.open(Shape::Sequence, None)
    }

    fn serialize_tuple(self, _: usize) -> Result<Collection<'a>> {
        self.open(Shape::Tuple, None)
    }

    fn serialize_tuple_struct(self, name: &str, _: usize) -> Result<Collection<'a>> {
        self.at(name).open(Shape::Tuple, None)
    }

    fn serialize_tuple_variant(self, _: &str, _: u32, variant: &'static str, _: usize) -> Result<Collection<'a>> {
        self.open(Shape::Tuple, Some(variant))
    }

    /// A struct with a flattened field is written as a map of unknown length.
    fn serialize_map(self, length: Option<usize>) -> Result<Collection<'a>> {
        self.open(if length.is_some() { Shape::Map } else { Shape::Struct }, None)
    }

    fn serialize_struct(self, name: &str, _: usize) -> Result<Collection<'a>> {
        self.at(name).open(if name.starts_with("$serde_json") { Shape::Raw } else { Shape::Struct }, None)
    }

    fn serialize_struct_variant(self, _: &str, _: u32, variant: &'static str, _: usize) -> Result<Collection<'a>> {
        self.open(Shape::Struct, Some(variant))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Sequence,
    Tuple,
    Map,
    Struct,
    /// `serde_json`'s own way to pass JSON text through: a struct whose one field is that text.
    Raw,
}

/// An open array or object.
struct Collection<'a> {
    outliner: Outliner<'a>,
    shape: Shape,
    variant: Option<&'static str>,
    items: Vec<Json>,
    entries: BTreeMap<String, Json>,
    key: String,
}

impl Collection<'_> {
    fn item<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<()> {
        let step = if self.shape == Shape::Tuple { self.items.len() } else { 0 };
        self.items.push(self.outliner.part(step as u64, item)?);
        Ok(())
    }

    fn entry<T: Serialize + ?Sized>(&mut self, key: String, value: &T) -> Result<()> {
        let is_field = self.shape == Shape::Struct || is_buffer(type_name::<T>());
        let value = self.outliner.part(if is_field { hash(key.as_bytes(), 0) } else { 0 }, value)?;
        self.entries.insert(key, value);
        Ok(())
    }

    fn close(mut self) -> Result<Json> {
        let place = Some(self.outliner.place);
        let whole = match self.shape {
            Shape::Sequence => Json::Array(self.items, place),
            Shape::Tuple => Json::Array(self.items, None),
            Shape::Map => Json::Object(self.entries, None),
            Shape::Struct => Json::Object(self.entries, place),
            Shape::Raw => {
                let field = self.entries.pop_first().map(|(_, text)| text.to_string()).unwrap_or_default();
                Json::parse(serde_json::from_str::<String>(&field)?.as_bytes())
                    .ok_or_else(|| Error::custom("it is no JSON"))?
            }
        };
        Ok(match self.variant {
            Some(variant) => named(variant, whole),
            None => whole,
        })
    }
}

macro_rules! implement {
    ($($name:ident { $($methods:tt)* })*) => {$(
        impl ser::$name for Collection<'_> {
            type Ok = Json;
            type Error = Error;

            $($methods)*

            fn end(self) -> Result<Json> {
                self.close()
            }
        }
    )*};
}

macro_rules! items {
    ($method:ident) => {
        fn $method<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<()> {
            self.item(item)
        }
    };
}

macro_rules! fields {
    () => {
        fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &'static str, field: &T) -> Result<()> {
            self.entry(name.into(), field)
        }
    };
}

implement! {
    SerializeSeq { items!(serialize_element); }
    SerializeTuple { items!(serialize_element); }
    SerializeTupleStruct { items!(serialize_field); }
    SerializeTupleVariant { items!(serialize_field); }
    SerializeStruct { fields!(); }
    SerializeStructVariant { fields!(); }
    SerializeMap {
        fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
            let text = serde_json::to_string(key)?;
            self.key = if text.starts_with('"') { serde_json::from_str(&text)? } else { text };
            Ok(())
        }

        fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
            let key = std::mem::take(&mut self.key);
            self.entry(key, value)
        }
    }
}
