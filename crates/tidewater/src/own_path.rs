//! The path that this program was started from, which is where a new build of it will be installed.

use std::{env, path::PathBuf};

use crate::Error;

/// The system's own answer has every link resolved, and so would stay with the old build when one is turned to a new.
/// Ask at the start: later, the path may lead to another file.
pub fn own_path() -> Result<PathBuf, Error> {
    let resolved = env::current_exe().map_err(Error::System)?;
    let given = PathBuf::from(env::args_os().next().unwrap_or_default());
    let candidates = match given.components().count() {
        1 => env::split_paths(&env::var_os("PATH").unwrap_or_default()).map(|folder| folder.join(&given)).collect(),
        _ => vec![given],
    };
    // Whoever starts a program may call it anything.
    let is_this_program =
        |path: &PathBuf| path.canonicalize().is_ok_and(|it| resolved.canonicalize().is_ok_and(|own| own == it));
    Ok(candidates.iter().filter_map(|path| std::path::absolute(path).ok()).find(is_this_program).unwrap_or(resolved))
}
