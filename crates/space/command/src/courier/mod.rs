//! Store-and-forward of command bundles, reports and blobs through any antenna and crosslink.
//!
//! Everything is verified before it is stored. A session starts with an inventory from each side; then each side
//! pushes what the other lacks, most urgent first. Without an inventory, as in a one-way pass, it pushes blind.
//! Nothing for a satellite overtakes a cancellation for it; see [`Barrier`]. An outcome retires its bundle, so a command stops travelling soon after its target has it. A satellite offers
//! each link of its outcome chain until gateways have proven to it that the link is root-final.

mod abridged_links;
mod backoff;
mod barrier;
mod blobs;
mod briefing;
mod bundles;
mod cancellation_store;
mod cancellations;
mod carriage;
mod chain;
mod changes;
mod copies;
mod decisions;
mod deferred;
mod due_times;
mod eviction;
mod exchange;
mod head_proofs;
mod image_order;
mod intake;
mod inventory;
mod key_operations;
mod merged_proofs;
mod message;
mod migration;
mod monitor;
mod outcome_store;
mod predecessors;
mod prerequisites;
mod queue;
mod report;
mod report_store;
mod reports;
mod retention;
mod routing;
mod send_order;
mod sequence_tags;
mod session;
mod shares;
mod signing;
mod stalls;
mod state;
mod target_summary;
mod wan;

pub use abridged_links::AbridgedLink;
pub use barrier::Barrier;
pub use briefing::{Briefing, BriefingVersion, CommandList};
pub use bundles::Priority;
pub use cancellation_store::is_cancellation;
pub use chain::{ChainConfig, OutcomeChainState};
pub use deferred::Source;
pub use head_proofs::{AnchorName, SharedHeads};
pub use merged_proofs::LinkLocation;
pub use message::{CourierMessage, ForwardedReport, Payload, Tag};
pub use prerequisites::PrerequisiteReport;
pub use report::{Report, ReportInclusion, ReportKey, get_required_center_count};
pub use sequence_tags::SequenceMask;
pub use session::{CARRIAGE_BUDGET_BYTES, SessionKind, Urgency};
pub use shares::{Share, ShareUsage, interleave_shares};
pub use state::{CourierState, CourierStateV1, SatelliteReports};

use crate::gate::get_command;
use crate::{Blob, BlobRecord, HOUR_MS, StoredBlobs};
use blobs::BlobStore;
use bundles::{BundleStore, HeldBundle, MAX_BUNDLE_BYTES};
use cancellation_store::CancellationStore;
use carriage::OverdueSatellites;
use changes::ChangeLog;
use eviction::Eviction;
use head_proofs::HeadProofs;
use image_order::ImageStore;
use intake::Deferred;
use message::TagSet;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use outcome_store::{OutcomeStore, StoreId};
use prerequisites::PrerequisiteStore;
use report_store::ReportStore;
use routing::Router;
use sequence_tags::SequenceTags;
use session::{CourierSession, PeerState};
use stalls::Stalls;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// A command without an outcome for this long goes to every peer, and its image does too.
const OVERDUE_MS: u64 = 12 * HOUR_MS;
/// Nodes forward a report for this long after its signer has last offered it.
const FORWARDING_PERIOD_MS: u64 = 48 * HOUR_MS;
/// How long a gateway remembers reports and keeps uploads that no command names.
const RETENTION_MS: u64 = 30 * 24 * HOUR_MS;
/// One heartbeat requests the proofs of this many links.
const REQUEST_WINDOW_SIZE: usize = 32;

/// The bounds on what a node stores.
struct Limits {
    bundle_bytes: usize,
    /// Beyond it, an inventory lists the commands of a sequence one by one.
    sequence_count: usize,
    /// Per operator, for all other satellites together.
    carried_cancellation_bytes: usize,
    blob_bytes: u64,
    /// A satellite cannot replace a damaged image before its next pass, so it stores each complete blob twice.
    has_blob_backups: bool,
}

const SATELLITE_LIMITS: Limits = Limits {
    bundle_bytes: 2 << 20,
    sequence_count: 512,
    carried_cancellation_bytes: 1 << 20,
    blob_bytes: 2 * MAX_IMAGE_BYTES as u64,
    has_blob_backups: true,
};
/// What a satellite stores of one operator's commands of one class, besides those that its gate has accepted.
pub const OPERATOR_SHARE_BYTES: usize = SATELLITE_LIMITS.bundle_bytes / bundles::GROUP_SHARE_DIVISOR;
/// One operator's half holds about 70,000 commands. Those that are on board are evicted first.
pub const GATEWAY_BUNDLE_BYTES: usize = 256 << 20;
const GATEWAY_LIMITS: Limits = Limits {
    bundle_bytes: GATEWAY_BUNDLE_BYTES,
    sequence_count: 16_384,
    carried_cancellation_bytes: 32 << 20,
    blob_bytes: 32 * MAX_IMAGE_BYTES as u64,
    has_blob_backups: false,
};

pub struct CourierConfig {
    pub node: NodeId,
    pub verifier: RootVerifier,
    /// The plan of genesis, which every node has and none requests.
    pub plan: Arc<ContactPlan>,
    pub plan_id: BlobId,
    /// The result of [`Courier::get_key_history`] before this start, or else the keys of genesis.
    pub stored_key_history: PrincipalKeyHistory,
    /// The size of a gateway's store of bundles: [`GATEWAY_BUNDLE_BYTES`], unless a test must fill it.
    pub gateway_bundle_bytes: usize,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// On a gateway: something to log about a command of `center`.
    Delivery { center: NodeId, delivery: Delivery, share: Share },
    /// A verified report that is new to this node, or that a gateway must log again. `peer` is the node that sent it.
    Report { report: Arc<Report>, peer: Option<NodeId>, share: Share, is_key_replaced: bool },
    /// On a gateway: a head to log.
    ChainHead(ReceivedChainHead),
    /// The receipt of a bundle, or the unverified one of a report. It is fork evidence unless the log extends it.
    Receipt(Receipt),
    /// The node has refused or dropped bundles that it can now store.
    BundlesDropped,
    /// On a gateway: see [`FromGateway::FindOutcomes`].
    OutcomesMissing(Vec<(NodeId, CommandId)>),
}

/// Why a bundle or a cancellation was not stored.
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
    #[error("blob has {0} bytes, expected 1..={MAX_IMAGE_BYTES}")]
    InvalidSize(usize),
    #[error("the gateway holds too many uploads, in total or of this principal, that no command names yet")]
    StoreFull,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CourierStatus {
    /// With the cancellations.
    pub bundle_count: usize,
    pub outcome_count: usize,
    /// Bundles, reports, proofs and chunks that failed verification since the start.
    pub invalid_count: u64,
}

pub struct Courier {
    config: CourierConfig,
    root: Arc<RootState>,
    key_history: PrincipalKeyHistory,
    /// The keys that count have changed since the bundles were verified.
    is_reauthorization_due: bool,
    cancellations: CancellationStore,
    bundles: BundleStore,
    sequence_tags: SequenceTags,
    outcomes: OutcomeStore,
    prerequisites: PrerequisiteStore,
    head_proofs: HeadProofs,
    images: ImageStore,
    deferred: Deferred,
    eviction: Eviction,
    stalls: Stalls,
    changes: ChangeLog,
    router: Router,
    overdue: OverdueSatellites,
    sessions: BTreeMap<NodeId, CourierSession>,
    peers: BTreeMap<NodeId, PeerState>,
    /// The start of a gateway, until [`Self::mark_cancellations_complete`].
    incomplete_since: Option<MissionTime>,
    /// See [`Self::set_unread_cancellations`].
    has_unread_cancellations: bool,
    invalid_count: u64,
    events: VecDeque<Event>,
    /// That of the last [`Event::Receipt`] of a command. The commands of a sequence share one.
    last_receipt: Option<Receipt>,
    /// [`Self::take_state`] has a change.
    is_dirty: bool,
    exhausted_shares: BTreeSet<Share>,
    last_maintenance: MissionTime,
    /// The WAN peer whose turn for an inventory was last.
    last_refreshed_gateway: NodeId,
}

impl Courier {
    /// `stored`, `cancellations` and `blobs` are verified again, so they may be stale or damaged.
    pub fn new(
        now: MissionTime,
        config: CourierConfig,
        root: Arc<RootState>,
        stored: CourierState,
        mut cancellations: Vec<Arc<CommandBundle>>,
        blobs: StoredBlobs,
    ) -> Self {
        let is_gateway = config.node.is_center();
        let limits = if is_gateway {
            Limits { bundle_bytes: config.gateway_bundle_bytes, ..GATEWAY_LIMITS }
        } else {
            SATELLITE_LIMITS
        };
        let mut key_history = config.stored_key_history.clone();
        key_history.add_registry(&root.registry);
        let mut courier = Self {
            root,
            key_history,
            is_reauthorization_due: false,
            cancellations: CancellationStore::new(config.node, limits.carried_cancellation_bytes),
            bundles: BundleStore::new(config.node, limits.bundle_bytes),
            sequence_tags: SequenceTags::new(limits.sequence_count),
            outcomes: OutcomeStore { reports: stored.reports, has_returned_outcomes: is_gateway, ..Default::default() },
            images: ImageStore::new(BlobStore::new(&limits, blobs, stored.uploads, stored.suffix.announced_loads)),
            prerequisites: PrerequisiteStore::restore_outcomes(now, config.node, stored.suffix.prerequisite_outcomes),
            head_proofs: HeadProofs::default(),
            deferred: Deferred::default(),
            eviction: Eviction::default(),
            stalls: Stalls::default(),
            changes: ChangeLog::default(),
            router: Router::new(config.plan.clone()),
            overdue: OverdueSatellites::default(),
            sessions: BTreeMap::new(),
            peers: BTreeMap::new(),
            incomplete_since: is_gateway.then_some(now),
            has_unread_cancellations: false,
            invalid_count: 0,
            events: VecDeque::new(),
            last_receipt: None,
            is_dirty: false,
            exhausted_shares: BTreeSet::new(),
            last_maintenance: now,
            last_refreshed_gateway: config.node,
            config,
        };
        courier.verify_reports();
        for held in stored.bundles {
            // Release a96668e5 has stored cancellation orders among the bundles, and a gateway's commands too.
            if is_cancellation(&held.bundle) {
                cancellations.push(held.bundle);
            } else if !is_gateway && let Ok(signed) = held.bundle.get_command() {
                let command = signed.order.compute_id();
                let tag = Tag::from_order(&signed.order);
                let copy_tag = courier.compute_copy_tag(signed);
                let is_in_gate = courier.is_in_gate(command, &signed.order);
                courier.bundles.insert_bundle(command, HeldBundle { tag, copy_tag, is_in_gate, ..held });
            }
        }
        courier.verify_bundles();
        for cancellation in cancellations {
            courier.restore_cancellation(now, now, cancellation);
        }
        courier.update_needed_blobs(now);
        courier
    }

    /// Sets the newest final root state.
    pub fn set_root_state(&mut self, now: MissionTime, root: Arc<RootState>) {
        let previous = std::mem::replace(&mut self.root, root);
        let count_active_logs =
            |root: &RootState| root.chain.logs.values().filter(|log| log.status.is_active()).count();
        if previous.registry != self.root.registry || count_active_logs(&previous) != count_active_logs(&self.root) {
            self.update_key_history();
            if previous.registry.committee != self.root.registry.committee {
                self.verify_reports();
            }
            // The peers' data may have failed only under the previous registry.
            self.clear_failure_counts();
            self.reauthorize_stores(now);
        }
    }

    /// The caller must store it whenever it has changed.
    pub fn get_key_history(&self) -> &PrincipalKeyHistory {
        &self.key_history
    }

    pub fn set_plan(&mut self, plan: Arc<ContactPlan>) {
        self.router = Router::new(plan);
    }

    /// A gateway uplinks no command and takes no report of these shares, because it could not log them.
    pub fn set_exhausted_shares(&mut self, shares: &BTreeSet<Share>) {
        if self.exhausted_shares != *shares {
            self.exhausted_shares.clone_from(shares);
            self.changes.record_reset();
        }
    }

    /// Stores a software image or contact plan until a command or the registry names it.
    pub fn upload_blob(
        &mut self,
        now: MissionTime,
        uploader: PrincipalId,
        bytes: &[u8],
    ) -> Result<BlobId, UploadError> {
        let blob = Blob::from_bytes(bytes).ok_or(UploadError::InvalidSize(bytes.len()))?;
        let id = blob.get_id();
        if !self.images.blobs.insert_upload(now, uploader, blob) {
            return Err(UploadError::StoreFull);
        }
        self.is_dirty = true;
        self.changes.increment_revision();
        Ok(id)
    }

    /// Keeps the uploaded image of each of `orders` until that order or its window has ended.
    pub fn retain_images(&mut self, uploader: PrincipalId, orders: &[gateway::OrderSummary]) {
        orders.iter().for_each(|order| self.is_dirty |= self.images.blobs.announce_load(uploader, *order));
    }

    /// Returns whether [`Self::take_blob_changes`] has a complete upload, a complete copy of another gateway's, or a full
    /// segment, which occupies memory until it is written.
    pub fn has_unsaved_blob(&self) -> bool {
        self.images.blobs.has_unsaved_blob()
    }

    /// Returns the bytes of a complete blob.
    pub fn read_blob(&self, id: BlobId) -> Option<Vec<u8>> {
        self.get_complete_blob(id)?.assemble_bytes()
    }

    pub fn get_complete_blob(&self, id: BlobId) -> Option<&Blob> {
        self.images.blobs.get_blob(id).filter(|blob| blob.is_complete())
    }

    /// Returns whether this node holds all of the blob.
    pub fn has_blob(&self, id: BlobId) -> bool {
        self.images.blobs.get_blob(id).is_some_and(|blob| blob.is_complete())
    }

    /// `is_fresh`: the message cannot be a recording from before this node's start.
    pub fn handle_message(&mut self, now: MissionTime, peer: NodeId, message: CourierMessage, is_fresh: bool) {
        match message {
            CourierMessage::Inventory { tags, is_starting } => self.handle_inventory(now, peer, tags, &[], is_starting),
            CourierMessage::SequenceInventory { tags, masks, is_starting } => {
                self.handle_inventory(now, peer, tags, &masks, is_starting)
            }
            CourierMessage::Scope(satellites) => self.handle_scope(peer, satellites),
            CourierMessage::BlobRequests(requests) => self.handle_blob_requests(now, peer, requests),
            CourierMessage::ReturnedOutcomes(outcomes) => {
                self.outcomes.has_returned_outcomes |= self.handle_reports(now, peer, outcomes) && is_fresh;
            }
            CourierMessage::Reports(reports) => drop(self.handle_reports(now, peer, reports)),
            CourierMessage::AbridgedLink(abridged) => self.handle_abridged_link(now, peer, *abridged),
            CourierMessage::ChainHead(head) if is_fresh => self.handle_chain_head(now, peer, head),
            CourierMessage::ChainHead(_) => tracing::debug!(%peer, "ignored a chain head that may be a recording"),
            CourierMessage::Proofs { record, inclusions } => self.handle_proofs(peer, &record, inclusions),
            CourierMessage::MergedProofs { record, links, hashes } => {
                self.handle_merged_proofs(peer, &record, &links, &hashes)
            }
            CourierMessage::Bundles { finality, leaves } => {
                for leaf in leaves {
                    self.handle_bundle(now, peer, Arc::new(leaf.into_bundle(finality.clone())));
                }
            }
            CourierMessage::Sequence { finality, commands } => match commands
                .unpack_leaves(finality.get_checkpoint().size)
            {
                Ok(leaves) => self.handle_message(now, peer, CourierMessage::Bundles { finality, leaves }, is_fresh),
                Err(error) => self.record_failure(peer, &error),
            },
            CourierMessage::RebasedBundles { anchor, leaves } => {
                if let Some(finality) = self.prove_anchor(peer, anchor, true).map(CommandFinality::RootFinal) {
                    self.handle_message(now, peer, CourierMessage::Bundles { finality, leaves }, is_fresh);
                }
            }
            CourierMessage::RebasedProofs { anchor, links, hashes } => {
                if let Some(record) = self.prove_anchor(peer, anchor, false) {
                    self.handle_merged_proofs(peer, &record, &links, &hashes);
                }
            }
            CourierMessage::Prerequisites { target, reports } => {
                self.handle_prerequisite_reports(now, peer, target, reports)
            }
            CourierMessage::AnchorUnknown => self.handle_unknown_anchor(peer),
            CourierMessage::Manifest { target, tags } => self.handle_manifest(peer, target, &tags),
            CourierMessage::Guarded { barriers, payload } => {
                if barriers.into_iter().all(|barrier| self.check_barrier(now, peer, barrier)) {
                    self.handle_message(now, peer, payload.into(), is_fresh);
                }
            }
            CourierMessage::KeyOperations(operations) => self.handle_key_operations(peer, &operations),
            CourierMessage::Chunk { blob, index, chunk } => match self.images.blobs.insert_chunk(blob, index, chunk) {
                Ok(true) => self.changes.increment_revision(),
                Ok(false) => {}
                Err(error) => {
                    self.invalid_count += 1;
                    self.record_failure(peer, &error);
                }
            },
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Changes whenever a cancellation, bundle, report or chunk arrives.
    pub fn get_revision(&self) -> u64 {
        self.changes.get_revision()
    }

    /// Returns whether a live peer has returned this satellite's own outcomes since the start.
    pub fn has_returned_outcomes(&self) -> bool {
        self.outcomes.has_returned_outcomes
    }

    /// Lists the orders for the gate of `target`: its commands, its confirmations, and its logged cancellations.
    pub fn list_bundles(&self, target: NodeId) -> impl Iterator<Item = (&CommandId, &Arc<CommandBundle>)> {
        let cancellations = self.cancellations.list_for_target(target).filter(|held| held.is_proven);
        let orders = cancellations.map(|held| (&held.id, &held.bundle));
        self.bundles.list_target_entries(target).map(|(command, held)| (command, &held.bundle)).chain(orders)
    }

    /// Lists the commands and confirmations for all targets.
    pub fn list_all_commands(&self) -> impl Iterator<Item = (&CommandId, &Arc<CommandBundle>)> {
        self.bundles.list_entries().map(|(command, held)| (command, &held.bundle))
    }

    /// Lists the outcomes that `satellite` has signed under any of its keys.
    pub fn list_outcomes(&self, satellite: NodeId) -> impl Iterator<Item = &Outcome> {
        self.outcomes.list_stores(satellite).flat_map(ReportStore::list_outcomes)
    }

    /// Lists this satellite's outcomes, without those that peers have sent under a replaced key.
    pub fn list_own_outcomes(&self) -> impl Iterator<Item = &Outcome> {
        self.outcomes.get_store(self.config.node).into_iter().flat_map(ReportStore::list_outcomes)
    }

    /// Lists the reports that are not known to be root-final, each with its share of a gateway's outbox.
    pub fn list_unsettled_reports(&self) -> impl Iterator<Item = (&Arc<Report>, Share)> {
        self.outcomes.reports.iter().flat_map(|(id, store)| {
            let unsettled = store.get_reports().values().filter(|held| !held.is_settled);
            unsettled.filter_map(|held| Some((held.report.as_ref()?, held.get_share(*id))))
        })
    }

    /// Lists the receipts of all bundles and reports, each with the share of its source. See [`Event::Receipt`].
    pub fn list_receipts(&self) -> impl Iterator<Item = (Share, &Receipt)> {
        let cancellations = self.cancellations.list_cancellations().filter(|held| held.is_proven);
        let bundles = (self.bundles.list_bundles().map(|held| (held.get_share(), &held.bundle)))
            .chain(cancellations.map(|held| (held.get_share(), &held.bundle)));
        let bundle_receipts = bundles.filter_map(|(share, bundle)| Some((share, bundle.get_receipt()?)));
        bundle_receipts.chain(self.outcomes.reports.iter().flat_map(|(id, store)| {
            let share = if id.is_key_replaced { Share::Superseded } else { Share::Satellite(id.satellite) };
            store.get_reports().values().filter_map(move |held| Some((share, held.report.as_ref()?.get_receipt()?)))
        }))
    }

    /// Lists the images and the plan that this node needs and does not hold in full.
    pub fn list_missing_blobs(&self) -> Vec<BlobId> {
        self.images.blobs.list_requests().into_iter().map(|(id, _)| id).collect()
    }

    /// Returns the state if it has changed. It omits the cancelled commands, so it is safe even if the cancellations are lost.
    pub fn take_state(&mut self) -> Option<CourierState> {
        std::mem::take(&mut self.is_dirty).then(|| CourierState {
            bundles: (self.bundles.list_entries().filter(|_| self.config.node.is_satellite()))
                .filter(|(command, held)| !self.is_cancelled(**command, get_command(&held.bundle)))
                // The gate's state has these, and the node passes them to the courier at a start.
                .filter(|(_, held)| !(held.is_in_gate && get_command(&held.bundle).sequence.is_some()))
                .map(|(_, held)| held.clone())
                .collect(),
            reports: if self.outcomes.unsaved_satellites.is_some() {
                BTreeMap::new()
            } else {
                self.outcomes.reports.clone()
            },
            uploads: self.images.blobs.get_uploads().clone(),
            suffix: state::StateSuffix::new(
                self.images.blobs.announced_loads.clone(),
                self.prerequisites.list_outcomes(self.config.node),
            ),
        })
    }

    /// Returns the satellites whose reports have changed, with `None` if there are none left. From the first call on,
    /// [`Self::take_state`] omits the reports, whose size is linear in the fleet's.
    pub fn take_report_changes(&mut self) -> Vec<(NodeId, Option<SatelliteReports>)> {
        let reports = &self.outcomes.reports;
        let satellites = self.outcomes.unsaved_satellites.replace(BTreeSet::new());
        self.is_dirty |= satellites.is_none();
        let copy_reports = |satellite: NodeId| {
            let stores =
                StoreId::for_all_keys(satellite).into_iter().filter_map(|id| Some((id, reports.get(&id)?.clone())));
            (satellite, Some(SatelliteReports(stores.collect())).filter(|record| !record.0.is_empty()))
        };
        satellites
            .unwrap_or_else(|| reports.keys().map(|id| id.satellite).collect())
            .into_iter()
            .map(copy_reports)
            .collect()
    }

    /// Returns the names of the blob records to write, and with `None` those to delete.
    pub fn take_blob_changes(&mut self) -> Vec<(Hash, Option<BlobRecord>)> {
        let may_fall_back = self.config.node.is_satellite() && self.root.registry.get_format() < FleetFormat::V4;
        self.images.blobs.take_changes(may_fall_back)
    }

    pub fn get_status(&self) -> CourierStatus {
        CourierStatus {
            bundle_count: self.bundles.count_bundles() + self.cancellations.list_cancellations().count(),
            outcome_count: self.outcomes.reports.values().flat_map(ReportStore::list_outcomes).count(),
            invalid_count: self.invalid_count,
        }
    }

    /// A command that the store no longer holds is charged to this node.
    fn get_command_share(&self, command: &CommandId) -> Share {
        self.find_command_share(command).unwrap_or(Share::Satellite(self.config.node))
    }

    fn find_command_share(&self, command: &CommandId) -> Option<Share> {
        (self.bundles.find_bundle(*command).map(HeldBundle::get_share))
            .or_else(|| self.cancellations.list_by_id(*command).next().map(|held| held.get_share()))
    }

    /// See [`PrincipalKeyHistory::resolve_registry`].
    fn resolve_registry(&self, signed: &SignedCommand) -> Cow<'_, Registry> {
        self.key_history.resolve_registry(self.config.verifier.get_context(), &self.root.registry, signed)
    }

    fn mark_reports_unsaved(&mut self, satellite: NodeId) {
        match &mut self.outcomes.unsaved_satellites {
            Some(satellites) => _ = satellites.insert(satellite),
            None => self.is_dirty = true,
        }
    }

    fn record_bundle_change(&mut self, target: NodeId) {
        self.is_dirty |= self.config.node.is_satellite();
        self.changes.record_change(target);
    }
}

fn is_overdue(now: MissionTime, held: &HeldBundle) -> bool {
    now.get_ms_since(held.received_at) >= OVERDUE_MS
}
