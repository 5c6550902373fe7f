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
}
