//! Bounds the open cancellations of each submitter, since the nodes that deliver them evict none.
//!
//! Six centers together stay within an operator's share at a satellite and at a gateway.

use orbital_protocol::{ledger::Refusal, *};
use std::collections::BTreeMap;

/// About what a receipt and an inclusion proof add to an order.
const PROOF_BYTES: usize = 600;
/// Per submitter and satellite. It holds about 8,000 commands of their owner, or 650 orders that name one each.
pub const MAX_OPEN_CANCELLATION_BYTES: usize = 512 << 10;
/// Per submitter.
const MAX_TOTAL_BYTES: usize = 5 << 20;
/// Per submitter, and the only limit in format 3, where a campaign takes one order per command. It holds about 40,000.
const MAX_FORMAT_3_BYTES: usize = 32 << 20;

pub(super) fn compute_weight(command: &SignedCommand) -> usize {
    codec::get_encoded_size(command) + PROOF_BYTES
}

/// The bytes of the cancellations that await their satellite's answer.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CancellationUsage(BTreeMap<(PrincipalId, NodeId), usize>);

impl CancellationUsage {
    pub(super) fn add_weight(&mut self, submitter: PrincipalId, satellite: NodeId, weight: usize) {
        *self.0.entry((submitter, satellite)).or_default() += weight;
    }

    /// Refuses a cancellation whose submitter has reached a limit. One submission can pass a limit by its own size.
    pub fn check_submission(&self, submission: &Submission, format: FleetFormat) -> Result<(), Refusal> {
        let client = submission.client;
        let get_total_bytes =
            || self.0.range((client, NodeId(0))..=(client, NodeId(u16::MAX))).map(|(_, bytes)| bytes).sum::<usize>();
        let orders = submission.entries.iter().filter_map(Entry::get_order);
        for satellite in orders.filter(|order| order.action.is_cancellation()).map(|order| order.satellite) {
            let bytes = self.0.get(&(client, satellite)).copied().unwrap_or_default();
            let refusal = Refusal::CancellationLimit { satellite };
            if format >= FleetFormat::V4
                && (bytes >= MAX_OPEN_CANCELLATION_BYTES || get_total_bytes() >= MAX_TOTAL_BYTES)
            {
                return Err(refusal);
            }
            if format < FleetFormat::V4 && get_total_bytes() >= MAX_FORMAT_3_BYTES {
                // Clients of that format cannot decode the typed refusal.
                return Err(Refusal::Invalid(refusal.to_string()));
            }
        }
        Ok(())
    }
}
