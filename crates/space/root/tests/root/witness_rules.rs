//! The rules of witness votes, on satellite 1 of four. Satellite 4 proposes in every view.
//!
//! The modules have the names of the rules in `docs/protocol/root-protocol.md`.

mod checkpoint_lock;
mod claims;
mod closing;
mod new_view;
mod plain_closing;
mod prepare_vote;
mod readmission;
mod readmitted_rejoin;
mod rejoin_and_committee;
mod resolution;
mod ruling;
mod witness_vote;

use crate::{branch::*, forge::*};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::*;
use std::{
    cell::Cell,
    ops::Deref,
    sync::{Arc, LazyLock},
};

const QUORUM: &[u16] = &[2, 3, 4];
const LOG: LogId = TestFleet::LOG;
static FORGE: SelectedForge = SelectedForge;

thread_local! {
    static IS_PLAIN_MODE: Cell<bool> = const { Cell::new(false) };
}

/// A fleet with endorsers, unless the test holds a [`PlainMode`].
struct SelectedForge;

impl Deref for SelectedForge {
    type Target = Forge;

    fn deref(&self) -> &Forge {
        static ENDORSED: LazyLock<Forge> = LazyLock::new(|| Forge::create_small(LockRule::Unlock));
        static PLAIN: LazyLock<Forge> = LazyLock::new(|| {
            Forge::new(&FleetSpec { finality: FinalityMode::Witness, ..Forge::create_small_spec(LockRule::Unlock) })
        });
        if IS_PLAIN_MODE.get() { &PLAIN } else { &ENDORSED }
    }
}

struct PlainMode;

impl PlainMode {
    fn select_mode() -> Self {
        IS_PLAIN_MODE.set(true);
        Self
    }
}

impl Drop for PlainMode {
    fn drop(&mut self) {
        IS_PLAIN_MODE.set(false);
    }
}

/// The block also endorses the anchor.
fn build_anchor(parent: &TestBlock, rank: u16, branch: &str) -> TestBlock {
    let anchor = FORGE.anchor_branch(LOG, parent.state.get_log_size(LOG), branch);
    let block = FORGE.build_block(parent, rank, FORGE.endorse_anchor(&parent.state, anchor));
    assert_eq!(block.state.get_log_size(LOG), branch.len() as u64, "the anchor must apply");
    block
}

fn build_unendorsed_anchor(parent: &TestBlock, rank: u16, branch: &str) -> TestBlock {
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
        Message::Denial(signed) if signed.signer == NodeId(1) => Some(signed.get_denial()),
        _ => None,
    })
}

/// Returns the denial that names `branch`, or nothing if that is empty.
fn create_denial(branch: &str) -> Denial {
    Denial { log: LOG, exception: (!branch.is_empty()).then(|| compute_checkpoint(LOG, branch)) }
}

fn endorse_branch(branch: &str) -> Option<EndorsedAnchor> {
    (!branch.is_empty()).then(|| FORGE.endorse_branch(FORGE.genesis.registry.get_endorsers(), LOG, 0, branch))
}

/// The closing checkpoint is empty.
fn sign_denial(signer: u16, branch: &str) -> SignedDenial {
    FORGE.sign_denial(signer, LOG, endorse_branch(branch))
}
