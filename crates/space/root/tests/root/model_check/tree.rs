//! The blocks of one shape, and the messages that the adversary can sign about them.

use super::shape::{BlockKind, Shape};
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

pub struct ModelTree<'a> {
    pub forge: &'a Forge,
    pub shape: Shape,
    pub blocks: Vec<TestBlock>,
}

impl<'a> ModelTree<'a> {
    /// Returns `None` if two blocks of `shape` are equal, as empty siblings of one view are.
    pub fn build(forge: &'a Forge, shape: Shape) -> Option<Self> {
        let mut tree = Self { forge, shape, blocks: vec![forge.get_genesis_block()] };
        for (spec, center_index) in tree.shape.0.iter().zip(0..) {
            let mut items = vec![forge.create_anchor(get_log(center_index), 0, 8)];
            items.extend(tree.create_item(spec.kind));
            let parent = &tree.blocks[spec.parent];
            let head = CertifiedHeader { header: parent.header.clone(), certificate: None };
            let base = RootSnapshot { handovers: Vec::new(), head, state: parent.state.clone() };
            let parent =
                if spec.kind == BlockKind::EpochStart { Parent::from_snapshot(&base) } else { parent.as_parent() };
            let block = forge.extend_parent(parent, tree.get_view(spec.view_number), items);
            if tree.blocks.iter().any(|known| known.get_id() == block.get_id()) {
                return None;
            }
            tree.blocks.push(block);
        }
        Some(tree)
    }

    pub fn get_committee(&self) -> &Committee {
        &self.forge.genesis.registry.committee
    }

    /// View 1 is an epoch's first.
    pub fn get_view(&self, view_number: u16) -> View {
        create_view(view_number)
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
        let key_owner = if epoch > 0 && satellite == REKEYED_SATELLITE { NEXT_KEY_OWNER } else { satellite };
        self.forge.fleet.context.sign_bls(&*self.forge.create_signer(key_owner), statement)
    }

    pub fn certify_view(&self, committee_epoch: u32, target: View) -> Message {
        let complaint = Complaint { committee_epoch, target, period: 0 };
        let sign_complaint = |signer| (signer, self.sign_statement(committee_epoch, signer, &complaint));
        let signatures = list_other_satellites(INTACT_SATELLITE).map(sign_complaint).collect();
        let (context, committee) = (&self.forge.fleet.context, &self.forge.genesis.registry.committee);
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
        let signers = Bitmap::from_indexes(4, voters().map(|voter| usize::from(voter.0) - 1));
        QuorumCertificate {
            descendants: Vec::new(),
            groups: vec![SignerGroup { offset: 0, signers }],
            signature: self.forge.fleet.context.scheme.aggregate_bls(&signatures).unwrap(),
            ..certificate.clone()
        }
    }

    /// An honest vote in the new epoch implies that the committee change is final, so a jump into that epoch may carry
    /// a complete handover.
    pub fn create_jump(&self, phase: Phase, block: usize, receiver: NodeId, signer_count: usize) -> Message {
        let certify_header = |phase, block: usize, signer_count| CertifiedHeader {
            header: self.blocks[block].header.clone(),
            certificate: Some(self.certify_block(phase, block, receiver, signer_count)),
        };
        let head = certify_header(phase, block, signer_count);
        let RootState { registry, chain } = self.blocks[block].state.clone();
        let last_of_epoch =
            self.shape.list_ancestry(block).find(|&block| self.blocks[block].header.committee_epoch == 0);
        let handover = last_of_epoch.filter(|_| registry.committee.epoch > 0).map(|last| Handover {
            head: if last == block { head.clone() } else { certify_header(Phase::Commit, last, QUORUM_SIZE) },
            committee: registry.committee.clone(),
        });
        let registry = Some((registry, Vec::from_iter(handover)));
        Message::Jump(Arc::new(RootUpdate { head, chain, registry }))
    }

    fn create_item(&self, kind: BlockKind) -> Option<Item> {
        match kind {
            BlockKind::Plain | BlockKind::EpochStart => None,
            BlockKind::Rejoin => Some(self.create_rejoin_request(self.forge.create_config(WIPED_SATELLITE).entropy)),
            BlockKind::EarlierRejoin => Some(self.create_rejoin_request([1; 32])),
            BlockKind::CommitteeChange => {
                let keys = self.forge.create_signer(NEXT_KEY_OWNER).get_node_keys();
                let action = GovernanceAction::SetSatellite { id: REKEYED_SATELLITE, keys };
                Some(Item::Governance(self.forge.fleet.sign_governance(0, vec![action]).into()))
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
