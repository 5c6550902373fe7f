//! Reads the commands of all centers, and afterwards only what has changed.

mod checkpoint;
mod open_commands;
mod scope;
mod skipped_entries;

pub use checkpoint::FollowerCheckpoint;
pub use open_commands::OpenCommandFollower;
pub use scope::CommandScope;

use crate::{Client, ClientError, CommandReport, ControlPage, Job, LoggedPlanChanges};
use futures::channel::oneshot;
use futures::{future::join_all, lock::OwnedMutexGuard};
use orbital_history::{CommandCatalog, FleetKeys, SatelliteVersion};
use orbital_protocol::*;
use parking_lot::Mutex;
use serde::Serialize;
use skipped_entries::SkippedEntries;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A log that was not read to its end. Its commands may be missing, and so may news about those of other logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UnreadLog {
    #[serde(flatten)]
    pub log: LogId,
    pub reason: String,
    /// Whether every entry that survives was read: the log's mirror, or the part of the log that is not lost.
    #[serde(skip)]
    pub is_remainder_read: bool,
    /// Whether only entries outside the anchor of a closed log may be missing. Gateways log its deliveries and outcomes again.
    #[serde(skip)]
    lacks_only_tail: bool,
    /// Whether the log is closed, and every holder has answered that it lacks the rest.
    #[serde(skip)]
    is_lost: bool,
}

/// A [`CommandCatalog`] of every log, with the position up to which each has been read. Clones share both.
#[derive(Clone)]
pub struct CommandFollower {
    client: Client,
    /// It stays locked while signatures are verified, so waiting for it must not block a thread of the runtime.
    catalog: Arc<futures::lock::Mutex<CommandCatalog>>,
    logs: Arc<Mutex<BTreeMap<LogId, LogProgress>>>,
    scope: CommandScope,
    skipped: Arc<Mutex<SkippedEntries>>,
    /// The plan changes that were read and not taken yet, if the caller has asked for them.
    plan_changes: Option<Arc<Mutex<Vec<LoggedPlanChange>>>>,
    /// The follower may skip the plan changes that expire before this time.
    min_plan_expiry: MissionTime,
}

/// The time of the entry, and its change.
type LoggedPlanChange = (MissionTime, Arc<SignedPlanChange>);

/// Bounds the plan changes that wait for a complete history of the registry.
const MAX_WAITING_CHANGE_COUNT: usize = 8 * MAX_PLAN_CHANGE_COUNT;

#[derive(Default)]
struct LogProgress {
    /// Held by the task that reads the log.
    read_lock: Arc<futures::lock::Mutex<()>>,
    /// Whether the start of the log that the scope excludes has been skipped.
    has_start_index: bool,
    /// Every control entry below this index is in the catalog, or has been skipped.
    next_index: u64,
    /// Those below this index were root-final when they were read.
    final_index: u64,
    /// How many entries this process has read below `final_index`.
    final_entry_count: usize,
    /// The hash of the entry before `final_index`, if that was read.
    last_final_hash: Option<Hash>,
    /// Whether those two are from a checkpoint that has not been compared with the log.
    needs_comparison: bool,
    /// While a read has not reached the end of the log, the time of its last entry and when it got that.
    backlog: Option<(MissionTime, Duration)>,
    /// The log's root state and whether a fork was known, before the other entries were read. Their status holds until
    /// either changes.
    ruling: Option<(LogState, bool)>,
    /// See [`ControlPage::unread_holder`]. The entries that are not root-final are read again once every holder answers.
    unread_holder: Option<(NodeId, ValidatorId)>,
    /// Whether a read under `ruling` has reached the end of the log with the answer of every holder.
    has_read_all_holders: bool,
    /// The trees of a forked log whose orders are in the catalog, with their status under `ruling`.
    branch_trees: Option<Vec<Checkpoint>>,
    /// Whether the catalog has the time of the log's first entry.
    has_start_time: bool,
}

impl Client {
    /// Creates a follower that has read nothing yet.
    pub fn follow_commands(&self) -> CommandFollower {
        self.follow_selected_commands(CommandScope::All)
    }

    /// Like [`Self::follow_commands`]. The result has whole reports of the commands in `scope`, and of some others.
    pub fn follow_selected_commands(&self, scope: CommandScope) -> CommandFollower {
        CommandFollower { scope, ..CommandFollower::new(self, CommandCatalog::default()) }
    }

    /// Returns a report for every command that `center` has logged, oldest first, and the logs of any center that
    /// could not be read, whose entries are missing from the result.
    pub async fn list_command_reports(&self, center: NodeId) -> Result<(Vec<CommandReport>, Vec<LogId>), ClientError> {
        self.refresh_head(center).await?;
        let follower = self.follow_commands();
        let unread_logs = follower.read_logs(Duration::MAX).await;
        let reports = follower.list_reports(Some(center), &unread_logs).await;
        Ok((reports, unread_logs.into_iter().map(|unread| unread.log).collect()))
    }
}

impl CommandFollower {
    /// `catalog` must be empty.
    pub fn new(client: &Client, mut catalog: CommandCatalog) -> Self {
        catalog.raise_watermark(MissionTime::ZERO);
        Self {
            client: client.clone(),
            catalog: Arc::new(catalog.into()),
            logs: Arc::default(),
            scope: CommandScope::All,
            skipped: Arc::default(),
            plan_changes: None,
            min_plan_expiry: MissionTime::ZERO,
        }
    }

    /// Makes the follower keep each plan change that it reads until [`Self::take_plan_changes`].
    pub fn keep_plan_changes(self) -> Self {
        Self { plan_changes: Some(Arc::default()), ..self }
    }

    /// Returns no change until every operation up to the head is known, since any of them may have voided it.
    pub async fn take_plan_changes(&self) -> LoggedPlanChanges {
        let client = self.client.clone();
        let catalog = self.catalog.clone().lock_owned().await;
        let update_history = move || client.update_registry_history(catalog.list_operations().cloned());
        let registries = self.client.run_computation(update_history).await;
        let Some(changes) = &self.plan_changes else { return LoggedPlanChanges { registries, changes: Vec::new() } };
        let mut changes = changes.lock();
        if !registries.is_complete() {
            let excess_count = changes.len().saturating_sub(MAX_WAITING_CHANGE_COUNT);
            changes.drain(..excess_count);
            return LoggedPlanChanges { registries, changes: Vec::new() };
        }
        LoggedPlanChanges { registries, changes: std::mem::take(&mut *changes) }
    }

    /// Reads every log of the session's head to its present end, and returns those for which that failed or took longer than
    /// `timeout`. A read that takes longer continues in the background.
    pub async fn read_logs(&self, timeout: Duration) -> Vec<UnreadLog> {
        let has_open_log = |unread_logs: &[UnreadLog]| {
            unread_logs.iter().any(|unread| self.client.get_session().is_log_open(unread.log))
        };
        let mut unread_logs = self.read_new_entries(timeout).await;
        if !has_open_log(&unread_logs)
            && let Some(watermark) = self.fetch_awaited_watermark(timeout).await
        {
            unread_logs = self.read_new_entries(timeout).await;
            if !has_open_log(&unread_logs) {
                self.catalog.lock().await.raise_watermark(watermark);
            }
        }
        let mut catalog = self.catalog.lock().await;
        if catalog.get_archive().is_some_and(|archive| archive.is_damaged()) {
            let reason = "the stored commands are damaged, and will be read again";
            return self.logs.lock().keys().map(|log| UnreadLog::new(*log, reason)).collect();
        }
        catalog.set_lost_logs(UnreadLog::list_lost_logs(&unread_logs));
        unread_logs
    }

    async fn fetch_awaited_watermark(&self, timeout: Duration) -> Option<MissionTime> {
        let deadline = self.client.find_unconfirmed_deadline(self.lock_catalog().await.list_reports())?;
        self.client.limit_time(timeout, self.client.fetch_watermark_above(deadline)).await?
    }

    /// Runs `read` under `lock` in a task of its own, and waits up to `timeout` for it.
    async fn run_read(
        &self,
        lock: Arc<futures::lock::Mutex<()>>,
        timeout: Duration,
        read: impl Future<Output = Result<(), ClientError>> + Send + 'static,
    ) -> Option<Result<Result<(), ClientError>, oneshot::Canceled>> {
        let read_in_task = async {
            let guard = lock.lock_owned().await;
            let (sender, result) = oneshot::channel();
            let read = async move {
                let _guard = guard;
                let _timed_out = sender.send(read.await);
            };
            self.client.add_effect(|effects| effects.jobs.push(Job::Read(Box::pin(read))));
            result.await
        };
        self.client.limit_time(timeout, read_in_task).await
    }

    async fn read_new_entries(&self, timeout: Duration) -> Vec<UnreadLog> {
        let read_log = |log: LogId| async move {
            let read_lock = self.logs.lock().entry(log).or_default().read_lock.clone();
            let follower = self.clone();
            let result = self.run_read(read_lock, timeout, async move { follower.read_log(log).await }).await;
            let is_remainder_read = match result {
                Some(Ok(Err(ClientError::MirrorEnded(_)))) => self.get_next_index(log) > 0,
                Some(Ok(Ok(()) | Err(ClientError::Refused(crate::Refusal::Unavailable)))) => true,
                _ => false,
            };
            let lacks_only_tail = matches!(result, Some(Ok(Ok(())))) && !self.client.get_session().is_contested(log);
            let is_tail_undecided =
                self.client.get_session().get_root_log(log).is_some_and(|state| state.is_tail_undecided());
            let is_lost = matches!(result, Some(Ok(Err(ClientError::Refused(crate::Refusal::Unavailable)))))
                && self.client.get_session().get_head().state.get_active_validators(log).is_none();
            let reason = match result {
                Some(Ok(Ok(()))) if self.client.get_session().is_contested(log) => {
                    "the log has forked, and the branch that was not read may still win".to_owned()
                }
                Some(Ok(Ok(()))) if is_tail_undecided => {
                    "the log has an undecided tail, and a part of it that was not read may be root-final".to_owned()
                }
                Some(Ok(Ok(()))) => {
                    let (center, number) = self.logs.lock().get(&log)?.unread_holder?;
                    format!(
                        "validator {number} of center {center} has not answered, and may hold further orphaned entries"
                    )
                }
                Some(Ok(Err(error))) => error.to_string(),
                Some(Err(error)) => error.to_string(),
                None => format!("the read has not finished within {} ms", timeout.as_millis()),
            };
            Some(UnreadLog { log, reason, is_remainder_read, lacks_only_tail, is_lost })
        };
        let logs: Vec<_> = self.client.get_session().get_head().state.chain.logs.keys().copied().collect();
        let mut unread_logs = Vec::from_iter(join_all(logs.into_iter().map(read_log)).await.into_iter().flatten());
        if self.scope != CommandScope::All {
            Box::pin(self.read_skipped_entries(timeout, &mut unread_logs)).await;
        }
        unread_logs
    }

    /// Returns the index below which every control entry of `log` has been read.
    pub fn get_next_index(&self, log: LogId) -> u64 {
        self.logs.lock().get(&log).map_or(0, |progress| progress.next_index)
    }

    /// Brings the reports up to date with the entries that have been read. Reads pause until the result is dropped.
    pub async fn lock_catalog(&self) -> OwnedMutexGuard<CommandCatalog> {
        self.restore_commands(self.catalog.clone().lock_owned().await, Vec::new(), false).await
    }

    /// Calls [`CommandCatalog::restore_commands`] on the result of [`Self::lock_catalog`], and derives their reports.
    pub async fn restore_commands(
        &self,
        mut catalog: OwnedMutexGuard<CommandCatalog>,
        ids: Vec<CommandId>,
        needs_campaigns: bool,
    ) -> OwnedMutexGuard<CommandCatalog> {
        let follower = self.clone();
        let update_reports = move || {
            catalog.restore_commands(ids, needs_campaigns);
            follower.with_keys(&mut catalog, CommandCatalog::update_reports);
            catalog
        };
        self.client.run_computation(update_reports).await
    }

    /// Calls `use_keys` with every key that the operations in `catalog` lead to.
    pub fn with_keys<T>(
        &self,
        catalog: &mut CommandCatalog,
        use_keys: impl FnOnce(&mut CommandCatalog, FleetKeys<'_>) -> T,
    ) -> T {
        let registries = self.client.update_registry_history(catalog.list_operations().cloned());
        use_keys(catalog, FleetKeys { verifier: &self.client.get_trust().verifier, registries: &registries })
    }

    /// Returns the software version in the newest statement of `satellite` that has been read.
    pub async fn find_version(&self, satellite: NodeId) -> Option<SatelliteVersion> {
        self.catalog.lock().await.get_versions().find_version(&self.client.get_trust().verifier, satellite)
    }

    /// Lists the commands of `center`, or of all centers, oldest first. `unread_logs` is the result of [`Self::read_logs`].
    pub async fn list_reports(&self, center: Option<NodeId>, unread_logs: &[UnreadLog]) -> Vec<CommandReport> {
        let catalog = self.lock_catalog().await;
        let is_selected = |report: &&CommandReport| {
            self.is_complete(report.id) && catalog.find_first_location(report, center).is_some()
        };
        let mut reports: Vec<_> = catalog.list_reports().filter(is_selected).cloned().collect();
        for report in &mut reports {
            report.set_unread_centers(&UnreadLog::list_centers(unread_logs));
        }
        reports.sort_by_key(|report| (report.issued_at, report.location));
        reports
    }

    async fn read_log(&self, log: LogId) -> Result<(), ClientError> {
        Box::pin(self.skip_old_entries(log)).await?;
        Box::pin(self.compare_checkpoint(log)).await?;
        while self.read_pages(log).await? {}
        self.read_start_time(log).await;
        self.read_branch_orders(log).await
    }

    /// Entries whose status may have changed stay in the catalog until a page replaces them, so that an outage of a
    /// center does not remove its commands. Returns whether it has rewound, because an unread holder now answers.
    async fn read_pages(&self, log: LogId) -> Result<bool, ClientError> {
        let mut start = self.rewind_to_stale_entries(log).await;
        let mut have_holders_answered = true;
        // No entry follows a closing one, so a log that was read up to that needs no request.
        let closed_state = self
            .client
            .get_session()
            .get_root_log(log)
            .filter(|state| state.status == EpochStatus::Closed && !orbital_history::may_have_lost_tail(state));
        let mut end_index = closed_state.map(|state| state.get_size());
        while start.index < end_index.unwrap_or(u64::MAX) {
            let ControlPage { entries: page, unread_holder } =
                self.client.collect_bounded_entries(start, &mut end_index).await?;
            let end = EntryLocation { log, index: page.last().map_or(u64::MAX, |(last, _)| last.index + 1) };
            let mut catalog = self.catalog.lock().await;
            let mut logs = self.logs.lock();
            let progress = logs.entry(log).or_default();
            catalog.remove_entries(start..end);
            have_holders_answered &= unread_holder.is_none();
            if !progress.has_read_all_holders {
                progress.unread_holder = unread_holder.or(progress.unread_holder);
            }
            let is_full = page.len() >= ledger::MAX_LOCATION_COUNT as usize;
            progress.backlog =
                page.last().filter(|_| is_full).map(|(_, last)| (last.entry.leaf.time, self.client.get_time()));
            for (location, proven) in page {
                if proven.entry.status == EntryStatus::RootFinal && progress.final_index == progress.next_index {
                    progress.final_index = location.index + 1;
                    progress.final_entry_count += 1;
                    progress.last_final_hash = Some(orbital_merkle::hash_leaf(&proven.proof.leaf_bytes));
                }
                progress.next_index = location.index + 1;
                self.record_plan_change(&proven.entry.leaf);
                self.record_commands(&proven.entry.leaf.entry);
                catalog.add_entry(proven.entry.into());
            }
            start = end;
        }
        let mut logs = self.logs.lock();
        let progress = logs.entry(log).or_default();
        let needs_repetition = have_holders_answered && progress.unread_holder.take().is_some();
        if needs_repetition {
            progress.next_index = progress.final_index;
        }
        progress.has_read_all_holders |= have_holders_answered && !needs_repetition;
        Ok(needs_repetition)
    }

    fn record_plan_change(&self, leaf: &Leaf) {
        if let (Some(changes), Entry::PlanChange(signed)) = (&self.plan_changes, &leaf.entry) {
            changes.lock().push((leaf.time, Arc::new(SignedPlanChange::clone(signed))));
        }
    }

    /// The first entry of a log need not be a control entry.
    async fn read_start_time(&self, log: LogId) {
        if self.logs.lock().entry(log).or_default().has_start_time {
            return;
        }
        for (log, time) in self.client.fetch_start_times(|other| other == log).await {
            self.catalog.lock().await.record_entry_time(log, time);
            self.logs.lock().entry(log).or_default().has_start_time = true;
        }
    }

    async fn read_branch_orders(&self, log: LogId) -> Result<(), ClientError> {
        if !self.client.get_session().has_forked(log) {
            return Ok(());
        }
        let certified = self.client.collect_certified_trees(log).await?;
        let known_trees = self.logs.lock().get(&log).and_then(|progress| progress.branch_trees.clone());
        if known_trees.is_none_or(|known_trees| certified.trees.iter().any(|tree| !known_trees.contains(tree))) {
            let orders = self.client.collect_branch_orders(&certified).await?;
            let mut catalog = self.catalog.lock().await;
            for order in orders {
                self.record_commands(&order.leaf.entry);
                catalog.add_branch_order(order);
            }
            self.logs.lock().entry(log).or_default().branch_trees = Some(certified.trees.clone());
        }
        certified.check_holders_read()
    }

    /// Applies a change of the root's ruling on `log` to the entries above its anchor, which may never be readable again.
    /// Returns the location from which `log` must be read.
    async fn rewind_to_stale_entries(&self, log: LogId) -> EntryLocation {
        let mut catalog = self.catalog.lock().await;
        let session = self.client.get_session();
        let ruling = session.get_root_log(log).map(|state| (state, session.get_evidence(log).is_some()));
        let mut logs = self.logs.lock();
        let progress = logs.entry(log).or_default();
        if progress.ruling != ruling {
            if let Some((state, has_forked)) = &ruling
                && (*has_forked || !state.status.is_active())
            {
                let status = if state.is_tail_orphaned() { EntryStatus::Orphaned } else { EntryStatus::Contested };
                catalog.set_tail_status(EntryLocation { log, index: state.get_size() }, status);
            }
            progress.ruling = ruling;
            progress.branch_trees = None;
            (progress.unread_holder, progress.has_read_all_holders) = (None, false);
            progress.next_index = progress.final_index;
        }
        EntryLocation { log, index: progress.next_index }
    }
}

impl UnreadLog {
    pub fn new(log: LogId, reason: impl ToString) -> Self {
        Self { log, reason: reason.to_string(), is_remainder_read: false, lacks_only_tail: false, is_lost: false }
    }

    /// Lists the lost logs of the centers that have no other unread log.
    fn list_lost_logs(unread_logs: &[Self]) -> Vec<LogId> {
        let by_center = unread_logs.chunk_by(|left, right| left.log.center == right.log.center);
        by_center.filter(|logs| logs.iter().all(|unread| unread.is_lost)).flatten().map(|unread| unread.log).collect()
    }

    /// Without a WAN a retired center has no mirror, so nobody may ever serve its log again.
    pub fn has_active_holder(&self, registry: &Registry) -> bool {
        registry.parameters.has_wan || !registry.is_center_retired(self.log.center)
    }

    /// Lists the distinct centers that may have logged more about a known command. `unread_logs` are in order of log.
    pub fn list_centers(unread_logs: &[Self]) -> Vec<NodeId> {
        let mut centers: Vec<_> =
            unread_logs.iter().filter(|unread| !unread.lacks_only_tail).map(|unread| unread.log.center).collect();
        centers.dedup();
        centers
    }
}
