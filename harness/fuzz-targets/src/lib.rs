//! One fuzz target per decoder of network, disk or proof data.
//!
//! No input may cause a panic. A borsh value that decodes must encode to the same bytes, so no message has two forms.
//! Where a verifier takes the value next, it runs too, and must accept nothing but the authentic seeds.

mod frames;
mod samples;

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_link::modem::{FromModem, ModemPacket, ToModem};
use orbital_protocol::*;
use orbital_storage::StateCopies;
use samples::SAMPLES;

pub struct Target {
    pub name: &'static str,
    pub run_input: fn(&[u8]),
}

const fn define_target(name: &'static str, run_input: fn(&[u8])) -> Target {
    Target { name, run_input }
}

const fn define_borsh_target<T: BorshSerialize + BorshDeserialize>(name: &'static str) -> Target {
    define_target(name, |bytes| drop(decode_canonical::<T>(bytes)))
}

pub const TARGETS: &[Target] = &[
    // Proofs and files.
    define_target("proof-binary", |bytes| check_proof(decode_canonical(bytes))),
    define_target("batch-proof", check_batch_proof),
    define_target("proof-json", |bytes| check_proof(EntryProof::from_json(&String::from_utf8_lossy(bytes)).ok())),
    define_target("history-json", check_history),
    define_target("telemetry-proof", check_telemetry_proof),
    define_target("timestamp-token", check_timestamp_token),
    define_target("timestamp-file", check_timestamp_file),
    define_target("genesis", |bytes| {
        drop(Genesis::from_json(&String::from_utf8_lossy(bytes), &*SAMPLES.fleet.context.scheme))
    }),
    define_target("plan-text", |bytes| drop(orbital_contact_plan::ContactPlan::parse(&String::from_utf8_lossy(bytes)))),
    define_target("plan-binary", |bytes| {
        drop((
            orbital_contact_plan::ContactPlan::decode(bytes),
            orbital_contact_plan::PlanDifference::decode(bytes),
            orbital_contact_plan::Repetition::decode(bytes),
        ))
    }),
    define_target("ccsds-capture", |bytes| {
        drop(
            orbital_protocol::ccsds::CaptureReader::new(bytes, Default::default())
                .and_then(|reader| reader.read_summary()),
        )
    }),
    define_target("conjunction-message", |bytes| drop(orbital_orders::describe_file(bytes))),
    define_target("access-token", |bytes| {
        drop(String::from_utf8_lossy(bytes).parse::<orbital_protocol::AccessToken>())
    }),
    define_target("key-file", |bytes| drop(orbital_signer::KeyFile::parse_text(&String::from_utf8_lossy(bytes)))),
    define_target("yamcs-history", orbital_mission_gate::parse_yamcs_input),
    define_target("cancellation", check_cancellation),
    // The ground network.
    define_borsh_target::<orbital_net::ledger::ClientMessage>("client-message"),
    define_borsh_target::<orbital_net::ledger::ServerMessage>("server-message"),
    define_borsh_target::<orbital_net::gateway::GatewayRequest>("gateway-request"),
    define_borsh_target::<orbital_net::gateway::GatewayResponse>("gateway-response"),
    define_borsh_target::<orbital_validator::Hello>("validator-hello"),
    define_borsh_target::<orbital_validator::PeerMessage>("validator-message"),
    define_borsh_target::<orbital_transfer::LogRequest>("log-request"),
    define_borsh_target::<orbital_transfer::LogResponse>("log-response"),
    define_borsh_target::<orbital_gateway::WanMessage>("wan-message"),
    define_borsh_target::<orbital_root::RecoveryReport>("recovery-report"),
    define_borsh_target::<Registry>("registry"),
    define_target("to-gateway", check_gateway_input),
    define_target("from-gateway", check_gateway_output),
    // Space links.
    define_target("link-frame", |bytes| _ = orbital_link::check_frame_format(bytes)),
    define_target("transfer-frames", frames::check_frames),
    define_target("to-modem", |bytes| drop(ToModem::decode_packet(bytes))),
    define_target("from-modem", |bytes| drop(FromModem::decode_packet(bytes))),
    define_target("relay-message", |bytes| drop(orbital_relay::PassMessage::decode_message(bytes))),
    define_target("root-messages", run_root_messages),
    // Disks.
    define_target("wal-frames", |bytes| drop(orbital_storage::wal::decode_frames(0, bytes))),
    define_borsh_target::<orbital_ledger::WalRecord>("wal-record"),
    define_target("log-records", |bytes| drop(orbital_storage::log::decode_records(bytes, 0))),
    define_borsh_target::<orbital_validator::ControlItem>("control-item"),
    define_target("state-copies", load_state_copies),
    define_borsh_target::<orbital_finality::RootKnowledge>("root-knowledge"),
    define_borsh_target::<(orbital_root::StoredState, orbital_command::GateState)>("vote-and-gate-state"),
    define_borsh_target::<orbital_command::GateStateV1>("gate-state-v1"),
    define_borsh_target::<orbital_command::courier::CourierState>("courier-state"),
    define_borsh_target::<orbital_command::courier::CourierStateV1>("courier-state-v1"),
    define_borsh_target::<orbital_command::courier::OutcomeChainState>("outcome-chain"),
    define_borsh_target::<orbital_sequencer::DurableState>("sequencer-state"),
    define_target("blob", |bytes| {
        // The record is named after the digest in it.
        let name = bytes.get(1..33).map_or([0; 32], |digest| digest.try_into().expect("the range has 32 bytes"));
        drop(orbital_command::StoredBlobs::from_records(&[(orbital_protocol::Hash(name), bytes.to_vec())].into()))
    }),
];

/// Lists well-formed inputs from which mutation starts. Each suits some of the targets.
pub fn list_seeds() -> Vec<Vec<u8>> {
    SAMPLES.encode_seeds()
}

fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let value = codec::decode(bytes).ok()?;
    assert_eq!(codec::encode(&value), bytes, "the encoding is not canonical");
    Some(value)
}

fn load_state_copies(bytes: &[u8]) {
    let mut state = StateCopies::default();
    state.copies = decode_canonical(bytes).unwrap_or_default();
    state.load_state();
}

fn check_proof(proof: Option<EntryProof>) {
    if let Some(proof) = proof.filter(|proof| proof.verify(&SAMPLES.fleet.create_verifier()).is_ok()) {
        assert!(SAMPLES.proofs.iter().any(|sample| sample.leaf_bytes == proof.leaf_bytes), "a forged entry verifies");
    }
}

fn check_batch_proof(bytes: &[u8]) {
    let verifier = SAMPLES.fleet.create_verifier();
    let Some(batch) = decode_canonical::<BatchProof>(bytes).filter(|batch| batch.verify(&verifier).is_ok()) else {
        return;
    };
    let prover = BatchProver::new(&batch).expect("the batch is verified");
    for (index, leaf_bytes) in batch.list_leaves() {
        let proof = prover.prove_entry(index, leaf_bytes.to_vec()).expect("the batch has the leaf");
        assert!(proof.verify(&verifier).is_ok(), "an entry verifies only within its batch");
    }
}

fn check_history(bytes: &[u8]) {
    let Ok(history) = orbital_history::HistoryProof::from_json(&String::from_utf8_lossy(bytes)) else { return };
    let is_accepted = history.verify(&SAMPLES.fleet.genesis, &SAMPLES.fleet.create_verifier()).is_ok();
    assert!(!is_accepted || history == SAMPLES.create_history(), "a forged history verifies");
}

fn check_timestamp_token(bytes: &[u8]) {
    use orbital_evidence::{Authorities, Token, TokenRequest};
    drop(Authorities::parse_certificates(bytes));
    let authorities = Authorities::parse_certificates(samples::AUTHORITY_CA).expect("the certificate is valid");
    let request = TokenRequest::new(Hash([1; 32]), [0; 16]);
    assert!(request.accept_response(bytes, &authorities).is_err(), "a forged response is accepted");
    if let Some(token) = Token::parse_token(bytes).ok().filter(|token| token.verify_signature(&authorities).is_ok()) {
        let original = Token::parse_token(samples::TIMESTAMP_TOKEN).expect("the token is valid");
        assert_eq!((token.digest, token.time), (original.digest, original.time), "a forged token verifies");
    }
}

fn check_timestamp_file(bytes: &[u8]) {
    if let Ok(file) = orbital_evidence::TimestampFile::from_json(&String::from_utf8_lossy(bytes)) {
        drop(file.find_stated_times(&[]));
    }
}

fn check_telemetry_proof(bytes: &[u8]) {
    let mut digests = Vec::new();
    let add_digest = |logged: orbital_telemetry::LoggedDigest| {
        digests.push(logged.digest);
        Ok(())
    };
    if orbital_telemetry::verify_proof_file(bytes, &SAMPLES.fleet.create_verifier(), add_digest).is_ok() {
        assert!(digests.iter().all(|digest| *digest == samples::LOGGED_DIGEST), "a forged digest verifies");
    }
}

/// An operator signs any bytes, evidence included. That gives it authority only over what it owns, has signed, or is routine.
fn check_cancellation(bytes: &[u8]) {
    let Some(order) = decode_canonical::<CommandOrder>(bytes) else { return };
    let (fleet, signer) = (&SAMPLES.fleet, FleetSpec::SECOND_OPERATOR);
    let registry = &fleet.genesis.registry;
    let signed = fleet.sign_command(order, &[signer]);
    if signed.authorize(&fleet.context, registry).is_err() {
        return;
    }
    let is_permitted = |target: &CancellationTarget| {
        let evidence = codec::decode::<SignedCommand>(&target.evidence);
        target.owner == Some(signer) || evidence.is_ok_and(|command| !command.order.needs_two_signers(registry))
    };
    let permitted_targets = signed.order.list_cancellation_targets().into_iter().filter(is_permitted);
    let mut permitted_ids = SAMPLES.cancellation.list_cancelled_ids();
    permitted_ids.extend(permitted_targets.map(|target| target.compute_id(signed.order.satellite)));
    for id in signed.list_authorized_targets(&fleet.context, registry) {
        assert!(permitted_ids.contains(&id), "forged evidence gives authority over {id}");
    }
}

fn check_gateway_input(bytes: &[u8]) {
    let Some(message) = decode_canonical::<ToGateway>(bytes) else { return };
    let context = &SAMPLES.fleet.context;
    let mut state = SAMPLES.fleet.genesis.create_snapshot().state;
    let is_accepted = match &message {
        ToGateway::Anchor(anchor) => state.apply_anchor(context, anchor).is_ok(),
        ToGateway::Evidence(evidence) => state.apply_evidence(context, evidence).is_ok(),
        ToGateway::Governance(governance) => state.apply_governance(context, governance).is_ok(),
        ToGateway::Resolution(resolution) => state.apply_resolution(resolution).is_ok(),
        ToGateway::PlanChange(signed) => {
            PlanChangeSet::new(&state.registry).insert_change(context, MissionTime::ZERO, signed.clone()).is_ok()
        }
        ToGateway::Head(update) => {
            let snapshot = update.clone().into_snapshot(&SAMPLES.fleet.genesis.create_snapshot());
            snapshot.head.header.height > 0 && SAMPLES.fleet.create_verifier().verify_snapshot(&snapshot).is_ok()
        }
        ToGateway::CancellationsRepeated
        | ToGateway::HeadChunks(_)
        | ToGateway::Endorser(_)
        | ToGateway::MatchingAnchor(_) => false,
        ToGateway::Command(bundle) => bundle.verify(&SAMPLES.fleet.create_verifier(), &state).is_ok(),
        ToGateway::FinalEntries { record, leaves } => leaves.iter().any(|included| {
            let verifier = SAMPLES.fleet.create_verifier();
            included.leaf.entry.verify_satellite_signature(&verifier).is_ok()
                || included.verify_root_final(&verifier, record).is_ok()
        }),
    };
    assert!(!is_accepted || SAMPLES.gateway_inputs.contains(&message), "a forged message verifies");
}

fn check_gateway_output(bytes: &[u8]) {
    let Some(FromGateway::Head(update)) = decode_canonical(bytes) else { return };
    let genesis = SAMPLES.fleet.genesis.create_snapshot();
    let snapshot = update.into_snapshot(&genesis);
    let is_accepted = SAMPLES.fleet.create_verifier().verify_snapshot(&snapshot).is_ok();
    assert!(!is_accepted || snapshot == SAMPLES.head || snapshot == genesis, "a forged head verifies");
}

/// Feeds a sequence of messages from one peer to a satellite, and polls its answers.
fn run_root_messages(bytes: &[u8]) {
    let Some(messages) = decode_canonical::<Vec<orbital_root::Message>>(bytes) else { return };
    let peer = NodeId::FIRST_CENTER;
    let now = MissionTime::from_seconds(100);
    let mut replica = samples::create_replica(&SAMPLES.fleet, NodeId(1));
    replica.open_session(now, peer, orbital_root::SessionKind::Pass);
    for message in messages {
        replica.handle_message(now, peer, message);
        replica.handle_timeout(replica.get_deadline().min(now.add_ms(60_000)));
        assert!(
            std::iter::from_fn(|| replica.poll_message(now, peer)).take(10_000).count() < 10_000,
            "answers do not end"
        );
    }
}
