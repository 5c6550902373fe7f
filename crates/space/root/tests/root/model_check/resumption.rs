//! Runs the fleet from one state of the search, with a silent adversary and an honest gateway as proposer and relay.
//!
//! Several replicas of the search share the keys of one satellite. So the gateway receives each replica's signatures
//! under a key of its own, and the replicas receive certificates but no single votes.

use super::{log_change::*, shape::BlockKind, tree::*};
use crate::{branch::*, forge::*};
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

/// The honest views are above those of every tree.
pub const HONEST_TERM: u32 = 10;
/// No tree holds an anchor of this center, or a block of its gateway.
const PROPOSER_CENTER_INDEX: u16 = super::CENTER_COUNT - 1;
/// Bounds a view in which the replicas never stop changing.
const MAX_EXCHANGE_COUNT: usize = 40;
const HEARTBEAT_INTERVAL_MS: u64 = 24 * crate::HOUR_MS;
/// Without a contact plan each leg takes its longest time, and a deadline takes weeks.
const MAX_HEARTBEAT_COUNT: u64 = 90;

#[derive(Clone)]
pub struct Resumption<'a> {
    tree: &'a ModelTree<'a>,
    pub gateway: Replica,
    satellites: Vec<Participant>,
}

#[derive(Clone)]
struct Participant {
    node: NodeId,
    /// The satellite under whose key the gateway receives its signatures.
    alias: NodeId,
    replica: Replica,
}

pub struct ResumedRoot {
    pub head: Arc<RootSnapshot>,
    pub has_failed_view: bool,
}

/// Checks that a new anchor and every pending item become final, and that every satellite then votes. With witness
/// votes, the honest log must also advance, and the first view may fail. Returns all statuses otherwise.
pub fn resume_root(
    tree: &ModelTree<'_>,
    mut replicas: Vec<(NodeId, Replica)>,
    has_false_report: bool,
) -> Result<ResumedRoot, Vec<Status>> {
    // A rejoining satellite counts toward `f`, so the Byzantine satellite copies an intact one instead. So does one with
    // an unknown lock on the honest log, and under `Reports` one that has its disk back while its request is not final.
    let has_open_request = tree.forge.genesis.registry.parameters.lock_rule == LockRule::Reports
        && tree.shape.has_any_kind(&[BlockKind::EarlierRejoin]);
    if has_open_request || replicas.iter().any(|(_, replica)| lacks_lock(replica, get_log(HONEST_CENTER_INDEX))) {
        replicas.push(replicas.iter().find(|(node, _)| *node == INTACT_SATELLITE).unwrap().clone());
    }
    let mut aliases = list_other_satellites(WIPED_SATELLITE);
    let mut satellites = Vec::new();
    for (node, replica) in replicas {
        let alias = if node == WIPED_SATELLITE { node } else { aliases.next().unwrap() };
        satellites.push(Participant { node, alias, replica });
    }
    let mut resumption = Resumption { tree, gateway: start_gateway(tree.forge), satellites };
    resumption.exchange_messages();
    if has_false_report {
        resumption.send_false_report();
    }
    resumption.resume_root(HONEST_TERM)
}

fn lacks_lock(replica: &Replica, log: LogId) -> bool {
    !replica.is_voting()
        || replica.list_checkpoint_locks().any(|lock| lock.get_log() == log && lock.get_certificate().is_none())
}

fn start_gateway(forge: &Forge) -> Replica {
    let tuning = Tuning { gather_delay_ms: 0, block_interval_ms: 0, ..Tuning::default() };
    let config = ReplicaConfig { tuning, ..forge.create_config(get_log(PROPOSER_CENTER_INDEX).center) };
    let mut gateway = Replica::new(config, StoredState::Provisioned, MissionTime::ZERO);
    deliver(&mut gateway, Message::Summary(Arc::default()));
    gateway
}

impl<'a> Resumption<'a> {
    pub fn with_distinct_keys(tree: &'a ModelTree<'a>, replicas: impl Iterator<Item = (NodeId, Replica)>) -> Self {
        let satellites = replicas.map(|(node, replica)| Participant { node, alias: node, replica }).collect();
        Self { tree, gateway: start_gateway(tree.forge), satellites }
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.satellites.iter().map(|satellite| &satellite.replica)
    }

    /// See [`resume_root`].
    pub fn resume_root(&mut self, first_term: u32) -> Result<ResumedRoot, Vec<Status>> {
        let anchor = self.tree.forge.create_anchor(get_log(PROPOSER_CENTER_INDEX), 0, 8);
        self.gateway.submit_item(MissionTime::ZERO, anchor);
        for term in first_term..=first_term + u32::from(self.tree.has_witness_votes()) {
            if self.run_view(View { term, rank: PROPOSER_CENTER_INDEX + 1 }) {
                let head = Arc::clone(self.gateway.get_snapshot());
                return Ok(ResumedRoot { head, has_failed_view: term > first_term });
            }
            for replica in self.list_replicas().filter(|replica| replica.get_voting_status() != VotingStatus::Rejoining)
            {
                let shape = &self.tree.shape;
                assert!(self.has_deadline(replica), "no deadline ends {:?} with shape {shape:?}", replica.get_status());
            }
        }
        Err(self.list_statuses())
    }

    /// Returns whether `replica` complains in the end, if it receives nothing but the proposer's heartbeats.
    fn has_deadline(&self, replica: &Replica) -> bool {
        let proposer = get_log(PROPOSER_CENTER_INDEX).center;
        let signer = self.tree.forge.create_signer(proposer);
        let mut replica = replica.clone();
        (1..=MAX_HEARTBEAT_COUNT).any(|heartbeat_number| {
            let time = MissionTime(heartbeat_number * HEARTBEAT_INTERVAL_MS);
            let heartbeat = Heartbeat { source: Proposer::Node(proposer), time, silent_proposers: Vec::new() };
            let authorization = Authorization::Node(self.tree.forge.fleet.context.sign_bls(&*signer, &heartbeat));
            replica.handle_message(
                time,
                proposer,
                Message::Heartbeat(SignedHeartbeat { heartbeat, authorization }.into()),
            );
            replica.get_status().is_complaining
        })
    }

    /// Returns whether the root has resumed. A committee change does not end the view.
    fn run_view(&mut self, view: View) -> bool {
        // A status does not show reports and denials, whose effect takes one more exchange.
        let mut idle_count = 0;
        for _ in 0..MAX_EXCHANGE_COUNT {
            let statuses = self.list_statuses();
            let status = self.gateway.get_status();
            if status.view < view {
                deliver(&mut self.gateway, self.tree.certify_view(status.committee_epoch, view));
            }
            if self.tree.has_witness_votes() {
                self.run_honest_validators();
                self.close_forked_log();
            }
            self.exchange_messages();
            if self.has_resumed() {
                return true;
            }
            idle_count = if self.list_statuses() == statuses { idle_count + 1 } else { 0 };
            if idle_count > 2 {
                break;
            }
        }
        false
    }

    /// The Byzantine satellite reports locks that it does not hold, unless it copies an intact one.
    fn send_false_report(&mut self) {
        let is_unused = |&node: &NodeId| self.satellites.iter().all(|satellite| satellite.alias != node);
        let Some(signer) = list_other_satellites(INTACT_SATELLITE).find(is_unused) else { return };
        let Status { committee_epoch, view, .. } = self.gateway.get_status();
        let block = BlockId { committee_epoch, view, height: u64::MAX, hash: Hash::default() };
        let certificate = self.tree.forge.anchor_branch(get_log(FORKED_CENTER_INDEX), 0, "ab").certificate;
        let locks = vec![
            CheckpointLock::Anchor { block, certificate },
            CheckpointLock::Unknown { block, log: get_log(HONEST_CENTER_INDEX) },
        ];
        let message = self.tree.sign_lock_report(committee_epoch, signer, view, locks);
        deliver(&mut self.gateway, message.clone());
        assert!(list_messages(&self.gateway).contains(&message), "the gateway must accept {message:?}");
    }

    fn list_statuses(&self) -> Vec<Status> {
        let replicas = self.satellites.iter().map(|satellite| &satellite.replica).chain([&self.gateway]);
        replicas.map(Replica::get_status).collect()
    }

    fn has_resumed(&self) -> bool {
        let head = self.gateway.get_final_state();
        let has_head = |replica: &Replica| replica.is_voting() && replica.get_final_state() == head;
        head.get_log_size(get_log(PROPOSER_CENTER_INDEX)) > 0
            && self.gateway.get_tip().state == head
            && self.gateway.list_pending_items().is_empty()
            && self.satellites.iter().all(|satellite| has_head(&satellite.replica))
            && (!self.tree.has_witness_votes() || (self.is_honest_log_settled() && !self.has_decidable_dispute()))
    }

    /// More than `f` unknown locks, which only a readmission leaves, stop a disputed log until its closing.
    fn is_honest_log_settled(&self) -> bool {
        let log = get_log(HONEST_CENTER_INDEX);
        let unknown_locks = self.list_replicas().filter(|replica| replica.is_voting() && lacks_lock(replica, log));
        let head = self.gateway.get_final_state();
        get_branch(head, log) == HONEST_BRANCH
            || (head.chain.logs[&log].is_disputed() && unknown_locks.count() > SATELLITE_COUNT - QUORUM_SIZE)
    }

    /// An active dispute can always be closed.
    fn has_decidable_dispute(&self) -> bool {
        let log = get_log(FORKED_CENTER_INDEX);
        let state = &self.gateway.get_final_state().chain.logs[&log];
        if !state.is_tail_undecided() {
            return state.is_disputed();
        }
        if self.tree.has_endorsers() {
            let is_in_tail = |block: &&TestBlock| block.state.get_log_size(log) > state.get_size();
            let blocks = self.tree.blocks.iter().filter(is_in_tail);
            let endorsed_blocks = blocks.filter(|block| block.state.chain.logs[&log].is_endorsed);
            let branches = Vec::from_iter(endorsed_blocks.map(|block| get_branch(&block.state, log)));
            let is_linked = branches.iter().all(|left| branches.iter().all(|right| is_consistent(left, right)));
            let deniers = self.list_replicas().filter(|replica| !replica.has_lost_witness_votes(log));
            return is_linked && deniers.count() >= QUORUM_SIZE;
        }
        let find_locked_branch = |replica: &Replica| {
            let lock = replica.list_checkpoint_locks().find(|lock| lock.get_log() == log);
            let certificate = lock.and_then(CheckpointLock::get_certificate);
            certificate.map_or("", |certificate| find_branch(&certificate.statement.checkpoint))
        };
        let replicas = self.satellites.iter().map(|satellite| &satellite.replica);
        let locks = Vec::from_iter(replicas.filter(|replica| !lacks_lock(replica, log)).map(find_locked_branch));
        let claims =
            Vec::from_iter(state.dispute.get_claims().iter().map(|claim| find_branch(&claim.statement.checkpoint)));
        !is_plain_tail_undecidable(SATELLITE_COUNT, find_branch(&state.get_checkpoint(log)), &claims, &locks)
    }

    fn run_honest_validators(&mut self) {
        let log = get_log(HONEST_CENTER_INDEX);
        self.answer_resolution_request(log, HONEST_BRANCH);
        let size = self.gateway.get_tip().state.get_log_size(log);
        for anchor in link_branches(self.tree.forge, log, size, [HONEST_BRANCH]).into_iter().flatten() {
            self.gateway.submit_item(MissionTime::ZERO, Item::Anchor(anchor.into()));
        }
    }

    /// The forked center supplies no range, which must not stop the honest log. After that, governance closes the forked
    /// log, and the endorsers answer. Without endorsers, a mirror of each branch does.
    fn close_forked_log(&mut self) {
        let log = get_log(FORKED_CENTER_INDEX);
        let state = &self.gateway.get_final_state().chain.logs[&log];
        if state.is_tail_undecided() && self.tree.has_endorsers() {
            let requests =
                self.gateway.list_resolution_requests().into_iter().filter(|request| request.claims.log == log);
            for answer in requests.flat_map(|request| list_pairwise_links(&request, find_branch)) {
                self.gateway.submit_resolution(MissionTime::ZERO, answer);
            }
        } else if state.is_tail_undecided() {
            FORKED_BRANCHES.into_iter().for_each(|branch| self.answer_resolution_request(log, branch));
        } else if state.is_disputed() && self.is_honest_log_settled() {
            self.gateway.submit_item(MissionTime::ZERO, create_closing(self.tree.forge));
        }
    }

    fn answer_resolution_request(&mut self, log: LogId, branch: &str) {
        let request = self.gateway.list_resolution_requests().into_iter().find(|request| request.claims.log == log);
        if let Some(resolution) = request.and_then(|request| request.read_resolution(&create_branch(branch))) {
            self.gateway.submit_resolution(MissionTime::ZERO, resolution);
        }
    }

    /// The gateway sends all that it has to each satellite, and receives all that the satellite has.
    pub fn exchange_messages(&mut self) {
        let gateway_messages = list_messages(&self.gateway);
        for satellite in &mut self.satellites {
            for message in &gateway_messages {
                if let Some(message) = convert_for_satellite(self.tree, satellite.node, message) {
                    satellite.replica.handle_message(MissionTime::ZERO, get_log(PROPOSER_CENTER_INDEX).center, message);
                }
            }
            for message in list_messages(&satellite.replica) {
                if let Some(message) = convert_for_gateway(self.tree, satellite, message) {
                    self.gateway.handle_message(MissionTime::ZERO, satellite.alias, message);
                }
            }
        }
    }
}

/// Converts a message of the gateway for the satellite `receiver`.
fn convert_for_satellite(tree: &ModelTree<'_>, receiver: NodeId, message: &Message) -> Option<Message> {
    let mut message = message.clone();
    let certificate = match &mut message {
        Message::Summary(_)
        | Message::Votes(_)
        | Message::Reports(_)
        | Message::Complaints(_)
        | Message::PlainDenial(_)
        | Message::Denial(_) => {
            return None;
        }
        Message::LockReport(signed) if signed.signer == receiver => return None,
        Message::Certificate(certificate) => Arc::make_mut(certificate),
        Message::Jump(update) => Arc::make_mut(update).head.certificate.as_mut()?,
        _ => return Some(message),
    };
    *certificate = tree.replace_signers(certificate, receiver, QUORUM_SIZE);
    Some(message)
}

/// Converts a message of `sender` for the gateway.
fn convert_for_gateway(tree: &ModelTree<'_>, sender: &Participant, mut message: Message) -> Option<Message> {
    let alias = sender.alias;
    match &mut message {
        Message::Summary(_) | Message::Complaints(_) => return None,
        Message::Votes(votes) => {
            for vote in votes {
                vote.voter = alias;
                vote.signature = tree.sign_statement(vote.statement.block.committee_epoch, alias, &vote.statement);
            }
        }
        Message::Reports(reports) => {
            for signed in reports {
                signed.signer = alias;
                signed.signature = tree.sign_statement(signed.report.committee_epoch, alias, &signed.report);
            }
        }
        Message::LockReport(signed) if signed.signer != sender.node => return None,
        Message::LockReport(signed) => {
            let signed = Arc::make_mut(signed);
            signed.signer = alias;
            signed.signature = tree.sign_ed25519(signed.report.committee_epoch, alias, &signed.report);
        }
        Message::Denial(signed) => {
            let signed = Arc::make_mut(signed);
            let epoch = tree.find_denying_committee(sender.replica.get_final_state()).epoch;
            signed.signer = alias;
            signed.signature = tree.sign_statement(epoch, alias, &signed.get_denial());
        }
        Message::PlainDenial(signed) => {
            let signed = Arc::make_mut(signed);
            let epoch = tree.find_denying_committee(sender.replica.get_final_state()).epoch;
            signed.signer = alias;
            signed.signature = tree.sign_ed25519(epoch, alias, &signed.denial);
        }
        _ => {}
    }
    Some(message)
}
