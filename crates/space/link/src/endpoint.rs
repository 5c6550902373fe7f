//! One node's end of the links to all of its peers.

use crate::MAX_SECRET_COUNT;
use crate::cipher::{FrameKey, FrameNumbers, LinkSecret};
use crate::frame::{FrameError, InstanceId};
use crate::modem::Carrier;
use crate::peer::{KeyPair, PeerLink};
use orbital_protocol::{FrameLoss, MissionTime, NodeId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A peer on a busy machine may stall for this much wall time, in a disk sync or in the scheduler.
const MAX_STALL_WALL_MS: f64 = 200.0;
/// Leaves half of a typical pass to a one-way session at any clock speed.
const MAX_STALL_MS: u64 = 240_000;

/// Returns the mission time for which a peer may stall, at `clock_speed` mission time per wall time.
pub fn compute_stall_ms(clock_speed: f64) -> u64 {
    ((MAX_STALL_WALL_MS * clock_speed) as u64).min(MAX_STALL_MS)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The endpoint starts to pull messages for `peer`.
    ///
    /// If `is_two_way`, the peer opens a session too, and every pulled message arrives, in order, until the session
    /// closes. Otherwise the peer has not answered for 15 to 30 s: messages are sent with redundancy, arrive in order
    /// or not at all, and no reply is expected.
    SessionOpened { peer: NodeId, is_two_way: bool },
    /// Messages pulled for `peer` may not have arrived, and the peer may have lost what it received. A new session
    /// follows within the same pass if the peer restarted, or if it started or stopped answering.
    SessionClosed { peer: NodeId },
    /// A message that `peer` once sent to this node. Messages also arrive while no session is open.
    ///
    /// If `is_fresh`, the peer transmitted it after it heard this node in this pass, so it is not a replay. Without
    /// a return path that cannot be shown, and the message may be a recording from before a restart of either node.
    /// A fresh message has waited in queues, stalls and retransmissions for at most `max_delay_ms`, the time since
    /// this node first answered the peer's stream.
    Message { peer: NodeId, bytes: Vec<u8>, is_fresh: bool, max_delay_ms: u64 },
}

/// A frame for the modem.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub peer: NodeId,
    pub datagram: Vec<u8>,
}

/// Per peer, memory is bounded by one window and one message in each direction. Both are freed after the pass.
pub struct Endpoint {
    node: NodeId,
    network_id: [u8; 32],
    instance: InstanceId,
    frame_numbers: FrameNumbers,
    peers: BTreeMap<NodeId, PeerLink>,
    /// The peers with a carrier or a timer, so that polling does not depend on the fleet's size.
    active_peers: BTreeSet<NodeId>,
    events: VecDeque<Event>,
    last_time: MissionTime,
    /// The sum of all backward steps of the caller's clock. Internal time is the caller's plus this value.
    clock_correction_ms: u64,
    min_silence_ms: u64,
}

impl Endpoint {
    /// `network_id` is the genesis hash. `instance_seed` must be random and new at every start, because replay
    /// protection and the nonces depend on its low 96 bits.
    pub fn new(node: NodeId, network_id: [u8; 32], instance_seed: u128) -> Self {
        let [instance @ .., _, _] = (instance_seed as u64).to_le_bytes();
        Self {
            node,
            network_id,
            instance,
            frame_numbers: FrameNumbers((instance_seed >> 48) as u64),
            peers: BTreeMap::new(),
            active_peers: BTreeSet::new(),
            events: VecDeque::new(),
            last_time: MissionTime(0),
            clock_correction_ms: 0,
            min_silence_ms: 0,
        }
    }

    /// Sets the mission time per wall time, so that a short stall of the peer's process is not taken for a one-way
    /// pass. Unnecessary at speed 1 and on virtual time.
    pub fn with_clock_speed(self, clock_speed: f64) -> Self {
        Self { min_silence_ms: compute_stall_ms(clock_speed), ..self }
    }

    /// Replaces the secrets shared with `peer`, newest first. An empty list revokes the peer.
    ///
    /// After a key rotation, also pass the secret of the previous key: the link works while both sides have any
    /// secret in common. Secrets beyond [`MAX_SECRET_COUNT`] are ignored.
    pub fn set_peer_secrets(&mut self, peer: NodeId, secrets: &[LinkSecret]) {
        let keys = (secrets.iter().take(MAX_SECRET_COUNT))
            .map(|secret| KeyPair {
                own_key: secret.own_key,
                outbound: FrameKey::derive(&self.network_id, &secret.shared_secret, self.node, peer),
                inbound: FrameKey::derive(&self.network_id, &secret.shared_secret, peer, self.node),
            })
            .collect();
        self.peers.entry(peer).or_insert_with(|| PeerLink::new(peer, self.instance)).set_keys(keys, &mut self.events);
    }

    /// Reports that the transmitter toward `peer` is up at `bytes_per_s`, or down. Repeating a report has no effect.
    pub fn handle_carrier(&mut self, peer: NodeId, bytes_per_s: Option<u32>) {
        let state = self.peers.entry(peer).or_insert_with(|| PeerLink::new(peer, self.instance));
        state.handle_carrier(bytes_per_s, &mut self.events);
        self.update_active_peers(peer);
    }

    /// Reports a modem's status: the transmitter is down toward every peer that is not listed.
    pub fn handle_carriers(&mut self, carriers: &[Carrier]) {
        for peer in self.active_peers.clone() {
            if carriers.iter().all(|carrier| carrier.peer != peer) {
                self.handle_carrier(peer, None);
            }
        }
        for carrier in carriers {
            self.handle_carrier(carrier.peer, Some(carrier.bytes_per_s));
        }
    }

    /// Closes every open session, and begins a new one, which the peer notices as it does after a restart.
    pub fn restart_sessions(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.restart_stream(&mut self.events));
    }

    /// Handles a datagram that the modem received from `peer`. An error is routine and needs no action.
    pub fn handle_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) -> Result<(), FrameError> {
        let now = self.correct_time(now);
        self.peers.get_mut(&peer).ok_or(FrameError::UnknownPeer)?.handle_datagram(now, datagram, &mut self.events)?;
        self.update_active_peers(peer);
        Ok(())
    }

    /// Runs the timers that are due. It may be called at any time.
    pub fn handle_timeout(&mut self, now: MissionTime) {
        let now = self.correct_time(now);
        self.active_peers.retain(|peer| {
            self.peers.get_mut(peer).is_some_and(|state| {
                state.handle_timeout(now, self.min_silence_ms, &mut self.events);
                state.is_active()
            })
        });
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns the next frame that may be sent now.
    ///
    /// `pull_message` returns the next message for a peer, of at most [`crate::MAX_MESSAGE_SIZE`] bytes. It is called
    /// only in an open session, and only when the message's first byte fits in this frame.
    pub fn poll_transmit(
        &mut self,
        now: MissionTime,
        mut pull_message: impl FnMut(NodeId) -> Option<Vec<u8>>,
    ) -> Option<Transmit> {
        let now = self.correct_time(now);
        self.active_peers.iter().find_map(|&peer| {
            let datagram =
                self.peers.get_mut(&peer)?.poll_transmit(now, &mut self.frame_numbers, &mut || pull_message(peer))?;
            Some(Transmit { peer, datagram })
        })
    }

    /// Returns when to call [`Self::handle_timeout`] and poll again, if no other input comes first.
    pub fn get_deadline(&self) -> Option<MissionTime> {
        let deadline = self.active_peers.iter().filter_map(|peer| self.peers.get(peer)?.get_deadline()).min()?;
        Some(MissionTime(deadline.0.saturating_sub(self.clock_correction_ms)))
    }

    /// Lists each peer to which a two-way session has sent data.
    pub fn list_frame_losses(&self) -> impl Iterator<Item = (NodeId, FrameLoss)> {
        self.peers.iter().map(|(peer, link)| (*peer, link.frame_loss)).filter(|(_, loss)| loss.sent_count > 0)
    }

    fn update_active_peers(&mut self, peer: NodeId) {
        if self.peers.get(&peer).is_some_and(PeerLink::is_active) {
            self.active_peers.insert(peer);
        } else {
            self.active_peers.remove(&peer);
        }
    }

    /// Returns a time that never decreases, so that a clock that steps back does not suspend the pacer or timers.
    fn correct_time(&mut self, now: MissionTime) -> MissionTime {
        self.clock_correction_ms = self.clock_correction_ms.saturating_add(self.last_time.0.saturating_sub(now.0));
        self.last_time = now;
        now.add_ms(self.clock_correction_ms)
    }
}
