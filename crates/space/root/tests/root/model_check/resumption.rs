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
    for term in (HONEST_TERM..).take(count_allowed_views(tree)) {
        resumption.submit_emergency_release();
        let view = View { term, rank: HONEST_RANK };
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
    }
    let replicas = resumption.satellites.iter().map(|satellite| &satellite.replica).chain([&resumption.gateway]);
    Err(replicas.map(Replica::get_status).collect())
}

/// Each block that conflicts with an earlier one of its view can start an endorsed branch, and cost a view.
fn count_allowed_views(tree: &ModelTree<'_>) -> usize {
    let starts_branch = |&block: &usize| {
        let is_rival = |other: usize| {
            tree.blocks[other].header.view == tree.blocks[block].header.view
                && tree.shape.list_ancestry(block).all(|ancestor| ancestor != other)
        };
        tree.has_fast_quorum() && (1..block).any(is_rival)
    };
    1 + (1..tree.blocks.len()).filter(starts_branch).count()
}

fn start_gateway(forge: &Forge) -> Replica {
    let tuning = Tuning { gather_delay_ms: 0, block_interval_ms: 0, ..Tuning::default() };
    let config = ReplicaConfig { tuning, ..forge.create_config(get_log(HONEST_RANK - 1).center) };
    let mut gateway = Replica::new(config, StoredState::Provisioned, MissionTime::ZERO);
    deliver(&mut gateway, Message::Summary(Arc::default()));
    gateway
}

impl Resumption<'_> {
    /// Does what the governors would, if the fleet allows it and the gateway's report calls for it.
    fn submit_emergency_release(&mut self) {
        let (fleet, reports) = (&self.tree.forge.fleet, [self.gateway.create_recovery_report()]);
        if self.tree.get_committee().allows_emergency_release()
            && let Ok((block, _)) = plan_emergency_release(&fleet.context, self.gateway.get_snapshot(), &reports)
        {
            let signed = fleet.sign_queued_governance(0, 0, vec![GovernanceAction::ReleaseFastLock { block }]);
            self.gateway.submit_item(MissionTime::ZERO, Item::Governance(signed.into()));
        }
    }

    /// The gateway sends all that it has to each satellite, and receives all that the satellite has.
    fn exchange_messages(&mut self) {
        let gateway_messages = list_messages(&self.gateway);
        for Participant { node, alias, replica } in &mut self.satellites {
            for message in
                gateway_messages.iter().filter_map(|message| convert_for_satellite(self.tree, *node, *alias, message))
            {
                replica.handle_message(MissionTime::ZERO, get_log(HONEST_RANK - 1).center, message);
            }
            for message in list_messages(replica)
                .into_iter()
                .filter_map(|message| convert_for_gateway(self.tree, *node, *alias, message))
            {
                self.gateway.handle_message(MissionTime::ZERO, *alias, message);
            }
        }
    }
}

/// Converts a message of the gateway for the satellite `receiver`, which it knows as `alias`.
fn convert_for_satellite(tree: &ModelTree<'_>, receiver: NodeId, alias: NodeId, message: &Message) -> Option<Message> {
    let mut message = message.clone();
    let certificate = match &mut message {
        Message::Summary(_) | Message::Votes(_) | Message::Reports(_) | Message::Complaints(_) => return None,
        Message::Denials(Denials { block, signatures }) => {
            let other_count = signatures.iter().filter(|(signer, _)| *signer != alias).count();
            *signatures = tree.sign_denials(*block, list_other_satellites(receiver).take(other_count));
            return Some(message);
        }
        Message::Certificate(certificate) => Arc::make_mut(certificate),
        Message::Jump(update) => Arc::make_mut(update).head.certificate.as_mut()?,
        _ => return Some(message),
    };
    *certificate =
        tree.replace_signers(certificate, receiver, tree.get_committee().get_certificate_size(certificate.phase)?);
    Some(message)
}

/// Converts a message of the satellite `node` for the gateway, which knows it as `alias`.
fn convert_for_gateway(tree: &ModelTree<'_>, node: NodeId, alias: NodeId, mut message: Message) -> Option<Message> {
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
        Message::Denials(Denials { block, signatures }) => {
            let own_signatures = signatures.iter().filter(|(signer, _)| *signer == node);
            *signatures = tree.sign_denials(*block, own_signatures.map(|_| alias));
        }
        _ => {}
    }
    Some(message)
}
