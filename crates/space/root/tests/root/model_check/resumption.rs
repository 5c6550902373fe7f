//! Runs the fleet from one state of the search, with a silent adversary and an honest gateway as proposer and relay.
//!
//! Several replicas of the search share the keys of one satellite. So the gateway receives each replica's signatures
//! under a key of its own, and the replicas receive certificates but no single votes.

use super::{shape::BlockKind, tree::*};
use crate::forge::*;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

/// The honest views are above those of every tree.
const HONEST_TERM: u32 = 10;
const HONEST_RANK: u16 = 2;
/// No tree holds an anchor of this center.
const NEW_ANCHOR_CENTER_INDEX: u16 = super::CENTER_COUNT - 1;
/// Reports and two voting phases, in each of two epochs, take fewer exchanges.
const MAX_EXCHANGE_COUNT: usize = 12;

struct Resumption<'a> {
    tree: &'a ModelTree<'a>,
    gateway: Replica,
    satellites: Vec<Participant>,
}

struct Participant {
    node: NodeId,
    /// The satellite under whose key the gateway receives its signatures.
    alias: NodeId,
    replica: Replica,
}

/// Checks that a new anchor becomes final, and that every satellite then votes. Returns all statuses otherwise.
pub fn check_resumption(tree: &ModelTree<'_>, mut replicas: Vec<(NodeId, Replica)>) -> Result<(), Vec<Status>> {
    // A rejoining satellite counts toward `f`, so the Byzantine satellite copies an intact one instead.
    // Under `Reports`, so does one that has lost its disk and got it back while its request is not final.
    let has_open_request = tree.forge.genesis.registry.parameters.lock_rule == LockRule::Reports
        && tree.shape.has_any_kind(&[BlockKind::EarlierRejoin]);
    if has_open_request || replicas.iter().any(|(_, replica)| !replica.is_voting()) {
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
    let log = get_log(NEW_ANCHOR_CENTER_INDEX);
    resumption.gateway.submit_item(MissionTime::ZERO, tree.forge.create_anchor(log, 0, 8));
    let has_resumed =
        |replica: &Replica| replica.is_voting() && replica.get_final_state().chain.logs[&log].get_size() > 0;
    let view = View { term: HONEST_TERM, rank: HONEST_RANK };
    for _ in 0..MAX_EXCHANGE_COUNT {
        let status = resumption.gateway.get_status();
        if status.view < view {
            deliver(&mut resumption.gateway, tree.certify_view(status.committee_epoch, view));
        }
        resumption.exchange_messages();
        if resumption.satellites.iter().all(|satellite| has_resumed(&satellite.replica)) {
            return Ok(());
        }
    }
    let replicas = resumption.satellites.iter().map(|satellite| &satellite.replica).chain([&resumption.gateway]);
    Err(replicas.map(Replica::get_status).collect())
}

fn start_gateway(forge: &Forge) -> Replica {
    let tuning = Tuning { gather_delay_ms: 0, block_interval_ms: 0, ..Tuning::default() };
    let config = ReplicaConfig { tuning, ..forge.create_config(get_log(HONEST_RANK - 1).center) };
    let mut gateway = Replica::new(config, StoredState::Provisioned, MissionTime::ZERO);
    deliver(&mut gateway, Message::Summary(Arc::default()));
    gateway
}

impl Resumption<'_> {
    /// The gateway sends all that it has to each satellite, and receives all that the satellite has.
    fn exchange_messages(&mut self) {
        let gateway_messages = list_messages(&self.gateway);
        for Participant { node, alias, replica } in &mut self.satellites {
            for message in
                gateway_messages.iter().filter_map(|message| convert_for_satellite(self.tree, *node, message))
            {
                replica.handle_message(MissionTime::ZERO, get_log(HONEST_RANK - 1).center, message);
            }
            for message in
                list_messages(replica).into_iter().filter_map(|message| convert_for_gateway(self.tree, *alias, message))
            {
                self.gateway.handle_message(MissionTime::ZERO, *alias, message);
            }
        }
    }
}

/// Converts a message of the gateway for the satellite `receiver`.
fn convert_for_satellite(tree: &ModelTree<'_>, receiver: NodeId, message: &Message) -> Option<Message> {
    let mut message = message.clone();
    let certificate = match &mut message {
        Message::Summary(_) | Message::Votes(_) | Message::Reports(_) | Message::Complaints(_) => return None,
        Message::Certificate(certificate) => Arc::make_mut(certificate),
        Message::Jump(update) => Arc::make_mut(update).head.certificate.as_mut()?,
        _ => return Some(message),
    };
    *certificate =
        tree.replace_signers(certificate, receiver, tree.get_committee().get_certificate_size(certificate.phase)?);
    Some(message)
}

/// Converts a message of a satellite for the gateway, which knows it as `alias`.
fn convert_for_gateway(tree: &ModelTree<'_>, alias: NodeId, mut message: Message) -> Option<Message> {
    match &mut message {
        Message::Summary(_) | Message::Complaints(_) => return None,
        Message::Votes(votes) => {
            for Vote { statement, voter, signature } in votes {
                (*voter, *signature) = (alias, tree.sign_statement(statement.block.committee_epoch, alias, statement));
            }
        }
        Message::Reports(reports) => {
            for SignedReport { report, signer, signature } in reports {
                (*signer, *signature) = (alias, tree.sign_statement(report.committee_epoch, alias, report));
            }
        }
        _ => {}
    }
    Some(message)
}
