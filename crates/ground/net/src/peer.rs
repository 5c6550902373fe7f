//! An outbound connection that redials by itself.

use crate::queue::create_queue;
use crate::{Connection, Endpoint, Frame, FrameSender, NetError, RedialBackoff, RemotePeer, SendError, Service};
use bytes::Bytes;
use parking_lot::RwLock;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

/// Bounds and delays of a [`PeerConnection`].
#[derive(Clone, Copy, Debug)]
pub struct PeerOptions {
    pub max_queued_bytes: usize,
    /// The delay before the first redial. It doubles after each failure, up to `max_redial_delay`.
    pub min_redial_delay: Duration,
    pub max_redial_delay: Duration,
}

impl Default for PeerOptions {
    fn default() -> Self {
        Self {
            max_queued_bytes: 16 << 20,
            min_redial_delay: Duration::from_millis(5),
            max_redial_delay: Duration::from_millis(250),
        }
    }
}

/// `Up` and `Down` alternate, starting with `Up`; `Received` occurs only between them.
#[derive(Debug)]
pub enum PeerEvent {
    /// Frames can be sent. Frames of an earlier connection may have been lost, so resend what the peer needs.
    Up,
    /// The payload of one frame, for [`crate::decode_message`].
    Received(Bytes),
    Down(NetError),
}

/// A connection to one peer that is redialed until this value is dropped.
///
/// Within one connection, frames arrive in order and without gaps. Nothing is queued while the connection is down,
/// so a peer that returns never receives a backlog of stale messages.
pub struct PeerConnection {
    state: Arc<PeerState>,
    task: JoinHandle<()>,
}

#[derive(Default)]
struct PeerState {
    sender: RwLock<Option<FrameSender>>,
    redial_request: Notify,
}

impl PeerConnection {
    /// Starts dialing on the current tokio runtime. No further frame is read until the future that `handle_event`
    /// returns has completed, which gives backpressure: pass `|event| ready(...)` for a synchronous handler.
    pub fn spawn_dialer<Handler, HandlerFuture>(
        endpoint: Endpoint,
        peer: RemotePeer,
        service: Service,
        options: PeerOptions,
        mut handle_event: Handler,
    ) -> Self
    where
        Handler: FnMut(PeerEvent) -> HandlerFuture + Send + 'static,
        HandlerFuture: Future<Output = ()> + Send,
    {
        let state = Arc::new(PeerState::default());
        let task_state = state.clone();
        let task = tokio::spawn(async move {
            let mut backoff = RedialBackoff::new(options.min_redial_delay, options.max_redial_delay);
            loop {
                let started_at = Instant::now();
                match endpoint.connect_peer(&peer, service).await {
                    Ok(connection) => {
                        task_state.run_connection(connection, options.max_queued_bytes, &mut handle_event).await
                    }
                    Err(error) => tracing::debug!(address = %peer.address, %error, "dial failed"),
                }
                let delay = backoff.record_attempt(started_at.elapsed());
                let _elapsed = tokio::time::timeout(delay, task_state.redial_request.notified()).await;
            }
        });
        Self { state, task }
    }

    /// Queues `frame` without waiting, from any thread.
    pub fn try_send_frame(&self, frame: Frame) -> Result<(), SendError> {
        self.state.sender.read().as_ref().ok_or(SendError::Disconnected)?.try_send_frame(frame)
    }

    /// Waits for capacity in the current connection's queue, then queues `frame`.
    pub async fn send_frame(&self, frame: Frame) -> Result<(), SendError> {
        let sender = self.state.sender.read().clone();
        sender.ok_or(SendError::Disconnected)?.send_frame(frame).await
    }

    pub fn is_connected(&self) -> bool {
        self.state.sender.read().is_some()
    }

    /// Drops the current connection with its queue, if there is one, and dials again without a delay. Use it when
    /// the peer has been silent for too long, or has just connected in the other direction.
    pub fn request_redial(&self) {
        self.state.redial_request.notify_one();
    }
}

impl Drop for PeerConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl PeerState {
    async fn run_connection<HandlerFuture: Future<Output = ()>>(
        &self,
        Connection { mut reader, mut writer, .. }: Connection,
        max_queued_bytes: usize,
        handle_event: &mut impl FnMut(PeerEvent) -> HandlerFuture,
    ) {
        let (sender, mut receiver) = create_queue(max_queued_bytes);
        *self.sender.write() = Some(sender);
        let read_frames = async {
            handle_event(PeerEvent::Up).await;
            loop {
                match reader.read_frame().await {
                    Ok(payload) => handle_event(PeerEvent::Received(payload)).await,
                    Err(error) => break error,
                }
            }
        };
        let error = tokio::select! {
            biased;
            error = read_frames => error,
            result = receiver.write_frames(&mut writer) => result.err().unwrap_or(NetError::Closed),
            () = self.redial_request.notified() => {
                self.redial_request.notify_one();
                std::io::Error::other("a redial was requested").into()
            }
        };
        *self.sender.write() = None;
        drop((reader, writer, receiver));
        handle_event(PeerEvent::Down(error)).await;
    }
}
