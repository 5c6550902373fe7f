//! Submits entries on a fixed schedule, and repeats acknowledged submissions.

use super::Recorder;
use crate::record::{Acknowledged, Event, LOAD_SATELLITE, Location, Request};
use crate::tree::{hash_content, hash_entry};
use orbital_client::{Acknowledgement, Client, ClientError, Submitter};
use orbital_protocol::{CheckpointCertificate, Entry, Hash, PrincipalId, SecretKeys, Submission, codec};
use rand::random_range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const SAMPLE_INTERVAL_US: u64 = 100_000;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct LoadState {
    pub pending_count: u64,
    /// The greatest location of an acknowledged entry.
    pub last_location: Option<Location>,
    /// Every command and ten other submissions per second.
    pub samples: Vec<Arc<Sample>>,
    next_sample_us: u64,
}

/// An acknowledged submission, and one of its entries.
pub(super) struct Sample {
    pub location: Location,
    pub leaf_hash: Hash,
    pub packet_digest: Option<Hash>,
    submission: Submission,
    submitter: Arc<Submitter>,
}

impl LoadState {
    /// Returns the newest sample, a recent one or any, with equal probability.
    pub fn choose_sample(&self) -> Option<Arc<Sample>> {
        let max_age = [1, 600, usize::MAX][random_range(0..3)].min(self.samples.len());
        self.samples.iter().nth_back(random_range(0..max_age.max(1))).cloned()
    }
}

/// One principal's submitter, whose requests and results are recorded.
pub(super) struct Sender {
    recorder: Arc<Recorder>,
    submitter: Arc<Submitter>,
    pub principal: PrincipalId,
    pub keys: SecretKeys,
}

impl Sender {
    pub fn open_submitter(recorder: &Arc<Recorder>, name: &str) -> anyhow::Result<Self> {
        let client = recorder.create_client(name)?;
        Ok(Self {
            recorder: recorder.clone(),
            submitter: Arc::new(client.open_submitter(recorder.options.center)),
            principal: client.get_principal()?,
            keys: recorder.read_keys(name)?,
        })
    }

    pub fn open_submitters(recorder: &Arc<Recorder>) -> anyhow::Result<Vec<Self>> {
        let numbers = (u32::from(recorder.options.first_submitter)..).take(recorder.options.submitter_count.into());
        numbers.map(|number| Self::open_submitter(recorder, &format!("submitter-{number}"))).collect()
    }

    pub fn get_client(&self) -> &Client {
        self.submitter.get_client()
    }

    pub async fn wait_until_connected(&self) {
        self.submitter.wait_until_connected().await;
    }

    pub fn send_entries(&self, entries: Vec<Entry>, scheduled_us: u64) {
        let content = hash_content(&entries);
        let client = self.principal;
        let entry_count = entries.len() as u32;
        let command = match &entries[0] {
            Entry::Command(command) => codec::encode(command),
            _ => Vec::new(),
        };
        self.recorder.write_event(Event::Send(Request { content, client, entry_count, scheduled_us, command }));
        self.recorder.load.lock().pending_count += 1;
        let recorder = self.recorder.clone();
        let submitter = self.submitter.clone();
        let result = self.submitter.submit_with_callback(entries.clone(), move |result| match result {
            Ok(acknowledgement) => record_acknowledgement(&recorder, content, &acknowledgement, entries, submitter),
            Err(error) => record_failure(&recorder, content, &error),
        });
        if let Err(error) = result {
            record_failure(&self.recorder, content, &error);
        }
    }
}

fn record_failure(recorder: &Recorder, content: Hash, error: &ClientError) {
    let is_definite = !matches!(error, ClientError::UnknownResult { .. });
    recorder.write_event(Event::Failed { content, is_definite, reason: error.to_string() });
    recorder.load.lock().pending_count -= 1;
}

fn record_acknowledgement(
    recorder: &Recorder,
    content: Hash,
    result: &Acknowledgement,
    entries: Vec<Entry>,
    submitter: Arc<Submitter>,
) {
    let Acknowledgement { log, client, sequence, first_index, time, .. } = *result;
    let acknowledgement =
        Acknowledged { sequence, first_index, time, checkpoint: *result.certificate.get_checkpoint() };
    recorder.write_event(Event::Acknowledged { content, acknowledgement });
    let mut load = recorder.load.lock();
    let now_us = recorder.get_time_us();
    load.pending_count -= 1;
    load.last_location = load.last_location.max(Some(Location { log, index: first_index + entries.len() as u64 - 1 }));
    if now_us < load.next_sample_us && !entries[0].is_control() {
        return;
    }
    let position = random_range(0..entries.len());
    load.next_sample_us = now_us + SAMPLE_INTERVAL_US;
    load.samples.push(Arc::new(Sample {
        location: Location { log, index: first_index + position as u64 },
        leaf_hash: hash_entry(
            time,
            client,
            sequence,
            (result.stream.get_tag(), result.stream.get_leaf_id()),
            position as u16,
            &entries[position],
        ),
        packet_digest: match entries[position] {
            Entry::Telemetry { digest, .. } => Some(digest),
            _ => None,
        },
        submission: Submission { log, client, sequence, stream: result.stream, entries },
        submitter,
    }));
    if let CheckpointCertificate::Receipt(receipt) = &*result.certificate {
        recorder.write_event(Event::Receipt(receipt.clone()));
    }
}

/// Returns an entry that no other submission has.
pub(super) fn create_telemetry() -> Entry {
    Entry::Telemetry { satellite: LOAD_SATELLITE, digest: Hash(rand::random()) }
}

/// Keeps to the schedule whatever the center answers. The first of 16 senders has 40% of the load.
pub(super) async fn send_telemetry(recorder: &Recorder, senders: &[Sender]) {
    let start_us = recorder.get_time_us();
    let mut entry_count = 0;
    loop {
        sleep(Duration::from_millis(1)).await;
        let now_us = recorder.get_time_us();
        while let scheduled_us = start_us + entry_count * 1_000_000 / u64::from(recorder.options.rate)
            && scheduled_us <= now_us
        {
            let batch_size = random_range(1..=recorder.options.max_batch_size);
            let sender = &senders[(rand::random::<f64>().powi(3) * senders.len() as f64) as usize];
            sender.send_entries((0..batch_size).map(|_| create_telemetry()).collect(), scheduled_us);
            entry_count += u64::from(batch_size);
        }
    }
}

/// Sends acknowledged submissions again, old and new, and every fourth time with other entries under the same sequence
/// number.
pub(super) async fn retry_samples(recorder: Arc<Recorder>, relay: Client) {
    loop {
        sleep(RETRY_INTERVAL).await;
        let Some(sample) = recorder.load.lock().choose_sample() else { continue };
        let mut submission = sample.submission.clone();
        if random_range(0..4) == 0 {
            submission.entries = vec![create_telemetry()];
        }
        let content = hash_content(&submission.entries);
        let signed = sample.submitter.sign_submission(submission).expect("the key is in memory");
        if let Ok(location) = relay.relay_submission(&signed).await {
            recorder.write_event(Event::Retried { content, first_index: location.index });
        }
    }
}
