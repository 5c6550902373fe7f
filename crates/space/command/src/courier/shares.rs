//! The division of a bounded queue among the signers that fill it.

use super::bundles::Priority;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{NodeId, PrincipalId};
use std::collections::BTreeMap;

/// A share below this fraction of the capacity is never exhausted.
const MIN_SHARE_DIVISOR: usize = 256;

/// Whom an item of a queue is charged to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Share {
    Operator(PrincipalId, Priority),
    Satellite(NodeId),
    /// Data of format version 1, and reports that others can replay or forge: root-final ones and those of replaced keys.
    /// Among uploads, the copies from other gateways.
    Superseded,
    Uploader(PrincipalId),
}

/// Usage by share. A share may grow while it is smaller than the free capacity (the dynamic threshold of Choudhury and
/// Hahne), so one share gets at most half, and `n` busy shares leave `1 / (n + 1)` or, if they fill in turn, `1 / 2^n`.
#[derive(Debug, Clone)]
pub struct ShareUsage {
    capacity: usize,
    total_size: usize,
    sizes: BTreeMap<Share, usize>,
}

impl ShareUsage {
    pub fn new(capacity: usize, items: impl IntoIterator<Item = (Share, usize)>) -> Self {
        let mut sizes = BTreeMap::new();
        for (share, size) in items {
            *sizes.entry(share).or_default() += size;
        }
        Self { capacity, total_size: sizes.values().sum(), sizes }
    }

    pub fn add_size(&mut self, share: Share, size: usize) {
        *self.sizes.entry(share).or_default() += size;
        self.total_size += size;
    }

    /// `share` must have been charged `size`.
    pub fn subtract_size(&mut self, share: Share, size: usize) {
        *self.sizes.entry(share).or_default() -= size;
        self.total_size -= size;
    }

    pub fn has_capacity(&self, share: Share) -> bool {
        self.total_size < self.capacity && !self.is_exhausted(share)
    }

    /// Like [`Self::has_capacity`], with a capacity that is larger by `reserve`.
    pub(super) fn has_capacity_with_reserve(&self, share: Share, reserve: usize) -> bool {
        Self { capacity: self.capacity + reserve, ..self.clone() }.has_capacity(share)
    }

    fn is_exhausted(&self, share: Share) -> bool {
        self.sizes.get(&share).is_some_and(|size| *size >= self.get_max_share_size())
    }

    fn get_max_share_size(&self) -> usize {
        self.capacity.saturating_sub(self.total_size).max(self.capacity / MIN_SHARE_DIVISOR)
    }

    pub fn list_exhausted_shares(&self) -> impl Iterator<Item = Share> + '_ {
        let max_size = self.get_max_share_size();
        let sizes = self.sizes.iter().take_while(move |_| self.total_size >= max_size);
        sizes.filter(move |(_, size)| **size >= max_size).map(|(share, _)| *share)
    }
}

/// Orders `items` round-robin by their keys. Items of one key, and items of one round, keep their order.
pub fn interleave_shares<Key: Ord, Item>(items: impl IntoIterator<Item = (Key, Item)>) -> Vec<Item> {
    let mut counts = BTreeMap::<Key, usize>::new();
    let mut ranked = Vec::new();
    for (key, item) in items {
        let count = counts.entry(key).or_default();
        *count += 1;
        ranked.push((*count, item));
    }
    ranked.sort_by_key(|(round, _)| *round);
    ranked.into_iter().map(|(_, item)| item).collect()
}
