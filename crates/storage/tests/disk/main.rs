//! Stories about a real data folder, told through the public interface.

mod copies;
mod cut_short;
mod flushes;
mod folder;
mod host;
#[cfg(target_os = "linux")]
mod read_errors;
mod store;
mod witness;
