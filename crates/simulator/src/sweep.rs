//! Many seeds, on all cores, from inside a test.

use std::{
    env,
    ops::Range,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    thread,
};

use crate::{Coverage, Narration, Workload, simulate};

/// A sweep stops early once this many seeds have failed.
const ENOUGH_FAILURES: usize = 10;

/// Simulates `seeds`, and panics with a command that replays a failure. Returns what they covered, unless the
/// environment chose other seeds.
///
/// | variable | meaning |
/// |---|---|
/// | `TIDEWATER_SEEDS` | one seed, or a range such as `0..2000` |
/// | `TIDEWATER_TRACE` | `events` or `messages`: print what happens; `digest`: print a hash of it |
/// | `TIDEWATER_THREADS` | how many seeds run at once; by default, one on each core |
pub fn sweep<W: Workload>(seeds: Range<u64>) -> Option<Coverage> {
    let chosen = env::var("TIDEWATER_SEEDS").ok().map_or(seeds.clone(), |text| parse_seeds(&text));
    let (next, failures) = (AtomicU64::new(chosen.start), AtomicUsize::new(0));
    let work = || {
        let (mut coverage, mut failed) = (Coverage::default(), vec![]);
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for seed in seeds.take_while(|seed| chosen.contains(seed) && failures.load(Relaxed) < ENOUGH_FAILURES) {
            let report = simulate::<W>(seed, narration());
            coverage.merge(&report.coverage);
            coverage.mark("seeds");
            if !report.violations.is_empty() {
                failures.fetch_add(1, Relaxed);
                report.violations.iter().for_each(|violation| println!("seed {seed}: {violation}"));
                failed.push(seed);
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
    assert!(failed.is_empty(), "seeds {failed:?} failed; replay the first with:\n  {}", replay_command(failed[0]));
    (chosen.start <= seeds.start && seeds.end <= chosen.end).then_some(coverage)
}

fn replay_command(seed: u64) -> String {
    let package = env::var("CARGO_PKG_NAME").unwrap_or_else(|_| "PACKAGE".into());
    let test = thread::current().name().unwrap_or_default().to_owned();
    format!(
        "TIDEWATER_SEEDS={seed} TIDEWATER_TRACE=events cargo test --all-features --package {package} -- --exact {test} --nocapture"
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
