//! Which cluster this node belongs to, that cluster's topology, and which process is each node.

pub mod announcing;
pub mod boots;
pub mod founding;
pub mod generation;
pub mod shape_saver;
pub mod topology;
