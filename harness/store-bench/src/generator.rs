//! Deterministic, signed telemetry for the two branches of a fork.

use anyhow::Result;
use indicatif::ProgressBar;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_storage::{EntryLog, LogSyncer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::{Arc, mpsc};
use std::thread;

const SUBMISSION_ENTRY_COUNT: u64 = 256;
const BATCH_SUBMISSION_COUNT: u64 = 32;
const BATCH_ENTRY_COUNT: u64 = SUBMISSION_ENTRY_COUNT * BATCH_SUBMISSION_COUNT;
const CLIENT_COUNT: u64 = 64;
const ENTRIES_PER_MS: u64 = 20;
const SIGNER_THREAD_COUNT: usize = 3;
const SYNC_BYTES: u64 = 32 << 20;

/// One branch: `size` entries, of which those from `fork_index` on depend on `seed`.
pub struct BranchGenerator {
    pub size: u64,
    fork_index: u64,
    seed: u64,
    context: CryptoContext,
    clients: Vec<(PrincipalId, Arc<dyn Signer>)>,
}

impl BranchGenerator {
    pub fn new(size: u64, fork_index: u64, seed: u64) -> Self {
        let mut spec = FleetSpec::new(4, 1);
        let ids: Vec<_> = (0..CLIENT_COUNT)
            .map(|index| spec.add_principal(format!("client-{index}"), vec![Role::Submitter]))
            .collect();
        let fleet = TestFleet::create_standard(&spec);
        let clients = ids.into_iter().map(|id| (id, fleet.create_signer(KeyOwner::Principal(id)))).collect();
        Self { size, fork_index, seed, context: fleet.context, clients }
    }

    /// Computes the expected leaf at `index` without the store.
    pub fn create_leaf(&self, index: u64) -> Leaf {
        let submission = self.create_submission(index / SUBMISSION_ENTRY_COUNT);
        let position = (index % SUBMISSION_ENTRY_COUNT) as u16;
        submission.create_leaf(get_batch_time(index / BATCH_ENTRY_COUNT), position).expect("index is below size")
    }

    /// Appends the whole branch to `log` and syncs it.
    pub fn fill_log(&self, log: &mut EntryLog, progress: &ProgressBar) -> Result<()> {
        let batch_count = self.size.div_ceil(BATCH_ENTRY_COUNT);
        thread::scope(|scope| {
            let spawn_signer = |thread_index| {
                let (sender, receiver) = mpsc::sync_channel(4);
                let batch_indexes = (thread_index as u64..batch_count).step_by(SIGNER_THREAD_COUNT);
                scope.spawn(move || {
                    batch_indexes.map(|index| self.sign_batch(index)).try_for_each(|batch| sender.send(batch))
                });
                receiver
            };
            let signers: Vec<_> = (0..SIGNER_THREAD_COUNT).map(spawn_signer).collect();
            append_with_syncer(log, |log, request_sync| {
                for (batch_index, signer) in (0..batch_count).zip(signers.iter().cycle()) {
                    let size = log.get_size();
                    log.append_batch(get_batch_time(batch_index), &signer.recv()?, &[])?;
                    progress.inc(log.get_size() - size);
                    request_sync(log);
                }
                Ok(())
            })
        })
    }

    fn sign_batch(&self, batch_index: u64) -> Vec<SignedSubmission> {
        let first_number = batch_index * BATCH_SUBMISSION_COUNT;
        let end_number = (first_number + BATCH_SUBMISSION_COUNT).min(self.size.div_ceil(SUBMISSION_ENTRY_COUNT));
        let sign_submission = |number| {
            self.create_submission(number).sign(&self.context, &*self.clients[(number % CLIENT_COUNT) as usize].1)
        };
        (first_number..end_number).map(sign_submission).collect()
    }

    fn create_submission(&self, number: u64) -> Submission {
        let mut random = ChaCha8Rng::seed_from_u64(number);
        let first_index = number * SUBMISSION_ENTRY_COUNT;
        let create_entry = |index: u64| {
            let seed = if index >= self.fork_index { self.seed } else { 0 };
            let words = random.random::<[u64; 4]>().map(|word| (word ^ seed).to_le_bytes());
            let digest = Hash(words.as_flattened().try_into().expect("four words are 32 bytes"));
            Entry::Telemetry { satellite: NodeId(1 + (index % 31) as u16), digest }
        };
        Submission {
            log: TestFleet::LOG,
            client: self.clients[(number % CLIENT_COUNT) as usize].0,
            sequence: number / CLIENT_COUNT,
            stream: Default::default(),
            entries: (first_index..self.size.min(first_index + SUBMISSION_ENTRY_COUNT)).map(create_entry).collect(),
        }
    }
}

fn get_batch_time(batch_index: u64) -> MissionTime {
    MissionTime(batch_index * BATCH_ENTRY_COUNT / ENTRIES_PER_MS)
}

/// Runs `append` beside a sync thread, as a validator does, and returns once everything is durable.
/// `append` calls its second argument after each append.
pub fn append_with_syncer(
    log: &mut EntryLog,
    append: impl FnOnce(&mut EntryLog, &dyn Fn(&EntryLog)) -> Result<()>,
) -> Result<()> {
    let syncer: LogSyncer = log.get_syncer();
    let (sender, requests) = mpsc::sync_channel(0);
    let sync_thread = thread::spawn(move || requests.iter().try_for_each(|()| syncer.sync_log().map(drop)));
    let result = append(log, &|log| {
        if log.get_unwritten_bytes() >= SYNC_BYTES {
            let _is_already_syncing = sender.try_send(());
        }
    });
    drop(sender);
    sync_thread.join().expect("the sync thread does not panic")?;
    result?;
    Ok(log.get_syncer().sync_log().map(drop)?)
}
