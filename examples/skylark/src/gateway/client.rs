//! The payment step's calls to the gateway. A request that may have left is never sent again.

use std::{net::IpAddr, time::Duration};

use tidewater::{
    Outside, Unclear,
    http::{OutsideClient, OutsideRequest, StatusCode},
};

use super::{Charge, ChargeReply, ChargeStatus, GatewayUrl};

const CHARGE_TIME: Duration = Duration::from_secs(10);
/// Longer, so that a gateway too slow for a charge's answer still gets through in the end.
const RESOLVE_TIME: Duration = Duration::from_secs(30);
const ANSWER_BYTES: usize = 64 << 10;

pub struct GatewayClient(OutsideClient);

impl Outside<Charge, ChargeStatus> for GatewayClient {
    async fn call(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        let answer = self.0.post("/charges").within(CHARGE_TIME).send_json(&charge).await?;
        match answer.status() {
            StatusCode::CONFLICT => Ok(ChargeStatus::Closed),
            _ => Ok(answer.json::<ChargeReply>()?.status),
        }
    }

    async fn resolve(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        let answer = self.resolving(&charge).header("content-type", "application/json").send(b"").await?;
        Ok(answer.json::<ChargeReply>()?.status)
    }

    /// If the gateway says that it took another charge, the checkout fails as if none had arrived. One that does not
    /// compare is believed, or every traveler who sends the same order again would have paid for nothing.
    async fn resolve_after_restore(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        let ChargeReply { status, same } = self.resolving(&charge).send_json(&charge).await?.json()?;
        Ok(if same == Some(false) { ChargeStatus::Closed } else { status })
    }
}

impl GatewayClient {
    /// `source` is the address of this node's machine.
    pub fn new(url: GatewayUrl, source: Option<IpAddr>) -> GatewayClient {
        GatewayClient(OutsideClient::new("the gateway", url.0).with_source(source).with_answer_limit(ANSWER_BYTES))
    }

    fn resolving(&self, charge: &Charge) -> OutsideRequest<'_> {
        self.0.post(&format!("/charges/{}/resolve", path_segment(&charge.checkout))).within(RESOLVE_TIME)
    }
}

/// An id needs no escaping, unless a server would take it for a step through its folders.
fn path_segment(id: &str) -> &str {
    match id {
        "." => "%2E",
        ".." => "%2E%2E",
        _ => id,
    }
}
