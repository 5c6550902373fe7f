//! Seeded runs in which one center forks its log while every proposer equivocates, with restarts, lost disks, a closing
//! and a committee change. Byzantine satellites vote for every block. Either one endorser is honest, or none.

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
    /// The last branch that the honest endorser has endorsed. Absent if every endorser is hacked.
    endorsed_branch: Option<String>,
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
        let is_endorsable = self.endorsed_branch.as_ref().is_none_or(|endorsed| is_consistent(endorsed, &branch));
        let items = if is_endorsable && self.rng.random_bool(0.8) {
            self.endorsed_branch.iter_mut().for_each(|endorsed| *endorsed = branch.clone().max(endorsed.clone()));
            forge.endorse_anchor(parent.state, anchor.clone())
        } else {
            vec![Item::Anchor(anchor.clone().into())]
        };
        self.branches.insert(anchor.get_checkpoint().root, branch);
        let block = forge.extend_parent(parent, replica.get_view(), items);
        parents.insert(block.get_id().hash, block.header.parent_hash);
        let votes = Phase::ALL.map(|phase| forge.sign_votes(phase, &block, byzantine_voters)).concat();
        for message in [forge.sign_block(&block, None), Message::Votes(votes)] {
            replica.handle_message(*now, NodeId(998), message);
        }
    }

    /// Runs for an hour, after which the gateway's requests are answered: by a validator on every branch while the log is
    /// active, and then only by the endorsers.
    fn run_for_hour(&mut self) {
        self.network.run_for_hours(1);
        let gateway = self.network.replicas.get_mut(&PEER).unwrap();
        self.has_had_dispute |= gateway.get_tip().state.chain.logs[&self.log].is_disputed();
        let final_state = gateway.get_final_state().chain.logs[&self.log].clone();
        let final_branch = &self.branches[&final_state.get_checkpoint(self.log).root];
        if let Some(endorsed) = self.endorsed_branch.as_mut().filter(|endorsed| endorsed.len() <= final_branch.len()) {
            endorsed.clone_from(final_branch);
        }
        for request in gateway.list_resolution_requests() {
            if request.claims.log == self.log && final_state.is_tail_undecided() {
                let answers = list_pairwise_links(&request, |checkpoint| &self.branches[&checkpoint.root]);
                answers.into_iter().for_each(|answer| gateway.submit_resolution(self.network.now, answer));
                continue;
            }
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

    /// Lets each of `signers` deny an undecided tail, with the largest checkpoint that the endorsers endorse.
    fn inject_denials(&mut self, signers: &[u16]) {
        let Network { forge, replicas, now, .. } = &mut self.network;
        let gateway = replicas.get_mut(&PEER).unwrap();
        let head = gateway.get_snapshot();
        if !head.state.chain.logs[&self.log].is_tail_undecided() {
            return;
        }
        let closing_branch = &self.branches[&head.state.chain.logs[&self.log].get_checkpoint(self.log).root];
        let branch = self.endorsed_branch.clone().unwrap_or(format!("{closing_branch}late"));
        let exception = (branch.len() > closing_branch.len() && branch.starts_with(closing_branch)).then(|| {
            forge.endorse_branch(forge.genesis.registry.get_endorsers(), self.log, closing_branch.len() as u64, &branch)
        });
        self.branches.insert(compute_checkpoint(self.log, &branch).root, branch);
        for &signer in signers {
            let signed = forge.sign_denial(signer, self.log, exception.clone());
            gateway.handle_message(*now, NodeId(998), Message::Denial(signed.into()));
        }
    }

    fn submit_action(&mut self, action: GovernanceAction) {
        let signed = self.network.forge.fleet.sign_queued_governance(0, 0, vec![action]);
        self.network.submit_item(PEER, &Item::Governance(signed.into()));
    }

    fn get_final_log(&self, log: LogId) -> &LogState {
        &self.network.replicas[&PEER].get_final_state().chain.logs[&log]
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

/// Returns whether the forked log was disputed, and its final dispute status. A quarter of the seeds has no honest endorser.
fn run_seed(seed: u64, satellite_counts: std::ops::RangeInclusive<u16>) -> (bool, DisputeStatus) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let satellite_count = rng.random_range(satellite_counts);
    let rekeyed = NodeId(satellite_count);
    let mut spec = FleetSpec { proposers: vec![PEER, rekeyed], ..create_spec(satellite_count, 3, LockRule::Unlock) };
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
    let endorsed_branch = (seed % 4 != 3).then(String::new);
    let deniers = if rng.random() { byzantine } else { &[] };
    let mut run = ForkedRun { network, rng, log, branches, has_had_dispute: false, endorsed_branch };

    for hour in 0..FAULTY_HOURS {
        let injection_count = *[0, 0, 0, 0, 0, 0, 0, 0, 1, 3].choose(&mut run.rng).unwrap();
        for &satellite in nodes.iter().filter(|node| node.is_satellite()) {
            (0..injection_count).for_each(|_| run.inject_block(satellite, suffixes));
        }
        run.run_for_hour();
        run.inject_denials(deniers);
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
        run.inject_denials(deniers);
    }
    run.check_root_final_checkpoints();
    let is_undecided = run.get_final_log(log).is_disputed();
    assert!(!is_undecided || run.endorsed_branch.is_none(), "the tail has no ruling despite an honest endorser");
    (run.has_had_dispute, run.get_final_log(log).dispute.get_status())
}

#[test]
fn keep_witnessed_checkpoints_under_random_forks_and_recover() {
    check_coverage(&run_seeds("0..24", |seed| run_seed(seed, 4..=7)));
}

#[test]
#[ignore = "takes CPU-minutes; run after a change to the rules"]
fn rule_on_random_forks_with_ten_faulty_satellites_of_31() {
    check_coverage(&run_seeds("0..16", |seed| run_seed(seed, 31..=31)));
}

fn check_coverage(outcomes: &[(bool, DisputeStatus)]) {
    let dispute_count = outcomes.iter().filter(|outcome| outcome.0).count();
    let [ruled_count, undecided_count] = [DisputeStatus::Ruled, DisputeStatus::Disputed]
        .map(|status| outcomes.iter().filter(|outcome| outcome.1 == status).count());
    println!(
        "of {} seeds, {dispute_count} had a dispute, {ruled_count} a ruling, {undecided_count} an undecided tail",
        outcomes.len()
    );
    assert!(dispute_count >= outcomes.len() / 4 && ruled_count >= outcomes.len() / 16);
}
