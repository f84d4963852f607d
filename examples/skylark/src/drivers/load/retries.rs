//! What a client does when it is refused, or hears nothing.

use std::time::Duration;

use crate::drivers::{client::TIMEOUT, options};

/// What every 503 asks for.
pub const AFTER_REFUSAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Retries {
    /// Seconds after which a client stops waiting for an answer
    #[arg(long, default_value = "20", value_parser = options::seconds)]
    pub timeout: Duration,
    /// How often a client sends its checkout: again at once after a timeout, and a second after a 503
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub attempts: u8,
}

impl Retries {
    pub const NONE: Retries = Retries { timeout: TIMEOUT, attempts: 1 };
    /// Clients that make an overload worse.
    pub const IMPATIENT: Retries = Retries { timeout: Duration::from_secs(2), attempts: 3 };
}
