//! Follows logged commands, and releases each one once it has the finality that its class needs.

mod checkpoint;
mod outcomes;
mod quota;

pub(crate) use checkpoint::TrackerCheckpoint;
pub use orbital_protocol::gateway::MAX_OPEN_COMMANDS_PER_AUTHOR;
pub use quota::{CancellationUsage, MAX_OPEN_CANCELLATION_BYTES};

use crate::{CommandIndex, Prover, outcome_keys::OutcomeKeys, tables};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_index::{Index, IndexTable};
use orbital_merkle::{MerkleError, SourceError, prove_inclusion};
use orbital_protocol::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// An expired command is still delivered for this long, so that its target signs that it did not run.
const EXPIRED_DELIVERY_MS: u64 = 2 * 86_400_000;

/// The clock may be ahead, so this many commands without a terminal outcome are kept after their delivery has ended.
const MAX_EXPIRED_COUNT: usize = 65_536;

/// Like [`MAX_OPEN_COMMANDS_PER_AUTHOR`], for cancellations. Validators admit under a third of it (see [`quota`]), so only a faulty principal with a faulty
/// validator can have one deferred.
const MAX_OPEN_CANCELLATIONS_PER_AUTHOR: usize = 262_144;

/// Cancellations have a share of their own, so that no number of commands defers one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct ShareId {
    author: PrincipalId,
    is_cancellation: bool,
}

impl ShareId {
    fn create_deferred_key(self, index: u64) -> Vec<u8> {
        codec::encode(&(self, index.to_be_bytes()))
    }

    fn get_capacity(self) -> usize {
        if self.is_cancellation { MAX_OPEN_CANCELLATIONS_PER_AUTHOR } else { MAX_OPEN_COMMANDS_PER_AUTHOR }
    }
}

/// One submitting principal's part of the tracker.
#[derive(Default)]
struct AuthorShare {
    /// Its open commands that have a class.
    deliverable_indexes: BTreeSet<u64>,
    /// Its expired or unauthorized open commands. In a full share, a new command evicts the oldest of them.
    undeliverable_indexes: BTreeSet<u64>,
    /// Its items in `deferred` from this index on are not tracked yet.
    first_deferred_index: Option<u64>,
    /// Whether `deliverable_indexes` may differ from those of the last [`CommandTracker::poll_cancellation_usage`].
    has_changed: bool,
}

impl AuthorShare {
    fn has_capacity(&self, id: ShareId) -> bool {
        self.deliverable_indexes.len() < id.get_capacity()
    }

    fn set_class(&mut self, index: u64, class: Option<CommandClass>) {
        self.remove_index(index);
        if class.is_some() {
            self.deliverable_indexes.insert(index);
        } else {
            self.undeliverable_indexes.insert(index);
        }
    }

    fn remove_index(&mut self, index: u64) {
        self.has_changed = true;
        self.deliverable_indexes.remove(&index);
        self.undeliverable_indexes.remove(&index);
    }
}

/// A command entry that may still need delivery.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct OpenCommand {
    id: CommandId,
    share_id: ShareId,
    satellite: NodeId,
    weight: usize,
    delivery_end: MissionTime,
    /// `None` while its signatures do not authorize it, or it is expired.
    class: Option<CommandClass>,
    is_expired: bool,
    /// See [`CommandOrder::is_ended_by`].
    is_cancellable: bool,
    #[borsh(skip)]
    released: Option<EntryStatus>,
}

pub(crate) struct CommandTracker {
    /// By index. A command leaves with its outcome, by [`MAX_EXPIRED_COUNT`], or by eviction from its [`AuthorShare`].
    open: BTreeMap<u64, OpenCommand>,
    /// Two indexes of `open`, so that an entry costs no scan of it.
    indexes_by_id: BTreeSet<(CommandId, u64)>,
    hazardous_indexes: BTreeSet<u64>,
    shares: BTreeMap<ShareId, AuthorShare>,
    /// The index of each command that has exceeded its share, by share and index.
    deferred: IndexTable<u64>,
    /// The first command that waits for a receipt, or that was resumed after the last release.
    first_awaiting_index: Option<u64>,
    /// The latest `delivery_end` of an expired command.
    latest_expiry: Option<MissionTime>,
    outcome_keys: OutcomeKeys,
    pub(crate) key_history: PrincipalKeyHistory,
    later_logs: BTreeMap<LogId, outcomes::LaterLog>,
}

impl CommandTracker {
    pub(crate) fn new(index: &Index, key_history: PrincipalKeyHistory) -> Self {
        Self {
            open: BTreeMap::new(),
            indexes_by_id: BTreeSet::new(),
            hazardous_indexes: BTreeSet::new(),
            shares: BTreeMap::new(),
            deferred: index.get_table(tables::DEFERRED_COMMANDS),
            first_awaiting_index: None,
            latest_expiry: None,
            outcome_keys: OutcomeKeys::default(),
            key_history,
            later_logs: BTreeMap::new(),
        }
    }

    pub(crate) fn get_first_awaiting_index(&self) -> Option<u64> {
        self.first_awaiting_index
    }

    /// Returns the index of the first cancellation that waits for a receipt.
    pub(crate) fn find_awaiting_cancellation(&self, source: &BundleSource<'_>) -> Option<u64> {
        let first_index = self.first_awaiting_index?;
        let shares = self.shares.iter().filter(|(id, _)| id.is_cancellation);
        let is_awaiting = |index: &&u64| source.select_status(**index, &self.open[*index]).is_none();
        shares.filter_map(|(_, share)| share.deliverable_indexes.range(first_index..).find(is_awaiting)).min().copied()
    }

    /// Returns the usage if it may have changed since the last call.
    pub(crate) fn poll_cancellation_usage(&mut self) -> Option<CancellationUsage> {
        let mut shares = Vec::from_iter(self.shares.iter_mut().filter(|(id, _)| id.is_cancellation));
        if shares.iter().all(|(_, share)| !share.has_changed) {
            return None;
        }
        let mut usage = CancellationUsage::default();
        for (id, share) in &mut shares {
            share.has_changed = false;
            for command in share.deliverable_indexes.iter().map(|index| &self.open[index]) {
                usage.add_weight(id.author, command.satellite, command.weight);
            }
        }
        Some(usage)
    }

    /// Returns the index of the first authorized hazardous command from `first_index` on.
    pub(crate) fn find_hazardous_index(&self, first_index: u64) -> Option<u64> {
        self.hazardous_indexes.range(first_index..).next().copied()
    }

    /// Returns the index of the last one below `end_index`.
    pub(crate) fn find_last_hazardous_index(&self, end_index: u64) -> Option<u64> {
        self.hazardous_indexes.range(..end_index).next_back().copied()
    }

    pub(crate) fn add_entry(
        &mut self,
        verifier: &RootVerifier,
        registry: &Registry,
        now: MissionTime,
        index: u64,
        leaf: &Leaf,
    ) {
        self.outcome_keys.add_leaf(verifier, registry, now, leaf);
        let entry = &leaf.entry;
        match entry {
            Entry::Command(command) if !command.signatures.is_empty() => {
                let share_id = ShareId { author: leaf.client, is_cancellation: is_cancellation(command) };
                let share = self.shares.entry(share_id).or_default();
                if share.has_capacity(share_id) && share.first_deferred_index.is_none() {
                    return self.open_command(verifier.get_context(), registry, now, index, share_id, command);
                }
                share.first_deferred_index.get_or_insert_with(|| {
                    tracing::warn!(author = share_id.author.0, index, "deferring commands: too many are open");
                    index
                });
                self.deferred.insert_value(&share_id.create_deferred_key(index), &index);
            }
            _ => {
                for ended_index in self.list_ended_indexes(verifier, registry, &self.outcome_keys, leaf) {
                    self.remove_command(ended_index);
                }
            }
        }
    }

    /// Tracks the deferred commands that now fit in their authors' shares, in log order.
    pub(crate) fn resume_deferred_commands(
        &mut self,
        view: &dyn LogView,
        command_index: &CommandIndex,
        context: &CryptoContext,
        registry: &Registry,
        now: MissionTime,
    ) -> Result<(), MerkleError> {
        for share_id in Vec::from_iter(self.shares.keys().copied()) {
            while let Some(share) = self.shares.get_mut(&share_id).filter(|share| share.has_capacity(share_id))
                && let Some(first_index) = share.first_deferred_index
            {
                let [start_key, end_key] = [first_index, u64::MAX].map(|index| share_id.create_deferred_key(index));
                let index = self.deferred.read_range(&start_key, Some(&end_key)).next().transpose();
                let Some(index) = index.map_err(|error| SourceError(error.to_string()))? else {
                    share.first_deferred_index = None;
                    break;
                };
                // After a read error the command is delivered again, and its target does not run it twice.
                if let Entry::Command(command) = view.read_leaf(index)?.entry
                    && !command_index.has_terminal_outcome(&command.order).unwrap_or(false)
                {
                    self.open_command(context, registry, now, index, share_id, &command);
                    // A hazardous command may be root-final already, so the next release must cover it too.
                    self.await_release(index);
                }
                self.shares.entry(share_id).or_default().first_deferred_index = Some(index + 1);
            }
        }
        Ok(())
    }

    fn open_command(
        &mut self,
        context: &CryptoContext,
        registry: &Registry,
        now: MissionTime,
        index: u64,
        share_id: ShareId,
        command: &SignedCommand,
    ) {
        let share = self.shares.entry(share_id).or_default();
        if share.deliverable_indexes.len() + share.undeliverable_indexes.len() >= MAX_OPEN_COMMANDS_PER_AUTHOR
            && let Some(&evicted_index) = share.undeliverable_indexes.first()
        {
            self.remove_command(evicted_index);
        }
        let CommandOrder { satellite, not_after, .. } = command.order;
        let id = command.order.compute_id();
        let delivery_end = not_after.add_ms(EXPIRED_DELIVERY_MS);
        let is_expired = now > delivery_end;
        let class = if is_expired { None } else { classify_command(context, registry, &self.key_history, command) };
        let is_cancellable = command.order.is_ended_by(OutcomeKind::Cancelled);
        self.insert_command(
            index,
            OpenCommand {
                id,
                share_id,
                satellite,
                weight: quota::compute_weight(command),
                delivery_end,
                class,
                is_expired,
                is_cancellable,
                released: None,
            },
        );
    }

    fn insert_command(&mut self, index: u64, command: OpenCommand) {
        self.latest_expiry = self.latest_expiry.max(command.is_expired.then_some(command.delivery_end));
        match command.class {
            Some(CommandClass::Routine) => self.await_release(index),
            Some(CommandClass::Hazardous) => _ = self.hazardous_indexes.insert(index),
            None => {}
        }
        self.shares.entry(command.share_id).or_default().set_class(index, command.class);
        self.indexes_by_id.insert((command.id, index));
        self.later_logs.clear();
        self.open.insert(index, command);
    }

    fn await_release(&mut self, index: u64) {
        self.first_awaiting_index = Some(self.first_awaiting_index.map_or(index, |first| first.min(index)));
    }

    fn remove_command(&mut self, index: u64) {
        let command = self.open.remove(&index).expect("index names an open command");
        self.shares.entry(command.share_id).or_default().remove_index(index);
        self.indexes_by_id.remove(&(command.id, index));
        self.hazardous_indexes.remove(&index);
    }

    /// Classifies the open commands again after a change of the registry.
    pub(crate) fn reauthorize_commands(
        &mut self,
        view: &dyn LogView,
        context: &CryptoContext,
        registry: &Registry,
    ) -> Result<(), MerkleError> {
        for (index, open) in self.open.iter_mut().filter(|(_, open)| !open.is_expired) {
            if let Entry::Command(command) = view.read_leaf(*index)?.entry {
                let class = classify_command(context, registry, &self.key_history, &command);
                if class != open.class {
                    // Gateways drop a bundle that no longer verifies.
                    open.released = None;
                }
                open.class = class;
                self.shares.entry(open.share_id).or_default().set_class(*index, open.class);
                match open.class {
                    Some(CommandClass::Hazardous) => self.hazardous_indexes.insert(*index),
                    _ => self.hazardous_indexes.remove(index),
                };
            }
        }
        Ok(())
    }

    /// Returns whether the clock has stepped back into the delivery period of an expired command.
    pub(crate) fn has_premature_expiry(&self, now: MissionTime) -> bool {
        Some(now) <= self.latest_expiry
    }

    /// Marks exactly the commands whose delivery has ended at `now` as expired. One that loses the mark needs
    /// [`Self::reauthorize_commands`].
    pub(crate) fn update_expiry(&mut self, now: MissionTime) {
        let mut expired = Vec::new();
        for (index, command) in &mut self.open {
            command.is_expired = now > command.delivery_end;
            if command.is_expired {
                command.class = None;
                command.released = None;
                self.shares.entry(command.share_id).or_default().set_class(*index, None);
                self.hazardous_indexes.remove(index);
                expired.push((command.delivery_end, *index));
            }
        }
        expired.sort_unstable();
        self.latest_expiry = expired.last().map(|(delivery_end, _)| *delivery_end);
        for (_, index) in expired.iter().rev().skip(MAX_EXPIRED_COUNT) {
            self.remove_command(*index);
        }
    }

    /// Returns the bundles from `first_index` on that have become possible since the last call. `first_index` must not
    /// exceed [`Self::get_first_awaiting_index`].
    pub(crate) fn release_bundles(
        &mut self,
        source: &BundleSource<'_>,
        now: MissionTime,
        first_index: u64,
    ) -> Result<Vec<CommandBundle>, MerkleError> {
        let mut releases = Vec::new();
        for (index, command) in self.open.range_mut(first_index..).filter(|(_, command)| now <= command.delivery_end) {
            let status = source.select_status(*index, command);
            if let Some(status) = status.filter(|status| Some(*status) != command.released) {
                releases.push((source.read_bundle(*index, status)?, status, command));
            }
        }
        let mark_released = |(bundle, status, command): (CommandBundle, EntryStatus, &mut OpenCommand)| {
            command.released = Some(status);
            bundle
        };
        let bundles = releases.into_iter().map(mark_released).collect();
        let awaiting = (self.open.range(first_index..))
            .filter(|(_, command)| now <= command.delivery_end && source.accepts_receipt(command))
            .find(|(_, command)| command.released.is_none());
        self.first_awaiting_index = awaiting.map(|(index, _)| *index);
        Ok(bundles)
    }

    pub(crate) fn list_bundles(&self, source: &BundleSource<'_>) -> Result<Vec<CommandBundle>, MerkleError> {
        let read_bundle = |(index, command): (&u64, &OpenCommand)| {
            Some(source.read_bundle(*index, source.select_status(*index, command)?))
        };
        self.open.iter().filter_map(read_bundle).collect()
    }
}

/// Moves the commands behind all other messages, cancellations included: a gateway may uplink a command as soon as it has
/// received it.
pub(crate) fn prioritize_cancellations(messages: &mut [ToGateway]) {
    messages.sort_by_key(is_command_other_than_cancellation);
}

pub(crate) fn is_command_other_than_cancellation(message: &ToGateway) -> bool {
    matches!(message, ToGateway::Command(bundle) if !bundle.get_command().is_ok_and(is_cancellation))
}

/// Returns `None` unless the signatures of `command` authorize it, or [`may_have_unknown_key`] holds.
fn classify_command(
    context: &CryptoContext,
    registry: &Registry,
    key_history: &PrincipalKeyHistory,
    command: &SignedCommand,
) -> Option<CommandClass> {
    match command.authorize(context, &key_history.resolve_registry(context, registry, command)) {
        Err(CommandError::MissingOperator) if may_have_unknown_key(registry, command) => Some(CommandClass::Routine),
        result => result.ok(),
    }
}

/// Returns whether `command` is a cancellation that an operator may have signed with a replaced key. Another center may
/// have logged that key's registration, so only the gateways can judge it.
fn may_have_unknown_key(registry: &Registry, command: &SignedCommand) -> bool {
    let mut signers = command.signatures.iter().filter_map(|(id, _)| registry.principals.get(id));
    // The keys of genesis are known, and any other takes one operation to register and one to replace.
    is_cancellation(command)
        && registry.governance_sequence >= 2
        && signers.any(|principal| principal.roles.contains(&Role::Operator))
}

fn is_cancellation(command: &SignedCommand) -> bool {
    command.order.action.is_cancellation()
}

/// The proofs from which bundles are built.
pub(crate) struct BundleSource<'a> {
    pub(crate) view: &'a dyn LogView,
    pub(crate) prover: &'a Prover,
    /// The newest receipt, unless the local log contradicts the root.
    pub(crate) receipt: Option<&'a Receipt>,
}

impl BundleSource<'_> {
    /// Returns whether a receipt suffices for `command`. A cancellation must outlast its epoch, as a root-final command does.
    fn accepts_receipt(&self, command: &OpenCommand) -> bool {
        command.class == Some(CommandClass::Routine)
            && (self.prover.is_acknowledging() || command.share_id.is_cancellation)
    }

    /// Returns the finality with which `command`, at `index`, can leave now.
    fn select_status(&self, index: u64, command: &OpenCommand) -> Option<EntryStatus> {
        let has_receipt =
            self.accepts_receipt(command) && self.receipt.is_some_and(|receipt| index < receipt.checkpoint.size);
        let ground_final = has_receipt.then_some(EntryStatus::GroundFinal);
        let root_final = self.find_root_record(index).map(|_| EntryStatus::RootFinal);
        match (command.class?, self.prover.is_acknowledging()) {
            (CommandClass::Routine, true) if command.share_id.is_cancellation => ground_final.or(root_final),
            (CommandClass::Routine, true) => ground_final,
            _ => root_final.or(ground_final),
        }
    }

    fn find_root_record(&self, index: u64) -> Option<&Arc<RecordProof>> {
        // A log that was restored from a backup can be shorter than a stored record.
        let sizes = index + 1..=self.view.get_size();
        self.prover.knowledge.list_matching_records().find(|record| sizes.contains(&record.record.checkpoint.size))
    }

    fn read_bundle(&self, index: u64, status: EntryStatus) -> Result<CommandBundle, MerkleError> {
        let finality = match (status, self.receipt, self.find_root_record(index)) {
            (EntryStatus::GroundFinal, Some(receipt), _) => CommandFinality::GroundFinal(receipt.clone()),
            (EntryStatus::RootFinal, _, Some(record)) => CommandFinality::RootFinal(Arc::clone(record)),
            _ => unreachable!("select_status returns only a status whose proof exists"),
        };
        let mut bundle = CommandBundle { leaf: self.view.read_leaf(index)?, index, inclusion: Vec::new(), finality };
        bundle.inclusion = prove_inclusion(self.view, index, bundle.get_checkpoint().size)?;
        Ok(bundle)
    }
}
