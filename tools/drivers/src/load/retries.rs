//! What a client does when it is refused, or hears nothing.

use std::time::Duration;

use crate::{client::TIMEOUT, options};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Retries {
    /// Seconds after which a client stops waiting for an answer
    #[arg(long, default_value = "20", value_parser = options::seconds)]
    pub timeout: Duration,
    /// How often a client sends its checkout: again at once after a timeout, and after a 503 when its `Retry-After` says
    #[arg(long, default_value = "1", value_name = "N|until-answered", value_parser = attempts)]
    pub attempts: u32,
}

fn attempts(text: &str) -> Result<u32, &'static str> {
    let number = if text == "until-answered" { Some(u32::MAX) } else { text.parse().ok() };
    number.filter(|&number| number > 0).ok_or("give a number from 1 up, or `until-answered`")
}

impl Retries {
    pub const NONE: Retries = Retries { timeout: TIMEOUT, attempts: 1 };
    /// Clients that make an overload worse.
    pub const IMPATIENT: Retries = Retries { timeout: Duration::from_secs(2), attempts: 3 };
}
