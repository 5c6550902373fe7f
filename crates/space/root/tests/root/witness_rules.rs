//! The rules of witness votes, on satellite 1 of four. Satellite 4 proposes in every view.
//!
//! The modules have the names of the rules in `docs/root-protocol.md`.

use crate::{branch::*, forge::*};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::{Arc, LazyLock};

const QUORUM: &[u16] = &[2, 3, 4];
const LOG: LogId = TestFleet::LOG;
static FORGE: LazyLock<Forge> = LazyLock::new(|| Forge::create_small(LockRule::Unlock));

fn build_anchor(parent: &TestBlock, rank: u16, branch: &str) -> TestBlock {
    build_item(parent, rank, Item::Anchor(FORGE.anchor_branch(LOG, parent.state.get_log_size(LOG), branch).into()))
}

fn build_item(parent: &TestBlock, rank: u16, item: Item) -> TestBlock {
    let block = FORGE.build_block(parent, rank, vec![item]);
    assert_eq!(block.block.as_ref().unwrap().items.len(), 1, "the item must apply");
    block
}

fn certify_branch(branch: &str) -> AnchorCertificate {
    FORGE.anchor_branch(LOG, 0, branch).certificate
}

fn create_claims(branches: &[&str]) -> Claims {
    Claims::new(LOG, branches.iter().map(|branch| certify_branch(branch)))
}

/// Returns a child of genesis.
fn build_dispute(rank: u16, branches: &[&str]) -> TestBlock {
    build_item(&FORGE.get_genesis_block(), rank, Item::Claims(create_claims(branches).into()))
}

fn create_resolution(branches: &[&str]) -> Resolution {
    let request = ResolutionRequest { start_size: 0, claims: create_claims(branches) };
    request.read_resolution(&create_branch(branches.last().unwrap())).unwrap()
}

fn sign_actions(actions: Vec<GovernanceAction>) -> Item {
    Item::Governance(FORGE.fleet.sign_queued_governance(0, 0, actions).into())
}

fn build_closing(parent: &TestBlock, rank: u16) -> TestBlock {
    build_item(parent, rank, sign_actions(vec![GovernanceAction::CloseEpoch { log: LOG }]))
}

fn create_committee_change() -> Item {
    sign_actions(vec![GovernanceAction::RetireSatellite { id: NodeId(2) }])
}

fn deliver_blocks(replica: &mut Replica, blocks: &[&TestBlock]) {
    for block in blocks {
        deliver(replica, FORGE.certify_view(block.header.view.rank, QUORUM));
        deliver(replica, FORGE.sign_block(block, None));
    }
}

fn deliver_certificate(replica: &mut Replica, phase: Phase, block: &TestBlock) {
    deliver(replica, FORGE.create_certificate(phase, block, QUORUM));
}

fn restart_satellite(replica: &mut Replica) -> Replica {
    let stored = StoredState::Restored(replica.take_durable_state().unwrap());
    FORGE.start_voter(codec::decode(&codec::encode(&stored)).unwrap())
}

fn has_voted(replica: &Replica, phase: Phase, block: &TestBlock) -> bool {
    replica.list_newest_votes(phase).any(|vote| vote.voter == NodeId(1) && vote.statement.block == block.get_id())
}

/// Returns whether a copy of `replica` prepare-votes for the last of `blocks`.
fn accepts_chain(replica: &Replica, blocks: &[&TestBlock]) -> bool {
    let mut replica = replica.clone();
    deliver_blocks(&mut replica, blocks);
    has_voted(&replica, Phase::Prepare, blocks.last().unwrap())
}

/// Returns a satellite that has witness-voted in view 1 for a child of genesis with an anchor of `branch`.
fn start_locked(branch: &str) -> (Replica, TestBlock) {
    let mut replica = FORGE.start_voter(StoredState::Provisioned);
    let block = build_anchor(&FORGE.get_genesis_block(), 1, branch);
    deliver_blocks(&mut replica, &[&block]);
    assert!(has_voted(&replica, Phase::Witness, &block));
    (replica, block)
}

fn sign_lock_report(signer: u16, rank: u16, locks: Vec<CheckpointLock>) -> Message {
    let version = ReportVersion { view: create_view(rank), has_equivocation: false };
    let report = LockReport { committee_epoch: 0, version, locks };
    let signature = FORGE.fleet.context.sign_ed25519(&*FORGE.create_signer(NodeId(signer)), &report);
    Message::LockReport(Arc::new(SignedLockReport { report, signer: NodeId(signer), signature }))
}

fn create_lock(block: &TestBlock) -> CheckpointLock {
    CheckpointLock::Anchor {
        block: block.get_id(),
        certificate: block.state.chain.logs[&LOG].certificate.clone().unwrap(),
    }
}

fn find_reported_locks(replica: &Replica) -> Option<Vec<CheckpointLock>> {
    list_messages(replica).into_iter().find_map(|message| match message {
        Message::LockReport(signed) if signed.signer == NodeId(1) => Some(signed.report.locks.clone()),
        _ => None,
    })
}

fn find_own_denial(replica: &Replica) -> Option<Denial> {
    list_messages(replica).into_iter().find_map(|message| match message {
        Message::Denial(signed) if signed.signer == NodeId(1) => Some(signed.denial.clone()),
        _ => None,
    })
}

mod witness_vote {
    use super::*;

    #[test]
    fn make_checkpoints_root_final_but_not_the_block() {
        let (mut replica, block) = start_locked("a");
        deliver(&mut replica, Message::Votes(FORGE.sign_votes(Phase::Prepare, &block, QUORUM)));
        deliver(&mut replica, Message::Votes(FORGE.sign_votes(Phase::Witness, &block, &[2])));
        assert_eq!(replica.get_witnessed_block(), None);
        deliver(&mut replica, Message::Votes(FORGE.sign_votes(Phase::Witness, &block, &[3])));
        assert_eq!(replica.get_final_height(), 0);

        let replica = restart_satellite(&mut replica);
        let anchor = replica.get_witnessed_block().unwrap().get_anchor(LOG).unwrap();
        let verifier = FORGE.fleet.create_verifier();
        assert_eq!(*anchor.get_checkpoint(), compute_checkpoint(LOG, "a"));
        assert_eq!(
            WitnessedAnchors::default().insert_anchor(&verifier, replica.get_snapshot(), anchor.clone()),
            Ok(true)
        );
        assert!(verifier.verify_head(&anchor.proof.head).is_err());
    }

    #[test]
    fn wait_for_a_certificate_of_the_view() {
        let (mut replica, locked) = start_locked("a");
        let first = build_anchor(&locked, 2, "aa");
        let second = build_anchor(&first, 2, "aaa");
        deliver_blocks(&mut replica, &[&first, &second]);
        assert!(has_voted(&replica, Phase::Prepare, &second) && has_voted(&replica, Phase::Witness, &locked));
        deliver_certificate(&mut replica, Phase::Prepare, &first);
        assert!(has_voted(&replica, Phase::Witness, &second));
    }

    #[test]
    fn stop_before_a_committee_change() {
        let (mut replica, locked) = start_locked("a");
        let change = build_item(&locked, 1, create_committee_change());
        deliver_blocks(&mut replica, &[&change]);
        assert!(has_voted(&replica, Phase::Prepare, &change) && has_voted(&replica, Phase::Witness, &locked));
    }

    #[test]
    fn wait_until_the_opening_of_an_anchored_log_is_final() {
        let (mut replica, locked) = start_locked("a");
        let log = LogId { epoch: 1, ..LOG };
        let validators = FORGE.fleet.fleet.create_validator_set(log, 7);
        let action = GovernanceAction::ReplaceValidators { center: log.center, validators };
        let opening = build_item(&locked, 1, sign_actions(vec![action]));
        let anchored = build_item(&opening, 1, FORGE.create_anchor(log, 0, 8));
        deliver_blocks(&mut replica, &[&opening, &anchored]);
        assert!(has_voted(&replica, Phase::Witness, &opening));
        deliver_certificate(&mut replica, Phase::Commit, &opening);
        assert!(has_voted(&replica, Phase::Witness, &anchored));
    }

    #[test]
    fn stop_while_complaining() {
        let (mut replica, locked) = start_locked("a");
        let child = build_anchor(&locked, 1, "aa");
        deliver_blocks(&mut replica, &[&build_anchor(&FORGE.get_genesis_block(), 1, "b"), &child]);
        assert!(has_voted(&replica, Phase::Prepare, &child) && has_voted(&replica, Phase::Witness, &locked));
    }
}

mod checkpoint_lock {
    use super::*;

    #[test]
    fn keep_lock_across_a_restart() {
        let (mut replica, _) = start_locked("a");
        let replica = restart_satellite(&mut replica);
        assert!(!accepts_chain(&replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "b")]));
        assert!(accepts_chain(&replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "a")]));
    }

    #[test]
    fn keep_lock_through_a_witnessed_and_final_dispute() {
        let (mut replica, locked) = start_locked("a");
        deliver_blocks(&mut replica, &[&build_anchor(&locked, 1, "aa")]);
        deliver_certificate(&mut replica, Phase::Prepare, &locked);
        let dispute = build_item(&locked, 2, Item::Claims(create_claims(&["ab"]).into()));
        deliver_blocks(&mut replica, &[&dispute]);
        deliver_certificate(&mut replica, Phase::Prepare, &dispute);
        assert!(has_voted(&replica, Phase::Witness, &dispute));
        deliver_certificate(&mut replica, Phase::Commit, &dispute);
        let resolution = Resolution { log: LOG, anchors: vec![FORGE.anchor_branch(LOG, 1, "ab")] };
        assert!(!accepts_chain(&replica, &[&build_item(&dispute, 2, Item::Resolution(resolution.into()))]));
    }
}

mod prepare_vote {
    use super::*;

    #[test]
    fn require_the_exact_checkpoint_or_a_dispute() {
        let (replica, locked) = start_locked("aa");
        let genesis = FORGE.get_genesis_block();
        for (branch, expected) in [("a", false), ("aa", true), ("ab", false), ("aaa", false), ("abb", false)] {
            assert_eq!(accepts_chain(&replica, &[&build_anchor(&genesis, 2, branch)]), expected, "branch {branch}");
        }
        assert!(!accepts_chain(&replica, &[&FORGE.build_block(&genesis, 2, Vec::new())]));
        assert!(!accepts_chain(&replica, &[&build_closing(&genesis, 2)]));
        assert!(accepts_chain(&replica, &[&build_closing(&locked, 2)]));
        assert!(accepts_chain(&replica, &[&build_dispute(2, &["b"])]));
    }

    #[test]
    fn refuse_a_dispute_above_the_certified_checkpoint() {
        let (replica, _) = start_locked("a");
        let rival = build_anchor(&FORGE.get_genesis_block(), 2, "b");
        assert!(!accepts_chain(
            &replica,
            &[&rival, &build_item(&rival, 3, Item::Claims(create_claims(&["bb"]).into()))]
        ));
    }

    #[test]
    fn check_every_block_of_the_view() {
        let (replica, _) = start_locked("a");
        let empty = FORGE.build_block(&FORGE.get_genesis_block(), 2, Vec::new());
        assert!(!accepts_chain(&replica, &[&empty, &build_anchor(&empty, 2, "a")]));
    }

    #[test]
    fn vote_for_the_highest_block_that_passes() {
        let (mut replica, _) = start_locked("a");
        let stored = StoredState::Restored(replica.take_durable_state().unwrap());
        let mut replica = Replica::new(FORGE.create_config(NodeId(1)), stored, MissionTime::ZERO);
        let dispute = build_dispute(2, &["b"]);
        deliver_blocks(
            &mut replica,
            &[&dispute, &build_item(&dispute, 2, Item::Resolution(create_resolution(&["b"]).into()))],
        );
        deliver(&mut replica, Message::Summary(Arc::default()));
        assert!(has_voted(&replica, Phase::Prepare, &dispute));
    }

    #[test]
    fn ignore_lock_that_a_certified_rival_supersedes() {
        let (mut replica, _) = start_locked("aaa");
        let rival = build_anchor(&FORGE.get_genesis_block(), 1, "b");
        deliver_blocks(&mut replica, &[&rival]);
        assert!(!accepts_chain(&replica, &[&build_anchor(&rival, 2, "bb")]));
        deliver_certificate(&mut replica, Phase::Prepare, &rival);
        assert!(accepts_chain(&replica, &[&build_anchor(&rival, 2, "bb")]));
    }
}

mod claims {
    use super::*;

    #[test]
    fn accept_claims_only_in_the_first_block_after_a_view_change() {
        let genesis = FORGE.get_genesis_block();
        for (parent, rank) in [(&genesis, 1), (&FORGE.build_block(&genesis, 2, Vec::new()), 2)] {
            let items = [Item::Claims(create_claims(&["a"]).into())];
            let block = Block::build(&FORGE.fleet.context, parent.as_parent(), create_view(rank), items);
            assert_eq!(
                block.execute(&FORGE.fleet.context, parent.as_parent(), |_| false),
                Err(BlockError::UnexpectedClaims)
            );
        }
    }

    #[test]
    fn reject_claims_that_are_too_many_too_small_or_uncertified() {
        let state = build_anchor(&FORGE.get_genesis_block(), 1, "a").state;
        let minority = FORGE.fleet.sign_anchor(&create_branch("aa"), LOG, 0, 1..=4).certificate;
        let too_many = create_claims(&["aa", "ab", "ac", "ad", "ae"]);
        for claims in [too_many, create_claims(&[]), create_claims(&["b"]), Claims::new(LOG, [minority])] {
            assert!(state.clone().apply_claims(&FORGE.fleet.context, &claims).is_err(), "{claims:?}");
        }
        assert_eq!(state.clone().apply_claims(&FORGE.fleet.context, &create_claims(&["aa", "ab", "ac", "ad"])), Ok(()));
    }

    #[test]
    fn start_no_deadline_for_an_anchor_of_a_disputed_log() {
        let mut replica = FORGE.start_voter(StoredState::Provisioned);
        deliver(&mut replica, Message::Item(Item::Anchor(FORGE.anchor_branch(LOG, 0, "aa").into())));
        assert!(replica.get_oldest_due_time().is_some());
        deliver_blocks(&mut replica, &[&build_dispute(2, &["a", "b"])]);
        assert_eq!(replica.get_oldest_due_time(), None);
    }

    #[test]
    fn prove_no_disputed_log_by_witness_votes() {
        let (_, locked) = start_locked("a");
        let dispute = build_item(&locked, 2, Item::Claims(create_claims(&["aa"]).into()));
        let certificate = Some(FORGE.certify_block(Phase::Witness, &dispute, QUORUM));
        let head = CertifiedHeader { header: dispute.header, certificate };
        let proof = RootSnapshot { handovers: Vec::new(), head, state: dispute.state }.prove_record(LOG).unwrap();
        assert!(proof.verify_anchor(&FORGE.fleet.create_verifier()).is_err());
    }
}

mod resolution {
    use super::*;

    #[test]
    fn require_ranges_through_every_claim() {
        let mut state = build_dispute(2, &["a", "aaa"]).state;
        assert_eq!(state.apply_resolution(&create_resolution(&["aaa"])), Err(DisputeError::WrongClaims(LOG).into()));
        assert_eq!(state.apply_resolution(&create_resolution(&["a", "aaa"])), Ok(()));
        assert_eq!((state.get_log_size(LOG), state.chain.logs[&LOG].is_disputed()), (3, false));

        let anchors = vec![FORGE.anchor_branch(LOG, 0, "a"), FORGE.anchor_branch(LOG, 1, "bb")];
        let result = build_dispute(2, &["a", "bb"]).state.apply_resolution(&Resolution { log: LOG, anchors });
        assert!(matches!(result, Err(StateError::Merkle(_))), "{result:?}");
    }

    #[test]
    fn request_ranges_and_cover_the_lock_with_them() {
        let (mut replica, _) = start_locked("a");
        let dispute = build_dispute(2, &["a", "aaa"]);
        deliver_blocks(&mut replica, &[&dispute]);
        let resolution = replica.list_resolution_requests()[0].read_resolution(&create_branch("aaaa")).unwrap();
        replica.submit_resolution(MissionTime::ZERO, resolution);
        assert!(replica.list_resolution_requests().is_empty() && replica.get_oldest_due_time().is_some());
        assert!(accepts_chain(&replica, &[&build_item(&dispute, 2, replica.list_pending_items().remove(0))]));
    }

    #[test]
    fn derive_resolution_from_abandoned_blocks() {
        let (mut replica, locked) = start_locked("a");
        deliver_blocks(&mut replica, &[&build_anchor(&locked, 1, "aaa"), &build_dispute(2, &["aaa"])]);
        assert_eq!(replica.list_pending_items(), [Item::Resolution(create_resolution(&["aaa"]).into())]);
    }

    #[test]
    fn withhold_resolution_until_a_quorum_without_unknown_locks_has_reported() {
        let (mut replica, _) = start_locked("a");
        let dispute = build_dispute(2, &["a"]);
        deliver_blocks(&mut replica, &[&dispute]);
        deliver(
            &mut replica,
            sign_lock_report(2, 2, vec![CheckpointLock::Unknown { block: dispute.get_id(), log: LOG }]),
        );
        deliver(&mut replica, sign_lock_report(3, 2, Vec::new()));
        assert_eq!((replica.list_pending_items().len(), replica.get_oldest_due_time()), (0, None));
        deliver(&mut replica, sign_lock_report(4, 2, Vec::new()));
        assert_eq!(replica.list_pending_items().len(), 1);
    }

    #[test]
    fn report_in_a_dispute_although_a_faulty_satellite_shows_its_unknown_lock_only_to_others() {
        let (mut replica, locked) = start_locked("a");
        deliver_blocks(&mut replica, &[&build_item(&locked, 2, Item::Claims(create_claims(&["aa"]).into()))]);
        deliver(&mut replica, sign_lock_report(2, 2, Vec::new()));
        assert_eq!(find_reported_locks(&replica), Some(vec![create_lock(&locked)]));
    }
}

mod new_view {
    use super::*;

    /// Gives the proposer `messages` in view 1, and returns it with its first block of view 3.
    fn propose_after(messages: Vec<Message>) -> (Replica, Block) {
        let mut proposer = FORGE.start_node(NodeId(4), StoredState::Provisioned);
        messages.into_iter().for_each(|message| deliver(&mut proposer, message));
        deliver(&mut proposer, FORGE.certify_view(3, QUORUM));
        proposer.handle_timeout(MissionTime(Tuning::default().gather_delay_ms));
        let blocks = proposer.create_recovery_report().blocks;
        (proposer, blocks.iter().find(|signed| signed.block.view == create_view(3)).unwrap().block.clone())
    }

    #[test]
    fn report_locks_on_equivocation_refusal_or_omission() {
        let genesis = FORGE.get_genesis_block();
        for block in [build_anchor(&genesis, 1, "b"), build_anchor(&genesis, 2, "b"), build_dispute(2, &["b"])] {
            let (mut replica, locked) = start_locked("a");
            assert_eq!(find_reported_locks(&replica), None);
            deliver_blocks(&mut replica, &[&block]);
            assert_eq!(find_reported_locks(&replica), Some(vec![create_lock(&locked)]));
        }
    }

    #[test]
    fn relay_blocks_votes_and_reports_before_complaints() {
        let (mut replica, _) = start_locked("a");
        deliver_blocks(&mut replica, &[&build_anchor(&FORGE.get_genesis_block(), 1, "b")]);
        let complaint = Complaint { committee_epoch: 0, target: create_view(2), period: 0 };
        for signer in [2, 3] {
            deliver(&mut replica, Message::Complaints(FORGE.sign_complaints(complaint, &[signer])));
            let messages = list_messages(&replica);
            let earlier =
                messages.iter().take_while(|message| !matches!(message, Message::Complaints(_) | Message::View(_)));
            let reveals_lock =
                |message: &&Message| matches!(message, Message::Block(_) | Message::Votes(_) | Message::LockReport(_));
            assert_eq!(earlier.filter(reveals_lock).count(), 3, "{messages:?}");
        }
    }

    #[test]
    fn extend_the_highest_witness_voted_block_without_claims() {
        let genesis = FORGE.get_genesis_block();
        let voted = build_anchor(&genesis, 1, "a");
        let blocks = [voted.clone()].into_iter().chain(FORGE.build_chain(&genesis, 1, 2));
        let messages = blocks.map(|block| FORGE.sign_block(&block, None)).collect();
        let (proposer, block) = propose_after(messages);
        assert_eq!(block.parent_hash, voted.get_id().hash);
        assert!(!proposer.get_tip().state.chain.logs[&LOG].is_disputed());
    }

    #[test]
    fn extend_the_certified_block_and_claim_every_larger_lock() {
        let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
        let voted = build_anchor(&certified, 1, "aa");
        let superseded = build_anchor(&FORGE.get_genesis_block(), 1, "cccc");
        let (_, block) = propose_after(vec![
            FORGE.create_jump(&certified, &[1, 2, 3]),
            FORGE.sign_block(&voted, None),
            sign_lock_report(2, 1, vec![create_lock(&build_anchor(&certified, 1, "abb"))]),
            sign_lock_report(3, 1, vec![create_lock(&superseded)]),
        ]);
        assert_eq!(block.parent_hash, certified.get_id().hash);
        assert_eq!(block.items, [Item::Claims(create_claims(&["aa", "abb", "cccc"]).into())]);
    }

    #[test]
    fn abandon_a_committee_change_that_omits_a_lock() {
        let genesis = FORGE.get_genesis_block();
        let (_, block) = propose_after(vec![
            FORGE.sign_block(&build_item(&genesis, 1, create_committee_change()), None),
            sign_lock_report(2, 1, vec![create_lock(&build_anchor(&genesis, 1, "a"))]),
        ]);
        assert_eq!(block.items, [Item::Claims(create_claims(&["a"]).into())]);
    }

    #[test]
    fn resolve_an_inherited_dispute_only_after_the_first_block() {
        let (mut proposer, block) = propose_after(vec![
            FORGE.create_jump(&build_dispute(2, &["a"]), &[1, 2, 3]),
            Message::Item(Item::Resolution(create_resolution(&["a"]).into())),
        ]);
        assert_eq!(block.items, []);
        proposer.handle_timeout(MissionTime::from_seconds(60));
        assert_eq!(proposer.get_tip().state.get_log_size(LOG), 1);
    }

    #[test]
    fn complain_once_more_than_a_third_refuse_the_view() {
        let (mut replica, locked) = start_locked("a");
        deliver_blocks(&mut replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "bb")]);
        replica.handle_timeout(MissionTime::from_seconds(300));
        assert!(!replica.get_status().is_complaining);
        deliver(&mut replica, sign_lock_report(2, 2, vec![create_lock(&locked)]));
        replica.handle_timeout(MissionTime::from_seconds(600));
        assert!(replica.get_status().is_complaining);
    }
}

mod rejoin_and_committee {
    use super::*;

    #[test]
    fn hold_an_unknown_lock_after_a_rejoin_during_a_dispute() {
        let mut replica = FORGE.start_voter(StoredState::Lost);
        let request = Item::Rejoin(replica.create_recovery_report().rejoins.remove(0).into());
        let head = build_item(&build_dispute(2, &["a"]), 2, request);
        deliver(&mut replica, FORGE.create_jump(&head, QUORUM));
        assert!(accepts_chain(&replica, &[&FORGE.build_child(&head, 2, 1)]));
        assert!(!accepts_chain(&replica, &[&build_item(&head, 2, Item::Resolution(create_resolution(&["a"]).into()))]));
        deliver(&mut replica, FORGE.create_jump(&build_closing(&head, 2), QUORUM));
        assert_eq!(find_own_denial(&replica), None);
    }

    #[test]
    fn keep_a_committee_change_pending_until_the_disputed_log_closes() {
        let mut replica = FORGE.start_voter(StoredState::Provisioned);
        let dispute = build_dispute(2, &["a", "b"]);
        deliver(&mut replica, FORGE.create_jump(&dispute, QUORUM));
        assert!(replica.submit_item(MissionTime::ZERO, create_committee_change()));
        assert_eq!(replica.list_pending_items(), []);
        deliver_blocks(&mut replica, &[&build_closing(&dispute, 2)]);
        assert_eq!(replica.list_pending_items(), [create_committee_change()]);
    }

    #[test]
    fn keep_a_readmitted_base_against_reports_from_lost_disks() {
        let mut replica = FORGE.start_voter(StoredState::Lost);
        let shared = build_anchor(&FORGE.get_genesis_block(), 1, "a");
        let locked = build_anchor(&shared, 1, "aa");
        deliver_blocks(&mut replica, &[&shared, &build_anchor(&shared, 1, "aaa")]);
        let reports = [replica.create_recovery_report()];
        let plan = plan_readmission(&FORGE.fleet.create_verifier(), replica.get_snapshot(), &reports).unwrap();
        deliver(&mut replica, Message::Item(sign_actions(plan.create_actions())));
        deliver_blocks(&mut replica, &[&locked]);
        // The replica is satellite 1, which the readmission names.
        for reporter in [1, 2] {
            deliver(&mut replica, sign_lock_report(reporter, 1, vec![create_lock(&locked)]));
        }
        assert!(!accepts_chain(&replica, &[&FORGE.build_block(&locked, 2, Vec::new())]));
    }

    #[test]
    fn leave_a_readmitted_base_that_more_than_a_third_refuse() {
        let mut replica = FORGE.start_voter(StoredState::Lost);
        let shared = build_anchor(&FORGE.get_genesis_block(), 1, "a");
        let locked = build_anchor(&shared, 1, "aa");
        deliver_blocks(&mut replica, &[&shared, &build_anchor(&shared, 1, "aaa")]);
        let reports = [replica.create_recovery_report()];
        let plan = plan_readmission(&FORGE.fleet.create_verifier(), replica.get_snapshot(), &reports).unwrap();
        deliver(&mut replica, Message::Item(sign_actions(plan.create_actions())));
        deliver_blocks(&mut replica, &[&locked]);
        for (reporter, expected) in [(2, false), (3, true)] {
            deliver(&mut replica, sign_lock_report(reporter, 1, vec![create_lock(&locked)]));
            assert_eq!(accepts_chain(&replica, &[&FORGE.build_block(&locked, 2, Vec::new())]), expected);
        }
        assert!(!accepts_chain(&replica, &[&build_dispute(2, &["aa"])]));
    }

    #[test]
    fn adopt_reported_locks_on_readmission() {
        let (intact, _) = start_locked("a");
        let mut replica = FORGE.start_voter(StoredState::Lost);
        let reports = [
            replica.create_recovery_report(),
            RecoveryReport { blocks: Vec::new(), ..intact.create_recovery_report() },
        ];
        let plan = plan_readmission(&FORGE.fleet.create_verifier(), replica.get_snapshot(), &reports).unwrap();
        deliver(&mut replica, Message::Item(sign_actions(plan.create_actions())));
        assert!(!accepts_chain(&replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "b")]));
        assert!(accepts_chain(&replica, &[&build_dispute(2, &["a"])]));
    }
}

mod readmission {
    use super::*;

    /// Returns a wiped satellite that governance has readmitted from `reports`, and that has their blocks.
    fn start_readmitted(reports: &[RecoveryReport]) -> (Replica, ReadmissionPlan) {
        let mut replica = FORGE.start_voter(StoredState::Lost);
        let reports = [&[replica.create_recovery_report()], reports].concat();
        let plan = plan_readmission(&FORGE.fleet.create_verifier(), replica.get_snapshot(), &reports).unwrap();
        deliver(&mut replica, Message::Item(sign_actions(plan.create_actions())));
        deliver(&mut replica, FORGE.certify_target(plan.view, QUORUM));
        for report in reports {
            report.blocks.into_iter().for_each(|signed| deliver(&mut replica, Message::Block(signed)));
            if let Some(certificate) = report.prepare_certificate {
                deliver(&mut replica, Message::Certificate(certificate.into()));
            }
        }
        (replica, plan)
    }

    /// Returns the report of a gateway that has `blocks`, and a certificate of `phase` for the first.
    fn report_blocks(phase: Phase, blocks: &[&TestBlock]) -> RecoveryReport {
        let mut gateway = FORGE.start_node(get_log(1).center, StoredState::Lost);
        deliver_blocks(&mut gateway, blocks);
        deliver_certificate(&mut gateway, phase, blocks[0]);
        gateway.create_recovery_report()
    }

    #[test]
    fn keep_a_witnessed_anchor_despite_a_higher_rival() {
        let genesis = FORGE.get_genesis_block();
        let witnessed = build_anchor(&genesis, 1, "a");
        let change = build_item(&genesis, 2, create_committee_change());
        for rival in [build_anchor(&genesis, 2, "b"), build_closing(&genesis, 2), change] {
            let (replica, plan) = start_readmitted(&[report_blocks(Phase::Witness, &[&witnessed, &rival])]);
            assert!(!accepts_chain(&replica, &[&FORGE.build_block(&rival, 3, Vec::new())]));
            assert!(accepts_chain(&replica, &[&FORGE.build_block(&witnessed, 3, Vec::new())]));
            assert_eq!(plan.conflicting_blocks, [rival.get_id()]);
        }
    }

    #[test]
    fn ignore_a_witnessed_anchor_without_a_quorum() {
        let genesis = FORGE.get_genesis_block();
        let [unwitnessed, rival] = [build_anchor(&genesis, 1, "a"), build_anchor(&genesis, 2, "b")];
        let mut report = report_blocks(Phase::Witness, &[&unwitnessed, &rival]);
        Arc::make_mut(&mut report.witnessed_anchors[0].proof).head.certificate =
            Some(FORGE.certify_block(Phase::Witness, &unwitnessed, &[3, 4]));
        assert_eq!(start_readmitted(&[report]).1.base, rival.get_id());
    }

    #[test]
    fn adopt_a_lock_despite_a_report_with_many_larger_anchors() {
        let honest = RecoveryReport { blocks: Vec::new(), ..start_locked("a").0.create_recovery_report() };
        let branches = ["bb", "bbb", "bbbb", "bbbbb"];
        let faulty = RecoveryReport { locked_anchors: branches.map(certify_branch).into(), ..honest.clone() };
        let (replica, _) = start_readmitted(&[faulty, honest]);
        let dispute = build_dispute(2, &branches);
        let resolved = build_item(&dispute, 2, Item::Resolution(create_resolution(&branches).into()));
        assert!(accepts_chain(&replica, &[&dispute]) && !accepts_chain(&replica, &[&dispute, &resolved]));
    }

    #[test]
    fn extend_a_base_that_resolves_the_certified_dispute() {
        let dispute = build_dispute(2, &["a"]);
        let resolution = Item::Resolution(create_resolution(&["a"]).into());
        let resolved = build_item(&dispute, 2, resolution.clone());
        let (replica, _) = start_readmitted(&[report_blocks(Phase::Prepare, &[&dispute, &resolved])]);
        assert!(accepts_chain(&replica, &[&FORGE.build_block(&resolved, 3, Vec::new())]));

        let (replica, _) = start_readmitted(&[report_blocks(Phase::Prepare, &[&dispute])]);
        assert!(!accepts_chain(&replica, &[&build_item(&dispute, 3, resolution)]));
    }
}

mod closing {
    use super::*;

    fn sign_denial(signer: u16, exception: Option<&str>) -> SignedDenial {
        let denial = Denial { log: LOG, exception: exception.map(certify_branch) };
        let signature = FORGE.fleet.context.sign_ed25519(&*FORGE.create_signer(NodeId(signer)), &denial);
        SignedDenial { denial, signer: NodeId(signer), signature }
    }

    /// Returns the size that a gateway's ruling gives the log after the denials of the satellites from 1 on, and the
    /// answers of validators on the branches `aa`, `b` and `c`.
    fn compute_ruled_size(head: &TestBlock, exceptions: &[Option<&str>]) -> Option<u64> {
        let mut gateway = FORGE.start_node(get_log(1).center, StoredState::Lost);
        deliver(&mut gateway, FORGE.create_jump(head, QUORUM));
        for (signer, exception) in (1..).zip(exceptions) {
            deliver(&mut gateway, Message::Denial(sign_denial(signer, *exception).into()));
        }
        for request in gateway.list_resolution_requests() {
            let answers = ["aa", "b", "c"].map(|branch| request.read_resolution(&create_branch(branch)));
            answers.into_iter().flatten().for_each(|answer| gateway.submit_resolution(MissionTime::ZERO, answer));
        }
        let state = FORGE.build_block(head, 2, gateway.list_pending_items()).state;
        state.chain.logs[&LOG].is_tail_orphaned().then(|| state.get_log_size(LOG))
    }

    #[test]
    fn deny_only_after_the_closing_is_final() {
        let (mut replica, _) = start_locked("a");
        let dispute = build_dispute(2, &["a", "b"]);
        let closing = build_closing(&dispute, 2);
        assert!(closing.state.chain.logs[&LOG].is_tail_undecided());
        deliver_blocks(&mut replica, &[&dispute, &closing]);
        deliver_certificate(&mut replica, Phase::Prepare, &closing);
        assert_eq!(find_own_denial(&replica), None);
        deliver_certificate(&mut replica, Phase::Commit, &closing);
        assert_eq!(find_own_denial(&replica), Some(sign_denial(1, Some("a")).denial));
    }

    #[test]
    fn rule_once_a_quorum_denies_all_branches_but_one() {
        let head = build_closing(&build_dispute(2, &["aa", "b"]), 2);
        let cases: [(&[Option<&str>], Option<u64>); 7] = [
            (&[None, None], None),
            (&[None, None, None, Some("b")], Some(0)),
            (&[None, Some("a"), Some("aa")], Some(2)),
            (&[Some("aa"), Some("b"), Some("b"), None], Some(1)),
            (&[Some("aa"), Some("aa"), Some("b"), Some("b")], None),
            (&[None, None, Some("c")], None),
            (&[None, Some("c"), Some("c")], Some(1)),
        ];
        for (exceptions, expected) in cases {
            assert_eq!(compute_ruled_size(&head, exceptions), expected, "{exceptions:?}");
        }
    }

    #[test]
    fn reject_ruling_without_a_quorum_of_matching_denials() {
        let dispute = build_dispute(2, &["a", "b"]);
        let closing = build_closing(&dispute, 2);
        let is_applied = |block: &TestBlock, last_denial: Option<SignedDenial>| {
            let denials = [1, 2].map(|signer| sign_denial(signer, None)).into_iter().chain(last_denial).collect();
            let ruling = Ruling { log: LOG, anchors: Vec::new(), denials, committee: None };
            block.state.clone().apply_ruling(&FORGE.fleet.context, &ruling).is_ok()
        };
        let forged = SignedDenial { signer: NodeId(3), ..sign_denial(2, None) };
        for last_denial in [None, Some(sign_denial(2, None)), Some(sign_denial(3, Some("a"))), Some(forged)] {
            assert!(!is_applied(&closing, last_denial.clone()), "{last_denial:?}");
        }
        assert!(!is_applied(&dispute, Some(sign_denial(3, None))));
        assert!(is_applied(&closing, Some(sign_denial(3, None))));
    }

    #[test]
    fn vote_for_a_ruling_against_the_own_lock() {
        let (mut replica, _) = start_locked("a");
        let head = build_closing(&build_dispute(2, &["a", "b"]), 2);
        deliver(&mut replica, FORGE.create_jump(&head, QUORUM));
        QUORUM.iter().for_each(|&signer| deliver(&mut replica, Message::Denial(sign_denial(signer, None).into())));
        assert!(accepts_chain(&replica, &[&build_item(&head, 2, replica.list_pending_items().remove(0))]));
    }

    #[test]
    fn keep_locks_and_count_denials_of_the_former_committee() {
        let (mut replica, _) = start_locked("a");
        let dispute = build_dispute(2, &["a", "b"]);
        let closing = build_closing(&dispute, 2);
        let change = build_item(&closing, 2, create_committee_change());
        deliver_blocks(&mut replica, &[&dispute, &closing, &change]);
        deliver_certificate(&mut replica, Phase::Commit, &change);
        assert_eq!(find_own_denial(&replica), Some(sign_denial(1, Some("a")).denial));
        QUORUM.iter().for_each(|&signer| deliver(&mut replica, Message::Denial(sign_denial(signer, None).into())));
        let ruled = FORGE.extend_parent(replica.get_tip(), create_view(1), replica.list_pending_items());
        assert!(ruled.state.chain.logs[&LOG].is_tail_orphaned());
    }
}
