//! The plain types that this process has met, by their `TypeId`.
//!
//! Generic code cannot ask whether a [`Value`] is also a [`PlainValue`]. So a derived `Serialize` enters its type here, when the
//! first value takes the usual path. Both paths give the same results, so nothing depends on when that is.

use std::{
    any::{Any, TypeId},
    hash::BuildHasher,
    sync::OnceLock,
};

use rustc_hash::FxBuildHasher;

use super::PlainValue;
use crate::value::Value;

pub(super) struct Codec<T> {
    pub write: fn(&T, &mut Vec<u8>, usize) -> Option<()>,
    pub read: fn(&mut &[u8], usize) -> Option<T>,
}

type Slot = OnceLock<&'static (dyn Any + Send + Sync)>;

const HOMES: usize = 4096;
/// A type that finds so many slots taken stays on the usual path.
const PROBES: usize = 16;

/// A hash table with linear probing, from which nothing is removed. Each slot holds a [`Codec`].
static SLOTS: [Slot; HOMES + PROBES] = [const { Slot::new() }; HOMES + PROBES];

#[inline(always)]
fn slots_of<T: Any>() -> &'static [Slot] {
    &SLOTS[FxBuildHasher.hash_one(TypeId::of::<T>()) as usize % HOMES..][..PROBES]
}

#[inline(never)]
pub fn register<T: PlainValue>() {
    let codec: &'static Codec<T> = const { &Codec { write: T::write, read: T::read } };
    slots_of::<T>().iter().any(|slot| slot.get_or_init(|| codec).is::<Codec<T>>());
}

#[inline]
pub(super) fn find<T: Value>() -> Option<&'static Codec<T>> {
    slots_of::<T>().iter().map_while(Slot::get).find_map(|codec| codec.downcast_ref())
}
