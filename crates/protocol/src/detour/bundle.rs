//! The messages of one turn that go the same way round. They share a seal, since work is too plentiful for one each.

use crate::{Class, Message, NodeId, codec};

/// No encoded message begins so. A relay therefore cannot pass a bundle's seal off as a message's, or the reverse.
const MARK: u8 = 127;
/// A larger message has a bundle to itself.
const MOST_BYTES: usize = 256 << 10;

pub struct Bundle {
    /// The receiver, and the relay.
    pub ends: (NodeId, NodeId),
    pub class: Class,
    pub bytes: Vec<u8>,
}

impl Bundle {
    pub fn add(bundles: &mut Vec<Bundle>, ends: (NodeId, NodeId), message: &Message) {
        let (class, encoded) = (message.class(), codec::encode(message));
        match bundles.iter_mut().rfind(|it| (it.ends, it.class) == (ends, class)) {
            Some(bundle) if bundle.bytes.len() + encoded.len() <= MOST_BYTES => {
                bundle.bytes.extend_from_slice(&encoded)
            }
            _ => bundles.push(Bundle { ends, class, bytes: [&[MARK], &encoded[..]].concat() }),
        }
    }

    pub fn open(bytes: &[u8]) -> impl Iterator<Item = Message> {
        let mut rest = bytes.strip_prefix(&[MARK]).unwrap_or_default();
        std::iter::from_fn(move || codec::take(&mut rest).ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ShardId;

    #[test]
    fn a_bundle_is_never_taken_for_a_message_nor_a_message_for_a_bundle() {
        let (mut bundles, message) = (vec![], Message::Locate(ShardId(1)));
        Bundle::add(&mut bundles, (NodeId(1), NodeId(2)), &message);
        assert!(codec::decode::<Message>(&bundles[0].bytes).is_err());
        assert_eq!(Bundle::open(&codec::encode(&message)).count(), 0);
    }

    #[test]
    fn a_long_turn_fills_several_bundles_which_keep_its_order() {
        let (mut bundles, shards) = (vec![], (0..200_000).map(|number| ShardId((number % 1_000) as _)));
        shards.clone().for_each(|shard| Bundle::add(&mut bundles, (NodeId(1), NodeId(2)), &Message::Locate(shard)));
        assert!(bundles.len() > 1 && bundles.iter().all(|it| it.bytes.len() <= MOST_BYTES));
        let opened = bundles.iter().flat_map(|it| Bundle::open(&it.bytes));
        assert!(opened.map(|it| if let Message::Locate(shard) = it { Some(shard) } else { None }).eq(shards.map(Some)));
    }
}
