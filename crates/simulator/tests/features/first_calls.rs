//! Until an effect's first answer a leader makes few calls. Those must not all be ones that get nowhere.

use tidewater_protocol::{
    Action, Application, Effect, Event, Handler, Outside, Response, SECOND, Settings, Trace, Unclear, Until, Workflow,
};
use tidewater_simulator::{Cluster, Observation};

use crate::stage::{self, Role};

static HOLD: Handler<bool, bool> = Handler::new("stock", "hold", |_, is_bill| Ok(is_bill));
static CHARGE: Effect<bool, (), String> = Effect::new("desk", "charge", |_, _, ()| Ok("a receipt".into()));
static BILL: Workflow<bool, String> = Workflow::new("home", "bill");
static SELL: Workflow<bool, String> = Workflow::new("till", "sell");

/// Each payment says whether it is a bill.
struct Bank;

impl Outside<bool, ()> for Bank {
    async fn call(&self, _: bool) -> Result<(), Unclear> {
        Ok(())
    }

    async fn resolve(&self, _: bool) -> Result<(), Unclear> {
        Ok(())
    }
}

fn start() -> Cluster {
    let application = Application::new()
        .handler(&HOLD)
        .effect(&CHARGE, Bank)
        .workflow(&BILL, |flow, is_bill| async move { flow.call(&CHARGE, "key", &is_bill).await })
        .workflow(&SELL, |flow, is_bill| async move { flow.call(&HOLD, "key", &is_bill).then(&CHARGE, "key").await });
    let mut cluster = stage::start(application, Settings::default());
    cluster.conditions.memory = 2 << 30;
    stage::cut_power(&mut cluster);
    cluster.run_for(2 * SECOND);
    cluster
}

fn sell_much_and_then_bill(cluster: &mut Cluster) {
    let start = |number: usize| SELL.start(cluster.layout(), &number.to_string(), &false, Until::Accepted);
    let starts: Vec<_> = (0..150).map(start).collect();
    let ingress = cluster.leader(cluster.layout().shard_of("till", "").unwrap()).unwrap();
    starts.into_iter().for_each(|start| _ = cluster.submit(ingress, start));
    cluster.run_for(SECOND / 10);
    Role(BILL, "late").start(cluster, &true);
    cluster.run_for(SECOND);
}

#[test]
fn first_intents_that_wait_for_a_stopped_shard_hold_up_no_other_call() {
    let mut cluster = start();
    let stock = cluster.layout().shard_of("stock", "key").unwrap();
    cluster.members(stock).into_iter().for_each(|node| cluster.hold_flushes(node));
    sell_much_and_then_bill(&mut cluster);
    assert!(matches!(Role(BILL, "late").poll(&mut cluster), Response::Ended { .. }));
}

#[test]
fn while_the_first_calls_hang_the_newest_step_gets_a_turn_too() {
    let mut cluster = start();
    let leader = cluster.leader(cluster.layout().shard_of("desk", "key").unwrap()).unwrap();
    cluster.hold_outside_calls(leader);
    sell_much_and_then_bill(&mut cluster);
    let is_of_the_bill = |seen: &Observation| {
        let Observation::Reported(Event::Trace(Trace::Acted { action, .. })) = seen else { return false };
        matches!(&**action, Action::Intent { input, .. } if **input == *b"true")
    };
    assert!(cluster.history().iter().any(|it| is_of_the_bill(&it.observation)));
}
