//! Seeded runs in which one center forks its log while every proposer equivocates, with restarts, lost disks, a closing
//! and a committee change.

use crate::{branch::*, forge::*, network::*, random_faults::run_seeds};
use orbital_protocol::*;
use orbital_root::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

const FAULTY_HOURS: u64 = 96;
const RECOVERY_HOURS: u64 = 300;

struct ForkedRun {
    network: Network,
    rng: ChaCha8Rng,
    log: LogId,
    /// Every branch that has been anchored, by root.
    branches: BTreeMap<Hash, String>,
    has_had_dispute: bool,
}

impl ForkedRun {
    /// Gives `satellite` a child of a random block of its chain, with a random continuation of the log.
    fn inject_block(&mut self, satellite: NodeId, suffixes: &[&str]) {
        let Network { forge, replicas, parents, byzantine_voters, now, .. } = &mut self.network;
        let replica = replicas.get_mut(&satellite).unwrap();
        let mut blocks: Vec<_> = replica.list_tip_chain().map(|(block, _)| block).collect();
        blocks.push(Parent::from_snapshot(replica.get_snapshot()));
        let parent = if self.rng.random_bool(0.8) { replica.get_tip() } else { *blocks.choose(&mut self.rng).unwrap() };
        let checkpoint = parent.state.chain.logs[&self.log].get_checkpoint(self.log);
        let branch = self.branches[&checkpoint.root].clone() + suffixes.choose(&mut self.rng).unwrap();
        let anchor = forge.anchor_branch(self.log, checkpoint.size, &branch);
        self.branches.insert(anchor.get_checkpoint().root, branch);
        let block = forge.extend_parent(parent, replica.get_view(), vec![Item::Anchor(anchor.into())]);
        parents.insert(block.get_id().hash, block.header.parent_hash);
        let votes = Phase::ALL.map(|phase| forge.sign_votes(phase, &block, byzantine_voters)).concat();
        for message in [forge.sign_block(&block, None), Message::Votes(votes)] {
            replica.handle_message(*now, NodeId(998), message);
        }
    }

    /// Runs for an hour, after which a validator on every branch answers the gateway's requests.
    fn run_for_hour(&mut self) {
        self.network.run_for_hours(1);
        let gateway = self.network.replicas.get_mut(&PEER).unwrap();
        self.has_had_dispute |= gateway.get_tip().state.chain.logs[&self.log].is_disputed();
        for request in gateway.list_resolution_requests() {
            let mut trees = vec![create_branch("")];
            match self.network.log_sizes.get(&request.claims.log) {
                Some(&size) => trees[0].fill_to_size(size),
                None => trees.extend(self.branches.values().map(|branch| create_branch(branch))),
            }
            for resolution in trees.iter().filter_map(|tree| request.read_resolution(tree)) {
                gateway.submit_resolution(self.network.now, resolution);
            }
        }
    }

    fn submit_action(&mut self, action: GovernanceAction) {
        let signed = self.network.forge.fleet.sign_queued_governance(0, 0, vec![action]);
        self.network.submit_item(PEER, &Item::Governance(signed.into()));
    }

    fn get_final_log(&self, log: LogId) -> &LogState {
        &self.network.replicas[&PEER].get_final_state().chain.logs[&log]
    }

    fn is_tail_undecidable(&self) -> bool {
        let mut locks = Vec::new();
        for replica in self.network.replicas.values().filter(|replica| replica.is_voting()) {
            match replica.get_checkpoint_lock(self.log).map(CheckpointLock::get_certificate) {
                None => locks.push(""),
                Some(Some(certificate)) => locks.push(&self.branches[&certificate.statement.checkpoint.root]),
                Some(None) => {}
            }
        }
        let closing_branch = &self.branches[&self.get_final_log(self.log).get_checkpoint(self.log).root];
        let claims = self.get_final_log(self.log).dispute.get_claims().iter();
        let claims = Vec::from_iter(claims.map(|claim| self.branches[&claim.statement.checkpoint.root].as_str()));
        println!("the tail beyond {closing_branch:?} is undecided with the claims {claims:?} and the locks {locks:?}");
        is_tail_undecidable(
            self.network.forge.genesis.registry.committee.members.len(),
            closing_branch,
            &claims,
            &locks,
        )
    }

    /// Checks that the root-final checkpoints lie on one branch, and that the closing has orphaned none.
    fn check_root_final_checkpoints(&self) {
        let checkpoints = self.network.root_final_checkpoints.iter().filter(|checkpoint| checkpoint.log == self.log);
        let mut branches = Vec::from_iter(checkpoints.map(|checkpoint| &self.branches[&checkpoint.root]));
        branches.sort();
        assert!(branches.is_sorted_by(|prefix, branch| branch.starts_with(*prefix)), "root-final: {branches:?}");
        let state = self.get_final_log(self.log);
        let largest_size = branches.last().map_or(0, |branch| branch.len() as u64);
        assert!(state.is_disputed() || state.get_size() == largest_size, "{state:?} orphans one of {branches:?}");
    }
}

/// Returns whether the forked log was disputed, and its final dispute status.
fn run_seed(seed: u64) -> (bool, DisputeStatus) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let satellite_count = rng.random_range(4..=7);
    let rekeyed = NodeId(satellite_count);
    let mut spec = FleetSpec { proposers: vec![PEER, rekeyed], ..create_spec(satellite_count, 2, LockRule::Unlock) };
    spec.parameters.has_sequencer = rng.random();
    spec.parameters.block_window = *[32, 256].choose(&mut rng).unwrap();
    let faulty: Vec<u16> = (1..=(satellite_count - 1) / 3).collect();
    let (byzantine, wiped) = faulty.split_at(rng.random_range(0..=faulty.len()));
    let suffixes = *[&["a", "aa"][..], &["a", "aa", "b", "bbb"]].choose(&mut rng).unwrap();
    let [rekey_hour, closing_hour] = [(); 2].map(|()| rng.random_range(0..2 * FAULTY_HOURS));

    let log = get_log(1);
    let nodes = &list_nodes(&spec)[byzantine.len()..];
    let mut network = Network::start(&spec, FAULTY_HOURS + RECOVERY_HOURS, seed);
    network.log_sizes.remove(&log);
    network.byzantine_voters = byzantine.to_vec();
    network.replicas.retain(|node, _| nodes.contains(node));
    let next_signer = network.forge.create_signer(NodeId(99));
    network.extra_signers.insert(rekeyed, next_signer.clone());
    network.start_nodes(&[rekeyed]);
    let branches = BTreeMap::from([(compute_checkpoint(log, "").root, String::new())]);
    let mut run = ForkedRun { network, rng, log, branches, has_had_dispute: false };

    for hour in 0..FAULTY_HOURS {
        let injection_count = *[0, 0, 0, 0, 0, 0, 0, 0, 1, 3].choose(&mut run.rng).unwrap();
        for &satellite in nodes.iter().filter(|node| node.is_satellite()) {
            (0..injection_count).for_each(|_| run.inject_block(satellite, suffixes));
        }
        run.run_for_hour();
        let node = *nodes.choose(&mut run.rng).unwrap();
        match run.rng.random_range(0..6) {
            0 if node.is_center() || wiped.contains(&node.0) => run.network.start_node(node, StoredState::Lost),
            0 | 1 => run.network.start_nodes(&[node]),
            _ => {}
        }
        if hour == rekey_hour {
            run.submit_action(GovernanceAction::SetSatellite { id: rekeyed, keys: next_signer.get_node_keys() });
        }
        if hour == closing_hour {
            run.submit_action(GovernanceAction::CloseEpoch { log });
        }
    }

    run.network.byzantine_voters.clear();
    run.submit_action(GovernanceAction::CloseEpoch { log });
    let honest_log = get_log(0);
    let size = run.network.log_sizes[&honest_log];
    for hour in 0.. {
        let final_size = run.get_final_log(honest_log).get_size();
        let has_resumed = final_size >= size && !run.get_final_log(log).status.is_active();
        if has_resumed && (!run.get_final_log(log).is_disputed() || hour >= RECOVERY_HOURS / 2) {
            break;
        }
        if hour == RECOVERY_HOURS {
            run.network.wait_until(0, |_| has_resumed);
        }
        // A full pool merges anchors. Like the validators, repeat the newest one on top of the final one.
        if final_size < size {
            run.network.submit_item(PEER, &run.network.forge.create_anchor(honest_log, final_size, size));
        }
        run.run_for_hour();
    }
    run.check_root_final_checkpoints();
    assert!(!run.get_final_log(log).is_disputed() || run.is_tail_undecidable(), "a decidable tail has no ruling");
    (run.has_had_dispute, run.get_final_log(log).dispute.get_status())
}

#[test]
fn keep_witnessed_checkpoints_under_random_forks_and_recover() {
    let outcomes = run_seeds("0..24", run_seed);
    let dispute_count = outcomes.iter().filter(|outcome| outcome.0).count();
    let [ruled_count, undecided_count] = [DisputeStatus::Ruled, DisputeStatus::Disputed]
        .map(|status| outcomes.iter().filter(|outcome| outcome.1 == status).count());
    println!(
        "of {} seeds, {dispute_count} had a dispute, {ruled_count} a ruling, {undecided_count} an undecided tail",
        outcomes.len()
    );
    assert!(dispute_count >= outcomes.len() / 4 && ruled_count >= outcomes.len() / 16);
}
