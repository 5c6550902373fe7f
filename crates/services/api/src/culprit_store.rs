//! Keeps the proven culprits of each fork across restarts, since newer certificates with other signers replace their proofs.

use orbital_protocol::{LogId, ValidatorId, codec};
use orbital_storage::{Directory, StateStore, StorageError, StoredState};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

type Culprits = BTreeSet<ValidatorId>;

pub(crate) struct CulpritStore {
    directory: PathBuf,
    saved_culprits: Mutex<BTreeMap<LogId, Culprits>>,
}

impl CulpritStore {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, saved_culprits: Mutex::default() }
    }

    /// Returns `culprits` with all earlier ones of `log`. It uses the disk only for a new log or culprit, and after a failure.
    pub fn merge_culprits(&self, log: LogId, mut culprits: Culprits) -> Culprits {
        let mut saved_culprits = self.saved_culprits.lock();
        if let Some(saved) = saved_culprits.get(&log) {
            culprits.extend(saved);
            if culprits == *saved {
                return culprits;
            }
        }
        match self.merge_with_disk(log, &mut culprits) {
            Ok(()) => drop(saved_culprits.insert(log, culprits.clone())),
            Err(error) => tracing::warn!(%log, %error, "cannot save the culprits"),
        }
        culprits
    }

    fn merge_with_disk(&self, log: LogId, culprits: &mut Culprits) -> Result<(), StorageError> {
        let name = format!("{}-{}", log.center, log.epoch);
        let (mut store, state) = StateStore::open(&Directory::open(&self.directory)?, &name)?;
        if let StoredState::Intact { payload, .. } = state {
            culprits.extend(codec::decode::<Culprits>(&payload).unwrap_or_default());
        }
        store.write_state(&codec::encode(culprits))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::NodeId;

    #[test]
    fn keep_culprits_of_each_log_across_restart() {
        let directory = tempfile::tempdir().unwrap();
        let merge_after_restart = |epoch, numbers: [_; 3]| {
            let log = LogId { center: NodeId::FIRST_CENTER, epoch };
            let store = CulpritStore::new(directory.path().join("search/culprits"));
            Vec::from_iter(store.merge_culprits(log, numbers.map(ValidatorId).into()).iter().map(|id| id.0))
        };
        assert_eq!(merge_after_restart(0, [1, 2, 7]), [1, 2, 7]);
        assert_eq!(merge_after_restart(0, [1, 2, 3]), [1, 2, 3, 7]);
        assert_eq!(merge_after_restart(1, [4, 5, 6]), [4, 5, 6]);
    }
}
