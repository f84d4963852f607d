//! A walk through a value that writes nothing, and finds what `serde_json` would lose without a word.

use std::{any::type_name, borrow::Cow, fmt::Display};

use serde::{
    Serialize, Serializer,
    ser::{self, Error as _},
};
use serde_json::{Error, Result};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    short_tuples::Tuple,
    skips::{Field, Skips, Trail},
};

/// `serde_json::Value` reads an object with this key as the JSON that its string holds.
const RESERVED_KEY: &str = "$serde_json::private::RawValue";

/// In arrays and objects. `serde_json` reads 127, and a reply puts a few around the value.
pub(super) const DEEPEST: usize = 100;

/// Serde recurses into options and newtypes too, and a stack overflow would end the process.
const MOST_WRAPPERS: usize = 4 * DEEPEST;

/// What JSON writes just as it writes something else. Only reading it again shows whether a type can tell them apart.
#[derive(Clone, Copy)]
enum Doubt {
    SomeNull,
    Key,
    WideInteger,
    ByteString,
    SkippedField,
    RawJson,
}

/// In the order of [`Doubt`].
const DOUBTS: [&str; 6] = [
    "`Some` of a null, such as `Some(None)` or `Some(())`",
    "a map's key that is not a string",
    "an integer of 128 bits",
    "a string of bytes",
    "a skipped field",
    "raw JSON",
];

/// How many of each kind a value holds.
#[derive(Default)]
pub(super) struct Doubts {
    counts: [usize; DOUBTS.len()],
    /// Serde does not say what it skips in a flattened struct or a tuple struct, so there is nothing to count.
    may_have_skipped: bool,
    /// Of every kind of struct. If more come back than were written, one that was skipped has been given a value.
    fields: usize,
    pub skips: Skips,
    pub tuples: Vec<Tuple>,
    /// Tuple structs and variants that wrote no field.
    pub empty_tuples: usize,
}

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.counts == [0; DOUBTS.len()] && !self.may_have_skipped
    }

    pub fn demand_same(&self, read_again: &Doubts) -> Result<()> {
        match (0..DOUBTS.len()).find(|&kind| self.counts[kind] != read_again.counts[kind]) {
            Some(kind) => refuse(format_args!("JSON would not give back {}; use another type there", DOUBTS[kind])),
            None if self.may_have_skipped && read_again.fields > self.fields => {
                refuse("JSON would give back a field that it lacks, as when one is skipped and another takes its place")
            }
            None => Ok(()),
        }
    }
}

/// Fails if the value holds something that JSON loses whatever the type.
pub(super) fn doubts_about<T: Serialize>(value: &T, deepest: usize) -> Result<Doubts> {
    let mut survey = Survey { deepest, holder: type_name::<T>(), ..Survey::default() };
    value.serialize(&mut survey).map(|_| survey.doubts)
}

#[cold]
fn refuse<T>(why: impl Display) -> Result<T> {
    Err(Error::custom(why))
}

#[derive(Default)]
struct Survey {
    doubts: Doubts,
    depth: usize,
    deepest: usize,
    wrappers: usize,
    arrays_begun: usize,
    arrays_ended: usize,
    /// The type that was last asked to serialize itself.
    holder: &'static str,
    /// Those of every object that is open, outermost first.
    keys: SmallVec<[Cow<'static, str>; 16]>,
    /// To the part that was last asked to serialize itself.
    trail: Trail,
}

/// What a part of a value is written as.
#[derive(PartialEq)]
enum Written {
    Null,
    Other,
}

impl Survey {
    fn doubt(&mut self, doubt: Doubt) -> Result<Written> {
        self.doubts.counts[doubt as usize] += 1;
        Ok(Written::Other)
    }

    /// For a tuple struct or variant. `names` tell it from others with fields of the same types.
    fn open_unnamed(&mut self, names: [&str; 2], fields: usize, levels: usize) -> Result<Collection<'_>> {
        self.doubts.may_have_skipped = true;
        self.doubts.fields += fields;
        self.doubts.empty_tuples += usize::from(fields == 0);
        let shape = names.into_iter().chain([self.holder]).fold(0, mix);
        let is_untagged = names[0].is_empty() && !self.holder.contains("AdjacentlyTagged");
        let tuple = (fields > 0).then_some(Tuple { shape, fields, place: 0, opening: self.arrays_begun, is_untagged });
        Ok(Collection { tuple, ..self.open_array(levels)? })
    }

    #[inline]
    fn open_array(&mut self, levels: usize) -> Result<Collection<'_>> {
        self.arrays_begun += 1;
        Ok(Collection { is_array: true, ..self.open(levels)? })
    }

    fn unwrap<T: Serialize + ?Sized>(&mut self, inner: &T) -> Result<Written> {
        if self.wrappers == MOST_WRAPPERS {
            return refuse(format_args!("it is nested in more than {MOST_WRAPPERS} options and newtypes"));
        }
        (self.wrappers, self.holder) = (self.wrappers + 1, type_name::<T>());
        let written = inner.serialize(&mut *self);
        self.wrappers -= 1;
        written
    }

    /// A variant with several fields opens two levels: its own, and the object that names it.
    #[inline]
    fn open(&mut self, levels: usize) -> Result<Collection<'_>> {
        self.depth += levels;
        if self.depth > self.deepest {
            return refuse(format_args!("it is nested more than {} levels deep", self.deepest));
        }
        Ok(Collection {
            first_key: self.keys.len(),
            levels,
            is_array: false,
            tuple: None,
            trail: self.trail,
            survey: self,
        })
    }
}

fn mix(shape: u64, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), shape)
}

macro_rules! plain {
    ($($method:ident($($argument:ty),*)),* $(,)?) => {$(
        #[inline]
        fn $method(self, $(_: $argument),*) -> Result<Written> {
            Ok(Written::Other)
        }
    )*};
}

impl<'a> Serializer for &'a mut Survey {
    type Ok = Written;
    type Error = Error;
    type SerializeSeq = Collection<'a>;
    type SerializeTuple = Collection<'a>;
    type SerializeStructVariant = Collection<'a>;
    type SerializeTupleStruct = Collection<'a>;
    type SerializeTupleVariant = Collection<'a>;
    type SerializeMap = Collection<'a>;
    type SerializeStruct = Collection<'a>;

    plain! {
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64),
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
        serialize_bool(bool), serialize_char(char), serialize_str(&str), serialize_unit_variant(&str, u32, &str),
    }

    #[inline]
    fn serialize_seq(self, _: Option<usize>) -> Result<Collection<'a>> {
        self.open_array(1)
    }

    /// The variants of an untagged or adjacently tagged enum come this way too.
    #[inline]
    fn serialize_tuple(self, fields: usize) -> Result<Collection<'a>> {
        let is_plain = self.holder.trim_start_matches('&').starts_with(['(', '[']);
        if is_plain { self.open_array(1) } else { self.open_unnamed(["", ""], fields, 1) }
    }

    fn serialize_tuple_struct(self, name: &str, fields: usize) -> Result<Collection<'a>> {
        self.open_unnamed([name, ""], fields, 1)
    }

    fn serialize_tuple_variant(self, name: &str, _: u32, variant: &str, fields: usize) -> Result<Collection<'a>> {
        self.trail = self.trail.to(variant);
        self.open_unnamed([name, variant], fields, 2)
    }

    #[inline]
    fn serialize_struct_variant(self, _: &str, _: u32, variant: &str, _: usize) -> Result<Collection<'a>> {
        self.trail = self.trail.to(variant);
        self.open(2)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Collection<'a>> {
        if length.is_none() {
            self.doubts.may_have_skipped = true;
            self.doubts.skips.add_unnamed();
        }
        self.open(1)
    }

    #[inline]
    fn serialize_struct(self, name: &str, _: usize) -> Result<Collection<'a>> {
        if name.starts_with("$serde_json") {
            self.doubt(Doubt::RawJson)?;
        }
        self.open(1)
    }

    fn serialize_u128(self, _: u128) -> Result<Written> {
        self.doubt(Doubt::WideInteger)
    }

    fn serialize_i128(self, _: i128) -> Result<Written> {
        self.doubt(Doubt::WideInteger)
    }

    fn serialize_f32(self, number: f32) -> Result<Written> {
        self.serialize_f64(number.into())
    }

    fn serialize_f64(self, number: f64) -> Result<Written> {
        if number.is_finite() { Ok(Written::Other) } else { refuse(format_args!("JSON has no number {number}")) }
    }

    fn serialize_bytes(self, _: &[u8]) -> Result<Written> {
        self.open_array(1)?.close()?;
        self.doubt(Doubt::ByteString)
    }

    fn serialize_unit(self) -> Result<Written> {
        Ok(Written::Null)
    }

    fn serialize_unit_struct(self, _: &str) -> Result<Written> {
        Ok(Written::Null)
    }

    fn serialize_none(self) -> Result<Written> {
        Ok(Written::Null)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, inner: &T) -> Result<Written> {
        let written = self.unwrap(inner)?;
        if written == Written::Null {
            self.doubt(Doubt::SomeNull)?;
        }
        Ok(written)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, inner: &T) -> Result<Written> {
        self.unwrap(inner)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        name: &str,
        inner: &T,
    ) -> Result<Written> {
        self.trail = self.trail.to(name);
        let mut object = self.open(1)?;
        object.item(inner)?;
        object.close()
    }
}

/// An open array or object.
struct Collection<'a> {
    survey: &'a mut Survey,
    first_key: usize,
    levels: usize,
    is_array: bool,
    tuple: Option<Tuple>,
    trail: Trail,
}

impl Collection<'_> {
    fn item<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<()> {
        self.survey.holder = type_name::<T>();
        self.survey.trail = self.survey.keys[self.first_key..].last().map_or(self.trail, |key| self.trail.to(key));
        self.tuple.iter_mut().for_each(|tuple| tuple.shape = mix(tuple.shape, type_name::<T>()));
        item.serialize(&mut *self.survey).map(drop)
    }

    fn close(self) -> Result<Written> {
        let keys = &mut self.survey.keys[self.first_key..];
        // Lengths tell most names apart, and are quicker to compare.
        keys.sort_unstable_by(|left, right| left.len().cmp(&right.len()).then_with(|| left.cmp(right)));
        if let Some([key, _]) = keys.windows(2).find(|pair| pair[0] == pair[1]) {
            return refuse(format_args!("it has the key {key:?} twice in one object"));
        }
        self.survey.keys.truncate(self.first_key);
        self.survey.depth -= self.levels;
        let (tuples, place) = (&mut self.survey.doubts.tuples, self.survey.arrays_ended);
        if let Some(tuple) = self.tuple.filter(|tuple| tuples.iter().all(|met| met.shape != tuple.shape)) {
            tuples.push(Tuple { place, ..tuple });
        }
        self.survey.arrays_ended += usize::from(self.is_array);
        Ok(Written::Other)
    }
}

macro_rules! implement {
    ($($name:ident { $($methods:tt)* })*) => {$(
        impl ser::$name for Collection<'_> {
            type Ok = Written;
            type Error = Error;

            $($methods)*

            fn end(self) -> Result<Written> {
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
            self.survey.keys.push(name.into());
            self.survey.doubts.fields += 1;
            self.item(field)
        }

        fn skip_field(&mut self, name: &'static str) -> Result<()> {
            self.survey.doubts.skips.add(Field::new(self.trail, name));
            self.survey.doubt(Doubt::SkippedField).map(drop)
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
        items!(serialize_value);

        fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
            self.item(key)?;
            // Under `flatten`, a field's name comes as a bare `str`, and a map's key as the map's own type.
            self.survey.doubts.fields += usize::from(type_name::<T>() == "str");
            let text = serde_json::to_string(key)?;
            let name = match text.chars().next() {
                Some('"') => serde_json::from_str(&text)?,
                Some('[' | '{' | 'n') => return refuse(format_args!("JSON has no key like {text}; use a list of pairs")),
                _ => self.survey.doubt(Doubt::Key).map(|_| text)?,
            };
            if name == RESERVED_KEY {
                return refuse(format_args!("`serde_json` reserves the key {name:?}"));
            }
            self.survey.keys.push(Cow::Owned(name));
            Ok(())
        }
    }
}
