//! The low-latency BFT core of the ground ledger and the sequencer.
