//! The refusals of values, and their texts. None of this is generic, so that no type's code has a copy of it.

use std::fmt::Display;

use super::loss::{self, Exact};

/// Why a value cannot be encoded, or why some bytes are not a value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text}")]
pub struct Error {
    text: Box<str>,
    is_loss: bool,
    /// The loss is of a number that an integer type cannot hold.
    is_beyond_integer: bool,
}

impl Error {
    /// Whether the type lacks a field of the value, or would round a number. Work on such a value waits for a build that
    /// keeps all of it.
    pub fn is_loss(&self) -> bool {
        self.is_loss
    }

    /// A worker may pass on a client's number unchecked, and no build will ever hold a wrong one. So in a cluster that
    /// `has_workers`, an input beyond its integer type is a defect.
    pub(crate) fn for_input(self, has_workers: bool) -> Error {
        Error { is_loss: self.is_loss && !(has_workers && self.is_beyond_integer), ..self }
    }

    #[cold]
    pub(super) fn of_writing(type_name: &str, why: &dyn Display) -> Error {
        let text = format!("a value of type {type_name} cannot be encoded: {why}").into();
        Error { text, is_loss: false, is_beyond_integer: false }
    }

    /// With no `error`, the JSON has read back as another value.
    #[cold]
    pub(super) fn of_reading_back(type_name: &str, error: Option<serde_json::Error>) -> Error {
        const CAUSES: &str = "look for a NaN, an infinity, `Some` of a null, or a field that is skipped or renamed";
        let why = match error {
            Some(why) => format!("its JSON does not read back ({why}); {CAUSES}"),
            None => {
                format!("its JSON reads back as another value; {CAUSES}, or an untagged variant that another hides")
            }
        };
        Error::of_writing(type_name, &why)
    }

    #[cold]
    pub(super) fn of_reading(type_name: &str, why: &serde_json::Error, exact: Exact) -> Error {
        let is_loss = loss::is_refusal_to_lose(why, exact);
        Error { is_loss, is_beyond_integer: is_loss && loss::is_beyond_integer(why), ..Error::of_loss(type_name, why) }
    }

    #[cold]
    pub(super) fn of_loss(type_name: &str, why: &dyn Display) -> Error {
        Error {
            text: format!("not a value of type {type_name}: {why}").into(),
            is_loss: true,
            is_beyond_integer: false,
        }
    }
}
