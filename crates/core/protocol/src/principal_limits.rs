//! Limits on what a principal may sign: satellites, command classes and an expiry.
//!
//! A signature outside them does not count, wherever it is judged. The rule compares only signed fields with the registry,
//! so it needs no clock: the gate enforces an order's window, and the limits confine that window.

use crate::{derive::*, *};
use std::collections::BTreeSet;

/// The default value limits nothing. Limits belong to a principal's number, so a new key never lifts them.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PrincipalLimits {
    pub satellites: Option<BTreeSet<NodeId>>,
    /// The only class of commands that it may sign.
    pub class: Option<CommandClass>,
    #[serde(rename = "expires_at_ms")]
    pub expires_at: Option<MissionTime>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum LimitError {
    #[error("principal {principal} may not command satellite {satellite}")]
    Satellite { principal: PrincipalId, satellite: NodeId },
    #[error("principal {principal} may sign only {} commands", format!("{class:?}").to_lowercase())]
    Class { principal: PrincipalId, class: CommandClass },
    #[error("principal {principal} expires at {expires_at}, and the order can start later, until {time}")]
    Window { principal: PrincipalId, expires_at: MissionTime, time: MissionTime },
    #[error("principal {principal} has expired at {expires_at}")]
    Expired { principal: PrincipalId, expires_at: MissionTime },
}

impl Registry {
    pub fn get_principal_limits(&self, principal: PrincipalId) -> Option<&PrincipalLimits> {
        self.extensions.principal_limits.get(&principal)
    }

    /// Fails if a signature of `principal` on `order` does not count because of its limits.
    pub fn check_principal_limits(&self, principal: PrincipalId, order: &CommandOrder) -> Result<(), LimitError> {
        let Some(limits) = self.get_principal_limits(principal) else { return Ok(()) };
        if limits.satellites.as_ref().is_some_and(|satellites| !satellites.contains(&order.satellite)) {
            return Err(LimitError::Satellite { principal, satellite: order.satellite });
        }
        // From format 5 on, the command that a confirmation names decides; see `check_confirmation_limits`.
        let is_judged_by_target = order.compute_confirmed_id().is_some() && self.get_format() >= FleetFormat::V5;
        // A control order does not show the class of its target. Only one for a hazardous target needs two signers.
        let order_class = if order.action.is_control() {
            (order.needs_two_signers(self) && !is_judged_by_target).then_some(CommandClass::Hazardous)
        } else {
            Some(self.hazard_table.classify_action(&order.action))
        };
        // A group link can end the other members, and does not show their classes. Validators of format 4 must agree on blocks.
        let has_hazardous_link = order.extensions.group.is_some() && self.get_format() >= FleetFormat::V5;
        let link_class = has_hazardous_link.then_some(CommandClass::Hazardous);
        let mut classes = order_class.into_iter().chain(link_class);
        if let Some(class) = limits.class.filter(|class| classes.any(|other| other != *class)) {
            return Err(LimitError::Class { principal, class });
        }
        // A cancellation has the windows of its targets, and must reach each that was open before the expiry.
        let target_times = order.list_cancellation_targets().into_iter().map(|target| target.not_before);
        let own_time = if is_judged_by_target { order.not_before } else { order.get_start_deadline() };
        self.check_signed_time(principal, target_times.max().unwrap_or(own_time))
    }

    /// Fails if the limits of `principal` keep it from ending `target`, by a cancellation or by a decision of its group.
    pub fn check_cancellation_limits(&self, principal: PrincipalId, target: &CommandOrder) -> Result<(), LimitError> {
        self.check_target_class(principal, target)?;
        self.check_signed_time(principal, target.not_before)
    }

    /// Fails if the limits of `principal` keep it from confirming `target`.
    pub fn check_confirmation_limits(&self, principal: PrincipalId, target: &CommandOrder) -> Result<(), LimitError> {
        self.check_target_class(principal, target)?;
        self.check_signed_time(principal, target.get_start_deadline())
    }

    fn check_target_class(&self, principal: PrincipalId, target: &CommandOrder) -> Result<(), LimitError> {
        let is_hazardous = self.hazard_table.classify_action(&target.action) == CommandClass::Hazardous;
        if is_hazardous && !self.permits_hazardous_orders(principal) {
            return Err(LimitError::Class { principal, class: CommandClass::Routine });
        }
        Ok(())
    }

    fn check_signed_time(&self, principal: PrincipalId, time: MissionTime) -> Result<(), LimitError> {
        match self.get_principal_limits(principal).and_then(|limits| limits.expires_at) {
            Some(expires_at) if time > expires_at => Err(LimitError::Window { principal, expires_at, time }),
            _ => Ok(()),
        }
    }

    pub fn check_principal_expiry(&self, principal: PrincipalId, now: MissionTime) -> Result<(), LimitError> {
        match self.get_principal_limits(principal).and_then(|limits| limits.expires_at) {
            Some(expires_at) if now > expires_at => Err(LimitError::Expired { principal, expires_at }),
            _ => Ok(()),
        }
    }

    /// The early refusal of a validator. It is no rule of block validity, since it reads a clock. An expired principal may
    /// still log a governance operation, so that no expiry locks the fleet.
    pub fn check_submission_limits(&self, submission: &Submission, now: MissionTime) -> Result<(), LimitError> {
        if self.extensions.principal_limits.is_empty() {
            return Ok(());
        }
        for entry in submission.entries.iter().filter(|entry| !matches!(entry, Entry::Governance(_))) {
            self.check_principal_expiry(submission.client, now)?;
            match entry {
                Entry::Command(command) => self.check_principal_limits(submission.client, &command.order)?,
                Entry::PlanChange(signed) => self.check_principal_expiry(signed.change.planner, now)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns whether `principal` may be one of the two people who cancel or confirm a hazardous command.
    pub fn permits_hazardous_orders(&self, principal: PrincipalId) -> bool {
        self.get_principal_limits(principal).is_none_or(|limits| limits.class != Some(CommandClass::Routine))
    }

    pub(crate) fn set_principal_limits(&mut self, id: PrincipalId, limits: PrincipalLimits) -> Result<(), FormatError> {
        self.get_format().require_format(FleetFormat::V4, "limiting a principal")?;
        if limits == PrincipalLimits::default() {
            self.extensions.principal_limits.remove(&id);
        } else {
            self.extensions.principal_limits.insert(id, limits);
        }
        Ok(())
    }
}
