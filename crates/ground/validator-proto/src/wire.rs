//! The messages of the consensus service. Each pair of validators shares one connection per epoch, which
//! the lower number dials. The dialer sends a [`Hello`]; every later frame, in both directions, is a [`PeerMessage`].

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{Hash, RootAnchor, RootUpdate, StateChunk};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub epoch: u32,
    /// Random at each start. It tells two processes with one key apart.
    pub process_id: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Ledger(orbital_ledger::Message),
    Finality(orbital_finality::PeerMessage),
    Heartbeat(Heartbeat),
    /// For a peer whose heartbeats show an older root head.
    Head(Box<RootUpdate>),
    /// Another process has connected with the recipient's key since the recipient first did.
    Superseded,
    /// For a peer whose heartbeats show fewer root-final entries.
    WitnessedAnchor(Box<RootAnchor>),
    /// They precede a [`Self::Head`] that lists them. It needs format 4.
    HeadChunks(Vec<StateChunk>),
    /// It is sent only once the committee has had endorsers.
    Endorser(orbital_finality::EndorserMessage),
}

/// The sender's state at some time after it received the heartbeat that it echoes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// Microseconds on the sender's monotonic clock.
    pub sent_at_us: u64,
    /// `sent_at_us` of the recipient's newest heartbeat on this connection. A sender whose disk may be old echoes none.
    pub echoed_us: Option<u64>,
    /// Whether a read at the sender waits for the lease, so that the recipient should answer at once.
    pub requests_echo: bool,
    pub log_size: u64,
    /// `BlockHeader::get_position` of the sender's root head.
    pub head_position: (u32, u64),
    pub registry_hash: Hash,
    /// The number of entries that the sender knows to be root-final.
    pub root_final_size: u64,
}
