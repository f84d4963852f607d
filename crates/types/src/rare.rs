//! State that few of its owners ever use, behind one pointer that is null until the first change.
//!
//! A run is made, touched twice and dropped, each time out of a cold cache. So what it does not use must cost it no bytes to
//! clear and no fields to drop.

use std::ops::{Deref, DerefMut};

/// Reads as the default value until it is first borrowed mutably, which allocates it.
pub struct Rare<T>(Option<Box<T>>);

/// A type that can be [`Rare`]. Implement it with [`rare!`](crate::rare!).
pub trait SharedDefault: Default + 'static {
    /// One default value for all its readers on this thread.
    fn shared_default() -> &'static Self;
}

#[macro_export]
macro_rules! rare {
    ($type:ty) => {
        impl $crate::SharedDefault for $type {
            #[inline]
            fn shared_default() -> &'static Self {
                thread_local!(static DEFAULT: &'static $type = Box::leak(Box::default()));
                DEFAULT.with(|default| *default)
            }
        }
    };
}

impl<T> Rare<T> {
    /// If so, it still has its default value.
    pub fn is_unused(&self) -> bool {
        self.0.is_none()
    }

    /// For a question that the default value has a trivial answer to.
    pub fn if_used(&self) -> Option<&T> {
        self.0.as_deref()
    }

    /// For a change that does nothing to the default value.
    pub fn if_used_mut(&mut self) -> Option<&mut T> {
        self.0.as_deref_mut()
    }
}

impl<T> Default for Rare<T> {
    fn default() -> Rare<T> {
        Rare(None)
    }
}

impl<T: SharedDefault> Deref for Rare<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or_else(|| T::shared_default())
    }
}

impl<T: SharedDefault> DerefMut for Rare<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        #[cold]
        fn allocate<T: Default>() -> Box<T> {
            Box::default()
        }
        self.0.get_or_insert_with(allocate)
    }
}
