//! Writes the progress of each command into its entry. A write may be repeated, so a record ends only after its last one.

use super::YamcsApi;
use super::progress::Progress;
use super::records::{RecordState, YamcsRecord};
use crate::failures::FailureCounter;
use crate::queue::{Queue, QueuedCommand};
use futures::{StreamExt, stream};
use orbital_client::{Client, ClientError};
use orbital_config::{MissionClock, UtcScale};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A command is read again after a tenth of the time since its last change, and at most after this one.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds the load on the validators and on Yamcs.
const MAX_READS_PER_POLL: usize = 64;
const CONCURRENT_READ_COUNT: usize = 16;
/// After this time beyond its window, a command that no center has is given up.
const LOST_COMMAND_DELAY_MS: u64 = 48 * 3_600_000;

struct Schedule {
    state: RecordState,
    written: Progress,
    changed_at: Instant,
    due_at: Instant,
}

pub(crate) async fn report_progress(api: &YamcsApi, client: &Client, clock: MissionClock, queue: &Queue) -> Infallible {
    let reporter = Reporter { api, client, clock, queue };
    let mut schedules = BTreeMap::<u64, Schedule>::new();
    let mut failures = FailureCounter::default();
    loop {
        sleep(POLL_INTERVAL).await;
        let now = Instant::now();
        let due_records = queue.read_state(|state| {
            let records = state.yamcs.records.iter();
            let mut due_keys = Vec::new();
            for (&key, record) in
                records.filter(|(_, record)| !matches!(record.state, RecordState::Waiting | RecordState::Finished))
            {
                let create_schedule =
                    |written| Schedule { state: record.state.clone(), written, changed_at: now, due_at: now };
                let schedule = schedules.entry(key).or_insert_with(|| create_schedule(Progress::default()));
                if schedule.state != record.state {
                    *schedule = create_schedule(std::mem::take(&mut schedule.written));
                }
                // The delay counts relative to the interval, so idle commands do not keep a new one waiting.
                let interval = (schedule.due_at - schedule.changed_at).max(POLL_INTERVAL);
                let lateness = now
                    .checked_duration_since(schedule.due_at)
                    .map(|delay| (delay + POLL_INTERVAL).div_duration_f64(interval));
                due_keys.extend(lateness.map(|lateness| (lateness, key)));
            }
            due_keys.sort_by(|left, right| right.0.total_cmp(&left.0));
            let selected = due_keys.into_iter().take(MAX_READS_PER_POLL);
            Vec::from_iter(
                selected.map(|(_, key)| (key, state.yamcs.records[&key].clone(), schedules[&key].written.clone())),
            )
        });
        let updates = stream::iter(due_records)
            .map(async |(key, record, written)| (key, reporter.update_entry(key, &record, &written).await));
        for (key, result) in updates.buffer_unordered(CONCURRENT_READ_COUNT).collect::<Vec<_>>().await {
            let schedule = schedules.get_mut(&key).expect("each due record has a schedule");
            match result {
                Ok(Some(progress)) if progress.is_complete() => {
                    schedules.remove(&key);
                    continue;
                }
                Ok(Some(progress)) => (schedule.written, schedule.changed_at) = (progress, Instant::now()),
                Ok(None) => {}
                Err(error) => {
                    failures.report_failure(format_args!("cannot update Yamcs's command history yet: {error:#}"))
                }
            }
            schedule.due_at = Instant::now() + (schedule.changed_at.elapsed() / 10).min(MAX_READ_INTERVAL);
        }
    }
}

struct Reporter<'a> {
    api: &'a YamcsApi,
    client: &'a Client,
    clock: MissionClock,
    queue: &'a Queue,
}

impl Reporter<'_> {
    /// Returns what it has written, or `None` if nothing has changed.
    async fn update_entry(
        &self,
        key: u64,
        record: &YamcsRecord,
        written: &Progress,
    ) -> anyhow::Result<Option<Progress>> {
        let progress = self.read_progress(key, &record.state).await?;
        let is_current = self.queue.read_state(|state| state.yamcs.records.get(&key) == Some(record));
        if progress == *written || !is_current {
            return Ok(None);
        }
        // A scan skips an entry that has these attributes, so no crash may lose its record.
        self.queue.outbox.wait_until_durable(self.queue.update_state(|_| {})).await?;
        let utc = UtcScale::from_genesis(self.client.get_session().get_genesis());
        let attributes = progress.list_changes(written, utc, self.clock.get_time());
        self.api.write_attributes(&record.id, &record.name, &attributes).await?;
        if progress.is_complete() {
            self.queue.update_state(|update| update.set_yamcs_state(Some(key), RecordState::Finished));
        }
        Ok(Some(progress))
    }

    async fn read_progress(&self, key: u64, record_state: &RecordState) -> Result<Progress, ClientError> {
        let has_key = |command: &QueuedCommand| command.yamcs_key == Some(key);
        let &RecordState::Logged { center, id, not_after } = record_state else {
            return Ok(match record_state {
                RecordState::Failed { reason } => Progress::create_failure(reason),
                _ if self.queue.read_state(|state| state.commands.values().any(has_key)) => Progress::create_queued(),
                _ => Progress::create_failure("The gate's disk has lost its order, which may be in a log."),
            });
        };
        let now = self.clock.get_time();
        let report = match self.client.get_command_report(center, id).await {
            Err(ClientError::CommandNotFound { .. }) if now > not_after.add_ms(LOST_COMMAND_DELAY_MS) => {
                return Ok(Progress::create_failure(&format!("No center has command {id} any more. It may have run.")));
            }
            result => result?,
        };
        let status = self.client.derive_status(&report, &Default::default(), now);
        // While its port holds it as open, the gate can issue the packet of a blocked command again.
        let may_be_repeated = report.may_be_repeated(now)
            && self.queue.read_state(|state| state.open_commands.list_all_commands().any(has_key));
        let explanation = self.client.explain_command(&report, Default::default(), now).text;
        Ok(Progress::from_report(&report, &status, explanation, status.is_settled && !may_be_repeated))
    }
}
