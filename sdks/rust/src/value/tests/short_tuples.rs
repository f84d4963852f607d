//! Tuple structs and variants that would come back with one field in another's place are refused wherever they are,
//! and no others.

use super::*;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Range(
    #[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>,
);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Point(i8, i8);

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
enum Speed {
    #[default]
    Usual,
    Fast,
}

fn is_usual(speed: &Speed) -> bool {
    *speed == Speed::Usual
}

macro_rules! trips {
    ($($name:ident #[$tagging:meta];)*) => {$(
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        #[$tagging]
        enum $name {
            Stops(
                #[serde(default, skip_serializing_if = "Vec::is_empty")] Vec<u8>,
                #[serde(default, skip_serializing_if = "Vec::is_empty")] Vec<u8>,
            ),
            Legs(
                #[serde(default, skip_serializing_if = "is_usual")] Speed,
                #[serde(default, skip_serializing_if = "is_usual")] Speed,
            ),
        }
    )*};
}

trips! {
    Tagged #[serde(rename_all = "lowercase")];
    Adjacent #[serde(tag = "kind", content = "it")];
    Untagged #[serde(untagged)];
}

#[test]
fn a_skipped_place_is_found_behind_other_arrays_and_inside_what_serde_buffers() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Filter {
        Price { near: Vec<Point>, ranges: Vec<Range> },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Any {
        Filter(Filter),
    }
    let filter = |last| Filter::Price { near: vec![Point(1, 2)], ranges: vec![Range(Some(1), Some(2)), last] };
    is_refused(((1, 2), Vec::<u8>::new(), filter(Range(None, Some(7)))), CHANGED);
    is_refused(Any::Filter(filter(Range(None, Some(7)))), CHANGED);
    comes_back(Any::Filter(filter(Range(Some(3), Some(7)))));
    comes_back(filter(Range(None, None)));
}

#[test]
fn a_skipped_place_in_a_variant_is_refused_however_that_is_tagged() {
    is_refused(Tagged::Stops(vec![], vec![7]), CHANGED);
    is_refused(Adjacent::Stops(vec![], vec![7]), CHANGED);
    is_refused(Untagged::Stops(vec![], vec![7]), CHANGED);
    is_refused(Tagged::Legs(Speed::Usual, Speed::Fast), CHANGED);
    is_refused(Adjacent::Legs(Speed::Usual, Speed::Fast), CHANGED);
    comes_back((Tagged::Legs(Speed::Fast, Speed::Fast), Adjacent::Stops(vec![1], vec![7])));
    comes_back(Untagged::Stops(vec![1], vec![7]));
}

#[test]
fn an_untagged_variant_that_skips_a_value_of_its_own_choosing_is_refused() {
    is_refused(Untagged::Legs(Speed::Usual, Speed::Fast), CHANGED);
}

#[test]
fn an_untagged_variant_that_skips_a_field_and_still_writes_two_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Trip {
        Legs(
            u8,
            #[serde(default, skip_serializing_if = "is_usual")] Speed,
            #[serde(default, skip_serializing_if = "is_usual")] Speed,
        ),
    }
    is_refused(Trip::Legs(1, Speed::Usual, Speed::Fast), CHANGED);
}

#[test]
fn a_single_item_is_refused_only_if_its_variant_could_have_skipped_it() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Sizes {
        One([u8; 1]),
        Cached(String, #[serde(skip)] u8),
        Many(Vec<u8>),
    }
    comes_back(vec![Sizes::One([1]), Sizes::Cached("big".into(), 0), Sizes::Many(vec![]), Sizes::Many(vec![1, 2])]);
    comes_back((Untagged::Stops(vec![], vec![]), Untagged::Legs(Speed::Fast, Speed::Fast), Box::new((1,))));
    is_refused(vec![Untagged::Stops(vec![], vec![]), Untagged::Legs(Speed::Usual, Speed::Fast)], CHANGED);
}

#[test]
fn a_tuple_that_skips_nothing_is_not_refused_because_a_longer_one_would_be_read_too() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Place {
        Point(Point),
        Flat(f64, f64),
        Deep(f64, f64, Option<f64>),
        Named(f64, f64, String),
        Other(serde_json::Value),
    }
    comes_back([Place::Point(Point(1, 2)), Place::Flat(0.5, 1.5), Place::Deep(0.5, 1.5, None)]);

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(from = "Vec<u8>", into = "(u8, u8)")]
    struct Size([u8; 2]);
    impl From<Vec<u8>> for Size {
        fn from(sides: Vec<u8>) -> Size {
            Size([sides[0], sides[1]])
        }
    }
    impl From<Size> for (u8, u8) {
        fn from(size: Size) -> (u8, u8) {
            size.0.into()
        }
    }
    comes_back((Size([3, 4]), Box::new((1, 2))));
}

#[test]
fn a_tuple_that_skips_nothing_is_not_refused_because_it_is_read_through_a_list() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(try_from = "Vec<T>")]
    struct Pair<T>(T, T);
    impl<T> TryFrom<Vec<T>> for Pair<T> {
        type Error = &'static str;

        fn try_from(items: Vec<T>) -> std::result::Result<Pair<T>, Self::Error> {
            <[T; 2]>::try_from(items).map(|[first, second]| Pair(first, second)).map_err(|_| "two are needed")
        }
    }
    comes_back(Pair(0.5, 1.5));
    comes_back(Pair("north".to_string(), "a,\"]".to_string()));
    comes_back(vec![Pair(Point(1, 2), Point(3, 4))]);
    comes_back(Pair(Speed::Usual, Speed::Fast));
    is_refused(vec![Pair(Range(Some(1), Some(2)), Range(None, Some(7)))], CHANGED);
}
