//! Defers what exceeds a share, and never releases a command without its cancellation.
//!
//! A new cancellation is always released, since its command may be in another log. It displaces the oldest one, which the
//! gateways have had. One deferred cancellation of each open command is *attached* to it, and is outside the limit.

use super::{CommandTracker, ShareId, may_have_unknown_key};
use crate::{CommandIndex, command_index::compute_fingerprint};
use orbital_merkle::{MerkleError, SourceError};
use orbital_protocol::*;

impl CommandTracker {
    /// Defers the oldest deliverable commands of `share_id` until another fits.
    pub(super) fn reserve_capacity(&mut self, share_id: ShareId) {
        while let Some(share) = self.shares.get(&share_id).filter(|share| !share.has_capacity())
            && let Some(&index) = share.deliverable_indexes.first()
        {
            let cancelled_ids = self.open[&index].cancelled_ids.clone();
            self.remove_command(index);
            self.defer_command(share_id, index, cancelled_ids);
        }
    }

    pub(super) fn defer_command(&mut self, share_id: ShareId, index: u64, cancelled_ids: Vec<CommandId>) {
        let first_index = self.shares.entry(share_id).or_default().first_deferred_index.get_or_insert_with(|| {
            tracing::warn!(author = share_id.author.0, index, "deferring commands: too many are open");
            index
        });
        *first_index = index.min(*first_index);
        self.deferred.insert_item((share_id, index));
        for command in cancelled_ids {
            self.deferred_cancellations.insert_item((compute_fingerprint(&command), index));
            if self.list_authorized_copies(command).next().is_some() {
                self.schedule_cancellation_check(command, index);
            }
        }
    }

    /// Withholds `command` until [`Self::attach_cancellations`], if it may have a deferred cancellation from `first_index` on.
    pub(super) fn schedule_cancellation_check(&mut self, command: CommandId, first_index: u64) {
        if !matches!(self.find_deferred_cancellation(command, first_index), Ok(None)) {
            let scheduled_index = self.unchecked_commands.entry(command).or_insert(first_index);
            *scheduled_index = first_index.min(*scheduled_index);
        }
    }

    /// Resumes, for each unchecked command without an attached cancellation, the first deferred one with authority over it.
    pub(super) fn attach_cancellations(
        &mut self,
        view: &dyn LogView,
        command_index: &CommandIndex,
        context: &CryptoContext,
        registry: &Registry,
        now: MissionTime,
    ) -> Result<(), MerkleError> {
        while let Some((&command, &(mut first_index))) = self.unchecked_commands.first_key_value() {
            let mut copies = Vec::new();
            for index in Vec::from_iter(self.list_authorized_copies(command)) {
                if let Entry::Command(copy) = view.read_leaf(index)?.entry {
                    copies.push(*copy);
                    self.await_release(index);
                }
            }
            while self.is_slot_free(command, None)
                && let Some(index) = self.find_deferred_cancellation(command, first_index)?
            {
                first_index = index + 1;
                let leaf = view.read_leaf(index)?;
                if let Entry::Command(cancellation) = leaf.entry
                    && cancellation.order.is_unconditional()
                    && let Some(author) = self.select_slot(context, registry, &cancellation, leaf.client, &copies)
                    && self.is_slot_free(command, author)
                    && !command_index.has_terminal_outcome(&cancellation.order).unwrap_or(false)
                {
                    if self.open.contains_key(&index) {
                        self.remove_command(index);
                    }
                    let share_id = ShareId { author: leaf.client, is_cancellation: true, is_attached: true };
                    self.open_command(context, registry, now, index, share_id, &cancellation);
                    self.attached_indexes.insert((command, author), index);
                }
            }
            self.unchecked_commands.remove(&command);
        }
        Ok(())
    }

    /// Returns the second part of the key in `attached_indexes`, unless `cancellation` has authority over none of `copies`.
    fn select_slot(
        &self,
        context: &CryptoContext,
        registry: &Registry,
        cancellation: &SignedCommand,
        author: PrincipalId,
        copies: &[SignedCommand],
    ) -> Option<Option<PrincipalId>> {
        let resolved = self.key_history.resolve_registry(context, registry, cancellation);
        if cancellation.authorize(context, &resolved).is_ok()
            && copies.iter().any(|copy| cancellation.may_cancel(copy, context, &resolved))
        {
            return Some(None);
        }
        let has_unverified_signature =
            cancellation.list_valid_signers(context, &resolved).count() < cancellation.signatures.len();
        (has_unverified_signature && !copies.is_empty() && may_have_unknown_key(registry, cancellation))
            .then_some(Some(author))
    }

    fn is_slot_free(&self, command: CommandId, author: Option<PrincipalId>) -> bool {
        self.attached_indexes.get(&(command, author)).is_none_or(|index| self.open[index].class.is_none())
    }

    fn list_authorized_copies(&self, command: CommandId) -> impl Iterator<Item = u64> {
        let indexes = self.indexes_by_id.range((command, 0)..=(command, u64::MAX)).map(|(_, index)| *index);
        indexes.filter(|index| self.open[index].class.is_some())
    }

    fn find_deferred_cancellation(&self, command: CommandId, first_index: u64) -> Result<Option<u64>, SourceError> {
        let fingerprint = compute_fingerprint(&command);
        let item = self.deferred_cancellations.read_first_from((fingerprint, first_index));
        let item = item.map_err(|error| SourceError(error.to_string()))?;
        Ok(item.filter(|(found, _)| *found == fingerprint).map(|(_, index)| index))
    }
}
