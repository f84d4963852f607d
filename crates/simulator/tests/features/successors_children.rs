//! A child's id is taken once, however many runs its parent continues through.

use tidewater_protocol::{Application, Failure, Flow, Response, SECOND, Settings, Signal, Workflow};

use crate::{
    bank::{Bank, CHARGE},
    stage::{self, Role},
};

/// Its input is how many invoices each run takes.
static BILLING: Workflow<u32, ()> = Workflow::new("home", "billing");
static BILL: Workflow<u32, ()> = Workflow::new("till", "bill");
static INVOICE: Signal<u32> = Signal::new("invoice");

/// An invoice's number is its child's id, so that one which is sent twice is charged once.
async fn billing(flow: Flow, invoices: u32) -> Result<(), Failure> {
    for _ in 0..invoices {
        let invoice = flow.signal(&INVOICE).await?;
        flow.joining().child(&BILL, &invoice.to_string(), &invoice).await?;
    }
    flow.continue_as(&BILLING, &invoices).await
}

fn charges_with_so_many_invoices_a_run(invoices: u32) -> Vec<u32> {
    let (bank, bill) = (Bank::default(), |flow: Flow, invoice| flow.call(&CHARGE, "ada", &invoice).into_future());
    let shop = Application::new().workflow(&BILLING, billing).workflow(&BILL, bill).effect(&CHARGE, bank.clone());
    let mut cluster = stage::start(shop, Settings::default());
    Role(BILLING, "ada").start(&mut cluster, &invoices);
    for (delivery, invoice) in [1, 1, 2, 1, 3].into_iter().enumerate() {
        let signal = BILLING.signal(cluster.layout(), "ada", &INVOICE, &delivery.to_string(), &invoice);
        assert_eq!(cluster.insist(&signal), Ok(Response::Done));
        cluster.run_for(3 * SECOND);
        if delivery == 2 {
            stage::cut_power(&mut cluster);
        }
    }
    bank.charges()
}

#[test]
fn a_successor_joins_a_child_that_its_predecessor_has_run_to_its_end() {
    assert_eq!(charges_with_so_many_invoices_a_run(1), [1, 2, 3]);
}

#[test]
fn control_one_long_run_joins_a_child_that_it_has_run_to_its_end() {
    assert_eq!(charges_with_so_many_invoices_a_run(100), [1, 2, 3]);
}
