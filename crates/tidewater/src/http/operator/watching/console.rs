//! The web console's files, built into the program.
//!
//! They hold nothing about the cluster, so anyone may fetch them. The page asks for the operator's token, and sends it
//! with each request for data.

use axum::{Router, http::header, response::Redirect, routing::get};

use crate::http::Ingress;

/// Names of workflows come from clients, so even a slip in the page must not be able to run or fetch anything foreign.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! built_in {
    ($name:literal, $kind:expr) => {
        (concat!("/console/", $name), $kind, include_str!(concat!("../../../../console/", $name)))
    };
}

const FILES: &[(&str, &str, &str)] = &[
    ("/console/", "text/html; charset=utf-8", include_str!("../../../../console/index.html")),
    built_in!("console.css", "text/css; charset=utf-8"),
    built_in!("alerts.js", SCRIPT),
    built_in!("api.js", SCRIPT),
    built_in!("app.js", SCRIPT),
    built_in!("confirm.js", SCRIPT),
    built_in!("draw.js", SCRIPT),
    built_in!("feed.js", SCRIPT),
    built_in!("morph.js", SCRIPT),
    built_in!("parts.js", SCRIPT),
    built_in!("rates.js", SCRIPT),
    built_in!("recovery.js", SCRIPT),
    built_in!("timeline.js", SCRIPT),
    built_in!("traffic.js", SCRIPT),
    built_in!("pages/cluster.js", SCRIPT),
    built_in!("pages/incidents.js", SCRIPT),
    built_in!("pages/orders.js", SCRIPT),
    built_in!("pages/overview.js", SCRIPT),
    built_in!("pages/repairs.js", SCRIPT),
    built_in!("pages/run.js", SCRIPT),
    built_in!("pages/runs.js", SCRIPT),
    built_in!("pages/schedules.js", SCRIPT),
    built_in!("pages/services.js", SCRIPT),
];

/// Every address is relative, since a proxy may serve the cluster under a path prefix.
pub fn routes() -> Router<Ingress> {
    let router = Router::new().route("/console", get(async || Redirect::temporary("console/")));
    FILES.iter().fold(router, |router, &(path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}
