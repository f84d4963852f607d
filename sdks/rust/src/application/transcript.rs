//! A record of one run of a handler, as the handler saw it.

use bytes::Bytes;

use crate::Outcome;
use crate::access::{Access, Refusal};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transcript {
    /// In order, each with its row's key.
    pub uses: Vec<(Bytes, Use)>,
    pub outcome: Outcome,
    pub input: Bytes,
    /// The outside's; empty unless the step is an effect.
    pub answer: Bytes,
}

/// One call to [`State`](super::State), and what it gave.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Use {
    Get(Option<Bytes>),
    Set(Option<Bytes>),
    Take {
        amount: i64,
        limit: i64,
        granted: bool,
    },
    GiveBack(i64),
    Used(i64),
    TakeAny {
        count: usize,
        capacity: u32,
        granted: Option<Vec<u32>>,
    },
    TakeThese {
        items: Vec<u32>,
        granted: bool,
    },
    PutBack(Vec<u32>),
    Taken(u64),
    /// In seconds, for the `Set` that follows.
    Lifetime(u32),
}

impl Use {
    /// Whether it changes its row.
    pub fn is_write(&self) -> bool {
        match self {
            Use::Get(_) | Use::Used(_) | Use::Taken(_) => false,
            Use::Set(_) | Use::Lifetime(_) | Use::GiveBack(_) | Use::PutBack(_) => true,
            Use::Take { granted, .. } | Use::TakeThese { granted, .. } => *granted,
            Use::TakeAny { granted, .. } => granted.is_some(),
        }
    }

    /// The call alone, with the default in place of what it gave.
    pub(crate) fn without_answer(&self) -> Use {
        match self.clone() {
            Use::Get(_) => Use::Get(None),
            Use::Take { amount, limit, .. } => Use::Take { amount, limit, granted: false },
            Use::Used(_) => Use::Used(0),
            Use::TakeAny { count, capacity, .. } => Use::TakeAny { count, capacity, granted: None },
            Use::TakeThese { items, .. } => Use::TakeThese { items, granted: false },
            Use::Taken(_) => Use::Taken(0),
            write @ (Use::Set(_) | Use::Lifetime(_) | Use::GiveBack(_) | Use::PutBack(_)) => write,
        }
    }

    /// How many bytes it takes.
    pub fn size(&self) -> usize {
        let held = match self {
            Use::Get(Some(value)) | Use::Set(Some(value)) => value.len(),
            Use::TakeAny { granted: Some(items), .. } | Use::TakeThese { items, .. } | Use::PutBack(items) => {
                size_of_val(&items[..])
            }
            _ => 0,
        };
        size_of::<Use>() + held
    }
}

impl Transcript {
    pub fn record(
        (input, answer): (&[u8], &[u8]),
        access: &mut dyn Access,
        handler: impl FnOnce(&mut dyn Access) -> Outcome,
    ) -> Transcript {
        let mut recorder = Recorder { access, uses: vec![] };
        let outcome = handler(&mut recorder);
        Transcript { uses: recorder.uses, outcome, input: input.to_vec().into(), answer: answer.to_vec().into() }
    }

    pub fn keeps_writes(&self) -> bool {
        self.outcome.as_ref().err().is_none_or(|failure| failure.keeps_writes())
    }
}

struct Recorder<'a> {
    access: &'a mut dyn Access,
    uses: Vec<(Bytes, Use)>,
}

impl Recorder<'_> {
    fn note(&mut self, key: &[u8], used: Use) {
        self.uses.push((Bytes::copy_from_slice(key), used));
    }
}

impl Access for Recorder<'_> {
    fn has_workers(&self) -> bool {
        self.access.has_workers()
    }

    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        let value = self.access.get(key);
        self.note(key, Use::Get(value.clone()));
        value
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.access.set(key, value);
        self.note(key, Use::Set(value.map(Bytes::copy_from_slice)));
    }

    /// The row's value says all that a checker needs.
    fn give_lifetime(&mut self, key: &[u8], seconds: u32) {
        self.access.give_lifetime(key, seconds);
    }

    fn take(&mut self, key: &[u8], amount: i64, limit: i64) -> bool {
        let granted = self.access.take(key, amount, limit);
        self.note(key, Use::Take { amount, limit, granted });
        granted
    }

    fn give_back(&mut self, key: &[u8], amount: i64) {
        self.access.give_back(key, amount);
        self.note(key, Use::GiveBack(amount));
    }

    fn used(&mut self, key: &[u8]) -> i64 {
        let used = self.access.used(key);
        self.note(key, Use::Used(used));
        used
    }

    fn take_any(&mut self, key: &[u8], count: usize, capacity: u32) -> Option<Vec<u32>> {
        let granted = self.access.take_any(key, count, capacity);
        self.note(key, Use::TakeAny { count, capacity, granted: granted.clone() });
        granted
    }

    fn take_these(&mut self, key: &[u8], items: &[u32]) -> bool {
        let granted = self.access.take_these(key, items);
        self.note(key, Use::TakeThese { items: items.into(), granted });
        granted
    }

    fn put_back(&mut self, key: &[u8], items: &[u32]) {
        self.access.put_back(key, items);
        self.note(key, Use::PutBack(items.into()));
    }

    fn taken(&mut self, key: &[u8]) -> u64 {
        let taken = self.access.taken(key);
        self.note(key, Use::Taken(taken));
        taken
    }

    fn refuse(&mut self, refusal: Refusal) {
        self.access.refuse(refusal);
    }
}
