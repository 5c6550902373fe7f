//! A mission gate's packet is one command, although the gate may issue it under several identifiers.

use crate::{CommandCatalog, CommandReport, LoggedEntry};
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
            && !self.is_superseded()
            && now <= self.command.order.get_start_deadline()
    }

    /// A voided cancellation counts, since it shows the intent of operators.
    pub fn has_had_cancellation(&self) -> bool {
        self.cancellations.iter().any(|request| request.is_authorized || request.is_voided)
    }

    /// Returns whether two people have signed an uncancelled replacement of it or alternative to it, or a selection against it.
    pub fn is_superseded(&self) -> bool {
        let mut orders = self.group.iter().flat_map(|group| &group.orders);
        orders.any(|order| {
            order.request.is_authorized && !order.is_cancelled && order.get_chosen_member() != Some(self.id)
        })
    }

    /// Returns whether `entry` holds a repetition of this command by its owner.
    pub(crate) fn is_repeated_by(&self, entry: &LoggedEntry) -> bool {
        let own = &self.command.order;
        own.extensions.owner == Some(entry.leaf.client)
            && (entry.leaf.entry.get_order())
                .is_some_and(|order| order.get_repeated_id() == Some(self.id) && order.has_same_packet(own))
    }
}

impl CommandCatalog {
    /// Follows the repetitions back from `id`, to the packet's first identifier or to one whose order the catalog lacks.
    pub fn find_first_identifier(&self, id: CommandId) -> CommandId {
        std::iter::successors(Some(id), |id| self.find_order(*id)?.1.get_repeated_id()).last().unwrap_or(id)
    }

    /// Returns the center at which the repetitions and cancellations of the packet of `id` are logged, each before the other
    /// is looked for. It is that of the gate's first entry, whichever copies exist elsewhere.
    ///
    /// Unless `is_complete`, that entry may be unread, and the result is then `None`. A burn with one signature can be an
    /// operator's copy, unless `is_signed_by_gate`.
    pub fn find_repetition_center(
        &self,
        id: CommandId,
        registry: &Registry,
        is_complete: bool,
        is_signed_by_gate: bool,
    ) -> Option<NodeId> {
        let first_id = self.find_first_identifier(id);
        let gate_entries = self.list_entries(&first_id).filter_map(|entry| {
            let command = entry.leaf.entry.get_command().filter(|command| command.order.compute_id() == first_id)?;
            let max_signature_count = usize::from(is_complete || is_signed_by_gate || command.order.is_routine_only());
            let key = (command.signatures.len(), entry.leaf.time, entry.location);
            (command.signatures.len() <= max_signature_count).then_some(key)
        });
        let find_any_copy = || Some(self.find_order(first_id).or(self.find_order(id)).filter(|_| is_complete)?.0);
        let center = gate_entries.min().map(|(.., location)| location).or_else(find_any_copy)?.log.center;
        registry.list_active_centers().next().filter(|_| registry.is_center_retired(center)).or(Some(center))
    }
}
