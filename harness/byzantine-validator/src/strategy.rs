//! How the test validator misbehaves, and the schedules of the strategies that send only valid messages.

use std::time::Duration;

use orbital_bft::{self as bft, BlockId};
use orbital_ledger::{CompactProposal, Message, SubmissionRun, ValidatorMask};
use orbital_protocol::{Hash, MissionTime, PrincipalId};
use serde::{Deserialize, Serialize};

/// Just within the timeout of consensus.
const BLOCK_INTERVAL: Duration = Duration::from_millis(120);
/// A stall of this length and period is just within the lateness that followers accept.
const STALL_DURATION: Duration = Duration::from_millis(110);
const STALL_PERIOD: Duration = Duration::from_millis(400);
const TINY_BLOCK_INTERVAL: Duration = Duration::from_millis(30);
const LOSS_PROBABILITY: f64 = 0.1;

/// The trigger file holds one as a JSON string. `docs/testing/workloads.md` describes each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Strategy {
    /// Invalid messages, together with [`Self::Censor`] and [`Self::SingleRecords`].
    #[default]
    Lie,
    Censor,
    Placeholders,
    LateProposals,
    TinyBlocks,
    PeriodicStalls,
    MessageLoss,
    SingleRecords,
}

impl Strategy {
    /// Returns whether the validator ignores the submissions of `client`.
    pub(crate) fn is_censored(self, client: PrincipalId) -> bool {
        matches!(self, Self::Lie | Self::Censor) && client.0.is_multiple_of(2)
    }
}

/// A strategy in effect.
#[derive(Clone, Copy)]
pub(crate) struct ActiveFault {
    pub strategy: Strategy,
    pub duration: Duration,
}

impl ActiveFault {
    /// Returns the time since the last multiple of `period`.
    fn get_phase(self, period: Duration) -> Duration {
        Duration::from_micros((self.duration.as_micros() % period.as_micros()) as u64)
    }

    /// Returns how long a peer's `submission_count` submissions are withheld from the validator. `queue_delay` is what
    /// remains of the delay of its previous ones.
    pub fn compute_submission_delay(self, submission_count: usize, queue_delay: Duration) -> Duration {
        match self.strategy {
            Strategy::Placeholders => BLOCK_INTERVAL - self.get_phase(BLOCK_INTERVAL),
            Strategy::PeriodicStalls => STALL_DURATION.saturating_sub(self.get_phase(STALL_PERIOD)),
            Strategy::TinyBlocks => queue_delay + TINY_BLOCK_INTERVAL * submission_count as u32,
            _ => Duration::ZERO,
        }
    }

    /// Returns what a peer receives in place of `message`, and after which delay. Without the votes of the peers with
    /// `is_late_peer` and of one abstainer, a block has no quorum.
    pub fn schedule_message(self, mut message: Message, is_late_peer: bool) -> Vec<(Duration, Message)> {
        match &mut message {
            // A leader's complaint would end its own view.
            Message::Consensus(bft::Message::Report(report)) => report.complaint = None,
            Message::Echo { processing_time_us, .. } => *processing_time_us = BLOCK_INTERVAL.as_micros() as u32,
            _ => {}
        }
        let is_vote = matches!(message, Message::Consensus(bft::Message::Vote { .. }));
        match (self.strategy, create_placeholder(&message)) {
            (Strategy::Placeholders, Some(placeholder)) => {
                vec![(Duration::ZERO, message), (Duration::ZERO, placeholder)]
            }
            (Strategy::LateProposals, Some(_)) if is_late_peer => vec![(BLOCK_INTERVAL, message)],
            (Strategy::LateProposals, None) if is_vote => Vec::new(),
            (Strategy::MessageLoss, _) if rand::random_bool(LOSS_PROBABILITY) => Vec::new(),
            _ => vec![(Duration::ZERO, message)],
        }
    }
}

/// If `message` is a proposal, returns one for the next height that no validator can resolve.
fn create_placeholder(message: &Message) -> Option<Message> {
    let (view, parent, signature) = match message {
        Message::Consensus(bft::Message::Proposal { view, block, signature }) => {
            (*view, block.compute_id(), *signature)
        }
        Message::CompactProposal(proposal) => (proposal.view, proposal.id, proposal.signature),
        _ => return None,
    };
    let run =
        SubmissionRun::Reference { client: PrincipalId::LEDGER, first_sequence: 0, count: 1, digest: Hash::default() };
    Some(Message::CompactProposal(Box::new(CompactProposal {
        view,
        id: BlockId { height: parent.height + 1, ..parent },
        signature,
        parent,
        time: MissionTime::ZERO,
        waiting_validators: ValidatorMask::ALL,
        runs: vec![run],
    })))
}
