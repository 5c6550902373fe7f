//! Authentic values of a small fleet under the stand-in scheme, whose signatures a fuzzer cannot guess either.

use orbital_contact_plan::ContactPlan;
use orbital_finality::{Prover, RootKnowledge};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_history::{HistoryBasis, HistoryDraft, HistoryProof, HistoryQuery, LoggedEntry};
use orbital_protocol::*;
use orbital_root::{Item, Message, Replica, ReplicaConfig, SessionKind, StoredState};
use std::sync::{Arc, LazyLock};

const LOG: LogId = TestFleet::LOG;
pub(crate) const LOGGED_DIGEST: Hash = Hash([0; 32]);
/// Of `openssl ts`, over 32 zero bytes.
pub(crate) const TIMESTAMP_TOKEN: &[u8] = include_bytes!("../samples/token.der");
pub(crate) const AUTHORITY_CA: &[u8] = include_bytes!("../samples/authority-ca.der");
const PLAN_TEXT: &str = "@ +5\na contact +0 +480 1001 1 2000\na contact +0 +480 1 1001 2000\n";
const HDTN_TEXT: &str = r#"{"contacts":[{"source":1,"dest":2,"startTime":0,"endTime":9,"rateBitsPerSec":8}]}"#;
const YAMCS_TEXT: &str = r#"{"commands":[{"id":"1-a-0","commandName":"/a/b","generationTime":"2031-05-04T12:00:00Z","attr":[
    {"name":"comment","value":{"stringValue":"é execute_at=+2h"}},{"name":"binary","value":{"binaryValue":"EBDAAAAAAQ=="}}]}]}"#;

pub(crate) static SAMPLES: LazyLock<Samples> = LazyLock::new(Samples::create);

pub(crate) struct Samples {
    pub fleet: TestFleet,
    pub head: RootSnapshot,
    pub proofs: Vec<EntryProof>,
    batch_proof: BatchProof,
    pub gateway_inputs: Vec<ToGateway>,
    /// Of a burn, by its approver, so its target has evidence.
    pub cancellation: CommandOrder,
}

impl Samples {
    fn create() -> Self {
        let mut spec = FleetSpec::new(4, 1).with_witness_votes();
        spec.parameters.has_sequencer = false;
        let fleet = TestFleet::create_stand_in(&spec);
        let order = TestFleet::create_order(NodeId(1), BURN_APID, 0);
        let command = fleet.sign_command(order, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
        let targets = vec![CancellationTarget::for_signer(&command, FleetSpec::SECOND_OPERATOR)];
        let cancellation = CommandOrder::create_cancellations([0; 16], NodeId(1), targets).remove(0);
        let mut log = FillerLog::default();
        log.fill_to_size(1000);
        let index = log.append_leaf(TestFleet::create_leaf(MissionTime::ZERO, Entry::Command(Box::new(command))));
        let anchor = fleet.sign_anchor(&log, LOG, 0, 1..=5);
        let head = fleet.finalize_log(&fleet.genesis.create_snapshot(), &log, LOG);
        log.fill_to_size(1500);

        let checkpoint = Checkpoint::read(&log, LOG, 1500).expect("the log has 1500 entries");
        let sign_receipt = |checkpoint| CheckpointCertificate::Receipt(fleet.sign_receipt(checkpoint, 1..=5));
        let receipt = sign_receipt(checkpoint);
        let knowledge = RootKnowledge::from_snapshot(Arc::new(head.clone()));
        let prover = Prover::new(fleet.context.genesis_hash, LOG, knowledge).expect("the head knows the log");
        let prove_entry =
            |index| prover.prove_entry(&log, Some(&receipt), None, index).expect("the entry is certified");
        let proofs = vec![prove_entry(index), prove_entry(1200)];
        let frontier = orbital_merkle::CompactRange::read(&log, 0, 1200).expect("the log has 1200 entries");
        let leaves = [(proofs[1].leaf_bytes.clone(), true)];
        let batch_proof = BatchProof::new(prove_entry(1201), frontier, leaves.into_iter());
        let rival = sign_receipt(Checkpoint { root: Hash::default(), ..checkpoint });
        let finality = CommandFinality::RootFinal(Arc::clone(prover.get_record()));
        let gateway_inputs = vec![
            ToGateway::Anchor(anchor),
            ToGateway::Evidence(Box::new(ForkEvidence { smaller: receipt, larger: rival, prefix: None })),
            ToGateway::Governance(fleet.sign_governance(0, vec![GovernanceAction::RetireSatellite { id: NodeId(4) }])),
            ToGateway::Command(Box::new(TestFleet::create_bundle(&log, index, finality))),
        ];
        Self { fleet, head, proofs, batch_proof, gateway_inputs, cancellation }
    }

    pub fn encode_seeds(&self) -> Vec<Vec<u8>> {
        let mut seeds = vec![
            vec![0; 64],
            PLAN_TEXT.into(),
            HDTN_TEXT.into(),
            TIMESTAMP_TOKEN.into(),
            self.create_timestamp_file().to_json().into(),
            YAMCS_TEXT.into(),
            b"CCSDS_CDM_VERS = 1.0\nTCA = 2031-05-04T12:00:00\nMISS_DISTANCE = 55 [m]\n".into(),
            br#"<cdm><TCA>2031-124T12:00:00</TCA><MISS_DISTANCE units="m">55</MISS_DISTANCE></cdm>"#.into(),
            create_plan().encode(),
            codec::encode(&self.cancellation),
            create_telecommand_packet(BURN_APID, &[1; 8]).expect("the packet is valid"),
            self.fleet.genesis.to_json().into(),
            self.create_history().to_json().into(),
            codec::encode(&FromGateway::Head(Box::new(self.head.create_update(None)))),
            codec::encode(&RootKnowledge::from_snapshot(Arc::new(self.head.clone()))),
        ];
        seeds.extend(self.proofs.iter().flat_map(|proof| [codec::encode(proof), proof.to_json().into()]));
        seeds.push(codec::encode(&self.batch_proof));
        seeds.extend(crate::frames::create_seeds());
        seeds.push(self.create_telemetry_proof().expect("writing to memory does not fail"));
        let revocation = self.fleet.sign_queued_governance(
            0,
            1,
            vec![GovernanceAction::RevokePrincipal { id: FleetSpec::FIRST_OPERATOR }],
        );
        let mut state = self.head.state.clone();
        state.apply_governance(&self.fleet.context, &revocation).expect("the operator exists");
        seeds.extend([codec::encode(&state.registry), codec::encode(&ToGateway::Governance(revocation))]);
        seeds.extend(self.gateway_inputs.iter().map(codec::encode));
        seeds.extend(self.record_root_messages().iter().map(codec::encode));
        seeds
    }

    /// Its token names the head, which invalidates only the signature.
    fn create_timestamp_file(&self) -> orbital_evidence::TimestampFile {
        let header = self.head.head.header.clone();
        let mut token = TIMESTAMP_TOKEN.to_vec();
        let offset = token.windows(32).position(|bytes| bytes == [0; 32]).expect("the token has its digest");
        token[offset..][..32].copy_from_slice(&header.compute_id().hash.0);
        let head = orbital_evidence::StampedHead::new(header, token, self.head.prove_record(LOG));
        let mut file = orbital_evidence::TimestampFile::new(Vec::new());
        let Verdict::GroundFinal { extension, .. } = &self.proofs[1].verdict else {
            unreachable!("it is not anchored")
        };
        file.add_link(&head, self.proofs[1].get_checkpoint(), Some(extension.clone()));
        file
    }

    /// Returns the proof of a period after the two filler leaves of `batch_proof`.
    fn create_telemetry_proof(&self) -> std::io::Result<Vec<u8>> {
        use orbital_telemetry::{PeriodHeader, ProofRecord, ProofWriter};
        let (genesis_hash, head) = (self.fleet.context.genesis_hash, self.head.clone());
        let header =
            PeriodHeader { genesis_hash, satellite: NodeId(1), from: MissionTime(1), to: MissionTime(9), head };
        let BatchProof { last_entry, runs } = self.batch_proof.clone();
        let mut writer = ProofWriter::new(Vec::new(), &header)?;
        writer.write_record(&ProofRecord::Start(LOG, runs[0].gap.clone()))?;
        writer.write_record(&ProofRecord::Leaves(runs[0].leaves.clone()))?;
        writer.write_record(&ProofRecord::End(Box::new(last_entry)))?;
        writer.finish_proof()
    }

    /// Returns the history of a satellite that has only started.
    pub fn create_history(&self) -> HistoryProof {
        let fleet = &self.fleet;
        let satellite = NodeId(1);
        let time = MissionTime(9);
        let mut log = FillerLog::default();
        let boot = BootId([1; 16]);
        let previous = Hash::default();
        let event = ChainEvent::Start { is_disk_current: true, disk_time: MissionTime::ZERO };
        let link = ChainLink { satellite, incarnation: 0, boot, sequence: 0, previous, final_count: 0, time, event };
        let link = link.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(satellite)));
        let leaf = TestFleet::create_leaf(time, link.into());
        let location = EntryLocation { log: LOG, index: log.append_leaf(leaf.clone()) };
        let head = fleet.finalize_log(&fleet.genesis.create_snapshot(), &log, LOG);
        let verifier = fleet.create_verifier();
        let basis = HistoryBasis { genesis: &fleet.genesis, verifier: &verifier, head: &head };
        let entries = [LoggedEntry { location, status: EntryStatus::RootFinal, leaf }];
        let draft = HistoryDraft::from_entries(basis, HistoryQuery { satellite, from: None, to: None }, &entries);
        let mut history = HistoryProof::new(basis, draft.expect("the satellite exists").summary);
        let record = head.prove_record(LOG).expect("the head knows the log");
        history.add_entry(&record, location.index, codec::encode(&entries[0].leaf), Vec::new());
        history
    }

    /// Returns what each satellite receives while the fleet finalizes one anchor.
    fn record_root_messages(&self) -> Vec<Vec<Message>> {
        let nodes = [1, 2, 3, 4].map(NodeId);
        let mut replicas = nodes.map(|node| create_replica(&self.fleet, node));
        let mut received = vec![Vec::new(); nodes.len()];
        let pairs: Vec<_> = (0..4)
            .flat_map(|sender| (0..4).map(move |receiver| (sender, receiver)))
            .filter(|pair| pair.0 != pair.1)
            .collect();
        pairs.iter().for_each(|&(sender, receiver)| {
            replicas[sender].open_session(MissionTime::ZERO, nodes[receiver], SessionKind::Pass)
        });
        let ToGateway::Anchor(anchor) = &self.gateway_inputs[0] else { unreachable!("the first input is the anchor") };
        replicas[1].submit_item(MissionTime::ZERO, Item::Anchor(anchor.clone().into()));
        for now in (0..100).map(MissionTime::from_seconds) {
            for &(sender, receiver) in &pairs {
                replicas[sender].handle_timeout(now);
                while let Some(message) = replicas[sender].poll_message(now, nodes[receiver]) {
                    received[receiver].push(message.clone());
                    replicas[receiver].handle_message(now, nodes[sender], message);
                }
            }
        }
        assert!(replicas[0].get_final_height() > 0, "the seeds must include a final block");
        received
    }
}

fn create_plan() -> ContactPlan {
    ContactPlan::parse(PLAN_TEXT).expect("the plan is valid")
}

pub(crate) fn create_replica(fleet: &TestFleet, node: NodeId) -> Replica {
    let config = ReplicaConfig {
        genesis: Arc::new(fleet.genesis.clone()),
        scheme: Arc::clone(&fleet.context.scheme),
        signers: vec![fleet.create_signer(KeyOwner::Satellite(node))],
        node,
        plan: Arc::new(create_plan()),
        entropy: [0; 32],
        tuning: Default::default(),
    };
    Replica::new(config, StoredState::Provisioned, MissionTime::ZERO)
}
