//! A head can be a tenth of a node's memory, so it must be encoded and saved with no further copies.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use tidewater_protocol::{Input, ShardId, StoreChange, codec};
use tidewater_storage::{Disk, DiskConfig};

struct Watching;

static LARGEST_BLOCK: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Watching = Watching;

// SAFETY: the system's allocator does all the work.
unsafe impl GlobalAlloc for Watching {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_BLOCK.fetch_max(layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

#[test]
fn a_large_head_is_encoded_in_its_own_size_and_saved_without_a_copy() {
    let (folder, shard) = (tempfile::tempdir().unwrap(), ShardId(1));
    let open = || {
        let (folder, cluster, node) = (folder.path().into(), "harbour".into(), "node-1".into());
        let config = DiskConfig { folder, cluster, node, flush_delay: Duration::ZERO, memory: 0, witness: None };
        Disk::open(config, Arc::new(|| ())).unwrap().0
    };
    let (mut disk, mut done) = (open(), vec![]);

    let head = codec::encode(&vec![Bytes::from(vec![7; 900_000]); 70]);
    assert_eq!(LARGEST_BLOCK.swap(0, Relaxed), head.len());

    let rows = Arc::new([([1], Some([2]))].into_iter().collect());
    disk.change(shard, StoreChange::Checkpoint { rows, head: head.clone() });
    while !done.iter().any(|it| matches!(it, Input::Stored { .. })) {
        thread::sleep(Duration::from_millis(1));
        disk.take_done(&mut done).unwrap();
    }
    assert!(LARGEST_BLOCK.load(Relaxed) < head.len(), "the head was copied");

    drop(disk);
    assert!(open().reader().view(shard, &[]).unwrap().head == Some(head), "the head has changed");
}
