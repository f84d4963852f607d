//! An `HttpClient` of `transfers`. For each line it approves `t1`, opens as many accounts as the line says, and prints the outcome.

use std::time::Duration;

use tidewater::{HttpClient, Signal, Workflow};

static OPEN: Workflow<u32, ()> = Workflow::new("bank", "open");
static TRANSFER: Workflow<(), ()> = Workflow::new("bank", "transfer");
static APPROVAL: Signal<bool> = Signal::new("approval");

fn main() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let handle = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    let client = HttpClient::new(std::env::args().nth(1).unwrap()).unwrap();
    for line in std::io::stdin().lines() {
        let others: u32 = line.unwrap().parse().unwrap();
        for number in 0..others {
            let client = client.clone();
            handle.spawn(async move {
                tokio::time::sleep(Duration::from_millis(50)).await;
                client.run(&OPEN, &format!("customer-{number:036}"), &100).await
            });
        }
        println!("{:?}", handle.block_on(client.signal(&TRANSFER, "t1", &APPROVAL, "yes", &true)));
    }
}
