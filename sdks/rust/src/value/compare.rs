//! Comparing encoded values: as their type reads them, or as plain JSON.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Value, canonical, decode, json::Json};
use crate::door::{self, Guarded};

/// A type, erased.
#[derive(Clone, Copy, Debug)]
pub struct Reader(&'static Readings);

#[derive(Debug)]
struct Readings {
    equal: fn(&[u8], &[u8]) -> Option<bool>,
    digest: fn(&[u8]) -> Option<u64>,
    rewrite: fn(&[u8]) -> Result<bytes::Bytes, super::Error>,
}

/// `None` if the type cannot read all of the bytes, or its code panics.
fn look_at<T: Value, R>(bytes: &[u8], look: impl FnOnce(&T) -> Option<R>) -> Option<R> {
    Guarded::new(door::enter(|| decode::<T>(bytes)).ok()?.ok()?).with(look).ok()?
}

impl Reader {
    pub fn of<T: Value>() -> Reader {
        Reader(&Readings {
            equal: |left, right| look_at(left, |left: &T| look_at(right, |right: &T| Some(left == right))),
            digest: |bytes| look_at::<T, _>(bytes, canonical::digest),
            rewrite: |bytes| super::encode_from_client(&decode::<T>(bytes)?),
        })
    }

    /// Whether both are the same JSON, or equal values. `None` if this build cannot tell, since it cannot read all of one.
    pub fn equal(self, left: &[u8], right: &[u8]) -> Option<bool> {
        if left == right {
            return Some(true);
        }
        let by_type = (self.0.equal)(left, right);
        if by_type == Some(true) || is_same_json(left, right) { Some(true) } else { by_type }
    }

    /// A client's JSON as the type writes it.
    pub fn rewrite(self, sent: &[u8]) -> Result<bytes::Bytes, String> {
        door::enter(|| (self.0.rewrite)(sent)).map_err(|panic| panic.to_string())?.map_err(|why| why.to_string())
    }

    /// The `canonical` digest, or that of the plain JSON if this build cannot read all of it.
    pub fn digest(self, value: &[u8]) -> u64 {
        (self.0.digest)(value).or_else(|| Some(Json::parse(value)?.digest())).unwrap_or_else(|| xxh3_64(value))
    }
}

/// Names the JSON that a client sent, before any type has read it. So it is the same under every build, whatever that
/// build's type fills in. White space and the order of an object's fields do not count.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BodyDigest {
    digest: u64,
    /// Stored starts and endings have a second number here.
    unused: u64,
}

impl BodyDigest {
    /// `None` if it is not JSON.
    pub fn of(body: &[u8]) -> Option<BodyDigest> {
        Some(BodyDigest { digest: Json::parse(body)?.digest(), unused: 0 })
    }
}

impl PartialEq for BodyDigest {
    fn eq(&self, other: &BodyDigest) -> bool {
        self.digest == other.digest
    }
}

impl Eq for BodyDigest {}

/// Whether two texts differ at most in white space, in how numbers are written, and in the order of objects' fields.
pub fn is_same_json(left: &[u8], right: &[u8]) -> bool {
    BodyDigest::of(left).is_some_and(|left| BodyDigest::of(right) == Some(left))
}

/// Likewise, but also overlooking a null that the other leaves out. It is how values that no type reads here are compared.
pub fn is_same_value(left: &[u8], right: &[u8]) -> bool {
    left == right || canonical::untyped_digest(left) == canonical::untyped_digest(right)
}

/// The JSON in one spelling, with no spaces. `None` if it is not JSON.
pub fn compact(text: &str) -> Option<String> {
    Json::parse(text.as_bytes()).map(|json| json.to_string())
}

/// Whether `whole` has every field of `part`, in nested objects and arrays too. A field that it lacks counts as null.
pub fn is_part(part: &[u8], whole: &[u8]) -> bool {
    fn is_in(part: &Json, whole: &Json) -> bool {
        if let (Json::Array(items), Json::Array(all)) = (part, whole) {
            return items.len() == all.len() && items.iter().zip(all).all(|(item, other)| is_in(item, other));
        }
        let (Json::Object(fields), Json::Object(all)) = (part, whole) else { return part == whole };
        fields.iter().all(|(name, field)| is_in(field, all.get(name).unwrap_or(&Json::Scalar("null".into()))))
    }
    // Many tools write the float 100.0 as 100.
    let drop_point = |part: &Json, copy: Json| {
        Some(part.number().and_then(|it| it.strip_suffix(".0")).map_or(copy, |whole| Json::Scalar(whole.into())))
    };
    let read = |text| Json::parse(text).map(|json| json.edited(&drop_point));
    read(part).zip(read(whole)).is_some_and(|(part, whole)| is_in(&part, &whole))
}
