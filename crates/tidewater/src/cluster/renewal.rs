//! Loads a node's certificates, and takes up renewed ones while it runs.

use std::{thread, time::Duration};

use tidewater_node::{HostName, Tls};

use super::{Certificates, Folder, Place, Plan};
use crate::Error;

const LOOK_EVERY: Duration = Duration::from_secs(2);

pub struct Renewal {
    folder: Folder,
    /// Where the operator hands them out, if that is not the folder itself.
    issued: Option<Certificates>,
    machine: String,
    host: HostName,
}

impl Renewal {
    pub fn new(folder: &Folder, plan: &Plan, place: &Place) -> Renewal {
        let (issued, machine) = (plan.issued_certificates.clone().map(Certificates), plan.certified_machine().into());
        Renewal { folder: folder.clone(), issued, machine, host: place.host() }
    }

    /// Fails if the newest certificates cannot be used. The node then does not start, and a rolling restart stops there.
    pub fn load_and_watch(self) -> Result<Tls, Error> {
        let (seen, tls) = (self.texts(), self.load()?);
        let in_use = tls.clone();
        let watcher = thread::Builder::new().name("certificates".into());
        watcher.spawn(move || self.watch(seen, &in_use)).map(|_| tls).map_err(Error::System)
    }

    /// A certificate and its key are not replaced at one instant, and a disk may be full for a while. So a failure is
    /// tried again, but is logged only once for each change.
    fn watch(&self, mut seen: [Option<String>; 3], in_use: &Tls) -> ! {
        let mut has_failed = false;
        loop {
            thread::sleep(LOOK_EVERY);
            let has_changed = std::mem::replace(&mut seen, self.texts()) != seen;
            if !has_changed && !has_failed {
                continue;
            }
            let renewed = self.load().and_then(|it| it.checked().map_err(|why| Error::Refused(why.to_string())));
            has_failed = renewed.is_err();
            match renewed.map(|renewed| in_use.replace_with(&renewed)) {
                Ok(()) => tracing::info!("new connections use the renewed certificates"),
                Err(_) if !has_changed => {}
                Err(error) => tracing::warn!("the certificates have changed, and the old ones stay in use: {error}"),
            }
        }
    }

    fn texts(&self) -> [Option<String>; 3] {
        self.issued.as_ref().unwrap_or(&self.folder.certificates()).texts(&self.machine)
    }

    fn load(&self) -> Result<Tls, Error> {
        let (Renewal { folder, machine, host, .. }, own) = (self, self.folder.certificates());
        let Some(issued) = &self.issued else { return own.load(machine, host) };
        // Another of the machine's nodes may be halfway through the copy.
        let _held = folder.lock()?;
        if issued.has_news_for(&own, machine) || own.load(machine, host).is_err() {
            issued.copy_to(&own, machine, host)?;
        }
        own.load(machine, host)
    }
}
