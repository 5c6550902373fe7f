//! Passes the gate's decisions to the outcome chain, and selects the key and incarnation that sign them.

use orbital_command::Gate;
use orbital_command::courier::OutcomeChainState;
use orbital_protocol::*;
use orbital_relay::Relay;
use orbital_root::VotingStatus;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Reporter {
    /// The committee epoch for which `signer` was selected.
    committee_epoch: Option<u32>,
    signer: Option<Arc<dyn Signer>>,
}

impl Reporter {
    /// Starts the chain. One that is new takes over what the gate remembers from a record of format version 1.
    pub fn new(now: MissionTime, relay: &mut Relay, gate: &Gate, state: Arc<OutcomeChainState>) -> Self {
        let is_new = state.is_new();
        let courier = relay.get_courier_mut();
        courier.start_chain(now, gate.create_chain_config(), state);
        if is_new {
            gate.list_outcomes().for_each(|outcome| courier.record_outcome(now, outcome));
            gate.list_pending_bundles().for_each(|bundle| courier.record_admission(bundle));
        }
        Self::default()
    }

    /// The links get `gate_time`, which ignores steps of the clock that reads `now`.
    pub fn report_outcomes(
        &mut self,
        now: MissionTime,
        gate_time: MissionTime,
        relay: &mut Relay,
        outcomes: &[Outcome],
        is_gate_busy: bool,
    ) {
        for outcome in outcomes {
            relay.get_courier_mut().record_outcome(gate_time, outcome.clone());
        }
        if relay.get_courier().has_open_batch(gate_time, is_gate_busy) {
            return;
        }
        let root = relay.get_root_state();
        let satellite = relay.get_setup().node;
        if self.committee_epoch != Some(root.registry.committee.epoch) {
            self.committee_epoch = Some(root.registry.committee.epoch);
            self.signer = find_last_signer(relay);
        }
        let is_rejoining = is_rejoining(relay.get_replica().get_voting_status());
        let incarnation = (!is_rejoining).then(|| root.get_incarnation(satellite));
        if let Some(signer) = &self.signer {
            relay.get_courier_mut().sign_links(now, signer, incarnation);
        }
    }
}

pub(crate) fn is_rejoining(status: VotingStatus) -> bool {
    matches!(status, VotingStatus::Rejoining | VotingStatus::Readmitted)
}

/// Returns the satellite's key in the newest committee that lists one which it holds. A retired satellite has one too.
fn find_last_signer(relay: &Relay) -> Option<Arc<dyn Signer>> {
    let setup = relay.get_setup();
    (0..=relay.get_root_state().registry.committee.epoch).rev().find_map(|epoch| {
        let key = relay.get_verifier().get_committee(epoch).ok()?.get_satellite_keys(setup.node)?.ed25519;
        setup.signers.iter().find(|signer| signer.get_ed25519_key() == key).cloned()
    })
}
