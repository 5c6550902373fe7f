//! Clients that submit numbered entries until they are stopped, and the check of the logs against their receipts.

use super::center::{CENTER, CLIENTS, LOG, NUMBERS, TIMEOUT, TestCenter, wait_until};
use orbital_client::{EntryLocation, Submitter};
use orbital_protocol::*;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::task::JoinHandle;

const OUTSTANDING_COUNT: usize = 4;
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Default)]
struct Progress {
    acknowledged_count: AtomicU64,
    is_stopping: AtomicBool,
}

/// Each client's entries in the order of submission, with the locations that its receipts gave.
pub type History = BTreeMap<PrincipalId, Vec<(EntryLocation, Entry)>>;

pub struct Load {
    progress: Arc<Progress>,
    tasks: Vec<JoinHandle<Vec<(EntryLocation, Entry)>>>,
}

impl Load {
    pub fn start(center: &TestCenter, create_entries: fn(u64) -> Vec<Entry>) -> Self {
        let progress = Arc::new(Progress::default());
        let spawn_client = |client| {
            let submitter = center.create_client(client, NUMBERS).open_submitter(CENTER);
            tokio::spawn(submit_until_stopped(submitter, create_entries, progress.clone()))
        };
        Self { tasks: CLIENTS.into_iter().map(spawn_client).collect(), progress }
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.progress.acknowledged_count.load(Ordering::Relaxed)
    }

    /// Waits for `submission_count` further receipts.
    pub async fn wait_for_receipts(&self, submission_count: u64) {
        let expected_count = self.get_acknowledged_count() + submission_count;
        wait_until("further receipts", async || self.get_acknowledged_count() >= expected_count).await;
    }

    /// Waits until every submission has its receipt.
    pub async fn finish_submissions(self) -> History {
        self.progress.is_stopping.store(true, Ordering::Relaxed);
        let mut history = History::new();
        for (client, task) in CLIENTS.into_iter().zip(self.tasks) {
            history.insert(client, tokio::time::timeout(TIMEOUT, task).await.expect("a receipt is missing").unwrap());
        }
        history
    }
}

/// Returns 1 to 8 digests.
pub fn create_digests(number: u64) -> Vec<Entry> {
    let create_entry = |position| Entry::Telemetry {
        satellite: NodeId(1),
        digest: Hash::compute(&codec::encode(&(number, position))),
    };
    (0..=number % 8).map(create_entry).collect()
}

/// Returns 60 kB, so that few submissions fill write-ahead log files and the peers' retained blocks.
pub fn create_large_entry(number: u64) -> Vec<Entry> {
    vec![Entry::OperatorAction { bytes: number.to_le_bytes().repeat(7_500) }]
}

async fn submit_until_stopped(
    submitter: Submitter,
    create_entries: fn(u64) -> Vec<Entry>,
    progress: Arc<Progress>,
) -> Vec<(EntryLocation, Entry)> {
    let mut acknowledged = Vec::new();
    let mut outstanding = VecDeque::new();
    let mut numbers = 0..;
    loop {
        while outstanding.len() < OUTSTANDING_COUNT && !progress.is_stopping.load(Ordering::Relaxed) {
            let entries = create_entries(numbers.next().unwrap());
            outstanding.push_back((submitter.submit_entries(entries.clone()), entries));
            tokio::time::sleep(SUBMISSION_INTERVAL).await;
        }
        let Some((receipt, entries)) = outstanding.pop_front() else { return acknowledged };
        let acknowledgement = receipt.await.unwrap();
        acknowledged.extend((0..).map(|position| acknowledgement.get_location(position)).zip(entries));
        progress.acknowledged_count.fetch_add(1, Ordering::Relaxed);
    }
}

/// Checks that the center's logs hold exactly the entries of `history`: in each client's order, at the acknowledged
/// locations, and nothing else. Returns the end of the logs.
pub async fn check_history(center: &TestCenter, history: &History) -> EntryLocation {
    let end = history.values().flatten().map(|(location, _)| *location).max().unwrap();
    let client = center.create_client(FleetSpec::AUDITOR, NUMBERS);
    let mut subscription = client.subscribe_entries(EntryLocation { log: LOG, index: 0 });
    let mut logged = History::new();
    while subscription.get_position() <= end {
        let batch = tokio::time::timeout(TIMEOUT, subscription.receive_batch()).await.unwrap().unwrap();
        for (index, leaf) in (batch.start.index..).zip(batch.leaves).filter(|(_, leaf)| CLIENTS.contains(&leaf.client))
        {
            logged.entry(leaf.client).or_default().push((EntryLocation { index, ..batch.start }, leaf.entry));
        }
    }
    assert!(logged == *history, "the logs differ from the receipts");
    EntryLocation { index: end.index + 1, ..end }
}

/// Checks the history, and that every validator reaches the end of the log and no further.
pub async fn check_all_validators(center: &TestCenter, load: Load) {
    let end = check_history(center, &load.finish_submissions().await).await;
    for number in NUMBERS {
        wait_until(&format!("validator {number} has size {}", end.index), async || {
            let status = center.get_status(number).await;
            (status.is_ready, status.log, status.size) == (true, end.log, end.index)
        })
        .await;
        let last_location = EntryLocation { index: end.index - 1, ..end };
        center.create_client(FleetSpec::AUDITOR, [number]).get_entry(last_location, None).await.unwrap();
    }
}
