//! Submits entries that cannot be replaced, and keeps them on disk until they are root-final.
//!
//! A receipt does not survive a fork or the destruction of its center. The [`Outbox`] therefore keeps each entry,
//! `sender` submits the pending ones to the center that `route` chooses, and `finality` releases an entry or makes it
//! pending again. See `journal/durable-submission.md`.

mod finality;
mod observer;
mod outbox;
mod route;
mod sender;
mod sequence_locks;

pub use observer::{FinalityObserver, LogRuling};
pub use outbox::{
    Attempt, ChangeNumber, Outbox, OutboxContents, OutboxError, OutboxLimits, OutboxStatus, SequenceBound,
};
pub use route::SubmissionRoute;
pub(crate) use sequence_locks::SequenceLocks;

use crate::{Client, Timeouts};
use orbital_protocol::{Entry, LogId, NodeId};
use serde::Serialize;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, MutexGuard, mpsc};
use tokio_util::task::AbortOnDropHandle;

const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_UNREAD_EVENT_COUNT: usize = 1024;
const DEFAULT_RECOVERY_ACTION: &[u8] = br#"{"event":"outbox-recovered"}"#;

#[derive(Clone, Debug)]
pub struct DurableOptions {
    /// After this wall time without a receipt, the submitter changes to another center that answers.
    pub failover_timeout: Duration,
    /// Logged before anything else. Without it, an operator action is logged if the previous run left a submission in
    /// flight, since only a later receipt settles that submission.
    pub recovery_entry: Option<Entry>,
}

impl Default for DurableOptions {
    fn default() -> Self {
        Self { failover_timeout: Timeouts::default().request, recovery_entry: None }
    }
}

/// What a [`DurableSubmitter`] reports. Each event is also a warning in the process's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum DurableEvent {
    CenterChanged {
        previous_center: NodeId,
        center: NodeId,
    },
    /// Entries with a receipt of `log` will not become root-final there, and are logged again.
    EntriesRequeued {
        log: LogId,
        entry_count: u64,
    },
    /// The outbox reached a limit and deleted entries that have a receipt. They cannot be logged again.
    CopiesDiscarded {
        entry_count: u64,
    },
    /// Entries that had to be logged are missing from the outbox.
    EntriesLost {
        entry_count: u64,
    },
}

impl fmt::Display for DurableEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CenterChanged { previous_center, center } => {
                write!(formatter, "submissions go to center {center} instead of center {previous_center}")
            }
            Self::EntriesRequeued { log, entry_count } => {
                write!(formatter, "{entry_count} entries did not become root-final in {log} and are logged again")
            }
            Self::CopiesDiscarded { entry_count } => write!(
                formatter,
                "the outbox is full and has deleted {entry_count} ground-final entries; they cannot be logged again"
            ),
            Self::EntriesLost { entry_count } => {
                write!(formatter, "{entry_count} entries are lost: their copies in the outbox are damaged or deleted")
            }
        }
    }
}

#[derive(Clone)]
struct EventSender(mpsc::Sender<DurableEvent>);

impl EventSender {
    fn send_event(&self, event: DurableEvent) {
        tracing::warn!("{event}");
        let _has_no_reader = self.0.try_send(event);
    }
}

/// Logs every entry of an [`Outbox`] until it is root-final at some center. Dropping it stops the work, which the next
/// submitter of that outbox resumes.
///
/// While one center works, each entry is logged once and in order, also through crashes of this process. A change of
/// center, or an epoch that ends without a closing entry, can put the submissions in flight into two logs. Entries that are
/// logged again follow the operator action `outbox-copies` in their submission.
///
/// ```no_run
/// use orbital_client::{Client, DurableOptions, Outbox, OutboxLimits};
/// use orbital_protocol::{Entry, Hash, NodeId};
///
/// # async fn run_example(client: Client) -> Result<(), Box<dyn std::error::Error>> {
/// let outbox = Outbox::open_directory("outbox".as_ref(), OutboxLimits::default())?;
/// let submitter = client.open_durable_submitter(NodeId(1001), outbox, DurableOptions::default());
/// submitter.store_entry(Entry::Telemetry { satellite: NodeId(7), digest: Hash::compute(b"packet") }).await?;
/// submitter.get_outbox().wait_until_released().await?;
/// # Ok(())
/// # }
/// ```
pub struct DurableSubmitter {
    shared: Arc<SharedSubmitter>,
    events: Mutex<mpsc::Receiver<DurableEvent>>,
    task: AbortOnDropHandle<()>,
}

struct SharedSubmitter {
    client: Client,
    home_center: NodeId,
    failover_timeout: Duration,
    outbox: Arc<Outbox>,
    route: Arc<Mutex<SubmissionRoute>>,
    events: EventSender,
}

impl Client {
    /// Starts logging the entries of `outbox`, at `home_center` while that works. Must be called inside a tokio runtime.
    pub fn open_durable_submitter(
        &self,
        home_center: NodeId,
        outbox: impl Into<Arc<Outbox>>,
        DurableOptions { failover_timeout, mut recovery_entry }: DurableOptions,
    ) -> DurableSubmitter {
        let outbox = outbox.into();
        let mut center = home_center;
        if let Some(attempt) = outbox.read_state(|state| state.list_unsettled_attempts()).pop() {
            center = attempt.start.log.center;
            recovery_entry.get_or_insert(Entry::OperatorAction { bytes: DEFAULT_RECOVERY_ACTION.into() });
        }
        let (sender, receiver) = mpsc::channel(MAX_UNREAD_EVENT_COUNT);
        let events = EventSender(sender);
        let route = SubmissionRoute::new(self, center, failover_timeout, events.clone());
        let route = Arc::new(Mutex::new(route));
        let mut locked_route = route.clone().try_lock_owned().expect("the mutex is new");
        let shared =
            Arc::new(SharedSubmitter { client: self.clone(), home_center, failover_timeout, outbox, route, events });
        let task_shared = shared.clone();
        let task = tokio::spawn(async move {
            let submit_entries = async {
                if let Some(entry) = recovery_entry {
                    while !task_shared.settle_attempt(&mut locked_route, entry.clone()).await? {}
                }
                drop(locked_route);
                task_shared.submit_pending().await
            };
            tokio::select! {
                _outbox_reports_failure = submit_entries => {}
                _ = task_shared.follow_finality() => {}
                _ = task_shared.return_to_home_center() => {}
            }
        });
        DurableSubmitter { shared, events: Mutex::new(receiver), task: AbortOnDropHandle::new(task) }
    }
}

impl DurableSubmitter {
    /// Appends `entry` at once, and returns a future for its sync. Call this repeatedly before awaiting to share syncs.
    pub fn store_entry(&self, entry: Entry) -> impl Future<Output = Result<(), OutboxError>> {
        self.store_entries(vec![entry])
    }

    /// Like [`Self::store_entry`], for all of `entries` or none.
    pub fn store_entries(&self, entries: Vec<Entry>) -> impl Future<Output = Result<(), OutboxError>> {
        let (result, change) = self.shared.outbox.update_contents(|contents| contents.append_entries(entries));
        async move {
            result?;
            self.shared.outbox.wait_until_durable(change).await
        }
    }

    pub fn get_outbox(&self) -> &Outbox {
        &self.shared.outbox
    }

    /// Waits for the next event. Cancellation safe.
    pub async fn receive_event(&self) -> DurableEvent {
        self.events.lock().await.recv().await.expect("the submitter holds a sender")
    }

    /// Waits until the recovery has ended and no submission is in flight, and sends none while the guard lives. It is
    /// for a submission with the same key that must not be repeated, such as a command.
    pub async fn lock_route(&self) -> MutexGuard<'_, SubmissionRoute> {
        self.shared.route.lock().await
    }

    /// Stops the work, and returns once the submitter no longer holds its outbox.
    pub async fn close_submitter(self) {
        self.task.abort();
        let _is_cancelled = self.task.await;
    }
}
