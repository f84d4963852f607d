//! Where an external system is.

use std::{fmt, str::FromStr};

use hyper::Uri;

/// `http://HOST[:PORT][/PATH]`, or the same with `https`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BaseUrl {
    authority: String,
    /// Empty, or with a slash in front and none behind.
    path: String,
    pub(super) host: String,
    pub(super) port: u16,
    is_https: bool,
}

impl BaseUrl {
    /// Whether connections to it use TLS.
    pub fn is_https(&self) -> bool {
        self.is_https
    }

    pub(super) fn authority(&self) -> &str {
        &self.authority
    }

    pub(super) fn path(&self) -> &str {
        &self.path
    }
}

impl FromStr for BaseUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<BaseUrl, Self::Err> {
        const ADVICE: &str = "write the address as http://HOST:PORT or https://HOST:PORT, with a path if it has one";
        let url: Uri = text.parse().map_err(|_| ADVICE)?;
        let (is_https, usual_port) = match url.scheme_str() {
            Some("http") => (false, 80),
            Some("https") => (true, 443),
            _ => return Err(ADVICE),
        };
        let authority = url.authority().filter(|it| !it.host().is_empty() && url.query().is_none()).ok_or(ADVICE)?;
        let port = match authority.as_str().strip_prefix(authority.host()).ok_or(ADVICE)? {
            "" => usual_port,
            _ => authority.port_u16().ok_or(ADVICE)?,
        };
        Ok(BaseUrl {
            authority: authority.to_string(),
            path: url.path().trim_end_matches('/').into(),
            host: authority.host().trim_matches(['[', ']']).into(),
            port,
            is_https,
        })
    }
}

impl fmt::Display for BaseUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}://{}{}", if self.is_https { "https" } else { "http" }, self.authority, self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routes_go_under_the_path_of_the_url() {
        for (text, host, port, path) in [
            ("http://127.0.0.1:9000", "127.0.0.1", 9000, ""),
            ("http://localhost/", "localhost", 80, ""),
            ("https://localhost/", "localhost", 443, ""),
            ("http://[::1]:9000/pay/", "::1", 9000, "/pay"),
        ] {
            let url: BaseUrl = text.parse().unwrap();
            assert_eq!((&*url.host, url.port, url.path()), (host, port, path));
        }
    }

    #[test]
    fn what_the_client_cannot_speak_to_is_refused() {
        for text in ["", "localhost:9000", "ftp://pay", "http://pay:99999", "http://me@pay", "http://:1", "http://p?q"]
        {
            assert!(text.parse::<BaseUrl>().is_err(), "{text}");
        }
    }
}
