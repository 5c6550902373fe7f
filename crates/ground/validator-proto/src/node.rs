//! The validator: it opens a copy of each log that the root names, and routes every input to its epoch.

use crate::{
    clients::{QueryKind, ReadOutcome},
    control_copy::{ControlCopy, ControlInput},
    endorsement::{EndorsementInput, EndorsementStage},
    epoch::{Epoch, FinalityInput, TransferInput},
    gateway_survey::{GatewaySurvey, SurveyPhase},
    job::{FinishedWork, Origin, StageSlot, Work},
    root::{RootInput, RootOutput, RootStage},
    succession::Succession,
    *,
};
use orbital_ledger::{SharedSubmission, SyncId, WalRecord};
use orbital_merkle::CompactRange;
use orbital_protocol::{
    ledger::{Refusal, Response},
    *,
};
use orbital_transfer::{SourceId, SourceReply};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// A peer has at most a request and a report under way, and both are repeated.
const MAX_QUEUED_ENDORSER_MESSAGE_COUNT: usize = 4;

/// The crate documentation has the driver contract. `ReplyAddress` tells the driver where the reply to a submission goes.
pub struct ValidatorNode<Log: EpochLog, ReplyAddress> {
    config: Arc<NodeConfig>,
    clocks: Clocks,
    root: RootOutput,
    root_stage: StageSlot<RootStage>,
    endorsement_stage: StageSlot<EndorsementStage>,
    /// Whether `root` or `epochs` has changed since the epochs last followed the root.
    has_root_changed: bool,
    /// The gateways whose last head was older than that of `root`, each with whether its registry was too.
    lagging_gateways: BTreeMap<NodeId, bool>,
    /// The gateways that have asked for a repetition since their last [`ToGateway::CancellationsRepeated`].
    /// Each has the size of the current log at which only receipts were missing, below which all cancellations must leave first.
    unconfirmed_gateways: BTreeMap<NodeId, Option<u64>>,
    gateway_survey: GatewaySurvey,
    /// See [`NodeView::has_head_of_gateway`].
    has_head_of_gateway: bool,
    succession: Succession,
    epochs: BTreeMap<LogId, Epoch<Log, ReplyAddress>>,
    control_copies: BTreeMap<LogId, ControlCopy>,
    control_stores: Arc<BTreeMap<LogId, Arc<dyn ControlStore>>>,
    /// The copies that the driver was asked to open. A failed one has the time of the next attempt.
    requested_copies: BTreeMap<(LogId, CopyKind), Option<Duration>>,
    /// `None` until every stored head of the center is adopted, since any of them may close an epoch.
    view: Option<Arc<NodeView<Log::Reader>>>,
    effects: Effects<Log, ReplyAddress>,
}

impl<Log: EpochLog, ReplyAddress> ValidatorNode<Log, ReplyAddress> {
    /// `head` is the genesis snapshot, or a verified later one. Until a head names its center, the validator only adopts
    /// the heads of gateways.
    pub fn new(config: Arc<NodeConfig>, head: Arc<RootSnapshot>, clocks: Clocks) -> Self {
        let root_stage = RootStage::new(config.verifier.clone(), head);
        Self {
            endorsement_stage: StageSlot::create_idle(EndorsementStage::new(config.clone())),
            config,
            clocks,
            root: root_stage.get_output(),
            root_stage: StageSlot::new(root_stage),
            has_root_changed: true,
            lagging_gateways: BTreeMap::new(),
            unconfirmed_gateways: BTreeMap::new(),
            gateway_survey: GatewaySurvey::default(),
            has_head_of_gateway: false,
            succession: Succession::new(clocks.monotonic_time),
            epochs: BTreeMap::new(),
            control_copies: BTreeMap::new(),
            control_stores: Arc::default(),
            requested_copies: BTreeMap::new(),
            view: None,
            effects: Effects::default(),
        }
    }

    pub fn set_time(&mut self, clocks: Clocks) {
        assert!(clocks.lease_time >= self.clocks.lease_time, "lease_time stepped back to {:?}", clocks.lease_time);
        // A clock that was ahead has expired commands, and has set the next anchor's deadline far ahead.
        if clocks.mission_time < self.clocks.mission_time {
            self.epochs.values_mut().for_each(|epoch| epoch.schedule_finality_job(clocks.monotonic_time));
        }
        self.clocks = clocks;
        self.epochs.values_mut().flat_map(Epoch::get_consensus).for_each(|consensus| consensus.set_time(clocks));
    }

    pub fn handle_log_opened(&mut self, mut opened: OpenedLog<Log>) {
        let revocations = std::mem::take(&mut opened.revocations);
        let mut epoch = Epoch::new(self.config.clone(), self.clocks, &self.root.snapshot, opened);
        self.root_stage.push_input(Origin::Local, RootInput::Snapshot(epoch.view.get_head().clone()));
        if let Some(anchor) = &epoch.view.prover.get_knowledge().witnessed_anchor {
            self.root_stage.push_input(Origin::Local, RootInput::WitnessedAnchors(vec![anchor.clone()]));
        }
        for signed in revocations {
            self.root_stage.push_input(Origin::Local, RootInput::Revocation(signed.clone()));
            epoch.finality.push_input(Origin::Local, FinalityInput::Revocation(signed));
        }
        let previous = self.epochs.insert(epoch.view.log, epoch);
        assert!(previous.is_none(), "a log was opened twice");
        self.has_root_changed = true;
    }

    pub fn handle_control_store_opened(&mut self, log: LogId, store: Arc<dyn ControlStore>) {
        self.control_copies.insert(log, ControlCopy::new(self.config.clone(), log, store.clone()));
        Arc::make_mut(&mut self.control_stores).insert(log, store);
        self.has_root_changed = true;
    }

    /// Reports that a read has found a damaged item in the control store of `log`.
    pub fn handle_control_store_damage(&mut self, log: LogId) {
        get_copy(&mut self.control_copies, log).push_input(ControlInput::Damage);
    }

    /// Only a mirror may fail to open. It is requested again later.
    pub fn handle_open_failure(&mut self, log: LogId, kind: CopyKind) {
        self.requested_copies.insert((log, kind), Some(self.clocks.monotonic_time + OPEN_RETRY_INTERVAL));
    }

    /// `nonce` is a fresh random number.
    pub fn handle_wal_opened(&mut self, log: LogId, records: Vec<WalRecord>, nonce: u64) {
        let result = get_copy(&mut self.epochs, log).start_consensus(self.clocks, &self.root, records, nonce);
        if let Err(error) = result {
            self.effects.failure = Some(NodeFailure::Start { log, error });
        }
    }

    /// `needs_snapshot` requests a [`LogEffect::ReplaceWal`].
    pub fn handle_wal_synced(&mut self, log: LogId, sync_id: Option<SyncId>, needs_snapshot: bool) {
        if let Ok(consensus) = get_copy(&mut self.epochs, log).get_consensus() {
            sync_id.into_iter().for_each(|sync_id| consensus.ledger.handle_wal_synced(sync_id));
            consensus.needs_wal_snapshot |= needs_snapshot;
        }
    }

    pub fn handle_disk_full(&mut self, log: LogId, is_disk_full: bool) {
        get_copy(&mut self.epochs, log).edit_view().is_disk_full = is_disk_full;
    }

    pub fn handle_log_synced(&mut self, log: LogId, size: u64) {
        if let Some(epoch) = self.epochs.get_mut(&log) {
            epoch.handle_log_synced(size);
        }
    }

    /// Requests the records that extend `start` to `end`, for a damaged span of the stored log.
    pub fn handle_damage(&mut self, start: CompactRange, end: Checkpoint) {
        get_copy(&mut self.epochs, end.log).transfer.push_input(Origin::Local, TransferInput::Damage { start, end });
    }

    /// Takes the result of [`LogEffect::FindSnapshot`].
    pub fn handle_snapshot(&mut self, log: LogId, snapshot: Option<orbital_transfer::LogSnapshot>) {
        get_copy(&mut self.epochs, log).transfer.push_input(Origin::Local, TransferInput::Snapshot(snapshot));
    }

    /// Reports that a replaced validator, whose last log is `last_log`, can be asked as [`SourceId::PREDECESSOR_CENTER`].
    pub fn handle_predecessor(&mut self, last_log: LogId, number: ValidatorId) {
        // Its mirrors may be the last copies of a retired center's logs.
        let copies = self.epochs.iter_mut().filter(|(log, _)| log.center != last_log.center || **log <= last_log);
        for (_, epoch) in copies {
            epoch.transfer.push_input(Origin::Local, TransferInput::PredecessorConnected(last_log, number));
        }
    }

    /// `None` reports a timeout or a transport error.
    pub fn handle_source_reply(&mut self, log: LogId, kind: CopyKind, source: SourceId, reply: Option<SourceReply>) {
        match kind {
            _ if source.center == SourceId::SUCCESSOR_CENTER => {
                self.succession.handle_reply(self.view.as_ref().expect("a view precedes the request"), source, reply)
            }
            CopyKind::Full => {
                get_copy(&mut self.epochs, log).transfer.push_input(Origin::Local, TransferInput::Reply(source, reply))
            }
            CopyKind::ControlEntries => {
                get_copy(&mut self.control_copies, log).push_input(ControlInput::Reply(source, reply))
            }
        }
    }

    /// Replaces the connection of `peer`, an authenticated other member of the log's validator set. `process_id` is from
    /// its [`Hello`], if it has dialed.
    pub fn handle_peer_connected(
        &mut self,
        log: LogId,
        peer: ValidatorId,
        process_id: Option<u64>,
    ) -> Result<(), InputRejection> {
        let epoch = get_copy(&mut self.epochs, log);
        let result =
            epoch.get_consensus().and_then(|consensus| consensus.connect_peer(peer, process_id, &mut self.effects));
        match result {
            Ok(()) => drop(epoch.queue_finality_input(Origin::Peer(peer), FinalityInput::PeerUp(peer))),
            Err(rejection) => tracing::debug!(%log, %peer, %rejection, "rejected a connection"),
        }
        if result.is_ok() && self.root.snapshot.state.registry.committee.has_endorsers() {
            let _repeated_later = self.queue_endorser_input(peer, EndorsementInput::PeerUp(peer));
        }
        result
    }

    pub fn handle_peer_disconnected(&mut self, log: LogId, peer: ValidatorId) {
        if let Ok(consensus) = get_copy(&mut self.epochs, log).get_consensus() {
            consensus.disconnect_peer(peer);
        }
    }

    pub fn handle_peer_message(&mut self, log: LogId, peer: ValidatorId, message: PeerMessage) {
        if let Err(rejection) = self.route_peer_message(log, peer, message) {
            tracing::debug!(%log, %peer, %rejection, "rejected a message");
        }
    }

    /// A new connection counts as [`FromGateway::RepeatCommands`]. No message is dropped, so the driver bounds the
    /// memory: it holds back a gateway's next message while [`Self::has_gateway_backlog`] is true.
    pub fn handle_gateway_message(&mut self, gateway: NodeId, message: FromGateway) {
        self.gateway_survey.record_message(self.clocks.monotonic_time, gateway, &message);
        let origin = Origin::Gateway(gateway);
        let mut epochs = self.epochs.values_mut().filter(|epoch| epoch.view.log.center == self.config.center);
        let (log, input) = match message {
            FromGateway::Head(update) => {
                if update.head.header.get_position() < self.root.snapshot.head.header.get_position() {
                    return self.handle_lagging_gateway(gateway, &update);
                }
                // A gateway on an old head, after a lost disk for example, cannot use anchors on top of a newer one. Under an
                // old registry it may have rejected any message.
                match self.lagging_gateways.remove(&gateway) {
                    Some(true) => self.epochs.values_mut().for_each(|epoch| epoch.repeat_gateway_messages(gateway)),
                    Some(false) => epochs
                        .for_each(|epoch| epoch.finality.push_input(origin, FinalityInput::GatewayCaughtUp(gateway))),
                    None => {}
                }
                return self.root_stage.push_input(origin, RootInput::Update(update));
            }
            FromGateway::Revocation(signed) => {
                self.root_stage.push_input(origin, RootInput::Revocation(signed.clone()));
                (None, FinalityInput::Revocation(signed))
            }
            FromGateway::ValidatorAddresses(_) => return,
            FromGateway::Witnessed(anchors) => {
                return self.root_stage.push_input(origin, RootInput::WitnessedAnchors(anchors));
            }
            FromGateway::Endorser(message) => {
                return self.endorsement_stage.push_input(origin, EndorsementInput::Gateway(gateway, message));
            }
            FromGateway::Claims(request) => {
                self.endorsement_stage.push_input(origin, EndorsementInput::Claims(gateway, request.clone()));
                if let Some(copy) = self.epochs.get_mut(&request.claims.log) {
                    copy.finality.push_input(origin, FinalityInput::Claims(gateway, request));
                }
                return;
            }
            FromGateway::FindOutcomes(_) if gateway != self.config.center => return,
            FromGateway::FindOutcomes(mut commands) => {
                commands.truncate(FromGateway::MAX_OUTCOME_REQUEST_COUNT);
                for copy in self.epochs.values_mut() {
                    copy.finality.push_input(origin, FinalityInput::FindOutcomes(commands.clone()));
                }
                return;
            }
            FromGateway::RepeatCommands => {
                self.unconfirmed_gateways.insert(gateway, None);
                return self.epochs.values_mut().for_each(|epoch| epoch.repeat_gateway_messages(gateway));
            }
            FromGateway::Evidence(evidence) => (Some(evidence.get_log()), FinalityInput::Evidence(evidence)),
            FromGateway::Certificate(certificate) => {
                (Some(certificate.get_checkpoint().log), FinalityInput::Certificate(certificate))
            }
        };
        if let Some(epoch) = epochs.rfind(|epoch| log.is_none_or(|log| log == epoch.view.log)) {
            epoch.finality.push_input(origin, input);
        }
    }

    /// Returns whether a head at `position` from `gateway` would have any effect.
    pub fn is_head_relevant(&self, gateway: NodeId, position: (u32, u64)) -> bool {
        let own_position = self.root.snapshot.head.header.get_position();
        position > own_position || (position < own_position) != self.lagging_gateways.contains_key(&gateway)
    }

    /// Returns whether `anchor` would have any effect.
    pub fn is_anchor_relevant(&self, anchor: &RootAnchor) -> bool {
        self.root.witnessed_anchors.is_new_anchor(&self.root.snapshot, anchor)
    }

    pub fn has_gateway_backlog(&self, gateway: NodeId) -> bool {
        let origin = Origin::Gateway(gateway);
        self.root_stage.count_inputs(origin) > 0
            || self.epochs.values().any(|epoch| epoch.finality.count_inputs(origin) > 0)
    }

    /// Takes a submission that has passed [`NodeView::check_submission`].
    pub fn handle_submission(&mut self, reply_address: ReplyAddress, submission: SharedSubmission) {
        match self.epochs.get_mut(&submission.submission.log) {
            Some(epoch) => {
                epoch.handle_submission(self.clocks.mission_time, reply_address, submission, &mut self.effects)
            }
            None => self
                .effects
                .replies
                .push((reply_address, SubmissionReply::create_refusal(&submission, Refusal::NotReady))),
        }
    }

    pub fn handle_query(&mut self, query_id: u64, Query(kind): Query) {
        let mut queue_input = |log, input| get_copy(&mut self.epochs, log).queue_finality_input(Origin::Clients, input);
        let result = match kind {
            QueryKind::Index(log, query) => match queue_input(log, FinalityInput::Query(query_id, query)) {
                Ok(()) => return,
                rejection => rejection,
            },
            QueryKind::Certificate(certificate) => {
                queue_input(certificate.get_checkpoint().log, FinalityInput::Certificate(*certificate))
            }
            QueryKind::OwnEvidence(evidence) => queue_input(evidence.get_log(), FinalityInput::Evidence(evidence)),
            QueryKind::ForeignEvidence(evidence) => {
                self.effects.gateway_messages.push((None, ToGateway::Evidence(evidence)));
                Ok(())
            }
        };
        let result = result.map(|()| ReadOutcome::Response(Response::Done)).map_err(|_| Refusal::Overloaded);
        self.effects.query_results.push((query_id, ReadResult(result)));
    }

    /// Takes [`ReadEffects::lease_request`].
    pub fn handle_lease_request(&mut self, log: LogId, min_confirmed_time: Duration) {
        if let Ok(consensus) = get_copy(&mut self.epochs, log).get_consensus() {
            consensus.request_confirmation(min_confirmed_time);
        }
    }

    pub fn handle_job_result(&mut self, JobResult(work): JobResult<Log>) {
        let epochs = &mut self.epochs;
        let effects = &mut self.effects;
        match work {
            FinishedWork::Verification(log, result) => {
                if let Ok(consensus) = get_copy(epochs, log).get_consensus() {
                    consensus.ledger.handle_verified(result);
                }
            }
            FinishedWork::Root(result) => {
                let root = self.root_stage.finish_job(result);
                let has_other_revocations = root.revocations != self.root.revocations;
                if has_other_revocations {
                    let own_log = epochs.keys().rfind(|log| log.center == self.config.center);
                    effects.log_effects.extend(own_log.map(|log| (*log, LogEffect::SyncLog)));
                }
                self.has_root_changed |= !Arc::ptr_eq(&root.snapshot, &self.root.snapshot)
                    || !Arc::ptr_eq(&root.witnessed_anchors, &self.root.witnessed_anchors)
                    || has_other_revocations;
                self.root = root;
            }
            FinishedWork::Endorsement(result) => {
                let output = self.endorsement_stage.finish_job(result);
                for (log, peer, message) in output.peer_messages {
                    if epochs.get_mut(&log).is_some_and(|epoch| epoch.get_consensus().is_ok()) {
                        effects.log_effects.push((log, LogEffect::Send(peer, PeerMessage::Endorser(message))));
                    }
                }
                let messages = output.gateway_messages.into_iter();
                effects.gateway_messages.extend(messages.map(|(gateway, message)| (Some(gateway), message)));
            }
            FinishedWork::Finality(log, result) => {
                for signed in get_copy(epochs, log).finish_finality_job(result, effects) {
                    if !self.root.revocations.contains(&signed) {
                        self.root_stage.push_input(Origin::Local, RootInput::Revocation(signed));
                    }
                }
            }
            FinishedWork::Transfer(log, result) => get_copy(epochs, log).finish_transfer_job(result, effects),
            FinishedWork::Control(log, result) => get_copy(&mut self.control_copies, log).finish_job(result, effects),
        }
    }

    pub fn poll_effects(&mut self) -> Effects<Log, ReplyAddress> {
        if self.root_stage.is_job_due() {
            self.effects.jobs.push(Job(Work::Root(self.root_stage.start_job(self.clocks, ()))));
        }
        if self.has_root_changed || self.get_open_retry_time().is_some_and(|time| time <= self.clocks.monotonic_time) {
            self.request_copies();
        }
        if self.view.is_some() || self.has_adopted_stored_heads() {
            self.confirm_repetition();
            self.poll_endorsement_stage();
            self.poll_epochs();
            self.poll_succession();
        }
        std::mem::take(&mut self.effects)
    }

    pub fn get_deadline(&self) -> Deadline {
        let control_times = self.control_copies.values().filter_map(ControlCopy::get_deadline);
        let monotonic_time = control_times
            .chain(self.get_open_retry_time())
            .chain(self.gateway_survey.get_deadline())
            .chain(self.succession.get_deadline())
            .min();
        let mut deadline = Deadline { monotonic_time, mission_time: None };
        for Deadline { monotonic_time, mission_time } in self.epochs.values().map(Epoch::get_deadline) {
            deadline.monotonic_time = deadline.monotonic_time.into_iter().chain(monotonic_time).min();
            deadline.mission_time = deadline.mission_time.into_iter().chain(mission_time).min();
        }
        deadline
    }

    fn handle_lagging_gateway(&mut self, gateway: NodeId, update: &RootUpdate) {
        let snapshot = &self.root.snapshot;
        let old_registry_hash = update.get_registry_hash().filter(|hash| *hash != snapshot.state.registry.get_hash());
        *self.lagging_gateways.entry(gateway).or_default() |= old_registry_hash.is_some();
        let Some(registry_hash) = old_registry_hash.filter(|_| gateway == self.config.center) else { return };
        let base = UpdateBase { position: update.head.header.get_position(), registry_hash };
        let (batches, update) = split_ground_update(snapshot, base);
        let head = ToGateway::Head(update);
        let head_bytes = codec::get_encoded_size(&head);
        if head_bytes > ToGateway::MAX_BYTES {
            return tracing::warn!(
                head_bytes,
                "the gateway has an old registry, and format 3 cannot carry the head to it"
            );
        }
        let messages = batches.into_iter().map(ToGateway::HeadChunks).chain([head]);
        self.effects.gateway_messages.extend(messages.map(|message| (Some(gateway), message)));
    }

    fn route_peer_message(
        &mut self,
        log: LogId,
        peer: ValidatorId,
        message: PeerMessage,
    ) -> Result<(), InputRejection> {
        let epoch = get_copy(&mut self.epochs, log);
        let origin = Origin::Peer(peer);
        let consensus = epoch.get_consensus()?;
        consensus.record_message(peer)?;
        match message {
            PeerMessage::Ledger(_) if !consensus.may_sign() => return Err(InputRejection::DiskUnchecked),
            PeerMessage::Ledger(message) => consensus.ledger.handle_message(peer, message),
            PeerMessage::Finality(message) => epoch.queue_finality_input(origin, FinalityInput::Peer(peer, message))?,
            PeerMessage::Heartbeat(heartbeat) => consensus.handle_heartbeat(peer, heartbeat, &mut self.effects),
            PeerMessage::Head(_) | PeerMessage::HeadChunks(_) | PeerMessage::WitnessedAnchor(_)
                if self.root_stage.count_inputs(origin) > 0 =>
            {
                return Err(InputRejection::PeerBusy);
            }
            PeerMessage::Head(update) => self.root_stage.push_input(origin, RootInput::Update(update)),
            PeerMessage::HeadChunks(chunks) => self.root_stage.push_input(origin, RootInput::Chunks(peer, chunks)),
            PeerMessage::WitnessedAnchor(anchor) => {
                self.root_stage.push_input(origin, RootInput::WitnessedAnchors(vec![*anchor]))
            }
            PeerMessage::Endorser(message) => {
                self.queue_endorser_input(peer, EndorsementInput::Peer(log, peer, message))?
            }
            PeerMessage::Superseded => consensus.handle_superseded(peer, &mut self.effects),
        }
        Ok(())
    }

    fn queue_endorser_input(&mut self, peer: ValidatorId, input: EndorsementInput) -> Result<(), InputRejection> {
        if self.endorsement_stage.count_inputs(Origin::Peer(peer)) >= MAX_QUEUED_ENDORSER_MESSAGE_COUNT {
            return Err(InputRejection::PeerBusy);
        }
        self.endorsement_stage.push_input(Origin::Peer(peer), input);
        Ok(())
    }

    /// Call it before the epochs follow the root.
    fn poll_endorsement_stage(&mut self) {
        let head = &self.root.snapshot;
        let endorsers_epoch = |head: &RootSnapshot| head.state.registry.get_endorsers().epoch;
        // A new endorser asks for its peers' reports before the first request. Any other head can wait for an input.
        if head.state.registry.committee.has_endorsers()
            && self.view.as_ref().is_none_or(|view| endorsers_epoch(&view.snapshot) != endorsers_epoch(head))
        {
            self.endorsement_stage.request_job();
        }
        if self.endorsement_stage.is_job_due() {
            self.effects.jobs.push(Job(Work::Endorsement(self.endorsement_stage.start_job(self.clocks, head.clone()))));
        }
    }

    fn get_open_retry_time(&self) -> Option<Duration> {
        self.requested_copies.values().flatten().min().copied()
    }

    fn request_copies(&mut self) {
        self.requested_copies.retain(|_, retry_at| retry_at.is_none_or(|time| time > self.clocks.monotonic_time));
        let state = &self.root.snapshot.state;
        if !state.registry.centers.contains_key(&self.config.center) {
            return;
        }
        for &log in state.chain.logs.keys() {
            let has_full_copy = self.epochs.keys().any(|opened| opened.center == log.center);
            let Some(kind) = self.config.select_copy_kind(&state.registry, log.center, has_full_copy) else { continue };
            if let std::collections::btree_map::Entry::Vacant(request) = self.requested_copies.entry((log, kind)) {
                request.insert(None);
                self.effects.log_effects.push((log, LogEffect::Open(kind)));
            }
        }
    }

    /// Each epoch stores a root head, and a newer head can name further epochs. The stored revocations follow the heads.
    fn has_adopted_stored_heads(&self) -> bool {
        let head = &self.root.snapshot;
        let mut logs = head.state.chain.logs.keys().filter(|log| log.center == self.config.center);
        head.state.registry.centers.contains_key(&self.config.center)
            && self.root_stage.count_inputs(Origin::Local) == 0
            && logs.all(|log| self.epochs.get(log).is_some_and(|epoch| !epoch.view.get_head().is_newer_than(head)))
    }

    /// Call it before new jobs start, since a finality stage under load is idle at no other time.
    fn confirm_repetition(&mut self) {
        let center = self.config.center;
        if self.unconfirmed_gateways.is_empty() {
            return;
        }
        let current_log = self.root.snapshot.state.registry.get_current_log(center);
        let mut own_epochs = self.epochs.values().filter(|epoch| epoch.view.log.center == center);
        let Some(current_epoch) = current_log.and_then(|log| self.epochs.get(&log)) else { return };
        if !own_epochs.all(|epoch| epoch.is_indexed && epoch.finality.is_idle() && !epoch.is_behind_peers()) {
            return;
        }
        for gateway in Vec::from_iter(self.unconfirmed_gateways.keys().copied()) {
            if self.has_gateway_backlog(gateway)
                || self.lagging_gateways.get(&gateway) == Some(&true)
                || self.epochs.values().any(|epoch| epoch.is_repetition_pending(gateway))
            {
                continue;
            }
            let size = current_epoch.view.active_branch.reader.get_size();
            let required_size = *self.unconfirmed_gateways.entry(gateway).or_default().get_or_insert(size);
            if current_epoch.awaiting_cancellation_index.is_none_or(|index| index >= required_size) {
                self.unconfirmed_gateways.remove(&gateway);
                self.effects.gateway_messages.push((Some(gateway), ToGateway::CancellationsRepeated));
            }
        }
    }

    fn advance_gateway_survey(&mut self) {
        let now = self.clocks.monotonic_time;
        let own_center = self.config.center;
        let is_indexed = |epoch: &Epoch<_, _>| epoch.is_indexed || epoch.view.log.center != own_center;
        match self.gateway_survey.phase {
            SurveyPhase::NotStarted if self.epochs.values().all(is_indexed) => self.gateway_survey.start_survey(now),
            SurveyPhase::Running => {
                let registry = &self.root.snapshot.state.registry;
                let is_reachable = |center: &NodeId| registry.parameters.has_wan || *center == own_center;
                let gateways: BTreeSet<_> = registry.list_active_centers().filter(is_reachable).collect();
                let has_backlog = gateways.iter().any(|gateway| self.has_gateway_backlog(*gateway));
                self.gateway_survey.update_phase(now, &gateways, has_backlog);
            }
            SurveyPhase::NotStarted | SurveyPhase::Finished => {}
        }
        if !self.has_head_of_gateway && self.gateway_survey.phase == SurveyPhase::Finished {
            let gateways = &self.gateway_survey.answered_gateways;
            self.has_head_of_gateway =
                !gateways.is_empty() && !gateways.iter().any(|gateway| self.has_gateway_backlog(*gateway));
            self.has_root_changed |= self.has_head_of_gateway;
        }
    }

    /// An outcome goes to the newest epoch of its command's center, or to other centers if that one has no open epoch.
    fn assign_later_logs(&mut self) {
        let state = &self.root.snapshot.state;
        let is_active = |log: &LogId| state.chain.logs.get(log).is_some_and(|log_state| log_state.status.is_active());
        let readers =
            Vec::from_iter(self.epochs.iter().map(|(log, epoch)| (*log, epoch.view.active_branch.reader.clone())));
        for (log, epoch) in self.epochs.iter_mut().filter(|(log, _)| !is_active(log)) {
            let has_open_epoch = state.registry.get_current_log(log.center).is_some_and(|current| is_active(&current));
            let is_later = |other: &LogId| if other.center == log.center { other > log } else { !has_open_epoch };
            epoch.later_logs = readers.iter().filter(|(other, _)| is_later(other)).cloned().collect();
        }
    }

    fn poll_succession(&mut self) {
        let Some(view) = &self.view else { return };
        let was_sending = self.succession.may_send_commands();
        self.effects.log_effects.extend(self.succession.poll_effects(self.clocks.monotonic_time, view));
        if !self.succession.may_send_commands() {
            self.effects.gateway_messages.retain(|(_, message)| !matches!(message, ToGateway::Command(_)));
        } else if !was_sending {
            for gateway in self.root.snapshot.state.registry.list_active_centers() {
                self.epochs.values_mut().for_each(|epoch| epoch.repeat_gateway_messages(gateway));
            }
            self.poll_epochs();
        }
    }

    fn poll_epochs(&mut self) {
        self.advance_gateway_survey();
        let has_root_changed = std::mem::take(&mut self.has_root_changed);
        if has_root_changed {
            self.assign_later_logs();
        }
        let mut lacks_earlier_epoch = false;
        for epoch in self.epochs.values_mut() {
            if has_root_changed {
                epoch.follow_root(&self.root, &mut self.effects);
                epoch.finality.request_job();
            }
            epoch.advance_survey(self.gateway_survey.phase, lacks_earlier_epoch);
            lacks_earlier_epoch |= epoch.is_behind_peers();
            epoch.poll_effects(self.clocks, &self.root, &mut self.effects);
        }
        for copy in self.control_copies.values_mut() {
            if has_root_changed {
                copy.follow_root(&self.root);
            }
            self.effects.jobs.extend(copy.poll_job(self.clocks, &self.root));
        }
        let is_current = |view: &NodeView<_>| {
            self.epochs.values().zip(view.copies.values()).all(|(epoch, published)| Arc::ptr_eq(&epoch.view, published))
        };
        if has_root_changed || !self.view.as_deref().is_some_and(is_current) {
            self.view = Some(Arc::new(NodeView {
                config: self.config.clone(),
                snapshot: self.root.snapshot.clone(),
                has_head_of_gateway: self.has_head_of_gateway,
                witnessed_anchors: self.root.witnessed_anchors.clone(),
                client_registry: self.root.client_registry.clone(),
                revocations: self.root.revocations.clone(),
                copies: self.epochs.iter().map(|(log, epoch)| (*log, epoch.view.clone())).collect(),
                control_stores: self.control_stores.clone(),
            }));
            self.effects.view = self.view.clone();
        }
    }
}

fn get_copy<T>(copies: &mut BTreeMap<LogId, T>, log: LogId) -> &mut T {
    copies.get_mut(&log).unwrap_or_else(|| panic!("the driver names {log}, which is not open"))
}
