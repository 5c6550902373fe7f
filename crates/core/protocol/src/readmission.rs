//! The governance decision that lets satellites vote again although no quorum is left to finalize their rejoin.

use crate::{derive::*, *};

/// The leading bytes of a rejoin nonce are a big-endian counter. The others are random, apart from the two fields below.
const NONCE_COUNTER_SIZE: usize = 4;
/// In a nonce with [`OLD_DISK_MARKER`], this byte counts the incarnations before the previous one whose orders stay valid.
const KEPT_COUNT_INDEX: usize = NONCE_COUNTER_SIZE;
/// Ends the nonce of a satellite whose disk is old, but not lost. Earlier releases take it for random bytes.
const OLD_DISK_MARKER: [u8; 4] = *b"kept";

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Readmission {
    /// The highest certified block that any node reported. It replaces the lost locks. A second readmission of the same
    /// operation, without requests, names a descendant that can be final, and that the root must extend. A
    /// third, equal to the second, overrides the checkpoint locks that refuse that descendant.
    pub base: BlockId,
    /// The highest view that any node reported. The satellites may have voted in it, so they vote only in later ones.
    pub view: View,
    pub requests: Vec<ReadmittedRequest>,
    /// Only release 10e8ad4 sets it and acts on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endorsement: Option<Box<FastPathEndorsement>>,
}

/// The gateways' signature on a block in the fast path of release 10e8ad4.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FastPathEndorsement {
    pub block: BlockId,
    pub signature: BlsSignature,
}

/// The nonce ties the decision to one loss of state: a satellite draws a new one at each start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadmittedRequest {
    pub satellite: NodeId,
    #[serde(with = "hex", rename = "nonce_hex")]
    pub nonce: [u8; 16],
}

impl Readmission {
    pub fn has_request(&self, satellite: NodeId, nonce: &[u8; 16]) -> bool {
        self.requests.iter().any(|request| request.satellite == satellite && is_same_rejoin(&request.nonce, nonce))
    }
}

impl GovernanceOperation {
    pub fn list_adopted_anchors(&self) -> impl Iterator<Item = &AnchorCertificate> {
        self.actions.iter().flat_map(|action| match action {
            GovernanceAction::AdoptLocks { anchors } => anchors.as_slice(),
            _ => &[],
        })
    }

    pub fn confirms_locks(&self, log: LogId) -> bool {
        (self.actions.iter())
            .any(|action| matches!(action, GovernanceAction::ConfirmLocks { logs } if logs.contains(&log)))
    }

    pub fn list_readmissions(&self) -> impl Iterator<Item = &Readmission> {
        self.actions.iter().filter_map(|action| match action {
            GovernanceAction::ReadmitSatellites(readmission) => Some(readmission),
            _ => None,
        })
    }

    /// An operation states that by repeating its second readmission.
    pub fn overrides_locks(&self) -> bool {
        matches!(Vec::from_iter(self.list_readmissions())[..], [_, second, third] if second == third)
    }
}

/// Returns whether two rejoin nonces differ at most in their counters and their counts of kept incarnations.
pub fn is_same_rejoin(left: &[u8; 16], right: &[u8; 16]) -> bool {
    left[KEPT_COUNT_INDEX + 1..] == right[KEPT_COUNT_INDEX + 1..]
}

/// Returns `nonce` with the counter that follows the one of `previous`, or with 0. Nodes relay only a satellite's
/// greatest nonce, so this replaces a pending request from an earlier start.
pub fn set_rejoin_counter(mut nonce: [u8; 16], previous: Option<[u8; 16]>) -> [u8; 16] {
    let read_counter = |previous: [u8; 16]| u32::from_be_bytes(std::array::from_fn(|index| previous[index]));
    let counter = previous.map_or(0, |previous| read_counter(previous).saturating_add(1));
    nonce[..NONCE_COUNTER_SIZE].copy_from_slice(&counter.to_be_bytes());
    nonce
}

impl RejoinRequest {
    /// Returns the oldest incarnation whose orders the satellite takes once this request is final. After a rejoin from an
    /// old disk, its gate holds each command that a lost record could concern, as after any old disk.
    pub fn get_oldest_valid_incarnation(&self) -> u32 {
        if self.nonce.ends_with(&OLD_DISK_MARKER) {
            self.previous_incarnation.saturating_sub(self.nonce[KEPT_COUNT_INDEX].into())
        } else {
            self.previous_incarnation.saturating_add(1)
        }
    }
}

impl RootState {
    /// Returns whether `satellite` refuses the orders for `incarnation`. No later state reverts that.
    pub fn is_incarnation_obsolete(&self, satellite: NodeId, incarnation: u32) -> bool {
        incarnation < self.get_oldest_valid_incarnation(satellite)
    }

    /// Returns `nonce` for a rejoin of `satellite` from this state that keeps its orders valid, for up to 256 incarnations.
    pub fn set_old_disk_marker(&self, satellite: NodeId, mut nonce: [u8; 16]) -> [u8; 16] {
        let kept_count = self.get_incarnation(satellite) - self.get_oldest_valid_incarnation(satellite);
        nonce[KEPT_COUNT_INDEX] = kept_count.try_into().unwrap_or(u8::MAX);
        *nonce.last_chunk_mut().expect("the marker is shorter than a nonce") = OLD_DISK_MARKER;
        nonce
    }

    fn get_oldest_valid_incarnation(&self, satellite: NodeId) -> u32 {
        self.chain.rejoins.get(&satellite).map_or(0, RejoinRequest::get_oldest_valid_incarnation)
    }
}
