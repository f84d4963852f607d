//! Refusing query parameters that a route does not know. A filter that is ignored in silence gives a misleading answer.
//!
//! A route that has parameters reads them into a struct with `#[serde(deny_unknown_fields)]`. All others use this file.

use axum::{
    extract::{FromRequestParts, Query},
    http::request::Parts,
    middleware::{FromExtractorLayer, from_extractor},
};

use super::Problem;

/// An extractor that answers 400 if the request has any query parameter.
pub struct NoParameters;

impl NoParameters {
    /// The same check, for all the routes of a router.
    pub fn layer() -> FromExtractorLayer<NoParameters, ()> {
        from_extractor()
    }
}

impl<State: Send + Sync> FromRequestParts<State> for NoParameters {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, _: &State) -> Result<NoParameters, Problem> {
        let Query(parameters) = Query::<Vec<(String, String)>>::try_from_uri(&request.uri)?;
        match parameters.first() {
            None => Ok(NoParameters),
            Some((name, _)) => {
                Err(Problem::bad_request(format!("unknown query parameter `{name}`: this route has none")))
            }
        }
    }
}
