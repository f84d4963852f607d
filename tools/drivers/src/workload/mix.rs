//! What the orders of a run look like.

use serde::{Deserialize, Serialize};

use crate::options::share;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Mix {
    /// Travelers to draw from
    #[arg(long, default_value_t = Mix::default().travelers, value_parser = clap::value_parser!(u32).range(1..))]
    pub travelers: u32,
    /// The exponent of the travelers' Zipf curve
    #[arg(long, default_value_t = Mix::default().traveler_skew, value_parser = share)]
    pub traveler_skew: f64,
    /// The same for flights, hotels and car depots. At 1, the first hotel has an eighth of all checkouts
    #[arg(long, default_value_t = Mix::default().item_skew, value_parser = share)]
    pub item_skew: f64,
    /// The share of checkouts on one flight of seat-hold/0. The rest follow the Zipf curve
    #[arg(long, default_value_t = Mix::default().hot_share, value_parser = share)]
    pub hot_share: f64,
    /// Book the same hotel in every checkout
    #[arg(long)]
    pub shared_hotel: bool,
    /// The share of checkouts whose card is declined, so that they give back all they took. With --sell-out, 0.1
    #[arg(long, default_value_t = Mix::default().declined_share, value_parser = share)]
    #[arg(default_value_ifs = [("sell_out", "true", "0.1"), ("gentle", "true", "0")])]
    pub declined_share: f64,
    /// The share of checkouts that court other failures: fraud, named seats, items that run out, too many points
    #[arg(long, default_value_t = Mix::default().trouble_share, value_parser = share)]
    pub trouble_share: f64,
    /// Give every flight, hotel and car depot a life-size capacity, so that the popular ones run out and stay out
    #[arg(long)]
    pub scarce: bool,
    /// Keep stock at its end for the whole run: small flights, hotels and car depots sell out, and others follow
    #[arg(long, conflicts_with_all = ["scarce", "shared_hotel", "item_skew", "gentle"])]
    pub sell_out: bool,
    /// Let checkout ids count upward, which spares the store most of its lookups. By default they are random
    #[arg(long, default_value_if("gentle", "true", "true"))]
    pub ascending_ids: bool,
    /// The traffic of the fault tests: the hot share is spread over its shard's flights, one checkout in twenty takes
    /// points, ids ascend, and each client asks once, at the ingress that leads its checkout
    #[arg(long)]
    pub gentle: bool,
}

impl Default for Mix {
    fn default() -> Mix {
        Mix {
            travelers: 4_000_000,
            traveler_skew: 0.7,
            item_skew: 1.0,
            hot_share: 0.2,
            shared_hotel: false,
            declined_share: 0.03,
            trouble_share: 0.02,
            scarce: false,
            sell_out: false,
            ascending_ids: false,
            gentle: false,
        }
    }
}

impl Mix {
    /// As `--sell-out` gives.
    pub fn selling_out() -> Mix {
        Mix { sell_out: true, declined_share: 0.1, ..Mix::default() }
    }

    /// As `--gentle` gives.
    pub fn gentle() -> Mix {
        Mix { gentle: true, ascending_ids: true, declined_share: 0.0, ..Mix::default() }
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn the_command_line_gives_the_mixes_that_the_benchmark_uses() {
        let parse = |flag: Option<&str>| {
            let command = Mix::augment_args(Command::new("load")).no_binary_name(true);
            Mix::from_arg_matches(&command.get_matches_from(flag)).unwrap()
        };
        assert_eq!(parse(None), Mix::default());
        assert_eq!(parse(Some("--sell-out")), Mix::selling_out());
        assert_eq!(parse(Some("--gentle")), Mix::gentle());
    }
}
