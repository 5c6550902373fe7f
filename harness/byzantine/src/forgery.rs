//! Messages that no honest node would send.

use orbital_command::courier;
use orbital_protocol::*;
use orbital_relay::PassMessage;
use orbital_root::{Authorization, Block, Complaint, Complaints, Item, Parent, Replica, SignedBlock};
use rand::{Rng, RngExt};
use std::sync::Arc;

/// Signs with a node's real key, for the chain that `replica` has seen.
pub struct Forger<'a> {
    pub node: NodeId,
    pub signer: &'a dyn Signer,
    pub replica: &'a Replica,
}

impl Forger<'_> {
    /// Complains toward the next ranks and the next term.
    pub fn create_complaints(&self, now: MissionTime) -> Vec<PassMessage> {
        let status = self.replica.get_status();
        let next_ranks = (1..=3).map(|step| View { rank: status.view.rank.saturating_add(step), ..status.view });
        let create_message = |target| {
            let period = Complaint::compute_period(now);
            let complaint = Complaint { committee_epoch: status.committee_epoch, target, period };
            let signatures = vec![(self.node, self.replica.get_context().sign_bls(self.signer, &complaint))];
            PassMessage::Root(orbital_root::Message::Complaints(Complaints { complaint, signatures }))
        };
        next_ranks.chain([View { term: status.view.term + 1, rank: 0 }]).map(create_message).collect()
    }

    /// Proposes a child of the final head with `items`. It is valid if this node is the proposer.
    pub fn create_block(&self, items: impl IntoIterator<Item = Item>) -> (BlockId, PassMessage) {
        let context = self.replica.get_context();
        let parent = Parent::from_snapshot(self.replica.get_snapshot());
        let block = Block::build(context, parent, self.replica.get_view(), items);
        let authorization = Authorization::Node(self.signer.sign_bls(&block.compute_message(context)));
        (
            block.compute_id(),
            PassMessage::Root(orbital_root::Message::Block(Arc::new(SignedBlock { block, authorization }))),
        )
    }

    /// Votes in every phase for `block`.
    pub fn create_votes(&self, block: BlockId) -> PassMessage {
        let sign_vote = |phase| {
            let statement = VoteStatement { phase, block };
            Vote {
                statement,
                voter: self.node,
                signature: self.replica.get_context().sign_bls(self.signer, &statement),
            }
        };
        PassMessage::Root(orbital_root::Message::Votes(Phase::ALL.map(sign_vote).to_vec()))
    }

    /// Returns a block that conflicts with the tip and that nobody has.
    pub fn forge_block_id(&self, random: &mut impl Rng) -> BlockId {
        let status = self.replica.get_status();
        let height = status.tip_height + random.random_range(0..2);
        BlockId { committee_epoch: status.committee_epoch, view: status.view, height, hash: Hash(random.random()) }
    }

    /// Claims that `bundle` was executed: once in the name of its target, and once in this node's own. If it has
    /// prerequisites, claims their success instead.
    pub fn create_outcomes(&self, now: MissionTime, bundle: &CommandBundle) -> Option<PassMessage> {
        let order = &bundle.get_command().ok()?.order;
        let command = order.compute_id();
        let center = bundle.get_checkpoint().log.center;
        let sign_outcome = |satellite, command| {
            let outcome = Outcome { command, center, satellite, kind: OutcomeKind::Executed, time: now };
            let report = courier::Report::Unchained(outcome.sign(self.replica.get_context(), self.signer));
            courier::ForwardedReport::new(report, u64::MAX)
        };
        if !order.list_prerequisites().is_empty() {
            let others = order.list_prerequisites().iter().filter(|required| required.satellite != self.node);
            let reports = others.flat_map(|&Prerequisite { satellite, command }| {
                [satellite, self.node]
                    .map(|name| courier::PrerequisiteReport { command, forwarded: sign_outcome(name, command) })
            });
            let message =
                courier::CourierMessage::Prerequisites { target: order.satellite, reports: reports.collect() };
            return Some(PassMessage::Courier(message));
        }
        let outcomes = [order.satellite, self.node].map(|name| sign_outcome(name, command)).to_vec();
        (order.satellite != self.node).then_some(PassMessage::Courier(courier::CourierMessage::Reports(outcomes)))
    }
}

/// Changes the command or its proof. Some variants keep the command's identifier, to block the genuine bundle.
pub fn tamper_bundle(random: &mut impl Rng, mut bundle: CommandBundle, target: NodeId) -> CommandBundle {
    let checkpoint = *bundle.get_checkpoint();
    let Entry::Command(command) = &mut bundle.leaf.entry else { return bundle };
    match random.random_range(0..7) {
        0 => command.order.nonce = random.random(),
        1 if command.order.satellite != target => command.order.satellite = target,
        2 => command.order.execute_at = Some(command.order.not_after),
        3 => drop(command.signatures.pop()),
        4 => bundle.inclusion.push(Hash(random.random())),
        5 => bundle.finality = CommandFinality::GroundFinal(Receipt { checkpoint, signatures: Vec::new() }),
        _ => match &mut bundle.finality {
            CommandFinality::RootFinal(proof) => Arc::make_mut(proof).head.header.height += 1,
            CommandFinality::GroundFinal(receipt) => receipt.checkpoint.size += 1,
        },
    }
    bundle
}

/// Flips a random bit in every 64 bytes, so that no part of a batch stays valid.
pub fn corrupt_bytes(random: &mut impl Rng, mut bytes: Vec<u8>) -> Vec<u8> {
    for part in bytes.chunks_mut(64) {
        part[random.random_range(0..part.len())] ^= 1 << random.random_range(0..8);
    }
    bytes
}

pub fn wrap_bundle(bundle: &CommandBundle) -> Option<PassMessage> {
    courier::CourierMessage::from_bundles([bundle]).map(PassMessage::Courier)
}
