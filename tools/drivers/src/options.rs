//! What the drivers' command lines share.

use std::{path::Path, time::Duration};

use anyhow::Context;
use serde::Serialize;

pub fn rate(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|rate| (1.0..=1e7).contains(rate)).ok_or("give 1 to 10000000 checkouts a second")
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give 0 to 86400 seconds")
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1")
}

pub fn run_name(text: &str) -> Result<String, &'static str> {
    // A card's name starts with the run's, and these two have a meaning there.
    let is_reserved = ["fraud", "decline"].contains(&text);
    let is_plain = (1..=16).contains(&text.len()) && text.chars().all(|letter| letter.is_ascii_alphanumeric());
    (is_plain && !is_reserved).then(|| text.into()).ok_or("give 1 to 16 letters and digits, not `fraud` or `decline`")
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    std::fs::write(path, serde_json::to_vec(value)?).with_context(|| format!("cannot write {}", path.display()))
}
