//! Cuts a long value into short values of the same type, which together have all its fields.
//!
//! An excerpt has one item of a list or one entry of a map, and as little around that as the type will read.

use super::json::Json;

/// A part of about this many bytes is not cut further.
const SHORT: usize = 256;

/// Makes a whole value, with the argument in one part's place.
type Around<'a> = &'a dyn Fn(Json) -> Json;

/// An error from either function ends the work.
pub(super) struct Excerpts<'a> {
    /// What the type writes for an excerpt, if it reads that as it reads the whole.
    pub rewrite: &'a dyn Fn(&Json) -> Result<Option<Json>, String>,
    /// Is given each excerpt, and what is written for it.
    pub check: &'a dyn Fn(&Json, &Json) -> Result<(), String>,
    /// Is given each long part uncut, with as little around it as an excerpt has.
    pub check_uncut: &'a dyn Fn(&Json) -> Result<(), String>,
}

impl Excerpts<'_> {
    /// Checks every excerpt. False if some part cannot be read in one.
    pub fn cover(&self, whole: &Json) -> Result<bool, String> {
        Ok(!is_short(whole) && self.cover_part(whole, &|whole| whole)?)
    }

    fn cover_part(&self, part: &Json, around: Around) -> Result<bool, String> {
        let frame = if part.scalar().is_some() { part.clone() } else { self.shortened(part, around)? };
        let excerpt = around(frame.clone());
        let Some(kept) = (self.rewrite)(&excerpt)? else { return Ok(false) };
        (self.check)(&excerpt, &kept)?;
        for (place, child) in children(part).filter(|(place, child)| place.of(&frame) != Some(child)) {
            let around = |child| around(place.filled(frame.clone(), child));
            if child.scalar().is_none() && !is_short(child) {
                (self.check_uncut)(&around(child.clone()))?;
            }
            if !self.cover_part(child, &around)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The part with its long lists, maps and strings emptied, where the type allows.
    fn shortened(&self, part: &Json, around: Around) -> Result<Json, String> {
        if is_short(part) {
            return Ok(part.clone());
        }
        let empty = match part {
            Json::Scalar(_) => Json::Scalar("\"\"".into()),
            Json::Array(_) => Json::Array(Vec::new()),
            Json::Object(_) => Json::Object(Default::default()),
        };
        if (self.rewrite)(&around(empty.clone()))?.is_some() {
            return Ok(empty);
        }
        children(part).try_fold(part.clone(), |frame, (place, child)| {
            let child = self.shortened(child, &|child| around(place.filled(frame.clone(), child)))?;
            Ok(place.filled(frame, child))
        })
    }
}

fn is_short(part: &Json) -> bool {
    let length =
        |part: &Json| part.scalar().map_or(2, str::len) + part.fields().map(|(name, _)| name.len()).sum::<usize>();
    part.descendants().try_fold(SHORT, |left, part| left.checked_sub(length(part))).is_some()
}

#[derive(Clone, Copy)]
enum Place<'a> {
    Item(usize),
    Field(&'a str),
}

/// Leaves out an array's scalars, which are no fields and have none.
fn children(part: &Json) -> impl Iterator<Item = (Place<'_>, &Json)> {
    let items = part.items().iter().enumerate().filter(|(_, item)| item.scalar().is_none());
    let fields = part.fields().map(|(name, field)| (Place::Field(name), field));
    items.map(|(index, item)| (Place::Item(index), item)).chain(fields)
}

impl Place<'_> {
    fn of(self, frame: &Json) -> Option<&Json> {
        match self {
            Place::Item(index) => frame.items().get(index),
            Place::Field(name) => frame.field(name),
        }
    }

    fn filled(self, mut frame: Json, child: Json) -> Json {
        match (self, &mut frame) {
            (Place::Item(index), Json::Array(items)) if index < items.len() => items[index] = child,
            (Place::Item(_), Json::Array(items)) => items.push(child),
            (Place::Field(name), Json::Object(fields)) => drop(fields.insert(name.into(), child)),
            _ => unreachable!("a frame is of the same kind as its part"),
        }
        frame
    }
}
