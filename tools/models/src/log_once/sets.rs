//! Small sets of actions or of groups, and the tags that are made of them.

/// An action's number.
pub type Id = usize;
/// A bit for each action, or for each group.
pub type Set = u16;

pub fn bit(index: usize) -> Set {
    1 << index
}

pub fn has(set: Set, index: usize) -> bool {
    set & bit(index) != 0
}

pub fn each(mut set: Set) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let first = (set != 0).then(|| set.trailing_zeros() as usize)?;
        set &= set - 1;
        Some(first)
    })
}

pub fn only(set: Set, keep: impl Fn(usize) -> bool) -> Set {
    each(set).filter(|&it| keep(it)).fold(0, |set, it| set | bit(it))
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Tag {
    /// Points that need their shard's log up to them. They are lost past the cut, rescued or not.
    pub through: Set,
    /// Points that need only their own record.
    pub exact: Set,
}

impl Tag {
    pub fn meets(self, other: Tag) -> bool {
        self.through & other.through != 0 || self.exact & other.exact != 0
    }

    pub fn without(self, other: Tag) -> Tag {
        Tag { through: self.through & !other.through, exact: self.exact & !other.exact }
    }

    pub fn points(self) -> Set {
        self.through | self.exact
    }
}
