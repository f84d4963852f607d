//! What follows the handshake on a link: frames, each a little-endian 32-bit length and an encoded value.

use serde::{Serialize, de::DeserializeOwned};
use tidewater_protocol::{codec, message::MAX_MESSAGE_BYTES};

use super::Broken;

const HEADER_BYTES: usize = 4;

/// An empty frame says that the link is being closed for idleness, not because its node has died.
pub const GOODBYE: [u8; HEADER_BYTES] = [0; HEADER_BYTES];

/// Appends nothing, and says so, if the value is too large for a frame.
#[must_use]
pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) -> bool {
    let start = bytes.len();
    bytes.extend_from_slice(&[0; HEADER_BYTES]);
    codec::append(value, bytes);
    let length = bytes.len() - start - HEADER_BYTES;
    if length > MAX_MESSAGE_BYTES {
        bytes.truncate(start);
        return false;
    }
    bytes[start..start + HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    true
}

/// Takes the first frame off `bytes`, if all of it is there.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Option<T>, Broken> {
    split_off(bytes)?.map(|frame| decode(content_of(frame))).transpose()
}

/// Like [`take`], but gives the frame as it is, with its header.
pub fn split_off<'a>(bytes: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Broken> {
    let Some(header) = bytes.first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if *header == GOODBYE {
        return Err(Broken::Idle);
    } else if length > MAX_MESSAGE_BYTES {
        return Err(Broken::Garbled);
    }
    Ok(bytes.split_off(..HEADER_BYTES + length))
}

pub fn content_of(frame: &[u8]) -> &[u8] {
    &frame[HEADER_BYTES..]
}

pub fn decode<T: DeserializeOwned>(content: &[u8]) -> Result<T, Broken> {
    codec::decode(content).map_err(|_| Broken::Garbled)
}

/// How many more bytes the frame that begins with these needs, at least.
pub fn bytes_lacking(start: &[u8]) -> usize {
    let length = start.first_chunk().map_or(0, |header| u32::from_le_bytes(*header) as usize);
    (HEADER_BYTES + length).saturating_sub(start.len())
}

/// Whether [`take`] needs no more bytes than these.
pub fn is_whole(bytes: &[u8]) -> bool {
    let length = |header: &[u8; HEADER_BYTES]| u32::from_le_bytes(*header) as usize;
    bytes
        .split_first_chunk()
        .is_some_and(|(header, rest)| !(rest.len() + 1..=MAX_MESSAGE_BYTES).contains(&length(header)))
}
