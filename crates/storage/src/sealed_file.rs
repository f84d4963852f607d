//! Small files that end in a checksum, and are replaced whole or not at all.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use xxhash_rust::xxh3::Xxh3Default;

use crate::{error::Fault, reading::read_saved, system::sync_folder};

pub const SEAL_BYTES: usize = 17;

/// In text, so that a file of text stays readable.
pub fn seal(content: &[u8]) -> String {
    seal_parts(&[content])
}

fn seal_parts(parts: &[&[u8]]) -> String {
    let mut checksum = Xxh3Default::new();
    parts.iter().for_each(|part| checksum.update(part));
    format!("{:016x}\n", checksum.digest())
}

pub fn replace(folder: &Path, name: &str, content: &[u8]) -> io::Result<()> {
    replace_by_parts(folder, name, &[content])
}

/// For content that is too large to be copied into one piece.
pub fn replace_by_parts(folder: &Path, name: &str, parts: &[&[u8]]) -> io::Result<()> {
    let draft = folder.join(format!("{name}.draft"));
    let mut file = File::create(&draft)?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.write_all(seal_parts(parts).as_bytes())?;
    crate::slow_syncs::before_sync();
    file.sync_all()?;
    fs::rename(draft, folder.join(name))?;
    sync_folder(folder)
}

/// `None` if there is no such file.
pub fn read(folder: &Path, name: &str) -> Result<Option<Vec<u8>>, Fault> {
    let path = folder.join(name);
    let mut content = match read_saved(&path, || fs::read(&path)) {
        Err(fault) if fault.is_not_found() => return Ok(None),
        other => other?,
    };
    let found = content.split_off(content.len().saturating_sub(SEAL_BYTES));
    if found != seal(&content).as_bytes() {
        return Err(Fault::Damage(format!("{} fails its checksum", path.display())));
    }
    // A killed process may have renamed the file and not synced the folder.
    sync_folder(folder)?;
    Ok(Some(content))
}
