//! Branches of a forked log. A branch is a string, with one entry per character.

use crate::forge::Forge;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;

pub fn create_branch(branch: &str) -> FillerLog {
    let mut tree = FillerLog::default();
    for byte in branch.bytes() {
        tree.append_leaf(TestFleet::create_leaf(MissionTime::ZERO, Entry::OperatorAction { bytes: vec![byte] }));
    }
    tree
}

pub fn compute_checkpoint(log: LogId, branch: &str) -> Checkpoint {
    Checkpoint::read(&create_branch(branch), log, branch.len() as u64).unwrap()
}

impl Forge {
    pub fn anchor_branch(&self, log: LogId, previous_size: u64, branch: &str) -> Anchor {
        self.fleet.sign_anchor(&create_branch(branch), log, previous_size, 1..=5)
    }

    /// Returns the denial of a satellite that has cosigned `branches`, and is locked on the last of them.
    pub fn create_denial(&self, log: LogId, branches: &[&str]) -> Denial {
        let certificates = Vec::from_iter(branches.iter().map(|branch| self.anchor_branch(log, 0, branch).certificate));
        let lock = certificates.last().cloned();
        let cosigned = Some(Claims::new(log, certificates).certificates);
        Denial { log, exception: lock.map(|lock| DenialException { lock, cosigned }) }
    }
}

/// Returns whether the tail beyond `closing_branch` may stay undecided among `satellite_count` satellites: more than `f`
/// are silent, or two conflicting branches each have more than `f` that are silent or locked on them, or one such branch has
/// at most `f` locks and none of `claims`. `locks` has the locked branch of each satellite that is not silent.
pub fn is_tail_undecidable(satellite_count: usize, closing_branch: &str, claims: &[&str], locks: &[&str]) -> bool {
    let quorum_size = compute_quorum_size(satellite_count);
    let is_undenied = |branch: &&str| locks.iter().filter(|lock| !lock.starts_with(*branch)).count() < quorum_size;
    let tail_locks = locks.iter().filter(|lock| lock.starts_with(closing_branch));
    let branches = tail_locks.flat_map(|lock| (closing_branch.len() + 1..=lock.len()).map(|size| &lock[..size]));
    let undenied = Vec::from_iter(branches.filter(is_undenied));
    let predates_closing = |branch: &&str| {
        claims.iter().any(|claim| claim.starts_with(*branch))
            || locks.iter().filter(|lock| lock.starts_with(*branch)).count() > satellite_count - quorum_size
    };
    locks.len() < quorum_size
        || !undenied.iter().all(predates_closing)
        || undenied.iter().any(|left| undenied.iter().any(|right| !is_consistent(left, right)))
}

pub fn is_consistent(left: &str, right: &str) -> bool {
    left.starts_with(right) || right.starts_with(left)
}
