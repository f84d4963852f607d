//! Running the program again in this process, with a note for its next life.
//!
//! A stack often overflows inside the allocator, which then stays locked. So all is made ready beforehand, and the
//! note travels in the environment.

use std::{
    env,
    ffi::{CString, OsString, c_char},
    io,
    os::unix::ffi::OsStringExt,
    path::PathBuf,
    ptr,
    sync::{Mutex, PoisonError},
};

use nix::{libc::execve, sys::signal::SigSet};

const VARIABLE: &str = "TIDEWATER_NOTE_TO_SELF";
/// Twice this is as long as Linux lets one variable be.
const MOST_NOTE_BYTES: usize = 63 << 10;

pub struct Rerun(Mutex<Prepared>);

/// The lists end with a null. What they point to is never freed.
struct Prepared {
    arguments: Vec<*const c_char>,
    /// The first is a place for the `variable`.
    environment: Vec<*const c_char>,
    variable: Vec<u8>,
}

// SAFETY: nothing changes or frees what the lists point to, but for the `variable`, which goes with them.
unsafe impl Send for Prepared {}

/// Empty in a first life.
pub fn note_from_last_life() -> Vec<u8> {
    env::var(VARIABLE).ok().and_then(|text| hex::decode(text).ok()).unwrap_or_default()
}

impl Rerun {
    pub fn prepare(program: PathBuf) -> Rerun {
        let arguments = [program.into_os_string()].into_iter().chain(env::args_os().skip(1));
        let others = env::vars_os().filter(|(name, _)| name != VARIABLE);
        let others = others.map(|(name, value)| OsString::from_iter([name, "=".into(), value]));
        let environment = list([OsString::new()].into_iter().chain(others));
        let mut variable = format!("{VARIABLE}=").into_bytes();
        variable.resize(variable.len() + 2 * MOST_NOTE_BYTES + 1, 0);
        Rerun(Mutex::new(Prepared { arguments: list(arguments), environment, variable }))
    }

    /// Returns only if it cannot. It allocates nothing, so a signal's handler may call it.
    pub fn with_note(&self, note: &[u8]) -> io::Error {
        let Prepared { arguments, environment, variable } = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let note = if note.len() <= MOST_NOTE_BYTES { note } else { &[] };
        let (text, rest) = variable[VARIABLE.len() + 1..].split_at_mut(2 * note.len());
        _ = hex::encode_to_slice(note, text);
        rest[0] = 0;
        environment[0] = variable.as_ptr().cast();
        // The signals that a handler holds back would stay so in the next life.
        _ = SigSet::empty().thread_set_mask();
        // SAFETY: both lists end with a null, and so does each of their strings.
        unsafe { execve(arguments[0], arguments.as_ptr(), environment.as_ptr()) };
        io::Error::last_os_error()
    }
}

fn list(words: impl Iterator<Item = OsString>) -> Vec<*const c_char> {
    let leak = |word: OsString| CString::new(word.into_vec()).expect("the system gave it").into_raw().cast_const();
    words.map(leak).chain([ptr::null()]).collect()
}
