//! The status-and-proof reads of a workload, in an open loop.

use crate::generator::CenterLoad;
use crate::pacing::LoadClock;
use crate::record::{ReadRecord, ReadResult};
use crate::schedule::create_rng;
use crate::specification::Workload;
use orbital_client::{ClientError, EntryLocation};
use orbital_protocol::{EntryStatus, Leaf};
use rand::RngExt;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

const RECENT_PERIOD: Duration = Duration::from_secs(10);
/// A read beyond this bound counts as failed.
const MAX_CONCURRENT_READ_COUNT: u32 = 4096;

/// Reads acknowledged indexes until the load ends, then waits for the last answers.
pub(crate) fn run_reads(workload: &Workload, center: &Arc<CenterLoad>, clock: &Arc<LoadClock>, runtime: &Handle) {
    let mut rng = create_rng(workload.seed, ("reads", center.center));
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READ_COUNT as usize));
    let mut past_ends = VecDeque::<(Duration, EntryLocation)>::new();
    for scheduled_time in
        clock.pace_arrivals(workload.read_rate, create_rng(workload.seed, ("read times", center.center)))
    {
        let Some(end) = *center.log_end.lock() else { continue };
        past_ends.push_back((scheduled_time, end));
        while past_ends.get(1).is_some_and(|(time, _)| *time + RECENT_PERIOD <= scheduled_time) {
            past_ends.pop_front();
        }
        let recent_start =
            past_ends.front().filter(|(_, start)| start.log == end.log).map_or(0, |(_, start)| start.index);
        let start_index =
            if rng.random_bool(workload.read_recent_fraction) { recent_start.min(end.index - 1) } else { 0 };
        let location = EntryLocation { log: end.log, index: rng.random_range(start_index..end.index) };
        let client = center.clients[rng.random_range(0..center.clients.len())].client.clone();
        let Ok(permit) = permits.clone().try_acquire_owned() else {
            center.reads.lock().push(ReadRecord {
                location,
                wait: scheduled_time..clock.get_time(),
                result: ReadResult::Failed,
            });
            continue;
        };
        let center = center.clone();
        let clock = clock.clone();
        runtime.spawn(async move {
            let result = match client.get_entry(location, None).await {
                Ok(proven) => {
                    let Leaf { client, sequence, position, .. } = proven.entry.leaf;
                    ReadResult::Found {
                        client,
                        sequence,
                        position,
                        is_root_final: proven.entry.status == EntryStatus::RootFinal,
                    }
                }
                Err(ClientError::EntryNotFound(_)) => ReadResult::NotFound,
                Err(error) => {
                    center.count_error(&error);
                    ReadResult::Failed
                }
            };
            center.reads.lock().push(ReadRecord { location, wait: scheduled_time..clock.get_time(), result });
            drop(permit);
        });
    }
    drop(runtime.block_on(permits.acquire_many(MAX_CONCURRENT_READ_COUNT)));
}
