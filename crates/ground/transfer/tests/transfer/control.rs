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
    replies: Vec<(Duration, SourceId, SourceReply)>,
}

impl ControlNetwork {
    fn new(alter_response: fn(&mut LogResponse)) -> Self {
        let fleet = TestFleet::create_stand_in(&FleetSpec { finality: FinalityMode::Witness, ..FleetSpec::new(4, 2) });
        let head = Arc::new(fleet.genesis.create_snapshot());
        let own_id = SourceId { center: NodeId(1002), number: ValidatorId(1) };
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
        let (end, verifier) = (self.now + duration, self.fleet.create_verifier());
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
                let key = self.fleet.create_signer(KeyOwner::Validator(LOG, source.number)).get_ed25519_key();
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
