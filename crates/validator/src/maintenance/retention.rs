//! Runs the archiver, if the configuration names an archive.

use crate::{epoch::Epoch, node::Node};
use orbital_storage::archive::LogArchive;
use orbital_storage::log::{ArchiveProgress, Archiver};
use orbital_storage::{LogSyncer, StorageError};
use std::time::{Duration, Instant};

const IDLE_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Limits the rate to about 80 MB/s, and the time until the thread scrubs again.
const MAX_STEPS_PER_CALL: usize = 4;

pub(super) struct RetentionTask {
    syncer: LogSyncer,
    archive: LogArchive,
    retained_bytes: u64,
    archiver: Option<Archiver>,
    run_at: Instant,
}

impl RetentionTask {
    pub fn new(node: &Node, epoch: &Epoch, syncer: LogSyncer) -> Option<Self> {
        let archive = LogArchive::new(epoch.archive.clone()?, epoch.log.epoch);
        let retained_bytes = node.config.archive.as_ref()?.retained_bytes;
        Some(Self { syncer, archive, retained_bytes, archiver: None, run_at: Instant::now() })
    }

    /// Continues on the branch that is active now.
    pub fn reopen_archiver(&mut self) {
        self.archiver = None;
    }

    pub fn archive_due_records(&mut self, epoch: &Epoch) {
        for _ in 0..MAX_STEPS_PER_CALL {
            if Instant::now() < self.run_at {
                return;
            }
            match self.run_step(epoch) {
                Ok(true) => {}
                Ok(false) => self.run_at = Instant::now() + IDLE_DELAY,
                Err(error) => {
                    tracing::error!(log = %epoch.log, %error, "cannot archive the log");
                    self.run_at = Instant::now() + RETRY_DELAY;
                }
            }
        }
    }

    /// Returns whether more work is due.
    fn run_step(&mut self, epoch: &Epoch) -> Result<bool, StorageError> {
        let archiver = match &mut self.archiver {
            Some(archiver) => archiver,
            None => self.archiver.insert(Archiver::open(epoch.get_active_branch().reader, self.archive.clone())?),
        };
        let prover = epoch.get_prover();
        let snapshot = &prover.get_knowledge().snapshot;
        // Only the newest entries are worth local disk, and a closed epoch has none of them.
        let retained_bytes = snapshot.state.get_active_validators(epoch.log).map_or(0, |_| self.retained_bytes);
        Ok(archiver.upload_records(snapshot)? == ArchiveProgress::Unfinished
            || archiver.release_segment(&self.syncer, retained_bytes)? == ArchiveProgress::Unfinished)
    }
}
