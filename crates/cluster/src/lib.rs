//! Creates and supervises a local cluster of node processes.
