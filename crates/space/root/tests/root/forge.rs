//! Creates replicas, and signs any message with any key of a test fleet.

use orbital_contact_plan::ContactPlan;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_root::*;
use std::{collections::BTreeMap, sync::Arc};

/// The peer from which [`deliver`] sends.
pub const PEER: NodeId = NodeId::FIRST_CENTER;

pub const fn create_view(rank: u16) -> View {
    View { term: 0, rank }
}

pub fn get_log(center_index: u16) -> LogId {
    LogId { center: NodeId(NodeId::FIRST_CENTER.0 + center_index), epoch: 0 }
}

/// A block with everything needed to extend it.
#[derive(Clone)]
pub struct TestBlock {
    /// Absent for genesis.
    pub block: Option<Block>,
    pub header: BlockHeader,
    pub state: RootState,
}

impl TestBlock {
    pub fn get_id(&self) -> BlockId {
        self.header.compute_id()
    }

    pub fn as_parent(&self) -> Parent<'_> {
        Parent { id: self.get_id(), header: &self.header, state: &self.state }
    }
}

#[derive(Clone)]
pub struct Forge {
    pub fleet: TestFleet,
    pub genesis: Arc<Genesis>,
}

impl Forge {
    pub fn new(spec: &FleetSpec) -> Self {
        Self::from_fleet(TestFleet::create_stand_in(spec))
    }

    pub fn from_fleet(fleet: TestFleet) -> Self {
        Self { genesis: Arc::new(fleet.genesis.clone()), fleet }
    }

    /// Four satellites, of which number 4 proposes in every view.
    pub fn create_small(lock_rule: LockRule) -> Self {
        Self::new(&Self::create_small_spec(lock_rule))
    }

    pub fn create_small_spec(lock_rule: LockRule) -> FleetSpec {
        FleetSpec { proposers: vec![NodeId(4)], ..crate::network::create_spec(4, 8, lock_rule) }
    }

    /// Returns the endorsement of `checkpoint` for a child of a block with `state`, if its committee has endorsers.
    pub fn endorse_checkpoint(&self, state: &RootState, checkpoint: Checkpoint) -> Option<Item> {
        let committee = &state.registry.committee;
        let sign_endorsement =
            || Item::Endorsement(self.fleet.sign_endorsement(state.registry.get_endorsers(), checkpoint).into());
        committee.has_endorsers().then(sign_endorsement)
    }

    /// Returns `anchor` and its endorsement.
    pub fn endorse_anchor(&self, state: &RootState, anchor: Anchor) -> Vec<Item> {
        let endorsement = self.endorse_checkpoint(state, *anchor.get_checkpoint());
        [Item::Anchor(anchor.into())].into_iter().chain(endorsement).collect()
    }

    pub fn create_signer(&self, node: NodeId) -> Arc<dyn Signer> {
        self.fleet.create_signer(if node.is_center() { KeyOwner::Gateway(node) } else { KeyOwner::Satellite(node) })
    }

    pub fn create_config(&self, node: NodeId) -> ReplicaConfig {
        ReplicaConfig {
            genesis: Arc::clone(&self.genesis),
            scheme: Arc::clone(&self.fleet.context.scheme),
            signers: vec![self.create_signer(node)],
            node,
            plan: Arc::new(ContactPlan::default()),
            entropy: [0; 32],
            tuning: Tuning::default(),
        }
    }

    /// Starts satellite 1 and completes its state exchange.
    pub fn start_voter(&self, stored: StoredState) -> Replica {
        self.start_node(NodeId(1), stored)
    }

    pub fn start_node(&self, node: NodeId, stored: StoredState) -> Replica {
        let mut replica = Replica::new(self.create_config(node), stored, MissionTime::ZERO);
        deliver(&mut replica, Message::Summary(Arc::default()));
        replica
    }

    pub fn get_genesis_block(&self) -> TestBlock {
        let snapshot = self.genesis.create_snapshot();
        TestBlock { block: None, header: snapshot.head.header, state: snapshot.state }
    }

    pub fn create_anchor(&self, log: LogId, previous_size: u64, size: u64) -> Item {
        let mut tree = FillerLog::default();
        tree.fill_to_size(size);
        Item::Anchor(Arc::new(self.fleet.sign_anchor(&tree, log, previous_size, 1..=5)))
    }

    pub fn build_block(&self, parent: &TestBlock, rank: u16, items: Vec<Item>) -> TestBlock {
        self.extend_parent(parent.as_parent(), create_view(rank), items)
    }

    /// Every voter signs for an operation that needs it.
    pub fn extend_parent(&self, parent: Parent<'_>, view: View, items: Vec<Item>) -> TestBlock {
        let registry = &parent.state.registry;
        let items = items.into_iter().map(|item| match item {
            Item::Governance(signed) if signed.operation.needs_readiness(registry) => {
                let voters = registry.committee.members.iter().map(|member| member.id.0);
                let readiness = self.fleet.confirm_operation(&registry.committee, &signed.operation, voters, &[]);
                Item::ConfirmedGovernance(signed, readiness.into())
            }
            item => item,
        });
        let block = Block::build(&self.fleet.context, parent, view, items);
        let (header, state) = block.execute(&self.fleet.context, parent, |_| true).unwrap();
        TestBlock { block: Some(block), header, state }
    }

    /// Siblings with different values of `center_index` differ.
    pub fn build_child(&self, parent: &TestBlock, rank: u16, center_index: u16) -> TestBlock {
        let log = get_log(center_index);
        let size = parent.state.chain.logs[&log].get_size();
        self.build_block(parent, rank, vec![self.create_anchor(log, size, size + 8)])
    }

    /// Returns `count` consecutive blocks.
    pub fn build_chain(&self, parent: &TestBlock, rank: u16, count: usize) -> Vec<TestBlock> {
        let first = self.build_child(parent, rank, 0);
        std::iter::successors(Some(first), |parent| Some(self.build_child(parent, rank, 0))).take(count).collect()
    }

    pub fn sign_block_as(&self, signer: NodeId, block: Block) -> Message {
        let signature = self.create_signer(signer).sign_bls(&block.compute_message(&self.fleet.context));
        Message::Block(Arc::new(SignedBlock { block, authorization: Authorization::Node(signature) }))
    }

    /// Signs as the proposer of the block's view. For the sequencer, every gateway of genesis signs.
    pub fn sign_block(&self, block: &TestBlock, justification: Option<Justification>) -> Message {
        let block = Block { justification: justification.map(Box::new), ..block.block.clone().unwrap() };
        if let Proposer::Node(proposer) = Proposer::select(&self.genesis.registry, block.view) {
            return self.sign_block_as(proposer, block);
        }
        let shares = self.sign_as_gateways(block.compute_message(&self.fleet.context));
        let authorization = Authorization::aggregate(&self.fleet.context, &self.genesis.registry, &shares).unwrap();
        Message::Block(Arc::new(SignedBlock { block, authorization }))
    }

    pub fn sign_as_gateways(&self, message: Hash) -> Vec<(NodeId, BlsSignature)> {
        let gateways = self.genesis.registry.centers.keys();
        gateways.map(|&gateway| (gateway, self.create_signer(gateway).sign_bls(&message))).collect()
    }

    pub fn sign_as_satellites(
        &self,
        statement: &impl codec::Statement,
        signers: &[u16],
    ) -> Vec<(NodeId, BlsSignature)> {
        let signers = signers.iter().copied().map(NodeId);
        signers.map(|signer| (signer, self.fleet.context.sign_bls(&*self.create_signer(signer), statement))).collect()
    }

    pub fn sign_votes(&self, phase: Phase, block: &TestBlock, voters: &[u16]) -> Vec<Vote> {
        voters.iter().map(|&voter| self.fleet.sign_vote(NodeId(voter), phase, &block.header)).collect()
    }

    pub fn certify_block(&self, phase: Phase, block: &TestBlock, voters: &[u16]) -> QuorumCertificate {
        let votes = self.sign_votes(phase, block, voters);
        QuorumCertificate::aggregate(&self.fleet.context, &self.genesis.registry.committee, [&block.header], &votes)
            .unwrap()
    }

    pub fn create_certificate(&self, phase: Phase, block: &TestBlock, voters: &[u16]) -> Message {
        Message::Certificate(Arc::new(self.certify_block(phase, block, voters)))
    }

    pub fn create_jump(&self, block: &TestBlock, voters: &[u16]) -> Message {
        let head = CertifiedHeader {
            header: block.header.clone(),
            certificate: Some(self.certify_block(Phase::Commit, block, voters)),
        };
        let registry = if block.state.registry == self.genesis.registry {
            RegistryUpdate::Unchanged
        } else {
            RegistryUpdate::Whole(block.state.registry.clone(), Vec::new())
        };
        Message::Jump(Arc::new(RootUpdate { head, chain: block.state.chain.clone(), registry }))
    }

    pub fn sign_complaints(&self, complaint: Complaint, signers: &[u16]) -> Complaints {
        Complaints { complaint, signatures: self.sign_as_satellites(&complaint, signers) }
    }

    pub fn certify_view(&self, rank: u16, signers: &[u16]) -> Message {
        self.certify_target(create_view(rank), signers)
    }

    pub fn certify_target(&self, target: View, signers: &[u16]) -> Message {
        let complaint = Complaint { committee_epoch: 0, target, period: 0 };
        let signatures: BTreeMap<_, _> = self.sign_complaints(complaint, signers).signatures.into_iter().collect();
        let committee = &self.genesis.registry.committee;
        Message::View(Arc::new(
            ViewCertificate::aggregate(&self.fleet.context, committee, complaint, &signatures).unwrap(),
        ))
    }

    pub fn sign_report(&self, signer: u16, rank: u16, lock: Position) -> SignedReport {
        let signer = NodeId(signer);
        let report = Report { committee_epoch: 0, view: create_view(rank), lock, incarnation: 0 };
        SignedReport { report, signer, signature: self.fleet.context.sign_bls(&*self.create_signer(signer), &report) }
    }

    /// The satellites from number 2 on report `locks`, and `voters` certify `base`.
    pub fn justify_base(&self, base: &TestBlock, voters: &[u16], rank: u16, locks: &[Position]) -> Justification {
        let reports: Vec<_> = (2..).zip(locks).map(|(signer, &lock)| self.sign_report(signer, rank, lock)).collect();
        let certificate = base.block.is_some().then(|| self.certify_block(Phase::Prepare, base, voters));
        Justification::aggregate(&self.fleet.context, certificate, &reports).unwrap()
    }
}

pub fn deliver(replica: &mut Replica, message: Message) {
    replica.handle_message(MissionTime::ZERO, PEER, message);
}

/// Returns everything that `replica` would send to a peer that has nothing.
pub fn list_messages(replica: &Replica) -> Vec<Message> {
    let mut replica = replica.clone();
    let peer = NodeId(999);
    replica.open_session(MissionTime::ZERO, peer, SessionKind::Pass);
    replica.handle_message(MissionTime::ZERO, peer, Message::Summary(Arc::default()));
    std::iter::from_fn(|| replica.poll_message(MissionTime::ZERO, peer)).collect()
}

/// Returns the block of the vote of satellite 1 that `replica` would send.
pub fn find_own_vote(replica: &Replica, phase: Phase) -> Option<BlockId> {
    let votes = list_messages(replica).into_iter().flat_map(|message| match message {
        Message::Votes(votes) => votes,
        _ => Vec::new(),
    });
    votes
        .filter(|vote| vote.voter == NodeId(1) && vote.statement.phase == phase)
        .map(|vote| vote.statement.block)
        .next()
}

pub fn find_own_report(replica: &Replica) -> Option<Report> {
    list_messages(replica).into_iter().find_map(|message| match message {
        Message::Reports(reports) => {
            reports.iter().find(|signed| signed.signer == NodeId(1)).map(|signed| signed.report)
        }
        _ => None,
    })
}
