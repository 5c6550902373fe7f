//! Endorsements: the gateways' promise that the blocks which satellites may fast-vote for lie on one chain.

use crate::{proposer::verify_groups, tree::BlockTree};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::Statement, *};
use std::collections::{BTreeMap, VecDeque};

/// A gateway that lags by more blocks than this contributes to no endorsement until it has caught up.
const MAX_SHARES_PER_GATEWAY: usize = 8;

/// What a gateway signs to endorse a block.
#[derive(BorshSerialize)]
pub struct EndorsementStatement(pub BlockId);

impl Statement for EndorsementStatement {
    const DOMAIN: &'static str = "orbital/1/endorsement";
}

/// One gateway's signature of an [`EndorsementStatement`]. Only its signer sends it, and only on the WAN.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndorsementShare {
    pub block: BlockId,
    pub signature: BlsSignature,
}

/// Returns the registry whose gateways endorse `block`, if `tree` holds the block.
pub(crate) fn get_endorsing_registry<'a>(tree: &'a BlockTree, block: &BlockId) -> Option<&'a Registry> {
    Some(&tree.get_parent(&tree.get_parent_id(block)?.hash)?.state.registry)
}

pub(crate) fn verify_endorsement(
    context: &CryptoContext,
    tree: &BlockTree,
    Endorsement { block, signature }: &Endorsement,
) -> Result<(), CertificateError> {
    if block.view.rank != 0 {
        return Err(CertificateError::Malformed("the endorsed block is not the sequencer's"));
    }
    let registry = get_endorsing_registry(tree, block).filter(|_| tree.contains_block(block));
    let registry = registry.ok_or(CertificateError::Malformed("the endorsed block is unknown"))?;
    let keys = registry.centers.values().map(|center| &center.gateway.bls).collect();
    let message = context.compute_message(&EndorsementStatement(*block));
    verify_groups(context, &[BlsGroup { keys, message }], signature)
}

/// The latest shares of each gateway, oldest first. They are verified only as an aggregate, since a gateway that sends
/// an invalid share could as well withhold it.
#[derive(Clone, Default)]
pub(crate) struct ShareTable(BTreeMap<NodeId, VecDeque<EndorsementShare>>);

impl ShareTable {
    /// Returns whether `share` is new.
    pub fn insert_share(&mut self, gateway: NodeId, share: EndorsementShare) -> bool {
        if self.find_signature(gateway, &share.block).is_some() {
            return false;
        }
        let shares = self.0.entry(gateway).or_default();
        if shares.len() == MAX_SHARES_PER_GATEWAY {
            shares.pop_front();
        }
        shares.push_back(share);
        true
    }

    pub fn get_latest_share(&self, gateway: NodeId) -> Option<&EndorsementShare> {
        self.0.get(&gateway)?.back()
    }

    /// Returns the unverified endorsement of `block` if every active gateway of `registry` has sent a share for it.
    pub fn aggregate_shares(
        &self,
        context: &CryptoContext,
        registry: &Registry,
        block: BlockId,
    ) -> Option<Endorsement> {
        let signatures = registry.list_active_centers().map(|gateway| self.find_signature(gateway, &block));
        let mut signatures = signatures.collect::<Option<Vec<_>>>()?;
        let message = context.compute_message(&EndorsementStatement(block));
        let retired_shares = registry.sign_for_retired_gateways(&*context.scheme, &message);
        signatures.extend(retired_shares.into_iter().map(|(_, signature)| signature));
        let signature = context.scheme.aggregate_bls(&signatures)?;
        Some(Endorsement { block, signature })
    }

    fn find_signature(&self, gateway: NodeId, block: &BlockId) -> Option<BlsSignature> {
        Some(self.0.get(&gateway)?.iter().find(|share| share.block == *block)?.signature)
    }
}

/// Returns whether the certified block `base` allows a fast vote for `block`: both are of one view, `block` is or
/// descends from `base`, the blocks after `base` keep its gateways, and the committee does not change.
pub(crate) fn is_fast_votable(tree: &BlockTree, base: &BlockId, block: &BlockId) -> bool {
    let (Some(certified), Some(node)) = (tree.get_parent(&base.hash), tree.get_node(&block.hash)) else { return false };
    let mut later_blocks = tree.list_ancestry(&block.hash).take_while(|node| node.id.height > base.height);
    base.view == block.view
        && !node.as_parent().changes_committee()
        && tree.is_ancestor(base, block)
        && later_blocks.all(|node| has_same_gateways(&node.state.registry, &certified.state.registry))
}

fn has_same_gateways(left: &Hashed<Registry>, right: &Hashed<Registry>) -> bool {
    let [left_gateways, right_gateways] =
        [left, right].map(|registry| registry.centers.iter().map(|(id, center)| (id, &center.gateway)));
    left.get_hash() == right.get_hash() || left_gateways.eq(right_gateways)
}
