//! The items that blocks carry.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::sync::Arc;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Evidence(Arc<ForkEvidence>),
    Anchor(Arc<Anchor>),
    Governance(Arc<SignedGovernance>),
    Rejoin(Arc<SignedRejoin>),
    /// The proposer creates it, so it is never pending.
    Claims(Arc<Claims>),
    Resolution(Arc<Resolution>),
    PlainRuling(Arc<PlainRuling>),
    /// The proposer builds this item and the next from the signatures that it holds, so neither is ever pending.
    Admission(Arc<AdmissionCertificate>),
    /// An operation that retires or rekeys voters.
    ConfirmedGovernance(Arc<SignedGovernance>, Arc<OperationReadiness>),
    /// It applies while its checkpoint is the log's last anchor.
    Endorsement(Arc<Endorsement>),
    Ruling(Arc<Ruling>),
}

/// Identifies a pending item other than an anchor. Of two items with one key, either makes the other obsolete.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum ItemKey {
    Evidence(LogId),
    Governance(OperationId),
    Rejoin { satellite: NodeId, previous_incarnation: u32, nonce: [u8; 16] },
    Resolution { log: LogId, end_size: u64, claims_hash: Hash },
    Ruling(LogId),
    Endorsement { log: LogId, endorsers_epoch: u32, size: u64 },
}

impl Item {
    pub(crate) fn is_readmission_from(&self, base: &BlockId) -> bool {
        let Self::Governance(signed) = self else { return false };
        signed.operation.list_readmissions().any(|readmission| readmission.base == *base)
    }

    pub fn as_anchor(&self) -> Option<&Anchor> {
        if let Self::Anchor(anchor) = self { Some(anchor) } else { None }
    }

    pub(crate) fn as_operation(&self) -> Option<&GovernanceOperation> {
        match self {
            Self::Governance(signed) | Self::ConfirmedGovernance(signed, _) => Some(&signed.operation),
            _ => None,
        }
    }

    pub fn as_endorsement(&self) -> Option<&Endorsement> {
        if let Self::Endorsement(endorsement) = self { Some(endorsement) } else { None }
    }

    /// Lists the anchors by which the item advances an active log.
    pub(crate) fn list_applied_anchors(&self) -> &[Anchor] {
        match self {
            Self::Anchor(anchor) => std::slice::from_ref(anchor),
            Self::Resolution(resolution) => &resolution.anchors,
            _ => &[],
        }
    }

    /// Returns the center of an anchor or an endorsement.
    pub fn get_center(&self) -> Option<NodeId> {
        let checkpoint = self.as_anchor().map(Anchor::get_checkpoint);
        Some(checkpoint.or(self.as_endorsement().map(Endorsement::get_checkpoint))?.log.center)
    }

    pub(crate) fn compute_key(&self) -> Option<ItemKey> {
        match self {
            Self::Anchor(_) | Self::Claims(_) | Self::Admission(_) => None,
            Self::Endorsement(endorsement) => Some(ItemKey::from_endorsement(endorsement)),
            Self::Resolution(resolution) => {
                let claims = Vec::from_iter(resolution.anchors.iter().map(|anchor| &anchor.certificate));
                Some(ItemKey::Resolution {
                    log: resolution.log,
                    end_size: claims.last()?.statement.checkpoint.size,
                    claims_hash: codec::hash_value("orbital/1/claims", &claims),
                })
            }
            Self::PlainRuling(ruling) => Some(ItemKey::Ruling(ruling.log)),
            Self::Ruling(ruling) => Some(ItemKey::Ruling(ruling.log)),
            Self::Evidence(evidence) => Some(ItemKey::Evidence(evidence.get_log())),
            Self::Governance(signed) | Self::ConfirmedGovernance(signed, _) => {
                Some(ItemKey::Governance(signed.operation.compute_id()))
            }
            Self::Rejoin(signed) => {
                let RejoinRequest { satellite, previous_incarnation, nonce } = signed.request;
                Some(ItemKey::Rejoin { satellite, previous_incarnation, nonce })
            }
        }
    }

    /// Leaves `state` unchanged on failure. Skips the signature of an anchor or endorsement that `is_verified` accepts.
    pub(crate) fn apply(
        &self,
        context: &CryptoContext,
        state: &mut RootState,
        is_verified: impl Fn(&Self) -> bool,
    ) -> Result<(), StateError> {
        match self {
            Self::Anchor(anchor) if is_verified(self) => state.apply_verified_anchor(anchor),
            Self::Anchor(anchor) => state.apply_anchor(context, anchor),
            Self::Evidence(evidence) => state.apply_evidence(context, evidence),
            Self::Governance(governance) => state.apply_governance_if_ready(context, governance, |_, _| false),
            Self::ConfirmedGovernance(governance, readiness) => {
                state.apply_confirmed_governance(context, governance, readiness)
            }
            Self::Admission(certificate) => state.apply_admission(context, certificate),
            Self::Rejoin(rejoin) => state.apply_rejoin(context, rejoin),
            Self::Endorsement(endorsement) if is_verified(self) => state.apply_verified_endorsement(endorsement),
            Self::Endorsement(endorsement) => state.apply_endorsement(context, endorsement),
            Self::Claims(claims) => state.apply_claims(context, claims),
            Self::Resolution(resolution) => state.apply_resolution(resolution),
            Self::PlainRuling(ruling) => state.apply_plain_ruling(context, ruling),
            Self::Ruling(ruling) => state.apply_ruling(context, ruling),
        }
    }
}

impl ItemKey {
    pub(crate) fn from_endorsement(endorsement: &Endorsement) -> Self {
        let EndorsementStatement { endorsers_epoch, checkpoint } = endorsement.statement;
        Self::Endorsement { log: checkpoint.log, endorsers_epoch, size: checkpoint.size }
    }

    pub(crate) fn is_of_former_endorsers(&self, registry: &Registry) -> bool {
        let Self::Endorsement { endorsers_epoch, .. } = *self else { return false };
        let is_current = registry.committee.has_endorsers() && registry.get_endorsers().epoch == endorsers_epoch;
        !is_current && endorsers_epoch < registry.get_next_endorsers_epoch()
    }

    /// Returns whether no descendant of `state` can apply the item.
    pub(crate) fn is_superseded(&self, state: &RootState) -> bool {
        match *self {
            Self::Evidence(log) => {
                state.chain.logs.get(&log).is_some_and(|log| matches!(log.status, EpochStatus::Forked { .. }))
            }
            Self::Resolution { log, end_size, .. } => {
                state.chain.logs.get(&log).is_some_and(|log| !log.status.is_active() || log.get_size() >= end_size)
            }
            Self::Ruling(log) => state.chain.logs.get(&log).is_some_and(LogState::is_tail_orphaned),
            Self::Endorsement { log, size, .. } => {
                self.is_of_former_endorsers(&state.registry)
                    || state.chain.logs.get(&log).is_some_and(|log| !log.status.is_active() || log.get_size() >= size)
            }
            Self::Governance(id) => id.is_superseded(&state.registry),
            Self::Rejoin { satellite, previous_incarnation, .. } => {
                previous_incarnation < state.get_incarnation(satellite)
            }
        }
    }
}
