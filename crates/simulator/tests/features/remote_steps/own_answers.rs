//! An answer is recorded by the build that got it, whenever in the call a deploy comes. Each build stamps its answers.

use super::{Verb::*, *};

struct Stamping<const BUILD: i64>(Gateway);

impl<const BUILD: i64> Outside<Order, (i64, i64)> for Stamping<BUILD> {
    async fn call(&self, order: Order) -> Result<(i64, i64), Unclear> {
        Ok((BUILD, Outside::call(&self.0, order).await?))
    }

    async fn resolve(&self, order: Order) -> Result<(i64, i64), Unclear> {
        Ok((BUILD, self.0.resolve(order).await?))
    }
}

/// Every build has the same manifest and label.
fn start_worker_of<const BUILD: i64>(shop: &mut Shop) {
    let charge = Effect::new("shop", "charge", |state, order, (stamp, amount): (i64, i64)| {
        if stamp == BUILD { record(state, order, amount) } else { Err(Failure::new("another build's answer")) }
    });
    let build = Application::new().handler(&ASSIST).effect(&charge, Stamping::<BUILD>(shop.gateway.clone()));
    shop.deploy(build);
    shop.start_worker("");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn each_answer_is_recorded_once_by_its_own_build_though_its_worker_drains_or_dies_or_its_leader_leaves() {
    for (fault, delay) in ["drain", "kill", "leave"].into_iter().flat_map(|it| [15, 30, 45, 60, 90].map(|ms| (it, ms)))
    {
        let mut shop = Shop::with_workers(0);
        shop.conditions.outside_time = 30 * MILLISECOND;
        start_worker_of::<1>(&mut shop);
        shop.run_for(SECOND);
        let (old, leader) = (shop.workers()[0], shop.leader_of("shop"));
        let runs: Vec<Run> = (1..=12).map(|amount| shop.start(order(Charge, amount).taking(5))).collect();
        shop.run_for(14 * MILLISECOND);
        start_worker_of::<2>(&mut shop);
        shop.run_for((delay - 14) * MILLISECOND);
        match fault {
            "drain" => shop.drain_worker(old),
            "kill" => shop.kill_worker(old),
            _ => shop.leave(leader),
        }
        let recorded: i64 = runs.iter().map(|run| shop.end(run).unwrap()).sum();
        assert_eq!(shop.serve(order(Balance, 0)), Ok(recorded), "{fault} at {delay} ms");
        shop.check_every_promise();
        let books = shop.gateway.0.lock().unwrap();
        assert_eq!(books.charged.iter().sum::<i64>(), recorded, "{fault} at {delay} ms");
        assert!(fault == "kill" || books.charged.len() == 12, "{fault} at {delay} ms has closed a call");
        assert!(fault != "drain" || books.closed.is_empty(), "a drain at {delay} ms has needed `resolve`");
    }
}
