//! Mutually authenticated TLS transport and the ground wire messages.
