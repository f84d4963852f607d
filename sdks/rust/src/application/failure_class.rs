//! A failure's class and data, by which code in any language tells one refusal from another.

use serde::{Deserialize, Serialize};

use super::{Failure, Value, failure::encode, shorten};
use crate::{frames, value};

/// Data goes into journals and endings with its failure.
const DATA_BYTES: usize = 16 << 10;
const MOST_NAMES: usize = 8;
const NAME_BYTES: usize = 200;

/// The name of a failure's class, and the fields that it was given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureClass {
    names: Vec<String>,
    /// JSON, as its SDK wrote it.
    data: String,
}

impl FailureClass {
    #[doc(hidden)]
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>, data: &str) -> FailureClass {
        let names = names.into_iter().take(MOST_NAMES).map(|name| shorten(name.into(), NAME_BYTES));
        FailureClass { names: names.collect(), data: data.into() }
    }

    /// The class's name. One from Python or TypeScript is followed by those of the classes that it extends.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Whether the class has this name, or extends one that has.
    pub fn is(&self, name: &str) -> bool {
        self.names.iter().any(|own| own == name)
    }

    /// The fields, or `None` if this type cannot read them. It may leave some out, as a base class's type does.
    pub fn data<T: Value>(&self) -> Option<T> {
        value::decode(self.data.as_bytes()).ok().or_else(|| serde_json::from_str(&self.data).ok())
    }

    /// The fields, as JSON.
    pub fn json(&self) -> &str {
        &self.data
    }

    pub(super) fn size(&self) -> usize {
        self.data.len() + self.names.iter().map(String::len).sum::<usize>()
    }

    pub(super) fn to_frame(&self) -> Option<Box<frames::FailureClass<'_>>> {
        let (names, data) = (self.names.iter().map(|name| name.as_str().into()), self.data.as_bytes());
        Some(Box::new(frames::FailureClass { names: names.collect(), data: frames::Value::new(data).ok()? }))
    }
}

impl Failure {
    /// Gives the failure a class, and data such as a struct. In Python and TypeScript it is then an instance of the subclass
    /// of `Failure` that has this name, with the struct's fields.
    ///
    /// Data that cannot be encoded, or has more than 16 KiB, is left out, and the reason says so.
    pub fn with_class<T: Value>(self, name: &str, data: &T) -> Failure {
        match encode(data) {
            Ok(data) => self.with_class_as_written([name], &String::from_utf8_lossy(&data)),
            Err(why) => self.without_data([name], &why.to_string()),
        }
    }

    /// `None` if the code that made the failure gave it none.
    pub fn class(&self) -> Option<&FailureClass> {
        self.class.as_deref()
    }

    /// The failure's data, if it is of this class and `T` can read that.
    pub fn data_of<T: Value>(&self, class: &str) -> Option<T> {
        self.class().filter(|own| own.is(class))?.data()
    }

    pub(super) fn with_class_as_written<'a>(mut self, names: impl IntoIterator<Item = &'a str>, data: &str) -> Failure {
        if data.len() > DATA_BYTES {
            return self.without_data(names, &format!("it has {} bytes, and may have {DATA_BYTES}", data.len()));
        }
        self.class = Some(Box::new(FailureClass::new(names, data)));
        self
    }

    fn without_data<'a>(self, names: impl IntoIterator<Item = &'a str>, why: &str) -> Failure {
        let reason = format!("{self} (its data is left out: {why:.200})");
        self.with_reason(reason).with_class_as_written(names, "null")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Declined {
        code: u32,
    }

    #[test]
    fn a_class_survives_storage_frames_and_the_lists_of_leftovers() {
        let failure = Failure::retryable("no").with_class("Declined", &Declined { code: 51 });
        let stored: Failure = codec::decode(&codec::encode(&failure)).unwrap();
        assert_eq!((&stored, stored.is_retryable()), (&failure, true));
        let passed_on = Failure::from(stored.to_frame()).for_good().leaving(" In doubt (1): step 0.", false);
        assert_eq!(passed_on.data_of("Declined"), Some(Declined { code: 51 }));
        assert_eq!(passed_on.data_of::<Declined>("Other"), None);
    }

    #[test]
    fn data_that_is_too_large_is_left_out_and_the_reason_says_so() {
        let failure = Failure::new("no").with_class("Declined", &"x".repeat(DATA_BYTES));
        assert_eq!(failure.reason(), "no (its data is left out: it has 16386 bytes, and may have 16384)");
        assert_eq!(failure.class().map(|it| (it.is("Declined"), it.json())), Some((true, "null")));
    }
}
