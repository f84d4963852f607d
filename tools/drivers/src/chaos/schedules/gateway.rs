//! Schedules in which the gateway misbehaves. `slow` and `failing` also kill the payment leader.

use anyhow::Result;
use skylark::gateway::fake::{Fault, FaultRule};

use super::Stage;

/// Part of every schedule. With a gateway that answers at once, a fault would hardly ever fall between a charge and
/// its answer, and a runtime that sent such a charge again would pass.
pub async fn keep_calls_in_flight(stage: &Stage) -> Result<()> {
    stage.set_gateway_faults(&[FaultRule { fault: Fault::SlowMs(200), probability: 0.3 }]).await?;
    stage.wait(0.2).await;
    Ok(())
}

pub async fn slow(stage: &mut Stage) -> Result<()> {
    let rules = [(Fault::SlowMs(800), 0.9), (Fault::SlowMs(12_000), 0.02)];
    with_a_failover(stage, &rules.map(|(fault, probability)| FaultRule { fault, probability })).await
}

pub async fn failing(stage: &mut Stage) -> Result<()> {
    let faults = [Fault::FailBefore, Fault::FailAfter, Fault::DropBefore, Fault::DropAfter];
    with_a_failover(stage, &faults.map(|fault| FaultRule { fault, probability: 0.15 })).await
}

pub async fn silent(stage: &mut Stage) -> Result<()> {
    stage.set_gateway_faults(&[FaultRule { fault: Fault::Silent, probability: 1.0 }]).await?;
    stage.wait(2.0).await;
    stage.set_gateway_faults(&[]).await
}

async fn with_a_failover(stage: &mut Stage, rules: &[FaultRule]) -> Result<()> {
    stage.set_gateway_faults(rules).await?;
    stage.wait(2.0).await;
    let leader = [stage.leader("payment/0").await?];
    stage.kill(&leader).await;
    tokio::join!(stage.trial.expect_service(), stage.wait(2.0));
    stage.restart(&leader)?;
    stage.set_gateway_faults(&[]).await
}
