//! The control entries of another center's log, in memory. A restart loses them, as it may lose the unsynced file.

use orbital_finality::{CommandHistory, CommandIndex};
use orbital_protocol::{CommandId, EntryProof, Registry, RootVerifier, codec};
use orbital_validator_proto::ControlStore;
use parking_lot::Mutex;
use std::{collections::BTreeMap, io};

#[derive(Default)]
struct StoredProofs {
    proofs: BTreeMap<u64, EntryProof>,
    commands: CommandIndex,
    complete_size: u64,
    final_size: u64,
}

pub(super) struct MemoryControlStore {
    verifier: RootVerifier,
    stored: Mutex<StoredProofs>,
}

impl MemoryControlStore {
    pub fn new(verifier: RootVerifier) -> Self {
        Self { verifier, stored: Mutex::default() }
    }
}

impl ControlStore for MemoryControlStore {
    fn get_complete_size(&self) -> u64 {
        self.stored.lock().complete_size
    }

    fn set_complete_size(&self, size: u64) {
        self.stored.lock().complete_size = size;
    }

    fn store_proofs(&self, registry: &Registry, proofs: Vec<EntryProof>, final_size: u64) -> io::Result<()> {
        let mut stored = self.stored.lock();
        for proof in proofs {
            let leaf = codec::decode(&proof.leaf_bytes).map_err(io::Error::other)?;
            stored.commands.add_leaf(&self.verifier, registry, proof.index, &leaf);
            stored.proofs.insert(proof.index, proof);
        }
        stored.final_size = final_size;
        Ok(())
    }

    fn reload_proofs(&self) -> io::Result<()> {
        Ok(())
    }

    fn read_final_size(&self) -> u64 {
        self.stored.lock().final_size
    }

    fn read_proof(&self, index: u64) -> io::Result<Option<Box<EntryProof>>> {
        Ok(self.stored.lock().proofs.get(&index).cloned().map(Box::new))
    }

    fn read_history(&self, command: &CommandId) -> io::Result<Option<CommandHistory>> {
        self.stored.lock().commands.get_history(command)
    }

    fn read_overlapping_indexes(&self, query: orbital_protocol::ledger::OverlapQuery) -> io::Result<Vec<u64>> {
        self.stored.lock().commands.list_overlapping_indexes(query)
    }

    fn read_control_indexes(&self, start_index: u64, max_count: usize) -> io::Result<Vec<u64>> {
        Ok(self.stored.lock().proofs.range(start_index..).take(max_count).map(|(index, _)| *index).collect())
    }

    fn read_governance_indexes(&self, skip_count: usize, max_count: usize) -> io::Result<Vec<u64>> {
        self.stored.lock().commands.list_governance_indexes(skip_count, max_count)
    }
}
