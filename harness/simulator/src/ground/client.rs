//! Clients that submit entries: one submission in flight per principal and log, retried until it has a receipt.

use super::validator::{Input, InstanceId, Validator};
use super::{Branch, ConnectionId, Ground, GroundEvent};
use crate::context::Context;
use crate::space::SpaceEvent;
use orbital_fixtures::TestFleet;
use orbital_ledger::{Rejection, SharedSubmission};
use orbital_protocol::ledger::{ClientMessage, Refusal, ServerMessage};
use orbital_protocol::*;
use orbital_scenario::{Promise, Subject};
use orbital_transfer::IndexedLog;
use std::collections::VecDeque;
use std::sync::Arc;

const RETRY_TIMEOUT_MS: u64 = 2_000;
/// A center with a quorum that acknowledges nothing for this many attempts has stalled.
const MAX_FAILED_ATTEMPT_COUNT: u64 = 300;
const MAX_ENTRIES_PER_SUBMISSION: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SessionId {
    log: LogId,
    branch: Branch,
    client: PrincipalId,
}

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
}

impl Item {
    pub fn new(entry: Entry, origin: Origin) -> Self {
        Self { entry, origin, image: None }
    }

    fn get_client(&self) -> PrincipalId {
        match self.origin {
            Origin::Gateway { gateway, .. } => PrincipalId::from_gateway(gateway),
            Origin::Harness(_) | Origin::Background => FleetSpec::FIRST_OPERATOR,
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

#[derive(Default)]
pub(crate) struct Session {
    /// Bounded by the scenario's submissions and the gateways' own queues.
    items: VecDeque<Item>,
    /// The submission of the first items.
    in_flight: Option<SharedSubmission>,
    attempt_count: u64,
    failed_attempt_count: u64,
}

impl Validator {
    fn get_log(&self) -> &super::disk::SharedLog {
        &self.get_epoch().expect("the validator is running").active_branch.reader
    }

    fn is_serving(&self) -> bool {
        !self.is_isolated && self.get_epoch().is_some_and(|epoch| epoch.is_taking_submissions())
    }

    fn find_submission(&self, signed: &SharedSubmission) -> Option<(u64, MissionTime)> {
        self.get_log().lock_log().find_submission(signed)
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
        let log = self.get_current_log(center);
        // Twins that are too few for a fork are attacked with entries on the second branch too, but nobody waits for those.
        let is_possible = self.is_split(log)
            || (self.forks.contains_key(&log) && matches!(item.origin, Origin::Harness(Subject::Probe)));
        let branch = if is_possible { branch } else { Branch::First };
        let id = SessionId { log, branch, client: item.get_client() };
        let session = self.sessions.entry(id).or_default();
        session.items.push_back(item);
        if session.in_flight.is_none() { self.send_submission(context, id) } else { Ok(()) }
    }

    /// Commits one entry, before which the log skips ahead to the size that a busy center's would have.
    pub(super) fn fill_log(&mut self, context: &mut Context, log: LogId, branch: Branch) -> anyhow::Result<()> {
        let id = SessionId { log, branch, client: FleetSpec::FIRST_OPERATOR };
        if log != self.get_current_log(log.center)
            || self.sessions.get(&id).is_some_and(|session| !session.items.is_empty())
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

    /// Lets every session try again after the conditions have changed.
    pub(super) fn resume_sessions(&mut self, context: &mut Context) -> anyhow::Result<()> {
        for id in self.sessions.keys().copied().collect::<Vec<_>>() {
            self.sessions.entry(id).or_default().failed_attempt_count = 0;
            self.send_submission(context, id)?;
        }
        Ok(())
    }

    pub(super) fn retry_session(
        &mut self,
        context: &mut Context,
        id: SessionId,
        attempt_count: u64,
    ) -> anyhow::Result<()> {
        let session = self.sessions.entry(id).or_default();
        if session.attempt_count != attempt_count || session.items.is_empty() {
            return Ok(());
        }
        session.failed_attempt_count += 1;
        if session.failed_attempt_count < MAX_FAILED_ATTEMPT_COUNT {
            return self.send_submission(context, id);
        }
        if self.is_split(id.log) {
            return self.abandon_session(context, id);
        }
        if id.branch == Branch::First {
            tracing::debug!(now = %context.now, session = ?id, "a session has stalled");
            context.observer.observe_stalled_center(context.now, id.log.center);
        }
        Ok(())
    }

    /// Sends the session's first items to the next validator in turn. Without a quorum it waits for new conditions.
    fn send_submission(&mut self, context: &mut Context, id: SessionId) -> anyhow::Result<()> {
        let session = &self.sessions[&id];
        let running: Vec<_> = self
            .list_validators(id.log)
            .filter(|validator| {
                validator.branch == id.branch && !validator.is_isolated && validator.get_epoch().is_some()
            })
            .collect();
        let serving: Vec<&Validator> = running.iter().copied().filter(|validator| validator.is_serving()).collect();
        // Twins that lack a quorum get their entries too, so that they can propose them.
        let quorum_size = if id.branch == Branch::First || self.is_split(id.log) {
            self.get_validator_set(id.log).get_quorum_size()
        } else {
            1
        };
        let is_reachable =
            id.client.get_gateway().is_none_or(|gateway| context.are_centers_linked(gateway, id.log.center));
        if session.items.is_empty() {
            return Ok(());
        } else if serving.len() < quorum_size && serving.len() < running.len() {
            return self.abandon_session(context, id);
        } else if serving.len() < quorum_size || !is_reachable {
            return self.reroute_gateway_items(context, id);
        }
        let target = serving[(session.attempt_count % serving.len() as u64) as usize];
        let is_logged = |submission: &&SharedSubmission| target.find_submission(submission).is_some();
        let sequence = target.get_log().get_next_sequence(id.client);
        let submission = match &session.in_flight {
            Some(submission) if submission.get_sequence() >= sequence && !self.forks.contains_key(&id.log) => {
                submission.clone()
            }
            Some(submission) if is_logged(&submission) => submission.clone(),
            in_flight => {
                let count = in_flight
                    .as_ref()
                    .map_or(MAX_ENTRIES_PER_SUBMISSION, |submission| submission.get_entry_count() as usize);
                let entries = session.items.iter().take(count).map(|item| item.entry.clone()).collect();
                let submission = Submission { log: id.log, client: id.client, sequence, entries };
                SharedSubmission::new(submission.sign(&context.keys.context, &*self.select_signer(context, id)))
            }
        };
        let (target, session) = (target.id, self.sessions.entry(id).or_default());
        session.in_flight = Some(submission.clone());
        session.attempt_count += 1;
        context.schedule_after(
            RETRY_TIMEOUT_MS,
            GroundEvent::SessionTimeout { session: id, attempt_count: session.attempt_count },
        );
        self.deliver_input(
            context,
            target,
            Input::Client(ConnectionId::Session(id), id.client, ClientMessage::Submit((*submission).clone())),
        )
    }

    pub(super) fn handle_reply(
        &mut self,
        context: &mut Context,
        validator: InstanceId,
        id: SessionId,
        message: ServerMessage,
    ) -> anyhow::Result<()> {
        let (sequence, refusal) = match message {
            ServerMessage::Committed(run) => (run.first_sequence, None),
            ServerMessage::Refused { sequence, refusal, .. } => (sequence, Some(refusal)),
            ServerMessage::Tree(_) | ServerMessage::Response { .. } => return Ok(()),
        };
        let Some(submission) = self.sessions[&id].in_flight.clone().filter(|signed| signed.get_sequence() == sequence)
        else {
            return Ok(());
        };
        match refusal {
            None | Some(Refusal::SequenceConflict) => {}
            // As in its process, a gateway signs again with the key that is registered by then.
            Some(Refusal::Invalid(text)) if text == Rejection::InvalidSignature.to_string() => {
                self.sessions.entry(id).or_default().in_flight = None;
                return Ok(());
            }
            Some(Refusal::EpochClosed { .. } | Refusal::Invalid(_)) => {
                self.sessions.entry(id).or_default().in_flight = None;
                return self.abandon_session(context, id);
            }
            Some(_) => return Ok(()),
        }
        let Some(receipt) =
            self.validators[&validator].get_epoch().and_then(|epoch| epoch.active_branch.receipt.clone())
        else {
            return Ok(());
        };
        let Some((first_index, time)) = self.validators[&validator].find_submission(&submission) else {
            self.sessions.entry(id).or_default().in_flight = None;
            return Ok(());
        };
        if let Err(error) =
            self.verify_receipt(context, validator, &receipt, first_index + submission.get_entry_count() - 1)
        {
            context.observer.record_violation(
                context.now,
                Promise::P4,
                format!("a receipt of {} is invalid: {error}", id.log),
            );
        }
        let session = self.sessions.entry(id).or_default();
        (session.in_flight, session.failed_attempt_count) = (None, 0);
        let items: Vec<Item> = session.items.drain(..submission.get_entry_count() as usize).collect();
        for (item, position) in items.into_iter().zip(0..) {
            let leaf = submission.submission.create_leaf(time, position).expect("each item has an entry");
            self.leak_command(context, validator, first_index + u64::from(position), &leaf, &receipt);
            self.complete_item(context, validator, item, first_index + u64::from(position), &leaf);
        }
        self.record_fork_receipt(validator, &receipt);
        self.send_submission(context, id)
    }

    /// A gateway signs with the key that the newest head names.
    fn select_signer(&self, context: &Context, id: SessionId) -> Arc<dyn Signer> {
        let registered_key =
            self.client_heads[&id.log.center].state.registry.get_client(id.client).map(|client| *client.0);
        let mut signers = id.client.get_gateway().into_iter().flat_map(|gateway| context.list_signers(gateway));
        let signer = signers.find(|signer| Some(signer.get_ed25519_key()) == registered_key);
        signer.unwrap_or_else(|| context.keys.create_signer(KeyOwner::Principal(id.client)))
    }

    fn get_validator_set(&self, log: LogId) -> &ValidatorSet {
        self.client_heads[&log.center].state.registry.get_validators(log).expect("clients use only known logs")
    }

    fn verify_receipt(
        &self,
        context: &Context,
        validator: InstanceId,
        receipt: &Receipt,
        index: u64,
    ) -> anyhow::Result<()> {
        let log = self.validators[&validator].get_log();
        receipt.verify(&context.keys.context, self.get_validator_set(validator.log))?;
        let inclusion = orbital_merkle::prove_inclusion(log, index, receipt.checkpoint.size)?;
        Ok(receipt.checkpoint.verify_inclusion(log.read_leaf(index)?.compute_hash(), index, &inclusion)?)
    }

    /// Gives every Byzantine gateway a command that is only ground-final, for it to uplink.
    fn leak_command(&self, context: &mut Context, id: InstanceId, index: u64, leaf: &Leaf, receipt: &Receipt) {
        for gateway in context.list_linked_centers(id.log.center) {
            if matches!(leaf.entry, Entry::Command(_)) && context.conditions.is_node_byzantine(gateway) {
                let validator = &self.validators[&id];
                let bundle =
                    TestFleet::create_bundle(validator.get_log(), index, CommandFinality::GroundFinal(receipt.clone()));
                self.send_to_gateway(context, validator, gateway, &Arc::new(ToGateway::Command(Box::new(bundle))));
            }
        }
    }

    fn complete_item(&mut self, context: &mut Context, validator: InstanceId, item: Item, index: u64, leaf: &Leaf) {
        let center = validator.log.center;
        self.operators.record_leaf(&self.client_verifier, leaf);
        match item.origin {
            Origin::Background => {}
            Origin::Harness(subject) => {
                let key = context.observer.observe_receipt(context.now, subject, validator.log, index, leaf);
                self.read_entry(context, validator, key);
            }
            Origin::Gateway { gateway, request_id } => {
                context.schedule_delivery(center, gateway, SpaceEvent::EntryLogged { gateway, request_id });
            }
        }
        if let (Some(bytes), Entry::Command(command)) = (item.image, &item.entry) {
            self.images.push(Image { center, command: command.order.compute_id(), bytes });
            for gateway in context.list_linked_centers(center) {
                self.images[self.images.len() - 1].upload_image(context, gateway);
            }
        }
    }

    /// An image exists only where it was uploaded, so operators upload it again to a gateway that may lack it. A restart
    /// with an intact disk is no such case: the gateway must keep what it has acknowledged.
    pub(super) fn upload_images_again(&mut self, context: &mut Context, gateway: NodeId) {
        self.images.retain(|image| !context.observer.was_executed(image.command));
        self.images.iter().for_each(|image| image.upload_image(context, gateway));
    }

    /// Moves the items of a log that accepts no more to the center's newer epoch, or else refuses them. A command
    /// that was in flight is never replayed.
    fn abandon_session(&mut self, context: &mut Context, id: SessionId) -> anyhow::Result<()> {
        self.reroute_gateway_items(context, id)?;
        let session = self.sessions.entry(id).or_default();
        let in_flight_count = session.in_flight.take().map_or(0, |submission| submission.get_entry_count() as usize);
        for (position, item) in std::mem::take(&mut session.items).into_iter().enumerate() {
            let is_command = matches!(item.entry, Entry::Command(_));
            if self.get_current_log(id.log.center) != id.log && !(is_command && position < in_flight_count) {
                self.submit_item(context, id.log.center, Branch::First, item)?;
            } else if let Origin::Harness(Subject::Command(index)) = item.origin {
                context.observer.observe_refusal(index);
            }
        }
        Ok(())
    }

    /// Moves a gateway's items to another center that it can reach and that accepts entries, if there is one.
    fn reroute_gateway_items(&mut self, context: &mut Context, id: SessionId) -> anyhow::Result<()> {
        let Some(gateway) = id.client.get_gateway() else { return Ok(()) };
        let is_usable = |&center: &NodeId| {
            let log = self.get_current_log(center);
            let serving = self
                .list_validators(log)
                .filter(|validator| validator.branch == Branch::First && validator.is_serving());
            log != id.log && serving.count() >= self.get_validator_set(log).get_quorum_size()
        };
        let Some(center) = context.list_linked_centers(gateway).into_iter().find(is_usable) else { return Ok(()) };
        let session = self.sessions.entry(id).or_default();
        session.in_flight = None;
        std::mem::take(&mut session.items)
            .into_iter()
            .try_for_each(|item| self.submit_item(context, center, Branch::First, item))
    }
}
