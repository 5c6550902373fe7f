//! Finds the entries of one log that concern a command, and the log's governance operations.
//!
//! Nothing is evicted. Each entry belongs to the *owner* that answers for it: the satellite that signed it, or else
//! the client that logged it. An owner's repetitions take no space, and an owner has a bounded share of each answer,
//! so no owner can displace the entries of another.

use crate::{order_index::OrderIndex, overlap_index::OverlapIndex, tables};
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use orbital_index::{Index, IndexTable};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// Of the entries that one owner has about one command in one [`SlotKind`], an answer holds this many of the oldest,
/// and as many of the newest.
const MAX_EDGE_COUNT: usize = 4;
/// The same for the orders of a group.
const MAX_GROUP_EDGE_COUNT: usize = MAX_GROUP_RIVAL_COUNT + 1;
/// Above this size each share shrinks, to at least 1 entry per edge, because a validator truncates a response at 1,024.
const TARGET_ANSWER_SIZE: usize = 512;

/// The indexes of the entries about one command, each list in log order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CommandHistory {
    /// The first holds the order; later ones add signatures.
    pub command_indexes: Vec<u64>,
    /// The orders that cancel or confirm it, and the later orders of its group.
    pub request_indexes: Vec<u64>,
    pub delivery_indexes: Vec<u64>,
    pub outcome_indexes: Vec<u64>,
}

impl CommandHistory {
    /// Lists all indexes. Deliveries, which prove nothing, come last.
    pub fn list_indexes(self) -> Vec<u64> {
        [self.command_indexes, self.outcome_indexes, self.request_indexes, self.delivery_indexes].concat()
    }
}

/// A digest of a [`CommandId`]. A prefix would not do, because an entry can name any identifier.
type Fingerprint = [u8; 12];

/// The index holds the first entry of each slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Slot {
    command: Fingerprint,
    kind: SlotKind,
    /// A satellite's number for a verified outcome, and a client's otherwise.
    owner: u32,
    /// Separates entries of one kind that say different things.
    variant: u32,
}

/// Entries that failed verification are indexed too, since their key may be older or newer than the known registry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum SlotKind {
    Order,
    AuthorizedOrder,
    Request,
    AuthorizedRequest,
    Uplink,
    Expiry,
    /// The number is a [`KeyStatus`], or `None` if the signature did not verify.
    Outcome(OutcomeKind, Option<u8>),
    /// The order names the command as the first of its group.
    GroupOrder {
        is_authorized: bool,
    },
}

impl SlotKind {
    fn get_max_edge_count(self) -> usize {
        if matches!(self, Self::GroupOrder { .. }) { MAX_GROUP_EDGE_COUNT } else { MAX_EDGE_COUNT }
    }
}

pub struct CommandIndex {
    /// The key is the encoded slot, which begins with its command.
    slots: IndexTable<(Slot, u64)>,
    /// The indexes, by rank and index. The rank of an operation is 0 if its signatures verified, and otherwise counts the
    /// unverified operations of its author.
    operations: IndexTable<u64>,
    operation_hashes: IndexTable<()>,
    /// By author.
    unverified_operation_counts: IndexTable<u64>,
    orders: OrderIndex,
    overlaps: OverlapIndex,
}

impl Default for CommandIndex {
    /// The result keeps everything in memory.
    fn default() -> Self {
        Self::new(&Index::default())
    }
}

impl CommandIndex {
    /// Continues with the entries that `index` has.
    pub fn new(index: &Index) -> Self {
        Self {
            slots: index.get_table(tables::SLOTS),
            operations: index.get_table(tables::OPERATIONS),
            operation_hashes: index.get_table(tables::OPERATION_HASHES),
            unverified_operation_counts: index.get_table(tables::UNVERIFIED_OPERATION_COUNTS),
            orders: OrderIndex::new(index),
            overlaps: OverlapIndex::new(index),
        }
    }

    /// Adds the leaf at `index`. Calls must be in log order. `registry` is the newest that the caller knows. After a
    /// read error the index is damaged, and the leaf may be missing from it.
    pub fn add_leaf(&mut self, verifier: &RootVerifier, registry: &Registry, index: u64, leaf: &Leaf) {
        let context = verifier.get_context();
        let author = leaf.client;
        match &leaf.entry {
            Entry::Command(command) => self.add_command(context, registry, index, author, command),
            Entry::Governance(governance) => self.add_governance(context, registry, index, author, governance),
            Entry::PlanChange(signed) => self.orders.add_plan_change(index, &signed.change),
            Entry::Attachment { bytes } => {
                let command = compute_fingerprint(&Attachment::derive_index_key(Hash::compute(bytes)));
                // Every copy is the same file, so the first serves all authors.
                self.fill_slot(Slot { command, kind: SlotKind::Order, owner: 0, variant: 0 }, index);
            }
            Entry::Delivery(delivery) => {
                let (kind, variant) = match delivery.event {
                    DeliveryEvent::Uplinked { satellite } => (SlotKind::Uplink, satellite.0.into()),
                    DeliveryEvent::Expired => (SlotKind::Expiry, 0),
                };
                let command = compute_fingerprint(&delivery.command);
                self.fill_slot(Slot { command, kind, owner: author.0, variant }, index);
            }
            _ => self.add_outcome(verifier, registry, index, leaf),
        }
    }

    /// Returns `None` if no entry concerns `command`.
    pub fn get_history(&self, command: &CommandId) -> io::Result<Option<CommandHistory>> {
        let mut groups = BTreeMap::<_, Vec<u64>>::new();
        for item in self.read_slots(command) {
            let (slot, index) = item?;
            let indexes = groups.entry((slot.kind, slot.owner)).or_default();
            indexes.insert(indexes.partition_point(|other| *other < index), index);
            if indexes.len() > 2 * slot.kind.get_max_edge_count() {
                indexes.remove(slot.kind.get_max_edge_count());
            }
        }
        if groups.is_empty() {
            return Ok(None);
        }
        let fair_count = TARGET_ANSWER_SIZE / (2 * groups.len());
        let mut selected = BTreeSet::new();
        for ((kind, _), indexes) in groups {
            let edge_count = fair_count.clamp(1, kind.get_max_edge_count());
            let edges = indexes.iter().take(edge_count).chain(indexes.iter().rev().take(edge_count));
            selected.extend(edges.map(|index| (*index, kind)));
        }
        let mut history = CommandHistory::default();
        for (index, kind) in selected {
            match kind {
                SlotKind::Order | SlotKind::AuthorizedOrder => history.command_indexes.push(index),
                SlotKind::Request | SlotKind::AuthorizedRequest | SlotKind::GroupOrder { .. } => {
                    history.request_indexes.push(index)
                }
                SlotKind::Uplink | SlotKind::Expiry => history.delivery_indexes.push(index),
                SlotKind::Outcome(..) => history.outcome_indexes.push(index),
            }
        }
        Ok(Some(history))
    }

    /// Returns whether the target of `order` has signed a terminal outcome for it, with a key that was not replaced.
    pub(crate) fn has_terminal_outcome(&self, order: &CommandOrder) -> io::Result<bool> {
        let outcomes = self.read_outcomes(order.satellite, order.compute_id());
        outcomes.process_results(|mut outcomes| outcomes.any(|(kind, _)| order.is_ended_by(kind)))
    }

    /// Returns the index of a success that `satellite` has signed for `command`, or else that of another terminal outcome.
    pub(crate) fn find_terminal_outcome_index(&self, satellite: NodeId, command: CommandId) -> io::Result<Option<u64>> {
        self.read_outcomes(satellite, command).process_results(|outcomes| {
            let terminal = outcomes.filter(|(kind, _)| kind.is_terminal());
            terminal.map(|(kind, index)| (kind.is_success(), index)).max().map(|(_, index)| index)
        })
    }

    /// Lists the first copy of each governance entry. Verified ones come first, and the others by turns of their
    /// authors, so that one author's invalid entries do not delay a reader.
    pub fn list_governance_indexes(&self, skip_count: usize, max_count: usize) -> io::Result<Vec<u64>> {
        let indexes = self.operations.read_prefix(&[]);
        indexes.process_results(|indexes| indexes.skip(skip_count).take(max_count).collect())
    }

    /// Selects among the first `size` entries, which must have been added.
    pub fn list_orders(&self, selection: ledger::OrderSelection, size: u64) -> io::Result<ledger::IndexedOrders> {
        self.orders.list_orders(selection, size)
    }

    /// See [`ledger::Request::FindOverlappingOrders`].
    pub fn list_overlapping_indexes(&self, query: ledger::OverlapQuery) -> io::Result<Vec<u64>> {
        self.overlaps.list_indexes(query)
    }

    /// Lists the slots of `command`, each with the index of its first entry.
    fn read_slots(&self, command: &CommandId) -> impl Iterator<Item = io::Result<(Slot, u64)>> + use<'_> {
        self.slots.read_prefix(&compute_fingerprint(command))
    }

    /// Lists the outcomes that `satellite` has signed for `command` with a key that was not replaced, each with its index.
    fn read_outcomes(
        &self,
        satellite: NodeId,
        command: CommandId,
    ) -> impl Iterator<Item = io::Result<(OutcomeKind, u64)>> {
        self.read_slots(&command).filter_map_ok(move |(slot, index)| match slot.kind {
            SlotKind::Outcome(kind, Some(status)) if status != KeyStatus::Replaced as u8 => {
                (slot.owner == u32::from(satellite.0)).then_some((kind, index))
            }
            _ => None,
        })
    }

    fn has_slot(&self, slot: Slot) -> io::Result<bool> {
        Ok(self.slots.read_value(&codec::encode(&slot))?.is_some())
    }

    fn add_command(
        &mut self,
        context: &CryptoContext,
        registry: &Registry,
        index: u64,
        author: PrincipalId,
        command: &SignedCommand,
    ) {
        let is_authorized = || command.authorize(context, registry).is_ok();
        let order = &command.order;
        let id = command.order.compute_id();
        self.orders.add_order(index, id, order);
        self.overlaps.add_command(context, registry, index, id, command);
        let is_order = |(slot, _): (Slot, u64)| slot.kind <= SlotKind::AuthorizedOrder;
        if order.get_final_campaign_link().is_some() && !self.read_slots(&id).map_while(Result::ok).any(is_order) {
            self.orders.add_campaign_end(index);
        }
        let signature_count = command.signatures.len().min(MAX_COMMAND_SIGNATURE_COUNT + 1) as u32;
        let mut slot = Slot {
            command: compute_fingerprint(&id),
            kind: SlotKind::Order,
            owner: author.0,
            variant: signature_count,
        };
        // A copy of a cancellation by an operator without authority must not mask that of another.
        if order.action.is_control() && command.signatures.len() <= MAX_COMMAND_SIGNATURE_COUNT {
            let signers: BTreeSet<_> =
                command.list_valid_signers(context, registry).map(|(signer, _)| signer).collect();
            slot.variant = compute_variant(&signers);
        }
        // Signatures are checked only to keep an invalid copy from masking a valid one.
        if self.has_slot(slot).unwrap_or(false) && is_authorized() {
            slot.kind = SlotKind::AuthorizedOrder;
        }
        self.fill_slot(slot, index);
        if let Some(group) = order.get_group_id() {
            let kind = SlotKind::GroupOrder { is_authorized: is_authorized() };
            let variant = compute_variant(&id);
            self.fill_slot(Slot { command: compute_fingerprint(&group), kind, owner: author.0, variant }, index);
        }
        if let Some(key) = order.get_repeated_id().map(CommandOrder::derive_repetition_key) {
            let (command, variant) = (compute_fingerprint(&key), compute_variant(&id));
            self.fill_slot(Slot { command, kind: SlotKind::Request, owner: author.0, variant }, index);
        }
        for target in order.list_target_ids() {
            let kind = if is_authorized() { SlotKind::AuthorizedRequest } else { SlotKind::Request };
            let variant = compute_variant(&(id, slot.variant));
            self.fill_slot(Slot { command: compute_fingerprint(&target), kind, owner: author.0, variant }, index);
        }
    }

    fn add_outcome(&mut self, verifier: &RootVerifier, registry: &Registry, index: u64, leaf: &Leaf) {
        let outcomes = leaf.entry.list_outcomes();
        if outcomes.is_empty() {
            return;
        }
        self.orders.add_outcome_times(index, leaf);
        let key_status = leaf.entry.verify_satellite_signature(verifier).ok();
        // It covers the signature, because a satellite signs a link again after a change of its key.
        let variant = compute_variant(&leaf.entry);
        for outcome in outcomes {
            if key_status.is_some_and(|status| status != KeyStatus::Replaced) {
                self.orders.add_outcome(outcome);
                self.overlaps.add_outcome(outcome);
                if let Some(command) = self.find_unlisted_copy(leaf, outcome) {
                    self.orders.add_order(index, outcome.command, &command.order);
                    self.overlaps.add_command(verifier.get_context(), registry, index, outcome.command, command);
                }
            }
            let slot = Slot {
                command: compute_fingerprint(&outcome.command),
                kind: SlotKind::Outcome(outcome.kind, key_status.map(|status| status as u8)),
                owner: if key_status.is_some() { outcome.satellite.0.into() } else { leaf.client.0 },
                variant,
            };
            self.fill_slot(slot, index);
        }
    }

    /// Returns the copy that accompanies `outcome` in `leaf`, if its command is open and this log lacks the order. The log
    /// that has it can be lost while the command is on board.
    fn find_unlisted_copy<'a>(&self, leaf: &'a Leaf, outcome: &Outcome) -> Option<&'a SignedCommand> {
        let command = &leaf.entry.get_link()?.link.find_copy(outcome.command)?.command;
        let is_order = |(slot, _): (Slot, u64)| slot.kind <= SlotKind::AuthorizedOrder;
        let is_unlisted = !outcome.kind.is_terminal()
            && command.order.satellite == outcome.satellite
            && command.order.compute_id() == outcome.command
            && !self.has_terminal_outcome(&command.order).unwrap_or(false)
            && !self.read_slots(&outcome.command).map_while(Result::ok).any(is_order);
        is_unlisted.then_some(command)
    }

    fn add_governance(
        &mut self,
        context: &CryptoContext,
        registry: &Registry,
        index: u64,
        author: PrincipalId,
        governance: &SignedGovernance,
    ) {
        let hash = Hash::compute(&codec::encode(governance));
        if !self.operation_hashes.read_value(&hash.0).is_ok_and(|found| found.is_none()) {
            return;
        }
        self.operation_hashes.insert_value(&hash.0, &());
        let mut rank = 0;
        if governance.verify(context, &registry.governance_keys).is_err() {
            let author_key = author.0.to_be_bytes();
            rank = self.unverified_operation_counts.read_value(&author_key).ok().flatten().unwrap_or(0) + 1;
            self.unverified_operation_counts.insert_value(&author_key, &rank);
        }
        self.operations.insert_value([rank, index].map(u64::to_be_bytes).as_flattened(), &index);
    }

    fn fill_slot(&mut self, slot: Slot, index: u64) {
        if self.has_slot(slot).is_ok_and(|is_filled| !is_filled) {
            self.slots.insert_value(&codec::encode(&slot), &(slot, index));
        }
    }
}

fn compute_fingerprint(command: &CommandId) -> Fingerprint {
    *Hash::compute(&command.0).0.first_chunk().expect("a hash has 32 bytes")
}

fn compute_variant(content: &impl borsh::BorshSerialize) -> u32 {
    u32::from_le_bytes(*Hash::compute(&codec::encode(content)).0.first_chunk().expect("a hash has 32 bytes"))
}
