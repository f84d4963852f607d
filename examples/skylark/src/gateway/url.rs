//! Where the gateway is.

use std::{fmt, str::FromStr};

use tidewater::http::BaseUrl;

/// `http://HOST[:PORT][/PREFIX]`. The TypeScript worker's client has no TLS, so no other takes `https` either.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewayUrl(pub(super) BaseUrl);

impl FromStr for GatewayUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<GatewayUrl, Self::Err> {
        let url = text.parse().ok().filter(|url: &BaseUrl| !url.is_https());
        url.map(GatewayUrl).ok_or("write the gateway's address as http://HOST:PORT, with a path if it has one")
    }
}

impl fmt::Display for GatewayUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_the_client_cannot_speak_to_is_refused() {
        for text in
            ["", "localhost:9000", "https://pay", "http://pay:99999", "http://me@pay", "http://:1", "http://p?q"]
        {
            assert!(text.parse::<GatewayUrl>().is_err(), "{text}");
        }
    }
}
