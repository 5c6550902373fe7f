//! Seeded runs with twins, Byzantine votes, partitions, selective loss, restarts, lost disks and committee changes.
//!
//! [`Network`] checks safety throughout, and the root must finalize again once the faults end.
//! `ROOT_SEEDS=FIRST..END` selects the seeds; a failure names its own.

use crate::{HOUR_MS, MINUTE_MS, forge::*, network::*};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use orbital_root::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const ROUND_MS: u64 = 20 * MINUTE_MS;
const FAULTY_ROUND_COUNT: u64 = 72;
const RECOVERY_HOURS: u64 = 72;

/// Each round joins the nodes into two random chains, for a random time. The last rounds join all honest nodes.
fn generate_partitions(rng: &mut ChaCha8Rng, nodes: &[NodeId], honest_nodes: &[NodeId]) -> ContactPlan {
    let mut contacts = Vec::new();
    let mut sides = [Vec::new(), Vec::new()];
    for round in 0..FAULTY_ROUND_COUNT {
        if round == 0 || rng.random_bool(0.4) {
            sides = [Vec::new(), Vec::new()];
            let probability = *[0.15, 0.5].choose(rng).unwrap();
            for &node in nodes {
                let side = &mut sides[usize::from(rng.random_bool(probability))];
                side.insert(rng.random_range(0..=side.len()), node);
            }
        }
        for pair in sides.iter().flat_map(|side| side.windows(2)) {
            let duration_ms = *[2_000, 10_000, 60_000, PASS_MS].choose(rng).unwrap();
            contacts.extend(create_pass(round * ROUND_MS + 1, duration_ms, pair[0], pair[1]));
        }
    }
    for round in FAULTY_ROUND_COUNT..FAULTY_ROUND_COUNT + (RECOVERY_HOURS + 3) * HOUR_MS / ROUND_MS {
        contacts.extend(
            honest_nodes.windows(2).flat_map(|pair| create_pass(round * ROUND_MS + 1, PASS_MS, pair[0], pair[1])),
        );
    }
    ContactPlan::new(contacts)
}

/// Returns the number of final blocks and the highest rank at the end of the faults.
fn run_seed(seed: u64) -> (usize, u16) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let satellite_count = *[4, 4, 7].choose(&mut rng).unwrap();
    let mut spec = create_spec(satellite_count, 2, *[LockRule::Reports, LockRule::Unlock].choose(&mut rng).unwrap());
    if seed.is_multiple_of(4) {
        spec.finality = FinalityMode::TwoPhase;
    }
    spec.parameters.has_wan = false;
    spec.parameters.block_window = *[2, 8, 256].choose(&mut rng).unwrap();
    // Byzantine and wiped satellites share the budget of f. The lowest numbers propose first.
    let faulty: Vec<u16> = (1..=(satellite_count - 1) / 3).collect();
    let (byzantine, wiped) = faulty.split_at(if rng.random_bool(0.7) { faulty.len() } else { faulty.len() - 1 });
    if rng.random_bool(0.5) {
        spec.proposers = vec![NodeId(1), NodeId(satellite_count)];
    }
    let twins: Vec<_> = byzantine.iter().flat_map(|&number| [NodeId(number), NodeId(number + TWIN_OFFSET)]).collect();
    let honest_nodes: Vec<_> = list_nodes(&spec).into_iter().filter(|node| !twins.contains(node)).collect();
    let nodes = [&honest_nodes[..], &twins].concat();

    let mut network = Network::new(Forge::new(&spec), &generate_partitions(&mut rng, &nodes, &honest_nodes), seed);
    network.tuning.fixed_timeout_ms = Some(rng.random_range(30..180) * MINUTE_MS);
    network.byzantine_voters = byzantine.to_vec();
    let next_signer = network.forge.create_signer(NodeId(99));
    network.extra_signers.insert(NodeId(satellite_count), next_signer.clone());
    network.start_nodes(&nodes);
    let blind_probability = *[0.0, 0.9, 1.0].choose(&mut rng).unwrap();
    let rekey_round = rng.random_range(0..3 * FAULTY_ROUND_COUNT);
    for round in 0..FAULTY_ROUND_COUNT {
        let dropped_kind = rng.random_range(0..12);
        // A twin that hears of no block or certificate proposes on an old base.
        let blind_twins = if rng.random_bool(blind_probability) { twins.clone() } else { Vec::new() };
        network.filter = Box::new(move |_, _, receiver, message| {
            if blind_twins.contains(&receiver)
                && matches!(message, Message::Block(_) | Message::Certificate(_) | Message::Jump(_))
            {
                return false;
            }
            let has_phase = |votes: &[Vote], phase| votes.iter().any(|vote| vote.statement.phase == phase);
            !match (dropped_kind, message) {
                (0, Message::Votes(votes)) => has_phase(votes, Phase::Prepare),
                (1..=3, Message::Votes(votes)) => has_phase(votes, Phase::Commit),
                (3..=5, Message::Certificate(_) | Message::Jump(_))
                | (6, Message::Block(_))
                | (7, Message::View(_)) => true,
                (_, message) => matches!(message, Message::Heartbeat(_)) && dropped_kind % 2 == 0,
            }
        });
        network.run_until(MissionTime(round * ROUND_MS + rng.random_range(0..20_000)));
        if rng.random_bool(0.2) {
            network.start_nodes(&[*honest_nodes.choose(&mut rng).unwrap()]);
        }
        if let Some(&satellite) = wiped.choose(&mut rng)
            && rng.random_bool(0.03)
        {
            network.start_node(NodeId(satellite), StoredState::Lost);
        }
        // A twin that has noticed the other starts over, and so signs again whatever it signed before.
        for &twin in &twins {
            if network.replicas[&twin].get_status().voting_status == VotingStatus::Rejoining {
                network.start_node(twin, StoredState::Provisioned);
            }
        }
        if round == rekey_round {
            let action =
                GovernanceAction::SetSatellite { id: NodeId(satellite_count), keys: next_signer.get_node_keys() };
            network.submit_item(PEER, &Item::Governance(network.forge.fleet.sign_governance(0, vec![action]).into()));
        }
        network.run_until(MissionTime((round + 1) * ROUND_MS));
    }
    let outcome = (network.final_hashes.len(), network.get_highest_view().rank);
    network.filter = Box::new(|_, _, _, _| true);
    network.byzantine_voters.clear();
    network.stop_nodes(&twins);
    network.run_for_hours(1);
    network.wait_for_finality(RECOVERY_HOURS);
    outcome
}

pub fn run_seeds<T: Send>(default_range: &str, run_seed: fn(u64) -> T) -> Vec<T> {
    let range = std::env::var("ROOT_SEEDS").unwrap_or_else(|_| default_range.into());
    let (first, end) = range.split_once("..").expect("ROOT_SEEDS has the form FIRST..END");
    let seeds: Vec<u64> = (first.parse().unwrap()..end.parse().unwrap()).collect();
    map_in_parallel(&seeds, |&seed| {
        std::panic::catch_unwind(|| run_seed(seed))
            .unwrap_or_else(|_| panic!("replay with ROOT_SEEDS={seed}..{}", seed + 1))
    })
}

#[test]
fn stay_safe_under_random_faults_and_recover() {
    let outcomes = run_seeds("0..200", run_seed);
    let eventful_count = outcomes.iter().filter(|&&(final_count, rank)| final_count > 0 && rank > 1).count();
    println!("{eventful_count} of {} seeds finalized blocks and changed views during the faults", outcomes.len());
    assert!(eventful_count >= outcomes.len() / 4, "only {eventful_count} runs exercised a view change");
}
