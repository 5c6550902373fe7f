//! Data that has failed verification under the current registry. Its sender may know a newer committee, key or epoch.

use borsh::BorshSerialize;
use orbital_protocol::{LogId, NodeId, ValidatorId, codec};
use std::collections::{BTreeMap, VecDeque};

const MAX_DEFERRED_BYTES: usize = 512 * 1024;

/// Who sent an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Peer(NodeId),
    Validator(LogId, ValidatorId),
    /// This node's own disk or gate.
    Local,
}

pub struct DeferredQueue<Item> {
    /// Per source, the total size and the items, oldest first.
    queues: BTreeMap<Source, (usize, VecDeque<Item>)>,
    has_overflowed: bool,
}

impl<Item> Default for DeferredQueue<Item> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), has_overflowed: false }
    }
}

impl<Item: BorshSerialize + PartialEq> DeferredQueue<Item> {
    /// Above [`MAX_DEFERRED_BYTES`], the source that holds the most bytes loses its oldest items.
    pub fn defer_item(&mut self, source: Source, item: Item) {
        if self.queues.values().any(|(_, queue)| queue.contains(&item)) {
            return;
        }
        let (byte_count, queue) = self.queues.entry(source).or_default();
        *byte_count += codec::get_encoded_size(&item);
        queue.push_back(item);
        while self.queues.values().map(|(byte_count, _)| byte_count).sum::<usize>() > MAX_DEFERRED_BYTES
            && let Some((byte_count, queue)) = self.queues.values_mut().max_by_key(|(byte_count, _)| *byte_count)
        {
            *byte_count -= codec::get_encoded_size(&queue.pop_front().expect("a queue with bytes holds an item"));
            self.has_overflowed = true;
        }
    }

    /// Returns whether an item was dropped since the last [`Self::take_items`].
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    pub fn take_items(&mut self) -> impl Iterator<Item = (Source, Item)> + use<Item> {
        let queues = std::mem::take(self).queues.into_iter();
        queues.flat_map(|(source, (_, queue))| queue.into_iter().map(move |item| (source, item)))
    }
}
