//! Packing small values end to end, for those that stay for a while and leave in order. Allocated one by one, they would
//! scatter over the heap, and each would cost a cache miss.

use bytes::{Bytes, BytesMut};

use crate::prefetch;

/// What is left of the last block. A block is freed with the last of its values.
#[derive(Clone, Debug, Default)]
pub struct Packer<const BLOCK_BYTES: usize = { 4 << 10 }>(BytesMut);

impl<const BLOCK_BYTES: usize> Packer<BLOCK_BYTES> {
    pub fn copy(&mut self, value: &[u8]) -> Bytes {
        if value.len() > BLOCK_BYTES / 4 {
            return Bytes::copy_from_slice(value);
        }
        self.make_room(value.len());
        self.0.extend_from_slice(value);
        self.finish()
    }

    /// For a value that `write` makes in place, over so many zeros.
    pub fn fill(&mut self, length: usize, write: impl FnOnce(&mut [u8])) -> Bytes {
        if length > BLOCK_BYTES / 4 {
            let mut value = vec![0; length];
            write(&mut value);
            return value.into();
        }
        self.make_room(length);
        self.0.resize(length, 0);
        write(&mut self.0);
        self.finish()
    }

    #[inline]
    fn make_room(&mut self, length: usize) {
        if self.0.capacity() < length {
            self.0 = BytesMut::with_capacity(BLOCK_BYTES);
        }
    }

    #[inline]
    fn finish(&mut self) -> Bytes {
        let value = self.0.split().freeze();
        // The next value is likely to be of the same size.
        self.make_room(value.len());
        prefetch(self.0.spare_capacity_mut());
        value
    }
}
