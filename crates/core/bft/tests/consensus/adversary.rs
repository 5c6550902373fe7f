//! Byzantine members that rewrite their own traffic with their real keys.

use std::collections::BTreeMap;

use orbital_bft::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::support::*;

/// Set in the entries of a conflicting block.
const FORGED_ENTRY_BIT: u64 = 1 << 63;

#[derive(Default)]
pub struct Adversary {
    pub members: Vec<MemberIndex>,
    /// A bit per node that receives the conflicting chain.
    pub deceived_nodes: u64,
    /// The conflicting counterpart of each proposal, per view.
    forged_blocks: BTreeMap<(u64, BlockId), BlockId>,
}

impl Adversary {
    /// Returns what the Byzantine `sender` sends in place of `message`.
    pub fn rewrite_message(
        &mut self,
        rng: &mut ChaCha8Rng,
        config: &Config,
        recipient_node: usize,
        message: TestMessage,
    ) -> TestMessage {
        let is_deceived = self.deceived_nodes >> recipient_node & 1 == 1;
        match message {
            Message::Proposal { view, block, .. } if is_deceived => {
                let parent = self.forged_blocks.get(&(view, block.parent)).copied().unwrap_or(block.parent);
                let payload = Entries(block.payload.0.iter().map(|entry| entry ^ FORGED_ENTRY_BIT).collect());
                let forged_block = Block { parent, position: block.position, payload };
                self.forged_blocks.insert((view, block.compute_id()), forged_block.compute_id());
                create_proposal(config.own_index, view, forged_block)
            }
            Message::Vote { vote, .. } if rng.random_bool(0.05) => Message::Vote { vote, signature: [1; 64] },
            Message::Report(mut report) if is_deceived => {
                let genesis = Certificate::create_genesis(config);
                match rng.random_range(0..6) {
                    0 => report.lock.vote.block.height += 1_000_000,
                    1 => report.view.view += 1_000_000,
                    2 => report.pruned_height = rng.random_range(0..2) * u64::MAX,
                    3 => report.view = ViewCertificate::default(),
                    _ => (report.lock, report.committed) = (genesis.clone(), genesis),
                }
                Message::Report(report)
            }
            message => message,
        }
    }

    /// Returns the votes of all Byzantine members, in both phases, for a proposal that some node receives.
    pub fn support_proposal(&self, message: &TestMessage) -> Vec<(MemberIndex, TestMessage)> {
        if !matches!(message, Message::Proposal { .. }) {
            return Vec::new();
        }
        let votes = extract_vote(message).into_iter().flat_map(|vote| [vote, Vote { phase: Phase::Commit, ..vote }]);
        votes.flat_map(|vote| self.members.iter().map(move |member| (*member, create_vote(*member, vote)))).collect()
    }
}
