//! RFC 6962 Merkle trees, proofs and compact ranges.
