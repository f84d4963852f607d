//! Many seeds, on all cores, from inside a test.

use std::{
    env,
    ops::Range,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    thread,
};

use crate::{
    Coverage, Narration, Workload,
    run::{Mode, simulate_in},
};

/// A sweep stops early once this many seeds have failed.
const ENOUGH_FAILURES: usize = 10;
/// One seed in so many is run again with workers.
const SEEDS_FOR_EACH_WITH_WORKERS: u64 = 10;
/// Likewise logging once. It shares no factor with the other choices that go by a seed's number.
const SEEDS_FOR_EACH_LOGGED_ONCE: u64 = 7;

pub(crate) const WORKERS: &str = "TIDEWATER_WORKERS";
pub(crate) const LOG_ONCE: &str = "TIDEWATER_LOG_ONCE";

/// Simulates `seeds`, and panics with a command that replays a failure. Returns what they covered, unless the
/// environment chose other seeds.
///
/// | variable | meaning |
/// |---|---|
/// | `TIDEWATER_SEEDS` | one seed, or a range such as `0..2000` |
/// | `TIDEWATER_TRACE` | `events` or `messages`: print what happens; `digest`: print a hash of it |
/// | `TIDEWATER_WORKERS` | `always` or `never`: whether each seed runs with workers; by default, one in ten runs both ways if the workload [allows it](Workload::RUNS_IN_WORKERS) |
/// | `TIDEWATER_LOG_ONCE` | `always` or `never`: whether each seed logs its chains once; by default, one in seven runs both ways |
/// | `TIDEWATER_THREADS` | how many seeds run at once; by default, one on each core |
pub fn sweep<W: Workload>(seeds: Range<u64>) -> Option<Coverage> {
    let chosen = env::var("TIDEWATER_SEEDS").ok().map_or(seeds.clone(), |text| parse_seeds(&text));
    let (next, failures) = (AtomicU64::new(chosen.start), AtomicUsize::new(0));
    let work = || {
        let (mut coverage, mut failed) = (Coverage::default(), vec![]);
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let seeds = seeds.take_while(|seed| chosen.contains(seed) && failures.load(Relaxed) < ENOUGH_FAILURES);
        for (seed, mode) in seeds.flat_map(|seed| modes_of::<W>(seed).map(move |mode| (seed, mode))) {
            let report = simulate_in::<W>(mode, seed, narration());
            coverage.merge(&report.coverage);
            coverage.mark(match (mode.has_workers, mode.logs_once) {
                (false, false) => "seeds",
                (true, false) => "seeds with workers",
                (false, true) => "seeds logged once",
                (true, true) => "seeds logged once, with workers",
            });
            if !report.violations.is_empty() {
                failures.fetch_add(1, Relaxed);
                report.violations.iter().for_each(|violation| println!("seed {seed}: {violation}"));
                failed.push((seed, mode));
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
    let is_as_usual = choice_of(WORKERS) != Some(true) && (W::LOGS_ONCE || choice_of(LOG_ONCE) != Some(true));
    (is_as_usual && chosen.start <= seeds.start && seeds.end <= chosen.end).then_some(coverage)
}

fn modes_of<W: Workload>(seed: u64) -> impl Iterator<Item = Mode> {
    let ways = |choice: Option<bool>, share| match choice {
        None if seed.is_multiple_of(share) => vec![false, true],
        _ => vec![choice == Some(true)],
    };
    let workers = ways(if W::RUNS_IN_WORKERS { choice_of(WORKERS) } else { Some(false) }, SEEDS_FOR_EACH_WITH_WORKERS);
    let logging = ways(if W::LOGS_ONCE { Some(true) } else { choice_of(LOG_ONCE) }, SEEDS_FOR_EACH_LOGGED_ONCE);
    logging
        .into_iter()
        .flat_map(move |logs_once| workers.clone().into_iter().map(move |has_workers| Mode { has_workers, logs_once }))
}

/// Whether the variable asks for its mode in every seed, or in none.
pub(crate) fn choice_of(variable: &str) -> Option<bool> {
    env::var(variable).ok().map(|text| match &*text {
        "always" => true,
        "never" => false,
        other => panic!("{variable} is `always` or `never`, not `{other}`"),
    })
}

fn replay_command((seed, mode): (u64, Mode)) -> String {
    let [workers, log_once] = [mode.has_workers, mode.logs_once].map(|is_on| if is_on { "always" } else { "never" });
    let package = env::var("CARGO_PKG_NAME").unwrap_or_else(|_| "PACKAGE".into());
    let test = thread::current().name().unwrap_or_default().to_owned();
    format!(
        "TIDEWATER_SEEDS={seed} {WORKERS}={workers} {LOG_ONCE}={log_once} TIDEWATER_TRACE=events cargo test --all-features --package {package} -- --exact {test} --nocapture"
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
