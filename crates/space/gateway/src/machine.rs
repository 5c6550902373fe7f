//! The interface between a driver and a gateway.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_command::courier::UploadError;
use orbital_protocol::gateway::GatewayStatus;
use orbital_protocol::*;
use orbital_relay::{NodeEvent, RadioNode, Transmit, Write};
use std::sync::Arc;

/// The entries of one submission.
const MAX_BATCH_SIZE: usize = 256;

/// What gateways send each other.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum WanMessage {
    Relay(orbital_relay::PassMessage),
    Sequencer(orbital_sequencer::SequencerMessage),
    /// A copy of an uplink or expiry for the ledger of `center`. The receiver logs it unless the sender does in time.
    Delivery {
        center: NodeId,
        delivery: Delivery,
    },
    /// A ledger has the entry, so the receiver drops its copy.
    DeliveryLogged(Delivery),
}

#[derive(Debug, Clone)]
pub struct ValidatorMessage {
    /// The message is for the connected validators of this center, or of every center if absent.
    pub center: Option<NodeId>,
    pub message: FromGateway,
}

/// An entry to submit under the gateway's own key. The driver submits it once, to `center`, and then calls
/// [`GatewayMachine::handle_log_result`]. The gateway decides on every retry and on every other center.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogRequest {
    pub id: u64,
    pub center: NodeId,
    pub entry: Entry,
}

impl LogRequest {
    /// Splits `requests` into batches that have one center and fit in one submission. Those of one center keep their order.
    pub fn split_into_batches(mut requests: Vec<Self>) -> Vec<Vec<Self>> {
        requests.sort_by_key(|request| request.center);
        let mut batches = Vec::<Vec<Self>>::new();
        let mut batch_bytes = 0;
        for request in requests {
            let size = codec::get_encoded_size(&request.entry);
            batch_bytes += size;
            let has_capacity = |batch: &&mut Vec<Self>| {
                batch[0].center == request.center && batch.len() < MAX_BATCH_SIZE && batch_bytes <= MAX_SUBMISSION_BYTES
            };
            if let Some(batch) = batches.last_mut().filter(has_capacity) {
                batch.push(request);
            } else {
                batches.push(vec![request]);
                batch_bytes = size;
            }
        }
        batches
    }
}

/// The driver must make `writes` durable before it acts on any other field.
#[derive(Debug, Default)]
#[must_use]
pub struct GatewayEffects {
    pub writes: Vec<Write>,
    pub transmits: Vec<Transmit>,
    /// Each must arrive, in order, or the session must close.
    pub wan_messages: Vec<(NodeId, WanMessage)>,
    pub validator_messages: Vec<ValidatorMessage>,
    pub log_requests: Vec<LogRequest>,
    pub events: Vec<NodeEvent>,
}

/// What a driver needs from a gateway. The effects of an input appear at the next poll.
pub trait GatewayMachine: RadioNode {
    /// Runs the timers that are due and returns the effects of all input so far.
    fn poll_effects(&mut self, now: MissionTime) -> GatewayEffects;

    /// Reports that the driver has read no input for a while, so that a cancellation may be unread. The driver must discard the
    /// unsent transmits, and pass [`ToGateway::CancellationsRepeated`] only from new connections. A test double ignores it.
    fn handle_pause(&mut self, _now: MissionTime) {}

    /// Both ends must open the session before either receives a message of it.
    fn open_wan_session(&mut self, now: MissionTime, peer: NodeId);

    fn close_wan_session(&mut self, peer: NodeId);

    fn handle_wan_message(&mut self, now: MissionTime, peer: NodeId, message: WanMessage);

    /// Returns what a validator of `center` must receive first on a new connection.
    fn list_validator_messages(&self, center: NodeId) -> Vec<FromGateway>;

    fn handle_validator_message(&mut self, now: MissionTime, log: LogId, validator: ValidatorId, message: ToGateway);

    /// Reports the end of a [`LogRequest`]. `is_logged`: the driver has a receipt.
    fn handle_log_result(&mut self, id: u64, center: NodeId, is_logged: bool);

    /// Stores a software image or contact plan. It is durable once the writes of the next poll are.
    fn upload_blob(&mut self, now: MissionTime, uploader: PrincipalId, bytes: &[u8]) -> Result<BlobId, UploadError>;

    /// Answers [`gateway::GatewayRequest::AnnounceOrders`]. `uploader` is absent for drafts. A test double refuses nothing.
    fn handle_announcement(
        &mut self,
        _now: MissionTime,
        _uploader: Option<PrincipalId>,
        _orders: &[gateway::OrderSummary],
    ) -> Option<gateway::ExcessOrder> {
        None
    }

    /// Returns the newest final head.
    fn get_snapshot(&self) -> Arc<RootSnapshot>;

    /// Returns the encoding of the contact plan that the final head names, if all of it has arrived.
    fn read_plan(&self) -> Option<Vec<u8>>;

    /// Returns a stored blob that the final head names as a dictionary. A test double has none.
    fn read_dictionary(&self, _id: BlobId) -> Option<Vec<u8>> {
        None
    }

    /// Returns whether the gateway holds all of the blob. A test double holds none.
    fn has_blob(&self, _id: BlobId) -> bool {
        false
    }

    /// Answers [`gateway::GatewayRequest::FindUnloggedCommands`]. A test double has no unlogged entry.
    fn find_unlogged_commands(&self, _ids: &[CommandId]) -> Vec<CommandId> {
        Vec::new()
    }

    /// Answers [`gateway::GatewayRequest::ListLoads`]. A test double has none.
    fn list_loads(&self, _now: MissionTime, _targets: &[NodeId]) -> Vec<gateway::QueuedLoad> {
        Vec::new()
    }

    /// A test double reports no pass.
    fn get_link_report(&self, _now: MissionTime) -> LinkReport {
        LinkReport::default()
    }

    /// Lists the changes to that plan that are in force. A test double has none.
    fn list_plan_changes(&self) -> Vec<Arc<SignedPlanChange>> {
        Vec::new()
    }

    fn get_vote_progress(&self, now: MissionTime, log: LogId, index: u64) -> VoteProgress;

    /// Returns the root replica, for operators' queries and for heads from outside a session. A test double has none.
    fn get_replica_mut(&mut self) -> Option<&mut orbital_root::Replica> {
        None
    }

    /// A test double has none.
    fn create_recovery_report(&self) -> Option<orbital_root::RecoveryReport> {
        None
    }

    fn get_status(&self, now: MissionTime) -> GatewayStatus;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_each_batch_within_one_submission() {
        let entry = Entry::OperatorAction { bytes: vec![0; 6000] };
        let batches =
            LogRequest::split_into_batches(vec![LogRequest { id: 0, center: NodeId::FIRST_CENTER, entry }; 100]);
        assert_eq!(Vec::from_iter(batches.iter().map(Vec::len)), [43, 43, 14]);
    }
}
