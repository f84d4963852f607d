//! How a block is packed. The longer a table will last, the more time is spent on making it small.
//!
//! On Skylark's rows LZ4 gives a ratio of 2.4, and zstd one of 3.5 in nearly three times as long. Either costs more than
//! all the rest of a merge. See `journal/store-path.md`.

use std::{cell::RefCell, io};

use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::{compress_bound, get_frame_content_size},
};

use super::Purpose;

/// The last byte of a block says how the rest is packed.
pub const PLAIN: u8 = 0;
/// One frame.
const ZSTD: u8 = 1;
/// The length of the entries in four bytes, and one block. Since folder format 15.
const LZ4: u8 = 2;

const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub struct Packer {
    method: Method,
    packed: Vec<u8>,
}

enum Method {
    Plain,
    Lz4,
    Zstd(Compressor<'static>),
}

impl Packer {
    pub fn new(purpose: Purpose) -> io::Result<Packer> {
        let method = match purpose {
            Purpose::Checkpoint => Method::Plain,
            Purpose::Interim => Method::Lz4,
            Purpose::Lasting => Method::Zstd(Compressor::new(ZSTD_LEVEL)?),
        };
        Ok(Packer { method, packed: vec![] })
    }

    /// The packed entries, and the byte that says how. `None` if they are best left plain.
    pub fn pack(&mut self, entries: &[u8]) -> io::Result<Option<(&[u8], u8)>> {
        let (length, kind) = match &mut self.method {
            Method::Plain => return Ok(None),
            Method::Lz4 => {
                let most = size_of::<u32>() + lz4_flex::block::get_maximum_output_size(entries.len());
                let (header, rest) = room_in(&mut self.packed, most).split_at_mut(size_of::<u32>());
                header.copy_from_slice(&(entries.len() as u32).to_le_bytes());
                (header.len() + lz4_flex::block::compress_into(entries, rest).map_err(io::Error::other)?, LZ4)
            }
            Method::Zstd(compressor) => {
                let room = room_in(&mut self.packed, compress_bound(entries.len()));
                (compressor.compress_to_buffer(entries, room)?, ZSTD)
            }
        };
        Ok((length < entries.len()).then(|| (&self.packed[..length], kind)))
    }
}

fn room_in(buffer: &mut Vec<u8>, bytes: usize) -> &mut [u8] {
    buffer.resize(bytes.max(buffer.len()), 0);
    buffer
}

/// The entries of a block whose checksum holds. `None` if it is not packed in any known way.
pub fn unpack(mut block: Vec<u8>) -> Option<Vec<u8>> {
    match block.pop()? {
        PLAIN => Some(block),
        LZ4 => lz4_flex::block::decompress_size_prepended(&block).ok(),
        ZSTD => {
            let length = get_frame_content_size(&block).ok()??;
            DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&block, length as usize)).ok()
        }
        _ => None,
    }
}
