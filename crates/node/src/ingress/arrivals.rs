//! Which new connection gets the next place in the pre-auth pool.
//!
//! While the pool is full, connections wait in the kernel's queue, in order. A flood would keep everyone waiting there. So
//! once the pool has seen one, they are accepted at once. Those from the addresses that hold most places wait here instead,
//! and any other takes a place from them.

use std::{collections::VecDeque, io, net::IpAddr, sync::Arc};

use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
};

use crate::net::{
    open_files::Files,
    preauth::{self, Room, Visit},
};

const MOST_CONNECTIONS: usize = 65_536;
/// As many as Linux queues by default. More are closed, or the flood would fill that queue again.
const MOST_WAITING: usize = 4_096;

pub struct Arrival {
    pub stream: TcpStream,
    /// It counts among the open files until this is dropped.
    pub file: [OwnedSemaphorePermit; 2],
    source: IpAddr,
}

pub struct Arrivals {
    listener: TcpListener,
    room: Arc<Room>,
    files: Arc<Files>,
    connections: Arc<Semaphore>,
    waiting: VecDeque<Arrival>,
    /// Leaves files for clients that have a token.
    files_for_waiting: usize,
}

impl Arrivals {
    pub fn new(listener: TcpListener, room: Arc<Room>, files: Arc<Files>, most_connections: usize) -> Arrivals {
        let connections = Arc::new(Semaphore::new(most_connections.min(MOST_CONNECTIONS)));
        Arrivals {
            listener,
            room,
            files,
            connections,
            waiting: VecDeque::new(),
            files_for_waiting: most_connections / 4,
        }
    }

    pub async fn next(&mut self) -> (Visit, Arrival) {
        loop {
            let may_look_ahead = self.room.is_flooded() && self.waiting.len() < self.files_for_waiting;
            let arrival = tokio::select! {
                biased;
                () = self.room.wait_for_place() => break,
                arrival = self.accept(), if may_look_ahead => arrival,
            };
            if self.room.make_place_for(arrival.source) {
                return (self.room.enter_from(Some(arrival.source)), arrival);
            } else if self.waiting.len() < MOST_WAITING {
                self.waiting.push_back(arrival);
            }
        }
        let arrival = match self.waiting.pop_front() {
            Some(arrival) => arrival,
            None => self.accept().await,
        };
        (self.room.enter_from(Some(arrival.source)), arrival)
    }

    pub fn resize_kernel_queue(&self, length: i32) -> io::Result<()> {
        socket2::SockRef::from(&self.listener).listen(length)
    }

    async fn accept(&self) -> Arrival {
        let connection = self.connections.clone().acquire_owned().await.expect("it is never closed");
        let file = [connection, self.files.room_for_client().await];
        let (stream, source) = preauth::accept(&self.listener).await;
        Arrival { stream, file, source }
    }
}
