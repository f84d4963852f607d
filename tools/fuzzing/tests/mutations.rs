//! A short, seeded form of what `tools/fuzzing/libfuzzer/run` does at length.

use fastrand::Rng;
use tidewater_fuzzing::TARGETS;

const INPUTS: usize = 20_000;

fn mutate(input: &mut Vec<u8>, dice: &mut Rng) {
    let at = dice.usize(..input.len());
    match dice.u8(..6) {
        0 => input[at] = dice.u8(..),
        1 => input[at] ^= 1 << dice.u8(..8),
        2 => input.truncate(at + 1),
        3 => input.extend_from_within(at..),
        4 => input.insert(at, dice.u8(..)),
        // A huge number, where lengths and indexes are written seven bits to the byte.
        _ => drop(input.splice(at..=at, [vec![0xff; dice.usize(1..10)], vec![1]].concat())),
    }
}

#[test]
fn no_mutation_of_a_valid_input_panics_or_takes_much_memory() {
    // A panic in a spawned task would otherwise go unnoticed.
    std::panic::set_hook(Box::new(|panic| {
        std::io::Write::write_all(&mut std::io::stderr(), format!("{panic}\n").as_bytes()).ok();
        std::process::abort()
    }));
    for target in TARGETS {
        let (seeds, mut dice) = ((target.seeds)(), Rng::with_seed(1));
        assert!(seeds.len() > 10 && seeds.iter().all(|seed| target.feed(seed)), "{} has bad seeds", target.name);
        for _ in 0..INPUTS {
            let mut input = seeds[dice.usize(..seeds.len())].clone();
            (0..dice.u8(1..4)).for_each(|_| mutate(&mut input, &mut dice));
            target.feed(&input);
        }
    }
}
