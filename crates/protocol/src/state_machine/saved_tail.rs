//! How a checkpoint holds the undecided actions: a list of numbers, each with its action, and then one unused number.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{Tail, old_formats};
use crate::Point;

/// It is encoded as an `Option` was, which is what released formats have in its place.
#[derive(Serialize, Deserialize)]
enum SavedAction<'a> {
    Decided,
    Old(Point, #[serde(with = "serde_bytes")] &'a [u8]),
    Current(Point, #[serde(with = "serde_bytes")] &'a [u8]),
}

impl Serialize for Tail {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let actions = self.iter().map(|(number, action)| (number, SavedAction::Current(action.point, action.bytes)));
        (Vec::from_iter(actions), 0_usize).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Tail {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Tail, D::Error> {
        let (actions, _unused) = <(Vec<(u64, SavedAction)>, usize)>::deserialize(deserializer)?;
        let read = |(number, action)| match action {
            SavedAction::Decided => None,
            SavedAction::Old(point, old) => Some(old_formats::convert_action(old, point).map(|it| (number, point, it))),
            SavedAction::Current(point, action) => Some(Ok((number, point, Bytes::copy_from_slice(action)))),
        };
        actions.into_iter().filter_map(read).collect::<Result<_, _>>().map_err(D::Error::custom)
    }
}
