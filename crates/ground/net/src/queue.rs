//! A send queue that is bounded in bytes and drained by a writer task.

use crate::{Frame, FrameWriter, NetError};
use std::sync::Arc;
use tokio::sync::{Semaphore, TryAcquireError, mpsc};

const MAX_FRAMES_PER_WRITE: usize = 256;

/// Why a frame was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the send queue is full")]
    Full,
    #[error("the connection is down")]
    Disconnected,
}

/// Queues frames for one connection, from any thread. Frames that are queued together are written together.
#[derive(Clone, Debug)]
pub struct FrameSender {
    /// Bounded by `capacity`, which has one permit per byte.
    frames: mpsc::UnboundedSender<Frame>,
    capacity: Arc<QueueCapacity>,
}

#[derive(Debug)]
struct QueueCapacity {
    free_bytes: Semaphore,
    max_queued_bytes: u32,
}

impl QueueCapacity {
    /// A frame that is larger than the queue takes all of it.
    fn get_permit_count(&self, frame: &Frame) -> u32 {
        frame.get_byte_count().min(self.max_queued_bytes as usize) as u32
    }
}

impl FrameSender {
    /// Starts a task that writes queued frames until a write fails or every sender is dropped.
    pub fn spawn_writer(writer: FrameWriter, max_queued_bytes: usize) -> Self {
        let (sender, write_frames) = Self::create_writer(writer, max_queued_bytes);
        tokio::spawn(async move {
            if let Err(error) = write_frames.await {
                tracing::debug!(%error, "write failed");
            }
        });
        sender
    }

    /// Like [`Self::spawn_writer`], but the caller polls the writing future. Dropping it discards the queue at once,
    /// even if the peer has stopped reading.
    pub fn create_writer(
        mut writer: FrameWriter,
        max_queued_bytes: usize,
    ) -> (Self, impl Future<Output = Result<(), NetError>>) {
        let (sender, mut receiver) = create_queue(max_queued_bytes);
        (sender, async move { receiver.write_frames(&mut writer).await })
    }

    /// Queues `frame` without waiting.
    pub fn try_send_frame(&self, frame: Frame) -> Result<(), SendError> {
        match self.capacity.free_bytes.try_acquire_many(self.capacity.get_permit_count(&frame)) {
            Ok(permit) => permit.forget(),
            Err(TryAcquireError::NoPermits) => return Err(SendError::Full),
            Err(TryAcquireError::Closed) => return Err(SendError::Disconnected),
        }
        self.frames.send(frame).map_err(|_| SendError::Disconnected)
    }

    /// Waits until the queue has capacity for `frame`, then queues it. Cancellation safe.
    pub async fn send_frame(&self, frame: Frame) -> Result<(), SendError> {
        let permit = self.capacity.free_bytes.acquire_many(self.capacity.get_permit_count(&frame)).await;
        permit.map_err(|_| SendError::Disconnected)?.forget();
        self.frames.send(frame).map_err(|_| SendError::Disconnected)
    }

    /// Returns the bytes that are queued or being written.
    pub fn get_queued_bytes(&self) -> usize {
        self.capacity.max_queued_bytes as usize - self.capacity.free_bytes.available_permits()
    }
}

pub(crate) struct FrameReceiver {
    frames: mpsc::UnboundedReceiver<Frame>,
    capacity: Arc<QueueCapacity>,
}

pub(crate) fn create_queue(max_queued_bytes: usize) -> (FrameSender, FrameReceiver) {
    let max_queued_bytes = max_queued_bytes.clamp(1, 1 << 28);
    let free_bytes = Semaphore::new(max_queued_bytes);
    let capacity = Arc::new(QueueCapacity { free_bytes, max_queued_bytes: max_queued_bytes as u32 });
    let (sender, receiver) = mpsc::unbounded_channel();
    (FrameSender { frames: sender, capacity: capacity.clone() }, FrameReceiver { frames: receiver, capacity })
}

impl FrameReceiver {
    /// Writes queued frames until every sender is dropped, then closes the stream.
    pub(crate) async fn write_frames(&mut self, writer: &mut FrameWriter) -> Result<(), NetError> {
        let mut frames = Vec::new();
        while self.frames.recv_many(&mut frames, MAX_FRAMES_PER_WRITE).await > 0 {
            writer.write_frames(&frames).await?;
            let permit_count = frames.drain(..).map(|frame| self.capacity.get_permit_count(&frame) as usize).sum();
            self.capacity.free_bytes.add_permits(permit_count);
        }
        writer.close_stream().await
    }
}

impl Drop for FrameReceiver {
    fn drop(&mut self) {
        self.capacity.free_bytes.close();
    }
}
