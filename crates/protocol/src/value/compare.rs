//! Comparing encoded values without knowing their type.

use super::{
    DEEPEST, Error,
    header::{Header, Reader, SET},
};

/// Whether two encoded values differ at most in the order of their maps and sets.
pub fn same(left: &[u8], right: &[u8]) -> bool {
    let in_order = |bytes| {
        let (mut reader, mut sorted) = (Reader(bytes), vec![]);
        copy_sorted(&mut reader, false, 0, &mut sorted).ok().filter(|()| reader.0.is_empty()).map(|()| sorted)
    };
    left == right || in_order(left).is_some_and(|left| Some(left) == in_order(right))
}

/// Copies one item, with the entries of each map and the members of each set in the order of their bytes.
fn copy_sorted(reader: &mut Reader, is_set: bool, depth: usize, sorted: &mut Vec<u8>) -> Result<(), Error> {
    if depth > 2 * DEEPEST + 1 {
        return Err(Error::too_deep());
    }
    let header = reader.header()?;
    header.append(sorted);
    let (entries, items_each) = match header {
        Header::Map(entries) => (entries, 2),
        Header::Array(members) if is_set => (members, 1),
        Header::Array(items) => {
            return (0..items).try_for_each(|_| copy_sorted(reader, false, depth + 1, sorted));
        }
        Header::Tag(tag) => return copy_sorted(reader, tag == SET, depth + 1, sorted),
        Header::Text(length) | Header::Bytes(length) => {
            return reader.take(length).map(|content| sorted.extend(content));
        }
        _ => return Ok(()),
    };
    let mut unordered = vec![];
    for _ in 0..entries {
        let mut entry = vec![];
        (0..items_each).try_for_each(|_| copy_sorted(reader, false, depth + 1, &mut entry))?;
        unordered.push(entry);
    }
    unordered.sort_unstable();
    unordered.iter().for_each(|entry| sorted.extend(entry));
    Ok(())
}
