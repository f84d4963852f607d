//! `skylark relay`: what the network alone costs over as many hops as a checkout takes.
//!
//! A relay only passes tokens on, over TCP. The flush plus a token's trip is the floor under any runtime that takes the
//! same hops. Each trip ends where it began, so it is timed by one clock.

use std::{
    collections::{HashMap, hash_map::Entry},
    io::{self, BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc::{self, Sender},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// Spent opening connections, and not measured.
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// This relay's HOST:PORT, as the others reach it. It trusts whoever connects, so keep it to a test network
    #[arg(long)]
    address: String,
    /// Send tokens through these relays, chosen at random, and report the trips. Without it, only pass tokens on
    #[arg(long, value_delimiter = ',')]
    through: Vec<String>,
    /// Hops in a trip, the last one home included. Two is a round trip
    #[arg(long, default_value_t = 11, value_parser = clap::value_parser!(u16).range(2..))]
    hops: u16,
    /// How long to run
    #[arg(long, default_value_t = 60)]
    seconds: u64,
}

pub fn run(Arguments { address, through, hops, seconds }: Arguments) -> Result<()> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok()).context("give HOST:PORT")?;
    let listener = TcpListener::bind(("0.0.0.0", port)).with_context(|| format!("cannot listen on port {port}"))?;
    let (began, (home, came_home)) = (Instant::now(), mpsc::channel());
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let home = home.clone();
            thread::spawn(move || relay(stream, &home, began));
        }
    });

    let mut sent = 0;
    while began.elapsed().as_secs() < seconds {
        thread::sleep(PROBE_INTERVAL);
        if !through.is_empty() {
            let route = route(&through, hops.into(), &address);
            let now = began.elapsed();
            sent += usize::from(now >= WARM_UP);
            // A token that cannot leave counts as lost, like one that is dropped further on.
            pass_on(&format!("{route} {}", now.as_micros())).ok();
        }
    }
    if through.is_empty() {
        return Ok(());
    }
    thread::sleep(Duration::from_secs(1));
    let mut trips: Vec<Duration> = came_home.try_iter().collect();
    ensure!(!trips.is_empty(), "no token came back; is a relay running at each address of --through?");
    trips.sort_unstable();
    let at = |share: f64| trips[((trips.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
    println!("{hops} hops: p50 {:.2} ms, p99 {:.2} ms, {} of {sent} came back", at(0.5), at(0.99), trips.len());
    Ok(())
}

/// No relay follows itself, if there are others to choose.
fn route(relays: &[String], hops: usize, home: &str) -> String {
    let mut place = fastrand::usize(..relays.len());
    let mut next = || {
        place = (place + fastrand::usize(1..relays.len().max(2))) % relays.len();
        relays[place].as_str()
    };
    (1..hops).map(|_| next()).chain([home]).collect::<Vec<_>>().join(" ")
}

/// A token is a line: the addresses that it has yet to visit, and when it left home.
fn relay(stream: TcpStream, home: &Sender<Duration>, began: Instant) {
    for token in BufReader::new(stream).lines().map_while(Result::ok) {
        match token.parse().map(Duration::from_micros) {
            Ok(left) if left >= WARM_UP => drop(home.send(began.elapsed().saturating_sub(left))),
            Ok(_) => {}
            // The sender counts the tokens that are lost.
            Err(_) => drop(pass_on(&token)),
        }
    }
}

fn pass_on(token: &str) -> io::Result<()> {
    static LINKS: parking_lot::Mutex<Option<HashMap<String, TcpStream>>> = parking_lot::Mutex::new(None);
    let (next, rest) = token.split_once(' ').ok_or(io::ErrorKind::InvalidData)?;
    let mut links = LINKS.lock();
    let mut link = match links.get_or_insert_default().entry(next.into()) {
        Entry::Occupied(link) => link,
        Entry::Vacant(room) => room.insert_entry(TcpStream::connect(next)?),
    };
    let written = link.get().set_nodelay(true).and_then(|()| link.get_mut().write_all(format!("{rest}\n").as_bytes()));
    written.inspect_err(|_| drop(link.remove()))
}
