//! What operators and gateways submit through their clients, and what they do with the results.

use super::calls::OperatorCall;
use super::client::{ClientId, ClientProcess};
use super::reader::holds_checkpoint;
use super::{Branch, Ground, GroundEvent};
use crate::context::Context;
use crate::space::SpaceEvent;
use anyhow::Context as _;
use orbital_client_proto::{Acknowledgement, ClientError, SubmitLimits};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_scenario::{Subject, VALIDATOR_COUNT};
use std::sync::{Arc, atomic::Ordering::Relaxed};

const REVIEW_INTERVAL_MS: u64 = 10_000;
/// A center with a quorum that acknowledges nothing for this long has stalled.
const MAX_STALL_MS: u64 = 600_000;

/// Who waits for an entry.
#[derive(Clone)]
pub(crate) enum Origin {
    /// The observer follows the entry.
    Harness(Subject),
    /// Nobody: the entry only makes the log grow, or precedes an approval.
    Background,
    Gateway {
        gateway: NodeId,
        request_id: u64,
    },
}

#[derive(Clone)]
pub(crate) struct Item {
    pub entry: Entry,
    pub origin: Origin,
    /// The image of a software load, for the gateways.
    pub image: Option<Vec<u8>>,
    /// How operators log the command in `entry`. Without it, the entry is submitted as it is.
    pub call: Option<OperatorCall>,
    /// The further commands of an upload, or entries of a gateway, which share the submission.
    pub followers: Vec<Item>,
}

impl Item {
    pub fn new(entry: Entry, origin: Origin) -> Self {
        Self { entry, origin, image: None, call: None, followers: Vec::new() }
    }

    /// `items` must not be empty.
    pub fn from_batch(mut items: impl Iterator<Item = Self>) -> Self {
        let first = items.next().expect("a batch has an item");
        Self { followers: items.collect(), ..first }
    }

    /// Tells the gateway that waits for this item and its followers, if there is one, that `center` has not logged them.
    fn report_failure(&self, context: &mut Context, center: NodeId) {
        for item in [self].into_iter().chain(&self.followers) {
            if let Origin::Gateway { gateway, request_id } = item.origin {
                let result = SpaceEvent::LogResult { gateway, request_id, center, is_logged: false };
                context.schedule_delivery(gateway, gateway, result);
            }
        }
    }

    pub(super) fn from_call(command: SignedCommand, origin: Origin, call: OperatorCall) -> Self {
        Self { call: Some(call), ..Self::new(Entry::Command(Box::new(command)), origin) }
    }

    /// Returns the item that adds the second signature, if `logged_entry` lacks it.
    fn create_second_step(&self, logged_entry: &Entry) -> Option<Self> {
        let is_request = matches!(logged_entry, Entry::Command(command)
            if command.order.extensions.needs_approver && command.signatures.len() == 1);
        match self.call.as_ref()? {
            OperatorCall::Issue { approval } => approval.as_deref().cloned(),
            OperatorCall::Request { signer: FleetSpec::FIRST_OPERATOR } if is_request => {
                Some(Self { call: Some(OperatorCall::Request { signer: FleetSpec::SECOND_OPERATOR }), ..self.clone() })
            }
            // The first request was lost with its epoch, so the second call has made another.
            OperatorCall::Request { .. } if is_request => Some(Self { call: None, ..self.clone() }),
            OperatorCall::Request { .. } | OperatorCall::Approve => None,
        }
    }

    /// Returns the index of the scenario's command that cannot be logged without this item.
    fn get_command_index(&self) -> Option<usize> {
        match (&self.call, &self.origin) {
            (Some(OperatorCall::Issue { approval: Some(approval) }), _) => approval.get_command_index(),
            (_, Origin::Harness(Subject::Command(index))) => Some(*index),
            _ => None,
        }
    }

    fn get_client(&self) -> PrincipalId {
        match self.origin {
            Origin::Gateway { gateway, .. } => PrincipalId::from_gateway(gateway),
            Origin::Harness(_) | Origin::Background => {
                self.call.as_ref().map_or(FleetSpec::FIRST_OPERATOR, OperatorCall::get_signer)
            }
        }
    }
}

/// The image of a logged software load.
pub(crate) struct Image {
    center: NodeId,
    command: CommandId,
    bytes: Vec<u8>,
}

impl Image {
    fn upload_image(&self, context: &mut Context, gateway: NodeId) {
        if context.are_centers_linked(self.center, gateway) {
            context.schedule_delivery(
                self.center,
                gateway,
                SpaceEvent::BlobUploaded { gateway, bytes: self.bytes.clone() },
            );
        }
    }
}

impl Ground {
    pub fn submit_item(
        &mut self,
        context: &mut Context,
        center: NodeId,
        branch: Branch,
        item: Item,
    ) -> anyhow::Result<()> {
        if let Origin::Gateway { gateway, .. } = item.origin {
            let id = ClientId { center: gateway, branch: Branch::First, principal: item.get_client() };
            // Governance can add a center that never runs.
            if !self.client_heads.contains_key(&center) || self.is_refused(context, id, center) {
                item.report_failure(context, center);
                return Ok(());
            }
        } else if !self.client_heads[&center].state.registry.centers.contains_key(&center) {
            self.failed_items.push((center, item));
            return Ok(());
        }
        let log = self.get_current_log(center);
        // Twins that are too few for a fork are attacked with entries on the second branch too, but nobody waits for those.
        let is_possible = self.is_split(log)
            || (self.forks.contains_key(&log) && matches!(item.origin, Origin::Harness(Subject::Probe)));
        let branch = if is_possible { branch } else { Branch::First };
        let principal = item.get_client();
        let id = ClientId { center: principal.get_gateway().unwrap_or(center), branch, principal };
        let ClientProcess { client, submitters, signals, machine, .. } = self.wake_client(context, id);
        let open_submitter = || Arc::new(client.open_submitter_with_limits(center, SubmitLimits::UNLIMITED));
        let submitter = submitters.entry(center).or_insert_with(open_submitter).clone();
        let Item { entry, call, followers, .. } = item.clone();
        let signals = signals.clone();
        let now = context.now;
        let record_result = move |result| signals.results.lock().push((center, item, result));
        match (entry, call) {
            (Entry::Command(command), Some(call)) => machine
                .handle_operation(async move { record_result(call.log_command(&submitter, &command, now).await) }),
            (entry, _) => {
                let entries = [entry].into_iter().chain(followers.into_iter().map(|item| item.entry)).collect();
                submitter.submit_with_callback(entries, record_result)?
            }
        }
        self.poll_client(context, id)
    }

    /// Returns the client for a new operation. It starts one if none is running with the current key.
    pub(super) fn wake_client(&mut self, context: &Context, id: ClientId) -> &mut ClientProcess {
        let signer = self.select_signer(context, id);
        let mut results = Vec::new();
        if let Some(process) = self.clients.get_mut(&id).filter(|process| process.key != signer.get_ed25519_key()) {
            process.submitters.clear();
            results.append(&mut process.signals.results.lock());
            self.clients.remove(&id);
        }
        // A subscriber would have to read the filler too.
        let has_subscriber = self.options.entries_per_s == 0 && id.principal == FleetSpec::FIRST_OPERATOR;
        let process = self.clients.entry(id).or_insert_with(|| ClientProcess::new(context, id, signer, has_subscriber));
        process.signals.results.lock().extend(results);
        process.signals.now_ms.store(context.now.0, Relaxed);
        process.record_activity(context.now);
        process
    }

    /// Commits one entry, before which the log skips ahead to the size that a busy center's would have.
    pub(super) fn fill_log(&mut self, context: &mut Context, log: LogId, branch: Branch) -> anyhow::Result<()> {
        let id = ClientId { center: log.center, branch, principal: FleetSpec::FIRST_OPERATOR };
        let submitter = self.clients.get(&id).and_then(|process| process.submitters.get(&log.center));
        if log != self.get_current_log(log.center)
            || submitter.is_some_and(|submitter| submitter.get_pending_count() > 0)
        {
            return Ok(());
        }
        let origin = if self.forks.contains_key(&log) { Origin::Harness(Subject::Probe) } else { Origin::Background };
        let digest = codec::hash_value("orbital/1/simulated-telemetry", &(context.now, branch == Branch::First));
        self.submit_item(
            context,
            log.center,
            branch,
            Item::new(Entry::Telemetry { satellite: NodeId(1), digest }, origin),
        )
    }

    /// Reports centers that have stalled, and lets operators repeat what an epoch change has refused.
    pub(super) fn review_submissions(&mut self, context: &mut Context) -> anyhow::Result<()> {
        context.schedule_after(REVIEW_INTERVAL_MS, GroundEvent::SubmissionReviewDue);
        let mut waits = Vec::new();
        for (id, process) in &self.clients {
            let submitters = process.submitters.iter().filter(|(_, submitter)| submitter.get_pending_count() > 0);
            waits.extend(submitters.map(|(center, _)| (*id, *center)));
        }
        let previous_stalls = std::mem::take(&mut self.stall_starts);
        for (id, center) in waits {
            let is_accepting = self.is_accepting(context, id, center);
            let log = self.get_current_log(center);
            let has_one_branch = !self.forks.contains_key(&log) || (id.branch == Branch::First && !self.is_split(log));
            let has_failed = self.is_refused(context, id, center);
            let process = self.clients.get_mut(&id).expect("the key is from the map");
            if has_failed {
                process.submitters.remove(&center);
            } else if is_accepting && has_one_branch {
                process.record_activity(context.now);
                let start = previous_stalls.get(&(id, center)).copied().unwrap_or(context.now);
                if context.now.get_ms_since(start) < MAX_STALL_MS {
                    self.stall_starts.insert((id, center), start);
                } else {
                    tracing::debug!(?id, failure = ?process.submitters[&center].get_last_failure(), "a submitter has stalled");
                    context.observer.observe_stalled_center(context.now, center);
                }
            } else {
                continue;
            }
            self.poll_client(context, id)?;
        }
        for (center, item) in std::mem::take(&mut self.failed_items) {
            let principal = item.get_client();
            let id = ClientId { center: principal.get_gateway().unwrap_or(center), branch: Branch::First, principal };
            match self.is_accepting(context, id, center) {
                true => self.submit_item(context, center, Branch::First, item)?,
                false => self.failed_items.push((center, item)),
            }
        }
        Ok(())
    }

    /// A gateway's request to a center that is down fails at once, unless all are: its retries would dominate a run.
    fn is_refused(&self, context: &Context, id: ClientId, center: NodeId) -> bool {
        id.principal.get_gateway().is_some()
            && !self.is_accepting(context, id, center)
            && context.scenario.fleet.get_centers().any(|other| self.is_accepting(context, id, other))
    }

    /// Tests whether an operator at `center` can log an entry there.
    pub fn accepts_entries(&self, context: &Context, center: NodeId) -> bool {
        self.is_accepting(
            context,
            ClientId { center, branch: Branch::First, principal: FleetSpec::FIRST_OPERATOR },
            center,
        )
    }

    /// Tests whether the client can reach a quorum that takes submissions to the current log of `center`.
    pub(super) fn is_accepting(&self, context: &Context, id: ClientId, center: NodeId) -> bool {
        let log = self.get_current_log(center);
        // Validators rightly stop at a certificate that someone else has signed with their keys.
        let may_stop = context.observer.has_log_forked(log, context.now);
        let serving = self.list_validators(log).filter(|validator| {
            // A client accepts no receipt from validators that cannot prove the root's anchor.
            let is_serving = validator.get_epoch().is_some_and(|epoch| {
                let lacks_certified_entries = !epoch.has_passed_disk_check()
                    || epoch.prover.get_root_final_size() > epoch.active_branch.reader.get_size();
                epoch.is_taking_submissions()
                    && epoch.holds_root_final_anchor()
                    && !(may_stop && lacks_certified_entries)
            });
            is_serving && (validator.branch == id.branch || !self.forks.contains_key(&log)) && !validator.is_isolated
        });
        // A retired gateway may not have learned that its key is revoked.
        let is_retired = id.principal.get_gateway().is_some()
            && self.client_heads[&center].state.registry.is_center_retired(id.center);
        !is_retired
            && context.are_centers_linked(id.center, center)
            && serving.count() >= compute_quorum_size(VALIDATOR_COUNT.into())
    }

    /// A gateway signs with the key that the newest head names.
    pub(super) fn select_signer(&self, context: &Context, id: ClientId) -> Arc<dyn Signer> {
        let registered_key =
            self.client_heads[&id.center].state.registry.get_client(id.principal).map(|client| *client.0);
        let mut signers = id.principal.get_gateway().into_iter().flat_map(|gateway| context.list_signers(gateway));
        let signer = signers.find(|signer| Some(signer.get_ed25519_key()) == registered_key);
        signer.unwrap_or_else(|| context.keys.create_signer(KeyOwner::Principal(id.principal)))
    }

    pub(super) fn handle_result(
        &mut self,
        context: &mut Context,
        id: ClientId,
        center: NodeId,
        mut item: Item,
        result: Result<Acknowledgement, ClientError>,
    ) -> anyhow::Result<()> {
        let error = match result {
            Ok(acknowledgement) => {
                self.stall_starts.remove(&(id, center));
                let followers = std::mem::take(&mut item.followers);
                return [item].into_iter().chain(followers).zip(0..).try_for_each(|(item, position)| {
                    self.complete_item(context, id.branch, item, &acknowledgement, position)
                });
            }
            Err(error) => error,
        };
        tracing::debug!(now = %context.now, ?id, %center, %error, "a submission failed");
        let has_newer_epoch = matches!(error, ClientError::UnknownResult { log, .. } | ClientError::LogClosed { log, .. } | ClientError::Forked(log) if log < self.get_current_log(center));
        // A second copy of a command is harmless, but one that may have lost a fork is never replayed. While the old
        // log has a quorum, the client must resolve the result itself.
        let is_repeatable = match (&item.entry, &error) {
            (Entry::Command(_), ClientError::UnknownResult { log, .. }) => {
                let reachable = self.list_validators(*log).filter(|validator| {
                    self.can_reach_quorum(validator) && self.can_serve_branch(validator, id.branch)
                });
                !context.scenario.does_center_fork(center)
                    && reachable.count() < compute_quorum_size(VALIDATOR_COUNT.into())
            }
            _ => true,
        };
        if let Origin::Gateway { .. } = item.origin {
            item.report_failure(context, center);
        } else if has_newer_epoch && is_repeatable {
            self.failed_items.push((center, item));
        } else {
            let indexes = [&item].into_iter().chain(&item.followers).filter_map(Item::get_command_index);
            indexes.for_each(|index| context.observer.observe_refusal(index));
        }
        Ok(())
    }

    fn complete_item(
        &mut self,
        context: &mut Context,
        branch: Branch,
        item: Item,
        acknowledgement: &Acknowledgement,
        position: u16,
    ) -> anyhow::Result<()> {
        let Acknowledgement { log, first_index, ref certificate, .. } = *acknowledgement;
        let index = first_index + u64::from(position);
        let center = log.center;
        let (own, other): (Vec<_>, Vec<_>) =
            self.list_validators(log).partition(|validator| validator.branch == branch);
        let holder = own.into_iter().chain(other).find_map(|validator| {
            let mut copies = validator.list_branches().into_iter();
            Some((validator, copies.find(|copy| holds_checkpoint(copy, certificate.get_checkpoint()))?))
        });
        let (holder, copy) =
            holder.with_context(|| format!("no validator holds the acknowledged index {index} of {log}"))?;
        let validator = holder.id;
        let entry = match item.call {
            Some(OperatorCall::Request { .. }) => copy.read_leaf(index)?.entry,
            _ => item.entry.clone(),
        };
        let leaf = &acknowledgement.create_leaf(position, entry);
        let second_step = item.create_second_step(&leaf.entry);
        if let CheckpointCertificate::Receipt(receipt) = &**certificate {
            // Every Byzantine gateway gets a command that is only ground-final, for it to uplink.
            for gateway in context.list_linked_centers(center) {
                if matches!(leaf.entry, Entry::Command(_)) && context.conditions.is_node_byzantine(gateway) {
                    let bundle = TestFleet::create_bundle(&copy, index, CommandFinality::GroundFinal(receipt.clone()));
                    self.send_to_gateway(context, holder, gateway, &Arc::new(ToGateway::Command(Box::new(bundle))));
                }
            }
            self.record_fork_receipt(validator, receipt);
        }
        for outcome in leaf.entry.list_outcomes() {
            tracing::debug!(now = %context.now, %log, ?outcome, "an outcome has a receipt");
        }
        if let Entry::Delivery(delivery) = &leaf.entry {
            tracing::debug!(now = %context.now, %log, ?delivery, "a delivery has a receipt");
        }
        self.operators.record_leaf(&self.client_verifier, leaf);
        context.observer.observe_logged_outcome(context.now, log, &leaf.entry);
        match item.origin {
            Origin::Background => {}
            Origin::Harness(subject) => {
                let key = context.observer.observe_receipt(context.now, subject, validator.log, index, leaf);
                if let Subject::Command(command_index) = subject {
                    self.record_partitioned_command(context, log, branch, command_index);
                }
                self.read_entry(context, validator, key);
            }
            Origin::Gateway { gateway, request_id } => {
                let result = SpaceEvent::LogResult { gateway, request_id, center, is_logged: true };
                context.schedule_delivery(gateway, gateway, result);
            }
        }
        if let (Some(bytes), Entry::Command(command)) = (item.image, &item.entry) {
            self.images.push(Image { center, command: command.order.compute_id(), bytes });
            for gateway in context.list_linked_centers(center) {
                self.images[self.images.len() - 1].upload_image(context, gateway);
            }
        }
        second_step.map_or(Ok(()), |item| self.submit_item(context, center, branch, item))
    }

    /// An image exists only where it was uploaded, so operators upload it again to a gateway that may lack it. A restart
    /// with an intact disk is no such case: the gateway must keep what it has acknowledged.
    pub(super) fn upload_images_again(&mut self, context: &mut Context, gateway: NodeId) {
        self.images.retain(|image| !context.observer.was_executed(image.command));
        self.images.iter().for_each(|image| image.upload_image(context, gateway));
    }
}
