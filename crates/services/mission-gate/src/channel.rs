//! A channel whose capacity is a number of bytes, since packets have from 7 to 65,542.

use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// Holds 3 s of 20,000 packets/s of 1 KiB, and 23 s of the smallest ones.
pub(crate) const CAPACITY_BYTES: usize = 64 << 20;
/// The memory of one message besides its packet.
const OVERHEAD_BYTES: usize = 128;

pub(crate) struct PacketSender<T> {
    messages: mpsc::UnboundedSender<(T, OwnedSemaphorePermit)>,
    capacity: Arc<Semaphore>,
}

pub(crate) struct PacketReceiver<T>(mpsc::UnboundedReceiver<(T, OwnedSemaphorePermit)>);

pub(crate) fn create_channel<T>() -> (PacketSender<T>, PacketReceiver<T>) {
    let (messages, receiver) = mpsc::unbounded_channel();
    (PacketSender { messages, capacity: Arc::new(Semaphore::new(CAPACITY_BYTES)) }, PacketReceiver(receiver))
}

fn count_permits(packet_size: usize) -> u32 {
    u32::try_from(packet_size + OVERHEAD_BYTES).expect("a packet is smaller than 4 GiB")
}

impl<T> PacketSender<T> {
    /// Waits for capacity. Returns `false` if the receiver is gone.
    pub async fn send_message(&self, packet_size: usize, message: T) -> bool {
        let permit = self.capacity.clone().acquire_many_owned(count_permits(packet_size)).await;
        permit.is_ok_and(|permit| self.messages.send((message, permit)).is_ok())
    }

    /// Returns `false` if the channel is full or the receiver is gone.
    pub fn try_send_message(&self, packet_size: usize, message: T) -> bool {
        let permit = self.capacity.clone().try_acquire_many_owned(count_permits(packet_size));
        permit.is_ok_and(|permit| self.messages.send((message, permit)).is_ok())
    }
}

impl<T> PacketReceiver<T> {
    /// Returns `None` once the sender is gone and the channel is empty. Cancellation safe.
    pub async fn receive_message(&mut self) -> Option<T> {
        self.0.recv().await.map(|(message, _)| message)
    }

    pub fn try_receive_message(&mut self) -> Option<T> {
        self.0.try_recv().ok().map(|(message, _)| message)
    }

    /// Returns whether the sender is gone.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    pub fn count_messages(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_message_beyond_capacity_until_one_is_received() {
        let (sender, mut receiver) = create_channel();
        let packet_size = CAPACITY_BYTES / 2 - OVERHEAD_BYTES;
        assert_eq!([1, 2, 3].map(|number| sender.try_send_message(packet_size, number)), [true, true, false]);
        assert_eq!(receiver.try_receive_message(), Some(1));
        assert!(sender.try_send_message(packet_size, 3));
    }
}
