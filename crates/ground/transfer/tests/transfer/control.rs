//! Copies of control entries.

use crate::network::{CLIENT, LOG};
use orbital_finality::{Prover, RootKnowledge};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_transfer::*;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

struct ControlNetwork {
    fleet: TestFleet,
    head: Arc<RootSnapshot>,
    witnessed_anchor: Option<RootAnchor>,
    log: FillerLog,
    follower: ControlFollower,
    now: Duration,
    statuses: BTreeMap<u64, EntryStatus>,
    /// Applied to the responses of validators 1 and 2.
    alter_response: fn(&mut LogResponse),
    /// Added to the round trip of those validators.
    faulty_delay: Duration,
    is_origin_down: bool,
    replies: Vec<(Duration, SourceId, SourceReply)>,
}

impl ControlNetwork {
    fn new(alter_response: fn(&mut LogResponse)) -> Self {
        let fleet = TestFleet::create_stand_in(&FleetSpec { finality: FinalityMode::Witness, ..FleetSpec::new(4, 4) });
        let head = Arc::new(fleet.genesis.create_snapshot());
        let own_id = SourceId { center: NodeId(1004), number: ValidatorId(1) };
        let follower = ControlFollower::new(fleet.create_verifier(), head.clone(), LOG, 0, own_id);
        let (log, now, statuses, faulty_delay, replies) = Default::default();
        Self {
            fleet,
            head,
            witnessed_anchor: None,
            log,
            follower,
            now,
            statuses,
            alter_response,
            faulty_delay,
            is_origin_down: false,
            replies,
        }
    }

    fn append_commands(&mut self, command_count: u64) {
        for _ in 0..command_count {
            self.log.fill_to_size(self.log.get_size() + 9);
            let command =
                self.fleet.sign_command(TestFleet::create_order(NodeId(1), 16, self.log.get_size().into()), &[CLIENT]);
            self.log.append_leaf(TestFleet::create_leaf(MissionTime::ZERO, Entry::Command(Box::new(command))));
        }
    }

    fn answer_request(&self, request: LogRequest) -> LogResponse {
        match request {
            LogRequest::ControlIndexes { from_index, .. } => {
                let indexes = self.log.list_leaves(from_index).map(|(index, _)| index);
                let indexes: Vec<_> = indexes.take(MAX_CONTROL_PAGE_COUNT).collect();
                let end_index = indexes.get(MAX_CONTROL_PAGE_COUNT - 1).map_or(self.log.get_size(), |index| index + 1);
                LogResponse::ControlIndexes(ControlPage { indexes, end_index })
            }
            LogRequest::Proofs(indexes) => {
                let knowledge = RootKnowledge {
                    witnessed_anchor: self.witnessed_anchor.clone(),
                    ..RootKnowledge::from_snapshot(self.head.clone())
                };
                let prover = Prover::new(self.fleet.context.genesis_hash, LOG, knowledge).unwrap();
                let checkpoint = Checkpoint::read(&self.log, LOG, self.log.get_size()).unwrap();
                let receipt = CheckpointCertificate::Receipt(self.fleet.sign_receipt(checkpoint, 1..=5));
                let prove_entry = |index| prover.prove_entry(&self.log, Some(&receipt), None, index).unwrap();
                LogResponse::Proofs(indexes.into_iter().map(prove_entry).collect())
            }
            request => panic!("unexpected {request:?}"),
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        let verifier = self.fleet.create_verifier();
        while self.now < end {
            let effects = self.follower.poll_effects(self.now);
            self.statuses
                .extend(effects.proofs.iter().map(|proof| (proof.index, proof.verify(&verifier).unwrap().status)));
            let stored_count = self.statuses.range(..self.follower.get_complete_size()).count() as u64;
            assert_eq!(
                stored_count,
                self.follower.get_complete_size() / 10,
                "an entry below the complete size is missing"
            );
            self.now += Duration::from_millis(100);
            for (source, request) in effects.requests {
                if self.is_origin_down && source.center == LOG.center {
                    self.follower.handle_reply(self.now, source, None);
                    continue;
                }
                let owner = KeyOwner::Validator(LogId { center: source.center, epoch: 0 }, source.number);
                let key = self.fleet.create_signer(owner).get_ed25519_key();
                let mut response = self.answer_request(request);
                let mut arrival_time = self.now;
                if source.number.0 <= 2 {
                    arrival_time += self.faulty_delay;
                    (self.alter_response)(&mut response);
                }
                self.replies.push((arrival_time, source, SourceReply { key, response }));
            }
            for (_, source, reply) in self.replies.extract_if(.., |(arrival_time, ..)| *arrival_time <= self.now) {
                self.follower.handle_reply(self.now, source, Some(reply));
            }
        }
    }

    fn count_entries(&self, expected: EntryStatus) -> usize {
        self.statuses.values().filter(|status| **status == expected).count()
    }
}

#[test]
fn store_every_control_entry_and_its_root_proof_despite_two_faulty_sources() {
    let faults: [fn(&mut LogResponse); 3] = [
        |_| {},
        |response| *response = LogResponse::ControlIndexes(ControlPage { indexes: Vec::new(), end_index: u64::MAX }),
        |response| {
            if let LogResponse::Proofs(proofs) = response {
                proofs[0].leaf_bytes[0] ^= 1;
            }
        },
    ];
    for alter_response in faults {
        let mut network = ControlNetwork::new(alter_response);
        network.append_commands(200);
        let anchoring_head = Arc::new(network.fleet.finalize_log(&network.head, &network.log, LOG));
        network.append_commands(10);
        network.run_for(Duration::from_secs(30));
        assert_eq!(
            (network.count_entries(EntryStatus::GroundFinal), network.follower.get_complete_size()),
            (210, 2_100)
        );

        network.follower.handle_head(anchoring_head.clone());
        network.head = anchoring_head;
        assert_eq!(network.follower.get_final_size(), 0);
        network.run_for(Duration::from_secs(30));
        assert_eq!((network.count_entries(EntryStatus::RootFinal), network.follower.get_final_size()), (200, 2_000));
        assert_eq!(
            (network.count_entries(EntryStatus::GroundFinal), network.follower.get_complete_size()),
            (10, 2_100)
        );
    }
}

#[test]
fn copy_from_the_mirrors_of_a_dead_or_retired_center_despite_two_faulty_validators_at_each() {
    for is_retired in [false, true] {
        let mut network = ControlNetwork::new(|response| {
            *response = LogResponse::ControlIndexes(ControlPage { indexes: Vec::new(), end_index: u64::MAX })
        });
        network.append_commands(200);
        let fleet = &network.fleet;
        let mut head = fleet.finalize_log(&network.head, &network.log, LOG);
        if is_retired {
            let actions = head.state.registry.create_retirement_actions(&*fleet.context.scheme, LOG.center).unwrap();
            let operation = fleet.sign_governance(0, actions);
            head = fleet.finalize_block(&head, |state| state.apply_governance(&fleet.context, &operation).unwrap());
        }
        network.head = Arc::new(head);
        network.follower.handle_head(network.head.clone());
        network.is_origin_down = true;
        network.run_for(Duration::from_secs(60));
        assert_eq!((network.count_entries(EntryStatus::RootFinal), network.follower.get_final_size()), (200, 2_000));
    }
}

#[test]
fn renew_proof_under_witnessed_header_and_again_under_final_head() {
    let mut network = ControlNetwork::new(|_| {});
    network.append_commands(1);
    network.run_for(Duration::from_secs(10));
    network.witnessed_anchor = network.fleet.witness_log(&network.head, &network.log, LOG).get_anchor(LOG);
    network.follower.handle_root_final_size(10);
    network.run_for(Duration::from_secs(10));
    assert_eq!((network.statuses.remove(&9), network.follower.get_final_size()), (Some(EntryStatus::RootFinal), 0));
    network.head = Arc::new(network.fleet.finalize_log(&network.head, &network.log, LOG));
    network.follower.handle_head(network.head.clone());
    // A new proof overwrites this value.
    network.statuses.insert(9, EntryStatus::Contested);
    network.run_for(Duration::from_secs(10));
    assert_eq!((network.statuses[&9], network.follower.get_final_size()), (EntryStatus::RootFinal, 10));
}

#[test]
fn renew_pending_proofs_less_often_than_anchors_arrive() {
    let mut network = ControlNetwork::new(|_| {});
    let mut heads = vec![network.head.clone()];
    for index in 0..20 {
        network.append_commands(1);
        heads.push(Arc::new(network.fleet.finalize_log(&heads[index], &network.log, LOG)));
    }
    network.append_commands(1);
    let mut renewal_seconds = Vec::new();
    for second in 0..60 {
        network.head = heads[second.min(20)].clone();
        network.follower.handle_head(network.head.clone());
        // Each new proof of the last entry overwrites this value.
        network.statuses.insert(209, EntryStatus::Contested);
        network.run_for(Duration::from_secs(1));
        if network.statuses[&209] == EntryStatus::GroundFinal {
            renewal_seconds.push(second);
        }
    }
    assert_eq!((renewal_seconds, network.count_entries(EntryStatus::RootFinal)), (vec![0, 1, 16, 31], 20));
}

#[test]
fn copy_a_backlog_at_half_rate_or_more_despite_two_slow_sources() {
    let measure_duration = |alter_response, delay_ms| {
        let mut network = ControlNetwork::new(alter_response);
        network.faulty_delay = Duration::from_millis(delay_ms);
        network.append_commands(20 * MAX_CONTROL_PAGE_COUNT as u64);
        while network.follower.get_complete_size() < network.log.get_size() {
            network.run_for(Duration::from_millis(100));
        }
        network.now
    };
    let shorten_page: fn(&mut LogResponse) = |response| {
        if let LogResponse::ControlIndexes(page) = response {
            page.end_index = page.indexes.get(1).copied().unwrap_or(page.end_index);
            page.indexes.truncate(1);
        }
    };
    let honest_duration = measure_duration(|_| {}, 0);
    for (alter_response, delay_ms) in
        [(shorten_page, 0), (shorten_page, 100), (|_| {}, 200), (|_| {}, 900), (|_| {}, 9_000)]
    {
        let rate = honest_duration.div_duration_f64(measure_duration(alter_response, delay_ms));
        println!("delay_ms {delay_ms}: {rate:.2} of the rate without faults, which takes {honest_duration:?}");
        assert!(rate >= 0.5, "delay_ms {delay_ms}: rate {rate:.2}");
    }
}

/// Runs the seven followers of a center for 90 s. For 40 s the log gains a command per second, and an anchor that is ten
/// commands behind. Returns the number of proofs that have crossed the WAN. Validators 1 and 2, the first to be asked,
/// apply `alter_proofs` to their answers.
fn count_remote_proofs(follower_count: u8, alter_proofs: fn(&mut Vec<EntryProof>)) -> usize {
    let mut origin = ControlNetwork::new(|_| {});
    let create_follower = |number| {
        let own_id = SourceId { center: NodeId(1002), number: ValidatorId(number) };
        ControlFollower::new(origin.fleet.create_verifier(), origin.head.clone(), LOG, 0, own_id)
    };
    let mut followers: Vec<_> = (1..=follower_count).map(create_follower).collect();
    let mut stores = vec![BTreeMap::<u64, EntryProof>::new(); followers.len()];
    let mut heads = vec![origin.head.clone()];
    let mut remote_count = 0;
    for step in 0..900 {
        let now = Duration::from_millis(100) * step as u32;
        if step % 10 == 0 && step < 400 {
            origin.append_commands(1);
            heads.push(Arc::new(origin.fleet.finalize_log(&heads[step / 10], &origin.log, LOG)));
            origin.head = heads[(step / 10).saturating_sub(9)].clone();
        }
        for (index, follower) in followers.iter_mut().enumerate().rev() {
            follower.handle_head(origin.head.clone());
            let effects = follower.poll_effects(now);
            stores[index].extend(effects.proofs.into_iter().map(|proof| (proof.index, proof)));
            for (source, request) in effects.requests {
                let response = match request {
                    LogRequest::Proofs(indexes) if source.center != LOG.center => {
                        let store = &stores[source.number.get_index()];
                        let mut proofs = indexes.iter().filter_map(|index| store.get(index).cloned()).collect();
                        if source.number.0 <= 2 {
                            alter_proofs(&mut proofs);
                        }
                        LogResponse::Proofs(proofs)
                    }
                    LogRequest::Proofs(ref indexes) => {
                        remote_count += indexes.len();
                        origin.answer_request(request)
                    }
                    request => origin.answer_request(request),
                };
                let key = origin.fleet.create_signer(KeyOwner::Validator(LOG, source.number)).get_ed25519_key();
                follower.handle_reply(now, source, Some(SourceReply { key, response }));
            }
        }
    }
    let verifier = origin.fleet.create_verifier();
    for (follower, store) in followers.iter().zip(&stores) {
        assert_eq!((follower.get_final_size(), follower.get_complete_size(), store.len()), (300, 400, 40));
        for proof in store.values() {
            let is_final = proof.verify(&verifier).unwrap().status == EntryStatus::RootFinal;
            assert!(if proof.index < 300 { is_final } else { proof.root_record.record.checkpoint.size == 300 });
        }
    }
    remote_count
}

#[test]
fn fetch_each_proof_once_per_center_and_at_most_three_times_beside_two_faulty_peers() {
    let single_count = count_remote_proofs(1, |_| {});
    let honest_count = count_remote_proofs(7, |_| {});
    let withheld_count = count_remote_proofs(7, Vec::clear);
    let altered_count = count_remote_proofs(7, |proofs| proofs.iter_mut().for_each(|proof| proof.leaf_bytes[0] ^= 1));
    println!("{single_count}, {honest_count}, {withheld_count}, {altered_count}");
    assert_eq!(honest_count, single_count);
    assert!(withheld_count.max(altered_count) <= 3 * single_count);
}

#[test]
fn ignore_a_peers_ground_final_proof_of_an_anchored_entry() {
    let mut origin = ControlNetwork::new(|_| {});
    origin.append_commands(1);
    let own_id = SourceId { center: NodeId(1002), number: ValidatorId(2) };
    let mut follower = ControlFollower::new(origin.fleet.create_verifier(), origin.head.clone(), LOG, 0, own_id);
    let outdated_response = origin.answer_request(LogRequest::Proofs(vec![9]));
    origin.head = Arc::new(origin.fleet.finalize_log(&origin.head, &origin.log, LOG));
    follower.handle_head(origin.head.clone());
    let mut statuses = Vec::new();
    for now in (0..100).map(|step| Duration::from_millis(100) * step) {
        let effects = follower.poll_effects(now);
        statuses.extend(effects.proofs.iter().map(|proof| proof.verdict.get_status()));
        for (source, request) in effects.requests {
            let response =
                if source.center == LOG.center { origin.answer_request(request) } else { outdated_response.clone() };
            let key = origin.fleet.create_signer(KeyOwner::Validator(LOG, source.number)).get_ed25519_key();
            follower.handle_reply(now, source, Some(SourceReply { key, response }));
        }
    }
    assert_eq!((statuses, follower.get_final_size()), (vec![EntryStatus::RootFinal], 10));
}
