//! Stories about a real data folder, told through the public interface.

mod cut_short;
mod flushes;
mod folder;
mod host;
mod store;
mod witness;
