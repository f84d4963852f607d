//! Many seeds, on all cores, from inside a test.

use std::{
    env,
    ops::Range,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    thread,
};

use crate::{Coverage, Narration, Workload, simulate, simulate_with_workers};

/// A sweep stops early once this many seeds have failed.
const ENOUGH_FAILURES: usize = 10;
/// One seed in so many is run again with workers.
const SEEDS_FOR_EACH_WITH_WORKERS: u64 = 10;

/// Simulates `seeds`, and panics with a command that replays a failure. Returns what they covered, unless the
/// environment chose other seeds.
///
/// | variable | meaning |
/// |---|---|
/// | `TIDEWATER_SEEDS` | one seed, or a range such as `0..2000` |
/// | `TIDEWATER_TRACE` | `events` or `messages`: print what happens; `digest`: print a hash of it |
/// | `TIDEWATER_WORKERS` | `always` or `never`: whether each seed runs with workers; by default, one in ten runs both ways if the workload [allows it](Workload::RUNS_IN_WORKERS) |
/// | `TIDEWATER_THREADS` | how many seeds run at once; by default, one on each core |
pub fn sweep<W: Workload>(seeds: Range<u64>) -> Option<Coverage> {
    let chosen = env::var("TIDEWATER_SEEDS").ok().map_or(seeds.clone(), |text| parse_seeds(&text));
    let (next, failures) = (AtomicU64::new(chosen.start), AtomicUsize::new(0));
    let chosen_way = chosen_way();
    let ways = |seed| match chosen_way {
        None if W::RUNS_IN_WORKERS && seed % SEEDS_FOR_EACH_WITH_WORKERS == 0 => vec![(seed, false), (seed, true)],
        way => vec![(seed, W::RUNS_IN_WORKERS && way == Some(true))],
    };
    let work = || {
        let (mut coverage, mut failed) = (Coverage::default(), vec![]);
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let seeds = seeds.take_while(|seed| chosen.contains(seed) && failures.load(Relaxed) < ENOUGH_FAILURES);
        for (seed, has_workers) in seeds.flat_map(ways) {
            let report = if has_workers { simulate_with_workers::<W> } else { simulate::<W> }(seed, narration());
            coverage.merge(&report.coverage);
            coverage.mark(if has_workers { "seeds with workers" } else { "seeds" });
            if !report.violations.is_empty() {
                failures.fetch_add(1, Relaxed);
                report.violations.iter().for_each(|violation| println!("seed {seed}: {violation}"));
                failed.push((seed, has_workers));
            }
        }
        (coverage, failed)
    };

    let (mut coverage, mut failed) = (Coverage::default(), vec![]);
    thread::scope(|scope| {
        for worker in (0..threads()).map(|_| scope.spawn(work)).collect::<Vec<_>>() {
            let (covered, found) = worker.join().expect("a checker panicked");
            coverage.merge(&covered);
            failed.extend(found);
        }
    });
    println!("{coverage}");
    failed.sort_unstable();
    let failed_seeds: Vec<u64> = failed.iter().map(|&(seed, _)| seed).collect();
    assert!(
        failed.is_empty(),
        "seeds {failed_seeds:?} failed; replay the first with:\n  {}",
        replay_command(failed[0])
    );
    (chosen_way != Some(true) && chosen.start <= seeds.start && seeds.end <= chosen.end).then_some(coverage)
}

/// Whether every seed is to run with workers, or none.
pub(crate) fn chosen_way() -> Option<bool> {
    env::var("TIDEWATER_WORKERS").ok().map(|text| match &*text {
        "always" => true,
        "never" => false,
        other => panic!("TIDEWATER_WORKERS is `always` or `never`, not `{other}`"),
    })
}

fn replay_command((seed, has_workers): (u64, bool)) -> String {
    let workers = if has_workers { "always" } else { "never" };
    let package = env::var("CARGO_PKG_NAME").unwrap_or_else(|_| "PACKAGE".into());
    let test = thread::current().name().unwrap_or_default().to_owned();
    format!(
        "TIDEWATER_SEEDS={seed} TIDEWATER_WORKERS={workers} TIDEWATER_TRACE=events cargo test --all-features --package {package} -- --exact {test} --nocapture"
    )
}

fn parse_seeds(text: &str) -> Range<u64> {
    let number = |text: &str| text.parse::<u64>().expect("TIDEWATER_SEEDS is a number, or a range such as 0..2000");
    text.split_once("..").map_or_else(|| number(text)..number(text) + 1, |(first, end)| number(first)..number(end))
}

fn threads() -> usize {
    match env::var("TIDEWATER_THREADS") {
        Ok(text) => text.parse().expect("TIDEWATER_THREADS is a number"),
        Err(_) => thread::available_parallelism().map_or(1, usize::from),
    }
}

/// What `TIDEWATER_TRACE` asks for.
pub fn narration() -> Narration {
    match env::var("TIDEWATER_TRACE").as_deref() {
        Err(_) => Narration::Silent,
        Ok("digest") => Narration::Digest,
        Ok("events") => Narration::Events,
        Ok("messages") => Narration::Messages,
        Ok(other) => panic!("TIDEWATER_TRACE is `digest`, `events` or `messages`, not `{other}`"),
    }
}
