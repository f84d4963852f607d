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
            let renewed = self.renewed();
            has_failed = renewed.is_err();
            match renewed.map(|renewed| in_use.replace_with(&renewed)) {
                Ok(()) => tracing::info!("new connections use the renewed certificates"),
                Err(_) if !has_changed => {}
                Err(error) => tracing::warn!("the certificates have changed, and the old ones stay in use: {error}"),
            }
        }
    }

    fn renewed(&self) -> Result<Tls, Error> {
        // Only a new certificate is copied, so the node's own copy says nothing of a key that has changed alone.
        self.issued.iter().try_for_each(|issued| issued.load(&self.machine, &self.host).map(drop))?;
        self.load()?.checked().map_err(|why| Error::Refused(why.to_string()))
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

#[cfg(test)]
mod tests {
    use std::{fs, net::Ipv4Addr};

    use super::*;

    #[test]
    fn a_key_that_is_spoiled_alone_is_no_renewal_and_the_sound_copy_stays() {
        let [dir, beside] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let issued = Certificates(beside.path().into());
        ["m0", "m1"].into_iter().for_each(|machine| issued.issue(machine, vec!["127.0.0.1".into()]).unwrap());
        let (folder, host) = (Folder::at(dir.path()).unwrap(), Ipv4Addr::LOCALHOST.into());
        let renewal = Renewal { folder, issued: Some(issued), machine: "m0".into(), host };
        assert!(renewal.renewed().is_ok());

        let key = beside.path().join("machine-m0.key");
        let sound = fs::read(&key).unwrap();
        fs::copy(beside.path().join("machine-m1.key"), &key).unwrap();
        assert!(renewal.renewed().is_err(), "another machine's key passes for a renewal");
        assert!(renewal.load().is_ok());

        fs::write(&key, sound).unwrap();
        assert!(renewal.renewed().is_ok());
    }
}
