//! The pass protocol: framing, authentication and retransmission.
