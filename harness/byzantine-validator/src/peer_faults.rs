//! The misbehavior toward one other validator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use orbital_bft::{self as bft, Authenticator, Block, BlockId, Phase, Statement, Vote};
use orbital_ledger::{Batch, Message};
use orbital_protocol::{Checkpoint, Ed25519PublicKey, Hash, LogId};
use orbital_validator::PeerMessage;

use crate::{Adversary, Strategy};

/// At first only as many peers are deceived as a quorum can spare, so that the chain advances and the leader stays
/// long enough to censor. After this time half of them are, so that neither chain has a quorum.
const EVEN_SPLIT_DELAY: Duration = Duration::from_secs(3);

/// More than the blocks in flight.
const MAX_FORGED_BLOCK_COUNT: usize = 256;

pub(crate) struct PeerFaults {
    adversary: Arc<Adversary>,
    log: LogId,
    config: bft::Config,
    keys: bft::CommitteeKeys,
    /// The peer's index among the other validators.
    peer_rank: usize,
    /// The conflicting counterpart of each recent block that the validator proposed.
    forged_blocks: BTreeMap<BlockId, BlockId>,
    /// When the peer's newest submissions reach the validator.
    submissions_due_at: Instant,
}

impl PeerFaults {
    /// Returns `None` unless genesis lists `peer_key` for `epoch`.
    pub fn new(adversary: Arc<Adversary>, epoch: u32, peer_key: &Ed25519PublicKey) -> Option<Self> {
        let log = LogId { center: adversary.center, epoch };
        let validators = adversary.registry.get_validators(log)?;
        let peer = validators.find_validator(peer_key)?;
        let instance = orbital_ledger::compute_consensus_instance(&adversary.context, log);
        Some(Self {
            log,
            config: bft::Config::new(instance, validators.members.len() as u8, adversary.own_id.get_index() as u8),
            keys: bft::CommitteeKeys {
                context: adversary.context.clone(),
                signer: adversary.signer.clone(),
                member_keys: validators.members.iter().map(|member| member.ed25519).collect(),
            },
            peer_rank: peer.get_index() - usize::from(peer > adversary.own_id),
            forged_blocks: BTreeMap::new(),
            submissions_due_at: Instant::now(),
            adversary,
        })
    }

    /// Removes the censored submissions that the peer sends, and returns the message with its delay.
    pub fn filter_incoming(&mut self, mut message: PeerMessage) -> (Duration, PeerMessage) {
        let mut delay = Duration::ZERO;
        if let PeerMessage::Ledger(Message::Forward(submissions) | Message::Disseminate(submissions)) = &mut message
            && let Some(fault) = self.adversary.get_fault()
        {
            submissions.retain(|submission| !fault.strategy.is_censored(submission.get_client()));
            let now = Instant::now();
            delay = fault
                .compute_submission_delay(submissions.len(), self.submissions_due_at.saturating_duration_since(now));
            self.submissions_due_at = now + delay;
        }
        (delay, message)
    }

    /// Returns what the peer receives in place of `message`, and after which delay.
    pub fn rewrite_outgoing(&mut self, message: PeerMessage) -> Vec<(Duration, PeerMessage)> {
        let messages = match (self.adversary.get_fault(), message) {
            (Some(fault), PeerMessage::Ledger(message)) if fault.strategy != Strategy::Lie => {
                // The last peers by number, so that the leader of the next view is not among them.
                fault.schedule_message(message, self.peer_rank + 1 >= self.config.get_quorum_size())
            }
            (Some(fault), PeerMessage::Ledger(message)) if self.is_peer_deceived(fault.duration) => {
                self.falsify_message(message).into_iter().map(|message| (Duration::ZERO, message)).collect()
            }
            (_, message) => return vec![(Duration::ZERO, message)],
        };
        messages.into_iter().map(|(delay, message)| (delay, PeerMessage::Ledger(message))).collect()
    }

    fn is_peer_deceived(&self, fault_duration: Duration) -> bool {
        let member_count = usize::from(self.config.member_count);
        let spare_count = member_count - self.config.get_quorum_size();
        self.peer_rank < if fault_duration < EVEN_SPLIT_DELAY { spare_count } else { member_count / 2 }
    }

    fn falsify_message(&mut self, mut message: Message) -> Vec<Message> {
        match &mut message {
            Message::Consensus(bft::Message::Proposal { view, block, .. }) => {
                return self.forge_proposal(*view, block).map(Message::Consensus).into();
            }
            Message::Consensus(bft::Message::Vote { vote, signature }) => {
                let unknown_block = BlockId { hash: Hash::compute(&vote.block.hash).0, ..vote.block };
                vote.block = self.forged_blocks.get(&vote.block).copied().unwrap_or(unknown_block);
                *signature = self.sign_vote(*vote);
            }
            Message::Consensus(bft::Message::Report(report)) => {
                let complaint =
                    Statement::Complaint { instance: self.config.instance, next_view: report.view.view + 1 };
                // A leader's complaint would end its own view.
                let is_leader = self.config.get_leader(report.view.view) == Some(self.config.own_index);
                report.complaint = (!is_leader).then(|| self.keys.sign_statement(&complaint));
                report.lock = bft::Certificate::create_genesis(&self.config);
            }
            Message::Consensus(bft::Message::Block(block)) => Arc::make_mut(block).position += 1,
            Message::Disseminate(_) | Message::Runs { .. } => return Vec::new(),
            Message::Share(share) => {
                share.root = Hash::compute(&share.root.0);
                let checkpoint = Checkpoint { log: self.log, size: share.size, root: share.root };
                share.signature = self.adversary.context.sign_ed25519(&*self.adversary.signer, &checkpoint);
            }
            _ => {}
        }
        vec![message]
    }

    /// Returns a valid block with the same submissions at a later time, and a commit vote for it.
    fn forge_proposal(&mut self, view: u64, block: &Block<Batch>) -> [bft::Message<Batch>; 2] {
        let forged_block = Block {
            parent: self.forged_blocks.get(&block.parent).copied().unwrap_or(block.parent),
            position: block.position,
            payload: Batch { time: block.payload.time.add_ms(1), ..block.payload.clone() },
        };
        let prepare_vote = Vote { phase: Phase::Prepare, view, block: forged_block.compute_id() };
        let commit_vote = Vote { phase: Phase::Commit, ..prepare_vote };
        self.forged_blocks.insert(block.compute_id(), prepare_vote.block);
        if self.forged_blocks.len() > MAX_FORGED_BLOCK_COUNT {
            self.forged_blocks.pop_first();
        }
        [
            bft::Message::Proposal { view, block: Arc::new(forged_block), signature: self.sign_vote(prepare_vote) },
            bft::Message::Vote { vote: commit_vote, signature: self.sign_vote(commit_vote) },
        ]
    }

    fn sign_vote(&self, vote: Vote) -> bft::Signature {
        self.keys.sign_statement(&Statement::Vote { instance: self.config.instance, vote })
    }
}

#[cfg(test)]
mod tests {
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{FleetSpec, MissionTime};

    use super::*;

    #[test]
    fn sign_two_valid_proposals_for_one_height() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
        for (fault_duration, expected_deceived_count) in [(Duration::ZERO, 2), (EVEN_SPLIT_DELAY, 3)] {
            let adversary = crate::create_test_adversary(&fleet, fault_duration);
            let peers = &fleet.genesis.registry.get_validators(TestFleet::LOG).unwrap().members[1..];
            let deceived_peers = peers.iter().filter(|peer| {
                let mut faults = PeerFaults::new(adversary.clone(), 0, &peer.ed25519).unwrap();
                let parent = bft::Certificate::create_genesis(&faults.config).vote.block;
                let payload =
                    Batch { time: MissionTime::ZERO, submissions: Vec::new(), waiting_validators: Default::default() };
                let block = Arc::new(Block { parent, position: 0, payload });
                let real_vote = Vote { phase: Phase::Prepare, view: 1, block: block.compute_id() };
                let proposal = bft::Message::Proposal { view: 1, block, signature: faults.sign_vote(real_vote) };
                let sent = faults.rewrite_outgoing(PeerMessage::Ledger(Message::Consensus(proposal)));
                let PeerMessage::Ledger(Message::Consensus(bft::Message::Proposal { block, signature, .. })) =
                    &sent[0].1
                else {
                    panic!("expected a proposal, got {sent:?}");
                };
                let vote = Vote { block: block.compute_id(), ..real_vote };
                let statement = Statement::Vote { instance: faults.config.instance, vote };
                assert!(faults.keys.verify_signatures(&statement, &[(0, *signature)]));
                vote != real_vote
            });
            assert_eq!(deceived_peers.count(), expected_deceived_count);
        }
    }
}
