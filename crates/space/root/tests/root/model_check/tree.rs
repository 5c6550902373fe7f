//! The blocks of one shape, and the messages that the adversary can sign about them.

use super::{
    log_change::FORKED_CENTER_INDEX,
    shape::{BlockKind, BlockSpec, Shape},
};
use crate::forge::*;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

/// One automaton with these keys stands for each satellite that keeps its disk.
pub const INTACT_SATELLITE: NodeId = NodeId(1);
pub const WIPED_SATELLITE: NodeId = NodeId(2);
/// A committee change gives this satellite the keys of [`NEXT_KEY_OWNER`].
const REKEYED_SATELLITE: NodeId = NodeId(4);
const NEXT_KEY_OWNER: NodeId = NodeId(99);
pub const SATELLITE_COUNT: usize = 4;
pub const QUORUM_SIZE: usize = 3;

/// Each rank belongs to another gateway.
pub fn create_forge(spec: &FleetSpec) -> Forge {
    let proposers = (0..spec.center_count).map(|index| get_log(index).center).collect();
    Forge::new(&FleetSpec { proposers, ..spec.clone() })
}

/// Lists the keys under which `receiver` is shown the signatures of others. Its own is not among them, so it never
/// detects a lost vote.
pub fn list_other_satellites(receiver: NodeId) -> impl Iterator<Item = NodeId> {
    (1..=4).map(NodeId).filter(move |&satellite| satellite != receiver)
}

pub fn create_closing(forge: &Forge) -> Item {
    let action = GovernanceAction::CloseEpoch { log: get_log(FORKED_CENTER_INDEX) };
    Item::Governance(forge.fleet.sign_queued_governance(0, 1, vec![action]).into())
}

pub struct ModelTree<'a> {
    pub forge: &'a Forge,
    pub shape: Shape,
    pub blocks: Vec<TestBlock>,
}

impl<'a> ModelTree<'a> {
    /// Returns `None` if a block of `shape` is invalid, or if two are equal, as empty siblings of one view are.
    pub fn build(forge: &'a Forge, shape: Shape) -> Option<Self> {
        let mut tree = Self { forge, shape, blocks: vec![forge.get_genesis_block()] };
        for (spec, index) in tree.shape.0.iter().zip(0..) {
            let block = tree.build_block(spec, index)?;
            if tree.blocks.iter().any(|known| known.get_id() == block.get_id()) {
                return None;
            }
            tree.blocks.push(block);
        }
        Some(tree)
    }

    pub fn build_block(&self, spec: &BlockSpec, index: u16) -> Option<TestBlock> {
        let parent = &self.blocks[spec.parent];
        let head = CertifiedHeader { header: parent.header.clone(), certificate: None };
        let base = RootSnapshot::new(Vec::new(), head, parent.state.clone());
        let parent = if spec.kind == BlockKind::EpochStart { Parent::from_snapshot(&base) } else { parent.as_parent() };
        let view = create_view(spec.view_number);
        if !self.has_witness_votes() {
            let mut items = vec![self.forge.create_anchor(get_log(index), 0, 8)];
            items.extend(self.create_item(spec.kind));
            return Some(self.forge.extend_parent(parent, view, items));
        }
        let context = &self.forge.fleet.context;
        let apply_items = |items: &[Item]| {
            let block = Block::build(context, parent, view, items.to_vec());
            let (header, state) = block.execute(context, parent, |_| true).ok()?;
            (block.items.len() == items.len()).then_some(TestBlock { block: Some(block), header, state })
        };
        let mut items = Vec::new();
        for (change, log) in spec.changes.into_iter().zip((0..).map(get_log)) {
            for log_item in change {
                let state = apply_items(&items)?.state;
                items.extend(log_item.create_items(self.forge, log, &state)?);
            }
        }
        items.extend(self.create_item(spec.kind));
        if items.is_empty() && view == parent.id.view { None } else { apply_items(&items) }
    }

    pub fn has_witness_votes(&self) -> bool {
        self.forge.genesis.registry.committee.has_witness_votes()
    }

    pub fn has_endorsers(&self) -> bool {
        self.forge.genesis.registry.committee.has_endorsers()
    }

    /// Returns whether a block closes the forked log during a dispute, below an endorsed checkpoint of another block.
    pub fn has_contested_tail(&self) -> bool {
        let states = || self.blocks.iter().map(|block| &block.state.chain.logs[&get_log(FORKED_CENTER_INDEX)]);
        let mut closed_states = states().filter(|state| state.is_tail_undecided());
        closed_states.any(|closed| states().any(|state| state.is_endorsed && state.get_size() > closed.get_size()))
    }

    /// Returns the committee in which the forked log of `state` was disputed.
    pub fn find_denying_committee<'s>(&'s self, state: &'s RootState) -> &'s Hashed<Committee> {
        let current = &state.registry.committee;
        let committee_hash = state.chain.logs[&get_log(FORKED_CENTER_INDEX)].dispute.get_committee_hash();
        if committee_hash == Some(current.get_hash()) { current } else { &self.forge.genesis.registry.committee }
    }

    pub fn find_block(&self, id: BlockId) -> usize {
        self.blocks.iter().position(|block| block.get_id() == id).unwrap()
    }

    /// Returns the last block up to `block` that joins the chain. The empty ones after a committee change do not.
    pub fn find_chain_block(&self, block: usize) -> usize {
        let joins_chain = |block: &usize| self.blocks[*block].header.height == self.blocks[*block].state.get_height();
        self.shape.list_ancestry(block).find(joins_chain).unwrap()
    }

    pub fn sign_statement(&self, epoch: u32, satellite: NodeId, statement: &impl codec::Statement) -> BlsSignature {
        self.forge.fleet.context.sign_bls(&*self.create_signer(epoch, satellite), statement)
    }

    pub fn sign_ed25519(&self, epoch: u32, satellite: NodeId, statement: &impl codec::Statement) -> Ed25519Signature {
        self.forge.fleet.context.sign_ed25519(&*self.create_signer(epoch, satellite), statement)
    }

    pub fn sign_lock_report(
        &self,
        committee_epoch: u32,
        signer: NodeId,
        view: View,
        locks: Vec<CheckpointLock>,
    ) -> Message {
        let report = LockReport { committee_epoch, version: ReportVersion { view, has_equivocation: false }, locks };
        let signature = self.sign_ed25519(committee_epoch, signer, &report);
        Message::LockReport(Arc::new(SignedLockReport { report, signer, signature }))
    }

    fn create_signer(&self, epoch: u32, satellite: NodeId) -> Arc<dyn Signer> {
        self.forge.create_signer(if epoch > 0 && satellite == REKEYED_SATELLITE { NEXT_KEY_OWNER } else { satellite })
    }

    /// Proves that the proposer of `block` has signed a rival outside the tree.
    pub fn prove_equivocation(&self, block: usize) -> Message {
        let mut rival = self.blocks[block].clone();
        rival.block.as_mut().unwrap().content_hash = Hash::default();
        let blocks = [&self.blocks[block], &rival].map(|block| match self.forge.sign_block(block, None) {
            Message::Block(signed) => (signed.block.compute_id(), signed.authorization.clone()),
            message => unreachable!("{message:?} is no block"),
        });
        Message::Equivocation(Arc::new(Equivocation { blocks }))
    }

    pub fn certify_view(&self, committee_epoch: u32, target: View) -> Message {
        let complaint = Complaint { committee_epoch, target, period: 0 };
        let sign_complaint = |signer| (signer, self.sign_statement(committee_epoch, signer, &complaint));
        let signatures = list_other_satellites(INTACT_SATELLITE).map(sign_complaint).collect();
        let context = &self.forge.fleet.context;
        let committee = &self.forge.genesis.registry.committee;
        Message::View(Arc::new(ViewCertificate::aggregate(context, committee, complaint, &signatures).unwrap()))
    }

    pub fn certify_block(
        &self,
        phase: Phase,
        block: usize,
        receiver: NodeId,
        signer_count: usize,
    ) -> QuorumCertificate {
        self.replace_signers(&self.forge.certify_block(phase, &self.blocks[block], &[1]), receiver, signer_count)
    }

    /// Returns `certificate` with the votes of `signer_count` satellites, which include `receiver` only if they are all.
    pub fn replace_signers(
        &self,
        certificate: &QuorumCertificate,
        receiver: NodeId,
        signer_count: usize,
    ) -> QuorumCertificate {
        let statement = VoteStatement { phase: certificate.phase, block: certificate.compute_block_id() };
        let voters = || list_other_satellites(receiver).chain([receiver]).take(signer_count);
        let signatures: Vec<_> =
            voters().map(|voter| self.sign_statement(certificate.committee_epoch, voter, &statement)).collect();
        let signers = Bitmap::from_indexes(SATELLITE_COUNT, voters().map(|voter| usize::from(voter.0) - 1));
        QuorumCertificate {
            descendants: Vec::new(),
            groups: vec![SignerGroup { offset: 0, signers }],
            signature: self.forge.fleet.context.scheme.aggregate_bls(&signatures).unwrap(),
            ..certificate.clone()
        }
    }

    pub fn certify_header(&self, phase: Phase, block: usize, receiver: NodeId, signer_count: usize) -> CertifiedHeader {
        let certificate = Some(self.certify_block(phase, block, receiver, signer_count));
        CertifiedHeader { header: self.blocks[block].header.clone(), certificate }
    }

    /// An honest vote for a `block` of the new epoch implies that the committee change is final.
    pub fn create_handover(&self, block: usize) -> Handover {
        let mut ancestry = self.shape.list_ancestry(block);
        let change = ancestry.find(|&block| self.blocks[block].header.committee_epoch == 0).unwrap();
        let head = self.certify_header(Phase::Commit, change, INTACT_SATELLITE, QUORUM_SIZE);
        Handover { head, committee: NextCommittee::Whole(self.blocks[block].state.registry.committee.clone()) }
    }

    pub fn create_jump(&self, phase: Phase, block: usize, receiver: NodeId, signer_count: usize) -> Message {
        let head = self.certify_header(phase, block, receiver, signer_count);
        let RootState { registry, chain } = self.blocks[block].state.clone();
        let handovers = match (head.header.committee_epoch, registry.committee.epoch) {
            (_, 0) => Vec::new(),
            (0, _) => {
                vec![Handover { head: head.clone(), committee: NextCommittee::Whole(registry.committee.clone()) }]
            }
            _ => vec![self.create_handover(block)],
        };
        Message::Jump(Arc::new(RootUpdate { head, chain, registry: RegistryUpdate::Whole(registry, handovers) }))
    }

    fn create_item(&self, kind: BlockKind) -> Option<Item> {
        match kind {
            BlockKind::Plain | BlockKind::EpochStart => None,
            BlockKind::Closing => Some(create_closing(self.forge)),
            BlockKind::Rejoin => Some(self.create_rejoin_request(self.forge.create_config(WIPED_SATELLITE).entropy)),
            BlockKind::EarlierRejoin => Some(self.create_rejoin_request([1; 32])),
            BlockKind::CommitteeChange => {
                let keys = self.forge.create_signer(NEXT_KEY_OWNER).get_node_keys();
                let action = GovernanceAction::SetSatellite { id: REKEYED_SATELLITE, keys };
                let signed = self.forge.fleet.sign_queued_governance(0, 0, vec![action]);
                let committee = &self.forge.genesis.registry.committee;
                let next_signers = [(REKEYED_SATELLITE, self.forge.create_signer(NEXT_KEY_OWNER))];
                let readiness = self.forge.fleet.confirm_operation(committee, &signed.operation, 1..=3, &next_signers);
                Some(Item::ConfirmedGovernance(signed.into(), readiness.into()))
            }
        }
    }

    /// Signs the request itself if the replica does not, so that the search still runs against such a defect.
    fn create_rejoin_request(&self, entropy: [u8; 32]) -> Item {
        let config = ReplicaConfig { entropy, ..self.forge.create_config(WIPED_SATELLITE) };
        Replica::new(config, StoredState::Lost, MissionTime::ZERO).list_pending_items().pop().unwrap_or_else(|| {
            let request =
                RejoinRequest { satellite: WIPED_SATELLITE, previous_incarnation: 0, nonce: [entropy[0]; 16] };
            let signature =
                self.forge.fleet.context.sign_ed25519(&*self.forge.create_signer(WIPED_SATELLITE), &request);
            Item::Rejoin(Arc::new(SignedRejoin { request, signature }))
        })
    }
}
