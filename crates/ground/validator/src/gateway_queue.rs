//! The messages that wait for one gateway's connection.
//!
//! The open commands can exceed any send buffer, and a gateway can ask for all of them again at any time. So each waits
//! here once, behind every other message and every cancellation, and their authors take turns.

use orbital_net::{Frame, SendError};
use orbital_protocol::{CommandBundle, Ed25519PublicKey, LogId, PrincipalId, Registry, ToGateway};
use std::collections::{BTreeMap, VecDeque};

/// A root head in chunks comes on top of the other messages.
const MAX_MESSAGE_BYTES: usize = (8 << 20) + orbital_protocol::MAX_HEAD_BYTES;
/// Holds a full share of the largest commands of three principals. Gateways that are sent one frame share its memory.
const MAX_BUNDLE_BYTES: usize = 512 << 20;

type BundleLocation = (LogId, u64);

#[derive(Default)]
pub(crate) struct GatewayQueue {
    messages: VecDeque<Frame>,
    message_bytes: usize,
    cancellations: BundleQueue,
    /// [`ToGateway::CancellationsRepeated`], which follows `cancellations`.
    confirmation: Option<Frame>,
    /// They wait for the first confirmation, since a cancellation may have been dropped before this connection.
    commands: BundleQueue,
    is_released: bool,
}

impl GatewayQueue {
    /// A replaced or retired validator may never confirm, and can be the only holder of a command. Its commands do not wait.
    pub fn new(registry: &Registry, key: &Ed25519PublicKey) -> Self {
        let logs = registry.list_active_centers().filter_map(|center| registry.get_current_log(center));
        let is_current =
            logs.filter_map(|log| registry.get_validators(log)).any(|set| set.find_validator(key).is_some());
        Self { is_released: !is_current, ..Self::default() }
    }

    /// `frame` encodes `message`. The queue is full only if the gateway has long stopped reading.
    pub fn push_message(&mut self, registry: &Registry, message: &ToGateway, frame: Frame) -> Result<(), SendError> {
        match message {
            ToGateway::Command(bundle) => {
                let action = bundle.get_command().map(|signed| &signed.order.action);
                let queue = match action {
                    Ok(action) if action.is_cancellation() => &mut self.cancellations,
                    _ => &mut self.commands,
                };
                queue.push_bundle(get_author(registry, bundle), (bundle.get_checkpoint().log, bundle.index), frame);
            }
            ToGateway::CancellationsRepeated => (self.confirmation, self.is_released) = (Some(frame), true),
            _ => {
                self.message_bytes += frame.get_byte_count();
                self.messages.push_back(frame);
            }
        }
        let bundle_bytes = self.cancellations.byte_count + self.commands.byte_count;
        if self.message_bytes > MAX_MESSAGE_BYTES || bundle_bytes > MAX_BUNDLE_BYTES {
            Err(SendError::Full)
        } else {
            Ok(())
        }
    }

    pub fn pop_frame(&mut self) -> Option<Frame> {
        let message = self.messages.pop_front().inspect(|frame| self.message_bytes -= frame.get_byte_count());
        message
            .or_else(|| self.cancellations.pop_bundle())
            .or_else(|| self.confirmation.take())
            .or_else(|| self.is_released.then(|| self.commands.pop_bundle())?)
    }
}

/// An approved command is submitted by its approver, and must keep its order among those of its first signer. Any signature
/// beyond the two that authorize it may be forged, so such a copy is charged to its submitter.
fn get_author(registry: &Registry, bundle: &CommandBundle) -> PrincipalId {
    match bundle.get_command() {
        Ok(signed) if signed.signatures.len() == 2 && signed.order.needs_two_signers(registry) => {
            signed.signatures[0].0
        }
        _ => bundle.leaf.client,
    }
}

#[derive(Default)]
struct BundleQueue {
    frames: BTreeMap<BundleLocation, Frame>,
    locations_by_author: BTreeMap<PrincipalId, VecDeque<BundleLocation>>,
    /// The keys of `locations_by_author`, in the order of their turns.
    authors: VecDeque<PrincipalId>,
    byte_count: usize,
}

impl BundleQueue {
    /// A bundle that is already queued keeps its position, and gets the newer proof.
    fn push_bundle(&mut self, author: PrincipalId, location: BundleLocation, frame: Frame) {
        self.byte_count += frame.get_byte_count();
        if let Some(previous) = self.frames.insert(location, frame) {
            self.byte_count -= previous.get_byte_count();
            return;
        }
        let locations = self.locations_by_author.entry(author).or_default();
        if locations.is_empty() {
            self.authors.push_back(author);
        }
        locations.push_back(location);
    }

    fn pop_bundle(&mut self) -> Option<Frame> {
        let author = self.authors.pop_front()?;
        let locations = self.locations_by_author.get_mut(&author).expect("an author in the rotation has a queue");
        let location = locations.pop_front().expect("an author in the rotation has a bundle");
        if locations.is_empty() {
            self.locations_by_author.remove(&author);
        } else {
            self.authors.push_back(author);
        }
        let frame = self.frames.remove(&location).expect("a queued location has a frame");
        self.byte_count -= frame.get_byte_count();
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::{FillerLog, TestFleet};
    use orbital_protocol::*;

    /// Queues a command per list of signers, submitted by the last of them. Returns their indexes in the order of sending.
    fn list_sent_indexes(apid: u16, signer_lists: &[[u32; 2]]) -> Vec<usize> {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let mut log = FillerLog::default();
        let mut queue = GatewayQueue::default();
        let encode_index = |index: usize| Frame::encode_message(&vec![0u8; index]);
        for signers in signer_lists.iter().map(|signers| signers.map(PrincipalId)) {
            let command = fleet.sign_command(TestFleet::create_order(NodeId(1), apid, 0), &signers);
            let leaf = TestFleet::create_leaf(MissionTime::ZERO, Entry::Command(Box::new(command)));
            let index = log.append_leaf(Leaf { client: signers[1], ..leaf });
            let receipt = fleet.sign_receipt(Checkpoint::read(&log, TestFleet::LOG, index + 1).unwrap(), 1..=5);
            let bundle = TestFleet::create_bundle(&log, index, CommandFinality::GroundFinal(receipt));
            let message = ToGateway::Command(Box::new(bundle));
            queue.push_message(&fleet.genesis.registry, &message, encode_index(index as usize)).unwrap();
        }
        assert!(queue.pop_frame().is_none(), "a command precedes the repetition of the cancellations");
        queue.push_message(&fleet.genesis.registry, &ToGateway::CancellationsRepeated, encode_index(0)).unwrap();
        let frames = std::iter::from_fn(|| queue.pop_frame()).skip(1);
        frames.map(|frame| frame.get_byte_count() - encode_index(0).get_byte_count()).collect()
    }

    #[test]
    fn send_burns_of_one_operator_in_ledger_order_whoever_approves_them() {
        assert_eq!(list_sent_indexes(BURN_APID, &[[1, 2], [1, 2], [1, 3], [4, 2]]), [0, 3, 1, 2]);
    }

    #[test]
    fn charge_routine_command_to_its_submitter_whichever_signer_it_names_first() {
        assert_eq!(list_sent_indexes(HOUSEKEEPING_APID, &[[1, 2], [1, 2], [1, 3]]), [0, 2, 1]);
    }
}
