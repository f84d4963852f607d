//! What a benchmark found.

use std::{fmt, path::PathBuf};

use serde::Serialize;

use super::faults::Cost;
use crate::{crash::Crash, load::Report};

#[derive(Serialize)]
pub struct Results {
    pub cores: usize,
    pub rate: f64,
    pub seconds: f64,
    /// Where the nodes' data folders were.
    pub scratch: PathBuf,
    pub figures: Vec<Figure>,
    pub runs: Vec<Measured>,
    pub faults: Vec<Cost>,
}

#[derive(Serialize)]
pub struct Measured {
    pub name: String,
    /// What `up` was given.
    pub arguments: Vec<String>,
    pub report: Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub crash: Option<Crash>,
}

#[derive(Serialize)]
pub struct Figure {
    pub name: String,
    /// `None` if it fell on a miss, or never happened.
    pub value: Option<f64>,
    pub unit: &'static str,
    pub limit: Limit,
    /// `None` without a limit.
    pub met: Option<bool>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    Under(f64),
    AtMost(f64),
    AtLeast(f64),
    /// The figure is there for comparison.
    None,
}

impl Results {
    pub fn add(&mut self, name: impl Into<String>, value: impl Into<Option<f64>>, unit: &'static str, limit: Limit) {
        let value = value.into();
        let met = match limit {
            Limit::Under(limit) => Some(value.is_some_and(|value| value < limit)),
            Limit::AtMost(limit) => Some(value.is_some_and(|value| value <= limit)),
            Limit::AtLeast(limit) => Some(value.is_some_and(|value| value >= limit)),
            Limit::None => None,
        };
        self.figures.push(Figure { name: name.into(), value, unit, limit, met });
    }
}

/// As Markdown.
impl fmt::Display for Results {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Results { cores, rate, seconds, scratch, .. } = self;
        writeln!(out, "{rate} checkouts a second for {seconds} s on {cores} cores, data in {}.\n", scratch.display())?;
        writeln!(out, "| {:<72} | {:>12} | {:<14} | {:<6} |", "figure", "measured", "must reach", "")?;
        writeln!(out, "|{:-<74}|{:-<13}:|{:-<16}|{:-<8}|", "", "", "", "")?;
        for Figure { name, value, unit, limit, met } in &self.figures {
            let digits = |value: f64| if value.fract() == 0.0 || value >= 100.0 { 0 } else { 2 };
            let value = value.map_or("miss".into(), |value| format!("{value:.*} {unit}", digits(value)));
            let limit = match limit {
                Limit::Under(limit) => format!("under {limit}"),
                Limit::AtMost(limit) => format!("at most {limit}"),
                Limit::AtLeast(limit) => format!("at least {limit}"),
                Limit::None => String::new(),
            };
            let met = met.map_or("", |met| if met { "met" } else { "MISSED" });
            writeln!(out, "| {name:<72} | {value:>12} | {limit:<14} | {met:<6} |")?;
        }
        Ok(())
    }
}
