//! A small cache of freed blocks for each thread, in front of another allocator, as in TCMalloc.
//!
//! A node frees most blocks within microseconds, and holds the rest for a flush or two. mimalloc hands out all of a
//! page's older free blocks before one that was just freed, so most allocations missed the processor's cache. Here the
//! last block freed is the next one used. `journal/cpu-profile.md` has the gain.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use tidewater_protocol::prefetch::prefetch_line;

/// Sizes are rounded up to a multiple of this, and each multiple is a class.
const STEP_BYTES: usize = 16;
const CLASSES: usize = 64;
/// So a thread keeps half a megabyte at most.
const CLASS_BYTES: usize = 8 << 10;

/// An allocator that reuses each thread's latest small blocks before it asks the one that it wraps.
///
/// ```
/// # use std::alloc::System as MiMalloc;
/// # use tidewater_node::ThreadCached;
/// // SAFETY: it is the only one.
/// #[global_allocator]
/// static ALLOCATOR: ThreadCached<MiMalloc> = unsafe { ThreadCached::new(MiMalloc) };
///
/// let lists: Vec<Vec<u8>> = (0..1_200).map(|length| vec![length as u8; length]).collect();
/// let copies = std::thread::spawn(move || lists.into_iter().map(|list| list.repeat(2)).collect::<Vec<_>>());
/// for (length, mut copy) in copies.join().unwrap().into_iter().enumerate() {
///     copy.truncate(length);
///     copy.shrink_to_fit();
///     assert_eq!(copy, vec![length as u8; length]);
///     assert!(vec![0u8; length].iter().all(|&byte| byte == 0));
/// }
/// ```
pub struct ThreadCached<A>(A);

impl<A> ThreadCached<A> {
    /// # Safety
    ///
    /// It must be the program's global allocator. All values of this type share their caches.
    pub const unsafe fn new(allocator: A) -> ThreadCached<A> {
        ThreadCached(allocator)
    }
}

/// Free blocks of one class. Each begins with the address of the next.
struct FreeList {
    first: Cell<*mut u8>,
    /// For how many more blocks. It is zero until the thread has an [`Owner`], and again once that has gone.
    room: Cell<usize>,
}

/// Gives a thread's blocks back when the thread ends.
struct Owner;

thread_local! {
    static LISTS: [FreeList; CLASSES] =
        const { [const { FreeList { first: Cell::new(ptr::null_mut()), room: Cell::new(0) } }; CLASSES] };
    static OWNER: Owner = {
        LISTS.with(|lists| (0..CLASSES).for_each(|class| lists[class].room.set(CLASS_BYTES / layout_of(class).size())));
        Owner
    };
}

impl Drop for Owner {
    fn drop(&mut self) {
        for class in 0..CLASSES {
            let mut block = LISTS.with(|lists| {
                lists[class].room.set(0);
                lists[class].first.replace(ptr::null_mut())
            });
            while !block.is_null() {
                // SAFETY: the block is free, and the global allocator made it with this layout.
                unsafe {
                    let next = block.cast::<*mut u8>().read();
                    std::alloc::dealloc(block, layout_of(class));
                    block = next;
                }
            }
        }
    }
}

#[inline]
fn class_of(size: usize, align: usize) -> Option<usize> {
    Some(size.wrapping_sub(1) / STEP_BYTES).filter(|&class| class < CLASSES && align <= STEP_BYTES)
}

#[inline]
fn layout_of(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * STEP_BYTES, STEP_BYTES).expect("a class is small")
}

// SAFETY: the wrapped allocator makes and frees all blocks of a class with that class's layout, which fits every layout
// in the class. A block is on a list only between `dealloc` and the `alloc` that takes it off, and only its thread sees it.
unsafe impl<A: GlobalAlloc> GlobalAlloc for ThreadCached<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = class_of(layout.size(), layout.align()) else { return unsafe { self.0.alloc(layout) } };
        LISTS.with(|lists| {
            let FreeList { first, room } = &lists[class];
            if first.get().is_null() {
                return unsafe { self.0.alloc(layout_of(class)) };
            }
            room.update(|room| room + 1);
            let next = unsafe { first.get().cast::<*mut u8>().read() };
            // Blocks come back in bursts, after a flush, and have then left the cache.
            prefetch_line(next);
            first.replace(next)
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = class_of(layout.size(), layout.align()) else {
            return unsafe { self.0.dealloc(block, layout) };
        };
        LISTS.with(|lists| {
            let FreeList { first, room } = &lists[class];
            if room.get() == 0 {
                let _ = OWNER.try_with(|_| ());
                return unsafe { self.0.dealloc(block, layout_of(class)) };
            }
            room.update(|room| room - 1);
            unsafe { block.cast::<*mut u8>().write(first.replace(block)) }
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.0.alloc_zeroed(class_of(layout.size(), layout.align()).map_or(layout, layout_of)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match [layout.size(), size].map(|size| class_of(size, layout.align())) {
            [None, None] => unsafe { self.0.realloc(block, layout, size) },
            [old, new] if old == new => block,
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}
