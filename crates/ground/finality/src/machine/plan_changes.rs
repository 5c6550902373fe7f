//! Passes logged plan changes to the gateways.

use super::Finality;
use orbital_protocol::*;
use std::sync::Arc;

impl Finality {
    /// Any operator can log a change, so an invalid one is no error of the log.
    pub(super) fn add_plan_change(&mut self, now: MissionTime, signed: &SignedPlanChange) {
        let signed = Arc::new(signed.clone());
        self.plan_changes.remove_expired_changes(now);
        match self.plan_changes.insert_change(self.verifier.get_context(), now, Arc::clone(&signed)) {
            Ok(true) => self.effects.gateway_messages.push(ToGateway::PlanChange(signed)),
            Ok(false) => {}
            Err(error) => tracing::debug!(%error, "ignored a logged plan change"),
        }
    }

    pub(super) fn list_plan_messages(&self) -> Vec<ToGateway> {
        self.plan_changes.copy_changes().into_iter().map(ToGateway::PlanChange).collect()
    }
}
