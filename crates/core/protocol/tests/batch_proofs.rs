//! Proofs for many entries.

use orbital_fixtures::TestFleet;
use orbital_merkle::{CompactRange, MemoryTree, NodeSource, PrefixProof, SourceError, prove_inclusion};
use orbital_protocol::*;

const LOG: LogId = TestFleet::LOG;

struct TestLog(MemoryTree);

fn create_leaf(index: u64) -> Leaf {
    TestFleet::create_leaf(MissionTime(index), Entry::OperatorAction { bytes: vec![index as u8] })
}

fn create_log(size: u64) -> TestLog {
    let mut tree = MemoryTree::default();
    (0..size).for_each(|index| tree.append_leaf(create_leaf(index).compute_hash()));
    TestLog(tree)
}

impl NodeSource for TestLog {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        self.0.get_subtree_hash(level, index)
    }
}

impl LogView for TestLog {
    fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    fn read_leaf(&self, index: u64) -> Result<Leaf, SourceError> {
        Ok(create_leaf(index))
    }
}

/// Returns the proof of each entry of a log whose first `anchor_size` entries are root-final.
fn prove_entries(fleet: &TestFleet, anchor_size: u64, log_size: u64) -> Vec<EntryProof> {
    let log = create_log(log_size);
    let head = fleet.finalize_log(&fleet.genesis.create_snapshot(), &create_log(anchor_size), LOG);
    let receipt = fleet.sign_receipt(Checkpoint::read(&log, LOG, log_size).unwrap(), 1..=5);
    let validators = head.state.registry.get_validators(LOG).unwrap().clone();
    let ground_final = Verdict::GroundFinal {
        ground: GroundCertificate { certificate: CheckpointCertificate::Receipt(receipt), validators },
        extension: PrefixProof::read(&log, anchor_size, log_size).unwrap(),
    };
    let prove_entry = |index| {
        let (tree_size, verdict) =
            if index < anchor_size { (anchor_size, Verdict::RootFinal {}) } else { (log_size, ground_final.clone()) };
        EntryProof {
            format_version: PROOF_FORMAT_VERSION,
            genesis_hash: fleet.context.genesis_hash,
            leaf_bytes: codec::encode(&create_leaf(index)),
            index,
            tree_size,
            root: orbital_merkle::compute_root(&log, tree_size).unwrap(),
            inclusion: prove_inclusion(&log, index, tree_size).unwrap(),
            verdict,
            root_record: head.prove_record(LOG).unwrap(),
            handovers: Vec::new(),
        }
    };
    (0..log_size).map(prove_entry).collect()
}

/// Bit `i` of `index_mask` discloses the entry at index `i`.
fn create_batch(last_entry: &EntryProof, index_mask: u64) -> BatchProof {
    let leaves = (0..last_entry.index).map(|index| (codec::encode(&create_leaf(index)), index_mask >> index & 1 == 1));
    BatchProof::new(last_entry.clone(), CompactRange::default(), leaves)
}

#[test]
fn derive_proof_file_of_each_entry_in_every_selection() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let verifier = fleet.create_verifier();
    for tree_size in 1..=11 {
        let proofs = prove_entries(&fleet, tree_size, tree_size + 1);
        for index_mask in 1..1_u64 << tree_size {
            let batch = create_batch(&proofs[index_mask.ilog2() as usize], index_mask);
            let expected = proofs.iter().filter(|proof| index_mask >> proof.index & 1 == 1);
            assert_eq!(
                batch.verify(&verifier).unwrap(),
                Vec::from_iter(expected.clone().map(|proof| proof.verify(&verifier).unwrap()))
            );
            let prover = BatchProver::new(&batch).unwrap();
            for proof in expected {
                assert_eq!(prover.prove_entry(proof.index, proof.leaf_bytes.clone()).as_ref(), Some(proof));
            }
        }
    }
}

#[test]
fn reject_batch_with_any_byte_changed() {
    let fleet = TestFleet::create_standard(&FleetSpec::new(4, 1).with_witness_votes());
    let verifier = fleet.create_verifier();
    let proofs = prove_entries(&fleet, 13, 23);
    for batch in [create_batch(&proofs[12], 0b10_0110), create_batch(&proofs[21], 0b1_0011 << 13)] {
        assert_eq!(batch.verify(&verifier).unwrap().len(), 4);
        let bytes = codec::encode(&batch);
        for offset in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[offset] ^= 1;
            let result = codec::decode::<BatchProof>(&changed).map(|batch| batch.verify(&verifier));
            assert!(!matches!(result, Ok(Ok(_))), "offset {offset}");
        }
    }
}

#[test]
fn reject_ground_final_batch_that_starts_below_anchor() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let result = create_batch(&prove_entries(&fleet, 13, 23)[21], 1 << 12).verify(&fleet.create_verifier());
    assert!(matches!(result, Err(ProofError::WrongStatus { .. })), "{result:?}");
}
