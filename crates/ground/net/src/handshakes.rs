//! Shares a listener's slots for unauthenticated connections among their source addresses.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// Bounds the memory and the descriptors that unauthenticated peers can occupy.
const MAX_PENDING_HANDSHAKES: usize = 512;
/// A younger handshake does not yield to one from the same address, so that a burst of clients makes progress.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);

/// By source address, oldest first. Dropping a sender ends its handshake.
type Slots = BTreeMap<IpAddr, VecDeque<(Instant, oneshot::Sender<()>)>>;

pub(crate) struct PendingHandshakes {
    slots: Slots,
    max_count: usize,
}

impl PendingHandshakes {
    /// Takes at most half as many descriptors as the `max_connection_count` that clients may have.
    pub fn new(max_connection_count: usize) -> Self {
        Self { slots: Slots::new(), max_count: MAX_PENDING_HANDSHAKES.min(max_connection_count / 2) }
    }

    /// Returns a slot, which completes when it is evicted and is freed when it is dropped. If none is free, the oldest
    /// handshake of the address with the most yields its slot.
    pub fn acquire_slot(&mut self, now: Instant, address: IpAddr) -> Option<oneshot::Receiver<()>> {
        self.slots.retain(|_, handshakes| {
            handshakes.retain(|(_, sender)| !sender.is_closed());
            !handshakes.is_empty()
        });
        if self.slots.values().map(VecDeque::len).sum::<usize>() >= self.max_count {
            let own_count = self.slots.get(&address).map_or(0, VecDeque::len);
            let busiest = self.slots.values_mut().max_by_key(|handshakes| handshakes.len())?;
            let has_larger_share = busiest.len() > own_count + 1;
            busiest.pop_front_if(|(started_at, _)| has_larger_share || *started_at + MIN_EVICTION_AGE <= now)?;
        }
        let (sender, slot) = oneshot::channel();
        self.slots.entry(address).or_default().push_back((now, sender));
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_descriptors_for_files_under_a_low_limit() {
        let mut pending = PendingHandshakes::new(256);
        let now = Instant::now();
        let slots = Vec::from_iter(std::iter::from_fn(|| pending.acquire_slot(now, IpAddr::from([192, 0, 2, 1]))));
        assert_eq!(slots.len(), 128);
    }

    #[test]
    fn admit_other_address_while_one_holds_every_slot() {
        let now = Instant::now();
        let [flooder, client] = [1, 2].map(|number| IpAddr::from([192, 0, 2, number]));
        let mut pending = PendingHandshakes::new(usize::MAX);
        let mut slots = Vec::from_iter(std::iter::from_fn(|| pending.acquire_slot(now, flooder)));
        assert_eq!(slots.len(), MAX_PENDING_HANDSHAKES);
        let mut client_slot = pending.acquire_slot(now, client).unwrap();
        assert_eq!(slots[0].try_recv(), Err(oneshot::error::TryRecvError::Closed));
        slots.extend(std::iter::from_fn(|| pending.acquire_slot(now + MIN_EVICTION_AGE, flooder)));
        assert_eq!(client_slot.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    }
}
