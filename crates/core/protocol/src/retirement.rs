//! The retirement of a center, built from actions that every release applies.
//!
//! A center never leaves the registry: its logs stay provable, and a satellite on 10e8ad4 counts every center's gateway
//! in the sequencer's quorum and in an endorsement. A retired gateway therefore gets a BLS key whose secret is public,
//! and the other gateways add its signature. Nobody knows the secrets of its other two keys, so nobody can connect as it.

use crate::*;
use std::sync::Arc;

/// Marks a retired gateway.
const RETIRED_LINK_KEY: X25519PublicKey = X25519PublicKey(*b"orbital/1/retired-center-gateway");
/// A satellite keeps each outcome until it is root-final at this many centers.
pub const MIN_ACTIVE_CENTER_COUNT: usize = 2;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RetirementError {
    #[error("center {0} does not exist or is already retired")]
    NotActive(NodeId),
    #[error(
        "{MIN_ACTIVE_CENTER_COUNT} centers must remain, since each outcome is logged at that many; add a center first"
    )]
    TooFewCenters,
}

impl Center {
    pub fn is_retired(&self) -> bool {
        self.gateway.x25519 == RETIRED_LINK_KEY
    }
}

impl RootState {
    /// Returns whether `log` can be the epoch that [`Registry::create_closing_actions`] opens and closes at once. An epoch
    /// that had the same validators as the previous one, and was closed before its first anchor, leaves the same state.
    pub fn may_be_retirement_epoch(&self, log: LogId) -> bool {
        let registry = &self.registry;
        registry.is_center_retired(log.center)
            && registry.get_current_log(log.center) == Some(log)
            && log.epoch > 0
            && registry.get_validators(log) == registry.get_validators(LogId { epoch: log.epoch - 1, ..log })
            && self.chain.logs.get(&log).is_some_and(|state| state.get_size() == 0)
    }
}

impl Registry {
    /// Lists the centers that are not retired, in ascending order.
    pub fn list_active_centers(&self) -> impl DoubleEndedIterator<Item = NodeId> + Clone {
        self.centers.iter().filter(|(_, center)| !center.is_retired()).map(|(id, _)| *id)
    }

    pub fn is_center_active(&self, center: NodeId) -> bool {
        self.centers.get(&center).is_some_and(|center| !center.is_retired())
    }

    pub fn is_center_retired(&self, center: NodeId) -> bool {
        self.centers.get(&center).is_some_and(Center::is_retired)
    }

    /// Returns the signature of `message` by each retired gateway.
    pub fn sign_for_retired_gateways(
        &self,
        scheme: &dyn SignatureScheme,
        message: &Hash,
    ) -> Vec<(NodeId, BlsSignature)> {
        let retired = self.centers.iter().filter(|(_, center)| center.is_retired());
        retired.map(|(&id, _)| (id, create_public_signer(scheme, id).sign_bls(message))).collect()
    }

    /// Returns the actions that let the validators of `center` close its log, and that start no further one.
    pub fn create_closing_actions(&self, center: NodeId) -> Result<Vec<GovernanceAction>, RetirementError> {
        self.check_retirement(center)?;
        let log = self.get_current_log(center).ok_or(RetirementError::NotActive(center))?;
        let validators = self.get_validators(log).ok_or(RetirementError::NotActive(center))?;
        Ok(vec![
            GovernanceAction::ReplaceValidators { center, validators: ValidatorSet::clone(validators) },
            GovernanceAction::CloseEpoch { log: LogId { center, epoch: log.epoch + 1 } },
        ])
    }

    /// Returns the actions that retire the gateway of `center`, and remove it from the proposers.
    pub fn create_retirement_actions(
        &self,
        scheme: &dyn SignatureScheme,
        center: NodeId,
    ) -> Result<Vec<GovernanceAction>, RetirementError> {
        self.check_retirement(center)?;
        // A hash that happens to be a point has no known discrete logarithm.
        let ed25519 = (0u32..)
            .map(|counter| Ed25519PublicKey(codec::hash_value("orbital/1/retired-gateway-key", &(center, counter)).0))
            .find(|key| scheme.verify_ed25519_key(key))
            .expect("half of all hashes are points");
        let keys =
            NodeKeys { ed25519, x25519: RETIRED_LINK_KEY, ..create_public_signer(scheme, center).get_node_keys() };
        let mut actions = vec![GovernanceAction::SetGateway { center, keys }];
        if self.proposers.contains(&center) {
            let proposers = self.proposers.iter().copied().filter(|node| *node != center).collect();
            actions.push(GovernanceAction::SetContactPlan { plan: self.contact_plan, proposers });
        }
        Ok(actions)
    }

    fn check_retirement(&self, center: NodeId) -> Result<(), RetirementError> {
        if !self.is_center_active(center) {
            return Err(RetirementError::NotActive(center));
        }
        if self.list_active_centers().count() <= MIN_ACTIVE_CENTER_COUNT {
            return Err(RetirementError::TooFewCenters);
        }
        Ok(())
    }
}

fn create_public_signer(scheme: &dyn SignatureScheme, center: NodeId) -> Arc<dyn Signer> {
    scheme.create_signer(codec::hash_value("orbital/1/retired-gateway-seed", &center).0)
}
