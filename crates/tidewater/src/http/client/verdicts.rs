//! Decides which answers end a request.
//!
//! Only the cluster's own can. And a refusal speaks only of its own try: a token may have been revoked, or a workflow
//! withdrawn, since an earlier try acted.

use axum::http::{Method, Response};

use crate::http::clients_aim;

/// What a request may do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Read,
    Start,
    SignalWithStart,
    /// Any other change. It has an aim, which its refusal voids.
    Change,
    /// A wait for a run that this call has started.
    AwaitStarted,
}

impl Purpose {
    pub fn of(method: &Method) -> Purpose {
        if method == Method::GET { Purpose::Read } else { Purpose::Change }
    }

    /// Whether the cluster's refusal with this status shows that no try has changed anything.
    pub fn is_settled_by(self, status: u16, may_have_acted: bool) -> bool {
        match (self, status) {
            (Purpose::Read, _) => true,
            (Purpose::AwaitStarted, _) | (_, 500..) => false,
            (_, 409) | (Purpose::SignalWithStart, 422) | (Purpose::Change, 404 | 422) => true,
            _ => !may_have_acted,
        }
    }
}

pub fn is_from_cluster<Body>(response: &Response<Body>) -> bool {
    response.headers().contains_key(clients_aim::ANSWER_HEADER)
}

#[cfg(test)]
mod tests {
    use std::{
        collections::VecDeque,
        convert::Infallible,
        sync::{Arc, Mutex},
    };

    use axum::body::Body;
    use hyper::{server::conn::http2::Builder, service::service_fn};
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use tokio::net::TcpListener;

    use super::*;
    use crate::{HttpClient, HttpError, Workflow};

    #[derive(Clone, Copy)]
    enum Answer {
        Cluster(u16),
        Proxy(u16),
    }

    use Answer::{Cluster, Proxy};

    /// Runs a workflow through an ingress that gives these answers in turn.
    async fn run(answers: &[Answer]) -> Result<u32, HttpError> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (folder, url) = (tempfile::tempdir().unwrap(), format!("http://{}", listener.local_addr().unwrap()));
        let listed = serde_json::json!({"ingress": [url], "client_token": "t"});
        std::fs::write(folder.path().join("cluster.json"), listed.to_string()).unwrap();
        let answers = Arc::new(Mutex::new(VecDeque::from(answers.to_vec())));
        let answer = move |_| {
            let answer = answers.lock().unwrap().pop_front().unwrap();
            let (Cluster(status) | Proxy(status)) = answer;
            let body = match answer {
                Cluster(200) => r#"{"id": "1", "status": "succeeded", "output": 7, "rollbacks": 0}"#,
                Cluster(202) => r#"{"id": "1", "status": "running"}"#,
                _ => r#"{"detail": "no"}"#,
            };
            let mark = if let Cluster(_) = answer { clients_aim::ANSWER_HEADER } else { "via" };
            let response = Response::builder().status(status).header(mark, "1").header("retry-after", "0");
            async move { Ok::<_, Infallible>(response.body(Body::from(body)).unwrap()) }
        };
        tokio::spawn(async move {
            let stream = TokioIo::new(listener.accept().await.unwrap().0);
            Builder::new(TokioExecutor::new()).serve_connection(stream, service_fn(answer)).await
        });
        HttpClient::new(folder.path()).unwrap().run(&Workflow::<(), u32>::new("shop", "order"), "1", &()).await
    }

    #[tokio::test]
    async fn a_proxys_own_answer_is_no_verdict() {
        for status in [200, 302, 401, 404, 409, 429, 500] {
            assert_eq!(run(&[Proxy(status), Cluster(202), Proxy(status), Cluster(200)]).await, Ok(7));
        }
    }

    #[tokio::test]
    async fn a_refusal_after_a_try_that_may_have_started_the_run_leaves_the_outcome_unknown() {
        for earlier in [Proxy(502), Cluster(503), Cluster(202)] {
            for status in [400, 401, 404] {
                assert!(matches!(run(&[earlier, Cluster(status)]).await, Err(HttpError::Unavailable(_))));
            }
        }
    }

    #[tokio::test]
    async fn a_refusal_is_final_if_no_try_came_before_or_it_speaks_of_them_all() {
        assert!(matches!(run(&[Cluster(404)]).await, Err(HttpError::NotFound(_))));
        assert!(matches!(run(&[Proxy(502), Cluster(409)]).await, Err(HttpError::Conflict(_))));
    }
}
