//! Rulings of 648 satellites, which can exceed a block.

use crate::forge::*;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

const LOG: LogId = TestFleet::LOG;
const SATELLITE_COUNT: u16 = 648;
const QUORUM_SIZE: u16 = 433;
/// Consecutive checkpoints are this far apart, so that each range has about 50 hashes.
const ENTRIES_PER_CHECKPOINT: u64 = 0x5_a5a5_a5a5_a5a7;

struct UndecidedTail {
    forge: Forge,
    /// The only branch that the endorsers have endorsed.
    view: FillerLog,
    head: RootSnapshot,
}

impl UndecidedTail {
    /// The committee changes after the closing, so each ruling carries the former committee.
    fn close_log() -> Self {
        let forge = Forge::new(&crate::network::create_spec(SATELLITE_COUNT, 6, LockRule::Unlock));
        let mut view = FillerLog::default();
        view.fill_to_size(ENTRIES_PER_CHECKPOINT * u64::from(SATELLITE_COUNT));
        let head = forge.fleet.close_disputed_log(&forge.genesis.create_snapshot(), &view, LOG);
        let change = forge.fleet.sign_governance(1, vec![GovernanceAction::DisableWitnessVotes {}]);
        let head =
            forge.fleet.finalize_block(&head, |state| state.apply_governance(&forge.fleet.context, &change).unwrap());
        assert_eq!(head.state.registry.committee.epoch, 1);
        Self { forge, view, head }
    }

    fn sign_denial(&self, signer: u16, checkpoint_number: u16) -> SignedDenial {
        let mut view = FillerLog::default();
        view.fill_to_size(ENTRIES_PER_CHECKPOINT * u64::from(checkpoint_number));
        let anchor = self.forge.fleet.sign_anchor(&view, LOG, 0, 1..=5);
        let endorsers = self.forge.genesis.registry.get_endorsers();
        let endorsement = self.forge.fleet.sign_endorsement(endorsers, *anchor.get_checkpoint());
        self.forge.sign_denial(signer, LOG, Some(EndorsedAnchor { anchor, endorsement }))
    }

    /// Returns the ruling of a gateway that has just started, and then received the head, `denials` and the endorsers' links.
    fn form_ruling(&self, denials: &[SignedDenial]) -> Arc<Ruling> {
        let mut gateway = self.forge.start_node(get_log(1).center, StoredState::Lost);
        deliver(&mut gateway, Message::Jump(self.head.create_update(None).into()));
        denials.iter().for_each(|signed| deliver(&mut gateway, Message::Denial(signed.clone().into())));
        for request in gateway.list_resolution_requests() {
            let answer = request.read_resolution(&self.view).unwrap();
            assert!(codec::get_encoded_size(&answer) < 256 * 1024);
            gateway.submit_resolution(MissionTime::ZERO, answer);
        }
        let Some(Item::Ruling(ruling)) = gateway.list_pending_items().pop() else { panic!("no ruling is pending") };
        let block = self.forge.extend_parent(gateway.get_tip(), create_view(1), vec![Item::Ruling(ruling.clone())]);
        assert_eq!(block.block.unwrap().items.len(), 1, "the ruling must fit in a block");
        ruling
    }

    fn finalize_ruling(&mut self, ruling: &Ruling) {
        let fleet = &self.forge.fleet;
        self.head = fleet.finalize_block(&self.head, |state| state.apply_ruling(&fleet.context, ruling).unwrap());
    }

    /// Returns the size of each block's ruling.
    fn decide_tail(&mut self, denials: &[SignedDenial]) -> Vec<usize> {
        let mut sizes = Vec::new();
        while self.head.state.chain.logs[&LOG].is_tail_undecided() {
            assert_eq!(self.head.state.get_log_size(LOG), 0, "a part makes nothing root-final");
            let ruling = self.form_ruling(denials);
            sizes.push(codec::get_encoded_size(&ruling));
            self.finalize_ruling(&ruling);
        }
        println!("bytes of each ruling: {sizes:?}");
        sizes
    }

    fn get_checkpoint_number(&self) -> u64 {
        self.head.state.get_log_size(LOG) / ENTRIES_PER_CHECKPOINT
    }
}

#[test]
fn aggregate_equal_denials_in_one_block() {
    let mut tail = UndecidedTail::close_log();
    let denials = Vec::from_iter((1..=QUORUM_SIZE).map(|signer| tail.sign_denial(signer, 1 + signer % 40)));
    assert_eq!(tail.decide_tail(&denials).len(), 1);
    assert_eq!(tail.get_checkpoint_number(), 40);
}

#[test]
fn span_blocks_if_every_denial_names_another_checkpoint() {
    let mut tail = UndecidedTail::close_log();
    let denials = Vec::from_iter((1..=QUORUM_SIZE).map(|signer| tail.sign_denial(signer, signer)));
    assert!((2..=10).contains(&tail.decide_tail(&denials).len()));
    assert_eq!(tail.get_checkpoint_number(), u64::from(QUORUM_SIZE));
}

#[test]
fn continue_from_the_part_of_a_byzantine_proposer() {
    let mut tail = UndecidedTail::close_log();
    let assemble_part = |tail: &UndecidedTail, signers: std::ops::RangeInclusive<u16>, checkpoint_number| {
        let denials = Vec::from_iter(signers.map(|signer| tail.sign_denial(signer, checkpoint_number)));
        let kept = denials[0].exception.clone().unwrap();
        let [current, former] = [&tail.head.state.registry, &tail.forge.genesis.registry]
            .map(|registry| codec::encode(&registry.committee));
        let ruling = tail.forge.assemble_ruling(&denials, std::slice::from_ref(&kept.anchor), Some(kept.clone()));
        Ruling { committee_difference: Some(Difference::compute(&current, &former)), ..ruling }
    };
    let count_denials = |tail: &UndecidedTail, ruling: Ruling| match tail
        .head
        .state
        .clone()
        .apply_ruling(&tail.forge.fleet.context, &ruling)
    {
        Err(StateError::Dispute(DisputeError::TooFewDenials { denial_count, .. })) => denial_count,
        result => panic!("the part must be too small, and has the result {result:?}"),
    };
    assert_eq!(count_denials(&tail, assemble_part(&tail, 642..=648, 600)), 7);
    tail.finalize_ruling(&assemble_part(&tail, 434..=648, 600));
    assert_eq!(count_denials(&tail, assemble_part(&tail, 434..=648, 600)), 215, "a denial counts once");
    assert_eq!(count_denials(&tail, assemble_part(&tail, 1..=218, 1)), 218, "the part omits the earlier checkpoint");

    let denials = Vec::from_iter((1..=QUORUM_SIZE).map(|signer| tail.sign_denial(signer, signer)));
    assert!(tail.decide_tail(&denials).len() > 1);
    assert_eq!(tail.get_checkpoint_number(), 600);
}
