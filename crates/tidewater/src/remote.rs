//! Calls the operator's routes of a running cluster, from outside it.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use serde::{Serialize, de::DeserializeOwned};
use ureq::{
    Agent, http,
    tls::{PemItem, TlsConfig, parse_pem},
};

use crate::{
    Error,
    cluster::{Certificates, Folder, Plan, Secret},
    http::{
        clients_aim,
        reports::{ABOUT_TO_STOP, ClusterReport},
    },
};

/// How many ingresses are heard before a command takes a failure for the whole cluster's.
const OPINIONS: usize = 3;
/// An order needs a new aim whenever its run is replayed just before it arrives. A change of a schedule or of a
/// client's tokens needs one for each rival that comes first, and a script may make all the tokens that a cluster can have at once.
const MOST_AIMS: usize = 256;
/// A node that is stopping says so at once. Its peers report one that is slower than this.
const SAYS_IT_STOPS_WITHIN: Duration = Duration::from_secs(2);

type Answer = (http::StatusCode, Vec<u8>);

pub struct Remote {
    agent: Agent,
    /// This machine's own come first.
    ingresses: Vec<String>,
    /// Each request begins with the ingress that last answered, so that a frozen one costs only one timeout.
    preferred: AtomicUsize,
    token: String,
}

impl Remote {
    pub fn new(plan: &Plan, folder: &Folder) -> Result<Remote, Error> {
        Remote::with_secret(plan, &folder.certificates(), &folder.secret()?)
    }

    /// For a folder in which the plan and the secret have not been saved yet.
    pub fn with_secret(plan: &Plan, certificates: &Certificates, secret: &Secret) -> Result<Remote, Error> {
        let mut places: Vec<_> = plan.places.iter().collect();
        places.sort_by_key(|place| !plan.is_local(place));
        let answered_within = Duration::from_micros(plan.tuning.settings().request_timeout()) + Duration::from_secs(1);
        let config = Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_connect(Some(Duration::from_secs(1)))
            .timeout_global(Some(answered_within));
        let config = if plan.tls { config.tls_config(trusting(&certificates.authority()?)) } else { config };
        Ok(Remote {
            agent: config.build().into(),
            ingresses: places.iter().filter_map(|place| plan.ingress_url(place)).collect(),
            preferred: 0.into(),
            token: secret.operator_token(),
        })
    }

    /// One for each ingress, which asks no other.
    pub fn each_ingress(&self) -> impl Iterator<Item = Remote> {
        let alone = |url: &String| Remote {
            agent: self.agent.clone(),
            ingresses: vec![url.clone()],
            preferred: 0.into(),
            token: self.token.clone(),
        };
        self.ingresses.iter().map(alone)
    }

    /// A node that is cut off from its peers sees no leader for the coordinator. The other ingresses are then asked, and
    /// the one that sees the most leaders gets the later requests too.
    pub fn cluster_report(&self) -> Result<ClusterReport, Error> {
        const PATH: &str = "/v1/cluster";
        let leaders = |report: &ClusterReport| report.shards.iter().filter(|it| it.leader.is_some()).count();
        let mut best: ClusterReport = self.get(PATH)?;
        let asked = self.preferred.load(Relaxed);
        for (place, other) in self.each_ingress().enumerate().filter(|&(place, _)| place != asked).take(OPINIONS) {
            if best.shards.first().is_some_and(|coordinator| coordinator.leader.is_some()) {
                break;
            } else if let Some(better) = other.get(PATH).ok().filter(|report| leaders(report) > leaders(&best)) {
                best = better;
                self.preferred.store(place, Relaxed);
            }
        }
        Ok(best)
    }

    /// The ingress of a node that has been told to stop, by that node's own word. Its peers hear of it only with their next
    /// ping, and report any slowness of it instead.
    pub fn stopping_ingress(&self) -> Option<&str> {
        let is_stopping = |ingress: &str| {
            let request =
                self.agent.get(format!("{ingress}/readyz")).config().timeout_global(Some(SAYS_IT_STOPS_WITHIN));
            let answer = request.build().call().and_then(|mut it| it.body_mut().read_to_string());
            answer.is_ok_and(|it| it.contains(ABOUT_TO_STOP))
        };
        std::thread::scope(|scope| {
            let ask = |ingress| scope.spawn(move || is_stopping(ingress).then_some(ingress));
            let asked: Vec<_> = self.ingresses.iter().map(String::as_str).map(ask).collect();
            asked.into_iter().find_map(|it| it.join().expect("asking does not panic"))
        })
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(http::Method::GET, path, "")
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(http::Method::POST, path, "")
    }

    pub fn post_json<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        self.call(http::Method::POST, path, &serde_json::to_string(body).expect("an order is plain data"))
    }

    pub fn put_json<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        self.call(http::Method::PUT, path, &serde_json::to_string(body).expect("an order is plain data"))
    }

    pub fn put<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(http::Method::PUT, path, "")
    }

    pub fn delete<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(http::Method::DELETE, path, "")
    }

    pub fn get_bytes(&self, path: &str) -> Result<Vec<u8>, Error> {
        self.fetch(http::Method::GET, path, "")
    }

    fn call<T: DeserializeOwned>(&self, method: http::Method, path: &str, body: &str) -> Result<T, Error> {
        let answer = self.fetch(method, path, body)?;
        serde_json::from_slice(&answer).map_err(|error| Error::Unreachable(format!("{path}: {error}")))
    }

    /// Tries each ingress in turn, but stops once a few have been reached and could not say.
    fn fetch(&self, method: http::Method, path: &str, body: &str) -> Result<Vec<u8>, Error> {
        let (mut failure, mut opinions) = (String::new(), 0);
        let in_turn = self.ingresses.iter().enumerate().cycle().skip(self.preferred.load(Relaxed));
        for (place, ingress) in in_turn.take(self.ingresses.len()) {
            failure = match self.send(&method, &format!("{ingress}{path}"), body) {
                Ok((status, body)) if status.is_success() => {
                    self.preferred.store(place, Relaxed);
                    return Ok(body);
                }
                Ok((
                    http::StatusCode::BAD_REQUEST
                    | http::StatusCode::NOT_FOUND
                    | http::StatusCode::CONFLICT
                    | http::StatusCode::UNPROCESSABLE_ENTITY,
                    body,
                )) => {
                    let body = String::from_utf8_lossy(&body);
                    let problem: serde_json::Value = serde_json::from_str(&body).unwrap_or_default();
                    return Err(Error::Refused(problem["detail"].as_str().unwrap_or(&body).into()));
                }
                Ok((status, body)) => {
                    opinions += 1;
                    format!("{ingress}: {status} {}", String::from_utf8_lossy(&body))
                }
                Err(error) => format!("{ingress}: {error}"),
            };
            if opinions == OPINIONS {
                break;
            }
        }
        Err(Error::Unreachable(failure))
    }

    /// It fetches an order's aim itself, so that no try which it has given up can act after a refusal.
    fn send(&self, method: &http::Method, url: &str, body: &str) -> Result<Answer, ureq::Error> {
        let mut answer = self.exchange(method, url, body, http::HeaderValue::from_static(clients_aim::NO_AIM))?;
        for _ in 0..MOST_AIMS {
            let Some(aim) = clients_aim::demanded_by(answer.0, &answer.1) else { break };
            answer = self.exchange(method, url, body, aim)?;
        }
        Ok(answer)
    }

    fn exchange(
        &self,
        method: &http::Method,
        url: &str,
        body: &str,
        aim: http::HeaderValue,
    ) -> Result<Answer, ureq::Error> {
        let request = http::Request::builder().method(method).uri(url).header(clients_aim::HEADER, aim);
        let request = request.header(http::header::AUTHORIZATION, format!("Bearer {}", self.token));
        let mut response =
            self.agent.run(request.header(http::header::CONTENT_TYPE, "application/json").body(body)?)?;
        // A part of a backup is at least a row, however large.
        Ok((response.status(), response.body_mut().with_config().limit(u64::MAX).read_to_vec()?))
    }
}

fn trusting(authority: &str) -> TlsConfig {
    let roots = parse_pem(authority.as_bytes()).filter_map(|item| match item {
        Ok(PemItem::Certificate(root)) => Some(root),
        _ => None,
    });
    let provider = tidewater_node::cryptography();
    TlsConfig::builder().root_certs(roots.into()).unversioned_rustls_crypto_provider(provider).build()
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use super::*;

    #[test]
    fn an_order_is_sent_without_an_aim_and_then_with_the_one_that_it_is_given() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ingresses = vec![format!("http://{}", listener.local_addr().unwrap())];
        let ingress = std::thread::spawn(move || {
            [(428, r#"{"aim":"0a"}"#), (200, "null")].map(|(status, body)| {
                let (mut stream, _) = listener.accept().unwrap();
                let head = BufReader::new(&stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
                let aims: String = head.filter(|line| line.starts_with(clients_aim::HEADER)).collect();
                let length = body.len();
                write!(stream, "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}")
                    .unwrap();
                aims
            })
        });
        let agent = Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
        Remote { agent, ingresses, preferred: 0.into(), token: "".into() }.post::<()>("/kill").unwrap();
        assert_eq!(ingress.join().unwrap(), ["tidewater-aim: none", "tidewater-aim: 0a"]);
    }

    #[test]
    fn a_stopping_node_is_found_beside_one_that_is_only_not_ready() {
        let ingresses = ["it is catching up", ABOUT_TO_STOP].map(|why| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            std::thread::spawn(move || {
                let (mut stream, _) = listener.accept().unwrap();
                BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
                write!(stream, "HTTP/1.1 503 X\r\ncontent-length: {}\r\n\r\n{why}", why.len()).ok();
            });
            url
        });
        let agent = Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
        let remote = Remote { agent, ingresses: ingresses.to_vec(), preferred: 0.into(), token: "".into() };
        assert_eq!(remote.stopping_ingress(), Some(&*ingresses[1]));
    }

    #[test]
    fn an_answer_of_many_megabytes_is_read_whole() {
        const BYTES: usize = 11 << 20;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ingresses = vec![format!("http://{}", listener.local_addr().unwrap())];
        std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {BYTES}\r\n\r\n{}", "x".repeat(BYTES)).ok();
        });
        let remote = Remote {
            agent: Agent::config_builder().proxy(None).build().into(),
            ingresses,
            preferred: 0.into(),
            token: "".into(),
        };
        assert_eq!(remote.get_bytes("/part").unwrap().len(), BYTES);
    }
}
