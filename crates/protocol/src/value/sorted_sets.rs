//! Writes each `HashSet` in the order of its items' JSON, so that equal values are the same JSON in every process.
//!
//! A node has no type for a worker's values, and so cannot tell a set in another order from another list. Serde cannot
//! either, but it shows a serializer the type of each collection.

use std::{any::type_name, fmt::Display};

use serde::ser::{self, Error, Serialize, Serializer};

use super::{DEEPEST, writing::with_json};

/// Wraps a value, a serializer, or a compound value that is being written, and passes all else on.
pub(super) struct SortingSets<T>(pub T);

impl<T: Serialize> Serialize for SortingSets<T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(SortingSets(serializer))
    }
}

macro_rules! scalars {
    ($($method:ident($($name:ident: $kind:ty),*))*) => {$(
        #[inline]
        fn $method(self, $($name: $kind),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        }
    )*};
}

macro_rules! wrappers {
    ($($method:ident($($name:ident: $kind:ty),*))*) => {$(
        #[inline]
        fn $method<T: Serialize + ?Sized>(self, $($name: $kind,)* value: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($name,)* &SortingSets(value))
        }
    )*};
}

macro_rules! openers {
    ($($compound:ident $method:ident($($name:ident: $kind:ty),*))*) => {$(
        type $compound = SortingSets<S::$compound>;

        #[inline]
        fn $method(self, $($name: $kind),*) -> Result<Self::$compound, S::Error> {
            self.0.$method($($name),*).map(SortingSets)
        }
    )*};
}

type Name = &'static str;

impl<S: Serializer> Serializer for SortingSets<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    scalars! {
        serialize_bool(it: bool) serialize_char(it: char) serialize_str(it: &str) serialize_bytes(it: &[u8])
        serialize_i8(it: i8) serialize_i16(it: i16) serialize_i32(it: i32) serialize_i64(it: i64) serialize_i128(it: i128)
        serialize_u8(it: u8) serialize_u16(it: u16) serialize_u32(it: u32) serialize_u64(it: u64) serialize_u128(it: u128)
        serialize_f32(it: f32) serialize_f64(it: f64) serialize_none() serialize_unit() serialize_unit_struct(name: Name)
        serialize_unit_variant(name: Name, index: u32, variant: Name)
    }

    wrappers! {
        serialize_some() serialize_newtype_struct(name: Name) serialize_newtype_variant(name: Name, index: u32, variant: Name)
    }

    openers! {
        SerializeSeq serialize_seq(length: Option<usize>)
        SerializeTuple serialize_tuple(length: usize)
        SerializeTupleStruct serialize_tuple_struct(name: Name, length: usize)
        SerializeTupleVariant serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize)
        SerializeMap serialize_map(length: Option<usize>)
        SerializeStruct serialize_struct(name: Name, length: usize)
        SerializeStructVariant serialize_struct_variant(name: Name, index: u32, variant: Name, length: usize)
    }

    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        self.0.collect_str(value)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<S::Ok, S::Error> {
        if !is_hash_set(type_name::<I>()) {
            return self.0.collect_seq(items.into_iter().map(SortingSets));
        }
        let (mut all, mut written) = (vec![], vec![]);
        for item in items {
            written.push(with_json(&item, DEEPEST, <[u8]>::to_vec).map_err(S::Error::custom)?);
            all.push(item);
        }
        self.0.collect_seq(order_of(&written).into_iter().map(|place| SortingSets(&all[place])))
    }
}

fn is_hash_set(name: &str) -> bool {
    name.split_once('<').is_some_and(|(path, _)| path.ends_with("HashSet"))
}

/// The places of the items in their sorted order. It is not generic, since a sort for each type would slow every build.
fn order_of(items: &[Vec<u8>]) -> Vec<usize> {
    let mut order: Vec<_> = (0..items.len()).collect();
    order.sort_unstable_by_key(|&place| &items[place]);
    order
}

macro_rules! compounds {
    ($($compound:ident { $($method:ident($($name:ident: $kind:ty),*))* })*) => {$(
        impl<C: ser::$compound> ser::$compound for SortingSets<C> {
            type Ok = C::Ok;
            type Error = C::Error;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $($name: $kind,)* value: &T) -> Result<(), C::Error> {
                    self.0.$method($($name,)* &SortingSets(value))
                }
            )*

            #[inline]
            fn end(self) -> Result<C::Ok, C::Error> {
                self.0.end()
            }
        }
    )*};
}

compounds! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key() serialize_value() }
    SerializeStruct { serialize_field(name: Name) }
    SerializeStructVariant { serialize_field(name: Name) }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, HashSet};

    use serde::{Deserialize, Serialize};

    use crate::value::encode;

    #[test]
    fn hash_sets_are_written_sorted_at_any_depth_and_lists_keep_their_order() {
        #[derive(PartialEq, Serialize, Deserialize)]
        enum Part {
            Named { sets: Vec<Option<HashSet<u8>>> },
        }
        let sets = vec![Some((5..10).collect()), Some((0..5).collect())];
        let value = BTreeMap::from([("k".to_owned(), ([2, 1], Part::Named { sets }))]);
        assert_eq!(encode(&value).unwrap(), r#"{"k":[[2,1],{"Named":{"sets":[[5,6,7,8,9],[0,1,2,3,4]]}}]}"#);
    }

    #[test]
    #[should_panic(expected = "the set is not sorted")] // Known issue: journal/bugs/set-in-flattened-variant.md
    fn hash_set_in_a_flattened_variant_is_written_sorted() {
        #[derive(PartialEq, Serialize, Deserialize)]
        enum Part {
            Named { set: HashSet<u8> },
        }
        #[derive(PartialEq, Serialize, Deserialize)]
        struct Whole {
            #[serde(flatten)]
            part: Part,
        }
        let value = Whole { part: Part::Named { set: (0..100).collect() } };
        let sorted = serde_json::json!({"Named": {"set": Vec::from_iter(0..100)}}).to_string();
        assert_eq!(encode(&value).unwrap(), sorted.as_str(), "the set is not sorted");
    }
}
