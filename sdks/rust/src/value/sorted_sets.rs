//! Writes each `HashSet` in the order of its items' JSON, so that equal values are the same JSON in every process.
//!
//! A node has no type for a worker's values, and so cannot tell a set in another order from another list. Serde cannot
//! either, but it shows a serializer the type of each collection.

use std::any::type_name;

#[inline]
pub(super) fn is_hash_set<Collection>() -> bool {
    type_name::<Collection>().split_once('<').is_some_and(|(path, _)| path.ends_with("HashSet"))
}

/// Whether this is serde's copy of a flattened variant, in which the types of collections are lost.
#[inline]
pub(super) fn is_buffer<T: ?Sized>() -> bool {
    type_name::<T>().ends_with("::ser::content::Content")
}

/// Takes the JSON of each item. It is not generic, since a sort for each type would slow every build.
pub(super) fn sort_and_join(mut items: Vec<Vec<u8>>) -> Vec<u8> {
    items.sort_unstable();
    items.join(&b',')
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet, HashSet};

    use serde::{Deserialize, Serialize};

    use crate::value::encode;

    #[test]
    fn hash_sets_are_written_sorted_at_any_depth_and_lists_keep_their_order() {
        #[derive(PartialEq, Serialize, Deserialize)]
        enum Part {
            Named { sets: Vec<Option<HashSet<u8>>> },
        }
        let sets = vec![Some((5..10).collect()), Some((0..5).collect())];
        let value = BTreeMap::from([("k".to_owned(), ([2, 1], Part::Named { sets }))]);
        assert_eq!(encode(&value).unwrap(), r#"{"k":[[2,1],{"Named":{"sets":[[5,6,7,8,9],[0,1,2,3,4]]}}]}"#);
    }

    #[test]
    fn hash_set_in_a_flattened_variant_is_written_sorted() {
        #[derive(PartialEq, Serialize, Deserialize)]
        enum Part {
            Named { set: HashSet<u8> },
        }
        #[derive(PartialEq, Serialize, Deserialize)]
        struct Whole {
            #[serde(flatten)]
            part: Part,
        }
        let value = Whole { part: Part::Named { set: (0..100).collect() } };
        let sorted = serde_json::json!({"Named": {"set": Vec::from_iter(0..100)}}).to_string();
        assert_eq!(encode(&value).unwrap(), sorted.as_str(), "the set is not sorted");
    }

    #[test]
    fn lists_and_ordered_sets_beside_a_flattened_hash_set_keep_their_order() {
        #[derive(PartialEq, Serialize, Deserialize)]
        enum Part {
            Three(Vec<HashSet<u8>>, Vec<u8>, BTreeSet<u8>),
        }
        #[derive(PartialEq, Serialize, Deserialize)]
        struct Whole {
            #[serde(flatten)]
            part: Part,
        }
        let set: HashSet<u8> = (5..10).collect();
        let list = Vec::from_iter(set.iter().copied());
        let expected = serde_json::json!({"Three": [[[5, 6, 7, 8, 9], [0, 1, 2, 3, 4]], list, [9, 10]]});
        let value = Whole { part: Part::Three(vec![set, (0..5).collect()], list, [9, 10].into()) };
        assert_eq!(encode(&value).unwrap(), expected.to_string().as_str());
    }
}
