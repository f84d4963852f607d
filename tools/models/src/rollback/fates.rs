//! Points, tags, and what one leader knows of their fates.

pub const SHARDS: usize = 3;
pub const MOST_INCARNATIONS: usize = 4;
const MOST_ACTIONS: u8 = 10;

/// The index counts a shard's actions, from one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Point {
    pub shard: u8,
    pub incarnation: u8,
    pub index: u8,
}

/// The highest index for each shard and incarnation, or zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag([u8; SHARDS * MOST_INCARNATIONS]);

impl Tag {
    fn slot(point: Point) -> usize {
        usize::from(point.shard) * MOST_INCARNATIONS + usize::from(point.incarnation)
    }

    pub fn with(mut self, point: Point) -> Tag {
        self.0[Tag::slot(point)] = self.0[Tag::slot(point)].max(point.index);
        self
    }

    pub fn without_reign_of(mut self, point: Point) -> Tag {
        self.0[Tag::slot(point)] = 0;
        self
    }

    pub fn merge(self, other: Tag) -> Tag {
        other.points().fold(self, Tag::with)
    }

    pub fn covers(self, point: Point) -> bool {
        self.0[Tag::slot(point)] >= point.index
    }

    pub fn points(self) -> impl Iterator<Item = Point> {
        let point = |(slot, index)| Point {
            shard: (slot / MOST_INCARNATIONS) as u8,
            incarnation: (slot % MOST_INCARNATIONS) as u8,
            index,
        };
        self.0.into_iter().enumerate().filter(|&(_, index)| index > 0).map(point)
    }
}

/// An exact set of actions. Only the checks use it, to judge the tags from outside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Actions(u128);

impl Actions {
    pub fn with(self, point: Point) -> Actions {
        assert!(point.index <= MOST_ACTIONS, "the model's chains are too long");
        Actions(self.0 | 1 << (Tag::slot(point) as u8 * MOST_ACTIONS + point.index - 1))
    }

    pub fn union(self, other: Actions) -> Actions {
        Actions(self.0 | other.0)
    }

    pub fn meets(self, other: Actions) -> bool {
        self.0 & other.0 != 0
    }

    pub fn includes(self, other: Actions) -> bool {
        self.0 & other.0 == other.0
    }
}

/// Ordered so that a tag's fate is the greatest of its points'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Durable,
    Undecided,
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fates {
    /// For each shard, the incarnation whose descriptor is known. All before it have ended.
    pub descriptor: [u8; SHARDS],
    /// For an incarnation that has ended, this is its cut.
    pub durable: Tag,
}

impl Fates {
    pub fn of_point(&self, point: Point) -> Fate {
        match self.durable.covers(point) {
            true => Fate::Durable,
            false if point.incarnation < self.descriptor[usize::from(point.shard)] => Fate::Lost,
            false => Fate::Undecided,
        }
    }

    pub fn of(&self, tag: Tag) -> Fate {
        tag.points().map(|point| self.of_point(point)).max().unwrap_or(Fate::Durable)
    }

    pub fn prune(&self, tag: Tag) -> Tag {
        tag.points().filter(|&point| !self.durable.covers(point)).fold(Tag::default(), Tag::with)
    }
}
