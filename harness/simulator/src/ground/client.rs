//! The driver of the shipped client on virtual time: its clock, its timers and its connections to validators.

use super::reviews::ReviewResult;
use super::submissions::Item;
use super::subscriber::SubscriberState;
use super::validator::{Input, InstanceId, Validator};
use super::{Branch, ConnectionId, Ground, GroundEvent};
use crate::context::{Context, Timer};
use crate::space::SpaceEvent;
use orbital_client_proto::{
    Acknowledgement, Client, ClientError, ClientMachine, Connection, Job, Session, SessionOptions, Submitter, Timeouts,
};
use orbital_protocol::gateway::GatewayAddress;
use orbital_protocol::ledger::{ClientMessage, Refusal, ServerMessage, ValidatorAddress};
use orbital_protocol::*;
use orbital_scenario::VALIDATOR_COUNT;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Poll, Wake, Waker};
use std::time::Duration;

/// The default of one second would dominate a run of days.
const MONITOR_INTERVAL: Duration = Duration::from_secs(900);
/// A client retries through an outage of hours. After this many timeouts without a submission, a result or a change of
/// conditions, each further one fires 10 s later than the last, up to `MAX_TIMER_SLACK_MS`.
const PUNCTUAL_TIMEOUT_COUNT: u64 = 100;
const MAX_TIMER_SLACK_MS: u64 = 600_000;
/// After this time, a [`Refusal::NotReady`] of a center without a quorum counts as a timeout, and is handled with the next.
const PUNCTUAL_RETRY_MS: u64 = 30_000;

/// A center's operator, auditor or gateway. In a fork, each branch has an operator process, with the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClientId {
    pub center: NodeId,
    pub branch: Branch,
    pub principal: PrincipalId,
}

pub(crate) enum ClientEvent {
    Timeout,
    /// A message arrives on the connection with that number.
    ToValidator(u64, Arc<ClientMessage>),
    FromValidator(u64, Box<ServerMessage>),
    /// A gateway has answered a call.
    FromGateway,
}

/// An item, the center to which it was submitted, and its result.
type ItemResult = (NodeId, Item, Result<Acknowledgement, ClientError>);

/// What the driver shares with the client's operations.
#[derive(Default)]
pub(super) struct ClientSignals {
    pub now_ms: AtomicU64,
    is_woken: AtomicBool,
    pub results: Mutex<Vec<ItemResult>>,
    pub review_results: Mutex<Vec<ReviewResult>>,
}

impl Wake for ClientSignals {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Relaxed);
    }
}

pub(super) struct ClientProcess {
    pub key: Ed25519PublicKey,
    pub client: Client,
    pub submitters: BTreeMap<NodeId, Arc<Submitter>>,
    pub subscriber: Option<Arc<Mutex<SubscriberState>>>,
    pub signals: Arc<ClientSignals>,
    activity_time: MissionTime,
    idle_timeout_count: u64,
    /// No timeout before this time counts as idle. A late timer would fail a read whose result is checked.
    pub audit_deadline: MissionTime,
    pub machine: ClientMachine,
    timer: Timer,
    /// Each with the process that accepted it and that one's start count.
    connections: BTreeMap<u64, (Connection, Option<(InstanceId, u32)>)>,
}

impl ClientProcess {
    /// An operator knows only its own center. A center has two sets of machines, and each epoch uses the other one.
    pub fn new(context: &Context, id: ClientId, signer: Arc<dyn Signer>, has_subscriber: bool) -> Self {
        let centers = context.scenario.fleet.get_centers();
        let mut validators = Vec::new();
        let knows_all_centers = id.principal.get_gateway().is_some() || id.principal == FleetSpec::AUDITOR;
        for center in centers.filter(|center| *center == id.center || knows_all_centers) {
            for address in [0, 1].map(|port| ([0; 4], port).into()) {
                let numbers = (1..=VALIDATOR_COUNT).map(ValidatorId);
                validators.extend(numbers.map(|number| ValidatorAddress { center, number, address }));
            }
        }
        let timeouts = Timeouts { monitor_interval: MONITOR_INTERVAL, ..Timeouts::default() };
        let signals = Arc::new(ClientSignals { now_ms: context.now.0.into(), ..Default::default() });
        let time_source = signals.clone();
        let gateways = context.scenario.fleet.get_centers().filter(|_| id.principal == FleetSpec::AUDITOR);
        let options = SessionOptions {
            validators,
            gateways: Vec::from_iter(gateways.map(|center| GatewayAddress { center, address: ([0; 4], 0).into() })),
            scheme: context.keys.context.scheme.clone(),
            timeouts,
            mission_clock: Some(Arc::new(move || MissionTime(time_source.now_ms.load(Relaxed)))),
        };
        let key = signer.get_ed25519_key();
        let clock = signals.clone();
        let clock = Arc::new(move || Duration::from_millis(clock.now_ms.load(Relaxed)));
        let seed =
            codec::hash_value("orbital/1/simulated-client", &(context.scenario.seed, id.center, id.branch as u8, key));
        let session = Session::new(&context.keys.genesis, options, clock, seed.0);
        let (client, mut machine) = Client::new(session, Arc::new(signer));
        let subscriber = has_subscriber.then(|| SubscriberState::start_subscriber(&client, &mut machine, id.center));
        let (submitters, timer, connections) = Default::default();
        Self {
            key,
            client,
            submitters,
            subscriber,
            signals,
            activity_time: context.now,
            idle_timeout_count: 0,
            audit_deadline: MissionTime::ZERO,
            machine,
            timer,
            connections,
        }
    }

    /// Makes the next timeouts punctual.
    pub fn record_activity(&mut self, now: MissionTime) {
        self.activity_time = now;
        self.idle_timeout_count = 0;
    }
}

impl Ground {
    pub(super) fn handle_client_event(
        &mut self,
        context: &mut Context,
        id: ClientId,
        event: ClientEvent,
    ) -> anyhow::Result<()> {
        let Some(process) = self.clients.get_mut(&id) else { return Ok(()) };
        match event {
            ClientEvent::Timeout => match process.timer.take_expiry(context.now) {
                true => process.idle_timeout_count += u64::from(context.now >= process.audit_deadline),
                false => return Ok(()),
            },
            ClientEvent::ToValidator(number, message) => {
                let Some(&(_, Some((validator, _)))) = process.connections.get(&number) else { return Ok(()) };
                let input =
                    Input::Client(ConnectionId::Client(id, number), id.principal, Arc::unwrap_or_clone(message));
                return self.deliver_input(context, validator, input);
            }
            ClientEvent::FromGateway => {}
            ClientEvent::FromValidator(number, message) => {
                let Some((connection, _)) = process.connections.get(&number) else { return Ok(()) };
                let center = connection.validator.center;
                let is_retry = context.now.get_ms_since(process.activity_time) > PUNCTUAL_RETRY_MS
                    && matches!(*message, ServerMessage::Response { result: Err(Refusal::NotReady), .. });
                connection.handle_message(*message);
                if is_retry && !self.is_accepting(context, id, center) {
                    let process = self.clients.get_mut(&id).expect("the client is running");
                    process.idle_timeout_count += 1;
                    if process.idle_timeout_count > PUNCTUAL_TIMEOUT_COUNT {
                        return Ok(());
                    }
                }
            }
        }
        self.poll_client(context, id)
    }

    /// Closes and completes connections to match the current conditions.
    pub(super) fn update_client_connections(&mut self, context: &mut Context) -> anyhow::Result<()> {
        self.clients.values_mut().for_each(|process| process.record_activity(context.now));
        Vec::from_iter(self.clients.keys().copied()).into_iter().try_for_each(|id| self.poll_client(context, id))
    }

    /// Runs the client until all of its operations wait.
    pub(super) fn poll_client(&mut self, context: &mut Context, id: ClientId) -> anyhow::Result<()> {
        let mut process = self.clients.remove(&id).expect("the client is running");
        let waker = Waker::from(process.signals.clone());
        process.signals.now_ms.store(context.now.0, Relaxed);
        process.machine.handle_timeout();
        loop {
            process.signals.is_woken.store(false, Relaxed);
            let effects = process.machine.poll_effects(&waker);
            for call in effects.gateway_calls {
                context.schedule_delivery(id.center, call.gateway.center, SpaceEvent::GatewayCall(id, Box::new(call)));
            }
            for job in effects.jobs {
                match job {
                    Job::Read(read) => process.machine.handle_operation(read),
                    Job::Computation(compute) => compute(),
                }
                waker.wake_by_ref();
            }
            for connection in effects.connections {
                self.client_connection_count += 1;
                process.connections.insert(self.client_connection_count, (connection, None));
            }
            for (number, (mut connection, mut server)) in std::mem::take(&mut process.connections) {
                if connection.poll_closed(&waker).is_ready() {
                    continue;
                }
                if let Err(error) = self.update_connection(context, id, &mut connection, &mut server) {
                    connection.handle_failure(error);
                    continue;
                }
                while let Poll::Ready(messages) = connection.poll_messages(&waker) {
                    for message in messages {
                        let event = GroundEvent::Client(id, ClientEvent::ToValidator(number, message));
                        context.schedule_delivery(id.center, connection.validator.center, event);
                    }
                }
                process.connections.insert(number, (connection, server));
            }
            if !process.signals.is_woken.load(Relaxed) {
                break;
            }
        }
        let slack_ms = process.idle_timeout_count.saturating_sub(PUNCTUAL_TIMEOUT_COUNT) * 10_000;
        let earliest = context.now.add_ms(slack_ms.min(MAX_TIMER_SLACK_MS));
        let deadline =
            process.machine.get_deadline().map(|time| earliest.max(super::validator::convert_monotonic_time(time)));
        process.timer.set_deadline(context, deadline, GroundEvent::Client(id, ClientEvent::Timeout));
        let results = std::mem::take(&mut *process.signals.results.lock());
        for result in std::mem::take(&mut *process.signals.review_results.lock()) {
            result.notify_observer(self, context);
        }
        self.clients.insert(id, process);
        results.into_iter().try_for_each(|(center, item, result)| self.handle_result(context, id, center, item, result))
    }

    /// A center without power or a network does not answer a dial, and a machine without a process refuses it.
    fn update_connection(
        &self,
        context: &Context,
        id: ClientId,
        connection: &mut Connection,
        server: &mut Option<(InstanceId, u32)>,
    ) -> Result<(), ClientError> {
        let ValidatorAddress { center, number, address } = connection.validator;
        let is_linked = context.are_centers_linked(id.center, center);
        let is_reachable = |validator: &Validator| {
            is_linked && validator.get_view().is_some() && self.can_serve_branch(validator, id.branch)
        };
        let create_error = || ClientError::from_closed_connection("the validator is not reachable");
        if let Some((validator, start_count)) = server {
            let validator = &self.validators[validator];
            return (is_reachable(validator) && validator.start_count == *start_count)
                .then_some(())
                .ok_or_else(create_error);
        } else if !is_linked {
            return Ok(());
        }
        let epoch = (0..=self.get_current_log(center).epoch).rfind(|epoch| epoch % 2 == u32::from(address.port()));
        let mut validators = epoch.into_iter().flat_map(|epoch| self.list_validators(LogId { center, epoch }));
        let validator = validators
            .find(|validator| validator.id.number == number && is_reachable(validator))
            .ok_or_else(create_error)?;
        let key = self.select_signer(context, id).get_ed25519_key();
        validator.get_view().and_then(|view| view.find_client(&key)).ok_or(Refusal::Invalid("unknown key".into()))?;
        *server = Some((validator.id, validator.start_count));
        connection.handle_handshake(validator.key);
        Ok(())
    }
}
