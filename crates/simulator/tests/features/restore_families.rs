//! What a restore's list says of one run must reach the others of its family.

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Outside, Response, Restoration, SECOND, Settings, Signal, Unclear, Workflow,
};
use tidewater_simulator::{Backup, Blueprint, Cluster, Conditions, narration};

use crate::stage::{self, Role};

/// Its input says how the payment is handed down: `c` to a child that is awaited, and `s` to one that is spawned.
static ORDER: Workflow<String, String> = Workflow::new("orders", "order");
static AGENT: Workflow<String, String> = Workflow::new("agents", "agent");
static PRICE: Signal<u32> = Signal::new("price");
static PAY: Effect<u32, String, String> = Effect::new("bank", "pay", |_, _, receipt| Ok(receipt));

struct Bank;

impl Outside<u32, String> for Bank {
    async fn call(&self, _: u32) -> Result<String, Unclear> {
        Ok("called".into())
    }

    async fn resolve(&self, _: u32) -> Result<String, Unclear> {
        Ok("resolved".into())
    }
}

async fn hand_down(flow: Flow, plan: String) -> Result<String, Failure> {
    let child = format!("{}+", flow.id());
    match plan.split_at_checked(1) {
        Some(("c", rest)) => flow.child(&AGENT, &child, &rest.into()).await,
        Some((_, rest)) => flow.spawn(&AGENT, &child, &rest.into()).await.map(|()| "spawned".into()),
        None => flow.call(&PAY, "key", &flow.signal(&PRICE).await?).await,
    }
}

fn shop() -> Application {
    Application::new().workflow(&ORDER, hand_down).workflow(&AGENT, hand_down).effect(&PAY, Bank)
}

fn pay(cluster: &mut Cluster, agent: &'static str, price: u32) -> Result<String, Failure> {
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.insist(&AGENT.signal(cluster.layout(), agent, &PRICE, "1", &price)), Ok(Response::Done));
    Role(AGENT, agent).result(cluster)
}

/// The list says that each of these has paid 100.
fn restore(old: &Cluster, backup: &Backup, listed: &[(&str, &str)]) -> Cluster {
    let mut restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    listed.iter().for_each(|&run| restoration.doubt_call(run, "bank/pay", "100").unwrap());
    let (layout, settings) = (old.layout().clone(), old.settings().clone());
    let (application, conditions) = (shop().into(), Conditions::default());
    let blueprint = Blueprint { seed: 2, layout, application, settings, conditions, narration: narration() };
    Cluster::restore(blueprint, backup, &restoration)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_descendant_that_was_in_the_backup_is_held_to_the_terms_that_are_listed_for_its_ancestor() {
    for plan in ["c", "s", "ccc", "sss", "csc"] {
        let mut old = stage::start(shop(), Settings::default());
        ["same", "dearer", "unlisted"].into_iter().for_each(|id| drop(Role(ORDER, id).start(&mut old, &plan.into())));
        old.run_for(3 * SECOND);
        let backup = old.back_up(|_| ()).unwrap();

        let mut new = restore(&old, &backup, &[("orders/order", "same"), ("orders/order", "dearer")]);
        let agent = |id| format!("{id}{}", "+".repeat(plan.len())).leak();
        assert_eq!(pay(&mut new, agent("same"), 100).unwrap(), "resolved");
        assert_eq!(pay(&mut new, agent("unlisted"), 7).unwrap(), "called");
        let failure = pay(&mut new, agent("dearer"), 4_500_000).expect_err("it passed for paid");
        assert!(failure.is_in_doubt() && failure.reason().contains("another input"), "{plan}: {failure}");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn and_also_if_the_runs_between_them_had_expired() {
    let mut old = stage::start(shop(), Settings { retention: 20 * SECOND, ..Settings::default() });
    Role(ORDER, "dearer").start(&mut old, &"sss".into());
    old.run_for(90 * SECOND);
    let backup = old.back_up(|_| ()).unwrap();

    let mut new = restore(&old, &backup, &[("orders/order", "dearer")]);
    assert!(pay(&mut new, "dearer+++", 4_500_000).expect_err("it passed for paid").is_in_doubt());
}

/// Gives the outcomes of the last agent's payment of 7, where the list has one ancestor or stranger that paid 100.
fn pay_at_the_end_of_a_line(length: usize, listed: &[(&str, &str)]) -> Vec<Result<String, Failure>> {
    let mut old = stage::start(shop(), Settings { retention: 20 * SECOND, ..Settings::default() });
    Role(ORDER, "a").start(&mut old, &"s".repeat(length));
    old.run_for(90 * SECOND);
    assert_eq!(Role(AGENT, "a++").poll(&mut old), Response::NotFound);
    let (backup, last) = (old.back_up(|_| ()).unwrap(), &*format!("a{}", "+".repeat(length)).leak());
    listed.iter().map(|&run| pay(&mut restore(&old, &backup, &[run]), last, 7)).collect()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn and_if_the_listed_ancestor_is_one_of_those_between() {
    let outcomes = pay_at_the_end_of_a_line(5, &[("agents/agent", "a++"), ("agents/agent", "stranger")]);
    assert!(outcomes[0].as_ref().expect_err("it passed for paid").is_in_doubt());
    assert_eq!(outcomes[1].as_deref(), Ok("called"));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_line_that_is_too_long_to_name_is_held_to_the_terms_of_all_who_may_be_in_it() {
    let listed = [("orders/order", "stranger"), ("orders/order", "a"), ("agents/agent", "a+"), ("agents/agent", "a++")];
    let outcomes = pay_at_the_end_of_a_line(40, &listed);
    assert_eq!(outcomes[0].as_deref(), Ok("called"));
    assert!(outcomes[1..].iter().all(|it| it.as_ref().expect_err("it passed for paid").is_in_doubt()));
}

/// An order's id expires and is used again, so its agent runs a second time. The bank knows only the agent's id.
fn use_an_id_again_around_a_restore(is_agent_live_in_the_backup: bool) {
    let order = |cluster: &mut Cluster, price| {
        assert_eq!(Role(ORDER, "a").poll(cluster), Response::NotFound);
        Role(ORDER, "a").start(cluster, &"s".into());
        pay(cluster, "a+", price)
    };
    let mut old = stage::start(shop(), Settings { retention: 60 * SECOND, ..Settings::default() });
    Role(ORDER, "a").start(&mut old, &"s".into());
    old.run_for(50 * SECOND);
    let early = is_agent_live_in_the_backup.then(|| old.back_up(|_| ()).unwrap());
    pay(&mut old, "a+", 100).unwrap();
    let backup = early.unwrap_or_else(|| old.back_up(|_| ()).unwrap());
    old.run_for(30 * SECOND);
    assert_eq!(order(&mut old, 100).unwrap(), "called");

    for price in [100, 4_500_000] {
        let mut new = restore(&old, &backup, &[("agents/agent", "a+")]);
        if is_agent_live_in_the_backup {
            assert_eq!(pay(&mut new, "a+", 100).unwrap(), "resolved");
        }
        new.run_for(45 * SECOND);
        match order(&mut new, price) {
            Ok(receipt) => assert_eq!((receipt.as_str(), price), ("resolved", 100), "a listed id called again"),
            Err(failure) => assert!(failure.is_in_doubt() && price != 100, "{failure}"),
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_listed_child_that_had_ended_in_the_backup_is_in_doubt_when_its_parents_id_is_used_again() {
    use_an_id_again_around_a_restore(false);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_is_one_that_was_running_in_the_backup() {
    use_an_id_again_around_a_restore(true);
}
