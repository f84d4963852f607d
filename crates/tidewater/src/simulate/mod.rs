//! `tidewater simulate`: three simulated nodes in this process, for the testing kits of the SDKs.
//!
//! The nodes are the production protocol, on the simulator's network, disks and clocks. The worker and the client are the
//! SDK's own, and reach them over loopback as they would a cluster. So no rule is written twice.
//!
//! [`world`] decides when virtual time passes, [`sockets`] and [`connection`] carry the worker's frames, and [`commands`]
//! are what a test asks for. The first line of standard output has the addresses. Each line of standard input is then a
//! command, and gets one line as its answer. The process ends with its input.

mod commands;
mod connection;
mod crashes;
mod sockets;
mod world;

use std::{
    io::{self, BufRead},
    net::{Ipv4Addr, TcpListener},
    sync::mpsc::{Sender, channel},
    thread,
};

use serde_json::json;

use self::world::{Event, World};

pub fn run() -> io::Result<()> {
    let listen = || TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
    let (ingress, workers, (events, arriving)) = (listen()?, listen()?, channel());
    // Loopback is open to the host's other users.
    let token = hex::encode([getrandom::u64()?, getrandom::u64()?].map(u64::to_le_bytes).concat());
    let (http, address) = (ingress.local_addr()?, workers.local_addr()?);
    let mut world = World::new((ingress, address), &token, (events.clone(), arriving))?;
    sockets::accept_all(workers, token.clone(), events.clone());
    thread::spawn(move || read_commands(&events));
    println!("{}", json!({"ingress": format!("http://{http}"), "workers": address.to_string(), "token": token}));
    loop {
        let answer = serde_json::from_str(&world.next_command()).map_err(|error| error.to_string());
        match answer.and_then(|command| world.obey(command)) {
            Ok(value) => println!("{}", json!({"ok": value})),
            Err(why) => println!("{}", json!({"error": why})),
        }
    }
}

/// A test that is interrupted may leave a command under way, so the end of the input does not wait for its turn.
fn read_commands(events: &Sender<Event>) -> ! {
    io::stdin().lock().lines().map_while(Result::ok).for_each(|line| _ = events.send(Event::Command(line)));
    std::process::exit(0)
}
