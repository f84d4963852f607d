//! Cross-origin resource sharing (CORS): which web pages a browser lets call an ingress.

use std::{str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};
use tower_http::cors::{AllowHeaders, AllowMethods, AllowOrigin, Any, CorsLayer};
use url::{Position, Url};

const ANY: &str = "*";
const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(600);

/// The origin of a web page as a browser spells it, such as `https://shop.example`, or `*` for all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Origin(String);

impl FromStr for Origin {
    type Err = String;

    fn from_str(text: &str) -> Result<Origin, String> {
        let is_origin = |url: &Url| {
            url.host_str().is_some_and(|host| !host.contains(['*', ',']))
                && url[Position::BeforeUsername..Position::BeforeHost].is_empty()
                && matches!(&url[Position::BeforePath..], "" | "/")
        };
        match Url::parse(text) {
            _ if text == ANY => Ok(Origin(ANY.into())),
            Ok(url) if is_origin(&url) => Ok(Origin(url[..Position::BeforePath].into())),
            _ => Err(format!(
                "`{text}` is not an origin; give a scheme and one host with no path, such as `https://shop.example`, or `*` alone"
            )),
        }
    }
}

impl TryFrom<String> for Origin {
    type Error = String;

    fn try_from(text: String) -> Result<Origin, String> {
        text.parse()
    }
}

/// Cookies are never allowed, so a page can do only what its bearer token lets it.
pub fn layer(origins: &[Origin]) -> Option<CorsLayer> {
    let allowed = match origins {
        [] => return None,
        _ if origins.iter().any(|origin| origin.0 == ANY) => AllowOrigin::any(),
        _ => AllowOrigin::list(origins.iter().map(|origin| origin.0.parse().expect("a URL is printable ASCII"))),
    };
    let layer = CorsLayer::new().allow_origin(allowed).expose_headers(Any).max_age(PREFLIGHT_LIFETIME);
    // A wildcard would not cover `Authorization`.
    Some(layer.allow_methods(AllowMethods::mirror_request()).allow_headers(AllowHeaders::mirror_request()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_spelt_as_a_browser_sends_it_or_is_refused() {
        for (typed, sent) in [
            ("https://Shop.Example:443/", "https://shop.example"),
            (" http://localhost:3000", "http://localhost:3000"),
            ("capacitor://localhost", "capacitor://localhost"),
            ("*", "*"),
        ] {
            assert_eq!(typed.parse(), Ok(Origin(sent.into())));
        }
        for typed in
            ["", "null", "a.example", "localhost:3000", "https://*.example", "https://a.example/b", "http://u@a"]
        {
            assert!(typed.parse::<Origin>().is_err(), "{typed}");
        }
    }
}
