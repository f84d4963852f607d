//! Files that are for their owner alone.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};

use crate::Error;

/// Refuses a file that is open to everyone.
pub fn read(path: &Path) -> Result<String, Error> {
    if !is_closed_to_others(path).map_err(Error::file(path))? {
        let remedy = "every user of this machine can get at it; run `chmod 600` on it";
        return Err(Error::Secret { path: path.into(), remedy });
    }
    fs::read_to_string(path).map_err(Error::file(path))
}

/// Creates the folder, or closes to others the one that is there. A link is left alone: it may lead to `/var/log`.
pub fn create_folder(path: &Path) -> Result<(), Error> {
    if path.is_symlink() {
        return Ok(());
    }
    let created = fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
    let close = || match fs::set_permissions(path, Permissions::from_mode(0o700)) {
        // Only the owner may do that, and a container may get another user id and write by way of its group.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied && is_closed_to_others(path)? => Ok(()),
        closed => closed,
    };
    created.and_then(|()| close()).map_err(Error::file(path))
}

fn is_closed_to_others(path: &Path) -> io::Result<bool> {
    Ok(fs::metadata(path)?.permissions().mode() & 0o007 == 0)
}

/// A file to lock. Whoever could read it could lock it too.
pub fn open_lock(path: &Path) -> Result<File, Error> {
    File::options().read(true).append(true).create(true).mode(0o600).open(path).map_err(Error::file(path))
}

/// Atomic and durable.
pub fn replace(folder: &Path, name: &str, contents: &[u8]) -> Result<(), Error> {
    let (path, draft) = (folder.join(name), folder.join(format!(".{name}.draft")));
    let write = || {
        // One that was left behind would keep its own mode, or could be a link to elsewhere.
        fs::remove_file(&draft).ok();
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(folder)?.sync_all()
    };
    write().map_err(Error::file(&path))
}

/// Makes a folder durable, with its entries and with each folder above it, which may be just as new.
pub fn sync_path(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()?;
    // One that cannot be opened or synced is not one that this process has made.
    std::path::absolute(folder)?
        .ancestors()
        .skip(1)
        .for_each(|above| _ = File::open(above).and_then(|it| it.sync_all()));
    Ok(())
}
