//! Passes logged plan changes to the gateways.

use super::Finality;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A part of the registry on which the validity of a plan change depends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum PlanAuthority {
    BasePlan,
    Planner(PrincipalId),
}

/// For each authority that has had the head's value, the `governance_sequence` up to which the log has shown its history.
pub(super) type AuthoritySequences = BTreeMap<PlanAuthority, u64>;

/// By log index, the changes whose planner or base plan a newer head may name.
pub(super) type DeferredPlanChanges = BTreeMap<u64, Arc<SignedPlanChange>>;

impl Finality {
    /// Any operator can log a change, so an invalid one is no error of the log.
    pub(super) fn add_plan_change(&mut self, now: MissionTime, index: u64, signed: &SignedPlanChange) {
        let signed = Arc::new(signed.clone());
        self.plan_changes.remove_expired_changes(now);
        match self.plan_changes.insert_change(self.verifier.get_context(), now, Arc::clone(&signed)) {
            Ok(true) => self.effects.gateway_messages.push(ToGateway::PlanChange(signed)),
            Ok(false) => {}
            Err(
                PlanChangeError::NotPlanner(_)
                | PlanChangeError::WrongBasePlan(_)
                | PlanChangeError::InvalidSignature(_),
            ) if index >= self.prover.log_state.get_size() => {
                self.deferred_plan_changes.insert(index, signed);
                if self.deferred_plan_changes.len() > MAX_PLAN_CHANGE_COUNT {
                    self.deferred_plan_changes.pop_first();
                }
            }
            Err(error) => tracing::debug!(%error, "ignored a logged plan change"),
        }
    }

    /// Must be called for each new head. A planner can have a newer head than this validator, but not than one that anchors
    /// the planner's change.
    pub(super) fn update_plan_changes(&mut self, now: MissionTime, has_new_registry: bool) {
        if has_new_registry {
            self.plan_changes.set_registry(&self.prover.knowledge.snapshot.state.registry);
            for (index, signed) in std::mem::take(&mut self.deferred_plan_changes) {
                self.add_plan_change(now, index, &signed);
            }
        }
        self.deferred_plan_changes = self.deferred_plan_changes.split_off(&self.prover.log_state.get_size());
    }

    /// Earlier releases let governance restore a planner's key or a base plan, so the head alone can accept a change that
    /// `operation` has voided. An operation that is logged late or again removes nothing unless that has happened.
    pub(super) fn remove_voided_plan_changes(&mut self, operation: &GovernanceOperation) {
        let head = self.get_snapshot().state.registry.clone();
        let hash = operation.compute_id().hash;
        let mut records = head.extensions.governance.operations.iter().rev().zip((0..head.governance_sequence).rev());
        let Some((record, position)) = records.find(|(record, _)| record.hash == hash) else { return };
        let was_applied = |action: &&GovernanceAction| {
            record.result == OperationResult::Applied
                || (record.result == OperationResult::Refused && action.is_revocation())
        };
        for action in operation.actions.iter().filter(was_applied) {
            let Some((authority, is_head_value)) = compare_action(action, &head) else { continue };
            let is_in_genesis = authority.is_equal(self.verifier.get_genesis_registry(), &head);
            let known_sequence = self.plan_authority.get(&authority).copied().or(is_in_genesis.then_some(0));
            if is_head_value {
                self.plan_authority.insert(authority, known_sequence.unwrap_or(0).max(position + 1));
            } else if known_sequence.is_some_and(|sequence| sequence <= position)
                && !restores_authority(operation, authority, &head)
            {
                self.plan_authority.insert(authority, position + 1);
                self.remove_plan_changes(authority);
            }
        }
    }

    /// A replay reports the whole log before its effects are polled, so no gateway has received these changes from it.
    fn remove_plan_changes(&mut self, authority: PlanAuthority) {
        let is_kept = |change: &PlanChange| matches!(authority, PlanAuthority::Planner(id) if id != change.planner);
        self.plan_changes.retain_changes(is_kept);
        let messages = &mut self.effects.gateway_messages;
        messages.retain(|message| !matches!(message, ToGateway::PlanChange(signed) if !is_kept(&signed.change)));
    }

    pub(super) fn list_plan_messages(&self) -> Vec<ToGateway> {
        self.plan_changes.copy_changes().into_iter().map(ToGateway::PlanChange).collect()
    }
}

impl PlanAuthority {
    fn is_equal(self, left: &Registry, right: &Registry) -> bool {
        match self {
            Self::BasePlan => left.contact_plan == right.contact_plan,
            Self::Planner(id) => {
                get_planner_key(left.principals.get(&id)) == get_planner_key(right.principals.get(&id))
            }
        }
    }
}

fn get_planner_key(principal: Option<&Principal>) -> Option<Ed25519PublicKey> {
    principal.filter(|principal| principal.roles.contains(&Role::Planner)).map(|principal| principal.key)
}

/// Returns the authority that `action` sets, and whether to its value in `head`.
fn compare_action(action: &GovernanceAction, head: &Registry) -> Option<(PlanAuthority, bool)> {
    let (id, principal) = match action {
        GovernanceAction::SetContactPlan { plan, .. } => {
            return Some((PlanAuthority::BasePlan, *plan == head.contact_plan));
        }
        GovernanceAction::SetPrincipal { id, principal } => (id, Some(principal)),
        GovernanceAction::RevokePrincipal { id } => (id, None),
        GovernanceAction::RevokeKey { key } => (head.principals.iter().find(|(_, listed)| listed.key == *key)?.0, None),
        _ => return None,
    };
    Some((PlanAuthority::Planner(*id), get_planner_key(principal) == get_planner_key(head.principals.get(id))))
}

/// No registry shows a value that another action of the same operation replaces.
fn restores_authority(operation: &GovernanceOperation, authority: PlanAuthority, head: &Registry) -> bool {
    operation.actions.iter().any(|action| compare_action(action, head) == Some((authority, true)))
}
