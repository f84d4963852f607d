//! Spreads checkouts over gateways, so that each of several load generators can time its own charges.

use std::net::IpAddr;

use tidewater::{Outside, Unclear, shard_number};

use super::{Charge, ChargeStatus, GatewayClient, GatewayUrl};

/// A checkout's charge and its resolves all go to the same one.
pub struct Gateways(Vec<GatewayClient>);

impl Gateways {
    /// Needs at least one URL. `source` is the address of this node's machine.
    pub fn new(urls: Vec<GatewayUrl>, source: Option<IpAddr>) -> Gateways {
        Gateways(urls.into_iter().map(|url| GatewayClient::new(url, source)).collect())
    }

    fn of(&self, charge: &Charge) -> &GatewayClient {
        &self.0[shard_number(&charge.checkout, self.0.len())]
    }
}

impl Outside<Charge, ChargeStatus> for Gateways {
    async fn call(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        self.of(&charge).call(charge).await
    }

    async fn resolve(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        self.of(&charge).resolve(charge).await
    }

    async fn resolve_after_restore(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        self.of(&charge).resolve_after_restore(charge).await
    }
}
