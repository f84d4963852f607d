//! Cutting a long copy into batches.

/// Takes items until they fill `room`. The last may overflow it, so that a large one is never left behind.
pub fn take_about<T>(mut room: usize, mut items: impl Iterator<Item = T>, size: impl Fn(&T) -> usize) -> Vec<T> {
    let mut taken = vec![];
    while room > 0
        && let Some(item) = items.next()
    {
        room = room.saturating_sub(size(&item));
        taken.push(item);
    }
    taken
}
