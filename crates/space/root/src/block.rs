//! Root blocks and their validity, which depends only on ancestry.

use crate::{Authorization, Item, Justification, Proposer, get_first_view, proposer::verify_groups, tree::BlockTree};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{
    codec::{self, Statement},
    *,
};
use std::collections::BTreeSet;

/// Holds one governance operation of the greatest size beside an anchor of every center.
pub(crate) const MAX_BODY_BYTES: usize = 192 * 1024;

/// Orders the blocks of one committee epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub view: View,
    pub height: u64,
}

impl From<BlockId> for Position {
    fn from(block: BlockId) -> Self {
        Self { view: block.view, height: block.height }
    }
}

/// The first 128 bits of a block's hash.
pub(crate) type BlockKey = u128;

pub(crate) fn get_block_key(hash: &Hash) -> BlockKey {
    u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

/// A block as it travels. The receiver recomputes the header from the parent's state.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub committee_epoch: u32,
    pub view: View,
    pub height: u64,
    pub parent_hash: Hash,
    pub content_hash: Hash,
    /// Applied in order.
    pub items: Vec<Item>,
    /// Only on a view's first block, under [`LockRule::Reports`]. The block's hash does not cover it.
    pub justification: Option<Box<Justification>>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedBlock {
    pub block: Block,
    pub authorization: Authorization,
}

impl SignedBlock {
    /// Checks the signature of the proposer that the registry of `parent` selects for the block's view.
    pub(crate) fn verify_authorization(
        &self,
        context: &CryptoContext,
        parent: Parent<'_>,
    ) -> Result<(), CertificateError> {
        let (group, signature) = self.select_signers(context, parent)?;
        verify_groups(context, &[group], &signature)
    }

    /// Returns what [`Self::verify_authorization`] verifies.
    pub(crate) fn select_signers<'a>(
        &self,
        context: &CryptoContext,
        parent: Parent<'a>,
    ) -> Result<(BlsGroup<'a>, BlsSignature), CertificateError> {
        let registry = &parent.state.registry;
        let proposer = Proposer::select(registry, self.block.view);
        self.authorization.select_signers(registry, proposer, self.block.compute_message(context))
    }
}

/// What a proposer signs for a block.
#[derive(BorshSerialize)]
pub(crate) struct BlockStatement(pub BlockId);

impl Statement for BlockStatement {
    const DOMAIN: &'static str = "orbital/1/proposal";
}

/// A valid block with its state, as the parent of another.
#[derive(Debug, Clone, Copy)]
pub struct Parent<'a> {
    pub id: BlockId,
    pub header: &'a BlockHeader,
    pub state: &'a RootState,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("block {0:?} does not follow its parent in epoch, view or height")]
    WrongParent(BlockId),
    #[error("items have {0} bytes; the limit is {MAX_BODY_BYTES}")]
    TooLarge(usize),
    #[error("an item follows a change of the committee")]
    ItemsAfterCommitteeChange,
    #[error("block has no item and is not the first of its view")]
    Empty,
    #[error("block has more than one anchor or set of claims of {0}")]
    RepeatedLog(LogId),
    #[error("block has claims and is not the first after a view change")]
    UnexpectedClaims,
    #[error("content_hash does not match the items and the state")]
    WrongContentHash,
    #[error("the first block of view {0} has no justified base")]
    UnjustifiedBase(View),
    #[error("block carries a justification but needs none")]
    UnexpectedJustification,
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    State(#[from] StateError),
}

impl<'a> Parent<'a> {
    /// Returns a final head as a parent. A head that changes the committee becomes the base of the next epoch, which
    /// precedes all of that epoch's views.
    pub fn from_snapshot(snapshot: &'a RootSnapshot) -> Self {
        let header = &snapshot.head.header;
        let state = &snapshot.state;
        let head = Self { id: header.compute_id(), header, state };
        if !head.changes_committee() {
            return head;
        }
        let id = BlockId {
            committee_epoch: state.registry.committee.epoch,
            view: View::default(),
            height: state.chain.history.get_end(),
            hash: head.get_chain_hash(),
        };
        Self { id, ..head }
    }

    /// Returns whether this block or an ancestor changes the committee, so that only empty blocks may follow.
    pub(crate) fn changes_committee(&self) -> bool {
        self.state.registry.committee.epoch != self.id.committee_epoch
    }

    /// Returns whether this is genesis or the block that installed the committee.
    pub(crate) fn is_epoch_base(&self) -> bool {
        self.id.height == 0 || self.header.committee_epoch != self.id.committee_epoch
    }

    /// Returns whether a child in `view` is the first block of a view other than the first view of its epoch.
    pub(crate) fn is_before_view_change(&self, view: View) -> bool {
        if self.is_epoch_base() { view != get_first_view(&self.state.registry) } else { view != self.id.view }
    }

    /// Returns the hash of the last block up to this one that joins the chain. The empty blocks after a committee
    /// change never join it: they keep the state, and name the changing block in their `body_hash`.
    fn get_chain_hash(&self) -> Hash {
        if self.header.height > self.state.chain.history.get_end() { self.header.body_hash } else { self.id.hash }
    }

    /// Returns the state of a child before its items.
    pub(crate) fn begin_child(&self) -> RootState {
        let mut state = self.state.clone();
        if !self.changes_committee() {
            state.begin_block(self.id.hash);
        }
        state
    }

    /// Returns the header of a child that has `state` after its `items`.
    fn create_child_header(&self, view: View, items: &[Item], state: &RootState) -> BlockHeader {
        BlockHeader {
            committee_epoch: self.id.committee_epoch,
            view,
            height: self.id.height + 1,
            parent_hash: self.id.hash,
            body_hash: match self.changes_committee() {
                true => self.get_chain_hash(),
                false => codec::hash_value("orbital/1/block-body", items),
            },
            state: state.compute_digest(),
        }
    }
}

impl Block {
    /// Builds a child of `parent` from those `candidates` that apply and fit. The signatures of anchors and endorsements are not verified.
    pub fn build(
        context: &CryptoContext,
        parent: Parent<'_>,
        view: View,
        candidates: impl IntoIterator<Item = Item>,
    ) -> Self {
        let mut state = parent.begin_child();
        let mut items: Vec<Item> = Vec::new();
        let mut byte_count = codec::get_encoded_size(&items);
        // A later operation can depend on one that exceeds this block or that its claims hold back, or invalidate its signatures.
        let mut is_operation_postponed = false;
        let may_overtake = |operation: &GovernanceOperation| operation.is_urgent() && !operation.is_taken_last();
        for item in candidates {
            if state.registry.committee.epoch != parent.id.committee_epoch {
                break;
            }
            let next_byte_count = byte_count + codec::get_encoded_size(&item);
            let operation = item.as_operation();
            if is_operation_postponed && operation.is_some_and(|operation| !may_overtake(operation)) {
                continue;
            }
            match (next_byte_count <= MAX_BODY_BYTES).then(|| item.apply(context, &mut state, |_| true)) {
                Some(Ok(())) => {
                    byte_count = next_byte_count;
                    items.push(item);
                }
                None | Some(Err(StateError::Dispute(DisputeError::CommitteeChange(_)))) => {
                    is_operation_postponed |= operation.is_some();
                }
                Some(Err(_)) => {}
            }
        }
        let header = parent.create_child_header(view, &items, &state);
        Self {
            committee_epoch: header.committee_epoch,
            view,
            height: header.height,
            parent_hash: header.parent_hash,
            content_hash: header.compute_content_hash(),
            items,
            justification: None,
        }
    }

    /// Returns whether the block has endorsements and no other item. Such a block delays no other (`replica/pacing.rs`).
    pub(crate) fn has_only_endorsements(&self) -> bool {
        !self.items.is_empty() && self.items.iter().all(|item| item.as_endorsement().is_some())
    }

    pub fn compute_id(&self) -> BlockId {
        BlockId::compute(self.committee_epoch, self.view, self.height, self.parent_hash, self.content_hash)
    }

    /// Returns the message that the proposer signs.
    pub fn compute_message(&self, context: &CryptoContext) -> Hash {
        context.compute_message(&BlockStatement(self.compute_id()))
    }

    /// Applies the items to the state of `parent`. Skips the signatures of anchors and endorsements that `is_verified` accepts.
    pub fn execute(
        &self,
        context: &CryptoContext,
        parent: Parent<'_>,
        is_verified: impl Fn(&Item) -> bool,
    ) -> Result<(BlockHeader, RootState), BlockError> {
        let (header, state) = self.apply_items(context, parent, is_verified)?;
        if header.compute_content_hash() != self.content_hash {
            return Err(BlockError::WrongContentHash);
        }
        Ok((header, state))
    }

    /// Like [`Self::execute`], but ignores `content_hash`.
    pub(crate) fn apply_items(
        &self,
        context: &CryptoContext,
        parent: Parent<'_>,
        is_verified: impl Fn(&Item) -> bool,
    ) -> Result<(BlockHeader, RootState), BlockError> {
        if (self.committee_epoch, self.height, self.parent_hash)
            != (parent.id.committee_epoch, parent.id.height + 1, parent.id.hash)
            || self.view < parent.id.view
        {
            return Err(BlockError::WrongParent(self.compute_id()));
        }
        let byte_count = codec::get_encoded_size(&self.items);
        if byte_count > MAX_BODY_BYTES {
            return Err(BlockError::TooLarge(byte_count));
        }
        // A witness vote counts for its ancestors in the view, and sets no lock on a disputed log.
        if !parent.is_before_view_change(self.view) && self.items.iter().any(|item| matches!(item, Item::Claims(_))) {
            return Err(BlockError::UnexpectedClaims);
        }

        let mut state = parent.begin_child();
        for item in &self.items {
            // A second change in the same block would skip an epoch, and no handover could prove it.
            if state.registry.committee.epoch != self.committee_epoch {
                return Err(BlockError::ItemsAfterCommitteeChange);
            }
            item.apply(context, &mut state, &is_verified)?;
        }
        Ok((parent.create_child_header(self.view, &self.items, &state), state))
    }

    /// Checks that the block wastes neither a slot of the window nor bytes. Stored blocks are exempt, so this is not
    /// part of [`Self::execute`].
    pub(crate) fn check_items(&self, parent: Parent<'_>) -> Result<(), BlockError> {
        // After a committee change no item needs the window.
        if self.items.is_empty() && self.view == parent.id.view && !parent.changes_committee() {
            return Err(BlockError::Empty);
        }
        let mut logs = BTreeSet::new();
        for item in &self.items {
            let log = match item {
                Item::Anchor(anchor) => anchor.get_checkpoint().log,
                Item::Claims(claims) => claims.log,
                _ => continue,
            };
            if !logs.insert(log) {
                return Err(BlockError::RepeatedLog(log));
            }
        }
        Ok(())
    }

    /// Checks that a view's first block has a justified base, if `lock_rule` requires one.
    pub(crate) fn verify_base(
        &self,
        context: &CryptoContext,
        tree: &BlockTree,
        parent: Parent<'_>,
        lock_rule: LockRule,
    ) -> Result<(), BlockError> {
        let is_required = lock_rule == LockRule::Reports && parent.is_before_view_change(self.view);
        match (&self.justification, is_required) {
            (None, false) => Ok(()),
            (None, true) => Err(BlockError::UnjustifiedBase(self.view)),
            (Some(_), false) => Err(BlockError::UnexpectedJustification),
            (Some(justification), true) => {
                let base = justification.verify(context, tree, self.view)?;
                let is_justified =
                    base == parent.id || (tree.is_ancestor(&base, &parent.id) && self.is_readmitted_parent(parent));
                is_justified.then_some(()).ok_or(BlockError::UnjustifiedBase(self.view))
            }
        }
    }

    /// Returns whether the block holds a readmission from `parent`, or follows a committee change and so can hold none.
    fn is_readmitted_parent(&self, parent: Parent<'_>) -> bool {
        parent.changes_committee() || self.items.iter().any(|item| item.is_readmission_from(&parent.id))
    }
}

/// Two blocks that one proposer signed for the same view and height.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    pub blocks: [(BlockId, Authorization); 2],
}

impl Equivocation {
    pub(crate) fn get_view(&self) -> (u32, View) {
        (self.blocks[0].0.committee_epoch, self.blocks[0].0.view)
    }

    pub(crate) fn verify(&self, context: &CryptoContext, registry: &Registry) -> Result<(), CertificateError> {
        let [(first, _), (second, _)] = self.blocks;
        if first.hash == second.hash || first != (BlockId { hash: first.hash, ..second }) {
            return Err(CertificateError::Malformed("blocks are equal, or differ in epoch, view or height"));
        }
        let proposer = Proposer::select(registry, first.view);
        self.blocks.iter().try_for_each(|(id, authorization)| {
            authorization.verify(context, registry, proposer, context.compute_message(&BlockStatement(*id)))
        })
    }
}
