//! Collects the endorsers' shares for the newest anchors, and submits their aggregate to the root.
//!
//! A gateway collects for its own center's logs. Two others take over if no endorsement follows an anchor, so the work
//! per anchor does not depend on the number of centers. The anchor is pending meanwhile, and waits for no share.

use crate::ValidatorMessage;
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_root::{Item, Proposer, Replica};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// A center without a quorum of shares after this time counts as absent, and is asked again.
const SHARE_TIMEOUT_MS: u64 = 2_000;
/// With accelerated mission time the timeout still has to cover real syncs and scheduling delays.
const MIN_WALL_SHARE_TIMEOUT_MS: f64 = 1_000.0;
const MAX_RETRY_DELAY_MS: u64 = 300_000;
const BACKUP_COLLECTOR_COUNT: usize = 2;
/// A backup starts after this fraction of the timeout, which leaves it time before the anchor's block is cut.
const BACKUP_DELAY_DIVISOR: u64 = 4;
/// An honest proposer includes a late endorsement within this time, and one further share timeout.
const OMISSION_TIMEOUT_MS: u64 = 60_000;
/// Shares count for this many of a log's newest anchors, since a slow endorser may always be some anchors behind.
const MAX_REQUEST_COUNT: usize = 8;

/// The shares for one anchor.
struct Request {
    certificate: AnchorCertificate,
    /// Those of `complete_endorsers` are verified.
    shares: Vec<EndorsementShare>,
    complete_endorsers: BTreeSet<LogId>,
    /// The validators that have sent an invalid share. Their further ones are ignored.
    faulty_validators: BTreeSet<(LogId, ValidatorId)>,
}

/// The requests for one log.
struct Collection {
    /// The newest one is last, and only that one is repeated.
    requests: VecDeque<Request>,
    /// When to send the newest request to the centers that have not answered it.
    send_time: Option<MissionTime>,
    retry_delay_ms: u64,
    /// The ends of chains that each center has reported since the last sending. A validator's later one must be larger.
    chain_ends: BTreeMap<(LogId, ValidatorId), Checkpoint>,
}

pub(crate) struct EndorsementCollector {
    center: NodeId,
    timeout_ms: u64,
    endorsers_epoch: u32,
    collections: BTreeMap<LogId, Collection>,
    /// Since when each center has owed shares for an anchor of the own center.
    request_times: BTreeMap<NodeId, MissionTime>,
    /// The log and size of the own center's newest anchor whose endorsement may have missed its block.
    last_late_anchor: Option<(LogId, u64)>,
    /// The single proposer that has left a later anchor unendorsed in the tip, and since when.
    omission: Option<(NodeId, MissionTime)>,
    /// The logs whose pending evidence or closing the endorsers have been sent.
    stopped_logs: BTreeSet<LogId>,
    messages: Vec<ValidatorMessage>,
}

impl EndorsementCollector {
    /// `clock_speed` is mission time per wall time.
    pub fn new(center: NodeId, clock_speed: f64) -> Self {
        Self {
            center,
            timeout_ms: SHARE_TIMEOUT_MS.max((MIN_WALL_SHARE_TIMEOUT_MS * clock_speed) as u64),
            endorsers_epoch: 0,
            collections: BTreeMap::new(),
            request_times: BTreeMap::new(),
            last_late_anchor: None,
            omission: None,
            stopped_logs: BTreeSet::new(),
            messages: Vec::new(),
        }
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.collections.values().filter_map(|collection| collection.send_time).min()
    }

    /// Lists the endorsing centers whose shares for an anchor of the own center are overdue.
    pub fn list_absent_endorsers(&self, now: MissionTime) -> Vec<NodeId> {
        let overdue = self.request_times.iter().filter(|(_, time)| now.get_ms_since(**time) >= self.timeout_ms);
        overdue.map(|(center, _)| *center).collect()
    }

    /// Returns the single proposer that omits endorsements of the own center. The sequencer's gateways refuse that.
    pub fn get_omitting_proposer(&self, now: MissionTime) -> Option<NodeId> {
        let (proposer, start) = self.omission?;
        (now.get_ms_since(start) >= OMISSION_TIMEOUT_MS + self.timeout_ms).then_some(proposer)
    }

    /// Follows the anchors, evidence and closings in `replica`, and returns the messages that are due.
    pub fn poll_messages(&mut self, now: MissionTime, replica: &Replica) -> Vec<ValidatorMessage> {
        let state = replica.get_final_state();
        let committee = &state.registry.committee;
        let endorsers = state.registry.get_endorsers();
        if !committee.has_endorsers() || endorsers.epoch != self.endorsers_epoch {
            self.endorsers_epoch = endorsers.epoch;
            self.collections.clear();
            self.request_times.clear();
            self.stopped_logs.clear();
            self.omission = None;
        }
        if !committee.has_endorsers() {
            return Vec::new();
        }
        self.send_stop_notices(replica);
        let is_collected = |log: &LogId| {
            (log.center == self.center || is_backup_collector(endorsers, self.center, log.center))
                && !self.stopped_logs.contains(log)
        };
        let active_logs = state.chain.logs.iter().filter(|(_, state)| state.status.is_active()).map(|(log, _)| *log);
        let logs = Vec::from_iter(active_logs.filter(is_collected));
        self.collections.retain(|log, _| logs.contains(log));
        for log in logs {
            self.follow_log(now, replica, log);
            self.send_due_requests(now, replica, log);
        }
        if !self.collections.keys().any(|log| log.center == self.center) {
            self.request_times.clear();
        }
        self.update_omission(now, replica);
        std::mem::take(&mut self.messages)
    }

    fn update_omission(&mut self, now: MissionTime, replica: &Replica) {
        let (registry, tip) = (&replica.get_final_state().registry, replica.get_tip().state);
        let mut own_logs = self.collections.keys().filter(|log| log.center == self.center);
        let Some(&log) = own_logs.next_back() else {
            self.omission = None;
            return;
        };
        if !registry.can_witness_without(self.list_absent_endorsers(now).len())
            || tip.registry.get_endorsers() != registry.get_endorsers()
        {
            self.last_late_anchor =
                replica.get_newest_certificate(log).map(|newest| (log, newest.statement.checkpoint.size));
        }
        let is_omitted = tip.chain.logs.get(&log).is_some_and(|state| {
            let size = state.get_cosigned_certificate().map(|anchor| anchor.statement.checkpoint.size);
            !state.is_endorsed && size.map(|size| (log, size)) > self.last_late_anchor
        });
        self.omission = match replica.get_proposer() {
            Proposer::Node(proposer) if is_omitted => {
                self.omission.filter(|(known, start)| *known == proposer && *start <= now).or(Some((proposer, now)))
            }
            _ => None,
        };
    }

    /// Returns what a validator of `center` may have missed. A returning endorser thus signs the newest anchors at once.
    pub fn list_initial_messages(&self, replica: &Replica, center: NodeId) -> Vec<FromGateway> {
        let endorsers = replica.get_final_state().registry.get_endorsers();
        let Some(member) = endorsers.members.iter().find(|member| member.log.center == center) else {
            return Vec::new();
        };
        let requests = self.collections.values().filter_map(|collection| collection.requests.back());
        let requests = requests.filter(|request| !request.complete_endorsers.contains(&member.log));
        let requests = requests.map(|request| ToEndorser::Request(request.create_anchor(replica)));
        list_stop_notices(replica).map(|(_, notice)| notice).chain(requests).map(FromGateway::Endorser).collect()
    }

    /// `validator` of `endorser` has authenticated the connection.
    pub fn handle_answer(
        &mut self,
        now: MissionTime,
        replica: &mut Replica,
        (endorser, validator): (LogId, ValidatorId),
        answer: FromEndorser,
    ) {
        let registry = replica.get_final_state().registry.clone();
        let endorsers = registry.get_endorsers();
        let Some(member) = endorsers.get_member(endorser) else { return };
        match answer {
            FromEndorser::Share { statement, signature } => {
                let EndorsementStatement { endorsers_epoch, checkpoint } = statement;
                let collection = self.collections.get_mut(&checkpoint.log);
                let Some(collection) = collection.filter(|_| endorsers_epoch == endorsers.epoch) else {
                    return;
                };
                let mut requests = collection.requests.iter_mut();
                let Some(request) = requests.find(|request| *request.get_checkpoint() == checkpoint) else { return };
                let context = replica.get_context();
                if !request.add_share(context, endorsers, member, EndorsementShare { endorser, validator, signature }) {
                    return;
                }
                let endorsement = request.aggregate_shares(context, endorsers);
                // A center that is always an anchor behind stays absent, since no block takes such an endorsement.
                let is_newest = collection.requests.back().is_some_and(|newest| *newest.get_checkpoint() == checkpoint);
                if checkpoint.log.center == self.center && is_newest {
                    self.request_times.remove(&endorser.center);
                }
                if let Some(endorsement) = endorsement {
                    replica.submit_item(now, Item::Endorsement(Arc::new(endorsement)));
                }
            }
            FromEndorser::ChainEnd { log, certificate } => {
                self.extend_chain(replica, (endorser, validator), log, certificate);
            }
        }
    }

    fn send_stop_notices(&mut self, replica: &Replica) {
        let previous_logs = std::mem::take(&mut self.stopped_logs);
        let endorsers = replica.get_final_state().registry.get_endorsers();
        for (log, notice) in list_stop_notices(replica) {
            // The other gateways are left out only to keep the messages few.
            let is_collector = log.center == self.center || is_backup_collector(endorsers, self.center, log.center);
            if self.stopped_logs.insert(log) && !previous_logs.contains(&log) && is_collector {
                self.messages.extend(endorsers.list_centers().map(|center| create_message(center, notice.clone())));
            }
        }
    }

    /// Starts a request for the newest anchor of `log`. The own gateway completes it even if the anchor needs no further
    /// share, since it tells who is absent.
    fn follow_log(&mut self, now: MissionTime, replica: &Replica, log: LogId) {
        let is_backup = log.center != self.center;
        let is_needless = |checkpoint: &Checkpoint| {
            checkpoint.size <= replica.get_final_state().get_log_size(log) || replica.has_endorsement(checkpoint)
        };
        let certificate = replica.get_newest_certificate(log);
        let Some(certificate) = certificate.filter(|newest| !(is_backup && is_needless(&newest.statement.checkpoint)))
        else {
            self.collections.remove(&log);
            return;
        };
        let collection = self.collections.entry(log).or_insert_with(|| Collection {
            requests: VecDeque::new(),
            send_time: None,
            retry_delay_ms: 0,
            chain_ends: BTreeMap::new(),
        });
        let is_newest = |request: &Request| *request.get_checkpoint() == certificate.statement.checkpoint;
        if collection.requests.back().is_some_and(is_newest) {
            return;
        }
        let size = certificate.statement.checkpoint.size;
        if !is_backup && size <= replica.get_tip().state.get_log_size(log) {
            self.last_late_anchor = Some((log, size));
        }
        collection.requests.retain(|request| !is_newest(request));
        if collection.requests.len() == MAX_REQUEST_COUNT {
            collection.requests.pop_front();
        }
        collection.requests.push_back(Request {
            certificate: certificate.clone(),
            shares: Vec::new(),
            complete_endorsers: BTreeSet::new(),
            faulty_validators: BTreeSet::new(),
        });
        let send_time = now.add_ms(if is_backup { self.timeout_ms / BACKUP_DELAY_DIVISOR } else { 0 });
        collection.send_time = Some(collection.send_time.map_or(send_time, |earlier| earlier.min(send_time)));
        collection.retry_delay_ms = self.timeout_ms;
    }

    fn send_due_requests(&mut self, now: MissionTime, replica: &Replica, log: LogId) {
        let Some(collection) = self.collections.get_mut(&log) else { return };
        let (Some(request), Some(send_time)) = (collection.requests.back(), collection.send_time) else { return };
        let members = replica.get_final_state().registry.get_endorsers().members.iter();
        let incomplete = Vec::from_iter(members.filter(|member| !request.complete_endorsers.contains(&member.log)));
        if incomplete.is_empty() {
            collection.send_time = None;
            return;
        }
        // A time beyond the delay is from before the clock stepped back.
        if (1..=collection.retry_delay_ms).contains(&send_time.get_ms_since(now)) {
            return;
        }
        let anchor = request.create_anchor(replica);
        for center in incomplete.iter().map(|member| member.log.center) {
            self.messages.push(create_message(center, ToEndorser::Request(anchor.clone())));
            if log.center == self.center {
                let request_time = self.request_times.entry(center).or_insert(now);
                *request_time = now.min(*request_time);
            }
        }
        collection.chain_ends.clear();
        collection.send_time = Some(now.add_ms(collection.retry_delay_ms));
        collection.retry_delay_ms = (2 * collection.retry_delay_ms).min(MAX_RETRY_DELAY_MS.max(self.timeout_ms));
    }

    /// Repeats the newest request with a range from the end of the chain of `sender`. Without such a range, it shows
    /// that end to the log's validators, which answer with an anchor from there, or with evidence.
    ///
    /// Each validator gets its own repetition, since it may have connected after another one's. A validator that lags the
    /// final head has been sent that head, and continues from there.
    fn extend_chain(
        &mut self,
        replica: &Replica,
        sender: (LogId, ValidatorId),
        log: LogId,
        certificate: Option<AnchorCertificate>,
    ) {
        let Some(collection) = self.collections.get_mut(&log) else { return };
        let Some(request) = collection.requests.back() else { return };
        let start = LogState { certificate: certificate.clone(), ..LogState::default() }.get_checkpoint(log);
        let previous_end = collection.chain_ends.get(&sender).copied();
        if request.complete_endorsers.contains(&sender.0)
            || previous_end.is_some_and(|end| end.size >= start.size)
            || start.log != log
        {
            return;
        }
        let is_known = collection.chain_ends.iter().any(|((endorser, _), end)| (*endorser, *end) == (sender.0, start));
        collection.chain_ends.insert(sender, start);
        let final_checkpoint = replica.get_final_state().chain.logs.get(&log).map(|state| state.get_checkpoint(log));
        let later_start = final_checkpoint.filter(|checkpoint| checkpoint.size > start.size);
        let anchor = replica.find_pending_anchor(Some(&later_start.unwrap_or(start)), request.get_checkpoint());
        let is_linked = anchor.is_some() && later_start.is_none();
        // The pending anchors bound the repetitions for one sender.
        if let Some(anchor) = anchor.filter(|_| is_linked || previous_end.is_none()) {
            self.messages.push(create_message(sender.0.center, ToEndorser::Request(anchor)));
        }
        if let Some(certificate) = certificate.filter(|_| !is_linked && !is_known && previous_end.is_none()) {
            let message = FromGateway::Certificate(CheckpointCertificate::Anchor(certificate));
            self.messages.push(ValidatorMessage { center: Some(log.center), message });
        }
    }
}

impl Request {
    fn get_checkpoint(&self) -> &Checkpoint {
        &self.certificate.statement.checkpoint
    }

    /// An endorser has usually signed the previous anchor. One that is final needs no range.
    fn create_anchor(&self, replica: &Replica) -> Anchor {
        replica.find_pending_anchor(None, self.get_checkpoint()).unwrap_or_else(|| Anchor {
            certificate: self.certificate.clone(),
            range: CompactRange::create_empty(self.get_checkpoint().size),
        })
    }

    /// Returns whether `share` completes a valid quorum of `member`. It checks single shares only if their sum fails.
    fn add_share(
        &mut self,
        context: &CryptoContext,
        endorsers: &Endorsers,
        member: &Endorser,
        share: EndorsementShare,
    ) -> bool {
        let signer = (share.endorser, share.validator);
        if self.complete_endorsers.contains(&member.log)
            || self.faulty_validators.contains(&signer)
            || self.shares.iter().any(|known| (known.endorser, known.validator) == signer)
            || share.validator.get_index() >= member.keys.len()
        {
            return false;
        }
        self.shares.push(share);
        let shares = Vec::from_iter(self.shares.iter().filter(|share| share.endorser == member.log).copied());
        if shares.len() < member.get_quorum_size() {
            return false;
        }
        let checkpoint = *self.get_checkpoint();
        let keys = shares.iter().map(|share| &member.keys[share.validator.get_index()]).collect();
        let group = BlsGroup { keys, message: context.compute_message(&endorsers.create_statement(checkpoint)) };
        let sum = context.scheme.aggregate_bls(&Vec::from_iter(shares.iter().map(|share| share.signature)));
        if sum.is_some_and(|sum| context.scheme.verify_bls_aggregate(&[group], &sum)) {
            return self.complete_endorsers.insert(member.log);
        }
        let invalid = shares.iter().filter(|share| !endorsers.verify_share(context, checkpoint, share));
        self.faulty_validators.extend(invalid.map(|share| (share.endorser, share.validator)));
        self.shares.retain(|share| !self.faulty_validators.contains(&(share.endorser, share.validator)));
        false
    }

    fn aggregate_shares(&self, context: &CryptoContext, endorsers: &Endorsers) -> Option<Endorsement> {
        let is_threshold_reached = self.complete_endorsers.len() == usize::from(endorsers.threshold);
        is_threshold_reached.then(|| endorsers.aggregate_shares(context, *self.get_checkpoint(), &self.shares))?
    }
}

fn create_message(center: NodeId, message: ToEndorser) -> ValidatorMessage {
    ValidatorMessage { center: Some(center), message: FromGateway::Endorser(message) }
}

/// The backups of different centers are different endorsers, so that they share the work.
fn is_backup_collector(endorsers: &Endorsers, gateway: NodeId, center: NodeId) -> bool {
    let Some(index) = endorsers.list_centers().filter(|other| *other != center).position(|other| other == gateway)
    else {
        return false;
    };
    let other_count = endorsers.list_centers().filter(|other| *other != center).count();
    (index + usize::from(center.0)) % other_count < BACKUP_COLLECTOR_COUNT
}

/// Lists the pending evidence and closings, each with a log that the endorsers must not extend any more.
fn list_stop_notices(replica: &Replica) -> impl Iterator<Item = (LogId, ToEndorser)> {
    let evidence = replica.list_pending_evidence();
    let evidence = evidence.map(|evidence| (evidence.get_log(), ToEndorser::Evidence(Box::new((**evidence).clone()))));
    let closings = replica.list_pending_operations().flat_map(|(_, signed)| {
        signed.operation.list_closed_logs().map(|log| (log, ToEndorser::Closing((**signed).clone())))
    });
    evidence.chain(closings)
}
