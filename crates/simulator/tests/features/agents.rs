//! An agent gives a model its whole context in every call. Its journal grows only by what is new.

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Idempotent, RunState, SECOND, Settings, Signal, Unclear, Workflow,
};
use tidewater_simulator::{Cluster, WorkerPlan};

use crate::stage::{self, Role};

/// Whole, their inputs would pass a journal's 16 MiB, and a run's 64 MiB.
const CALLS: usize = 90;
const PROMPT_BYTES: usize = 800_000;

const AGENT: Workflow<(), usize> = Workflow::new("home", "agent");
const ADA: Role<(), usize> = Role(AGENT, "ada");
const GO: Signal<()> = Signal::new("go");
static ASK: Effect<String, String, String> = Effect::new("model", "ask", |_, _, answer| Ok(answer));

struct Model;

impl Idempotent<String, String> for Model {
    async fn call(&self, _: String, context: String) -> Result<String, Unclear> {
        Ok(format!(" you have said {} bytes", context.len()))
    }
}

/// With `IS_CHANGED`, its last call before the signal has another context.
async fn agent<const IS_CHANGED: bool>(flow: Flow, (): ()) -> Result<usize, Failure> {
    let mut context = "be brief. ".repeat(PROMPT_BYTES / 10);
    for call in 1..=CALLS + 1 {
        if call == CALLS && IS_CHANGED {
            context.push('!');
        } else if call > CALLS {
            flow.signal(&GO).await?;
        }
        context += &flow.call(&ASK, "ada", &context).await?;
    }
    Ok(context.len())
}

fn build<const IS_CHANGED: bool>() -> Application {
    Application::new().workflow(&AGENT, agent::<IS_CHANGED>).idempotent_effect(&ASK, Model)
}

/// Replaces every node and worker.
fn deploy(cluster: &mut Cluster, application: Application, label: &str) {
    let workers = cluster.workers();
    workers.iter().for_each(|&worker| cluster.kill_worker(worker));
    cluster.deploy(application);
    stage::cut_power(cluster);
    if !workers.is_empty() {
        cluster.start_worker(label);
    }
    cluster.run_for(5 * SECOND);
}

fn goes_on_after_replays_that_compare_its_inputs(mut cluster: Cluster) {
    cluster.run_for(5 * SECOND);
    ADA.start(&mut cluster, &());
    cluster.run_for(20 * SECOND);
    assert_eq!(stage::points_of(&cluster, ASK.id()).len(), CALLS);

    deploy(&mut cluster, build::<true>(), "changed");
    let go = AGENT.signal(cluster.layout(), ADA.1, &GO, "go", &());
    cluster.submit(cluster.nodes()[0], go.clone());
    cluster.run_for(5 * SECOND);
    let state = ADA.describe(&mut cluster).state;
    assert!(
        matches!(&state, RunState::Paused { why } if why.contains("another") && why.contains("input")),
        "{state:?}"
    );

    deploy(&mut cluster, build::<false>(), "mended");
    cluster.insist(&go).unwrap();
    assert_eq!(ADA.result(&mut cluster), Ok(PROMPT_BYTES + (CALLS + 1) * " you have said 800000 bytes".len()));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_linked_agent_sends_more_than_a_run_may_hold_and_is_still_replayed_strictly() {
    goes_on_after_replays_that_compare_its_inputs(stage::start(build::<false>(), Settings::default()));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_agent_in_a_worker_sends_more_than_a_frame_may_hold_and_is_still_replayed_strictly() {
    let workers = WorkerPlan { count: 1, ..WorkerPlan::of(&["home"]) };
    let blueprint = stage::blueprint(build::<false>(), Settings::default());
    goes_on_after_replays_that_compare_its_inputs(Cluster::start_with_workers(blueprint, workers));
}
