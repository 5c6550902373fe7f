//! Decides until when a proof of root finality can be expected for an entry with a receipt.

use super::route::fetch_sequence_bound;
use crate::{Client, ClientError, EntryLocation};
use futures::future::select_ok;
use orbital_protocol::{Checkpoint, EntryStatus, Hash, LogId, PrincipalId};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The entries of a log count as lost if nobody proves them under its anchor for this many `failover_timeout`s.
const PROOF_TIMEOUT_FACTOR: u32 = 6;

/// What has been observed of one log since the start.
struct LogObservation {
    /// The size of the largest receipt, and when it was first seen.
    receipt_size: u64,
    receipt_time: Instant,
    has_closing_entry: bool,
    /// Since when proofs have been failing.
    failure_time: Option<Instant>,
}

impl LogObservation {
    fn new() -> Self {
        Self { receipt_size: 0, receipt_time: Instant::now(), has_closing_entry: false, failure_time: None }
    }
}

/// What the session's head says of one log, for one round of proofs.
pub struct LogRuling {
    pub(super) anchor: Checkpoint,
    is_active: bool,
    /// Set once the proof timeout has passed. It ends the wait for every entry of the log.
    is_unprovable: bool,
    /// Set by a failed proof. The round then asks for no other.
    has_failed: bool,
}

/// Follows receipts to the root's ruling. It rules on an entry either by a proof, or because none can be expected.
pub struct FinalityObserver {
    client: Client,
    failover_timeout: Duration,
    observations: BTreeMap<LogId, LogObservation>,
}

impl FinalityObserver {
    pub fn new(client: &Client, failover_timeout: Duration) -> Self {
        Self { client: client.clone(), failover_timeout, observations: BTreeMap::new() }
    }

    /// Starts a round for `log`, whose largest receipt has `receipt_size`. Returns `None` if the head lacks `log`.
    pub async fn observe_log(&mut self, log: LogId, receipt_size: u64) -> Option<LogRuling> {
        let head = self.client.get_session().get_head();
        let state = head.state.chain.logs.get(&log)?;
        let mut observation = self.observations.remove(&log).unwrap_or_else(LogObservation::new);
        if receipt_size > observation.receipt_size {
            observation.receipt_size = receipt_size;
            observation.receipt_time = Instant::now();
        }
        let is_active = state.status.is_active() && !self.is_log_abandoned(log, &mut observation).await;
        self.observations.insert(log, observation);
        Some(LogRuling { anchor: state.get_checkpoint(log), is_active, is_unprovable: false, has_failed: false })
    }

    /// Returns whether the entry at `index` with `leaf_hash` is proven root-final, or `None` while a proof can be expected.
    pub async fn check_entry(&mut self, ruling: &mut LogRuling, index: u64, leaf_hash: Hash) -> Option<bool> {
        let client = self.client.clone();
        let Checkpoint { log, size, .. } = ruling.anchor;
        let read_status = async {
            Ok(index < size
                && client.get_entry(EntryLocation { log, index }, Some(leaf_hash)).await?.entry.status
                    == EntryStatus::RootFinal)
        };
        self.run_proof(ruling, index + 1, read_status).await
    }

    /// Runs `proof` once the root has ruled on the entries below `end_index`. Returns `None` if a later round must repeat
    /// it, and the default of `T` if the log is unprovable.
    pub(super) async fn run_proof<T: Default>(
        &mut self,
        ruling: &mut LogRuling,
        end_index: u64,
        proof: impl Future<Output = Result<T, ClientError>>,
    ) -> Option<T> {
        let is_due = !ruling.is_active || end_index <= ruling.anchor.size;
        if is_due && !ruling.has_failed {
            let log = ruling.anchor.log;
            let result = proof.await;
            // An outage of this machine's own network says nothing about the log.
            let is_withheld = result.is_err() && self.is_any_center_reachable().await;
            let failure_time = &mut self.observations.entry(log).or_insert_with(LogObservation::new).failure_time;
            *failure_time = is_withheld.then(|| failure_time.unwrap_or_else(Instant::now));
            match result {
                Ok(value) => return Some(value),
                Err(error) => tracing::debug!(%log, %error, "cannot compare a receipt with the anchor"),
            }
            let proof_timeout = self.failover_timeout.saturating_mul(PROOF_TIMEOUT_FACTOR);
            ruling.has_failed = true;
            ruling.is_unprovable = failure_time.take_if(|time| time.elapsed() >= proof_timeout).is_some();
        }
        ruling.is_unprovable.then(T::default)
    }

    async fn is_any_center_reachable(&self) -> bool {
        let head = self.client.get_session().get_head();
        let centers = head.state.registry.centers.keys();
        let probes = Vec::from_iter(centers.map(|center| Box::pin(fetch_sequence_bound(&self.client, *center))));
        select_ok(probes).await.is_ok()
    }

    /// Returns whether new validators have taken over from those of `log`, which give no receipts and have not closed it.
    /// The root leaves such an epoch active until governance closes it.
    async fn is_log_abandoned(&self, log: LogId, observation: &mut LogObservation) -> bool {
        let is_replaced = self.client.get_session().get_current_log(log.center).is_ok_and(|current| current != log);
        if !is_replaced || observation.has_closing_entry || observation.receipt_time.elapsed() < self.failover_timeout {
            return false;
        }
        let probe_timeout = self.failover_timeout / 4;
        if !matches!(timeout(probe_timeout, fetch_sequence_bound(&self.client, log.center)).await, Ok(Ok(_))) {
            return false;
        }
        let wait_for_closing_entry = async {
            while !matches!(self.client.find_submission(log, PrincipalId::LEDGER, Some(0)).await, Ok(Some(_))) {
                sleep(POLL_INTERVAL).await;
            }
        };
        observation.has_closing_entry = timeout(probe_timeout, wait_for_closing_entry).await.is_ok();
        !observation.has_closing_entry
    }
}
