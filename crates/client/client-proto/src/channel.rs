//! One connection to a validator: concurrent requests, and submissions with their answers.

use crate::{Client, ClientError, Clock};
use futures::channel::oneshot;
use orbital_protocol::ledger::{ClientMessage, Refusal, Request, Response, ServerMessage, ValidatorAddress};
use orbital_protocol::{Ed25519PublicKey, LogId, codec};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

/// Only a validator that has stopped reading lets this many messages wait.
const MAX_UNSENT_MESSAGE_COUNT: usize = 1 << 16;
const MAX_MESSAGES_PER_WRITE: usize = 256;
/// It exceeds the answers to a whole window of submissions.
const MAX_UNREAD_BYTES: usize = 16 << 20;
/// A connection that leaves a request unanswered and sends nothing for this long is replaced, since the peer's
/// machine may be gone without a TCP reset. It exceeds the longest wait of a subscription.
const MAX_SILENCE: Duration = Duration::from_secs(8);
/// The response to this request identifier stays in order with the answers to submissions.
pub(crate) const PROBE_ID: u64 = 0;

/// Sends a request and unwraps the response variant that answers it.
macro_rules! expect_response {
    ($channel:expr, $request:expr, $variant:ident) => {
        match $channel.send_request($request).await? {
            orbital_protocol::ledger::Response::$variant(value) => value,
            _ => return Err($crate::ClientError::from_invalid_answer(concat!("expected ", stringify!($variant)))),
        }
    };
}
pub(crate) use expect_response;

/// The driver's side of a connection. Each has its own lock, so that a driver can serve them in parallel.
pub struct Connection {
    pub validator: ValidatorAddress,
    /// A server that holds this key presents it. The client checks whichever key the server proves.
    pub preferred_key: Option<Ed25519PublicKey>,
    /// If the validator refuses the client's key, the driver asks it for a connection that only answers submissions.
    pub awaits_receipts: bool,
    handshake: Option<oneshot::Sender<Ed25519PublicKey>>,
    state: Arc<Mutex<ConnectionState>>,
}

/// The operations' side of a connection, which closes when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Channel {
    pub key: Ed25519PublicKey,
    /// Held while the head is fetched through this channel, so that concurrent clients fetch it once.
    pub head_lock: Arc<futures::lock::Mutex<()>>,
    /// The log whose mirror the requests are for.
    mirrored_log: Option<LogId>,
    clock: Clock,
    state: Arc<CloseGuard>,
}

#[derive(Default)]
struct ConnectionState {
    last_id: u64,
    waiters: BTreeMap<u64, oneshot::Sender<Result<Response, Refusal>>>,
    /// When the first request after the last received message was sent.
    silent_since: Option<Duration>,
    unsent_messages: VecDeque<Arc<ClientMessage>>,
    has_submissions: bool,
    /// Answers to submissions and probes, with their sizes.
    unread_answers: VecDeque<(ServerMessage, usize)>,
    unread_bytes: usize,
    failure: Option<ClientError>,
    driver: Option<Waker>,
    submitter: Option<Waker>,
}

impl Connection {
    /// The server has proved that it holds `key`, and has accepted the client's key.
    pub fn handle_handshake(&mut self, key: Ed25519PublicKey) {
        if let Some(handshake) = self.handshake.take() {
            let _cancelled = handshake.send(key);
        }
    }

    pub fn handle_message(&self, message: ServerMessage) {
        let mut state = self.state.lock();
        state.silent_since = None;
        match message {
            ServerMessage::Response { id, result } if id != PROBE_ID => {
                if let Some(waiter) = state.waiters.remove(&id) {
                    let _cancelled = waiter.send(result);
                }
            }
            answer if state.has_submissions && state.unread_bytes < MAX_UNREAD_BYTES => {
                let byte_count = size_of::<ServerMessage>() + codec::get_encoded_size(&answer);
                state.unread_bytes += byte_count;
                state.unread_answers.push_back((answer, byte_count));
                state.submitter.take().into_iter().for_each(Waker::wake);
            }
            _ => state.close_connection(ClientError::from_invalid_answer("answer to a submission that was not sent")),
        }
    }

    /// The dial has failed, or the connection has ended.
    pub fn handle_failure(self, error: ClientError) {
        self.state.lock().close_connection(error);
    }

    /// Takes the next messages to send, or arranges for `waker` to be woken once there are some.
    pub fn poll_messages(&self, waker: &Waker) -> Poll<Vec<Arc<ClientMessage>>> {
        let mut state = self.state.lock();
        state.driver = Some(waker.clone());
        match state.unsent_messages.len().min(MAX_MESSAGES_PER_WRITE) {
            0 => Poll::Pending,
            count => Poll::Ready(state.unsent_messages.drain(..count).collect()),
        }
    }

    /// Once this is ready, the driver closes the socket without a flush, so that a validator that was left receives no
    /// backlog when it resumes. `waker` must be that of [`Self::poll_messages`].
    pub fn poll_closed(&self, waker: &Waker) -> Poll<()> {
        let mut state = self.state.lock();
        state.driver = Some(waker.clone());
        if state.failure.is_some() { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.state.lock().close_connection(ClientError::from_closed_connection("the driver has stopped"));
    }
}

struct CloseGuard(Arc<Mutex<ConnectionState>>);

impl Drop for CloseGuard {
    fn drop(&mut self) {
        self.0.lock().close_connection(ClientError::from_closed_connection("the client has left the validator"));
    }
}

/// Removes the waiter of a request that was cancelled.
struct WaiterGuard<'a>(&'a Mutex<ConnectionState>, u64);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().waiters.remove(&self.1);
    }
}

impl ConnectionState {
    fn close_connection(&mut self, cause: ClientError) {
        self.failure.get_or_insert(cause);
        self.waiters.clear();
        self.unsent_messages.clear();
        self.driver.take().into_iter().chain(self.submitter.take()).for_each(Waker::wake);
    }

    fn queue_message(&mut self, message: Arc<ClientMessage>) {
        if self.unsent_messages.len() >= MAX_UNSENT_MESSAGE_COUNT {
            self.close_connection(ClientError::from_closed_connection("the validator has stopped reading"));
        } else if self.failure.is_none() {
            self.unsent_messages.push_back(message);
            self.driver.take().into_iter().for_each(Waker::wake);
        }
    }

    fn get_failure(&self) -> ClientError {
        self.failure.clone().expect("only a failure drops a waiter")
    }
}

impl Channel {
    pub async fn open_channel(
        client: &Client,
        validator: ValidatorAddress,
        preferred_key: Option<Ed25519PublicKey>,
        awaits_receipts: bool,
    ) -> Result<Self, ClientError> {
        let ((handshake, key), state) = (oneshot::channel(), Arc::new(CloseGuard(Arc::default())));
        let connection = Connection {
            validator,
            preferred_key,
            awaits_receipts,
            handshake: Some(handshake),
            state: state.0.clone(),
        };
        client.add_effect(|effects| effects.connections.push(connection));
        let key = key.await.map_err(|_| state.0.lock().get_failure())?;
        let clock = client.get_session().0.clock.clone();
        Ok(Self { key, head_lock: Arc::default(), mirrored_log: None, clock, state })
    }

    /// Returns a channel on the same connection whose requests go to the validator's mirror of `log`.
    pub fn select_mirror(&self, log: LogId) -> Arc<Self> {
        Arc::new(Self { mirrored_log: Some(log), ..self.clone() })
    }

    pub fn is_usable(&self) -> bool {
        let state = self.state.0.lock();
        state.failure.is_none() && state.silent_since.is_none_or(|time| (self.clock)() < time + MAX_SILENCE)
    }

    /// Has no timeout of its own. Cancellation safe.
    pub async fn send_request(&self, request: Request) -> Result<Response, ClientError> {
        let (waiter, response) = oneshot::channel();
        let _guard = {
            let mut state = self.state.0.lock();
            if let Some(error) = &state.failure {
                return Err(error.clone());
            }
            state.last_id += 1;
            let id = state.last_id;
            state.waiters.insert(id, waiter);
            state.silent_since.get_or_insert_with(&*self.clock);
            state.queue_message(Arc::new(match self.mirrored_log {
                Some(log) => ClientMessage::MirrorRequest { id, log, request },
                None => ClientMessage::Request { id, request },
            }));
            WaiterGuard(&self.state.0, id)
        };
        Ok(response.await.map_err(|_| self.state.0.lock().get_failure())??)
    }

    /// Sends a submission or a probe. [`Self::receive_answer`] returns the answers, and reports a failure.
    pub fn send_message(&self, message: Arc<ClientMessage>) {
        let mut state = self.state.0.lock();
        state.has_submissions = true;
        state.queue_message(message);
    }

    /// Cancellation safe. Only one operation may wait at a time.
    pub fn receive_answer(&self) -> impl Future<Output = Result<ServerMessage, ClientError>> {
        poll_fn(|context| {
            let mut state = self.state.0.lock();
            if let Some((answer, byte_count)) = state.unread_answers.pop_front() {
                state.unread_bytes -= byte_count;
                return Poll::Ready(Ok(answer));
            }
            state.submitter = Some(context.waker().clone());
            state.failure.clone().map_or(Poll::Pending, |error| Poll::Ready(Err(error)))
        })
    }
}
