//! Keeps a validator out of consensus until it has no reason to think that the whole center restarted from old disks.
//!
//! Consensus recovers two old disks from the other five. If all are old, only a certificate from outside shows it: a
//! mirror's receipt, a gateway's anchor or the root's. A certificate needs a quorum's signatures, so no peer can invent
//! one, and at least three of its honest signers have it on their disks, so it never stops a center whose disks are
//! current.
//!
//! A certificate can also arrive after the center has resumed. It then stops the validator once a quorum has stated that
//! it lacks those entries, which no quorum with a current disk among its honest members can do.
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
    /// The result of [`MissingCertificate::check_loss`].
    pub is_certificate_lost: bool,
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

/// Follows the oldest known certificate that exceeds the log.
#[derive(Default)]
pub(super) struct MissingCertificate {
    /// Its size, and the lease time at which it became known.
    pending: Option<(u64, Duration)>,
}

impl MissingCertificate {
    /// Returns whether a quorum, this validator included, has lacked the certificate since it became known. `reports`
    /// has one element per member: the time that its newest heartbeat has echoed, and its log size.
    pub fn check_loss(
        &mut self,
        now: Duration,
        certified_size: u64,
        log_size: u64,
        reports: &[Option<(Duration, u64)>],
    ) -> bool {
        self.pending.take_if(|(size, _)| *size <= log_size);
        if certified_size <= log_size {
            return false;
        }
        let (size, known_at) = *self.pending.get_or_insert((certified_size, now));
        let lacking =
            reports.iter().flatten().filter(|(echoed_at, peer_size)| *echoed_at > known_at && *peer_size < size);
        lacking.count() + 1 >= compute_quorum_size(reports.len())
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
    /// Only [`SurveyResult::is_certificate_lost`] still counts.
    Final,
}

impl DiskCheck {
    pub fn may_sign(self) -> bool {
        matches!(self, Self::Passed { .. } | Self::Final)
    }

    /// `peer_sizes` has one element per member: its log size, if it is a connected peer that has passed this check.
    pub fn compute_next_state(self, survey: SurveyResult, log_size: u64, peer_sizes: &[Option<u64>]) -> Self {
        match self {
            Self::Final if survey.is_certificate_lost => return Self::Failed,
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
            SurveyResult { certified_size: 100, is_finished, ..SurveyResult::default() },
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

    #[test]
    fn stop_signing_at_a_certificate_that_arrives_after_a_commit() {
        let mut certificate = MissingCertificate::default();
        let mut check_loss = |time_s, peer_count, peer_size| {
            let time = Duration::from_secs(time_s);
            let reports = Vec::from_iter((0..7).map(|index| (index < peer_count).then_some((time, peer_size))));
            let is_certificate_lost = certificate.check_loss(time, 100, 51, &reports);
            let survey = SurveyResult { certified_size: 100, is_certificate_lost, ..SurveyResult::default() };
            Final.compute_next_state(survey, 51, &[None; 7])
        };
        // These heartbeats may be older than the certificate.
        assert_eq!(check_loss(1, 6, 51), Final);
        assert_eq!([check_loss(2, 3, 51), check_loss(2, 6, 100)], [Final; 2]);
        assert_eq!(check_loss(2, 4, 51), Failed, "signs on a branch below a known certificate");
    }

    /// A known bug: seven old disks look like seven current ones until some certificate arrives.
    #[test]
    #[should_panic(expected = "signs although no mirror has answered")]
    fn sign_nothing_on_old_disks_while_the_mirrors_are_unreachable() {
        let survey = SurveyResult { is_finished: true, ..SurveyResult::default() };
        assert!(
            !Pending.compute_next_state(survey, 50, &[None; 7]).may_sign(),
            "signs although no mirror has answered"
        );
    }

    #[test]
    fn accept_a_late_certificate_until_the_log_grows() {
        assert_eq!(check_disk(Passed { log_size: 50 }, true, 50, &[50; 6]), Failed);
        assert_eq!(check_disk(Passed { log_size: 50 }, true, 51, &[]), Final);
    }
}
