//! Store-and-forward of command bundles, reports and blobs through any antenna and crosslink.
//!
//! Everything is verified before it is stored. A session starts with an inventory from each side; then each side
//! pushes what the other lacks, most urgent first. Without an inventory, as in a one-way pass, it pushes blind.
//! An outcome retires its bundle, so a command stops travelling soon after its target has it. A satellite offers
//! each link of its outcome chain until gateways have proven to it that the link is root-final.

mod backoff;
mod blobs;
mod briefing;
mod bundles;
mod cancellations;
mod chain;
mod control_records;
mod copies;
mod due_times;
mod earlier_images;
mod eviction;
mod exchange;
mod image_order;
mod intake;
mod key_operations;
mod message;
mod monitor;
mod predecessors;
mod queue;
mod report;
mod report_store;
mod reports;
mod retention;
mod routing;
mod send_order;
mod session;
mod shares;
mod signing;
mod stalls;
mod state;
mod triggers;

pub use briefing::{Briefing, CommandList};
pub use bundles::{Priority, Source};
pub use cancellations::StoreStatus;
pub use chain::{ChainConfig, OutcomeChainState};
pub use message::{CourierMessage, ForwardedReport, Tag};
pub use report::{Report, ReportInclusion, ReportKey, get_required_center_count};
pub use session::{SessionKind, Urgency};
pub use shares::{Share, ShareUsage, interleave_shares};
pub use state::{CourierState, CourierStateV1};

use crate::gate::get_command;
use crate::{Blob, HOUR_MS};
use backoff::PassHistory;
use blobs::BlobStore;
use bundles::{BundleStore, DeferredBundles, HeldBundle, MAX_BUNDLE_BYTES};
use cancellations::UnstoredCancellations;
use chain::OutcomeChain;
use control_records::ControlRecord;
use image_order::MarginUsage;
use intake::FailureKind;
use key_operations::DeferredOperations;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use predecessors::RequestedOutcomes;
use report_store::ReportStore;
use reports::StoreId;
use routing::Router;
use session::CourierSession;
use stalls::Stalls;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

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
    /// Per operator; see [`UnstoredCancellations`].
    unstored_cancellation_count: usize,
    blob_bytes: u64,
    /// A satellite cannot replace a damaged image before its next pass, so it stores each complete blob twice.
    has_blob_backups: bool,
}

const SATELLITE_LIMITS: Limits =
    Limits { bundle_bytes: 2 << 20, unstored_cancellation_count: 4096, blob_bytes: 16 << 20, has_blob_backups: true };
const GATEWAY_LIMITS: Limits = Limits {
    bundle_bytes: 8 << 20,
    unstored_cancellation_count: 65_536,
    blob_bytes: 256 << 20,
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
    #[error("the gateway holds too many uploads, in total or of this principal, that no command names yet")]
    StoreFull,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CourierStatus {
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
    bundles: BundleStore,
    deferred: DeferredBundles,
    deferred_operations: DeferredOperations,
    unstored_cancellations: UnstoredCancellations,
    /// A held command has an unstored cancellation, which the node has not requested again yet.
    lacks_cancellation: bool,
    has_unsaved_cancellation: bool,
    store_status: StoreStatus,
    /// See [`Tag::AWAITING_VALIDATORS`].
    is_awaiting_validators: bool,
    control_records: Vec<ControlRecord>,
    /// On a gateway: the held commands that it knows to have reached some satellite since its start.
    uplinked_commands: BTreeSet<CommandId>,
    stalls: Stalls,
    requested_outcomes: RequestedOutcomes,
    reports: BTreeMap<StoreId, ReportStore>,
    /// Only a satellite has a chain.
    chain: Option<OutcomeChain>,
    chain_statuses: OnceLock<Vec<ChainStatus>>,
    /// The commands that the store held when it last refused or evicted one, and whether each was on board.
    commands_at_overflow: Option<Vec<(CommandId, bool)>>,
    blobs: BlobStore,
    /// Caches the valid signers of held software loads.
    load_signers: BTreeMap<CommandId, BTreeSet<PrincipalId>>,
    margin_usage: MarginUsage,
    router: Router,
    sessions: BTreeMap<NodeId, CourierSession>,
    pass_histories: BTreeMap<NodeId, PassHistory>,
    /// Per peer and blob, the number of chunks left in the current cycle of one-way passes.
    blind_cursors: BTreeMap<(NodeId, BlobId), u32>,
    /// Per target and image, the number of chunks that were not sent when their last two-way pass ended.
    unsent_chunk_counts: BTreeMap<(NodeId, BlobId), u32>,
    failure_counts: BTreeMap<(NodeId, FailureKind), u32>,
    invalid_count: u64,
    events: VecDeque<Event>,
    /// Increases whenever a session may have something new to send.
    revision: u64,
    is_dirty: bool,
    has_returned_outcomes: bool,
    exhausted_shares: BTreeSet<Share>,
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
        let mut key_history = config.stored_key_history.clone();
        key_history.add_registry(&root.registry);
        let mut courier = Self {
            root,
            key_history,
            is_reauthorization_due: false,
            bundles: BundleStore::new(config.node, limits.bundle_bytes),
            deferred: DeferredBundles::default(),
            deferred_operations: DeferredOperations::default(),
            unstored_cancellations: UnstoredCancellations::new(limits.unstored_cancellation_count),
            lacks_cancellation: false,
            has_unsaved_cancellation: false,
            store_status: StoreStatus::Current,
            is_awaiting_validators: false,
            control_records: stored.control_records,
            uplinked_commands: BTreeSet::new(),
            stalls: Stalls::default(),
            requested_outcomes: RequestedOutcomes::default(),
            reports: stored.reports,
            chain: None,
            chain_statuses: OnceLock::new(),
            commands_at_overflow: None,
            blobs: BlobStore::new(&limits, blobs, stored.uploads),
            load_signers: BTreeMap::new(),
            margin_usage: MarginUsage::new(),
            router: Router::new(config.plan.clone()),
            sessions: BTreeMap::new(),
            pass_histories: BTreeMap::new(),
            blind_cursors: BTreeMap::new(),
            unsent_chunk_counts: BTreeMap::new(),
            failure_counts: BTreeMap::new(),
            invalid_count: 0,
            events: VecDeque::new(),
            revision: 0,
            is_dirty: false,
            has_returned_outcomes: config.node.is_center(),
            exhausted_shares: BTreeSet::new(),
            last_maintenance: now,
            config,
        };
        for held in stored.bundles {
            if let Ok(command) = held.bundle.get_command() {
                let tag = Tag::from_order(&command.order);
                let copy_tag = courier.compute_copy_tag(command);
                courier.bundles.insert_bundle(command.order.compute_id(), HeldBundle { tag, copy_tag, ..held });
            }
        }
        courier.verify_reports();
        courier.verify_bundles();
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
            self.failure_counts.clear();
            self.reauthorize_bundles(now);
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
            self.revision += 1;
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
        if !self.blobs.insert_upload(now, uploader, blob) {
            return Err(UploadError::StoreFull);
        }
        self.record_change();
        Ok(id)
    }

    /// Returns whether [`Self::take_blob_changes`] has a complete upload, or a complete copy of another gateway's.
    pub fn has_unsaved_upload(&self) -> bool {
        self.blobs.has_unsaved_upload()
    }

    /// Returns the bytes of a complete blob.
    pub fn read_blob(&self, id: BlobId) -> Option<Vec<u8>> {
        self.blobs.get_blob(id).filter(|blob| blob.is_complete())?.assemble_bytes()
    }

    /// `is_fresh`: the message cannot be a recording from before this node's start.
    pub fn handle_message(&mut self, now: MissionTime, peer: NodeId, message: CourierMessage, is_fresh: bool) {
        match message {
            CourierMessage::Inventory { tags, is_starting } => self.handle_inventory(now, peer, tags, is_starting),
            CourierMessage::BlobRequests(requests) => self.handle_blob_requests(now, peer, requests),
            CourierMessage::ReturnedOutcomes(outcomes) => {
                self.has_returned_outcomes |= self.handle_reports(now, peer, outcomes) && is_fresh;
            }
            CourierMessage::Reports(reports) => drop(self.handle_reports(now, peer, reports)),
            CourierMessage::ChainHead(head) if is_fresh => self.handle_chain_head(now, peer, head),
            CourierMessage::ChainHead(_) => tracing::debug!(%peer, "ignored a chain head that may be a recording"),
            CourierMessage::Proofs { record, inclusions } => self.handle_proofs(peer, &record, inclusions),
            CourierMessage::Bundles { finality, leaves } => {
                leaves.into_iter().for_each(|leaf| self.handle_bundle(now, peer, leaf.into_bundle(finality.clone())));
            }
            CourierMessage::KeyOperations(operations) => self.handle_key_operations(peer, &operations),
            CourierMessage::Chunk { blob, index, chunk } => match self.blobs.insert_chunk(blob, index, chunk) {
                Ok(is_new) => self.revision += u64::from(is_new),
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

    /// Changes whenever a bundle, report or chunk arrives.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns whether a live peer has returned this satellite's own outcomes since the start.
    pub fn has_returned_outcomes(&self) -> bool {
        self.has_returned_outcomes
    }

    pub fn list_bundles(&self) -> impl Iterator<Item = (&CommandId, &Arc<CommandBundle>)> {
        self.bundles.list_entries().map(|(command, held)| (command, &held.bundle))
    }

    /// Lists the outcomes that `satellite` has signed under any of its keys.
    pub fn list_outcomes(&self, satellite: NodeId) -> impl Iterator<Item = &Outcome> {
        self.list_stores(satellite).flat_map(ReportStore::list_outcomes)
    }

    /// Lists this satellite's outcomes, without those that peers have sent under a replaced key.
    pub fn list_own_outcomes(&self) -> impl Iterator<Item = &Outcome> {
        self.get_store(self.config.node).into_iter().flat_map(ReportStore::list_outcomes)
    }

    /// Lists the reports that are not known to be root-final, each with its share of a gateway's outbox.
    pub fn list_unsettled_reports(&self) -> impl Iterator<Item = (&Arc<Report>, Share)> {
        self.reports.iter().flat_map(|(id, store)| {
            let unsettled = store.get_reports().values().filter(|held| !held.is_settled);
            unsettled.filter_map(|held| Some((held.report.as_ref()?, held.get_share(*id))))
        })
    }

    /// Lists the receipts of all bundles and reports, each with the share of its source. See [`Event::Receipt`].
    pub fn list_receipts(&self) -> impl Iterator<Item = (Share, &Receipt)> {
        let bundle_receipts = self.bundles.list_bundles().filter_map(|held| match &held.bundle.finality {
            CommandFinality::GroundFinal(receipt) => Some((held.get_share(), receipt)),
            CommandFinality::RootFinal(_) => None,
        });
        bundle_receipts.chain(self.reports.iter().flat_map(|(id, store)| {
            let share = if id.is_key_replaced { Share::Superseded } else { Share::Satellite(id.satellite) };
            store.get_reports().values().filter_map(move |held| Some((share, held.report.as_ref()?.get_receipt()?)))
        }))
    }

    /// Lists the images and the plan that this node needs and does not hold in full.
    pub fn list_missing_blobs(&self) -> Vec<BlobId> {
        self.blobs.list_requests().into_iter().map(|(id, _)| id).collect()
    }

    /// Returns the state if it has changed. It omits each command whose cancellation it would lack.
    pub fn take_state(&mut self) -> Option<CourierState> {
        self.has_unsaved_cancellation = false;
        std::mem::take(&mut self.is_dirty).then(|| CourierState {
            bundles: (self.bundles.list_entries())
                .filter(|(command, held)| !self.has_only_unstored_cancellation(**command, get_command(&held.bundle)))
                .map(|(_, held)| held.clone())
                .collect(),
            reports: self.reports.clone(),
            uploads: self.blobs.get_uploads().clone(),
            control_records: self.control_records.clone(),
        })
    }

    /// Returns the names of the blob records to write, and with `None` those to delete.
    pub fn take_blob_changes(&mut self) -> Vec<(Hash, Option<Blob>)> {
        self.blobs.take_changes()
    }

    pub fn get_status(&self) -> CourierStatus {
        CourierStatus {
            bundle_count: self.bundles.count_bundles(),
            outcome_count: self.reports.values().flat_map(ReportStore::list_outcomes).count(),
            invalid_count: self.invalid_count,
        }
    }

    /// A command that the store no longer holds is charged to this node.
    fn get_command_share(&self, command: &CommandId) -> Share {
        self.bundles.find_bundle(*command).map_or(Share::Satellite(self.config.node), HeldBundle::get_share)
    }

    /// See [`PrincipalKeyHistory::resolve_registry`].
    fn resolve_registry(&self, signed: &SignedCommand) -> Cow<'_, Registry> {
        self.key_history.resolve_registry(self.config.verifier.get_context(), &self.root.registry, signed)
    }

    fn record_change(&mut self) {
        self.revision += 1;
        self.is_dirty = true;
    }
}

fn get_limits(node: NodeId) -> Limits {
    if node.is_center() { GATEWAY_LIMITS } else { SATELLITE_LIMITS }
}

fn is_overdue(now: MissionTime, held: &HeldBundle) -> bool {
    now.get_ms_since(held.received_at) >= OVERDUE_MS
}
