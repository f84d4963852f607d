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
    /// After a 503 too, try again a second after the last attempt began, whatever `Retry-After` says
    #[arg(long)]
    pub ignore_retry_after: bool,
    /// Behave as the SDKs' clients do: leave an ingress that has been silent for about 100 ms, and avoid it until it answers
    #[arg(long)]
    pub leave_silent: bool,
}

fn attempts(text: &str) -> Result<u32, &'static str> {
    let number = if text == "until-answered" { Some(u32::MAX) } else { text.parse().ok() };
    number.filter(|&number| number > 0).ok_or("give a number from 1 up, or `until-answered`")
}

impl Retries {
    pub const NONE: Retries = Retries { timeout: TIMEOUT, attempts: 1, ignore_retry_after: false, leave_silent: false };
    /// Clients that make an overload worse. If they obeyed `Retry-After`, a cluster could put them off until after the run.
    pub const IMPATIENT: Retries =
        Retries { timeout: Duration::from_secs(2), attempts: 3, ignore_retry_after: true, ..Retries::NONE };
}
