//! The plan that a node uses, and the exchange of plan changes with its peers.
//!
//! Two-way peers list the changes that they hold and then send the others, newest first. A fleet without changes sends
//! nothing. The relay polls this layer last, and a budget bounds what a planner can add to a pass.
//!
//! In a direct pass (see [`crate::carriage`]) the gateway sends only the changes that edit the satellite's coming passes.

use crate::plan_chunks::{CHUNK_SIZE, ChangeTag, ChunkBuffer, ChunkPosition, PlanChunk};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_command::courier::SessionKind;
use orbital_contact_plan::{ContactPlan, EditedSatellites, Notice, Pass};
use orbital_protocol::codec::Statement;
use orbital_protocol::*;
use orbital_root::Replica;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A pass starts no further change after this many bytes of them in one [`PASS_INTERVAL_MS`]: 33 s at 16 kbit/s.
const PASS_BUDGET_BYTES: usize = 64 * 1024;
/// A long session repeats its inventory this often, which restores changes that a wrong clock has expired.
const PASS_INTERVAL_MS: u64 = 900_000;
const WAN_BUDGET_BYTES: usize = 256 * 1024;
const WAN_BUDGET_INTERVAL_MS: u64 = 1000;
/// The plan is computed at most this often, however many changes arrive.
const MIN_UPDATE_INTERVAL_MS: u64 = 5000;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum PlanMessage {
    /// Every change that the sender holds, and the end of the prefix that it has from the receiver.
    Inventory(Vec<ChangeTag>, Option<ChunkPosition>),
    Change(Arc<SignedPlanChange>),
    /// A two-way pass splits each change that exceeds one chunk.
    Chunk(PlanChunk),
    /// Replaces a gateway's inventory in a direct pass, and needs format 4. The satellite lists its changes and sends none.
    OwnChangesOnly,
}

struct PlanSession {
    kind: SessionKind,
    /// On a gateway, the pass is direct. On a satellite, it may be.
    is_direct: bool,
    /// The peer has sent an inventory with a change, or [`PlanMessage::OwnChangesOnly`].
    has_peer_changes: bool,
    /// The changes that the peer holds or was sent. `None` until a two-way peer has sent its inventory.
    known_tags: Option<BTreeSet<ChangeTag>>,
    /// The revision of the changes at which the peer has needed none.
    complete_revision: Option<u64>,
    /// The chunk that the peer expects next.
    next_position: Option<ChunkPosition>,
    inventory_sent_at: Option<MissionTime>,
    budget_start: MissionTime,
    sent_bytes: usize,
}

impl PlanSession {
    /// Returns the newest of `changes` that `peer` lacks and needs.
    fn find_next_change<'a>(
        &self,
        now: MissionTime,
        peer: NodeId,
        changes: &'a PlanChangeSet,
        edited_satellites: &mut BTreeMap<Hash, EditedSatellites>,
    ) -> Option<(Hash, &'a Arc<SignedPlanChange>)> {
        let tags = self.known_tags.as_ref()?;
        changes.list_changes().filter(|(hash, _)| !tags.contains(&get_tag(*hash))).rfind(|(hash, signed)| {
            if self.is_direct && peer.is_satellite() {
                let edited =
                    edited_satellites.entry(*hash).or_insert_with(|| EditedSatellites::from_change(&signed.change));
                edited.has_satellite(peer, now)
            } else {
                self.kind == SessionKind::Wan || !Notice::is_for_clients(&signed.change)
            }
        })
    }
}

pub struct Plans {
    context: CryptoContext,
    node: NodeId,
    /// The last gateway has sent this satellite only its own changes, so `current` has only its own passes.
    has_own_passes_only: bool,
    /// By the hash of each change that a direct pass has considered.
    edited_satellites: BTreeMap<Hash, EditedSatellites>,
    base: Arc<ContactPlan>,
    changes: PlanChangeSet,
    current: Arc<ContactPlan>,
    /// The end of `current` under the final committee, and the hour in which it was computed.
    ends_at: Cell<Option<(u64, MissionTime)>>,
    /// The revision of `changes` that `current` includes. `None` after a new base plan.
    applied_revision: Option<u64>,
    updated_at: Option<MissionTime>,
    written_revision: u64,
    /// The hash of the final registry and the pending revocations from which `changes` has its planners.
    registry_inputs: (Hash, Vec<OperationId>),
    /// The newest session with each peer, open or not.
    sessions: BTreeMap<NodeId, PlanSession>,
    chunk_buffers: BTreeMap<NodeId, ChunkBuffer>,
}

impl Plans {
    pub(crate) fn new(
        now: MissionTime,
        node: NodeId,
        base: Arc<ContactPlan>,
        replica: &Replica,
        stored: Vec<Arc<SignedPlanChange>>,
    ) -> Self {
        let mut plans = Self {
            context: replica.get_context().clone(),
            node,
            has_own_passes_only: false,
            edited_satellites: BTreeMap::new(),
            current: base.clone(),
            base,
            changes: PlanChangeSet::default(),
            ends_at: Cell::default(),
            applied_revision: Some(0),
            updated_at: None,
            written_revision: 0,
            registry_inputs: Default::default(),
            sessions: BTreeMap::new(),
            chunk_buffers: BTreeMap::new(),
        };
        plans.follow_registry(replica);
        for signed in stored {
            plans.insert_change(now, signed);
        }
        plans.written_revision = plans.changes.get_revision();
        plans
    }

    /// Returns the base plan with the changes. After a direct pass, a satellite has only its own contacts.
    pub fn get_current_plan(&self) -> &Arc<ContactPlan> {
        &self.current
    }

    pub fn get_changes(&self) -> &PlanChangeSet {
        &self.changes
    }

    pub(crate) fn get_status(&self, committee: &Committee, now: MissionTime) -> PlanStatus {
        let hour = now.0 / 3_600_000;
        let cached = self.ends_at.get().filter(|(computed_hour, _)| *computed_hour == hour);
        let (_, ends_at) = cached.unwrap_or_else(|| (hour, self.current.compute_coverage_end(committee, now)));
        self.ends_at.set(Some((hour, ends_at)));
        PlanStatus {
            ends_at,
            change_count: self.changes.list_changes().len() as u32,
            changes_digest: self.changes.compute_digest(),
        }
    }

    pub(crate) fn insert_change(&mut self, now: MissionTime, signed: Arc<SignedPlanChange>) {
        if let Err(error) = self.changes.insert_change(&self.context, now, signed) {
            tracing::debug!(%error, "rejected a plan change");
        }
    }

    pub(crate) fn set_base_plan(&mut self, base: Arc<ContactPlan>) {
        self.base = base;
        self.applied_revision = None;
        self.updated_at = None;
    }

    /// Takes the planners from the final registry, without those whose revocation is pending.
    pub(crate) fn follow_registry(&mut self, replica: &Replica) {
        let list_revocations =
            || replica.list_pending_operations().filter(|(_, signed)| signed.operation.has_revocation());
        let final_registry = &replica.get_final_state().registry;
        let inputs = (final_registry.get_hash(), list_revocations().map(|(id, _)| id).collect());
        if inputs == self.registry_inputs {
            return;
        }
        let mut registry = (**final_registry).clone();
        for (_, signed) in list_revocations() {
            registry.remove_revoked_principals(&signed.operation);
        }
        self.changes.set_registry(&registry);
        self.registry_inputs = inputs;
        self.ends_at = Cell::default();
        // A new inventory makes peers repeat the changes that the previous registry did not authorize.
        for session in self.sessions.values_mut() {
            session.inventory_sent_at = None;
        }
    }

    /// Returns the base plan and the current plan if the latter has changed.
    pub(crate) fn poll_update(&mut self, now: MissionTime) -> Option<(Arc<ContactPlan>, Arc<ContactPlan>)> {
        self.changes.remove_expired_changes(now);
        if !self.is_update_pending() || is_within(self.updated_at, MIN_UPDATE_INTERVAL_MS, now) {
            return None;
        }
        let change_count = self.changes.list_changes().len();
        let select_own = |plan: &ContactPlan| plan.filter_contacts(|contact| Pass::from(contact).has_node(self.node));
        self.current = if change_count == 0 {
            self.base.clone()
        } else if self.has_own_passes_only {
            Arc::new(select_own(&select_own(&self.base).apply_changes(&self.changes)))
        } else {
            Arc::new(self.base.apply_changes(&self.changes))
        };
        let hashes = BTreeSet::from_iter(self.changes.list_changes().map(|(hash, _)| hash));
        self.edited_satellites.retain(|hash, _| hashes.contains(hash));
        self.applied_revision = Some(self.changes.get_revision());
        self.updated_at = Some(now);
        self.ends_at = Cell::default();
        tracing::info!(change_count, contact_count = self.current.get_contacts().len(), "updated the contact plan");
        Some((self.base.clone(), self.current.clone()))
    }

    pub(crate) fn get_deadline(&self) -> Option<MissionTime> {
        let updated_at = self.updated_at?;
        self.is_update_pending().then(|| updated_at.add_ms(MIN_UPDATE_INTERVAL_MS))
    }

    fn is_update_pending(&self) -> bool {
        self.applied_revision != Some(self.changes.get_revision())
    }

    /// Returns the changes if they differ from those of the last call.
    pub(crate) fn take_state(&mut self) -> Option<Vec<Arc<SignedPlanChange>>> {
        let previous_revision = std::mem::replace(&mut self.written_revision, self.changes.get_revision());
        (previous_revision != self.written_revision).then(|| self.changes.copy_changes())
    }

    pub(crate) fn open_session(&mut self, now: MissionTime, peer: NodeId, kind: SessionKind) {
        // One-way passes continue where the last one stopped, and start again once every change has been sent.
        let mut previous = self.sessions.remove(&peer).filter(|_| kind == SessionKind::OneWayPass);
        let is_incomplete = |session: &mut PlanSession| {
            session.find_next_change(now, peer, &self.changes, &mut self.edited_satellites).is_some()
        };
        let previous_tags = previous.take_if(is_incomplete).and_then(|session| session.known_tags);
        let known_tags = (kind == SessionKind::OneWayPass).then(|| previous_tags.unwrap_or_default());
        self.sessions.insert(
            peer,
            PlanSession {
                kind,
                is_direct: false,
                has_peer_changes: false,
                known_tags,
                complete_revision: None,
                next_position: None,
                inventory_sent_at: None,
                budget_start: now,
                sent_bytes: 0,
            },
        );
    }

    pub(crate) fn set_pass_direct(&mut self, peer: NodeId, is_direct: bool) {
        let is_direct = is_direct && self.changes.get_format() >= FleetFormat::V4;
        if let Some(session) = self.sessions.get_mut(&peer).filter(|session| session.is_direct != is_direct) {
            session.is_direct = is_direct;
            session.complete_revision = None;
            session.inventory_sent_at = None;
        }
    }

    fn set_own_passes_only(&mut self, has_own_passes_only: bool) {
        if std::mem::replace(&mut self.has_own_passes_only, has_own_passes_only) != has_own_passes_only {
            self.applied_revision = None;
        }
    }

    pub(crate) fn handle_message(&mut self, now: MissionTime, peer: NodeId, message: PlanMessage) {
        let session = self.sessions.get_mut(&peer);
        match message {
            PlanMessage::Inventory(tags, next_position) => {
                if let Some(session) = session {
                    session.has_peer_changes = !tags.is_empty();
                    session.known_tags = Some(tags.into_iter().take(MAX_PLAN_CHANGE_COUNT).collect());
                    session.complete_revision = None;
                    session.next_position = next_position;
                }
                if peer.is_center() {
                    self.set_own_passes_only(false);
                }
            }
            PlanMessage::OwnChangesOnly => {
                let Some(session) = session.filter(|_| peer.is_center() && self.node.is_satellite()) else { return };
                session.has_peer_changes = true;
                session.known_tags = None;
                let is_direct = session.is_direct;
                self.set_own_passes_only(is_direct);
            }
            PlanMessage::Change(signed) => {
                if let Some(tags) = session.and_then(|session| session.known_tags.as_mut()) {
                    record_tag(tags, signed.change.compute_hash(), &self.changes);
                }
                self.insert_change(now, signed);
            }
            PlanMessage::Chunk(chunk) => {
                let Some(encoded) = self.chunk_buffers.entry(peer).or_default().insert_chunk(chunk) else { return };
                match codec::decode(&encoded) {
                    Ok(signed) => self.handle_message(now, peer, PlanMessage::Change(signed)),
                    Err(error) => tracing::debug!(%peer, %error, "dropped a plan change whose chunks do not decode"),
                }
            }
        }
    }

    pub(crate) fn poll_message(&mut self, now: MissionTime, peer: NodeId) -> Option<PlanMessage> {
        let session = self.sessions.get_mut(&peer)?;
        if self.changes.list_changes().len() == 0 && !session.has_peer_changes {
            return None;
        }
        let is_filtered = session.is_direct && peer.is_satellite();
        let has_inventory = is_filtered || session.kind != SessionKind::OneWayPass;
        if has_inventory && !is_within(session.inventory_sent_at, PASS_INTERVAL_MS, now) {
            session.inventory_sent_at = Some(now);
            if is_filtered {
                return Some(PlanMessage::OwnChangesOnly);
            }
            let next_position = self.chunk_buffers.get(&peer).and_then(ChunkBuffer::get_next_position);
            return Some(PlanMessage::Inventory(list_tags(&self.changes).collect(), next_position));
        }
        let (budget_bytes, interval_ms) = match session.kind {
            SessionKind::Wan => (WAN_BUDGET_BYTES, WAN_BUDGET_INTERVAL_MS),
            SessionKind::TwoWayPass | SessionKind::OneWayPass => (PASS_BUDGET_BYTES, PASS_INTERVAL_MS),
        };
        if !is_within(Some(session.budget_start), interval_ms, now) {
            session.budget_start = now;
            session.sent_bytes = 0;
        }
        let revision = Some(self.changes.get_revision());
        if session.sent_bytes >= budget_bytes || session.complete_revision == revision {
            return None;
        }
        let Some((hash, signed)) = session.find_next_change(now, peer, &self.changes, &mut self.edited_satellites)
        else {
            session.complete_revision = revision;
            return None;
        };
        let (message, is_complete) =
            if session.kind == SessionKind::TwoWayPass && codec::get_encoded_size(signed) > CHUNK_SIZE {
                let chunk = PlanChunk::new(get_tag(hash), &codec::encode(signed), session.next_position);
                session.next_position = chunk.get_next_position();
                (PlanMessage::Chunk(chunk), session.next_position.is_none())
            } else {
                (PlanMessage::Change(signed.clone()), true)
            };
        if let Some(tags) = session.known_tags.as_mut().filter(|_| is_complete) {
            record_tag(tags, hash, &self.changes);
        }
        session.sent_bytes += codec::get_encoded_size(&message);
        Some(message)
    }
}

/// Returns whether `now` is less than `interval_ms` after `start`. It is not if the clock has stepped back.
fn is_within(start: Option<MissionTime>, interval_ms: u64, now: MissionTime) -> bool {
    start.is_some_and(|start| (start..start.add_ms(interval_ms)).contains(&now))
}

fn get_tag(hash: Hash) -> ChangeTag {
    std::array::from_fn(|index| hash.0[index])
}

fn list_tags(changes: &PlanChangeSet) -> impl Iterator<Item = ChangeTag> {
    changes.list_changes().map(|(hash, _)| get_tag(hash))
}

/// Adds the tag of `hash`, and bounds `tags` by dropping those of changes that this node does not hold.
fn record_tag(tags: &mut BTreeSet<ChangeTag>, hash: Hash, changes: &PlanChangeSet) {
    if tags.len() >= 2 * MAX_PLAN_CHANGE_COUNT {
        *tags = list_tags(changes).filter(|tag| tags.contains(tag)).collect();
    }
    tags.insert(get_tag(hash));
}
