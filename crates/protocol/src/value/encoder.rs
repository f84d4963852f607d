//! From serde's data model to CBOR.

use std::{any::type_name, cell::Cell};

use bytes::Bytes;
use serde::{Serialize, Serializer, ser};

use super::{
    DEEPEST, Error,
    header::{BIG_NEGATIVE, BIG_POSITIVE, Header, Reader, SET, SOME},
};

type Done = Result<(), Error>;

const SPARE_BYTES: usize = 16 << 10;

thread_local! {
    /// The last encoder's buffer, emptied.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(vec![]) };
}

#[derive(Default)]
pub(super) struct Encoder {
    bytes: Vec<u8>,
    depth: usize,
    tags_somes: bool,
    has_some_tag: bool,
}

impl Encoder {
    pub fn tagging_somes() -> Encoder {
        Encoder { bytes: SPARE.take(), tags_somes: true, ..Encoder::default() }
    }

    /// Also says whether any `Some` was tagged.
    pub fn run(mut self, value: &impl Serialize) -> Result<(Bytes, bool), Error> {
        value.serialize(&mut self)?;
        // One allocation of the exact size is the cheapest kind of `Bytes` to keep.
        let encoded = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clear();
        self.bytes.shrink_to(SPARE_BYTES);
        SPARE.set(self.bytes);
        Ok((encoded, self.has_some_tag))
    }

    #[inline]
    fn put(&mut self, header: Header) -> Done {
        header.append(&mut self.bytes);
        Ok(())
    }

    #[inline]
    fn put_with(&mut self, header: Header, content: &[u8]) -> Done {
        header.append(&mut self.bytes);
        self.bytes.extend_from_slice(content);
        Ok(())
    }

    /// Writes `new` at an earlier place, over the header `old` if there is one.
    #[cold]
    fn amend(&mut self, at: usize, old: Option<Header>, new: Header) {
        let (mut removed, mut added) = (vec![], vec![]);
        old.into_iter().for_each(|old| old.append(&mut removed));
        new.append(&mut added);
        self.bytes.splice(at..at + removed.len(), added);
    }

    #[inline]
    fn nested<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        if self.depth == DEEPEST {
            return Err(Error::too_deep());
        }
        self.depth += 1;
        let done = value.serialize(&mut *self);
        self.depth -= 1;
        done
    }

    /// `magnitude` is the number itself, or for a negative one, its complement.
    fn integer(&mut self, is_negative: bool, magnitude: u128) -> Done {
        match u64::try_from(magnitude) {
            Ok(small) => self.put(if is_negative { Header::Negative(small) } else { Header::Positive(small) }),
            Err(_) => {
                let digits = &magnitude.to_be_bytes()[magnitude.leading_zeros() as usize / 8..];
                self.put(Header::Tag(if is_negative { BIG_NEGATIVE } else { BIG_POSITIVE }))?;
                self.serialize_bytes(digits)
            }
        }
    }

    /// What follows is the variant's content.
    fn variant(&mut self, name: &str) -> Result<&mut Encoder, Error> {
        self.put(Header::Map(1))?;
        self.serialize_str(name).map(|()| self)
    }

    #[inline]
    fn open(&mut self, is_map: bool, announced: usize) -> Result<Collection<'_>, Error> {
        let at = self.bytes.len();
        self.put(Collection::header(is_map, announced))?;
        Ok(Collection { encoder: self, at, is_map, announced, count: 0 })
    }
}

/// Serde gives a set as a plain sequence, so the type of its iterator is all there is to go by.
fn is_set<Iter>() -> bool {
    const SETS: [&str; 4] = [
        "std::collections::hash::set::",
        "hashbrown::set::",
        "alloc::collections::btree::set::",
        "alloc::collections::binary_heap::",
    ];
    let name = type_name::<Iter>();
    let name = name.strip_prefix("core::iter::adapters::map::Map<").unwrap_or(name);
    SETS.iter().any(|set| name.starts_with(set))
}

macro_rules! widen {
    ($($method:ident($narrow:ty) => $wide:ident),* $(,)?) => {$(
        #[inline]
        fn $method(self, value: $narrow) -> Done {
            self.$wide(value.into())
        }
    )*};
}

impl<'a> Serializer for &'a mut Encoder {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Collection<'a>;
    type SerializeTuple = Collection<'a>;
    type SerializeTupleStruct = Collection<'a>;
    type SerializeTupleVariant = Collection<'a>;
    type SerializeMap = Collection<'a>;
    type SerializeStruct = Collection<'a>;
    type SerializeStructVariant = Collection<'a>;

    widen! {
        serialize_u8(u8) => serialize_u64, serialize_u16(u16) => serialize_u64, serialize_u32(u32) => serialize_u64,
        serialize_i8(i8) => serialize_i128, serialize_i16(i16) => serialize_i128, serialize_i32(i32) => serialize_i128,
        serialize_i64(i64) => serialize_i128, serialize_f32(f32) => serialize_f64,
    }

    fn serialize_bool(self, value: bool) -> Done {
        self.put(Header::Bool(value))
    }

    #[inline]
    fn serialize_u64(self, value: u64) -> Done {
        self.put(Header::Positive(value))
    }

    fn serialize_u128(self, value: u128) -> Done {
        self.integer(false, value)
    }

    fn serialize_i128(self, value: i128) -> Done {
        self.integer(value < 0, if value < 0 { !value } else { value } as u128)
    }

    fn serialize_f64(self, value: f64) -> Done {
        self.put(Header::Float(value))
    }

    fn serialize_char(self, value: char) -> Done {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    #[inline]
    fn serialize_str(self, value: &str) -> Done {
        self.put_with(Header::Text(value.len()), value.as_bytes())
    }

    fn serialize_bytes(self, value: &[u8]) -> Done {
        self.put_with(Header::Bytes(value.len()), value)
    }

    #[inline]
    fn serialize_unit(self) -> Done {
        self.put(Header::Null)
    }

    fn serialize_none(self) -> Done {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        let at = self.bytes.len();
        self.nested(value)?;
        if self.tags_somes && matches!(Reader(&self.bytes[at..]).header()?, Header::Null | Header::Tag(SOME)) {
            self.has_some_tag = true;
            self.amend(at, None, Header::Tag(SOME));
        }
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Done {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Done {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Done {
        self.nested(value)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: &str, _: u32, variant: &str, value: &T) -> Done {
        self.variant(variant)?.nested(value)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Done {
        if is_set::<I::IntoIter>() {
            self.put(Header::Tag(SET))?;
        }
        let mut items = items.into_iter();
        let mut array = self.open(false, items.size_hint().0)?;
        items.try_for_each(|item| array.add(&item))?;
        array.close()
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Collection<'a>, Error> {
        self.open(false, length.unwrap_or(0))
    }

    fn serialize_tuple(self, length: usize) -> Result<Collection<'a>, Error> {
        self.open(false, length)
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Collection<'a>, Error> {
        self.open(false, length)
    }

    fn serialize_tuple_variant(self, _: &str, _: u32, variant: &str, length: usize) -> Result<Collection<'a>, Error> {
        self.variant(variant)?.open(false, length)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Collection<'a>, Error> {
        self.open(true, length.unwrap_or(0))
    }

    #[inline]
    fn serialize_struct(self, _: &str, length: usize) -> Result<Collection<'a>, Error> {
        self.open(true, length)
    }

    fn serialize_struct_variant(self, _: &str, _: u32, variant: &str, length: usize) -> Result<Collection<'a>, Error> {
        self.variant(variant)?.open(true, length)
    }
}

/// An array or a map. Its header is corrected at the end if its length was not known, or was wrongly announced.
pub(super) struct Collection<'a> {
    encoder: &'a mut Encoder,
    at: usize,
    is_map: bool,
    announced: usize,
    count: usize,
}

impl Collection<'_> {
    #[inline]
    fn header(is_map: bool, length: usize) -> Header {
        if is_map { Header::Map(length) } else { Header::Array(length) }
    }

    #[inline]
    fn add<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.count += 1;
        self.encoder.nested(value)
    }

    #[inline]
    fn close(self) -> Done {
        if self.count != self.announced {
            let [old, new] = [self.announced, self.count].map(|length| Self::header(self.is_map, length));
            self.encoder.amend(self.at, Some(old), new);
        }
        Ok(())
    }
}

macro_rules! collection {
    ($($kind:ident::$method:ident($($name:ident)?)),* $(,)?) => {$(
        impl ser::$kind for Collection<'_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> Done {
                $(self.encoder.serialize_str($name)?;)?
                self.add(value)
            }

            #[inline]
            fn end(self) -> Done {
                self.close()
            }
        }
    )*};
}

collection! {
    SerializeSeq::serialize_element(), SerializeTuple::serialize_element(),
    SerializeTupleStruct::serialize_field(), SerializeTupleVariant::serialize_field(),
    SerializeStruct::serialize_field(name), SerializeStructVariant::serialize_field(name),
}

impl ser::SerializeMap for Collection<'_> {
    type Ok = ();
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        self.encoder.nested(key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.add(value)
    }

    fn end(self) -> Done {
        self.close()
    }
}
