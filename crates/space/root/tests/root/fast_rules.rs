//! Each rule of the fast path, on one satellite or gateway of a fleet of 31 satellites and 6 gateways.

use crate::{HOUR_MS, forge::*, network::create_fast_spec};
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

const SECOND_TERM: View = View { term: 1, rank: 0 };

/// Lists `count` satellites other than the one under test.
fn list_signers(count: u16) -> Vec<u16> {
    (2..).take(count.into()).collect()
}

struct Fixture {
    forge: Forge,
    node: NodeId,
    replica: Replica,
    genesis: TestBlock,
}

impl Fixture {
    fn start(fast_quorum: FastQuorum, node: NodeId) -> Self {
        let forge = Forge::new(&FleetSpec { proposers: vec![NodeId(31)], ..create_fast_spec(31, 6, fast_quorum) });
        Self {
            replica: forge.start_node(node, StoredState::Provisioned),
            genesis: forge.get_genesis_block(),
            forge,
            node,
        }
    }

    fn start_satellite() -> Self {
        Self::start(FastQuorum::High, NodeId(1))
    }

    fn deliver_block(&mut self, parent: &TestBlock, view: View, items: Vec<Item>) -> TestBlock {
        let block = self.forge.extend_parent(parent.as_parent(), view, items);
        deliver(&mut self.replica, self.forge.sign_block(&block, None));
        block
    }

    /// Delivers a block of the replica's view. Siblings with different values of `center_index` differ.
    fn add_block(&mut self, parent: Option<&TestBlock>, center_index: u16) -> TestBlock {
        let (parent, log) = (parent.unwrap_or(&self.genesis).clone(), get_log(center_index));
        let size = parent.state.chain.logs[&log].get_size();
        self.deliver_block(&parent, self.replica.get_view(), vec![self.forge.create_anchor(log, size, size + 8)])
    }

    fn add_endorsed_block(&mut self, parent: Option<&TestBlock>, center_index: u16) -> TestBlock {
        let block = self.add_block(parent, center_index);
        deliver(&mut self.replica, self.forge.endorse_block(&block));
        block
    }

    fn add_endorsed_operation(&mut self, action: GovernanceAction) -> TestBlock {
        let item = Item::Governance(self.forge.fleet.sign_governance(0, vec![action]).into());
        let block = self.deliver_block(&self.genesis.clone(), View::default(), vec![item]);
        deliver(&mut self.replica, self.forge.endorse_block(&block));
        block
    }

    /// Returns an endorsed block and two endorsed children of it. The satellite is locked on the first child.
    fn add_equivocation(&mut self) -> [TestBlock; 3] {
        let parent = self.add_endorsed_block(None, 0);
        let [locked, rival] = [1, 2].map(|center_index| self.add_endorsed_block(Some(&parent), center_index));
        [parent, locked, rival]
    }

    fn certify_block(&mut self, phase: Phase, block: &TestBlock, signer_count: u16) {
        deliver(&mut self.replica, self.forge.create_certificate(phase, block, &list_signers(signer_count)));
    }

    fn enter_view(&mut self, view: View) {
        deliver(&mut self.replica, self.forge.certify_target(view, &list_signers(21)));
    }

    fn take_disk(&mut self) -> StoredState {
        codec::decode(&codec::encode(&StoredState::Restored(self.replica.take_durable_state().unwrap()))).unwrap()
    }

    fn restart_replica(&mut self, disk: StoredState) {
        let config = ReplicaConfig { entropy: [1; 32], ..self.forge.create_config(self.node) };
        self.replica = Replica::new(config, disk, MissionTime::ZERO);
        deliver(&mut self.replica, Message::Summary(Arc::default()));
    }

    fn find_vote(&self, phase: Phase) -> Option<BlockId> {
        self.replica.list_newest_votes(phase).find(|vote| vote.voter == self.node).map(|vote| vote.statement.block)
    }

    fn get_lock_height(&self) -> u64 {
        self.replica.get_status().fast_lock_height
    }

    fn list_denied_blocks(&self) -> Vec<BlockId> {
        let denials = self.replica.create_recovery_report().denials.into_iter();
        denials
            .filter(|denials| denials.signatures.iter().any(|entry| entry.0 == self.node))
            .map(|denials| denials.block)
            .collect()
    }

    /// Returns the block of the share that the gateway would send on the WAN.
    fn find_share(&self) -> Option<BlockId> {
        let mut replica = self.replica.clone();
        replica.open_session(MissionTime::ZERO, PEER, SessionKind::Wan);
        std::iter::from_fn(|| replica.poll_message(MissionTime::ZERO, PEER)).find_map(|message| match message {
            Message::EndorsementShare(share) => Some(share.block),
            _ => None,
        })
    }

    /// Delivers a block with the pending rejoin request of the node.
    fn add_nonce_block(&mut self, parent: &TestBlock) -> TestBlock {
        self.deliver_block(parent, self.replica.get_view(), self.replica.list_pending_items())
    }
}

#[test]
fn fast_vote_only_with_endorsement_of_every_gateway() {
    let mut fixture = Fixture::start_satellite();
    let block = fixture.add_block(None, 0);
    let (forge, context) = (fixture.forge.clone(), fixture.forge.fleet.context.clone());
    let shares = forge.sign_as_gateways(context.compute_message(&EndorsementStatement(block.get_id())));
    let proposal_shares = forge.sign_as_gateways(block.block.as_ref().unwrap().compute_message(&context));
    for invalid_shares in [&shares[1..], &shares[..5], &proposal_shares] {
        deliver(&mut fixture.replica, forge.aggregate_endorsement(&block, invalid_shares));
    }
    assert_eq!((fixture.find_vote(Phase::Fast), fixture.replica.get_status().invalid_message_count), (None, 3));
    deliver(&mut fixture.replica, forge.aggregate_endorsement(&block, &shares));
    assert_eq!(fixture.find_vote(Phase::Fast), Some(block.get_id()));
}

#[test]
fn finalize_with_28_fast_votes_and_not_with_prepare_votes() {
    let mut fixture = Fixture::start_satellite();
    let first = fixture.add_endorsed_block(None, 0);
    let second = fixture.add_endorsed_block(Some(&first), 0);
    deliver(&mut fixture.replica, Message::Votes(fixture.forge.sign_votes(Phase::Prepare, &second, &list_signers(30))));
    deliver(&mut fixture.replica, Message::Votes(fixture.forge.sign_votes(Phase::Fast, &second, &list_signers(26))));
    fixture.certify_block(Phase::Fast, &first, 27);
    assert_eq!(fixture.replica.get_final_height(), 0);
    deliver(&mut fixture.replica, Message::Votes(fixture.forge.sign_votes(Phase::Fast, &first, &[31])));
    assert_eq!(fixture.replica.get_final_height(), 1);
    assert_eq!(fixture.forge.fleet.create_verifier().verify_snapshot(fixture.replica.get_snapshot()), Ok(()));
}

#[test]
fn count_no_fast_vote_across_views() {
    let mut fixture = Fixture::start_satellite();
    let first = fixture.add_endorsed_block(None, 0);
    fixture.enter_view(SECOND_TERM);
    let second = fixture.add_endorsed_block(Some(&first), 0);
    deliver(&mut fixture.replica, Message::Votes(fixture.forge.sign_votes(Phase::Fast, &second, &list_signers(27))));
    assert_eq!(fixture.replica.get_final_height(), 0);
}

#[test]
fn fast_vote_in_later_view_only_after_certificate_of_that_view() {
    let mut fixture = Fixture::start_satellite();
    fixture.enter_view(SECOND_TERM);
    let first = fixture.add_endorsed_block(None, 0);
    let second = fixture.add_endorsed_block(Some(&first), 0);
    assert_eq!(fixture.find_vote(Phase::Fast), None);
    fixture.certify_block(Phase::Prepare, &first, 21);
    assert_eq!(fixture.find_vote(Phase::Fast), Some(second.get_id()));
}

#[test]
fn fast_vote_after_gateway_change_only_once_it_is_certified() {
    let mut fixture = Fixture::start_satellite();
    let keys = fixture.forge.create_signer(NodeId(1099)).get_node_keys();
    let block = fixture.add_endorsed_operation(GovernanceAction::SetGateway { center: PEER, keys });
    assert_eq!(fixture.find_vote(Phase::Fast), None);
    fixture.certify_block(Phase::Prepare, &block, 21);
    assert_eq!(fixture.find_vote(Phase::Fast), Some(block.get_id()));
}

#[test]
fn finalize_committee_change_only_in_two_phases() {
    let mut fixture = Fixture::start_satellite();
    let block = fixture.add_endorsed_operation(GovernanceAction::RetireSatellite { id: NodeId(5) });
    fixture.certify_block(Phase::Prepare, &block, 21);
    assert_eq!([Phase::Commit, Phase::Fast].map(|phase| fixture.find_vote(phase)), [Some(block.get_id()), None]);
    let certificate = Some(fixture.forge.certify_block(Phase::Fast, &block, &list_signers(30)));
    let result =
        fixture.forge.fleet.create_verifier().verify_head(&CertifiedHeader { header: block.header, certificate });
    assert_eq!(result, Err(CertificateError::Malformed("a change of the committee needs a commit certificate")));
}

#[test]
fn cast_no_fast_vote_while_complaining() {
    let mut fixture = Fixture::start_satellite();
    let [_, locked, _] = fixture.add_equivocation();
    let child = fixture.add_endorsed_block(Some(&locked), 0);
    assert!(fixture.replica.get_status().is_complaining);
    assert_eq!(
        [Phase::Prepare, Phase::Fast].map(|phase| fixture.find_vote(phase)),
        [Some(child.get_id()), Some(locked.get_id())]
    );
}

#[test]
fn keep_fast_lock_across_restart_until_conflicting_certificate() {
    let mut fixture = Fixture::start_satellite();
    let parent = fixture.add_block(None, 0);
    fixture.add_endorsed_block(Some(&parent), 1);
    let disk = fixture.take_disk();
    fixture.restart_replica(disk);
    fixture.enter_view(create_view(1));
    let rival = fixture.add_block(Some(&parent), 2);
    fixture.certify_block(Phase::Prepare, &parent, 21);
    assert_ne!(fixture.find_vote(Phase::Prepare), Some(rival.get_id()));
    fixture.certify_block(Phase::Prepare, &rival, 21);
    assert_eq!((fixture.find_vote(Phase::Prepare), fixture.get_lock_height()), (Some(rival.get_id()), 1));
}

#[test]
fn keep_fast_lock_through_eviction() {
    let mut fixture = Fixture::start_satellite();
    let locked = fixture.add_endorsed_block(None, 0);
    // Five higher branches with fast votes displace the locked one from the branches that the satellite relays.
    for center_index in 1..6 {
        let parent = fixture.add_block(None, center_index);
        let leaf = fixture.add_endorsed_block(Some(&parent), 0);
        deliver(
            &mut fixture.replica,
            Message::Votes(fixture.forge.sign_votes(Phase::Fast, &leaf, &[center_index + 1])),
        );
    }
    fixture.enter_view(create_view(1));
    for size in 1..700 {
        fixture.deliver_block(
            &fixture.genesis.clone(),
            create_view(1),
            vec![fixture.forge.create_anchor(get_log(0), 0, size)],
        );
    }
    assert!(fixture.replica.get_status().block_count < 600);
    assert_eq!((fixture.find_vote(Phase::Prepare), fixture.get_lock_height()), (Some(locked.get_id()), 1));
}

#[test]
fn extend_highest_endorsed_block_that_can_have_fast_votes() {
    let mut fixture = Fixture::start(FastQuorum::High, NodeId(1002));
    let keys = fixture.forge.create_signer(NodeId(1099)).get_node_keys();
    let change = fixture.add_endorsed_operation(GovernanceAction::SetGateway { center: PEER, keys });
    // The new set of gateways endorses a higher block, but the change is not certified.
    let (forge, context) = (&fixture.forge, &fixture.forge.fleet.context);
    let sign_message = |message| {
        let mut shares = forge.sign_as_gateways(message);
        shares[0].1 = forge.create_signer(NodeId(1099)).sign_bls(&message);
        shares
    };
    let higher = forge.build_child(&change, 0, 0);
    let block = higher.block.clone().unwrap();
    let shares = sign_message(block.compute_message(context));
    let authorization = Authorization::aggregate(context, &change.state.registry, &shares).unwrap();
    deliver(&mut fixture.replica, Message::Block(Arc::new(SignedBlock { block, authorization })));
    let shares = sign_message(context.compute_message(&EndorsementStatement(higher.get_id())));
    deliver(&mut fixture.replica, fixture.forge.aggregate_endorsement(&higher, &shares));
    let expected = fixture.add_endorsed_block(None, 1);
    fixture.enter_view(create_view(1));
    assert_eq!(
        (fixture.replica.get_tip().id, fixture.replica.get_status().invalid_message_count),
        (expected.get_id(), 0)
    );
}

#[test]
fn relay_endorsement_of_fast_lock_below_higher_endorsement() {
    let mut fixture = Fixture::start_satellite();
    let locked = fixture.add_endorsed_block(None, 0);
    fixture.enter_view(SECOND_TERM);
    fixture.add_endorsed_block(Some(&locked), 0);
    assert!(list_messages(&fixture.replica).contains(&fixture.forge.endorse_block(&locked)));
}

#[test]
fn complain_earlier_if_view_misses_fast_lock() {
    let find_complaint_hour = |is_locked: bool| {
        let mut fixture = Fixture::start_satellite();
        let block = fixture.add_block(None, 0);
        if is_locked {
            deliver(&mut fixture.replica, fixture.forge.endorse_block(&block));
        }
        fixture.enter_view(SECOND_TERM);
        let items = [0, 1].map(|center_index| fixture.forge.create_anchor(get_log(center_index), 0, 8));
        fixture.deliver_block(&fixture.genesis.clone(), SECOND_TERM, items.into());
        let Fixture { forge, mut replica, .. } = fixture;
        for hour in 1..300 {
            let time = MissionTime(hour * HOUR_MS);
            replica.handle_message(time, PEER, forge.sign_sequencer_heartbeat(time));
            if replica.get_status().is_complaining {
                return hour;
            }
        }
        panic!("the satellite never complained");
    };
    // Without a plan both voting phases count as 48 hours, and the failed view adds one repetition.
    assert_eq!([true, false].map(|is_locked| find_complaint_hour(is_locked) / 48), [4, 6]);
}

#[test]
fn deny_only_rival_and_only_after_leaving_view() {
    let mut fixture = Fixture::start_satellite();
    let [_, _, rival] = fixture.add_equivocation();
    assert_eq!(fixture.list_denied_blocks(), []);
    fixture.enter_view(create_view(1));
    assert_eq!((fixture.list_denied_blocks(), fixture.get_lock_height()), (vec![rival.get_id()], 2));
}

#[test]
fn release_fast_lock_to_parent_with_14_denials() {
    let mut fixture = Fixture::start_satellite();
    let [_, locked, rival] = fixture.add_equivocation();
    fixture.enter_view(create_view(1));
    deliver(&mut fixture.replica, fixture.forge.deny_block(&locked, &list_signers(13)));
    deliver(&mut fixture.replica, fixture.forge.release_block(&locked, &list_signers(13)));
    assert_eq!(fixture.get_lock_height(), 2);
    deliver(&mut fixture.replica, fixture.forge.deny_block(&locked, &[31]));
    let disk = fixture.take_disk();
    fixture.restart_replica(disk);
    assert_eq!((fixture.get_lock_height(), fixture.replica.get_tip().id), (1, rival.get_id()));
}

#[test]
fn apply_emergency_release_only_below_default_quorum_and_with_11_denials() {
    for (fast_quorum, expected_height) in [(FastQuorum::High, 2), (FastQuorum::Medium, 1), (FastQuorum::Low, 1)] {
        let mut fixture = Fixture::start(fast_quorum, NodeId(1));
        let [parent, locked, _] = fixture.add_equivocation();
        fixture.enter_view(create_view(1));
        // The parent has no endorsed rival, so it stays locked.
        for block in [&parent, &locked] {
            let actions = vec![GovernanceAction::ReleaseFastLock { block: block.get_id() }];
            let signed = fixture.forge.fleet.sign_queued_governance(0, 0, actions);
            deliver(&mut fixture.replica, Message::Item(Item::Governance(signed.into())));
        }
        deliver(&mut fixture.replica, fixture.forge.deny_block(&parent, &list_signers(11)));
        deliver(&mut fixture.replica, fixture.forge.deny_block(&locked, &list_signers(10)));
        assert_eq!(fixture.get_lock_height(), 2);
        deliver(&mut fixture.replica, fixture.forge.deny_block(&locked, &[31]));
        assert_eq!(fixture.get_lock_height(), expected_height, "{fast_quorum}");
    }
}

#[test]
fn detect_rollback_from_fast_vote_or_denial() {
    let mut fixture = Fixture::start_satellite();
    let block = fixture.add_block(None, 0);
    let (disk, forge, all_signers) = (fixture.take_disk(), fixture.forge.clone(), Vec::from_iter(1..=31));
    for message in [
        Message::Votes(forge.sign_votes(Phase::Fast, &block, &[1])),
        forge.create_certificate(Phase::Fast, &block, &all_signers),
        forge.deny_block(&block, &[1]),
        forge.release_block(&block, &all_signers),
    ] {
        fixture.restart_replica(disk.clone());
        assert_eq!(fixture.replica.get_standing(), Standing::Voting);
        deliver(&mut fixture.replica, message.clone());
        assert_eq!(fixture.replica.get_standing(), Standing::Rejoining, "{message:?}");
    }
}

#[test]
fn sign_no_denial_while_rejoining() {
    let mut fixture = Fixture::start_satellite();
    fixture.restart_replica(StoredState::Lost);
    fixture.add_equivocation();
    fixture.enter_view(create_view(1));
    assert_eq!((fixture.list_denied_blocks(), fixture.find_vote(Phase::Fast)), (Vec::new(), None));
}

#[test]
fn lock_readmitted_satellite_on_highest_endorsed_block() {
    let mut fixture = Fixture::start_satellite();
    fixture.restart_replica(StoredState::Lost);
    fixture.add_endorsed_block(None, 0);
    let (fleet, reports) = (&fixture.forge.fleet, [fixture.replica.create_recovery_report()]);
    let readmission = plan_readmission(&fleet.context, fixture.replica.get_snapshot(), &reports).unwrap();
    // A higher base would protect the block without the lock.
    let readmission = ReadmissionPlan { base: readmission.certified, ..readmission };
    let signed = fleet.sign_queued_governance(0, 0, readmission.create_actions());
    deliver(&mut fixture.replica, Message::Item(Item::Governance(signed.into())));
    fixture.enter_view(create_view(1));
    fixture.add_block(None, 1);
    assert_eq!((fixture.replica.get_standing(), fixture.find_vote(Phase::Prepare)), (Standing::Readmitted, None));
}

#[test]
fn endorse_one_chain_per_view() {
    let mut fixture = Fixture::start(FastQuorum::High, NodeId(1002));
    let base = fixture.add_nonce_block(&fixture.genesis.clone());
    fixture.certify_block(Phase::Prepare, &base, 21);
    let endorsed = fixture.add_block(Some(&base), 0);
    let rival = fixture.add_block(Some(&base), 1);
    let higher_rival = fixture.add_block(Some(&rival), 1);
    assert_eq!((fixture.replica.get_tip().id, fixture.find_share()), (higher_rival.get_id(), Some(endorsed.get_id())));
    fixture.certify_block(Phase::Commit, &rival, 21);
    assert_eq!(fixture.find_share(), Some(higher_rival.get_id()));
}

#[test]
fn endorse_after_start_only_above_certified_nonce() {
    let mut fixture = Fixture::start(FastQuorum::High, NodeId(1002));
    let mut parent = fixture.genesis.clone();
    for _ in 0..2 {
        let nonce_block = fixture.add_nonce_block(&parent);
        parent = fixture.add_block(Some(&nonce_block), 0);
        assert_eq!(fixture.find_share(), None);
        fixture.certify_block(Phase::Prepare, &nonce_block, 21);
        assert_eq!(fixture.find_share(), Some(parent.get_id()));
        fixture.certify_block(Phase::Commit, &parent, 21);
        let disk = fixture.take_disk();
        fixture.restart_replica(disk);
    }
}
