//! Which open commands a governance operation voids, or releases without their operators.

mod selection;

use crate::{CommandReport, CommandRequest};
use orbital_protocol::*;
use std::collections::BTreeMap;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoidingCause {
    #[error("its approval becomes invalid, or it comes to need one")]
    ApprovalLost,
    #[error("a countersignature keeps it valid only once its satellite has reported that as on board")]
    CountersignaturePending,
    #[error("its operator's signature becomes invalid")]
    OperatorLost,
    #[error("it becomes invalid: {0}")]
    Invalid(CommandError),
    #[error("it becomes hazardous, and is sent without a root proof")]
    BecomesHazardous,
    #[error("it becomes routine, and can then run WITHOUT its approval")]
    BecomesRoutine,
    #[error("it is void now, becomes valid again, and then RUNS unless it is cancelled")]
    Revived,
    #[error("it ceases to be a recovery command, and is for an earlier incarnation")]
    WrongIncarnation,
    #[error("{0} closes, and the command is not root-final")]
    EpochClosed(LogId),
    #[error("center {0} is retired before the satellite has reported the command, and no other center can deliver it")]
    CenterRetired(NodeId),
    #[error("its predecessor {0} is voided")]
    PredecessorVoided(CommandId),
}

impl VoidingCause {
    /// Returns whether the command can run after the operation, although it could not before.
    pub fn releases_command(&self) -> bool {
        matches!(self, Self::BecomesRoutine | Self::Revived)
    }
}

/// The root state without and with a governance operation.
#[derive(Clone, Copy)]
pub struct StateChange<'a> {
    pub context: &'a CryptoContext,
    pub before: &'a RootState,
    pub after: &'a RootState,
}

impl StateChange<'_> {
    /// Lists those of `reports` that can still start at `now` and that the change voids or releases. It repeats the gate's checks
    /// under both states instead of interpreting actions, so it covers every kind of action.
    pub fn list_voided_commands<'a>(
        &self,
        reports: impl IntoIterator<Item = &'a CommandReport>,
        now: MissionTime,
    ) -> Vec<(&'a CommandReport, VoidingCause)> {
        let mut voided = Vec::new();
        let mut successors = BTreeMap::<_, Vec<_>>::new();
        for report in reports.into_iter().filter(|report| report.is_waiting(now)) {
            match self.find_cause(report) {
                Some(cause) => voided.push((report, cause)),
                None => report
                    .command
                    .order
                    .list_required_commands()
                    .for_each(|id| successors.entry(id).or_default().push(report)),
            }
        }
        let mut blocked_ids = std::collections::BTreeSet::new();
        let mut index = 0;
        while let Some((report, cause)) = voided.get(index) {
            let id = report.id;
            if !cause.releases_command() {
                let blocked = successors.remove(&id).into_iter().flatten().filter(|other| blocked_ids.insert(other.id));
                voided.extend(blocked.map(|successor| (successor, VoidingCause::PredecessorVoided(id))));
            }
            index += 1;
        }
        voided
    }

    /// Returns whether `report` has effective cancellations, and the change invalidates the signatures of them all.
    pub fn voids_cancellations(&self, report: &CommandReport) -> bool {
        let is_voided = |request: &CommandRequest| {
            request.stage.is_under_way()
                && self.authorize_order(&request.command, request.key_history.as_deref(), self.after).is_err()
        };
        report.find_effective_cancellation().is_some()
            && report.cancellations.iter().filter(|request| request.is_effective()).all(is_voided)
    }

    /// `key_history` is absent if the target of `signed` accepts no replaced key.
    fn authorize_order(
        &self,
        signed: &SignedCommand,
        key_history: Option<&PrincipalKeyHistory>,
        state: &RootState,
    ) -> Result<CommandClass, CommandError> {
        let Some(mut key_history) = key_history.cloned() else {
            return signed.authorize(self.context, &state.registry);
        };
        key_history.add_registry(&state.registry);
        signed.authorize(self.context, &key_history.resolve_registry(self.context, &state.registry, signed))
    }

    fn find_cause(&self, report: &CommandReport) -> Option<VoidingCause> {
        let [before, after] = [self.before, self.after].map(|state| {
            match self.authorize_order(&report.command, report.authority.key_history.as_deref(), state) {
                // A packet that its owner can still sign is as open as one that awaits its approver.
                Err(CommandError::MissingOperator) if report.find_awaited_owner(&state.registry).is_some() => {
                    Err(CommandError::MissingApprover)
                }
                result => result,
            }
        });
        let needs_two_signers = |state: &RootState| report.command.order.needs_two_signers(&state.registry);
        let has_valid_other_copy = || {
            let mut copies = report.authority.other_copies.iter();
            !report.list_pending_countersigners().is_empty()
                && copies.any(|(copy, _)| copy.authorize(self.context, &self.after.registry).is_ok())
        };
        match (before, after) {
            (Err(CommandError::MissingApprover), Ok(_)) if !needs_two_signers(self.after) => {
                Some(VoidingCause::BecomesRoutine)
            }
            (Err(_), Ok(_)) => Some(VoidingCause::Revived),
            (Err(error), _) if error != CommandError::MissingApprover => None,
            (Ok(CommandClass::Routine), Ok(CommandClass::Hazardous)) => Some(VoidingCause::BecomesHazardous),
            (Ok(_), Err(_)) if has_valid_other_copy() => Some(VoidingCause::CountersignaturePending),
            (Ok(_), Err(CommandError::MissingApprover)) => Some(VoidingCause::ApprovalLost),
            (_, Ok(_) | Err(CommandError::MissingApprover)) => self.find_cause_outside_signatures(report),
            (_, Err(CommandError::MissingOperator)) => Some(VoidingCause::OperatorLost),
            (_, Err(error)) => Some(VoidingCause::Invalid(error)),
        }
    }

    fn find_cause_outside_signatures(&self, report: &CommandReport) -> Option<VoidingCause> {
        if report.is_for_earlier_incarnation(self.after) && !report.is_for_earlier_incarnation(self.before) {
            return Some(VoidingCause::WrongIncarnation);
        }
        let log = report.location.log;
        let is_closed =
            self.before.get_active_validators(log).is_some() && self.after.get_active_validators(log).is_none();
        let [before, after] = [self.before, self.after].map(|state| &state.registry);
        let is_retired = before.is_center_active(log.center) && after.is_center_retired(log.center);
        if is_retired && !after.parameters.has_wan && report.outcomes.is_empty() {
            return Some(VoidingCause::CenterRetired(log.center));
        }
        // A command that its target has signed for outlives its entry.
        (is_closed && report.status != EntryStatus::RootFinal && report.outcomes.is_empty())
            .then_some(VoidingCause::EpochClosed(log))
    }
}
