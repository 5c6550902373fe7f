//! Store-and-forward of command bundles, outcomes and blobs through any antenna and crosslink.
//!
//! Everything is verified before it is stored. A session starts with an inventory from each side; then each side
//! pushes what the other lacks, most urgent first. Without an inventory, as in a one-way pass, it pushes blind.
//! An outcome retires its bundle, so a command stops travelling soon after its target has it.

mod backoff;
mod blobs;
mod bundles;
mod message;
mod outcomes;
mod queue;
mod routing;
mod session;

pub use bundles::Source;
pub use message::{IncludedLeaf, Message, Tag};
pub use session::{SessionKind, Urgency};

use crate::{Blob, EXPIRY_GRACE_MS, HOUR_MS};
use backoff::PassHistory;
use blobs::BlobStore;
use borsh::{BorshDeserialize, BorshSerialize};
use bundles::{BundleStore, DeferredBundles, HeldBundle, MAX_BUNDLE_BYTES, Priority};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use outcomes::{HeldOutcome, OutcomeStore, is_circulating};
use routing::Router;
use session::Session;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const MAINTENANCE_INTERVAL_MS: u64 = 600_000;
/// A command without an outcome for this long goes to every peer, and its image does too.
const OVERDUE_MS: u64 = 12 * HOUR_MS;
/// How long a signer offers its outcomes, and a gateway remembers outcomes and keeps uploads that no command names.
const RETENTION_MS: u64 = 30 * 24 * HOUR_MS;
const MAX_UPLOAD_COUNT: usize = 1024;
/// Per peer and maintenance interval. Further bundles and outcomes from the peer are dropped unverified.
const MAX_FAILURE_COUNT: u32 = 32;

/// The bounds on what a node stores.
struct Limits {
    bundle_bytes: usize,
    blob_bytes: u64,
    /// Of each other satellite.
    outcome_count: usize,
}

const SATELLITE_LIMITS: Limits = Limits { bundle_bytes: 2 << 20, blob_bytes: 16 << 20, outcome_count: 64 };
const GATEWAY_LIMITS: Limits = Limits { bundle_bytes: 8 << 20, blob_bytes: 256 << 20, outcome_count: 2048 };
/// A satellite's gate remembers fewer commands than this.
const MAX_OWN_OUTCOME_COUNT: usize = 32_768;

/// How a bundle reaches a satellite that is not its target.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Routing {
    /// Only if the plan shows that the satellite can help, or the command is overdue.
    #[default]
    Planned,
    /// Always. It gains time if most crosslinks are unplanned, and is off because it multiplies the bytes of a pass.
    /// See `journal/command-delivery.md`.
    Flooding,
}

pub struct CourierConfig {
    pub node: NodeId,
    pub verifier: RootVerifier,
    /// The plan of genesis, which every node has and none requests.
    pub plan: Arc<ContactPlan>,
    pub plan_id: BlobId,
    pub routing: Routing,
}

/// What a courier keeps across restarts, besides its blobs. Peers can replace all of it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CourierState {
    bundles: Vec<HeldBundle>,
    outcomes: Vec<HeldOutcome>,
    uploads: BTreeMap<BlobId, MissionTime>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// On a gateway: something to log about a command of `center`.
    Delivery { center: NodeId, delivery: Delivery },
    /// A verified outcome that is new to this node. `peer` is absent if it came from [`Courier::insert_outcome`].
    Outcome { signed: Arc<SignedOutcome>, peer: Option<NodeId> },
}

/// Why a bundle was not stored.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BundleError {
    #[error("bundle has {0} bytes; the limit is {MAX_BUNDLE_BYTES}")]
    TooLarge(usize),
    #[error("the store holds too many commands of this operator and class")]
    QuotaExceeded,
    #[error(transparent)]
    Command(#[from] CommandError),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum UploadError {
    #[error("blob has {0} bytes, expected 1..={MAX_BLOB_BYTES}")]
    InvalidSize(usize),
    #[error("the gateway holds too many uploads that no command names yet")]
    StoreFull,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CourierStatus {
    pub bundle_count: usize,
    pub outcome_count: usize,
    /// Bundles, outcomes and chunks that failed verification since the start.
    pub invalid_count: u64,
}

pub struct Courier {
    config: CourierConfig,
    root: Arc<RootState>,
    bundles: BundleStore,
    deferred: DeferredBundles,
    outcomes: OutcomeStore,
    blobs: BlobStore,
    router: Router,
    sessions: BTreeMap<NodeId, Session>,
    pass_histories: BTreeMap<NodeId, PassHistory>,
    /// Per peer and blob, the number of chunks left in the current cycle of one-way passes.
    blind_cursors: BTreeMap<(NodeId, BlobId), u32>,
    failure_counts: BTreeMap<NodeId, u32>,
    invalid_count: u64,
    events: VecDeque<Event>,
    /// Increases whenever a session may have something new to send.
    revision: u64,
    is_dirty: bool,
    has_returned_outcomes: bool,
    is_paused: bool,
    last_maintenance: MissionTime,
}

impl Courier {
    /// `stored` and `blobs` are verified again, so they may be stale or damaged.
    pub fn new(
        now: MissionTime,
        config: CourierConfig,
        root: Arc<RootState>,
        stored: CourierState,
        blobs: Vec<Blob>,
    ) -> Self {
        let limits = get_limits(config.node);
        let mut courier = Self {
            root,
            bundles: BundleStore::new(config.node, limits.bundle_bytes),
            deferred: DeferredBundles::default(),
            outcomes: OutcomeStore::default(),
            blobs: BlobStore::new(limits.blob_bytes, blobs, stored.uploads),
            router: Router::new(config.plan.clone()),
            sessions: BTreeMap::new(),
            pass_histories: BTreeMap::new(),
            blind_cursors: BTreeMap::new(),
            failure_counts: BTreeMap::new(),
            invalid_count: 0,
            events: VecDeque::new(),
            revision: 0,
            is_dirty: false,
            has_returned_outcomes: config.node.is_center(),
            is_paused: false,
            last_maintenance: now,
            config,
        };
        for held in stored.outcomes {
            let max_count = courier.get_max_outcome_count(&held.signed.outcome);
            courier.outcomes.insert_outcome(held, max_count);
        }
        for held in stored.bundles {
            if let Ok(command) = held.bundle.get_command() {
                courier.bundles.insert_bundle(command.order.compute_id(), held.clone());
            }
        }
        courier.verify_stores();
        courier.update_needed_blobs(now);
        courier
    }

    /// Sets the newest final root state.
    pub fn set_root_state(&mut self, now: MissionTime, root: Arc<RootState>) {
        let previous = std::mem::replace(&mut self.root, root);
        let count_active_logs =
            |root: &RootState| root.chain.logs.values().filter(|log| log.status.is_active()).count();
        if previous.registry != self.root.registry || count_active_logs(&previous) != count_active_logs(&self.root) {
            self.verify_stores();
            for (source, bundle) in self.deferred.take_bundles() {
                let _ = self.insert_bundle(now, source, bundle);
            }
            self.update_needed_blobs(now);
            self.record_change();
        }
    }

    pub fn set_plan(&mut self, plan: Arc<ContactPlan>) {
        self.router = Router::new(plan);
    }

    /// A paused gateway uplinks no command and takes no outcome, because it could not log them.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.revision += u64::from(self.is_paused != is_paused);
        self.is_paused = is_paused;
    }

    /// Verifies and stores a bundle. One that is already held, retired or long expired is ignored.
    pub fn insert_bundle(
        &mut self,
        now: MissionTime,
        source: Source,
        bundle: Arc<CommandBundle>,
    ) -> Result<(), BundleError> {
        let order = &bundle.get_command()?.order;
        let command = order.compute_id();
        if self.bundles.get_bundles().contains_key(&command) || self.is_retired(now, command, order) {
            return Ok(());
        }
        let size = codec::get_encoded_size(&*bundle);
        if size > MAX_BUNDLE_BYTES {
            return Err(BundleError::TooLarge(size));
        }
        let priority = match (bundle.verify(&self.config.verifier, &self.root), &order.action) {
            (Ok(_), CommandAction::Cancel { .. }) => Priority::Cancellation,
            (Ok(CommandClass::Hazardous), _) => Priority::Hazardous,
            (Ok(CommandClass::Routine), _) => Priority::Routine,
            (Err(error), _) => {
                self.invalid_count += 1;
                self.deferred.defer_bundle(source, size, bundle);
                return Err(error.into());
            }
        };
        let operator = bundle.get_command()?.find_operator(self.config.verifier.get_context(), &self.root.registry)?;
        let tag = Tag::from_order(order);
        let held = HeldBundle { bundle, tag, operator, priority, size, received_at: now, is_expiry_reported: false };
        if !self.bundles.insert_bundle(command, held) {
            return Err(BundleError::QuotaExceeded);
        }
        self.update_needed_blobs(now);
        self.record_change();
        Ok(())
    }

    /// Verifies and stores an outcome, and retires its bundle.
    pub fn insert_outcome(&mut self, now: MissionTime, signed: SignedOutcome) -> Result<(), CommandError> {
        self.accept_outcome(now, None, signed)
    }

    /// Stores a software image or contact plan until a command or the registry names it.
    pub fn upload_blob(&mut self, now: MissionTime, bytes: &[u8]) -> Result<BlobId, UploadError> {
        let blob = Blob::from_bytes(bytes).ok_or(UploadError::InvalidSize(bytes.len()))?;
        let id = blob.get_id();
        if !self.blobs.insert_upload(now, blob, MAX_UPLOAD_COUNT) {
            return Err(UploadError::StoreFull);
        }
        self.record_change();
        Ok(id)
    }

    /// Returns the bytes of a complete blob.
    pub fn read_blob(&self, id: BlobId) -> Option<Vec<u8>> {
        self.blobs.get_blob(id).filter(|blob| blob.is_complete())?.assemble_bytes()
    }

    /// `is_fresh`: the message cannot be a recording from before this node's start.
    pub fn handle_message(&mut self, now: MissionTime, peer: NodeId, message: Message, is_fresh: bool) {
        match message {
            Message::Inventory { tags, is_starting } => self.handle_inventory(peer, tags, is_starting),
            Message::BlobRequests(requests) => self.handle_blob_requests(peer, requests),
            Message::ReturnedOutcomes(outcomes) => {
                self.has_returned_outcomes |= self.handle_outcomes(now, peer, outcomes) && is_fresh;
            }
            Message::Outcomes(outcomes) => drop(self.handle_outcomes(now, peer, outcomes)),
            Message::Bundles { finality, leaves } => {
                leaves.into_iter().for_each(|leaf| self.handle_bundle(now, peer, leaf.into_bundle(finality.clone())));
            }
            Message::Chunk { blob, index, chunk } => match self.blobs.insert_chunk(blob, index, chunk) {
                Ok(is_new) => self.revision += u64::from(is_new),
                Err(error) => {
                    self.invalid_count += 1;
                    self.record_failure(peer, &error);
                }
            },
        }
    }

    /// Drops what has expired. It may be called at any time.
    pub fn handle_timeout(&mut self, now: MissionTime) {
        if (self.last_maintenance..self.get_deadline()).contains(&now) {
            return;
        }
        self.last_maintenance = now;
        self.failure_counts.clear();
        self.report_expiries(now);
        let node = self.config.node;
        let has_dropped_bundle = self.bundles.retain_bundles(|_, held| !is_past_grace(now, held.get_order()));
        let has_dropped_outcome = self.outcomes.retain_outcomes(|held| {
            let is_retained = node.is_center() || held.signed.outcome.satellite == node;
            is_circulating(now, &held.signed.outcome)
                || (is_retained && now.get_ms_since(held.received_at) <= RETENTION_MS)
        });
        self.is_dirty |= has_dropped_bundle || has_dropped_outcome;
        self.update_needed_blobs(now);
        self.blind_cursors.retain(|(_, id), _| self.blobs.get_blob(*id).is_some());
        self.sessions.values_mut().for_each(Session::refresh_knowledge);
        self.revision += 1;
    }

    pub fn get_deadline(&self) -> MissionTime {
        self.last_maintenance.add_ms(MAINTENANCE_INTERVAL_MS)
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Changes whenever a bundle, outcome or chunk arrives.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns whether a live peer has returned this satellite's own outcomes since the start.
    pub fn has_returned_outcomes(&self) -> bool {
        self.has_returned_outcomes
    }

    pub fn list_bundles(&self) -> impl Iterator<Item = (&CommandId, &Arc<CommandBundle>)> {
        self.bundles.get_bundles().iter().map(|(command, held)| (command, &held.bundle))
    }

    pub fn list_outcomes(&self) -> impl Iterator<Item = &Arc<SignedOutcome>> {
        self.outcomes.list_outcomes().map(|held| &held.signed)
    }

    /// Lists the images and the plan that this node needs and does not hold in full.
    pub fn list_missing_blobs(&self) -> Vec<BlobId> {
        self.blobs.list_requests().into_iter().map(|(id, _)| id).collect()
    }

    /// Returns the state if it has changed.
    pub fn take_state(&mut self) -> Option<CourierState> {
        std::mem::take(&mut self.is_dirty).then(|| CourierState {
            bundles: self.bundles.get_bundles().values().cloned().collect(),
            outcomes: self.outcomes.list_outcomes().cloned().collect(),
            uploads: self.blobs.get_uploads().clone(),
        })
    }

    /// Returns the blobs that have changed, and with `None` those to delete.
    pub fn take_blob_changes(&mut self) -> Vec<(BlobId, Option<Blob>)> {
        self.blobs.take_changes()
    }

    pub fn get_status(&self) -> CourierStatus {
        CourierStatus {
            bundle_count: self.bundles.get_bundles().len(),
            outcome_count: self.outcomes.list_outcomes().count(),
            invalid_count: self.invalid_count,
        }
    }

    fn handle_bundle(&mut self, now: MissionTime, peer: NodeId, bundle: CommandBundle) {
        if self.has_exhausted_failures(peer) {
            return;
        }
        let tag = bundle.get_command().map(|command| Tag::from_order(&command.order));
        match self.insert_bundle(now, Source::Peer(peer), Arc::new(bundle)).and_then(|()| Ok(tag?)) {
            Ok(tag) => self.mark_known(peer, tag),
            Err(BundleError::QuotaExceeded) => {}
            Err(error) => self.record_failure(peer, &error),
        }
    }

    /// Returns whether every outcome was examined.
    fn handle_outcomes(&mut self, now: MissionTime, peer: NodeId, outcomes: Vec<SignedOutcome>) -> bool {
        for signed in outcomes {
            if self.is_paused || self.has_exhausted_failures(peer) {
                return false;
            }
            let tag = Tag::from_outcome(&signed.outcome);
            match self.accept_outcome(now, Some(peer), signed) {
                Ok(()) => self.mark_known(peer, tag),
                Err(error) => self.record_failure(peer, &error),
            }
        }
        true
    }

    fn accept_outcome(
        &mut self,
        now: MissionTime,
        peer: Option<NodeId>,
        signed: SignedOutcome,
    ) -> Result<(), CommandError> {
        let Outcome { command, satellite, .. } = signed.outcome;
        let is_relevant = satellite == self.config.node
            || (self.config.node.is_center() && peer.is_none_or(|peer| peer == satellite))
            || is_circulating(now, &signed.outcome);
        if !is_relevant || self.outcomes.has_outcome(&signed.outcome) {
            return Ok(());
        }
        signed
            .verify(self.config.verifier.get_context(), &self.root.registry)
            .inspect_err(|_| self.invalid_count += 1)?;
        let max_count = self.get_max_outcome_count(&signed.outcome);
        let (tag, signed) = (Tag::from_outcome(&signed.outcome), Arc::new(signed));
        let held = HeldOutcome { signed: signed.clone(), tag, received_at: now, confirmed_by: Default::default() };
        if !self.outcomes.insert_outcome(held, max_count) {
            return Ok(());
        }
        self.events.push_back(Event::Outcome { signed, peer });
        if self.bundles.get_bundles().get(&command).is_some_and(|held| self.is_retired(now, command, held.get_order()))
        {
            self.bundles.remove_bundle(&command);
            self.update_needed_blobs(now);
        }
        self.record_change();
        Ok(())
    }

    /// An accepted command stays on gateways, in case its target loses it, and wherever its image is still needed.
    fn is_retired(&self, now: MissionTime, command: CommandId, order: &CommandOrder) -> bool {
        let is_kept_after_acceptance =
            self.config.node.is_center() || matches!(order.action, CommandAction::SoftwareLoad { .. });
        let kind = self.outcomes.find_kind(order.satellite, command);
        is_past_grace(now, order) || kind.is_some_and(|kind| kind.is_terminal() || !is_kept_after_acceptance)
    }

    /// Drops what no longer verifies.
    fn verify_stores(&mut self) {
        let (verifier, root) = (&self.config.verifier, &self.root);
        self.bundles.retain_bundles(|command, held| {
            let result = held.bundle.verify(verifier, root);
            result.inspect_err(|error| tracing::info!(%command, %error, "dropped a command")).is_ok()
        });
        self.outcomes.retain_outcomes(|held| held.signed.verify(verifier.get_context(), &root.registry).is_ok());
    }

    fn report_expiries(&mut self, now: MissionTime) {
        if !self.config.node.is_center() {
            return;
        }
        for (&command, held) in self.bundles.get_bundles_mut() {
            let CommandOrder { satellite, not_after, .. } = *held.get_order();
            if now > not_after && !held.is_expiry_reported && self.outcomes.find_kind(satellite, command).is_none() {
                held.is_expiry_reported = true;
                self.is_dirty = true;
                let delivery = Delivery { command, event: DeliveryEvent::Expired, time: now };
                self.events.push_back(Event::Delivery { center: held.get_center(), delivery });
            }
        }
    }

    fn update_needed_blobs(&mut self, now: MissionTime) {
        let node = self.config.node;
        let mut loads: Vec<_> = (self.bundles.get_bundles().values())
            .filter(|held| held.get_image().is_some() && now <= held.get_order().not_after)
            .filter(|held| node.is_center() || held.get_order().satellite == node || is_overdue(now, held))
            .collect();
        loads.sort_by_key(|held| (held.get_order().satellite != node, held.bundle.leaf.time, held.bundle.index));
        let plan = Some(self.root.registry.contact_plan).filter(|plan| *plan != self.config.plan_id);
        let candidates = plan.into_iter().chain(loads.into_iter().filter_map(HeldBundle::get_image));
        let upload_cutoff = MissionTime(now.0.saturating_sub(RETENTION_MS));
        self.blobs.set_needed_blobs(candidates.filter(|id| id.size <= MAX_BLOB_BYTES), upload_cutoff);
    }

    fn get_max_outcome_count(&self, outcome: &Outcome) -> usize {
        match outcome.satellite == self.config.node {
            true => MAX_OWN_OUTCOME_COUNT,
            false => get_limits(self.config.node).outcome_count,
        }
    }

    fn has_exhausted_failures(&self, peer: NodeId) -> bool {
        self.failure_counts.get(&peer).is_some_and(|count| *count >= MAX_FAILURE_COUNT)
    }

    fn record_failure(&mut self, peer: NodeId, error: &dyn std::error::Error) {
        tracing::debug!(%peer, %error, "rejected courier data");
        *self.failure_counts.entry(peer).or_default() += 1;
    }

    fn record_change(&mut self) {
        self.revision += 1;
        self.is_dirty = true;
    }
}

fn get_limits(node: NodeId) -> Limits {
    if node.is_center() { GATEWAY_LIMITS } else { SATELLITE_LIMITS }
}

fn is_past_grace(now: MissionTime, order: &CommandOrder) -> bool {
    now > order.not_after.add_ms(EXPIRY_GRACE_MS)
}

fn is_overdue(now: MissionTime, held: &HeldBundle) -> bool {
    now.get_ms_since(held.received_at) >= OVERDUE_MS
}
