//! Keys, entries, certificates, root state and proof verification, without I/O.
