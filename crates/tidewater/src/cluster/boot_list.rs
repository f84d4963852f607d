//! A node's saved list of the latest boots. A thread of its own writes it, so that no shard waits when a peer restarts.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
};

use parking_lot::Mutex;
use tidewater_node::Boots;
use tidewater_protocol::codec;

use super::{
    host_list::{checked, checksum},
    private_file,
};

const BOOTS: &str = "boots";

/// A list that is missing or damaged is learnt anew from the peers.
pub fn read(data: &Path) -> Boots {
    fs::read(data.join(BOOTS)).ok().and_then(|bytes| checked(codec::decode(&bytes).ok()?)).unwrap_or_default()
}

pub fn start_saver(data: PathBuf, cluster: String) -> io::Result<impl Fn(&Boots)> {
    let (newest, (wake, wakes)) = (Arc::new(Mutex::new(vec![])), mpsc::sync_channel(1));
    let to_save = newest.clone();
    thread::Builder::new().name("boot-list".into()).spawn(move || {
        for () in wakes.iter().filter(|()| tidewater_storage::belongs_to(&data, &cluster)) {
            let bytes = to_save.lock().clone();
            if let Err(error) = private_file::replace(&data, BOOTS, &bytes) {
                tracing::warn!("the list of boots cannot be saved: {error}");
            }
        }
    })?;
    Ok(move |boots: &Boots| {
        *newest.lock() = codec::encode(&(checksum(boots), boots)).to_vec();
        wake.try_send(()).ok();
    })
}
