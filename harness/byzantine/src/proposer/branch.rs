//! Anchors of a log that only its colluding validators could produce.

use orbital_merkle::{CompactRange, hash_children};
use orbital_protocol::*;
use orbital_root::{Item, Replica};
use std::sync::Arc;

/// The entries of each anchor. An anchor has one hash per bit of this number, and 2^19 anchors fit below the greatest size.
const STEP_SIZE: u64 = 1 << 44;
const MAX_SIZE: u64 = (1 << 63) - 1;

/// Extends a center's log with copies of one leaf, so that all its anchors agree and none is fork evidence.
pub(crate) struct PrivateBranch {
    center: NodeId,
    fleet: Fleet,
    /// The hash of a subtree of copies, by level.
    subtree_hashes: Vec<Hash>,
    /// The result of the last [`Self::extend_tip`], with the state that it extends.
    tip_anchor: Option<(Checkpoint, Item)>,
    /// The end of the last result of [`Self::extend_newest`].
    newest: Option<(LogId, CompactRange)>,
}

impl PrivateBranch {
    pub fn new(center: NodeId, fleet: Fleet) -> Self {
        let hashes = std::iter::successors(Some(Hash([0xee; 32])), |hash| Some(hash_children(hash, hash)));
        Self { center, fleet, subtree_hashes: hashes.take(64).collect(), tip_anchor: None, newest: None }
    }

    /// Returns one anchor that applies in a child of the tip.
    pub fn extend_tip(&mut self, replica: &Replica) -> Option<Item> {
        let (log, state) = self.get_tip_log(replica)?;
        let checkpoint = state.get_checkpoint(log);
        if self.tip_anchor.as_ref().is_none_or(|(known, _)| *known != checkpoint) {
            let anchor = self.list_anchors(replica).next()?;
            self.tip_anchor = Some((checkpoint, anchor));
        }
        self.tip_anchor.as_ref().map(|(_, anchor)| anchor.clone())
    }

    /// Returns the anchor after the last one that this method returned, or after the tip if that one is not pending.
    pub fn extend_newest(&mut self, replica: &Replica) -> Option<Item> {
        let (log, state) = self.get_tip_log(replica)?;
        let is_pending = |(known_log, frontier): &(LogId, CompactRange)| {
            let size = frontier.get_end();
            *known_log == log && size > state.get_size() && (size - (state.get_size() | 1)).is_multiple_of(STEP_SIZE)
        };
        let newest = self.newest.take();
        let (_, mut frontier) = newest.filter(is_pending).unwrap_or_else(|| (log, state.frontier.clone()));
        let anchor = self.sign_next_anchor(replica, log, &mut frontier);
        self.newest = Some((log, frontier));
        anchor
    }

    /// Lists consecutive anchors from the tip.
    pub fn list_anchors(&self, replica: &Replica) -> impl Iterator<Item = Item> {
        let mut position = self.get_tip_log(replica).map(|(log, state)| (log, state.frontier.clone()));
        std::iter::from_fn(move || {
            let (log, frontier) = position.as_mut()?;
            self.sign_next_anchor(replica, *log, frontier)
        })
    }

    fn get_tip_log<'a>(&self, replica: &'a Replica) -> Option<(LogId, &'a LogState)> {
        let state = replica.get_tip().state;
        let log = state.registry.get_current_log(self.center)?;
        state.chain.logs.get(&log).filter(|state| state.status.is_active()).map(|state| (log, state))
    }

    /// Odd sizes give the ranges with the most hashes.
    fn sign_next_anchor(&self, replica: &Replica, log: LogId, frontier: &mut CompactRange) -> Option<Item> {
        let size = Some((frontier.get_end() + STEP_SIZE) | 1).filter(|&size| size <= MAX_SIZE)?;
        let mut range = CompactRange::create_empty(frontier.get_end());
        while let Some(max_level) = (size - range.get_end()).checked_ilog2() {
            let level = max_level.min(range.get_end().trailing_zeros());
            range.append_subtree(level, self.subtree_hashes[level as usize], |_, _, _| {});
        }
        frontier.append_range(&range).expect("the range starts at the end of the frontier");
        let root = frontier.compute_root().expect("a frontier starts at 0");
        let statement = AnchorStatement { checkpoint: Checkpoint { log, size, root }, is_closing: false };
        let context = replica.get_context();
        let validators = replica.get_tip().state.registry.get_validators(log)?;
        let sign_share =
            |id| (id, context.sign_bls(&*self.fleet.create_signer(KeyOwner::Validator(log, id)), &statement));
        let shares: Vec<_> = (0..validators.get_quorum_size()).map(ValidatorId::from_index).map(sign_share).collect();
        let certificate = AnchorCertificate::aggregate(context, validators, statement, &shares)?;
        Some(Item::Anchor(Arc::new(Anchor { certificate, range })))
    }
}
