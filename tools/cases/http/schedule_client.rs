//! An `HttpClient` that keeps one schedule of `hello`. It takes one command a line, and prints the outcome.

use tidewater::{HttpClient, Schedule, Workflow};

static GREET: Workflow<String, String> = Workflow::new("greeter", "greet");

fn main() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let handle = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    let client = HttpClient::new(std::env::args().nth(1).unwrap()).unwrap();
    let schedule = client.schedule(&GREET, "nightly");
    for line in std::io::stdin().lines() {
        let outcome = match line.unwrap().as_str() {
            "delete" => handle.block_on(schedule.delete()),
            input => handle.block_on(schedule.put(&Schedule::new("@daily", input.to_owned()))).map(drop),
        };
        println!("{outcome:?}");
    }
}
