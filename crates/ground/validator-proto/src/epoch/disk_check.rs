//! Keeps a validator out of consensus until it has no reason to think that the whole center restarted from old disks.
//!
//! Consensus recovers two old disks from the other five. If all are old, only a certificate from outside shows it: a
//! mirror's receipt, a gateway's anchor or the root's. A certificate needs a quorum's signatures, so no peer can invent
//! one, and at least three of its honest signers have it on their disks, so it never stops a center whose disks are
//! current.
//!
//! Consensus restores only the active epoch. So a validator also stays out until it has fetched the earlier ones from its
//! peers, unless the center lacks a quorum without it.

use orbital_protocol::compute_quorum_size;
use std::time::Duration;

/// How long the peers must lack a quorum before a validator votes without the earlier epochs. They reconnect sooner.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(10);

/// What the validator has learned from mirrors, gateways and peers since its start.
#[derive(Clone, Copy, Default)]
pub(crate) struct SurveyResult {
    /// The size of the largest verified certificate that the log may lack.
    pub certified_size: u64,
    /// Whether every mirror and gateway has answered, failed or timed out.
    pub is_finished: bool,
    /// Whether a quorum of the peers may hold entries of an earlier epoch that this disk lacks.
    pub lacks_earlier_epoch: bool,
}

/// Decides whether the peers can do without this validator's votes.
pub(super) struct PeerQuorum {
    /// The start of consensus, or the last time at which a quorum of peers had passed the check.
    seen_at: Duration,
}

impl PeerQuorum {
    pub fn new(now: Duration) -> Self {
        Self { seen_at: now }
    }

    /// `peer_sizes` is as for [`DiskCheck::compute_next_state`].
    pub fn check_presence(&mut self, now: Duration, peer_sizes: &[Option<u64>]) -> bool {
        if peer_sizes.iter().flatten().count() >= compute_quorum_size(peer_sizes.len()) {
            self.seen_at = now;
        }
        now < self.seen_at + QUORUM_TIMEOUT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DiskCheck {
    Pending,
    /// Neither this log nor those of enough peers reach a certificate.
    Failed,
    /// A late certificate still counts until the log grows beyond `log_size`.
    Passed {
        log_size: u64,
    },
    Final,
}

impl DiskCheck {
    pub fn may_sign(self) -> bool {
        matches!(self, Self::Passed { .. } | Self::Final)
    }

    /// `peer_sizes` has one element per member: its log size, if it is a connected peer that has passed this check.
    pub fn compute_next_state(self, survey: SurveyResult, log_size: u64, peer_sizes: &[Option<u64>]) -> Self {
        match self {
            Self::Final => return self,
            Self::Passed { log_size: earlier_size } if log_size > earlier_size => return Self::Final,
            Self::Pending | Self::Failed | Self::Passed { .. } => {}
        }
        let quorum_size = compute_quorum_size(peer_sizes.len());
        let holder_count = peer_sizes.iter().filter(|size| **size >= Some(survey.certified_size)).count();
        let is_held = log_size >= survey.certified_size || holder_count > peer_sizes.len() - quorum_size;
        // A validator that rejoins a running center does not wait for other centers.
        let is_decided = survey.is_finished || holder_count + 1 >= quorum_size || self != Self::Pending;
        match (is_decided, is_held) {
            (false, _) => Self::Pending,
            (true, false) => Self::Failed,
            (true, true) => Self::Passed { log_size },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{DiskCheck::*, *};

    fn check_disk(state: DiskCheck, is_finished: bool, log_size: u64, peer_sizes: &[u64]) -> DiskCheck {
        let peer_sizes: Vec<_> = (0..7).map(|index| peer_sizes.get(index).copied()).collect();
        state.compute_next_state(
            SurveyResult { certified_size: 100, is_finished, lacks_earlier_epoch: false },
            log_size,
            &peer_sizes,
        )
    }

    #[test]
    fn wait_for_the_survey_unless_a_quorum_runs() {
        assert_eq!(check_disk(Pending, false, 100, &[100; 3]), Pending);
        assert_eq!(check_disk(Pending, false, 0, &[100; 4]), Passed { log_size: 0 });
        assert_eq!(check_disk(Pending, true, 100, &[]), Passed { log_size: 100 });
    }

    #[test]
    fn require_three_peers_that_hold_a_missing_certificate() {
        assert_eq!(check_disk(Pending, true, 99, &[u64::MAX, u64::MAX, 99, 99]), Failed);
        assert_eq!(check_disk(Failed, true, 99, &[100; 3]), Passed { log_size: 99 });
    }

    #[test]
    fn report_a_missing_quorum_of_peers_only_after_the_timeout() {
        let mut quorum = PeerQuorum::new(Duration::ZERO);
        let mut check_presence = |time_s, peer_count| {
            let peer_sizes = Vec::from_iter((0..7).map(|index| (index < peer_count).then_some(0)));
            quorum.check_presence(Duration::from_secs(time_s), &peer_sizes)
        };
        let results =
            [(9, 0), (60, 5), (69, 4), (70, 4)].map(|(time_s, peer_count)| check_presence(time_s, peer_count));
        assert_eq!(results, [true, true, true, false]);
    }

    /// A known bug: the check ends with the first commit.
    #[test]
    #[should_panic(expected = "signs on a branch below a known certificate")]
    fn stop_signing_at_a_certificate_that_arrives_after_a_commit() {
        let state = check_disk(Passed { log_size: 50 }, true, 51, &[51; 6]);
        assert!(!state.may_sign(), "signs on a branch below a known certificate");
    }

    #[test]
    fn accept_a_late_certificate_until_the_log_grows() {
        assert_eq!(check_disk(Passed { log_size: 50 }, true, 50, &[50; 6]), Failed);
        assert_eq!(check_disk(Passed { log_size: 50 }, true, 51, &[]), Final);
    }
}
