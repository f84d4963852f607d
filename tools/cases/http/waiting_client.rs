//! Waits 40,000 times for the runs `t0` to `t999`, through as many `HttpClient`s as it is told, and counts the outcomes.

use std::{collections::BTreeMap, time::Duration};

use tidewater::{HttpClient, HttpError, Workflow};

static WAIT: Workflow<(), ()> = Workflow::new("shop", "wait");

fn main() {
    let [_, cluster, clients] = &Vec::from_iter(std::env::args())[..] else { panic!("give a cluster and a count") };
    let clients = Vec::from_iter((0..clients.parse().unwrap()).map(|_| HttpClient::new(cluster).unwrap()));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (mut waits, mut outcomes) = (vec![], BTreeMap::<String, u32>::new());
        for number in 0..40_000 {
            if number % 100 == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let client = clients[number % clients.len()].clone();
            waits.push(tokio::spawn(async move {
                match tokio::time::timeout(Duration::from_secs(45), client.result(&WAIT, &format!("t{}", number % 1000))).await {
                    Err(_) => "still waiting".into(),
                    Ok(Err(HttpError::Unavailable(why))) => format!("Unavailable ({})", why.rsplit(": ").next().unwrap()),
                    Ok(other) => format!("{other:?}"),
                }
            }));
        }
        for wait in waits {
            *outcomes.entry(wait.await.unwrap()).or_default() += 1;
        }
        println!("{outcomes:?}");
    });
}
