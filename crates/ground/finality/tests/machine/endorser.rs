//! The rules of an endorsing validator: one branch per log, its ranges, abstention and limits.

use orbital_finality::*;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::sync::Arc;

const LOG: LogId = TestFleet::LOG;
const OWN_LOG: LogId = LogId { center: NodeId(1002), epoch: 0 };
const GATEWAY: NodeId = NodeId(1001);
/// The two branches share this many entries.
const FORK_SIZE: u64 = 10;
const LOG_SIZE: u64 = 4_000;

#[derive(Clone, Copy)]
enum Branch {
    First,
    Second,
}
use Branch::{First, Second};

/// Validator 1 of [`OWN_LOG`], with a disk.
struct Harness {
    fleet: TestFleet,
    branches: [FillerLog; 2],
    head: Arc<RootSnapshot>,
    signer: EndorsementSigner,
    stored_record: Option<EndorsementRecord>,
    now: MissionTime,
}

impl Harness {
    fn create_without_record() -> Self {
        let fleet = TestFleet::create_stand_in(&FleetSpec { finality: FinalityMode::Endorsed, ..FleetSpec::new(4, 3) });
        let branches = [1, 2].map(|byte| {
            let mut log = FillerLog::default();
            log.fill_to_size(FORK_SIZE);
            log.append_leaf(TestFleet::create_leaf(MissionTime::ZERO, Entry::OperatorAction { bytes: vec![byte] }));
            log.fill_to_size(LOG_SIZE);
            log
        });
        let head = Arc::new(fleet.genesis.create_snapshot());
        let signer = start_signer(&fleet, &head, None);
        Self { fleet, branches, head, signer, stored_record: None, now: MissionTime::ZERO }
    }

    fn new() -> Self {
        let mut harness = Self::create_without_record();
        (2..=5).for_each(|peer| harness.report_certificates(peer, Vec::new()).unwrap());
        assert_eq!(harness.poll_effects().gateway_messages, []);
        harness
    }

    fn restart_signer(&mut self) {
        self.signer = start_signer(&self.fleet, &self.head, self.stored_record.clone());
        (2..=5).for_each(|peer| self.report_certificates(peer, Vec::new()).unwrap());
    }

    /// Restarts with `record`, and returns the answer of the previous process to the report request of the new one.
    fn restore_record(&mut self, record: Option<EndorsementRecord>) -> EndorserMessage {
        let mut peer = std::mem::replace(&mut self.signer, start_signer(&self.fleet, &self.head, record));
        let (.., request) = self.poll_effects().peer_messages.pop().unwrap();
        peer.handle_peer_message(OWN_LOG, ValidatorId(1), request).unwrap();
        peer.poll_effects().peer_messages.pop().unwrap().2
    }

    fn deliver_report(&mut self, peers: std::ops::RangeInclusive<u8>, report: &EndorserMessage) {
        peers.for_each(|peer| self.signer.handle_peer_message(OWN_LOG, ValidatorId(peer), report.clone()).unwrap());
    }

    fn poll_effects(&mut self) -> EndorserEffects {
        let mut effects = self.signer.poll_effects();
        self.stored_record = effects.record.take().or(self.stored_record.take());
        effects
    }

    fn report_certificates(&mut self, peer: u8, certificates: Vec<AnchorCertificate>) -> Result<(), FinalityError> {
        self.signer.handle_peer_message(OWN_LOG, ValidatorId(peer), create_report(certificates))
    }

    fn create_anchor(&self, branch: Branch, start: u64, end: u64) -> Anchor {
        let view = &self.branches[branch as usize];
        let statement = AnchorStatement { checkpoint: Checkpoint::read(view, LOG, end).unwrap(), is_closing: false };
        let sign_share = |number| {
            let signer = self.fleet.create_signer(KeyOwner::Validator(LOG, ValidatorId(number)));
            (ValidatorId(number), self.fleet.context.sign_bls(&*signer, &statement))
        };
        let validators = self.fleet.genesis.registry.get_validators(LOG).unwrap();
        let shares = Vec::from_iter((1..=5).map(sign_share));
        let certificate = AnchorCertificate::aggregate(&self.fleet.context, validators, statement, &shares).unwrap();
        Anchor { certificate, range: CompactRange::read(view, start, end).unwrap() }
    }

    fn create_certificate(&self, branch: Branch, size: u64) -> AnchorCertificate {
        self.create_anchor(branch, 0, size).certificate
    }

    fn send_message(&mut self, message: ToEndorser) -> Result<Option<FromEndorser>, FinalityError> {
        self.signer.handle_gateway_message(self.now, GATEWAY, message)?;
        Ok(self.poll_effects().gateway_messages.pop().map(|message| match message {
            (GATEWAY, ToGateway::Endorser(answer)) => answer,
            message => panic!("unexpected answer {message:?}"),
        }))
    }

    /// Returns whether the answer is a valid share.
    fn request_share(&mut self, branch: Branch, start: u64, end: u64) -> bool {
        let anchor = self.create_anchor(branch, start, end);
        let checkpoint = *anchor.get_checkpoint();
        let answer = self.send_message(ToEndorser::Request(anchor)).unwrap();
        let Some(FromEndorser::Share { signature, .. }) = answer else { return false };
        let share = EndorsementShare { endorser: OWN_LOG, validator: ValidatorId(1), signature };
        assert!(self.head.state.registry.get_endorsers().verify_share(&self.fleet.context, checkpoint, &share));
        true
    }

    fn finalize_change(&mut self, change_state: impl FnOnce(&TestFleet, &mut RootState)) {
        self.head = Arc::new(self.fleet.finalize_block(&self.head, |state| change_state(&self.fleet, state)));
        self.signer.handle_head(self.head.clone());
    }

    fn finalize_anchor(&mut self, branch: Branch, size: u64) {
        let anchor = self.create_anchor(branch, self.head.state.get_log_size(LOG), size);
        self.finalize_change(|fleet, state| state.apply_anchor(&fleet.context, &anchor).unwrap());
    }

    fn request_links(&mut self, claims: &[(Branch, u64)]) -> Vec<Anchor> {
        let claims = Claims::new(LOG, claims.iter().map(|&(branch, size)| self.create_certificate(branch, size)));
        self.signer.answer_claims(GATEWAY, &ResolutionRequest { start_size: 0, claims });
        match self.poll_effects().gateway_messages.pop() {
            Some((GATEWAY, ToGateway::Resolution(resolution))) => resolution.anchors,
            message => message.map(|message| panic!("unexpected answer {message:?}")).unwrap_or_default(),
        }
    }
}

fn create_report(certificates: Vec<AnchorCertificate>) -> EndorserMessage {
    EndorserMessage::Report(EndorserReport { certificates, ..Default::default() })
}

fn start_signer(fleet: &TestFleet, head: &Arc<RootSnapshot>, record: Option<EndorsementRecord>) -> EndorsementSigner {
    let signers = vec![fleet.create_signer(KeyOwner::Validator(OWN_LOG, ValidatorId(1)))];
    EndorsementSigner::new(fleet.context.clone(), signers, head.clone(), record)
}

#[test]
fn endorse_only_anchors_that_extend_the_last_checkpoint() {
    let mut harness = Harness::new();
    assert!(harness.request_share(First, 0, 20));
    for (start, end) in [(0, 30), (20, 30), (0, 20), (0, 15)] {
        assert!(!harness.request_share(Second, start, end), "endorsed the second branch from {start} to {end}");
    }
    let answer = harness.send_message(ToEndorser::Request(harness.create_anchor(First, 0, 30))).unwrap();
    assert_eq!(
        answer,
        Some(FromEndorser::ChainEnd { log: LOG, certificate: Some(harness.create_certificate(First, 20)) })
    );
    assert!(harness.request_share(First, 20, 30));
    assert!(harness.request_share(First, 0, 20), "a repeated request gets its share again");
}

#[test]
fn refuse_anchor_without_a_valid_certificate() {
    let mut harness = Harness::new();
    let mut anchor = harness.create_anchor(First, 0, 20);
    anchor.certificate.signature = harness.create_certificate(First, 21).signature;
    let result = harness.send_message(ToEndorser::Request(anchor));
    assert_eq!(result, Err(CertificateError::InvalidSignature.into()));
    assert!(harness.request_share(Second, 0, 20));
}

#[test]
fn keep_the_chain_across_a_restart() {
    let mut harness = Harness::new();
    assert!(harness.request_share(First, 0, 20));
    harness.restart_signer();
    assert!(!harness.request_share(Second, 0, 30), "endorsed a second branch after a restart");
    assert!(harness.request_share(First, 20, 30));
}

#[test]
fn restart_the_chain_only_at_a_final_head_of_at_least_its_size() {
    let mut harness = Harness::new();
    assert!(harness.request_share(First, 0, 30));
    harness.finalize_anchor(Second, 29);
    assert!(!harness.request_share(Second, 29, 40), "restarted at a smaller head");
    harness.finalize_anchor(Second, 30);
    assert!(harness.request_share(Second, 30, 40));
    assert!(!harness.request_share(First, 30, 50));
}

#[test]
fn serve_the_range_between_any_two_endorsed_checkpoints() {
    let mut harness = Harness::new();
    for (start, end) in [(0, 5), (5, 20), (20, 33), (33, 47)] {
        assert!(harness.request_share(First, start, end));
    }
    harness.finalize_anchor(First, 8);
    assert!(harness.request_share(First, 47, 60));
    harness.restart_signer();
    let links = harness.request_links(&[(First, 20), (Second, 33), (First, 40), (First, 47), (First, 60)]);
    assert_eq!(links, [harness.create_anchor(First, 20, 47), harness.create_anchor(First, 47, 60)]);
}

#[test]
fn serve_ranges_after_a_replacement_until_the_tail_is_decided() {
    let mut harness = Harness::new();
    assert!(harness.request_share(First, 0, 20) && harness.request_share(First, 20, 30));
    let head = harness.fleet.close_disputed_log(&harness.head, &harness.branches[0], LOG);
    harness.head = Arc::new(head);
    harness.finalize_change(|fleet, state| {
        let validators = fleet.fleet.create_validator_set(LogId { epoch: 1, ..OWN_LOG }, 7);
        let actions = vec![GovernanceAction::ReplaceValidators { center: OWN_LOG.center, validators }];
        state
            .apply_governance(&fleet.context, &fleet.sign_governance(state.registry.governance_sequence, actions))
            .unwrap();
    });
    assert_eq!(harness.head.state.registry.get_endorsers().get_member(OWN_LOG), None);
    let claims = [(First, 20), (First, 30)];
    assert_eq!(harness.request_links(&claims), [harness.create_anchor(First, 20, 30)]);
    let mut head = RootSnapshot::clone(&harness.head);
    head.head.header.height += 1;
    head.state.chain.logs.get_mut(&LOG).unwrap().dispute = Dispute::Ruled;
    harness.signer.handle_head(Arc::new(head));
    assert_eq!(harness.request_links(&claims), []);
}

#[test]
fn abstain_on_evidence() {
    let mut harness = Harness::new();
    let create_evidence = |branches: [Branch; 2]| {
        let [smaller, larger] =
            branches.map(|branch| CheckpointCertificate::Anchor(harness.create_certificate(branch, 20)));
        ToEndorser::Evidence(Box::new(ForkEvidence { smaller, larger, prefix: None }))
    };
    let [invalid, valid] = [[First, First], [First, Second]].map(create_evidence);
    assert!(harness.send_message(invalid).is_err());
    assert!(harness.request_share(First, 0, 20));
    assert_eq!(harness.send_message(valid), Ok(None));
    assert!(!harness.request_share(First, 20, 30), "endorsed a log with known evidence");
}

#[test]
fn abstain_while_a_closing_is_pending() {
    let mut harness = Harness::new();
    let closing = harness.fleet.sign_governance(0, vec![GovernanceAction::CloseEpoch { log: LOG }]);
    let unsigned = SignedGovernance::create_unsigned(closing.operation.clone());
    assert!(harness.send_message(ToEndorser::Closing(unsigned)).is_err());
    assert!(harness.request_share(First, 0, 20));
    assert_eq!(harness.send_message(ToEndorser::Closing(closing.clone())), Ok(None));
    assert!(!harness.request_share(First, 20, 30), "endorsed a log with a pending closing");
    harness.finalize_change(|fleet, state| {
        let rival = fleet.sign_governance(0, vec![GovernanceAction::RevokePrincipal { id: FleetSpec::AUDITOR }]);
        state.apply_governance(&fleet.context, &rival).unwrap();
    });
    assert_eq!(harness.send_message(ToEndorser::Closing(closing)), Ok(None));
    assert!(harness.request_share(First, 20, 30), "a superseded closing still counts");
}

#[test]
fn abstain_after_a_lost_record_until_a_head_reaches_the_reports_of_five_peers() {
    let mut harness = Harness::create_without_record();
    let request = EndorserMessage::ReportRequest(Default::default());
    assert_eq!(harness.poll_effects().peer_messages, [(OWN_LOG, None, request.clone())]);
    let mut forged = harness.create_certificate(First, 20);
    forged.statement.checkpoint.size = u64::MAX;
    assert!(harness.report_certificates(7, vec![forged]).is_err());
    for peer in [2, 2, 3, 4, 5] {
        harness.report_certificates(peer, vec![harness.create_certificate(First, 5)]).unwrap();
    }
    harness.finalize_anchor(First, 8);
    assert!(!harness.request_share(Second, 8, 50), "endorsed after the reports of four peers");
    harness.report_certificates(6, vec![harness.create_certificate(First, 30)]).unwrap();
    assert!(!harness.request_share(Second, 8, 50), "endorsed below a peer's report");
    harness.restart_signer();
    harness.finalize_anchor(First, 29);
    assert!(!harness.request_share(First, 29, 50), "a restart ended the abstention");
    harness.signer.handle_peer_message(OWN_LOG, ValidatorId(2), request).unwrap();
    let report = create_report(vec![harness.create_certificate(First, 30)]);
    assert_eq!(harness.poll_effects().peer_messages, [(OWN_LOG, Some(ValidatorId(2)), report)]);
    harness.finalize_anchor(First, 30);
    assert!(harness.request_share(First, 30, 50));
}

#[test]
fn adopt_the_checkpoints_that_an_old_record_lacks() {
    let mut harness = Harness::new();
    assert!(harness.request_share(First, 0, 5));
    let old_record = harness.stored_record.clone();
    assert!(harness.request_share(First, 5, 20) && harness.request_share(First, 20, 30));
    let report = harness.restore_record(old_record);
    harness.deliver_report(2..=6, &report);
    assert!(!harness.request_share(Second, 5, 40), "an old record has endorsed a second branch");
    assert!(harness.request_share(First, 30, 40));
    assert_eq!(harness.request_links(&[(First, 20), (First, 40)]), [harness.create_anchor(First, 20, 40)]);
}

#[test]
fn abstain_if_a_reported_checkpoint_does_not_continue_the_record() {
    for has_ranges in [false, true] {
        let mut harness = Harness::new();
        assert!(harness.request_share(First, 0, 20));
        harness.restore_record(harness.stored_record.clone());
        let Anchor { certificate, range } = harness.create_anchor(Second, 20, 30);
        let ranges = has_ranges.then_some((LOG, vec![range])).into_iter().collect();
        harness.deliver_report(
            2..=6,
            &EndorserMessage::Report(EndorserReport { certificates: vec![certificate], ranges }),
        );
        assert!(!harness.request_share(First, 20, 40) && !harness.request_share(Second, 30, 40));
        harness.finalize_anchor(Second, 30);
        assert!(harness.request_share(Second, 30, 40));
    }
}

#[test]
fn answer_a_request_after_a_start_with_the_fifth_report_or_after_a_timeout() {
    let mut harness = Harness::new();
    assert!(harness.request_share(First, 0, 20));
    let report = harness.restore_record(harness.stored_record.clone());
    harness.deliver_report(2..=5, &report);
    assert!(!harness.request_share(First, 20, 30), "endorsed after the reports of four peers");
    harness.deliver_report(6..=6, &report);
    assert_eq!(harness.poll_effects().gateway_messages.len(), 1, "the deferred request has no answer");

    let report = harness.restore_record(harness.stored_record.clone());
    harness.deliver_report(2..=5, &report);
    assert!(!harness.request_share(First, 30, 40));
    harness.now = harness.now.add_ms(2_000);
    assert!(harness.request_share(First, 30, 40));
}

#[test]
fn limit_the_rate_and_the_length_of_a_chain() {
    let mut harness = Harness::new();
    let mut size = 0;
    while harness.request_share(First, size, size + 1) {
        size += 1;
    }
    assert_eq!(size, ENDORSEMENT_BURST_COUNT);
    let interval_ms = harness.head.state.registry.parameters.anchor_delay_ms / 2;
    harness.now = harness.now.add_ms(interval_ms);
    while harness.request_share(First, size, size + 1) {
        size += 1;
        harness.now = harness.now.add_ms(interval_ms);
    }
    assert_eq!(size, MAX_CHAIN_LENGTH as u64);
    harness.finalize_anchor(First, 1);
    harness.now = MissionTime::ZERO;
    assert!(harness.request_share(First, size, size + 1), "neither a head nor a clock step has lifted the limit");
}

/// Returns a validator that has restarted after endorsing `own_sizes`, and for each of `peer_sizes` the report of a peer
/// that has endorsed those. A peer's first size is that of its final head.
fn restart_with_peers(own_sizes: &[u64], peer_sizes: &[&[u64]]) -> (Harness, Vec<EndorserMessage>) {
    let create_validator = |sizes: &[u64]| {
        let mut harness = Harness::new();
        if sizes[0] > 0 {
            harness.finalize_anchor(First, sizes[0]);
        }
        assert!(sizes.windows(2).all(|pair| harness.request_share(First, pair[0], pair[1])));
        harness
    };
    let mut harness = create_validator(own_sizes);
    harness.signer = start_signer(&harness.fleet, &harness.head, harness.stored_record.clone());
    let (.., request) = harness.poll_effects().peer_messages.pop().unwrap();
    let create_report = |sizes: &&[u64]| {
        let mut peer = create_validator(sizes);
        peer.signer.handle_peer_message(OWN_LOG, ValidatorId(1), request.clone()).unwrap();
        peer.poll_effects().peer_messages.pop().unwrap().2
    };
    (harness, peer_sizes.iter().map(create_report).collect())
}

/// Answers each `ChainEnd` as a gateway does, and returns the number of requests until a share for `size`.
fn count_requests_until_share(harness: &mut Harness, size: u64) -> Option<usize> {
    let mut start = size - 1;
    for request_count in 1..=10 {
        match harness.send_message(ToEndorser::Request(harness.create_anchor(First, start, size))).unwrap()? {
            FromEndorser::Share { .. } => return Some(request_count),
            FromEndorser::ChainEnd { certificate, .. } => {
                start = certificate.map_or(0, |certificate| certificate.statement.checkpoint.size)
            }
        }
    }
    None
}

#[test]
fn resume_after_an_outage_although_a_peer_has_continued_from_a_newer_head() {
    for has_head in [false, true] {
        let (mut harness, reports) = restart_with_peers(&[0, 20], &[&[33, 47]]);
        if has_head {
            harness.finalize_anchor(First, 33);
        }
        harness.deliver_report(2..=6, &reports[0]);
        if !has_head {
            assert!(!harness.request_share(Second, 20, 60), "endorsed a second branch before the adoption");
            harness.finalize_anchor(First, 33);
        }
        assert!(harness.request_share(First, 33, 47), "has_head is {has_head}");
    }
}

#[test]
fn adopt_the_checkpoints_of_peers_that_have_skipped_different_anchors() {
    const SIZES: [u64; 5] = [5, 20, 33, 47, 100];
    let select_sizes = |mask: usize| {
        let selected = SIZES.into_iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        Vec::from_iter(std::iter::once(0).chain(selected.map(|(_, size)| size)))
    };
    for masks in (0..1 << 15).step_by(37).map(|bits| [0, 5, 10].map(|shift| bits >> shift & 31)) {
        let [own_sizes, first_sizes, second_sizes] = masks.map(select_sizes);
        let (mut harness, reports) = restart_with_peers(&own_sizes, &[&first_sizes, &second_sizes]);
        harness.deliver_report(2..=3, &reports[0]);
        harness.deliver_report(4..=6, &reports[1]);
        let context = format!("own {own_sizes:?}, peers {first_sizes:?} and {second_sizes:?}");
        assert!(count_requests_until_share(&mut harness, 200).is_some_and(|count| count <= 4), "{context}");

        harness.restart_signer();
        let reported_sizes = first_sizes.iter().chain(&second_sizes).filter(|size| Some(*size) > own_sizes.last());
        for &size in reported_sizes.chain(&own_sizes[1..]) {
            let links = harness.request_links(&[(First, size), (First, 200)]);
            assert_eq!(links, [harness.create_anchor(First, size, 200)], "{context}");
        }
    }
}

#[test]
fn abstain_while_peers_report_two_branches() {
    for (second_size, has_ranges) in [25, 30, 35].into_iter().flat_map(|size| [(size, true), (size, false)]) {
        let (mut harness, reports) = restart_with_peers(&[0, 5], &[&[0, 5, 30]]);
        let Anchor { certificate, range } = harness.create_anchor(Second, 5, second_size);
        let rival = EndorserReport {
            certificates: vec![certificate],
            ranges: has_ranges.then_some((LOG, vec![range])).into_iter().collect(),
        };
        for _ in 0..2 {
            harness.deliver_report(2..=5, &reports[0]);
            harness.deliver_report(6..=6, &EndorserMessage::Report(rival.clone()));
            assert_eq!(count_requests_until_share(&mut harness, 200), None, "second_size is {second_size}");
            assert!(!harness.request_share(Second, second_size, 200), "second_size is {second_size}");
            harness.signer = start_signer(&harness.fleet, &harness.head, harness.stored_record.clone());
        }
    }
}
