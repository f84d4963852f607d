//! Readers of the actions in logs and checkpoints of folder formats 13 and 14, and in backups of formats 12 and 13.
//!
//! Each action is converted as it is read, so nothing else knows the old layout. Its other items are still today's.

use bytes::Bytes;

use super::Record;
use crate::{Point, codec};

/// Converts an action that was its tag's length, tag, origin, the actions that it built on and slot, and then its writes.
#[cold]
pub fn convert_action(mut old: &[u8], point: Point) -> Result<Bytes, codec::DecodeError> {
    let (_tag_length, tag, origin, after, slot): (usize, _, _, _, _) = codec::take(&mut old)?;
    let writes = codec::decode_all(old).collect::<Result<_, _>>()?;
    Ok(Record { tag, origin, after, writes, slot }.encode(point).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state_machine::{
        Tail,
        action::tests::{POINT, record_of_every_part},
    };

    #[test]
    fn an_action_in_an_old_checkpoint_is_converted_whole_and_saved_in_the_new_layout() {
        let record @ Record { tag, origin, after, writes, slot } = &record_of_every_part();
        let mut old = codec::encode(&(codec::size(tag), tag, origin, after, slot)).to_vec();
        writes.iter().for_each(|write| codec::append(write, &mut old));
        let (places, holes) = (vec![(7_u64, Some((POINT, old))), (8, None)], 1_usize);

        let converted: Tail = codec::decode(&codec::encode(&(places, holes))).unwrap();
        let saved: Tail = codec::decode(&codec::encode(&converted)).unwrap();
        for tail in [converted, saved] {
            assert_eq!((tail.len(), tail.at(7).point), (1, POINT));
            assert_eq!(format!("{:?}", tail.at(7).record()), format!("{record:?}"));
        }
    }
}
