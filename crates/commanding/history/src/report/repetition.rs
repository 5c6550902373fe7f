//! A mission gate's packet is one command, although the gate may issue it under several identifiers.

use crate::{CommandReport, LoggedEntry};
use orbital_protocol::*;

impl CommandReport {
    /// Returns whether it has ended only because of its predecessor, so that its mission gate may issue the packet again.
    pub fn is_blocked_packet(&self) -> bool {
        self.get_terminal_outcome() == Some(OutcomeKind::PredecessorFailed) && self.command.order.is_repeatable()
    }

    /// Returns whether its packet can still run under an identifier that no log has yet.
    pub fn may_be_repeated(&self, now: MissionTime) -> bool {
        self.command.order.is_repeatable()
            && self.get_terminal_outcome().is_none_or(|kind| kind == OutcomeKind::PredecessorFailed)
            && self.repeated_as.is_none()
            && !self.has_had_cancellation()
            && now <= self.command.order.get_start_deadline()
    }

    /// A voided cancellation counts, since it shows the intent of operators.
    pub fn has_had_cancellation(&self) -> bool {
        self.cancellations.iter().any(|request| request.is_authorized || request.is_voided)
    }

    /// Returns the center at which both its repetition and its cancellation are logged, each before the other is looked for.
    pub fn get_repetition_center(&self, registry: &Registry) -> NodeId {
        let center = self.location.log.center;
        registry.list_active_centers().next().filter(|_| registry.is_center_retired(center)).unwrap_or(center)
    }

    /// Returns whether `entry` holds a repetition of this command by its owner.
    pub(crate) fn is_repeated_by(&self, entry: &LoggedEntry) -> bool {
        let own = &self.command.order;
        own.extensions.owner == Some(entry.leaf.client)
            && (entry.leaf.entry.get_order())
                .is_some_and(|order| order.get_repeated_id() == Some(self.id) && order.has_same_packet(own))
    }
}
