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
        } else if self.0.capacity() < value.len() {
            self.0 = BytesMut::with_capacity(BLOCK_BYTES);
        }
        self.0.extend_from_slice(value);
        let copy = self.0.split().freeze();
        // The next value is likely to be of the same size.
        if self.0.capacity() < value.len() {
            self.0 = BytesMut::with_capacity(BLOCK_BYTES);
        }
        prefetch(self.0.spare_capacity_mut());
        copy
    }
}
