//! A client that knows only the documented JSON, so that a change to Skylark's own types cannot hide from it.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering},
};

use reqwest::{ClientBuilder, Method, RequestBuilder, Version, header::HeaderMap};
use serde_json::{Value, json};
use tidewater::ClusterInfo;

use super::{PATIENCE, eventually};

/// It takes the ingresses in turn.
pub struct Api {
    http: reqwest::Client,
    info: ClusterInfo,
    turn: AtomicUsize,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub version: Version,
    pub headers: HeaderMap,
    pub text: String,
}

impl Api {
    pub fn new(info: &ClusterInfo) -> Api {
        Api::with(info, ClientBuilder::new())
    }

    pub fn http2(info: &ClusterInfo) -> Api {
        Api::with(info, ClientBuilder::new().http2_prior_knowledge())
    }

    fn with(info: &ClusterInfo, builder: ClientBuilder) -> Api {
        Api { http: builder.no_proxy().timeout(PATIENCE).build().unwrap(), info: info.clone(), turn: 0.into() }
    }

    pub fn without_token(&self, method: Method, path: &str) -> RequestBuilder {
        let ingress = &self.info.ingress[self.turn.fetch_add(1, Ordering::Relaxed) % self.info.ingress.len()];
        self.http.request(method, format!("{ingress}{path}"))
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.without_token(method, path).bearer_auth(&self.info.token)
    }

    pub async fn get(&self, path: &str) -> Reply {
        Reply::to(self.request(Method::GET, path)).await
    }

    pub async fn put(&self, path: &str, body: &Value) -> Reply {
        Reply::to(self.request(Method::PUT, path).json(body)).await
    }

    /// Puts something such as `flights/f1` on sale.
    pub async fn stock(&self, what: &str, capacity: u64, price: u64) {
        self.put(&format!("/v1/{what}"), &json!({"capacity": capacity, "price": price})).await.json(200);
    }

    pub async fn held(&self, what: &str) -> Value {
        self.get(&format!("/v1/{what}")).await.json(200)["held"].take()
    }

    pub async fn points(&self, traveler: &str) -> Value {
        self.get(&format!("/v1/travelers/{traveler}")).await.json(200)["points"].take()
    }

    /// Runs a checkout to its end.
    pub async fn checkout(&self, id: &str, order: &Value) -> Value {
        self.put(&format!("/v1/checkouts/{id}"), order).await.json(200)
    }

    pub async fn begin_checkout(&self, id: &str, order: &Value) -> Reply {
        let request = self.request(Method::PUT, &format!("/v1/checkouts/{id}"));
        Reply::to(request.header("prefer", "respond-async").json(order)).await
    }

    /// Polls a checkout until it has ended.
    pub async fn outcome(&self, id: &str) -> Value {
        let path = format!("/v1/checkouts/{id}");
        let ended = async || Some(self.get(&path).await.json(200)).filter(|reply| reply["status"] != "running");
        eventually("the checkout ends", ended).await
    }

    /// A service's records by checkout, without that field.
    pub async fn records(&self, service: &str) -> BTreeMap<String, Value> {
        let reply = self.get(&format!("/v1/records/{service}")).await;
        let mut lines: Vec<Value> = reply.text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!((reply.status, lines.pop()), (200, Some(json!({"end": true}))));
        let mut records = BTreeMap::new();
        for mut line in lines {
            let checkout = line.as_object_mut().unwrap().remove("checkout").unwrap();
            assert_eq!(records.insert(checkout.as_str().unwrap().into(), line), None, "{checkout} is listed twice");
        }
        records
    }
}

impl Reply {
    /// Sends a request, and again for as long as the answer is the retryable error.
    pub async fn to(request: RequestBuilder) -> Reply {
        eventually("a request has a final answer", async || {
            let reply = Reply::first_to(request.try_clone().unwrap()).await;
            if reply.status != 503 {
                return Some(reply);
            }
            reply.assert_problem(503);
            assert!(reply.headers.contains_key("retry-after"));
            None
        })
        .await
    }

    async fn first_to(request: RequestBuilder) -> Reply {
        let response = request.send().await.unwrap();
        let (status, version, headers) = (response.status().as_u16(), response.version(), response.headers().clone());
        Reply { status, version, headers, text: response.text().await.unwrap() }
    }

    #[track_caller]
    pub fn json(&self, status: u16) -> Value {
        self.parse(status, "application/json")
    }

    #[track_caller]
    pub fn assert_problem(&self, status: u16) {
        assert_eq!(self.parse(status, "application/problem+json")["status"], status);
    }

    #[track_caller]
    fn parse(&self, status: u16, content_type: &str) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        assert_eq!(self.headers["content-type"], content_type);
        serde_json::from_str(&self.text).unwrap()
    }
}
