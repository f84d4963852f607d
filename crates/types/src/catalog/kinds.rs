//! The kind of each step, which a shard asks for dozens of times in a run.
//!
//! A handler's id is a hash already, so its low bits index a small table with linear probing.

use super::StepKind;
use crate::HandlerId;

/// At most a quarter full. Its length is zero or a power of two.
#[derive(Clone, Debug, Default)]
pub(super) struct Kinds {
    slots: Vec<Option<(HandlerId, StepKind)>>,
    count: usize,
}

impl Kinds {
    #[inline]
    pub fn get(&self, id: HandlerId) -> Option<StepKind> {
        Some(self.slots.get(self.slot_of(id))?.as_ref()?.1)
    }

    pub fn set(&mut self, id: HandlerId, kind: StepKind) {
        self.count += usize::from(self.get(id).is_none());
        let mut entries = vec![(id, kind)];
        if 4 * self.count > self.slots.len() {
            let smaller = std::mem::replace(&mut self.slots, vec![None; (4 * self.count).next_power_of_two()]);
            entries.extend(smaller.into_iter().flatten());
        }
        for (id, kind) in entries {
            let slot = self.slot_of(id);
            self.slots[slot] = Some((id, kind));
        }
    }

    /// The slot that has the id, or the free one that would get it.
    #[inline]
    fn slot_of(&self, id: HandlerId) -> usize {
        let mask = self.slots.len().wrapping_sub(1);
        let mut slot = id.0 as usize & mask;
        while matches!(self.slots.get(slot), Some(Some((other, _))) if *other != id) {
            slot = (slot + 1) & mask;
        }
        slot
    }
}

/// It follows from the catalog's declarations, which are compared.
impl PartialEq for Kinds {
    fn eq(&self, _: &Kinds) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_with_the_same_low_bits_keep_their_own_kinds_as_the_table_grows() {
        let (mut kinds, id) = (Kinds::default(), |number: u32| HandlerId(number << 20 | 0xf_ffff));
        let kind = |number| [StepKind::Handler, StepKind::Workflow, StepKind::AtMostOnce][number as usize % 3];
        for number in 0..100 {
            assert_eq!(kinds.get(id(number)), None);
            kinds.set(id(number), StepKind::Idempotent);
            kinds.set(id(number), kind(number));
            assert!((0..=number).all(|earlier| kinds.get(id(earlier)) == Some(kind(earlier))));
        }
    }
}
