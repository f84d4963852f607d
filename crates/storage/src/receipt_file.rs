//! Where a real node keeps its [`Receipt`]: in a file in shared memory, which a crash of the machine takes with it.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, Read},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::Path,
};

use rustix::fs::OFlags;
use tidewater_protocol::Recovered;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    log::{Log, Receipt},
    system::{is_in_memory, unless_missing},
};

const PREFIX: &str = "tidewater-receipt-";

/// The file holds the data folder's path, a zero, and the receipt.
pub struct ReceiptFile {
    file: File,
    offset: u64,
    receipt: Receipt,
}

impl ReceiptFile {
    /// Checks the last receipt for this data folder, and replaces it. `None` if `shared_memory` can keep none. It is an
    /// error to leave the last one standing, since it would not tell of this boot.
    pub fn renew(shared_memory: &Path, data: &Path, log: &Log, recovered: &mut Recovered) -> io::Result<Option<Self>> {
        if !is_in_memory(shared_memory) {
            return Ok(None);
        }
        remove_orphans(shared_memory);
        let mut content = fs::canonicalize(data)?.into_os_string().into_encoded_bytes();
        let path = shared_memory.join(format!("{PREFIX}{:016x}", xxh3_64(&content)));
        content.push(0);
        let last = read_own(&path).and_then(|last| Receipt::decode(last.strip_prefix(&content[..])?.to_vec().into()));
        if last.is_some() {
            unless_missing(fs::remove_file(&path))?;
        } else {
            fs::remove_file(&path).ok();
        }
        let (offset, receipt) = (content.len() as u64, Receipt::renew(last, log, recovered));
        content.extend(receipt.encode());
        let created = File::options().write(true).create_new(true).mode(0o600).open(&path);
        match created.and_then(|file| file.write_all_at(&content, 0).map(|()| file)) {
            Ok(file) => Ok(Some(ReceiptFile { file, offset, receipt })),
            Err(error) => {
                tracing::warn!(file = %path.display(), "cannot keep a receipt, so a restart will cost this node its votes: {error}");
                Ok(None)
            }
        }
    }

    pub fn update(&mut self, change: impl FnOnce(&mut Receipt)) -> io::Result<()> {
        change(&mut self.receipt);
        self.file.write_all_at(&self.receipt.encode(), self.offset)
    }
}

/// Anyone may write in the folder, so only a plain file of this user's own is believed.
fn read_own(path: &Path) -> Option<Vec<u8>> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let (mut file, mut content) = (File::options().read(true).custom_flags(flags).open(path).ok()?, vec![]);
    let is_own = file.metadata().is_ok_and(|it| it.is_file() && it.uid() == rustix::process::geteuid().as_raw());
    (is_own && file.read_to_end(&mut content).is_ok()).then_some(content)
}

/// Those whose data folders are gone. Losing a receipt is always safe.
fn remove_orphans(shared_memory: &Path) {
    let entries = fs::read_dir(shared_memory).into_iter().flatten().flatten();
    for path in entries.filter(|it| it.file_name().as_bytes().starts_with(PREFIX.as_bytes())).map(|it| it.path()) {
        let content = read_own(&path).unwrap_or_default();
        let data = content.iter().position(|&byte| byte == 0).map(|end| Path::new(OsStr::from_bytes(&content[..end])));
        if data.is_some_and(|data| !data.exists()) {
            fs::remove_file(&path).ok();
        }
    }
}
