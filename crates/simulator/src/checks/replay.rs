//! A service as plain as can be: one shard, and one action at a time, with no speculation, failure or escrow.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_protocol::{RowName, Use};

use super::{
    demand,
    evidence::{Act, Work},
};

#[derive(Default)]
pub(super) struct Replay<'a> {
    rows: BTreeMap<&'a Bytes, Row<'a>>,
    versions: BTreeMap<&'a Bytes, Vec<Version<'a>>>,
}

pub(super) struct Version<'a> {
    pub writer: &'a Act<'a>,
    pub value: Option<&'a Bytes>,
}

/// A key is a table's, a counter's or a pool's, so it uses one of these.
#[derive(Clone, Debug, Default)]
struct Row<'a> {
    value: Option<&'a Bytes>,
    used: i64,
    taken: BTreeSet<u32>,
}

impl<'a> Replay<'a> {
    /// Fails if the handler was told anything that it would not be told here.
    pub fn run(&mut self, act: &'a Act<'a>) -> Result<(), String> {
        let Some(transcript) = act.transcript() else { return Ok(()) };
        let mut changed = BTreeMap::new();
        for (key, used) in &transcript.uses {
            let row = changed.entry(key).or_insert_with(|| self.rows.get(key).cloned().unwrap_or_default());
            demand!(row.agrees_with(used), "{key:?} is {row:?}, yet it got {used:?}");
            row.apply(used);
        }
        if transcript.keeps_writes() && matches!(act.work, Work::Action(_)) {
            for (key, _) in transcript.uses.iter().filter(|(_, used)| matches!(used, Use::Set(_))) {
                self.versions.entry(key).or_default().push(Version { writer: act, value: changed[key].value });
            }
            self.rows.extend(changed);
        }
        Ok(())
    }

    /// Each row that the table ever had, with its versions from the oldest on.
    pub fn table(&self, name: &str) -> impl Iterator<Item = (RowName, &[Version<'a>])> {
        self.versions.iter().filter_map(move |(&row, versions)| {
            RowName::in_table(row).filter(|(table, _)| *table == name).map(|(_, row)| (row, &versions[..]))
        })
    }
}

impl<'a> Row<'a> {
    fn agrees_with(&self, used: &Use) -> bool {
        let are_free = |items: &[u32]| {
            items.iter().filter(|item| !self.taken.contains(item)).collect::<BTreeSet<_>>().len() == items.len()
        };
        match used {
            Use::Get(value) => value.as_ref() == self.value,
            Use::Take { amount, limit, granted } => *granted == (self.used + amount <= *limit),
            Use::Used(used) => *used == self.used,
            Use::TakeAny { count, capacity, granted: Some(items) } => {
                items.len() == *count && are_free(items) && items.iter().all(|item| (1..=*capacity).contains(item))
            }
            Use::TakeAny { count, capacity, granted: None } => {
                self.taken.iter().filter(|item| (1..=*capacity).contains(item)).count() + count > *capacity as usize
            }
            Use::TakeThese { items, granted } => *granted == are_free(items),
            Use::Taken(taken) => *taken == self.taken.len() as u64,
            Use::Set(_) | Use::Lifetime(_) | Use::GiveBack(_) | Use::PutBack(_) => true,
        }
    }

    fn apply(&mut self, used: &'a Use) {
        match used {
            Use::Set(value) => self.value = value.as_ref(),
            Use::Take { amount, granted: true, .. } => self.used += amount,
            Use::GiveBack(amount) => self.used -= amount,
            Use::TakeAny { granted: Some(items), .. } | Use::TakeThese { items, granted: true } => {
                self.taken.extend(items);
            }
            Use::PutBack(items) => self.taken.retain(|item| !items.contains(item)),
            _ => {}
        }
    }
}
