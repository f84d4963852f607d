//! Ruling runs out of a lookup, by their filters alone.
//!
//! Most lookups are of absent keys, and must ask every run. A screen lists the filters that cover one family's keys side by
//! side, so that asking a run takes no comparison of keys, and the cache misses of all the runs overlap.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use smallvec::SmallVec;
use tidewater_protocol::{Family, prefetch};

use super::{
    block::abbreviated,
    run::Run,
    table::{FilterSlot, Probe},
};

/// A lookup in any further family asks each run the slow way.
const MOST_SCREENS: usize = 32;

/// The screens of one stack of runs. Each is made at its family's first lookup.
#[derive(Default)]
pub struct Screens([OnceLock<Box<Screen>>; MOST_SCREENS]);

struct Screen {
    family: Box<[u8]>,
    /// For each run, oldest first, its part of the next two. It is empty for a run that cannot be screened.
    runs: Vec<Range<usize>>,
    /// The bytes after the family's name in the key with which each section begins. A run's first is not used.
    fences: Vec<u64>,
    filters: Vec<Arc<FilterSlot>>,
}

impl Screens {
    /// The runs that may have an entry for the key, newest first. It must be given the same runs each time.
    pub fn pass<'a>(&'a self, runs: &'a [Arc<Run>], probe: Probe<'a>) -> impl Iterator<Item = &'a Arc<Run>> {
        let Family { name, hash } = Family::of(probe.key);
        let slots = (0..MOST_SCREENS).map(|step| &self.0[(hash as usize % MOST_SCREENS + step) % MOST_SCREENS]);
        let screen =
            slots.map(|slot| slot.get_or_init(|| Screen::new(name, runs).into())).find(|it| *it.family == *name);
        let mut lines = SmallVec::<[_; 64]>::new();
        if let Some(screen) = screen {
            let start = start_of(&probe.key[name.len()..]);
            let line = |sections: &Range<usize>| Some(probe.line_in(screen.filter_for(start, sections)?.get()?));
            lines.extend(screen.runs.iter().map(|sections| line(sections).inspect(|line| prefetch(*line))));
        }
        let may_have = move |number: usize| lines.get(number).copied().flatten().is_none_or(|it| probe.may_be_in(it));
        runs.iter().enumerate().rev().filter_map(move |(number, run)| may_have(number).then_some(run))
    }
}

fn start_of(after_name: &[u8]) -> u64 {
    u64::from_be_bytes(abbreviated(after_name))
}

impl Screen {
    fn new(family: &[u8], runs: &[Arc<Run>]) -> Screen {
        let mut screen = Screen { family: family.into(), runs: vec![], fences: vec![], filters: vec![] };
        for run in runs {
            let first = screen.filters.len();
            for (fence, filter) in run.sections_with(family) {
                screen.fences.push(fence.strip_prefix(family).map_or(0, start_of));
                screen.filters.push(filter.clone());
            }
            screen.runs.push(first..screen.filters.len());
        }
        screen
    }

    /// `None` if the start of the key does not tell which section would have it.
    #[inline]
    fn filter_for(&self, start: u64, sections: &Range<usize>) -> Option<&FilterSlot> {
        let (_, later) = self.fences[sections.clone()].split_first()?;
        let passed = later.partition_point(|&fence| fence < start);
        (later.get(passed) != Some(&start)).then(|| &*self.filters[sections.start + passed])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewater_protocol::ShardId;

    use super::*;
    use crate::store::{
        block::Entry,
        memory::TableMemory,
        run::newest_entry,
        table::{Purpose, TableFolder, TableWriter},
    };

    /// Of three families. In one the keys begin alike, and in one they are shorter than a fence.
    fn key(row: u32) -> Vec<u8> {
        let random = xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes());
        match row % 3 {
            0 => format!("beds\0{random:x}"),
            1 => format!("rooms\0the-same-start-{random:x}"),
            _ => format!("seats\x01{row}"),
        }
        .into_bytes()
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn a_screen_passes_each_run_that_has_a_key_and_few_others_wherever_tables_and_sections_end() {
        let place = tempfile::tempdir().unwrap();
        let folder = TableFolder::new(place.path().into(), ShardId(1), 0, Arc::new(TableMemory::new(0)));
        let table = |keys: &[Vec<u8>]| {
            let mut writer = TableWriter::create(&folder, Purpose::Checkpoint).unwrap();
            keys.iter().for_each(|key| writer.add(Entry { key, value: Some(&[0; 400]) }).unwrap());
            writer.finish(&folder).unwrap()
        };
        let runs = [(0..40_000, 9_000), (40_000..40_003, 1), (40_003..42_000, 500)].map(|(rows, in_a_table)| {
            let keys = Vec::from_iter(BTreeSet::from_iter(rows.map(key)));
            Arc::new(Run::new(keys.chunks(in_a_table).map(table).collect(), true))
        });
        let screens = Screens::default();
        for key in (0..42_000).chain(0..42_000).map(key) {
            let probe = Probe::new(&key);
            assert!(newest_entry(screens.pass(&runs, probe), probe).unwrap().is_some(), "{key:?}");
        }
        let absent = (42_000..48_000).filter(|row| row % 3 != 1).map(key);
        let passed: usize = absent.map(|key| screens.pass(&runs, Probe::new(&key)).count()).sum();
        assert!(passed < 100, "{passed} runs were asked for 4,000 absent keys");
    }
}
