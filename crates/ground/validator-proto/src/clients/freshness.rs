//! Decides whether an epoch's state is recent enough for an answer that can change.

use super::{Interruption, Plan, ReadPlanner};
use crate::{BranchReader, EpochView};
use orbital_protocol::{LogId, ledger::Refusal};
use std::time::Duration;

/// How long a request waits for a lease that has run out, or for a transfer to end.
const WAIT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WaitReason {
    Lease(LogId),
    Receipt,
    Transfer(LogId),
}

/// What it means that a job has not found an entry.
#[derive(Clone, Copy, Default)]
pub(super) enum AbsenceRule {
    #[default]
    Report,
    RepeatAfterTransfer,
    /// Only the validators of an active log know where it ends, and only its mirrors where one that was cut off does.
    Unknown,
}

impl<Reader: BranchReader> ReadPlanner<'_, Reader> {
    /// Succeeds if a status that the epoch proves is current: the root has closed the epoch, or a known fork has frozen
    /// it, or the validator has a lease. The validators of a forked log may never agree again.
    pub(super) fn require_current_head(&mut self, epoch: &EpochView<Reader>) -> Plan<()> {
        match epoch.own_id {
            _ if !epoch.prover.is_acknowledging() => Ok(()),
            Some(_) => self.require_lease(epoch),
            None => self.require_lease(self.view.get_own_epoch()),
        }
    }

    /// Succeeds if the epoch has every final entry, so that the absence of an entry may be reported.
    pub(super) fn require_complete_log(&mut self, epoch: &EpochView<Reader>) -> Plan<()> {
        let root_log = epoch.get_root_log();
        if root_log.status.is_active() {
            epoch.own_id.ok_or(Refusal::NotReady)?;
            return self.require_current_head(epoch);
        }
        // A branch that has lost can be as long as the anchor.
        if epoch.holds_root_final_anchor() {
            return Ok(());
        }
        self.require_settled_log(epoch)?;
        Err(Refusal::Unavailable.into())
    }

    /// Succeeds unless the epoch is still being fetched.
    pub(super) fn require_settled_log(&mut self, epoch: &EpochView<Reader>) -> Plan<()> {
        self.require_condition(is_settled(epoch), WaitReason::Transfer(epoch.log))
    }

    /// Succeeds if a quorum of the epoch vouches for this validator's log and root head, as of the read's arrival or later.
    pub(super) fn require_lease(&mut self, epoch: &EpochView<Reader>) -> Plan<()> {
        self.require_condition(epoch.is_confirmed_since(self.min_confirmed_time), WaitReason::Lease(epoch.log))
    }

    /// Waits until a receipt covers `size` entries, if one can still arrive.
    pub(super) fn wait_for_receipt(&mut self, epoch: &EpochView<Reader>, size: u64, timeout: Duration) -> Plan<()> {
        let is_expected = epoch.consensus.is_some() && epoch.active_branch.get_certified_size() < size;
        if is_expected { self.wait_until_timeout(WaitReason::Receipt, timeout) } else { Ok(()) }
    }

    /// Lets the next job report a missing entry only if no transfer can still bring it.
    pub(super) fn set_absence_rule(&mut self, epoch: &EpochView<Reader>) -> Plan<()> {
        self.progress.absence_rule = match epoch.get_root_log().status.is_active() {
            true if epoch.own_id.is_none() => AbsenceRule::Unknown,
            false if !is_settled(epoch) => AbsenceRule::RepeatAfterTransfer,
            _ => AbsenceRule::Report,
        };
        if self.progress.was_absent { self.require_settled_log(epoch) } else { Ok(()) }
    }

    /// Like [`Self::set_absence_rule`], for a read that would also return an entry above the anchor of a closed epoch.
    pub(super) fn set_tail_absence_rule(&mut self, epoch: &EpochView<Reader>, index: u64) -> Plan<()> {
        self.set_absence_rule(epoch)?;
        let root_log = epoch.get_root_log();
        if !root_log.status.is_active() && index >= root_log.get_size() && is_settled(epoch) && !epoch.has_whole_tail {
            self.progress.absence_rule = AbsenceRule::Unknown;
        }
        Ok(())
    }

    fn require_condition(&mut self, is_met: bool, reason: WaitReason) -> Plan<()> {
        if is_met {
            return Ok(());
        }
        self.wait_until_timeout(reason, WAIT_TIMEOUT)?;
        Err(Refusal::NotReady.into())
    }

    /// Succeeds once `timeout` has passed since the read first waited for `reason`.
    fn wait_until_timeout(&mut self, reason: WaitReason, timeout: Duration) -> Plan<()> {
        let now = self.clocks.monotonic_time;
        let deadline = *self.progress.wait_deadlines.entry(reason).or_insert(now + timeout);
        if now < deadline { Err(Interruption::Wait(reason)) } else { Ok(()) }
    }
}

fn is_settled<Reader>(epoch: &EpochView<Reader>) -> bool {
    epoch.settled_record.as_ref() == Some(&epoch.prover.get_record().record)
}
