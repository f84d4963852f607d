//! The addresses of peers that are known by a host name. A name is resolved again whenever a dial to it fails.

use std::{
    net::{IpAddr, ToSocketAddrs},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use rustls::pki_types::ServerName;

use crate::Place;

/// The least time between two lookups of one name.
const PAUSE: Duration = Duration::from_millis(500);

/// Blocks. Every machine makes the same choice among a name's addresses, and IPv4 comes first.
pub fn resolve(host: &str) -> Option<IpAddr> {
    (host, 0).to_socket_addrs().ok()?.map(|address| address.ip()).min()
}

pub struct Name {
    pub host: ServerName<'static>,
    address: Mutex<IpAddr>,
    is_being_resolved: AtomicBool,
}

impl Name {
    pub fn of(place: &Place) -> Option<Arc<Name>> {
        let (address, is_being_resolved) = (Mutex::new(place.listen.ip()), AtomicBool::new(false));
        place.host_name.is_some().then(|| Arc::new(Name { host: place.host(), address, is_being_resolved }))
    }

    /// The last that was found. It is unspecified if none ever was.
    pub fn address(&self) -> IpAddr {
        *self.address.lock()
    }

    /// Each lookup has its own thread, so that a name whose server hangs holds up no other.
    pub fn refresh(self: &Arc<Name>) {
        if self.is_being_resolved.swap(true, Relaxed) {
            return;
        }
        let name = self.clone();
        let look_up = move || {
            if let Some(found) = resolve(&name.host.to_str()).filter(|&found| found != name.address()) {
                *name.address.lock() = found;
                tracing::info!(host = %name.host.to_str(), address = %found, "a peer has a new address");
            }
            thread::sleep(PAUSE);
            name.is_being_resolved.store(false, Relaxed);
        };
        if thread::Builder::new().name("resolver".into()).spawn(look_up).is_err() {
            self.is_being_resolved.store(false, Relaxed);
        }
    }
}
