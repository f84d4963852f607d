//! A real ingress with no node behind it. Its owner answers the requests, as `tidewater simulate` does from the simulator.

use std::{convert::Infallible, error::Error, io, net::TcpListener, sync::Arc};

use bytes::Bytes;
use hyper::{body::Body, service::Service};
use tidewater_protocol::{Application, NodeId, Request, Response, ThreadId, WallTime};

use crate::{
    Handle, Topology,
    ingress::{DirectRoutes, Door, Incoming, Ingress},
    net::open_files::Files,
    runtime::{
        async_side::{Reply, start_thread},
        clock,
        mailbox::{Envelope, ForMain, Mail},
    },
};

const BOOT: u64 = 1;
const MEMORY: usize = 4 << 30;
const OPEN_FILES: usize = 1_024;

/// Stands where a node's threads would.
pub struct StandIn {
    handle: Handle,
    mail: Mail,
    _ingress: Ingress,
}

/// Where one request's response is awaited.
pub struct Asker(Reply);

impl Asker {
    pub fn answer(self, response: Response) {
        self.0.send(response);
    }
}

impl StandIn {
    /// Serves HTTP on a thread of its own, which calls `wake` when a request has come. Every connection counts as authenticated.
    pub fn open<S, B>(
        listener: TcpListener,
        (shape, application): (Topology, &Application),
        wake: impl Fn() + Send + Sync + 'static,
        service: impl FnOnce(Handle) -> (S, Arc<dyn DirectRoutes>),
    ) -> io::Result<StandIn>
    where
        S: Service<hyper::Request<Incoming>, Response = hyper::Response<B>, Error = Infallible, Future: Send>,
        S: Clone + Send + 'static,
        B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin + Send + 'static,
    {
        let handle = Handle::new(NodeId(0), shape, 1, MEMORY, |_| true);
        handle.0.announcer.own.get_or_init(|| (NodeId(0), application.catalog().clone()));
        handle.0.announcer.code.get_or_init(|| application.code().clone());
        handle.0.founded_cluster.get_or_init(|| "simulated".into());
        handle.0.mailboxes.open_for(Some(BOOT));
        handle.0.mailboxes.of(ThreadId::MAIN).wake_with(BOOT, Arc::new(wake));

        let runtime = start_thread("async", 0)?;
        let _inside = runtime.enter();
        let (service, direct) = service(handle.clone());
        let files = Files::new(OPEN_FILES, application.catalog());
        let door = Door {
            tls: None,
            credentials: Arc::new(|_| Some(0)),
            direct: Some(direct),
            runtimes: vec![runtime.clone()],
            most_connections: files.most_clients(),
            files,
            memory: MEMORY,
        };
        listener.set_nonblocking(true)?;
        Ok(StandIn { _ingress: Ingress::open(listener, door, service)?, handle, mail: Mail::default() })
    }

    /// `None` if no request waits. No node tells its counters here.
    pub fn next_request(&mut self) -> Option<(Request, Asker)> {
        _ = self.handle.0.mailboxes.of(ThreadId::MAIN).collect(BOOT, [], &mut self.mail);
        loop {
            match self.mail.next(|| true)? {
                Envelope::Request(request, reply) => return Some((request, Asker(reply))),
                Envelope::ForMain(ForMain::CounterPoll(reply)) => {
                    reply.send(vec![None; self.handle.shape().places.len()])
                }
                _ => {}
            }
        }
    }

    /// The routes follow this layout from now on.
    pub fn adopt(&self, shape: Topology) {
        self.handle.0.shapes.add(shape);
    }

    /// Sets this process's wall clock, by which the routes search and schedule.
    pub fn set_wall_clock(&self, time: WallTime) {
        clock::set_wall_time(time);
    }
}
