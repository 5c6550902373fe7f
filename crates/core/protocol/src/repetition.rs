//! The orders of one packet of a mission gate.
//!
//! The gate issues a packet again if its predecessor has not succeeded. That *repetition* names the blocked order, so that whoever
//! cancels the one finds the other. A satellite needs neither the name nor the marker, so both are in fields that it ignores.

use crate::*;

/// Ends the nonce of an ordered port's packet, unless [`CommandOrder::is_routine_only`] shows its origin.
const REPEATABLE_MARKER: [u8; 6] = *b"repeat";
/// Starts the reason of a repetition. The blocked command's identifier follows.
const REPETITION_PREFIX: &str = "replaces ";
const ID_TEXT_BYTES: usize = 64;
const DEFAULT_REASON_SUFFIX: &str = ", whose predecessor has not succeeded";

impl CommandOrder {
    /// Marks the packet of an ordered port. Call it after [`Self::set_routine_only`]. It can change the identifier.
    pub fn mark_repeatable(&mut self) {
        if !self.is_routine_only() {
            *self.nonce.last_chunk_mut().expect("the marker is shorter than a nonce") = REPEATABLE_MARKER;
        }
    }

    /// Returns whether a mission gate issues this packet again if its predecessor does not succeed.
    pub fn is_repeatable(&self) -> bool {
        self.predecessor.is_some() && (self.is_routine_only() || self.nonce.ends_with(&REPEATABLE_MARKER))
    }

    /// Returns an order for the same packet and times, which names this one and has no predecessor yet.
    pub fn create_repetition(&self, nonce: [u8; 16], issued_at: MissionTime) -> Self {
        let suffix = match (self.split_reason(), &self.extensions.reason) {
            (Some((_, suffix)), _) => suffix.to_owned(),
            (None, Some(reason)) => format!("; {reason}"),
            (None, None) => DEFAULT_REASON_SUFFIX.to_owned(),
        };
        let mut reason = format!("{REPETITION_PREFIX}{}{suffix}", self.compute_id());
        reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
        let extensions =
            OrderExtensions { issued_at: Some(issued_at), reason: Some(reason), ..self.extensions.clone() };
        Self { nonce, predecessor: None, extensions, ..self.clone() }
    }

    /// Returns the command that this order claims to repeat. See [`Self::has_same_packet`].
    pub fn get_repeated_id(&self) -> Option<CommandId> {
        let is_plain_packet = matches!(self.action, CommandAction::Packet { .. }) && self.extensions.group.is_none();
        self.split_reason().filter(|_| is_plain_packet).map(|(id, _)| id)
    }

    /// Returns whether both orders have what a repetition keeps.
    pub fn has_same_packet(&self, other: &Self) -> bool {
        let list_fields = |order: &Self| {
            (order.satellite, order.not_before, order.not_after, order.execute_at, order.extensions.owner)
        };
        list_fields(self) == list_fields(other) && self.action == other.action
    }

    /// Returns the key under which a validator lists the repetitions of command `id`. It is not `id`, since a client that does not
    /// know repetitions rejects an answer with one.
    pub fn derive_repetition_key(id: CommandId) -> Hash {
        codec::hash_value("orbital/1/repetition-key", &id)
    }

    fn split_reason(&self) -> Option<(CommandId, &str)> {
        let text = self.extensions.reason.as_ref()?.strip_prefix(REPETITION_PREFIX)?;
        let (id, suffix) = text.split_at_checked(ID_TEXT_BYTES)?;
        Some((id.parse().ok()?, suffix))
    }
}
