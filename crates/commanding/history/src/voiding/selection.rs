//! Which commands a reader must look up to judge a [`StateChange`], if any.

use super::StateChange;
use crate::CommandReport;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

impl StateChange<'_> {
    /// Returns false only if [`Self::list_voided_commands`] is empty for any reports.
    pub fn may_affect_commands(&self) -> bool {
        let closes_log = |log: &LogId| {
            self.before.get_active_validators(*log).is_some() && self.after.get_active_validators(*log).is_none()
        };
        let [before, after] = [self.before, self.after].map(|state| &state.registry);
        self.may_invalidate_commands()
            || self.before.chain.logs.keys().any(closes_log)
            || (!after.parameters.has_wan && before.list_active_centers().any(|center| after.is_center_retired(center)))
            || before.principals != after.principals
            || before.extensions.principal_limits != after.extensions.principal_limits
            || before.list_satellites() != after.list_satellites()
            || before.parameters.max_command_validity_ms != after.parameters.max_command_validity_ms
            || before.get_format() != after.get_format()
    }

    /// Returns whether the change can void a valid command or release an unapproved one, whichever log holds it.
    pub fn may_invalidate_commands(&self) -> bool {
        let [before, after] = [self.before, self.after].map(|state| &state.registry);
        let keeps_authority = |(id, principal): (&PrincipalId, &Principal)| {
            let keeps_roles = |next: &Principal| principal.roles.iter().all(|role| next.roles.contains(role));
            let limits = after.get_principal_limits(*id);
            after.principals.get(id).is_some_and(|next| next.key == principal.key && keeps_roles(next))
                && (limits.is_none() || limits == before.get_principal_limits(*id))
        };
        // From format 5 on, an order with a group link is hazardous for the class limit.
        let limits_group_links = before.get_format() < FleetFormat::V5 && after.get_format() >= FleetFormat::V5;
        !before.principals.iter().all(keeps_authority)
            || (limits_group_links && after.principals.keys().any(|id| !after.permits_hazardous_orders(*id)))
            || after.extensions.governance.list_keys_revoked_since(before.governance_sequence).next().is_some()
            || before.hazard_table != after.hazard_table
            || before.extensions.recovery_rules != after.extensions.recovery_rules
            || before.parameters.max_command_validity_ms > after.parameters.max_command_validity_ms
            || before.list_satellites().into_iter().any(|satellite| !after.has_satellite(satellite))
    }

    /// Lists a superset of [`Self::list_voided_commands`] from `reports` that have every copy of their orders, and may lack
    /// any other entry.
    pub fn list_candidates<'a>(&self, reports: impl IntoIterator<Item = &'a CommandReport>) -> BTreeSet<CommandId> {
        let mut pending_ids = Vec::new();
        let mut successors = BTreeMap::<_, Vec<_>>::new();
        for report in reports.into_iter().filter(|report| report.get_terminal_outcome().is_none()) {
            let order = &report.command.order;
            // An outcome decides which copy counts, and a target which keys do.
            let needs_other_entries = !report.authority.other_copies.is_empty() || order.action.is_control();
            if needs_other_entries || self.find_cause(report).is_some() {
                pending_ids.push(report.id);
            }
            order.list_required_commands().for_each(|id| successors.entry(id).or_default().push(report.id));
        }
        let mut ids = BTreeSet::new();
        while let Some(id) = pending_ids.pop() {
            ids.insert(id);
            pending_ids.extend(successors.remove(&id).into_iter().flatten());
        }
        ids
    }
}
