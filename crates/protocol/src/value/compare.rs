//! Whether two inputs may be the same. A run's id is its key, so any doubt counts in favour.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Value, json::Json, read, write};
use crate::codec;

/// Names the JSON that a client sent, before any type has read it. So it is the same under every build, whatever that
/// build's type drops, rounds or fills in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyDigest(u64);

impl BodyDigest {
    /// `None` if it is not JSON.
    pub fn of(body: &[u8]) -> Option<BodyDigest> {
        unordered(body).map(|json| BodyDigest(xxh3_64(&codec::encode(&json))))
    }
}

/// The order of an array goes too, since nothing tells a list from a set.
fn unordered(text: &[u8]) -> Option<Json> {
    Json::parse(text).map(Json::sorted)
}

/// Whether two encoded values differ at most in the order of their objects and arrays.
pub fn same(left: &[u8], right: &[u8]) -> bool {
    left == right || unordered(left).is_some_and(|left| Some(left) == unordered(right))
}

/// Whether both may have come from one request. Either may have been written by a build in which `T` was another type.
pub(crate) fn same_as<T: Value>(left: &[u8], right: &[u8]) -> bool {
    let readings = |text| {
        let again = write(&read::<T>(text).ok()?).ok()?;
        Some([unordered(text)?, unordered(&again)?])
    };
    left == right
        || readings(left)
            .zip(readings(right))
            .is_none_or(|(left, right)| !surely_differ(left.each_ref(), right.each_ref()))
}

/// Each side is a part of an input as it was written, and as this build writes it again. If those two differ then
/// another build wrote it, and what that one dropped or changed is not known. Its fields may still tell.
fn surely_differ([left, left_again]: [&Json; 2], [right, right_again]: [&Json; 2]) -> bool {
    if left == left_again && right == right_again {
        return left != right;
    }
    left.entries().keys().any(|name| {
        match [left, left_again, right, right_again].map(|part| part.entries().get(name)) {
            [Some(left), Some(left_again), Some(right), Some(right_again)] => {
                surely_differ([left, left_again], [right, right_again])
            }
            _ => false,
        }
    })
}
