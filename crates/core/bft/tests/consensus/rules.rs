//! One test per rule, on a single replica.

use std::time::Duration;

use orbital_bft::*;

use crate::scripted::*;
use crate::support::*;

fn create_config() -> Config {
    Config { pipeline_depth: 2, ..Config::new(INSTANCE, 4, 1) }
}

fn describe_vote(phase: Phase, view: u64, block: &Block<Entries>) -> Vote {
    Vote { phase, view, block: block.compute_id() }
}

/// Returns `length` blocks from genesis. Chains with different `first_entry` conflict.
fn create_chain(first_entry: u64, length: u64) -> Vec<Block<Entries>> {
    let first_block = create_block(get_genesis_id(), first_entry);
    let blocks = std::iter::successors(Some(first_block), |parent| Some(create_block(parent.compute_id(), 0)));
    blocks.take(length as usize).collect()
}

/// Returns a replica that has commit-voted for `block` in view 1.
fn lock_block(block: &Block<Entries>) -> ScriptedReplica {
    let mut scripted = ScriptedReplica::start_voting(create_config());
    scripted.deliver_certificate(LEADER, Phase::Prepare, 1, &[block]);
    scripted.sync_records();
    assert_eq!(scripted.take_votes(), [describe_vote(Phase::Commit, 1, block)]);
    scripted
}

#[test]
fn compute_quorum_sizes() {
    let compute_sizes = |member_count| {
        let config = Config::new(INSTANCE, member_count, 0);
        (config.get_fault_count(), config.get_quorum_size())
    };
    assert_eq!([1, 4, 6, 7, 24].map(compute_sizes), [(0, 1), (1, 3), (1, 4), (2, 5), (7, 16)]);
}

#[test]
fn reject_invalid_config() {
    let start =
        |config| Replica::<Entries>::new(Duration::ZERO, config, std::sync::Arc::new(TestKeys(0)), 0, [], 0).err();
    assert_eq!(start(Config::new(INSTANCE, 0, 0)), Some(ConfigError::MemberCount(0)));
    assert_eq!(start(Config::new(INSTANCE, 4, 4)), Some(ConfigError::OwnIndex { own_index: 4, member_count: 4 }));
    assert_eq!(start(Config { pipeline_depth: 0, ..create_config() }), Some(ConfigError::PipelineDepth(0)));
}

#[test]
fn reject_certificate_without_distinct_valid_quorum() {
    let vote = describe_vote(Phase::Commit, 1, &create_chain(1, 1)[0]);
    let is_valid = |config: &Config, signers: &[MemberIndex], signed_vote| {
        let signatures = signers.iter().map(|signer| (*signer, sign_vote(*signer, signed_vote))).collect();
        Certificate { vote, signatures }.verify_quorum(config, &TestKeys(0))
    };
    let config = create_config();
    assert!(is_valid(&config, &[0, 1, 3], vote));
    for signers in [&[0, 1][..], &[0, 1, 1], &[0, 1, 4], &[]] {
        assert!(!is_valid(&config, signers, vote), "signers {signers:?}");
    }
    assert!(!is_valid(&config, &[0, 1, 3], Vote { phase: Phase::Prepare, ..vote }));
    assert!(!is_valid(&Config { instance: [8; 32], ..config }, &[0, 1, 3], vote));
}

#[test]
fn count_neither_repeated_nor_invalid_votes() {
    let block = &create_chain(1, 1)[0];
    let vote = describe_vote(Phase::Commit, 1, block);
    let mut scripted = lock_block(block);
    scripted.deliver_message(0, create_vote(0, vote));
    scripted.deliver_message(0, create_vote(0, vote));
    scripted.deliver_message(2, create_vote(0, vote));
    scripted.deliver_message(9, create_vote(9, vote));
    scripted.sync_records();
    assert_eq!(scripted.replica.get_status().committed.height, 0);
    scripted.deliver_message(3, create_vote(3, vote));
    scripted.sync_records();
    assert_eq!(scripted.replica.get_status().committed, vote.block);
}

#[test]
fn vote_only_for_leader_of_current_view() {
    let block = &create_chain(1, 1)[0];
    let mut scripted = ScriptedReplica::start_voting(create_config());
    scripted.deliver_message(2, create_proposal(2, 1, block.clone()));
    scripted.deliver_message(LEADER, create_proposal(LEADER, 5, block.clone()));
    assert_eq!(scripted.take_votes(), []);
    scripted.deliver_proposal(block);
    assert_eq!(scripted.take_votes(), [describe_vote(Phase::Prepare, 1, block)]);
}

#[test]
fn vote_neither_for_invalid_block_nor_for_its_child() {
    let chain = create_chain(1, 2);
    let mut replica = ScriptedReplica::start_voting(create_config()).replica;
    for block in &chain {
        replica.handle_message(Duration::ZERO, LEADER, create_proposal(LEADER, 1, block.clone()));
    }
    replica.handle_validated(Duration::ZERO, chain[1].compute_id(), true);
    replica.handle_validated(Duration::ZERO, chain[0].compute_id(), false);
    let effects: Vec<_> = std::iter::from_fn(|| replica.poll_effect()).collect();
    assert!(
        matches!(&effects[..], [Effect::Validate { .. }, Effect::Validate { ancestors, .. }] if ancestors.len() == 1)
    );
}

#[test]
fn keep_votes_of_one_view_on_one_chain() {
    let chain = create_chain(1, 1);
    let rival_chain = create_chain(2, 2);
    let mut scripted = ScriptedReplica::start_voting(create_config());
    scripted.deliver_proposal(&rival_chain[0]);
    scripted.enter_view(5);
    scripted.take_votes();
    for block in [&chain[0], &rival_chain[0], &rival_chain[1]] {
        scripted.deliver_proposal(block);
    }
    assert_eq!(scripted.take_votes(), [describe_vote(Phase::Prepare, 5, &chain[0])]);
}

#[test]
fn vote_only_within_pipeline_depth() {
    let mut scripted = ScriptedReplica::start_voting(create_config());
    create_chain(1, 5).iter().for_each(|block| scripted.deliver_proposal(block));
    assert_eq!(scripted.take_votes().len(), 2);
}

#[test]
fn sync_lock_and_block_before_commit_vote() {
    let block = &create_chain(1, 1)[0];
    let mut scripted = ScriptedReplica::start_voting(create_config());
    scripted.deliver_certificate(LEADER, Phase::Prepare, 1, &[block]);
    assert_eq!(scripted.take_votes(), []);
    scripted.sync_records();
    assert_eq!(scripted.take_votes(), [describe_vote(Phase::Commit, 1, block)]);
    assert!(matches!(scripted.synced_records[..], [.., Record::Block(_), Record::Lock(_)]));
}

#[test]
fn sync_commit_record_before_commit_of_locked_block() {
    let block = &create_chain(1, 1)[0];
    let mut scripted = lock_block(block);
    scripted.deliver_certificate(2, Phase::Commit, 1, &[block]);
    assert_eq!(scripted.replica.get_status().committed.height, 0);
    scripted.sync_records();
    assert_eq!(scripted.replica.get_status().committed.height, 1);
    assert!(matches!(scripted.synced_records[..], [.., Record::Commit(_)]));
}

#[test]
fn sync_block_before_commit_effect() {
    let mut scripted = ScriptedReplica::start_voting(create_config());
    scripted.deliver_certificate(2, Phase::Commit, 1, &[&create_chain(1, 1)[0]]);
    let has_committed = |outputs: &[_]| outputs.iter().any(|effect| matches!(effect, Effect::Commit { .. }));
    assert!(!has_committed(&scripted.outputs));
    scripted.sync_records();
    assert!(has_committed(&scripted.outputs));
}

#[test]
fn refuse_block_that_conflicts_with_lock_even_after_restart() {
    let mut scripted = lock_block(&create_chain(1, 1)[0]);
    scripted.restart();
    scripted.enter_view(1);
    scripted.enter_view(5);
    assert_eq!(scripted.replica.get_status().mode, Mode::Voting);
    scripted.deliver_proposal(&create_chain(2, 1)[0]);
    assert_eq!(scripted.take_votes(), []);
}

#[test]
fn unlock_for_certificate_of_later_view() {
    let rival_block = &create_chain(2, 1)[0];
    let mut scripted = lock_block(&create_chain(1, 1)[0]);
    scripted.enter_view(9);
    scripted.deliver_certificate(LEADER, Phase::Prepare, 5, &[rival_block]);
    scripted.deliver_proposal(rival_block);
    scripted.sync_records();
    assert_eq!(scripted.take_votes(), [describe_vote(Phase::Prepare, 9, rival_block)]);
}

/// A certificate for the ancestor would outrank the locks that protect a block committed in an earlier view.
#[test]
fn refuse_ancestor_of_lock() {
    let chain = create_chain(1, 2);
    let mut scripted = ScriptedReplica::start_voting(create_config());
    scripted.enter_view(5);
    scripted.deliver_certificate(LEADER, Phase::Prepare, 5, &[&chain[0], &chain[1]]);
    scripted.deliver_proposal(&chain[0]);
    assert_eq!(scripted.take_votes(), []);
}

#[test]
fn propose_highest_reported_lock_whose_blocks_are_available() {
    let block = &create_chain(1, 1)[0];
    let withheld_block = &create_chain(2, 1)[0];
    let mut scripted = ScriptedReplica::start_voting(create_config());
    for (sender, view, locked_block) in [(0, 5, withheld_block), (2, 1, block), (3, 1, block)] {
        let lock = create_certificate(describe_vote(Phase::Prepare, view, locked_block));
        scripted.deliver_report(sender, Report { lock, ..scripted.create_report(6) });
    }
    scripted.deliver_certificate(2, Phase::Prepare, 1, &[block]);
    scripted.sync_records();
    scripted.replica.handle_timeout(scripted.replica.get_deadline().unwrap());
    scripted.deliver_reports(6);
    assert_eq!(scripted.take_votes(), [describe_vote(Phase::Prepare, 6, block)]);
}

#[test]
fn stay_in_recovery_until_quorum_echoes_nonce() {
    let mut scripted = ScriptedReplica::start(create_config(), 2, Vec::new());
    scripted.deliver_report(0, scripted.create_report(1));
    scripted.deliver_report(2, Report { recipient_nonce: Some(1), ..scripted.create_report(1) });
    assert_eq!(scripted.replica.get_status().mode, Mode::Recovering);
    scripted.deliver_report(2, scripted.create_report(1));
    assert_eq!(scripted.replica.get_status().mode, Mode::Observing);
}

#[test]
fn sign_no_vote_after_disk_loss_until_forgotten_heights_are_committed() {
    let chain = create_chain(1, 4);
    let committed = create_certificate(describe_vote(Phase::Commit, 1, &chain[0]));
    let mut scripted = ScriptedReplica::start(create_config(), 2, Vec::new());
    for sender in [0, 2] {
        scripted.deliver_report(sender, Report { committed: committed.clone(), ..scripted.create_report(1) });
    }
    assert_eq!(scripted.replica.get_status().mode, Mode::CatchingUp);
    for block in &chain[..3] {
        scripted.deliver_proposal(block);
        scripted.sync_records();
        assert_eq!(scripted.take_votes(), []);
        scripted.deliver_certificate(LEADER, Phase::Commit, 1, &[block]);
        scripted.sync_records();
    }
    scripted.deliver_proposal(&chain[3]);
    assert_eq!(scripted.take_votes().last(), Some(&describe_vote(Phase::Prepare, 1, &chain[3])));
}

#[test]
fn adopt_quorum_locks_in_later_view_after_disk_loss() {
    let block = &create_chain(1, 1)[0];
    let lock = create_certificate(describe_vote(Phase::Prepare, 1, block));
    let mut scripted = ScriptedReplica::start(create_config(), 2, Vec::new());
    scripted.enter_view(1);
    scripted.deliver_report(LEADER, scripted.create_report(5));
    scripted.deliver_report(2, Report { lock, ..scripted.create_report(5) });
    scripted.sync_records();
    scripted.deliver_proposal(&create_chain(2, 1)[0]);
    assert_eq!(scripted.replica.get_status().mode, Mode::Observing);
    scripted.deliver_certificate(2, Phase::Prepare, 1, &[block]);
    scripted.sync_records();
    assert_eq!(scripted.replica.get_status().mode, Mode::Voting);
    assert_eq!(scripted.take_votes(), []);
}

#[test]
fn catch_up_to_commit_that_the_chosen_peer_holds() {
    let chain = create_chain(1, 3);
    let certify_block = |index: usize| create_certificate(describe_vote(Phase::Commit, 1, &chain[index]));
    let mut scripted = ScriptedReplica::start_voting(create_config());
    scripted.deliver_report(3, Report { committed: certify_block(2), ..scripted.create_report(1) });
    scripted.replica.set_peer_connected(Duration::ZERO, 3, false);
    scripted.deliver_report(2, Report { committed: certify_block(1), pruned_height: 2, ..scripted.create_report(1) });
    assert_eq!(scripted.outputs.last(), Some(&Effect::CatchUp { certificate: certify_block(1), peer: 2 }));
}

#[test]
fn withdraw_complaint_only_after_minimum_duration() {
    let mut scripted = ScriptedReplica::start_voting(create_config());
    scripted.replica.set_peer_connected(Duration::ZERO, LEADER, false);
    scripted.replica.set_peer_connected(Duration::ZERO, LEADER, true);
    let mut is_complaining_at = |now| {
        scripted.replica.handle_timeout(now);
        let last_effect = std::iter::from_fn(|| scripted.replica.poll_effect()).last();
        matches!(last_effect, Some(Effect::Send { message: Message::Report(report), .. }) if report.complaint.is_some())
    };
    assert!(is_complaining_at(Duration::ZERO));
    assert!(!is_complaining_at(convert_ms(40)));
}

#[test]
fn limit_bytes_served_to_one_peer() {
    let block = Block { parent: get_genesis_id(), position: 1, payload: Entries(vec![0; 1 << 17]) };
    let mut scripted = lock_block(&block);
    let mut count_served_blocks = |sender| {
        (0..100)
            .for_each(|_| scripted.deliver_message(sender, Message::Fetch { committed_height: 0, include_lock: true }));
        scripted
            .outputs
            .drain(..)
            .filter(|effect| matches!(effect, Effect::Send { message: Message::Block(_), .. }))
            .count()
    };
    assert_eq!([2, 2, 3].map(&mut count_served_blocks), [4, 0, 4]);
}

#[test]
fn keep_bounded_state_under_flood() {
    struct ByteCounter(u64);
    impl std::hash::Hasher for ByteCounter {
        fn write(&mut self, bytes: &[u8]) {
            self.0 += bytes.len() as u64;
        }

        fn finish(&self) -> u64 {
            self.0
        }
    }
    let mut scripted = ScriptedReplica::start_voting(create_config());
    for entry in 0..20_000 {
        let height = if entry % 7 == 0 { u64::MAX } else { entry % 1_000 };
        let block = create_block(BlockId { height, ..get_genesis_id() }, entry);
        scripted.deliver_proposal(&block);
        scripted.deliver_message(LEADER, create_vote(LEADER, describe_vote(Phase::Commit, 1 + entry % 3, &block)));
        scripted.deliver_message(LEADER, Message::Block(block.into()));
    }
    let mut state_size = ByteCounter(0);
    std::hash::Hash::hash(&scripted.replica, &mut state_size);
    assert!(state_size.0 < 64 << 10, "the state has {} bytes", state_size.0);
}

#[test]
fn keep_every_replayed_commit_in_snapshot() {
    let chain = create_chain(1, 3 * BUFFERED_HEIGHT_COUNT);
    let list_records = |block: &Block<Entries>| {
        [
            Record::Block(block.clone().into()),
            Record::Commit(create_certificate(describe_vote(Phase::Commit, 1, block))),
        ]
    };
    let keys = std::sync::Arc::new(TestKeys(1));
    let records = chain.iter().flat_map(list_records);
    let interrupted = Replica::new(Duration::ZERO, create_config(), keys, 1, records, 0).unwrap();
    let restarted = ScriptedReplica::start(create_config(), 2, interrupted.create_snapshot());
    assert_eq!(restarted.replica.get_status().committed, chain.last().unwrap().compute_id());
}
