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

#[repr(C)]
pub(super) struct Codec<T> {
    pub write: fn(&T, &mut Vec<u8>, usize) -> Option<()>,
    pub read: fn(&mut &[u8], usize) -> Option<T>,
}

/// Holds the [`Codec`] of that type, so that a lookup reads one cache line and calls nothing. It is never used as one of `()`.
#[repr(align(64))]
struct Slot(OnceLock<(TypeId, Codec<()>)>);

const HOMES: usize = 2048;
/// A type that finds so many slots taken stays on the usual path.
const PROBES: usize = 16;

/// A hash table with linear probing, from which nothing is removed.
static SLOTS: [Slot; HOMES + PROBES] = [const { Slot(OnceLock::new()) }; HOMES + PROBES];

#[inline(always)]
fn slots_of<T: Any>() -> &'static [Slot] {
    &SLOTS[FxBuildHasher.hash_one(TypeId::of::<T>()) as usize % HOMES..][..PROBES]
}

#[inline(never)]
pub fn register<T: PlainValue>() {
    // SAFETY: all function pointers have one layout, and `find` gives these their own types back before they are called.
    let codec = || unsafe { std::mem::transmute::<Codec<T>, Codec<()>>(Codec { write: T::write, read: T::read }) };
    slots_of::<T>().iter().any(|slot| slot.0.get_or_init(|| (TypeId::of::<T>(), codec())).0 == TypeId::of::<T>());
}

#[inline]
pub(super) fn find<T: Value>() -> Option<&'static Codec<T>> {
    let (_, codec) = slots_of::<T>().iter().map_while(|slot| slot.0.get()).find(|(id, _)| *id == TypeId::of::<T>())?;
    // SAFETY: the id says that it was a `Codec<T>` when it was entered.
    Some(unsafe { &*std::ptr::from_ref(codec).cast::<Codec<T>>() })
}
