//! Equal values have the same text and digest, though they have too many arrays for a digest to try each as a set.

use super::*;

#[derive(PartialEq, Serialize, Deserialize)]
enum Part {
    Set { items: HashSet<u8> },
    List { items: Vec<u8> },
}

fn parts() -> impl Iterator<Item = Part> {
    (0..40).flat_map(|_| [Part::Set { items: (0..10).collect() }, Part::List { items: vec![2, 1] }])
}

#[track_caller]
fn is_stable<T: Value>(make: impl Fn() -> T) {
    let [first, second] = [make(), make()].map(|value| encode(&value).unwrap());
    assert_eq!(first, second);
    assert_eq!(Reader::of::<T>().digest(&first), Reader::of::<T>().digest(&second));
}

#[test]
fn sets_and_lists_under_one_name_have_a_stable_digest() {
    is_stable(|| Vec::from_iter(parts()));
}

#[test]
fn flattened_sets_and_lists_under_one_name_have_a_stable_digest() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Whole {
        #[serde(flatten)]
        part: Part,
    }
    is_stable(|| Vec::from_iter(parts().map(|part| Whole { part })));
}
