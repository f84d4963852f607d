//! The names and values that a run's code has given itself, by which it can be found.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{application::shorten, codec, text_of};

const NAME_BYTES: usize = 40;
/// Of a label's value, a reason or an id. A history may have ten thousand of them.
pub const TEXT_BYTES: usize = 200;

pub fn short(text: &str) -> Cow<'_, str> {
    if text.len() <= TEXT_BYTES { text.into() } else { shorten(text.into(), TEXT_BYTES).into() }
}

/// Encoded pairs, end to end, so that all of a run's labels take one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(#[serde(with = "serde_bytes")] Vec<u8>);

impl Labels {
    /// Each takes a row of the index.
    pub(crate) const MOST: usize = 8;

    /// Says why no label can have this name, if none can.
    pub fn check_name(name: &str) -> Result<(), String> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if (1..=NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
            return Ok(());
        }
        Err(format!("a label's name has 1 to {NAME_BYTES} characters of `A-Za-z0-9._-`, which `{name:.100}` has not"))
    }

    /// For a run that has so many other labels.
    pub(crate) fn check_room(others: usize, name: &str) -> Result<(), String> {
        if others < Self::MOST {
            Ok(())
        } else {
            Err(format!("a run has at most {} labels, and `{name}` is one more", Self::MOST))
        }
    }

    /// A value often comes from a client, so a long one is cut short and fails nothing.
    pub fn kept_part(value: &str) -> Cow<'_, str> {
        short(value)
    }

    fn pairs(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Some((codec::take_bytes(&mut rest)?, codec::take_bytes(&mut rest)?)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.pairs().map_while(|(name, value)| text_of(name).zip(text_of(value)))
    }

    pub fn count(&self) -> usize {
        self.pairs().count()
    }

    /// How many have another name.
    pub(crate) fn count_beside(&self, name: &str) -> usize {
        self.pairs().filter(|label| label.0 != name.as_bytes()).count()
    }

    fn bytes_of(&self, name: &str) -> Option<&[u8]> {
        self.pairs().find(|label| label.0 == name.as_bytes()).map(|label| label.1)
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.bytes_of(name)?).ok()
    }

    /// Says whether that changed anything.
    pub fn set(&mut self, name: &str, value: &str) -> bool {
        match self.bytes_of(name) {
            Some(before) if before == value.as_bytes() => return false,
            Some(_) => self.remove(name),
            None if self.0.is_empty() => self.0 = Vec::with_capacity(64),
            None => {}
        }
        codec::append_bytes(name.as_bytes(), &mut self.0);
        codec::append_bytes(value.as_bytes(), &mut self.0);
        true
    }

    pub(crate) fn remove(&mut self, name: &str) {
        let before = std::mem::take(self);
        before.iter().filter(|label| label.0 != name).for_each(|label| codec::append(&label, &mut self.0));
    }
}
