//! Chooses the center to which a durable submitter sends.

use super::{DurableEvent, EventSender, RETRY_DELAY, SequenceBound};
use crate::{Client, ClientError, Submitter};
use futures::future::select_ok;
use orbital_protocol::ledger::list_mirror_centers;
use orbital_protocol::{LogId, NodeId};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, timeout};

/// Each candidate center is probed this much later than the previous one.
const PROBE_STAGGER: Duration = Duration::from_millis(250);
/// A recovery looks up each submission of the key from an attempt's bound on, including those of other processes.
const MAX_BOUND_AGE: Duration = Duration::from_secs(5);

/// The exclusive right to submit, at the center in use. The submissions in flight form one stream, so that after a restart
/// the receipt of any new one shows that each of them is either in the log or can never be.
pub struct SubmissionRoute {
    submitter: Arc<Submitter>,
    failover_timeout: Duration,
    events: EventSender,
    /// Known after the first answer from the center, with the time of the newest answer.
    next_submission: Option<(SequenceBound, Instant)>,
}

impl SubmissionRoute {
    pub(super) fn new(client: &Client, center: NodeId, failover_timeout: Duration, events: EventSender) -> Self {
        let submitter = client.open_tagged_submitter(center);
        Self { submitter: Arc::new(submitter), failover_timeout, events, next_submission: None }
    }

    pub fn get_center(&self) -> NodeId {
        self.submitter.get_center()
    }

    /// Returns an open log whose center has answered, after a failover if necessary. With `needs_probe`, only an answer
    /// during this call counts.
    pub async fn select_log(&mut self, needs_probe: bool) -> LogId {
        if needs_probe {
            self.next_submission = None;
        }
        self.find_next_submission().await.log
    }

    pub(super) async fn find_next_submission(&mut self) -> SequenceBound {
        let client = self.submitter.get_client().clone();
        loop {
            let center = self.get_center();
            if let Some((bound, time)) = self.next_submission
                && time.elapsed() < MAX_BOUND_AGE
                && get_open_log(&client, center).is_ok_and(|log| log == bound.log)
            {
                return bound;
            }
            let bound = self.run_with_failover(retry_operation(|| fetch_sequence_bound(&client, center))).await;
            self.next_submission = bound.map(|bound| (bound, Instant::now()));
        }
    }

    pub(super) fn advance_bound(&mut self, bound: SequenceBound) {
        self.next_submission = self.next_submission.max(Some((bound, Instant::now())));
    }

    /// Waits until no other durable submitter of the client has submissions in flight at the center. Returns `None` if the
    /// route has changed instead.
    pub(super) async fn lock_sequence(&mut self) -> Option<OwnedMutexGuard<()>> {
        let lock = self.submitter.get_client().get_sequence_locks().lock_center(self.get_center());
        self.run_with_failover(lock).await
    }

    /// Returns the submitter for one call of [`Self::run_with_failover`].
    pub fn get_submitter(&self) -> Arc<Submitter> {
        self.submitter.clone()
    }

    /// Runs `operation`, unless it outlasts `failover_timeout` or the center has forked, and another center answers. The
    /// route then changes to that center and returns `None`. A submission of `operation` may still be logged.
    pub async fn run_with_failover<T>(&mut self, operation: impl Future<Output = T>) -> Option<T> {
        let center = tokio::select! {
            biased;
            result = operation => return Some(result),
            center = self.find_fallback_center() => center,
        };
        self.change_center(center);
        None
    }

    pub(super) fn change_center(&mut self, center: NodeId) {
        if center != self.get_center() {
            self.events.send_event(DurableEvent::CenterChanged { previous_center: self.get_center(), center });
            *self = Self::new(self.submitter.get_client(), center, self.failover_timeout, self.events.clone());
        }
    }

    async fn find_fallback_center(&self) -> NodeId {
        let client = self.submitter.get_client();
        let wait_for_fork = async {
            while get_open_log(client, self.get_center()).is_ok() {
                sleep(RETRY_DELAY).await;
            }
        };
        let _has_timed_out = timeout(self.failover_timeout, wait_for_fork).await;
        loop {
            let centers = list_mirror_centers(&client.get_session().get_head().state.registry, self.get_center());
            if let Some(center) = probe_centers(client, &centers).await {
                return center;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

impl Client {
    /// Returns the center at which to submit: `preferred`, unless it is in `avoided` or does not answer with an open log
    /// within `probe_timeout`, and another one does. A center in `avoided` is the last choice.
    pub async fn select_center(&self, preferred: NodeId, avoided: &[NodeId], probe_timeout: Duration) -> NodeId {
        let others = list_mirror_centers(&self.get_session().get_head().state.registry, preferred);
        if others.is_empty() {
            return preferred;
        }
        let (avoided_others, others): (Vec<_>, Vec<_>) = others.into_iter().partition(|other| avoided.contains(other));
        let mut groups = [vec![preferred], others, avoided_others];
        if avoided.contains(&preferred) {
            groups.swap(0, 1);
        }
        for centers in groups {
            if let Ok(Some(center)) = timeout(probe_timeout, probe_centers(self, &centers)).await {
                return center;
            }
        }
        preferred
    }
}

/// Returns the first of `centers` that answers with an open log.
async fn probe_centers(client: &Client, centers: &[NodeId]) -> Option<NodeId> {
    let probes = Vec::from_iter(centers.iter().zip(0..).map(|(center, rank)| {
        Box::pin(async move {
            sleep(PROBE_STAGGER * rank).await;
            fetch_sequence_bound(client, *center).await
        })
    }));
    if probes.is_empty() { None } else { Some(select_ok(probes).await.ok()?.0.log.center) }
}

fn get_open_log(client: &Client, center: NodeId) -> Result<LogId, ClientError> {
    let log = client.get_session().get_current_log(center)?;
    if client.get_session().is_log_open(log) { Ok(log) } else { Err(client.get_session().explain_closed_log(log)) }
}

/// Succeeds only if the center's log is open and a quorum of its validators answers.
pub(super) async fn fetch_sequence_bound(client: &Client, center: NodeId) -> Result<SequenceBound, ClientError> {
    let log = get_open_log(client, center)?;
    let newest = client.find_submission(log, client.get_principal()?, None).await?;
    Ok(SequenceBound { log, sequence: newest.map_or(0, |(_, leaf)| leaf.sequence + 1) })
}

pub(super) async fn retry_operation<T, F: Future<Output = Result<T, ClientError>>>(
    start_operation: impl Fn() -> F,
) -> T {
    let mut failure_count = 0u64;
    loop {
        let error = match start_operation().await {
            Ok(value) => return value,
            Err(error) => error,
        };
        failure_count += 1;
        if failure_count.is_power_of_two() {
            tracing::warn!(failure_count, %error, "cannot log the outbox yet");
        }
        sleep(RETRY_DELAY).await;
    }
}
