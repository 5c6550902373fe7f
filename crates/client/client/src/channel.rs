//! Concurrent requests over one connection to a validator.

use crate::ClientError;
use orbital_net::ledger::{ClientMessage, Refusal, Request, Response, ServerMessage};
use orbital_net::{Connection, Frame, FrameReader, FrameSender, NetError, PeerKey};
use orbital_protocol::LogId;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// A connection that leaves a request unanswered and sends nothing for this long is replaced, since the peer's
/// machine may be gone without a TCP reset. It exceeds the longest wait of a subscription.
const MAX_SILENCE: Duration = Duration::from_secs(8);

/// Sends a request and unwraps the response variant that answers it.
macro_rules! expect_response {
    ($channel:expr, $request:expr, $variant:ident) => {
        match $channel.send_request($request).await? {
            orbital_net::ledger::Response::$variant(value) => value,
            _ => return Err($crate::ClientError::from_invalid_answer(concat!("expected ", stringify!($variant)))),
        }
    };
}
pub(crate) use expect_response;

#[derive(Clone)]
pub(crate) struct Channel {
    pub key: PeerKey,
    /// Held while the head is fetched through this channel, so that concurrent clients fetch it once.
    pub head_lock: Arc<tokio::sync::Mutex<()>>,
    /// The log whose mirror the requests are for.
    mirrored_log: Option<LogId>,
    sender: FrameSender,
    requests: Arc<Mutex<Requests>>,
    _task: Arc<AbortOnDropHandle<()>>,
}

#[derive(Default)]
struct Requests {
    next_id: u64,
    waiters: HashMap<u64, oneshot::Sender<Result<Response, Refusal>>>,
    /// When the first request after the last received frame was sent.
    silent_since: Option<Instant>,
    failure: Option<ClientError>,
}

/// Removes the waiter of a request that was cancelled.
struct WaiterGuard<'a>(&'a Mutex<Requests>, u64);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().waiters.remove(&self.1);
    }
}

impl Channel {
    pub fn new(connection: Connection) -> Self {
        let requests = Arc::<Mutex<Requests>>::default();
        let (sender, write_frames) = FrameSender::create_writer(connection.writer, MAX_QUEUED_BYTES);
        let read_frames = read_responses(connection.reader, requests.clone());
        Self {
            key: connection.peer_key,
            head_lock: Default::default(),
            mirrored_log: None,
            sender,
            // A failed write also fails the next read, which reports it.
            _task: Arc::new(AbortOnDropHandle::new(tokio::spawn(async {
                drop(tokio::join!(write_frames, read_frames))
            }))),
            requests,
        }
    }

    /// Returns a channel on the same connection whose requests go to the validator's mirror of `log`.
    pub fn select_mirror(&self, log: LogId) -> Arc<Self> {
        Arc::new(Self { mirrored_log: Some(log), ..self.clone() })
    }

    pub fn is_usable(&self) -> bool {
        let requests = self.requests.lock();
        requests.failure.is_none() && requests.silent_since.is_none_or(|time| time.elapsed() < MAX_SILENCE)
    }

    /// Has no timeout of its own. Cancellation safe.
    pub async fn send_request(&self, request: Request) -> Result<Response, ClientError> {
        let (waiter, response) = oneshot::channel();
        let id = {
            let mut requests = self.requests.lock();
            if let Some(error) = &requests.failure {
                return Err(error.clone());
            }
            requests.next_id += 1;
            let id = requests.next_id;
            requests.waiters.insert(id, waiter);
            requests.silent_since.get_or_insert_with(Instant::now);
            id
        };
        let _guard = WaiterGuard(&self.requests, id);
        let frame = Frame::encode_message(&match self.mirrored_log {
            Some(log) => ClientMessage::MirrorRequest { id, log, request },
            None => ClientMessage::Request { id, request },
        });
        self.sender.send_frame(frame).await.map_err(|_| NetError::Closed)?;
        match response.await {
            Ok(result) => Ok(result?),
            Err(_) => Err(self.requests.lock().failure.clone().unwrap_or_else(|| NetError::Closed.into())),
        }
    }
}

async fn read_responses(mut reader: FrameReader, requests: Arc<Mutex<Requests>>) {
    let failure = loop {
        match reader.read_message().await {
            Ok(ServerMessage::Response { id, result }) => {
                let mut requests = requests.lock();
                requests.silent_since = None;
                if let Some(waiter) = requests.waiters.remove(&id) {
                    let _cancelled = waiter.send(result);
                }
            }
            Ok(_) => break ClientError::from_invalid_answer("answer to a submission that was not sent"),
            Err(error) => break error.into(),
        }
    };
    let mut requests = requests.lock();
    requests.failure = Some(failure);
    requests.waiters.clear();
}
