//! An attacker who holds the keys of every gateway and endorser, and of the Byzantine satellites.
//!
//! It extends one tip with two blocks, each with another branch of a forked log. The first goes to just enough honest
//! satellites for a witness certificate, and the second to the others. The next view thus disputes a tail that has
//! root-final entries, which only the attacker and the observer need to know of.

use super::Space;
use crate::Branch;
use crate::context::Context;
use crate::ground::Ground;
use orbital_byzantine::{NodeMachine, forge_sequencer_block};
use orbital_protocol::*;
use orbital_root::{Item, Message, Replica, SessionKind};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Copy, Debug)]
pub struct VoteSplit {
    pub center: NodeId,
    /// The blocks hold the entries that have receipts after this delay.
    pub forge_delay_ms: u64,
    /// The branch of the witnessed block.
    pub branch: Branch,
    /// The denials then name both branches, and may form no ruling.
    pub is_rival_endorsed: bool,
    /// From this time on, each uplink brings the witness certificate.
    pub reveal_time: Option<MissionTime>,
}

pub(super) struct SplitAttack {
    split: VoteSplit,
    forge_time: MissionTime,
    /// A gateway's replica from before the fork.
    base: Replica,
    blocks: Option<ForgedBlocks>,
    votes: BTreeMap<NodeId, Vote>,
    certificate: Option<QuorumCertificate>,
}

struct ForgedBlocks {
    /// What a satellite may lack of their parent's chain.
    ancestors: Vec<Message>,
    witnessed: Message,
    rival: Message,
    header: BlockHeader,
    state: RootState,
}

impl Space {
    /// The gateways must stop now, or the satellites vote for the honest sequencer's next block.
    pub fn split_witness_votes(&mut self, context: &Context, split: VoteSplit) {
        let relay = self.hosts[&NodeId::FIRST_CENTER.into()].get_relay();
        self.split_attack = relay.map(|relay| SplitAttack {
            split,
            forge_time: context.now.add_ms(split.forge_delay_ms),
            base: relay.get_replica().clone(),
            blocks: None,
            votes: BTreeMap::new(),
            certificate: None,
        });
    }

    pub(super) fn uplink_split_block(
        &mut self,
        context: &mut Context,
        ground: &Ground,
        gateway: NodeId,
        satellite: NodeId,
    ) {
        let Some(attack) = self.split_attack.as_mut().filter(|attack| attack.forge_time <= context.now) else { return };
        let host = self.hosts.get_mut(&satellite.into()).filter(|_| context.scenario.is_node_honest(satellite));
        let Some((_, NodeMachine::Satellite(machine))) = host.and_then(|host| host.process.as_mut()) else { return };
        let replica = machine.get_relay_mut().get_replica_mut();
        if attack.blocks.is_none() {
            attack.blocks = attack.forge_blocks(context, ground);
        }
        for message in attack.list_messages(context.now) {
            replica.handle_message(context.get_local_time(satellite), gateway, message);
        }
        if let Some(proof) = attack.collect_vote(context, satellite, replica) {
            context.observer.check_record_proof(context.now, &proof);
            self.disputes.witnessed_checkpoint = Some(proof.record.checkpoint);
        }
        self.unpolled.insert(satellite.into());
    }
}

impl SplitAttack {
    /// Returns `None` until both branches have receipts.
    fn forge_blocks(&self, context: &Context, ground: &Ground) -> Option<ForgedBlocks> {
        let VoteSplit { center, branch, is_rival_endorsed, .. } = self.split;
        let tip = self.base.get_tip();
        let log = tip.state.registry.get_current_log(center)?;
        let start = tip.state.chain.logs[&log].get_checkpoint(log);
        let gateways = context.scenario.fleet.get_centers();
        let signers = Vec::from_iter(gateways.flat_map(|gateway| context.list_signers(gateway)));
        let forge_block = |branch, is_endorsed: bool| {
            let anchor = ground.sign_branch_anchor(context, &start, branch, 0)?;
            let endorsers = tip.state.registry.get_endorsers();
            let endorsement = ground.forge_endorsement(context, endorsers, *anchor.get_checkpoint());
            let endorsement = endorsement.filter(|_| is_endorsed).map(|signed| Item::Endorsement(signed.into()));
            let items = [Item::Anchor(anchor.into())].into_iter().chain(endorsement);
            forge_sequencer_block(&self.base, &signers, &[items.collect()], 0)
        };
        let witnessed = forge_block(branch, true)?;
        let rival_branch = if branch == Branch::First { Branch::Second } else { Branch::First };
        let rival = forge_block(rival_branch, is_rival_endorsed)?;
        let Message::Block(signed) = &witnessed else { unreachable!("forge_sequencer_block returns a block") };
        let (header, state) = signed.block.execute(self.base.get_context(), tip, |_| true).ok()?;
        Some(ForgedBlocks { ancestors: self.list_ancestors(context.now), witnessed, rival, header, state })
    }

    fn list_ancestors(&self, now: MissionTime) -> Vec<Message> {
        let (mut replica, peer) = (self.base.clone(), NodeId(1));
        replica.open_session(now, peer, SessionKind::Pass);
        replica.handle_message(now, peer, Message::Summary(Arc::default()));
        let messages = std::iter::from_fn(|| replica.poll_message(now, peer));
        messages.filter(|message| matches!(message, Message::Jump(_) | Message::Block(_))).collect()
    }

    fn list_messages(&self, now: MissionTime) -> Vec<Message> {
        let Some(ForgedBlocks { ancestors, witnessed, rival, .. }) = &self.blocks else { return Vec::new() };
        let mut messages = ancestors.clone();
        match &self.certificate {
            None => messages.push(witnessed.clone()),
            Some(certificate) if self.split.reveal_time.is_some_and(|time| time <= now) => {
                messages.extend([witnessed.clone(), Message::Certificate(Arc::new(certificate.clone()))]);
            }
            Some(_) => messages.push(rival.clone()),
        }
        messages
    }

    /// Returns the proof of the witnessed checkpoint if the vote of `satellite` completes its certificate.
    fn collect_vote(&mut self, context: &Context, satellite: NodeId, replica: &Replica) -> Option<Arc<RecordProof>> {
        let ForgedBlocks { header, state, .. } = self.blocks.as_ref().filter(|_| self.certificate.is_none())?;
        let is_own = |vote: &&Vote| vote.voter == satellite && vote.statement.block == header.compute_id();
        self.votes.insert(satellite, *replica.list_newest_votes(Phase::Witness).find(is_own)?);
        let committee = &state.registry.committee;
        let members = committee.members.iter().map(|member| member.id);
        let accomplices = members.filter(|member| !context.scenario.is_node_honest(*member));
        let forged_votes = accomplices.map(|member| context.keys.sign_vote(member, Phase::Witness, header));
        let votes = Vec::from_iter(self.votes.values().copied().chain(forged_votes));
        if votes.len() < committee.get_quorum_size() {
            return None;
        }
        self.certificate = QuorumCertificate::aggregate(&context.keys.context, committee, [header], &votes);
        let head = CertifiedHeader { header: header.clone(), certificate: self.certificate.clone() };
        let log = state.registry.get_current_log(self.split.center)?;
        let proof = WitnessedBlock { head, state: state.clone() }.get_anchor(log)?.proof;
        proof.verify_anchor(&context.keys.create_verifier()).expect("a quorum has signed the witness certificate");
        Some(proof)
    }
}
