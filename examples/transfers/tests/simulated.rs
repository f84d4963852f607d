//! Transfers, approvals and cancellations on a simulated cluster, through random faults.

use std::{collections::BTreeMap, time::Duration};

use tidewater::{Application, Layout, Until};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Violation, Workload, sweep};
use transfers::{APPROVAL, LARGE, OPEN, TRANSFER, Transfer, accounts};

const ACCOUNTS: [&str; 4] = ["ada", "bo", "cy", "di"];
const DEPOSIT: u32 = 5_000;

/// Each transfer, under its place here as its id.
struct Customers(Vec<Transfer>);

impl Workload for Customers {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Customers {
        Customers(vec![])
    }

    fn application(&self) -> Application {
        transfers::application()
    }

    fn preparations(&mut self, _: &mut Dice, layout: &Layout) -> Vec<Request> {
        ACCOUNTS.iter().map(|account| OPEN.start(layout, account, &DEPOSIT, Until::Ended)).collect()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let latest = self.0.len().saturating_sub(1).to_string();
        match dice.below(8) {
            0 => TRANSFER.cancel(layout, &latest),
            1 | 2 => TRANSFER.signal(layout, &latest, &APPROVAL, "teller", &dice.chance(0.8)),
            _ => {
                let to = if dice.chance(0.1) { "nobody" } else { dice.pick(&ACCOUNTS) };
                let amount = dice.magnitude(10..=u64::from(4 * LARGE)) as u32;
                let transfer = Transfer { from: dice.pick(&ACCOUNTS).into(), to: to.into(), amount };
                let request = TRANSFER.start(layout, &self.0.len().to_string(), &transfer, Until::Accepted);
                self.0.push(transfer);
                request
            }
        }
    }

    fn longest_sleep(&self) -> Duration {
        transfers::APPROVAL_TIME
    }

    /// The balances are what the deposits and the successful transfers add up to.
    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let mut expected: BTreeMap<String, u64> = ACCOUNTS.map(|account| (account.into(), DEPOSIT.into())).into();
        let succeeded = self.0.iter().enumerate().filter(|(id, _)| matches!(endings.get(&id.to_string()), Some(Ok(_))));
        for (_, Transfer { from, to, amount }) in succeeded {
            for (account, change) in [(from, -i64::from(*amount)), (to, i64::from(*amount))] {
                let balance = expected.entry(account.clone()).or_default();
                *balance = balance.wrapping_add_signed(change);
            }
        }
        let balances = cluster.table(accounts::SERVICE, &accounts::BALANCES)?;
        if balances == expected {
            return Ok(());
        }
        Err(Promise::ApplicationRule.broken(format!("the balances are {balances:?}, not {expected:?}")))
    }
}

#[test]
fn money_is_conserved_whatever_crashes() {
    let Some(coverage) = sweep::<Customers>(0..50) else { return };
    assert!(coverage.count("action discarded") > 0, "no seed rolled anything back");
}
