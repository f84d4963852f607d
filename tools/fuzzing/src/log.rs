//! What a node finds on its disk: log segments, the records in their frames, and checkpoints' heads.
//!
//! The first byte says which the rest is. Records and heads skip the checksums, which no mutation would get past.

use bytes::Bytes;
use tidewater_protocol::{Recovered, ShardId};
use tidewater_storage::log::{Geometry, Log, LogFiles, MemoryFiles, write_and_sync};

use crate::specimens;

const SEGMENT: u8 = 0;
const RECORDS: u8 = 1;
const HEAD: u8 = 2;
const GEOMETRY: Geometry = Geometry { segment_bytes: 1 << 20, block_bytes: 16 };

pub fn seeds() -> Vec<Vec<u8>> {
    let (found, files) = (specimens::collect(), MemoryFiles::default());
    let (mut log, _) = Log::recover(&files, 0, GEOMETRY).expect("memory never fails");
    let writes: Vec<_> = (0..4).zip(&found.flushes).map(|(number, bytes)| log.append(number, bytes)).collect();
    write_and_sync(&files, &writes).expect("memory never fails");

    let segment = [&[SEGMENT], &files.read(0).expect("it was written")[..]].concat();
    let records = found.flushes.chunks(3).map(|flushes| [vec![RECORDS], flushes.concat()].concat());
    let heads = found.heads.iter().map(|head| [&[HEAD], &head[..]].concat());
    records.chain(heads).chain([segment]).collect()
}

pub fn decode(input: &[u8]) -> bool {
    let Some((kind, rest)) = input.split_first() else { return false };
    let bytes = Bytes::copy_from_slice(rest);
    let recovered = match kind % 3 {
        SEGMENT => {
            let files = MemoryFiles::default();
            files.damage(0, |content| *content = bytes.into());
            Log::recover(&files, 0, GEOMETRY).expect("memory never fails").1
        }
        RECORDS => Recovered { flushes: vec![(0, bytes)], next_flush: 1, ..Recovered::default() },
        _ => Recovered { heads: vec![(ShardId(1), bytes)], ..Recovered::default() },
    };
    let is_empty = recovered.flushes.is_empty() && recovered.heads.is_empty();
    !is_empty && specimens::boot(specimens::worker(), recovered).is_ok()
}
